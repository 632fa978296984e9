"""Regression guard: restore the last good version when the latest one is broken.

It compares each member's losses from different times, which cannot tell a worse model from new
data. With paired evaluations, it therefore acts only on failed evaluations and after a long step,
and otherwise tracks the version with the lowest losses for `candidate_schedule`.
Measurements: journal/regression-guard.md.
"""

import math
from dataclasses import replace

from layerfair.aggregation.policies.contradictions import discard_harm_counts
from layerfair.aggregation.policies.failures import (
    FailureCounts,
    exempt_lasting_failures,
    record_failures,
)
from layerfair.aggregation.policies.good_losses import (
    LossComparison,
    record_reports,
    select_comparable_members,
)
from layerfair.aggregation.policies.losses import (
    RECENT_ROUND_COUNT,
    SIGNIFICANT_CHANGE,
    LossScale,
    Reports,
)
from layerfair.aggregation.policies.norms import restore_norms
from layerfair.aggregation.policies.step_size import shrink_step
from layerfair.aggregation.ranks import compute_outlier_limit
from layerfair.aggregation.records import AggregatorState, RoundInputs
from layerfair.aggregation.settings import AggregationSettings
from layerfair.protocol.lineage import LineageEntry

# Any version within the tolerance replaces a good version of this age: the data may have changed
# since, and its losses may have been low by chance.
_MAX_GOOD_VERSION_AGE = 1000


def check_latest_version(
    settings: AggregationSettings, state: AggregatorState, reports: Reports, inputs: RoundInputs
) -> tuple[AggregatorState, str | None]:
    """Return (`state` with `reports` recorded, None), or (`state`, the reason for a restore)."""
    scale = LossScale.from_losses(state.losses)
    limit = math.log(settings.regression_loss_ratio)
    # This much is attributed to noise. Any more adds up over versions.
    tolerance = SIGNIFICANT_CHANGE * limit
    if state.step and state.restore_count and state.version == state.last_good_version:
        # Restored weights that have their former losses show that the steps caused the increase.
        restored = [
            replace(state.losses[member_id], latest=loss, has_failed=False)
            for member_id, (version, loss) in reports.items()
            if member_id in state.losses and version == state.version and loss is not None
        ]
        if restored and LossComparison(scale, restored).compute_median_rise() <= tolerance:
            state = replace(state, step=shrink_step(state.step))
    state = record_failures(state, reports)
    recorded = replace(state, losses=record_reports(state, reports, inputs.evaluations))
    if (failures := FailureCounts.from_state(recorded)).have_most_failed:
        return _request_restore(state, failures.report_count, f"{failures.failed_count} failed")
    if not (members := select_comparable_members(recorded)):
        return recorded, None
    recent = LossComparison(scale, list(members.values()), compute_outlier_limit(len(state.losses)))
    latest = replace(recent, losses=[x for x in recent.losses if x.version == state.version])
    median_rise, rise = recent.compute_median_rise(), recent.compute_mean_rise()
    if rise == math.inf:
        return recorded, None
    score_gain = recent.compute_score_gain()
    is_good_version_old = state.rise_count >= RECENT_ROUND_COUNT
    # Failures can spread over several versions, and a restore must precede all of them.
    is_acceptable = is_good_version_old or not failures.are_significant
    # Releases stop a very slow decline by themselves, so the good version then ages faster.
    age = (state.rise_count + 1) * (RECENT_ROUND_COUNT if inputs.has_paired_evaluations else 1)
    allowance = tolerance * min(1, age / _MAX_GOOD_VERSION_AGE)
    is_lower = max(rise, latest.compute_mean_rise()) <= allowance
    if is_acceptable and is_lower and (score_gain >= 0 or is_good_version_old):
        losses = {key: replace(loss, credited_gain=0.0) for key, loss in recorded.losses.items()}
        return _accept_version(replace(recorded, losses=losses), latest), None
    if median_rise <= tolerance:
        # While most losses are unchanged, a jump shows that this member's data has changed.
        for member_id, loss in members.items():
            if scale.to_log(loss.latest) - scale.to_log(state.losses[member_id].latest) > limit:
                recorded.losses[member_id] = replace(loss, good_loss=loss.latest)

    # A cumulative sum (Page, 1954) also detects a small increase that lasts.
    excess = state.regression_excess + min(median_rise, rise)
    has_doubled, is_worse = median_rise > limit, max(median_rise, excess) > limit
    is_sudden, has_settled = median_rise - max(0, state.mean_rise) > limit, rise <= state.mean_rise
    # New data does not lengthen the step before it, so such a doubling needs no confirmation.
    is_overshoot = state.is_step_long and is_sudden and not state.has_loss_doubled
    is_deferred = inputs.has_paired_evaluations and not is_overshoot
    should_restore, is_good = False, True
    gains, credits = recent.compute_gains(settings.max_priority_ratio), {}
    if (is_worse or is_deferred) and sum(gains) >= 0:
        # A few members, such as one that just joined, have gained what the others lost.
        credits = dict(zip(members, gains, strict=True))
    elif score_gain > 0:
        should_restore = is_sudden and not (is_deferred or state.restore_count)
    elif is_deferred:
        # After a doubling, the good version stays until a candidate could confirm the decline.
        is_good = has_settled and (is_good_version_old or not has_doubled)
    else:
        # The reported loss need not be the trained one: with class weights, it rises from its
        # first value or from an early minimum. So each repeated restore needs a larger increase.
        first = LossComparison(scale, [replace(x, latest=x.first) for x in recent.losses])
        has_fallen = first.compute_median_rise() > tolerance
        is_trained = has_fallen or score_gain or state.good_version_count >= RECENT_ROUND_COUNT
        min_rise = limit * max(state.restore_count, not is_trained)
        should_restore = is_sudden or (is_worse and median_rise > min_rise)
        is_good = is_worse and has_settled and is_good_version_old

    if should_restore:
        failed_count = sum(x.has_failed for x in recent.losses)
        return _request_restore(
            state,
            len(members),
            f"{failed_count} failed and {(recent.list_rises() > tolerance).sum() - failed_count} "
            f"had a higher loss than on version {state.last_good_version}",
        )
    if is_acceptable and is_good and latest.compute_median_rise() < math.inf:
        for member_id, gain in credits.items():
            loss = recorded.losses[member_id]
            recorded.losses[member_id] = replace(
                loss, credited_gain=max(0, loss.credited_gain + gain)
            )
        return _accept_version(recorded, recent), None
    return replace(
        recorded,
        regression_excess=min(limit, max(0.0, excess - tolerance)),
        rise_count=state.rise_count + 1,
        mean_rise=state.mean_rise + (rise - state.mean_rise) / (state.rise_count + 1),
        has_loss_doubled=has_doubled,
    ), None


