"""The first and last step of a round: select its rows, and derive the next state."""

import math
from collections.abc import Sequence
from dataclasses import replace

from layerfair.aggregation.buffer_weights import compute_buffer_weights
from layerfair.aggregation.buffers import advance_buffers, collect_buffer_outliers
from layerfair.aggregation.member_state import remove_members
from layerfair.aggregation.policies.blocking import collect_blocked_layers
from layerfair.aggregation.policies.contradictions import record_alignments
from layerfair.aggregation.policies.history import (
    advance_history,
    select_stored_members,
)
from layerfair.aggregation.policies.layer_scales import compute_layer_scales
from layerfair.aggregation.policies.losses import Reports
from layerfair.aggregation.policies.norms import (
    confirm_steps,
    record_peak_norm,
    record_version_norms,
)
from layerfair.aggregation.policies.regression import (
    check_latest_version,
    discard_versions,
    is_decline_repeated,
)
from layerfair.aggregation.policies.stand_in import admit_stand_in, report_stand_in
from layerfair.aggregation.policies.step_size import (
    adapt_momentum,
    choose_step,
    shrink_step,
    start_step_state,
)
from layerfair.aggregation.records import (
    AggregatorState,
    Assessment,
    HistoryState,
    LayerSolution,
    RoundInputs,
    RoundOutcome,
    RoundPlan,
    Row,
    UpdateSummary,
)
from layerfair.aggregation.settings import AggregationSettings
from layerfair.protocol.receipts import TOO_FEW_UPDATES_REASON


def plan_round(
    settings: AggregationSettings, state: AggregatorState, inputs: RoundInputs
) -> RoundPlan:
    """Plan the round that produces `state.version + 1`. The order of the inputs has no effect."""
    _validate_inputs(state, inputs)
    removed_ids = set(inputs.removed_member_ids)
    state = _remove_members(state, removed_ids, removed_ids.difference(inputs.dropped_member_ids))
    updates = []
    rejections = {}
    for update in sorted(inputs.updates, key=lambda update: update.member_id):
        if reason := _find_rejection(state, update, removed_ids):
            rejections[update.member_id] = reason
        else:
            updates.append(update)

    reports = _collect_reports(state, updates, inputs)
    if is_decline_repeated(state.guard):
        inputs = replace(inputs, restore_release=None)
    state, regression = confirm_steps(settings, state)
    # These norms refuted a lone member's step. Without them, it could repeat that step.
    kept_norms = state.norms.update_norms if regression else {}
    if (regression or inputs.restore_release) and state.step:
        state = replace(state, step=shrink_step(state.step))
    if inputs.restore_version is not None or inputs.restore_release:
        state = replace(state, guard=replace(state.guard, restore_count=0))
    elif not regression:
        state, regression = check_latest_version(settings, state, reports, inputs)

    restored_release = None
    if inputs.restore_version is not None:
        base_version = inputs.restore_version
        restore_reason = f"an administrator restored the weights of version {base_version}"
    elif release := inputs.restore_release:
        base_version, restored_release = release.version, release.number
        restore_reason = (
            f"candidates were repeatedly worse than release {release.number} on the same "
            "rows; the weights of that release were restored"
        )
    elif regression:
        base_version, restore_reason = state.guard.last_good_version, regression
    else:
        if len(updates) < (settings.min_applied_updates or 0):
            rejections.update({update.member_id: TOO_FEW_UPDATES_REASON for update in updates})
            updates = []
        settings = adapt_momentum(settings, state.step)
        live_ids = {update.member_id for update in updates}
        stand_in = admit_stand_in(settings, state, inputs, live_ids)
        rows = _select_rows(settings, state, updates, has_stand_in=stand_in is not None)
        plan = RoundPlan(settings, state, rows, tuple(updates), state.version, rejections)
        return replace(plan, stand_in=stand_in, similar_member_ids=inputs.similar_member_ids)

    rejections.update({update.member_id: restore_reason for update in updates})
    state = discard_versions(state, base_version)
    norms = replace(state.norms, update_norms=kept_norms | state.norms.update_norms)
    state = replace(state, norms=norms)
    return RoundPlan(
        settings, state, (), (), base_version, rejections, restore_reason, restored_release
    )


