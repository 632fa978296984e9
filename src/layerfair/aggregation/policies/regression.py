"""Regression guard: compare each version with the best one so far, and return to that if needed.

Each member is compared only with itself, so attendance does not bias the comparison.
Measurements: journal/regression-guard.md.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import replace
from operator import attrgetter

import numpy as np

from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT, LossScale, Reports
from layerfair.aggregation.ranks import (
    compute_outlier_limit,
    compute_winsorized_mean,
    get_lower_median,
    get_ranked_value,
)
from layerfair.aggregation.records import (
    AggregatorState,
    EvaluationSummary,
    FloatArray,
    GuardReport,
    MemberLoss,
)
from layerfair.aggregation.settings import AggregationSettings

# The smallest number of reports whose median the outliers of a small alliance cannot choose.
_QUORUM = 2 * compute_outlier_limit(1) + 1
# Share of log(regression_loss_ratio) that is attributed to noise. Any more adds up over versions.
_TOLERATED_SHARE = 0.2
# A good version of this age yields to any version within the tolerance: the data may have changed
# since, and its losses may have been low by chance.
_MAX_GOOD_VERSION_AGE = 1000
# Bounds the size of the state. Updates from older ranges are past any practical `max_staleness`.
_DISCARDED_RANGE_COUNT = 16
# The balanced accuracy of a binary classifier that always predicts the same class.
_CONSTANT_ACCURACY = 0.5


def judge_version(
    settings: AggregationSettings,
    state: AggregatorState,
    reports: Reports,
    evaluations: Mapping[str, EvaluationSummary],
) -> tuple[AggregatorState, str | None]:
    """Record `reports`. Return the next state, and the reason to discard `state.version` or None.

    The version becomes `last_good_version` if the mean loss is no higher than on that version.
    A restored version is good by definition, so a loss increase that the data caused costs one
    restore.

    The reported loss need not be the trained one. While training with class weights succeeds, an
    unweighted loss rises, at once or after a brief minimum. So a slow rise does not count if
    balanced accuracy rises with it. Unless that accuracy falls, a slow rise from one of the first
    good versions counts only once it has undone the whole fall, or doubled the first loss.
    """
    earlier_reports = state.guard_reports
    state = replace(state, guard_reports=_record_reports(state, reports, evaluations))
    member_ids = _select_panel(state)
    if not member_ids:
        return state, None
    panel = [state.guard_reports[member_id] for member_id in member_ids]
    scale = LossScale.from_losses(state.losses)
    changes = _compute_changes(scale, panel)
    limit = math.log(settings.regression_loss_ratio)
    tolerance = _TOLERATED_SHARE * limit
    median_change = get_lower_median(changes)
    outlier_limit = compute_outlier_limit(len(state.guard_reports))
    # The majority's losses may rise a little while the worst-off members gain more.
    change = min(median_change, _compute_mean_change(scale, panel, outlier_limit))
    accuracy_change = _compare_accuracies(panel)
    if change > tolerance and median_change <= limit and accuracy_change > 0:
        return _accept_version(state, scale, changes), None

    def compare_losses(get_reference: Callable[[MemberLoss], float | None]) -> float:
        """Return `median_change` with other references than the good losses."""
        rebased = [
            replace(report, good_loss=get_reference(loss) if loss else None)
            for report, loss in zip(panel, map(state.losses.get, member_ids), strict=True)
        ]
        return get_lower_median(_compute_changes(scale, rebased))

    total_change = compare_losses(attrgetter("first"))
    is_informative = (
        accuracy_change < 0
        or state.good_version_count >= RECENT_ROUND_COUNT
        # This evidence is weak, and a second restore on it would start an endless loop.
        or (0 < total_change < median_change - tolerance and not state.discarded_versions)
    )
    # A cumulative sum (Page, 1954) also detects a small increase that lasts.
    if max(median_change, state.regression_excess + change) > limit and (
        is_informative or total_change > 0 or compare_losses(attrgetter("latest")) > limit
    ):
        failed_count = int(np.isinf(changes).sum())
        return state, (
            f"of {len(panel)} evaluations up to version {state.version}, {failed_count} failed and "
            f"{(changes > tolerance).sum() - failed_count} had a higher loss than on version "
            f"{state.last_good_version}; the weights of version {state.last_good_version} "
            "were restored"
        )
    excess = max(0.0, state.regression_excess + change - tolerance) * is_informative
    state = replace(state, regression_excess=excess)

    latest = [report for report in panel if report.version == state.version]
    good_version = state.last_good_version
    allowance = tolerance * min(1, (state.version - good_version) / _MAX_GOOD_VERSION_AGE)
    # An early rise has ended when losses are below their average and their recent value.
    has_settled = (
        not is_informative
        and compare_losses(attrgetter("smoothed")) < 0
        and compare_losses(lambda loss: loss.latest if loss.version >= good_version else None) < 0
    )
    if has_settled or all(
        _compute_mean_change(scale, part, outlier_limit) <= allowance for part in (panel, latest)
    ):
        state = _accept_version(state, scale, _compute_changes(scale, latest))
    elif 3 * np.count_nonzero(changes <= tolerance) >= len(panel):
        state = _accept_jumps(state, earlier_reports, scale, limit)
    return state, None


def _compare_accuracies(panel: list[GuardReport]) -> int:
    """Return 1 if most balanced accuracies rose since the good version, -1 if most fell, else 0.

    A classifier that still predicts only one class counts as rising, since a restore gains nothing.
    """
    signs = [
        1 if report.accuracy == good == _CONSTANT_ACCURACY else np.sign(report.accuracy - good)
        for report in panel
        if report.accuracy is not None and (good := report.good_accuracy) is not None
    ]
    return sum(sign for sign in (1, -1) if 2 * signs.count(sign) > len(panel))


def _accept_jumps(
    state: AggregatorState, earlier: Mapping[str, GuardReport], scale: LossScale, limit: float
) -> AggregatorState:
    """Make a loss the member's reference if its log ratio to the `earlier` one exceeds `limit`.

    While many members' losses are unchanged, such a jump shows that this member's data changed.
    """
    reports = dict(state.guard_reports)
    for member_id, previous in earlier.items():
        loss = reports[member_id].loss
        if loss is None or previous.loss is None:
            continue
        if scale.to_log(loss) - scale.to_log(previous.loss) > limit:
            reports[member_id] = replace(reports[member_id], good_loss=loss)
    return replace(state, guard_reports=reports)


def _record_reports(
    state: AggregatorState, reports: Reports, evaluations: Mapping[str, EvaluationSummary]
) -> dict[str, GuardReport]:
    """Return `state.guard_reports` with `reports`. A member's first loss is its reference."""
    recorded = dict(state.guard_reports)
    for member_id, (version, loss) in reports.items():
        previous = recorded.get(member_id, GuardReport(-1, None, None))
        if version <= previous.version:
            continue
        is_good = version == state.last_good_version
        report = GuardReport(
            version, loss, previous.good_loss, good_accuracy=previous.good_accuracy
        )
        if loss is None:
            is_failing = is_good or previous.fails_on_good_version
            recorded[member_id] = replace(report, fails_on_good_version=is_failing)
            continue
        if evaluation := evaluations.get(member_id):
            report = replace(report, accuracy=evaluation.balanced_accuracy)
        if is_good or previous.good_loss is None:
            report = _set_reference(report)
        recorded[member_id] = report
    return recorded


