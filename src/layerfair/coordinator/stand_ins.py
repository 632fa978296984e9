"""Record with a publication which overdue members had a stand-in, and whether the next is due."""

from collections import Counter
from dataclasses import replace
from importlib.util import find_spec

from layerfair._support.serialization import encode_json
from layerfair.aggregation import RoundOutcome, RoundPlan, request_stand_in
from layerfair.aggregation.policies.stand_in import compute_overdue_ages
from layerfair.coordinator.fenced_term import Term
from layerfair.metadata import Transaction
from layerfair.protocol.stand_in_coverage import MissingReason, StandInCoverage
from layerfair.protocol.stand_in_tasks import PROGRAM_METADATA_KEY
from layerfair.rounds import keys
from layerfair.rounds.stand_ins import (
    REFERENCE_RANGE,
    RELEASE_KEYS,
    RESULT_RANGE,
    TARGETS_RANGE,
    StandInState,
    find_newest_result,
    find_target_release,
    get_stand_in_state,
    get_valid_targets,
    list_replaced_ids,
    read_earlier_versions,
    select_preserved_versions,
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
    earlier_versions = await read_earlier_versions(term.metadata, term.schema_version)
    live_ids = {update.member_id for update in plan.updates}
    overdue_ids = (
        compute_overdue_ages(plan.settings, plan.state, earlier_versions).keys() - live_ids
    )
    unexpired_ids, next_unexpired_ids = (
        request_stand_in(plan.settings, state, earlier_versions).overdue_weights.keys()
        for state in (plan.state, outcome.state)
    )
    if not overdue_ids and not next_unexpired_ids:
        return None, Transaction(
            deletes=[keys.STAND_IN_STATE],
            delete_prefixes=[keys.STAND_IN_RESULTS, keys.STAND_IN_TARGETS],
        )
    snapshot = await term.metadata.read(
        replace(REFERENCE_RANGE, keys_only=True),
        TARGETS_RANGE,
        RESULT_RANGE,
        keys.STAND_IN_STATE,
        *RELEASE_KEYS,
    )
    requested_ids, next_ids = (
        request_stand_in(
            plan.settings, state, select_preserved_versions(snapshot, earlier_versions, state)
        ).overdue_weights.keys()
        for state in (plan.state, outcome.state)
    )
    references, target_ids = (
        {keys.parse_last_part(entry.key) for entry in snapshot.list(prefix)}
        for prefix in (keys.REFERENCES, keys.STAND_IN_TARGETS)
    )
    newest = find_newest_result(snapshot)
    min_version = plan.state.version - plan.settings.staleness_half_life
    if newest and newest.result.summary.base_version < min_version:
        newest = None
    coverage, result = None, newest.result if newest else None
    replaced_ids = list_replaced_ids(snapshot).difference(
        result.failed_member_ids if result else ()
    )
    kept_ids = get_valid_targets(snapshot).keys() | replaced_ids
    if overdue_ids and plan.rows:
        missing_ids = overdue_ids.difference(plan.stand_in.member_ids if plan.stand_in else ())
        # Each reason replaces the earlier ones.
        obstacle = None if result else find_worker_obstacle(term.schema)
        reasons: dict[str, MissingReason] = dict.fromkeys(missing_ids, obstacle or "worker_late")
        if not find_target_release(snapshot):
            reasons |= dict.fromkeys(missing_ids - kept_ids, "no_release")
        if result:
            reasons |= dict.fromkeys(result.similar_member_ids, "similar_member_attends")
            reasons |= dict.fromkeys(result.failed_member_ids, "worker_failed")
        reasons |= dict.fromkeys(missing_ids - references, "no_reference")
        reasons |= dict.fromkeys(missing_ids - requested_ids, "model_retrained")
        reasons |= dict.fromkeys(missing_ids - unexpired_ids, "expired")
        coverage = StandInCoverage(
            overdue_member_count=len(overdue_ids),
            represented_member_count=len(overdue_ids) - len(missing_ids),
            missing_counts=dict(sorted(Counter(reasons[key] for key in missing_ids).items())),
            step_share=outcome.stand_in.step_share if outcome.stand_in else 0.0,
        )
        if result and (diverged_ids := (overdue_ids - missing_ids) & {*result.diverged_member_ids}):
            coverage["diverged_member_count"] = len(diverged_ids)
    # After a round without a step, the status keeps the counts of the last one with a step.
    status_coverage = coverage if plan.rows else get_stand_in_state(snapshot).coverage
    state = StandInState(not next_ids.isdisjoint(references), status_coverage)
    result_keys = [entry.key for entry in snapshot.list(keys.STAND_IN_RESULTS)]
    # The next absence preserves a later release, which has learned from the attendance.
    used_ids = (next_ids & kept_ids).difference(result.similar_member_ids if result else ())
    target_keys = [keys.build_key(keys.STAND_IN_TARGETS, key) for key in target_ids - used_ids]
    return coverage, Transaction(
        puts={keys.STAND_IN_STATE: encode_json(state)},
        deletes=sorted(target_keys) + (result_keys[:-1] if newest else result_keys),
    )