def finish_round(
    plan: RoundPlan, assessment: Assessment, solutions: Sequence[LayerSolution]
) -> RoundOutcome:
    """Conclude the round. `solutions` has one entry per layer of the model, in order."""
    version = plan.state.version + 1
    trainable = {solution.report: solution for solution in solutions if solution.report}
    step = plan.state.step or start_step_state(plan.settings)
    length = math.hypot(*(solution.length for solution in trainable.values()))
    if assessment.alignment is not None:
        error = math.fsum(solution.momentum_product_error for solution in trainable.values())
        alignment = assessment.alignment + assessment.alignment_factor * error
        error = math.fsum(solution.squared_mean_error for solution in trainable.values())
        if (squared_length := assessment.squared_mean_length + error) > 0:
            alignment *= math.sqrt(assessment.squared_mean_length / squared_length)
        assessment = replace(assessment, alignment=min(1.0, max(-1.0, alignment)))
    step = choose_step(plan.settings, step, assessment, length)
    step_norm = step.applied_size * length
    unconfirmed_norm = step_norm * (len(assessment.update_norms) == 1)
    buffer_outlier_ids = collect_buffer_outliers(plan, assessment, solutions)
    _, buffer_rounds = compute_buffer_weights(plan, assessment)
    norms = replace(
        record_peak_norm(plan, assessment),
        update_norms=assessment.update_norms,
        unconfirmed_step_norm=max(plan.state.norms.unconfirmed_step_norm, unconfirmed_norm),
        step_norm=step_norm,
        is_step_long=bool(step_norm > 2 * plan.state.norms.step_norm),
        version_norms=record_version_norms(plan.state),
    )
    guard = plan.state.guard
    state = replace(
        advance_buffers(plan.state, solutions),
        version=version,
        guard=replace(guard, last_good_version=version) if plan.restore_reason else guard,
        norms=norms,
        buffer_rounds=buffer_rounds,
        step=step,
        history=HistoryState(advance_history(plan, assessment), has_direction=bool(plan.rows)),
        blocked_layers=collect_blocked_layers(trainable),
        has_blocking_suspect=assessment.has_blocking_suspect,
        suspects=record_alignments(assessment.suspects, solutions),
    )
    scales = compute_layer_scales(plan, trainable)
    return RoundOutcome(
        # A step above 1 would take a buffer outside the convex hull of the members' values.
        steps=tuple(
            step.applied_size * scales[solution.report] if solution.report else 1.0
            for solution in solutions
        ),
        state=state,
        layers=tuple(trainable),
        step_size=step.applied_size,
        outlier_member_ids=tuple(sorted(buffer_outlier_ids.union(assessment.outlier_member_ids))),
        stand_in=report_stand_in(plan, trainable.values()),
    )


def _validate_inputs(state: AggregatorState, inputs: RoundInputs) -> None:
    if len({update.member_id for update in inputs.updates}) < len(inputs.updates):
        raise ValueError("inputs.updates must contain at most one update per member_id")
    if inputs.restore_version is not None and not 0 <= inputs.restore_version <= state.version:
        raise ValueError(
            f"restore_version must be in [0, {state.version}], received {inputs.restore_version}"
        )


def _collect_reports(
    state: AggregatorState, updates: Sequence[UpdateSummary], inputs: RoundInputs
) -> Reports:
    """Return each member's newest (version, loss), without those measured on zero rows."""
    reports = {
        update.member_id: (update.base_version, update.loss)
        for update in updates
        if update.sample_count
    }
    for member_id, evaluation in sorted(inputs.evaluations.items()):
        if evaluation.sample_count and member_id not in inputs.removed_member_ids:
            reports[member_id] = (state.version, evaluation.loss)
    return reports


def _remove_members(
    state: AggregatorState, removed_ids: set[str], revoked_ids: set[str]
) -> AggregatorState:
    state = remove_members(state, revoked_ids)
    updates = {key: row for key, row in state.history.updates.items() if key not in removed_ids}
    return replace(state, history=replace(state.history, updates=updates))


def _find_rejection(
    state: AggregatorState, update: UpdateSummary, removed_ids: set[str]
) -> str | None:
    if update.member_id in removed_ids:
        return f"member {update.member_id!r} was removed"
    if not 0 <= update.base_version <= state.version:
        return f"base_version must be in [0, {state.version}], received {update.base_version}"
    if state.lineage.is_discarded(update.base_version):
        return (
            f"base_version {update.base_version} was discarded when earlier weights were restored"
        )
    return None


def _select_rows(
    settings: AggregationSettings,
    state: AggregatorState,
    updates: Sequence[UpdateSummary],
    has_stand_in: bool,
) -> tuple[Row, ...]:
    rows = [Row("live", update.member_id) for update in updates]
    if not updates or settings.strategy == "average":
        return tuple(rows)
    stored_ids = select_stored_members(settings, state, {update.member_id for update in updates})
    rows += [Row("stored", member_id) for member_id in stored_ids]
    if has_stand_in:
        rows.append(Row("stand_in"))
    if state.history.has_direction:
        rows.append(Row("direction"))
    return tuple(rows)
