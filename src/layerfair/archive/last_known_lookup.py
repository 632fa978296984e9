"""Read the members' last known scores, which after a restore may need an archived round."""

from layerfair.archive.lookup import RoundLookup
from layerfair.metadata import Snapshot
from layerfair.rounds import keys
from layerfair.rounds.last_known import collect_last_known, list_score_ranges, merge_evaluations
from layerfair.rounds.records import (
    LastKnownScores,
    Published,
    RoundRecord,
    StoredEvaluation,
    find_record,
    get_record,
    list_evaluations,
    list_records,
)
from layerfair.storage.network import ShardNetwork


async def read_earlier_scores(
    lookup: RoundLookup, network: ShardNetwork, snapshot: Snapshot, published: Published
) -> dict[str, LastKnownScores]:
    """Return the scores of versions before `published`. `snapshot` has `list_score_ranges`."""
    record = find_record(snapshot, keys.build_key(keys.ROUNDS, published.version), RoundRecord)
    version = record.publication.restored_version if record and record.publication else None
    if version is None:
        return collect_last_known(snapshot, published)
    restored = await lookup.read_round_without_index(network, version) if version else None
    recent = await lookup.metadata.read(keys.build_range(keys.EVALUATIONS))
    evaluations = list_records(recent, keys.EVALUATIONS, StoredEvaluation)
    return collect_last_known(snapshot, published, restored, evaluations)


async def read_last_known(lookup: RoundLookup, network: ShardNetwork) -> dict[str, LastKnownScores]:
    """Return the scores up to the latest version."""
    published = get_record(await lookup.metadata.read(keys.PUBLISHED), keys.PUBLISHED, Published)
    snapshot = await lookup.metadata.read(*list_score_ranges(published.version))
    earlier = await read_earlier_scores(lookup, network, snapshot, published)
    return merge_evaluations(earlier, list_evaluations(snapshot, published.version))
