"""Read the members' last known scores, which after a restore may need an archived round."""

from layerfair.archive.lookup import RoundLookup
from layerfair.metadata import Snapshot
from layerfair.rounds import keys
from layerfair.rounds.last_known import (
    EarlierScores,
    ScoreLineage,
    apply_evaluations,
    list_score_ranges,
)
from layerfair.rounds.records import (
    LastKnownScores,
    Published,
    RoundRecord,
    find_record,
    get_archive,
    get_record,
    list_evaluations,
)
from layerfair.storage.network import ShardNetwork


async def read_earlier_scores(
    lookup: RoundLookup, network: ShardNetwork, snapshot: Snapshot, published: Published
) -> EarlierScores:
    """Return the scores of versions before `published`. `snapshot` has `list_score_ranges`."""
    record = find_record(snapshot, keys.build_key(keys.ROUNDS, published.version), RoundRecord)
    version = record.publication.restored_version if record and record.publication else None
    restored = await lookup.read_round_without_index(network, version) if version else None
    lineage = ScoreLineage(snapshot, published, restored)
    details = await lookup.metadata.read(*lineage.list_ranges())
    numbers = lineage.list_archived_versions(details)
    archived = await lookup.read_archived_rounds(network, get_archive(details), numbers)
    return lineage.collect_scores(details, archived)


async def read_last_known(lookup: RoundLookup, network: ShardNetwork) -> dict[str, LastKnownScores]:
    """Return the scores up to the latest version."""
    published = get_record(await lookup.metadata.read(keys.PUBLISHED), keys.PUBLISHED, Published)
    snapshot = await lookup.metadata.read(*list_score_ranges(published.version))
    earlier = await read_earlier_scores(lookup, network, snapshot, published)
    return apply_evaluations(earlier.last_known, list_evaluations(snapshot, published.version))
