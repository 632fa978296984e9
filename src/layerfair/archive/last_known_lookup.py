"""Read the members' last known scores, which after a restore may need an archived round."""

from layerfair.archive.lookup import RoundLookup
from layerfair.metadata import Snapshot
from layerfair.rounds import keys
from layerfair.rounds.last_known import (
    EarlierScores,
    LastKnownByVersion,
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
from layerfair.rounds.releases.records import get_releases
from layerfair.storage.network import ShardNetwork


async def read_earlier_scores(
    lookup: RoundLookup, network: ShardNetwork, snapshot: Snapshot, published: Published
) -> EarlierScores:
    """Return the scores of versions before `published`. `snapshot` has `list_score_ranges`."""
    record = find_record(snapshot, keys.build_key(keys.ROUNDS, published.version), RoundRecord)
    version = record.publication.restored_version if record and record.publication else None
    restored = await lookup.read_round_without_index(network, version) if version else None
    return await _read_lineage(lookup, network, ScoreLineage(snapshot, published, restored))


async def _read_lineage(
    lookup: RoundLookup, network: ShardNetwork, lineage: ScoreLineage
) -> EarlierScores:
    details = await lookup.metadata.read(*lineage.list_ranges())
    numbers = lineage.list_archived_versions(details)
    archived = await lookup.read_archived_rounds(network, get_archive(details), numbers)
    return lineage.collect_scores(details, archived)


async def read_last_known(
    lookup: RoundLookup, network: ShardNetwork, version: int | None = None
) -> dict[str, LastKnownScores]:
    """Return the scores of `version`, by default the latest, and of its ancestors."""
    number = None if version is None else await lookup.find_round_number(network, version)
    published = get_record(await lookup.metadata.read(keys.PUBLISHED), keys.PUBLISHED, Published)
    if number is None or number == published.version:
        snapshot = await lookup.metadata.read(*list_score_ranges(published.version))
        earlier = await read_earlier_scores(lookup, network, snapshot, published)
        return apply_evaluations(earlier.last_known, list_evaluations(snapshot, published.version))
    snapshot = await lookup.metadata.read(*list_score_ranges(number + 1))
    is_archived = 0 < number <= get_archive(snapshot).watermark
    source = await lookup.read_round_without_index(network, number) if is_archived else None
    lineage = ScoreLineage(snapshot, published, source, last_version=number)
    return (await _read_lineage(lookup, network, lineage)).last_known


async def read_candidate_scores(lookup: RoundLookup, network: ShardNetwork) -> LastKnownByVersion:
    """Return the scores that the report of the open candidate needs."""
    versions = get_releases(await lookup.metadata.read(keys.RELEASES)).list_compared_versions()
    return {version: await read_last_known(lookup, network, version) for version in versions}
