"""Regression guard: restore the last good version when the latest one is broken.

It compares each member's losses from different times, which cannot tell a worse model from new
data. With paired evaluations, it therefore acts only on failed evaluations and after a long step,
and otherwise tracks the version with the lowest losses for `candidate_schedule`.
Measurements: journal/regression-guard.md.
"""

import math
from dataclasses import dataclass, replace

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
from layerfair.aggregation.records import AggregatorState, GuardState, MemberLoss, RoundInputs
from layerfair.aggregation.settings import AggregationSettings
from layerfair.protocol.lineage import LineageEntry

# Any version within the tolerance replaces a good version of this age: the data may have changed
# since, and its losses may have been low by chance.
_MAX_GOOD_VERSION_AGE = 1000
# Training returns to the release whenever candidates have been worse for this many rounds.
MAX_DECLINED_ROUND_COUNT = 100


@dataclass(frozen=True)
class _Measurement:
    """How the recent losses compare with those on the good version. Rises are log ratios."""

    guard: GuardState
    recent: LossComparison
    # The part of `recent` that was measured on the latest version.
    latest: LossComparison
    median_rise: float
    mean_rise: float
    score_gain: float
    limit: float
    # This much is attributed to noise. Any more adds up over versions.
    tolerance: float

    @property
    def excess(self) -> float:
        """A cumulative sum (Page, 1954) also detects a small increase that lasts."""
        return self.guard.regression_excess + min(self.median_rise, self.mean_rise)

    @property
    def has_doubled(self) -> bool:
        return self.median_rise > self.limit

    @property
    def is_worse(self) -> bool:
        return max(self.median_rise, self.excess) > self.limit

    @property
    def is_sudden(self) -> bool:
        return self.median_rise - max(0, self.guard.mean_rise) > self.limit

    @property
    def has_settled(self) -> bool:
        return self.mean_rise <= self.guard.mean_rise

    @property
    def is_good_version_old(self) -> bool:
        return self.guard.rise_count >= RECENT_ROUND_COUNT


@dataclass(frozen=True)
class _RiseDecision:
    should_restore: bool = False
    is_good: bool = True
    # By member, the gains that excuse the rise.
    credits: tuple[tuple[str, float], ...] = ()


def check_latest_version(
    settings: AggregationSettings, state: AggregatorState, reports: Reports, inputs: RoundInputs
) -> tuple[AggregatorState, str | None]:
    """Return (`state` with `reports` recorded, None), or (`state`, the reason for a restore)."""
    scale, limit = LossScale.from_losses(state.losses), math.log(settings.regression_loss_ratio)
    tolerance = SIGNIFICANT_CHANGE * limit
    state = record_failures(_shrink_step_if_recovered(state, reports, scale, tolerance), reports)
    recorded = replace(state, losses=record_reports(state, reports, inputs.evaluations))
    if (failures := FailureCounts.from_state(recorded)).have_most_failed:
        return _request_restore(state, failures.report_count, f"{failures.failed_count} failed")
    if not (members := select_comparable_members(recorded)):
        return recorded, None
    recent = LossComparison(scale, list(members.values()), compute_outlier_limit(len(state.losses)))
    measured = _Measurement(
        state.guard,
        recent,
        replace(recent, losses=[loss for loss in recent.losses if loss.version == state.version]),
        median_rise=recent.compute_median_rise(),
        mean_rise=recent.compute_mean_rise(),
        score_gain=recent.compute_score_gain(),
        limit=limit,
        tolerance=tolerance,
    )
    if measured.mean_rise == math.inf:
        return recorded, None
    # Failures can spread over several versions, and a restore must precede all of them.
    is_acceptable = measured.is_good_version_old or not failures.are_significant
    if is_acceptable and _has_improved(measured, inputs.has_paired_evaluations):
        losses = {key: replace(loss, credited_gain=0.0) for key, loss in recorded.losses.items()}
        return _accept_version(replace(recorded, losses=losses), measured.latest), None

    losses = recorded.losses | _rebase_changed_data(measured, state.losses, members)
    decision = _classify_rise(settings, state, measured, members, inputs.has_paired_evaluations)
    if decision.should_restore:
        return _request_restore(state, len(members), _describe_rises(measured))
    if is_acceptable and decision.is_good and measured.latest.compute_median_rise() < math.inf:
        for member_id, gain in decision.credits:
            loss = losses[member_id]
            losses[member_id] = replace(loss, credited_gain=max(0, loss.credited_gain + gain))
        return _accept_version(replace(recorded, losses=losses), recent), None
    return replace(recorded, losses=losses, guard=_record_rise(measured)), None


def is_decline_repeated(guard: GuardState) -> bool:
    """Return whether the same decline has already followed a restore, and may still be transient.

    Another restore would then only repeat it.
    """
    is_lasting = 2 * guard.rise_count >= MAX_DECLINED_ROUND_COUNT
    return guard.restore_count > 0 and guard.rise_count >= RECENT_ROUND_COUNT and not is_lasting


def _shrink_step_if_recovered(
    state: AggregatorState, reports: Reports, scale: LossScale, tolerance: float
) -> AggregatorState:
    """Restored weights that have their former losses show that the steps caused the increase."""
    guard = state.guard
    if not (state.step and guard.restore_count and state.version == guard.last_good_version):
        return state
    restored = [
        replace(state.losses[member_id], latest=loss, has_failed=False)
        for member_id, (version, loss) in reports.items()
        if member_id in state.losses and version == state.version and loss is not None
    ]
    if restored and LossComparison(scale, restored).compute_median_rise() <= tolerance:
        return replace(state, step=shrink_step(state.step))
    return state