def _request_restore(
    state: AggregatorState, report_count: int, finding: str
) -> tuple[AggregatorState, str]:
    return replace(exempt_lasting_failures(state), restore_count=state.restore_count + 1), (
        f"of {report_count} evaluations up to version {state.version}, {finding}; "
        f"the weights of version {state.last_good_version} were restored"
    )


def _accept_version(state: AggregatorState, comparison: LossComparison) -> AggregatorState:
    return replace(
        _reset_rises(exempt_lasting_failures(state)),
        last_good_version=state.version,
        good_version_count=state.good_version_count + 1,
        restore_count=0,
        losses=comparison.update_references(state),
    )


def _reset_rises(state: AggregatorState) -> AggregatorState:
    """Clear what was recorded about the versions after the good one."""
    state = replace(state, regression_excess=0.0, unconfirmed_step_norm=0.0)
    return replace(state, rise_count=0, mean_rise=0.0, has_loss_doubled=False)


def discard_versions(state: AggregatorState, restore_version: int) -> AggregatorState:
    """Drop the updates that the rounds after `restore_version` applied, their norms and harm."""
    entry = LineageEntry(state.version + 1, restore_version, "restore")
    state = replace(
        _reset_rises(state),
        history={
            member_id: stored
            for member_id, stored in state.history.items()
            if stored.applied_version <= restore_version
        },
        losses={key: replace(loss, is_comparable=False) for key, loss in state.losses.items()},
        suspects=discard_harm_counts(state.suspects, state.version - restore_version),
        lineage=state.lineage.add_entries(entry),
    )
    return restore_norms(state, restore_version)
