"""Read the state of the rounds from metadata."""

from layerfair.metadata import MetadataStore, Range, Snapshot
from layerfair.rounds import keys
from layerfair.rounds.records import (
    OpenRound,
    Published,
    Replacement,
    RoundRecord,
    find_record,
    get_record,
    get_settings,
)
from layerfair.rounds.releases.records import get_releases
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.transitions import STATE_KEYS


def _list_count_ranges(round_number: int, version: int) -> list[Range]:
    return [
        keys.build_range(keys.ADMISSIONS, round_number, count_only=True),
        keys.build_range(keys.EVALUATIONS, version, count_only=True),
    ]


async def read_round_state(
    metadata: MetadataStore, previous: RoundState | None = None, *other_ranges: Range | str
) -> tuple[RoundState, Snapshot]:
    """Return the state, and the snapshot whose revisions a transition from it must compare.

    The snapshot also has `other_ranges`.
    This takes one read less if at most one round has closed or been published since `previous`.
    """
    prefetched: list[Range] = []
    if previous:
        number, version = previous.open_round.number, previous.published.version
        prefetched += _list_count_ranges(number, version)
        prefetched += _list_count_ranges(number + 1, version + 1)
    guard_snapshot = counts = await metadata.read(
        *STATE_KEYS, keys.SEAL, *prefetched, *other_ranges
    )
    open_round = get_record(guard_snapshot, keys.OPEN_ROUND, OpenRound)
    published = get_record(guard_snapshot, keys.PUBLISHED, Published)
    committed_version = get_record(guard_snapshot, keys.COMMITTED, int)
    admissions, evaluations = _list_count_ranges(open_round.number, published.version)
    if admissions not in prefetched or evaluations not in prefetched:
        counts = await metadata.read(admissions, evaluations)
    evaluation_count = counts.count(evaluations.key)
    # The counts are compared first, because they are far cheaper to read than the member IDs.
    have_participants_evaluated = (
        committed_version < published.version
        and evaluation_count >= published.participant_count
        and await _have_participants_evaluated(metadata, published.version)
    )
    replacement = find_record(guard_snapshot, keys.REPLACEMENT, Replacement)
    state = RoundState(
        settings=get_settings(guard_snapshot),
        open_round=open_round,
        published=published,
        committed_version=committed_version,
        update_count=counts.count(admissions.key),
        evaluation_count=evaluation_count,
        have_participants_evaluated=have_participants_evaluated,
        releases=get_releases(guard_snapshot),
        rollback_version=find_record(guard_snapshot, keys.ROLLBACK, int),
        replacement_version=replacement.version if replacement else None,
        is_sealed=guard_snapshot.get(keys.SEAL) is not None,
    )
    return state, guard_snapshot


async def _have_participants_evaluated(metadata: MetadataStore, version: int) -> bool:
    round_key = keys.build_key(keys.ROUNDS, version)
    evaluations = keys.build_range(keys.EVALUATIONS, version, keys_only=True)
    snapshot = await metadata.read(round_key, evaluations)
    publication = get_record(snapshot, round_key, RoundRecord).publication
    evaluator_ids = {keys.parse_last_part(entry.key) for entry in snapshot.list(evaluations.key)}
    return publication is not None and publication.participant_ids <= evaluator_ids