def _has_improved(measured: _Measurement, has_paired_evaluations: bool) -> bool:
    # Releases stop a very slow decline by themselves, so the good version then ages faster.
    age = (measured.guard.rise_count + 1) * (RECENT_ROUND_COUNT if has_paired_evaluations else 1)
    allowance = measured.tolerance * min(1, age / _MAX_GOOD_VERSION_AGE)
    is_lower = max(measured.mean_rise, measured.latest.compute_mean_rise()) <= allowance
    return is_lower and (measured.score_gain >= 0 or measured.is_good_version_old)


def _rebase_changed_data(
    measured: _Measurement, previous: dict[str, MemberLoss], members: dict[str, MemberLoss]
) -> dict[str, MemberLoss]:
    """While most losses are unchanged, a member's jump shows new data, and is its new reference."""
    if measured.median_rise > measured.tolerance:
        return {}
    scale = measured.recent.scale
    return {
        member_id: replace(loss, good_loss=loss.latest)
        for member_id, loss in members.items()
        if scale.to_log(loss.latest) - scale.to_log(previous[member_id].latest) > measured.limit
    }


def _classify_rise(
    settings: AggregationSettings,
    state: AggregatorState,
    measured: _Measurement,
    members: dict[str, MemberLoss],
    has_paired_evaluations: bool,
) -> _RiseDecision:
    guard = state.guard
    # New data does not lengthen the step before it, so such a doubling needs no confirmation.
    is_overshoot = state.norms.is_step_long and measured.is_sudden and not guard.has_loss_doubled
    is_deferred = has_paired_evaluations and not is_overshoot
    gains = measured.recent.compute_gains(settings.max_priority_ratio)
    if (measured.is_worse or is_deferred) and sum(gains) >= 0:
        # A few members, such as one that just joined, have gained what the others lost.
        return _RiseDecision(credits=tuple(zip(members, gains, strict=True)))
    if measured.score_gain > 0:
        return _RiseDecision(
            should_restore=measured.is_sudden and not (is_deferred or guard.restore_count)
        )
    if is_deferred:
        # After a doubling, the good version stays until a candidate could confirm the decline.
        is_replaceable = measured.is_good_version_old or not measured.has_doubled
        return _RiseDecision(is_good=measured.has_settled and is_replaceable)
    return _classify_unpaired_rise(measured)


def _classify_unpaired_rise(measured: _Measurement) -> _RiseDecision:
    # The reported loss need not be the trained one: with class weights, it rises from its
    # first value or from an early minimum. So each repeated restore needs a larger increase.
    guard, recent = measured.guard, measured.recent
    first = LossComparison(recent.scale, [replace(x, latest=x.first) for x in recent.losses])
    has_fallen = first.compute_median_rise() > measured.tolerance
    is_trained = has_fallen or measured.score_gain or guard.good_version_count >= RECENT_ROUND_COUNT
    is_large = measured.median_rise > measured.limit * max(guard.restore_count, not is_trained)
    return _RiseDecision(
        should_restore=measured.is_sudden or (measured.is_worse and is_large),
        is_good=measured.is_worse and measured.has_settled and measured.is_good_version_old,
    )


def _describe_rises(measured: _Measurement) -> str:
    """Members read this, so it does not count the losses that rose."""
    failed_count = sum(loss.has_failed for loss in measured.recent.losses)
    version = measured.guard.last_good_version
    return f"{failed_count} failed and too many had a higher loss than on version {version}"


def _record_rise(measured: _Measurement) -> GuardState:
    guard = measured.guard
    return replace(
        guard,
        regression_excess=min(measured.limit, max(0.0, measured.excess - measured.tolerance)),
        rise_count=guard.rise_count + 1,
        mean_rise=guard.mean_rise + (measured.mean_rise - guard.mean_rise) / (guard.rise_count + 1),
        has_loss_doubled=measured.has_doubled,
    )


def _request_restore(
    state: AggregatorState, report_count: int, finding: str
) -> tuple[AggregatorState, str]:
    guard = exempt_lasting_failures(state).guard
    return replace(state, guard=replace(guard, restore_count=guard.restore_count + 1)), (
        f"of {report_count} evaluations up to version {state.version}, {finding}; "
        f"the weights of version {guard.last_good_version} were restored"
    )


def _accept_version(state: AggregatorState, comparison: LossComparison) -> AggregatorState:
    state = _reset_rises(exempt_lasting_failures(state))
    guard = replace(
        state.guard,
        last_good_version=state.version,
        good_version_count=state.guard.good_version_count + 1,
        restore_count=0,
    )
    return replace(state, guard=guard, losses=comparison.update_references(state))


def _reset_rises(state: AggregatorState) -> AggregatorState:
    """Clear what was recorded about the versions after the good one."""
    guard = replace(
        state.guard, regression_excess=0.0, rise_count=0, mean_rise=0.0, has_loss_doubled=False
    )
    return replace(state, guard=guard, norms=replace(state.norms, unconfirmed_step_norm=0.0))


def discard_versions(state: AggregatorState, restore_version: int) -> AggregatorState:
    """Drop the updates that the rounds after `restore_version` applied, their norms and harm."""
    entry = LineageEntry(state.version + 1, restore_version, "restore")
    updates = {
        member_id: stored
        for member_id, stored in state.history.updates.items()
        if stored.applied_version <= restore_version
    }
    state = replace(
        _reset_rises(state),
        history=replace(state.history, updates=updates),
        losses={key: replace(loss, is_comparable=False) for key, loss in state.losses.items()},
        suspects=discard_harm_counts(state.suspects, state.version - restore_version),
        lineage=state.lineage.add_entries(entry),
    )
    return restore_norms(state, restore_version)
