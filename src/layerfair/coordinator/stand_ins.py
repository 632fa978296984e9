"""Record with a publication which overdue members had a stand-in, and whether the next is due."""

from collections import Counter
from collections.abc import Container
from dataclasses import replace
from importlib.util import find_spec

from layerfair._support.serialization import encode_json
from layerfair.aggregation import RoundOutcome, RoundPlan, request_stand_in
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Transaction
from layerfair.protocol.stand_in_coverage import MissingReason, StandInCoverage
from layerfair.protocol.stand_in_tasks import PROGRAM_METADATA_KEY, StandInResult
from layerfair.rounds import keys
from layerfair.rounds.stand_ins import (
    REFERENCE_RANGE,
    RESULT_RANGE,
    TARGETS_RANGE,
    StandInState,
    find_newest_result,
    find_target_release,
    get_targets,
)
from layerfair.tensors import ModelSchema


def find_worker_obstacle(schema: ModelSchema) -> MissingReason | None:
    """Return why this server cannot run a stand-in worker for the model, or None if it can."""
    if PROGRAM_METADATA_KEY not in schema.header_metadata:
        return "no_program"
    return None if find_spec("torch") else "no_pytorch"


async def plan_stand_in_state(
    term: Term, plan: RoundPlan, outcome: RoundOutcome
) -> tuple[StandInCoverage | None, Transaction]:
    """Return the coverage of the round of `plan`, and the writes for its publication."""
    live_ids = {update.member_id for update in plan.updates}
    overdue_ids = request_stand_in(plan.settings, plan.state).overdue_weights.keys() - live_ids
    next_ids = request_stand_in(plan.settings, outcome.state).overdue_weights.keys()
    if not overdue_ids and not next_ids:
        return None, Transaction(
            deletes=[keys.STAND_IN_STATE],
            delete_prefixes=[keys.STAND_IN_RESULTS, keys.STAND_IN_TARGETS],
        )
    member_ranges = (replace(item, keys_only=True) for item in (REFERENCE_RANGE, TARGETS_RANGE))
    snapshot = await term.metadata.read(*member_ranges, RESULT_RANGE, keys.RELEASES, keys.PUBLISHED)
    references, target_ids = (
        {keys.parse_last_part(entry.key) for entry in snapshot.list(prefix)}
        for prefix in (keys.REFERENCES, keys.STAND_IN_TARGETS)
    )
    newest = find_newest_result(snapshot)
    min_version = plan.state.version - plan.settings.staleness_half_life
    if newest and newest.result.summary.base_version < min_version:
        newest = None
    coverage, result = None, newest.result if newest else None
    if overdue_ids and plan.rows:
        missing_ids = overdue_ids.difference(plan.stand_in.member_ids if plan.stand_in else ())
        obstacle = None if result else find_worker_obstacle(term.schema)
        default_reason = (
            (obstacle or "worker_late") if find_target_release(snapshot) else "no_release"
        )
        coverage = StandInCoverage(
            overdue_member_count=len(overdue_ids),
            represented_member_count=len(overdue_ids) - len(missing_ids),
            missing_counts=_count_missing_reasons(default_reason, missing_ids, references, result),
            step_share=outcome.stand_in.step_share if outcome.stand_in else 0.0,
        )
    state = StandInState(not next_ids.isdisjoint(references), coverage)
    result_keys = [entry.key for entry in snapshot.list(keys.STAND_IN_RESULTS)]
    # The next absence preserves a later release, which has learned from the attendance.
    unused_ids = target_ids - (next_ids - set(result.similar_member_ids if result else ()))
    target_keys = [keys.build_key(keys.STAND_IN_TARGETS, key) for key in sorted(unused_ids)]
    return coverage, Transaction(
        puts={keys.STAND_IN_STATE: encode_json(state)},
        deletes=target_keys + (result_keys[:-1] if newest else result_keys),
    )


async def drop_rolled_back_targets(term: Term, restore_version: int | None) -> Transaction:
    """Return the deletes for a rollback's publication. No such targets are accepted meanwhile."""
    if restore_version is None:
        return Transaction()
    targets = get_targets(await term.metadata.read(TARGETS_RANGE))
    return Transaction(
        deletes=[
            keys.build_key(keys.STAND_IN_TARGETS, member_id)
            for member_id, stored in targets.items()
            if stored.release_version > restore_version
        ]
    )


def _count_missing_reasons(
    default_reason: MissingReason,
    missing_ids: set[str],
    references: Container[str],
    result: StandInResult | None,
) -> dict[MissingReason, int]:
    reasons: dict[str, MissingReason] = {}
    if result:
        reasons |= dict.fromkeys(result.similar_member_ids, "similar_member_attends")
        reasons |= dict.fromkeys(result.failed_member_ids, "worker_failed")
    counts = Counter[MissingReason](
        reasons.get(member_id, default_reason) if member_id in references else "no_reference"
        for member_id in missing_ids
    )
    return dict(sorted(counts.items()))