def _set_reference(report: GuardReport) -> GuardReport:
    return replace(
        report, good_loss=report.loss, good_accuracy=report.accuracy, is_comparable=False
    )


def _select_panel(state: AggregatorState) -> list[str]:
    """Return the members that reported on the latest version, and earlier ones up to a quorum.

    The result is empty if the latest version cannot be judged. Only members that reported recently
    count toward the quorum, so the guard keeps working when only one or two members remain.
    """
    active = {
        member_id: report
        for member_id, report in sorted(state.guard_reports.items())
        if report.version > state.version - RECENT_ROUND_COUNT and not report.fails_on_good_version
    }
    quorum = min(_QUORUM, len(active) // 2 + 1)
    comparable = {key: report.version for key, report in active.items() if report.is_comparable}
    versions = sorted(comparable.values(), reverse=True)
    if len(versions) < quorum or not state.last_good_version < versions[0] == state.version:
        return []
    return [key for key, version in comparable.items() if version >= versions[quorum - 1]]


def _compute_changes(scale: LossScale, panel: list[GuardReport]) -> FloatArray:
    """Return each report's log ratio to its good loss, which is infinite for a failure."""
    changes = [
        math.inf
        if report.loss is None or report.good_loss is None
        else scale.to_log(report.loss) - scale.to_log(report.good_loss)
        for report in panel
    ]
    return np.array(changes)


def _compute_mean_change(scale: LossScale, panel: list[GuardReport], outlier_limit: int) -> float:
    """Return the log ratio of the mean loss to the mean good loss, or infinity if most failed."""
    pairs = [
        (scale.to_positive(report.loss), scale.to_positive(report.good_loss))
        for report in panel
        if report.loss is not None and report.good_loss is not None
    ]
    if 2 * len(pairs) < len(panel):
        return math.inf
    mean, good_mean = (compute_winsorized_mean(row, outlier_limit) for row in np.array(pairs).T)
    return math.log(mean / good_mean)


def _accept_version(
    state: AggregatorState, scale: LossScale, changes: FloatArray
) -> AggregatorState:
    """Accept the latest version as good. The log ratios `changes` stand in for absent members.

    Only a fall that three quarters of them reach counts. Accepted versions are often low by chance,
    and the median would add that error to the absent members' references again and again.
    """
    change = max(get_lower_median(changes), min(0.0, get_ranked_value(changes, len(changes) // 4)))

    def update_reference(report: GuardReport) -> GuardReport:
        is_failing = report.fails_on_good_version or (report.is_comparable and report.loss is None)
        good_loss = report.good_loss
        if report.version == state.version:
            good_loss = report.loss
        elif good_loss is not None:
            good_loss = scale.from_log(scale.to_log(good_loss) + change)
        return replace(
            report,
            good_loss=good_loss,
            good_accuracy=report.accuracy,
            fails_on_good_version=is_failing,
            is_comparable=False,
        )

    return replace(
        state,
        last_good_version=state.version,
        good_version_count=state.good_version_count + 1,
        unconfirmed_step_norm=0.0,
        guard_reports={key: update_reference(value) for key, value in state.guard_reports.items()},
        regression_excess=0.0,
    )


def discard_versions(state: AggregatorState, restore_version: int) -> AggregatorState:
    """Drop the history that was trained on versions after `restore_version`."""
    discarded = (*state.discarded_versions, (restore_version + 1, state.version))
    return replace(
        state,
        history={
            member_id: stored
            for member_id, stored in state.history.items()
            if stored.base_version <= restore_version
        },
        guard_reports=clear_references(state.guard_reports),
        regression_excess=0.0,
        unconfirmed_step_norm=0.0,
        discarded_versions=discarded[-_DISCARDED_RANGE_COUNT:],
    )


def clear_references(reports: Mapping[str, GuardReport]) -> dict[str, GuardReport]:
    """Forget the good losses, which may predate a change of the data."""
    return {
        member_id: replace(report, good_loss=None, is_comparable=False)
        for member_id, report in reports.items()
    }


def is_discarded(state: AggregatorState, version: int) -> bool:
    return any(first <= version <= last for first, last in state.discarded_versions)
