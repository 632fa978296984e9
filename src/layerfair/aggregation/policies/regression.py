"""Regression guard: restore the last good version when the latest one is broken.

It compares each member's losses from different times, which cannot tell a worse model from new
data. So it acts on a slow decline only while paired evaluations of releases are unavailable.
Measurements: journal/regression-guard.md.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import replace

import numpy as np

from layerfair.aggregation.policies.losses import (
    RECENT_ROUND_COUNT,
    SIGNIFICANT_CHANGE,
    LossScale,
    Reports,
    record_losses,
)
from layerfair.aggregation.policies.step_size import shrink_step
from layerfair.aggregation.ranks import (
    compute_outlier_limit,
    compute_quorum,
    compute_winsorized_mean,
    get_lower_median,
    get_ranked_value,
)
from layerfair.aggregation.records import (
    AggregatorState,
    EvaluationSummary,
    FloatArray,
    MemberLoss,
    RoundInputs,
)
from layerfair.aggregation.settings import AggregationSettings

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
    if state.step and _is_restore_confirmed(state, scale, reports, tolerance):
        state = replace(state, step=shrink_step(state.step))
    recorded = replace(state, losses=_record_reports(state, reports, inputs.evaluations))
    if not (member_ids := _select_comparable_members(recorded)):
        return recorded, None
    losses = [recorded.losses[member_id] for member_id in member_ids]
    previous = [state.losses[member_id] for member_id in member_ids]
    latest = [loss for loss in losses if loss.version == state.version]
    changes = _compare_with_good_losses(scale, losses)
    median_change = get_lower_median(changes)

    def compare_losses(references: Iterable[float | None]) -> float:
        """Return `median_change` with other references than the good losses."""
        return get_lower_median(_compute_changes(scale, map(_get_loss, losses), references))

    outlier_limit = compute_outlier_limit(len(state.losses))
    score_change = _compare_scores(losses, outlier_limit)
    ignores_slow_rise = inputs.has_paired_evaluations or score_change > 0
    age = state.version - state.last_good_version
    allowance = limit if ignores_slow_rise else tolerance * min(1, age / _MAX_GOOD_VERSION_AGE)
    mean_change = _compute_mean_change(scale, losses, outlier_limit)
    if max(mean_change, _compute_mean_change(scale, latest, outlier_limit)) <= allowance:
        return _accept_version(recorded, scale, latest), None
    if median_change <= tolerance:
        # While most losses are unchanged, a jump shows that this member's data has changed.
        for member_id, old, new in zip(member_ids, previous, losses, strict=True):
            if scale.to_log(new.latest) - scale.to_log(old.latest) > limit:
                recorded.losses[member_id] = replace(new, good_loss=new.latest)
    # A cumulative sum (Page, 1954) also detects a small increase that lasts.
    excess = state.regression_excess + min(median_change, mean_change)
    recorded = replace(recorded, regression_excess=min(limit, max(0.0, excess - tolerance)))
    if max(median_change, excess) <= limit:
        return recorded, None

    if _have_worst_off_gained(settings, scale, losses):
        return _accept_version(recorded, scale, losses), None
    step_change = compare_losses(
        old.latest if old.version < new.version else old.good_loss
        for old, new in zip(previous, losses, strict=True)
    )
    # With class weights, one step from restored weights can raise both the loss and the score.
    is_score_better = state.restore_count and score_change > 0 and median_change < math.inf
    if min(step_change, median_change) <= limit or is_score_better:
        if ignores_slow_rise:
            return _accept_version(recorded, scale, losses), None
        # The reported loss need not be the trained one: with class weights, it rises from its
        # first value or from an early minimum. So each repeated restore needs a larger increase.
        has_fallen = compare_losses(loss.first for loss in losses) < median_change - tolerance
        is_trained = has_fallen or score_change or state.good_version_count >= RECENT_ROUND_COUNT
        if median_change <= limit * max(state.restore_count, not is_trained):
            has_settled = max(step_change, compare_losses(loss.smoothed for loss in previous)) < 0
            return _accept_version(recorded, scale, losses) if has_settled else recorded, None
    failed_count = sum(loss.has_failed for loss in losses)
    return replace(state, restore_count=state.restore_count + 1), (
        f"of {len(losses)} evaluations up to version {state.version}, {failed_count} failed and "
        f"{(changes > tolerance).sum() - failed_count} had a higher loss than on version "
        f"{state.last_good_version}; the weights of version {state.last_good_version} were restored"
    )


def _is_restore_confirmed(
    state: AggregatorState, scale: LossScale, reports: Reports, tolerance: float
) -> bool:
    """Return whether weights that were just restored still have their former losses.

    If so, the steps caused the increase. Otherwise the data has changed.
    """
    if not state.restore_count or state.version != state.last_good_version:
        return False
    member_ids = [
        key for key in reports if key in state.losses and reports[key][0] == state.version
    ]
    changes = _compute_changes(
        scale,
        (reports[member_id][1] for member_id in member_ids),
        (state.losses[member_id].good_loss for member_id in member_ids),
    )
    return bool(member_ids) and get_lower_median(changes) <= tolerance


def _record_reports(
    state: AggregatorState, reports: Reports, evaluations: Mapping[str, EvaluationSummary]
) -> dict[str, MemberLoss]:
    """Return `state.losses` with `reports`. The first loss after a restore is a new reference."""
    recorded = record_losses(state.losses, reports)
    last_discarded = state.discarded_versions[-1][1] if state.discarded_versions else -1
    for member_id, (version, loss) in reports.items():
        previous = state.losses.get(member_id)
        if member_id not in recorded or (previous and version <= previous.version):
            continue
        is_comparable = (
            previous is not None
            and previous.good_loss is not None
            and previous.version > last_discarded
            and version != state.last_good_version
        )
        score = None
        if evaluation := evaluations.get(member_id):
            score = evaluation.balanced_accuracy if evaluation.auc is None else evaluation.auc
        record = recorded[member_id]
        recorded[member_id] = replace(
            record,
            version=version,
            has_failed=loss is None,
            is_comparable=is_comparable,
            good_loss=record.good_loss if is_comparable else loss,
            score=score,
            good_score=record.good_score if is_comparable else score,
        )
    return recorded


def _select_comparable_members(state: AggregatorState) -> list[str]:
    """Return the members that reported on the latest version, and earlier ones up to a quorum.

    The result is empty without a quorum. Only members that reported recently count toward it, so
    the guard keeps working when only one or two members remain.
    """
    active = {
        member_id: loss
        for member_id, loss in sorted(state.losses.items())
        if loss.version > state.version - RECENT_ROUND_COUNT and loss.good_loss is not None
    }
    quorum = compute_quorum(len(active))
    comparable = {key: loss.version for key, loss in active.items() if loss.is_comparable}
    versions = sorted(comparable.values(), reverse=True)
    if len(versions) < quorum or not state.last_good_version < versions[0] == state.version:
        return []
    return [key for key, version in comparable.items() if version >= versions[quorum - 1]]


def _get_loss(loss: MemberLoss) -> float | None:
    return None if loss.has_failed else loss.latest


def _compute_changes(
    scale: LossScale, losses: Iterable[float | None], references: Iterable[float | None]
) -> FloatArray:
    """Return the log ratio of each loss to its reference, or infinity if either is None."""
    changes = [
        math.inf if loss is None or base is None else scale.to_log(loss) - scale.to_log(base)
        for loss, base in zip(losses, references, strict=True)
    ]
    return np.array(changes)


def _compare_with_good_losses(scale: LossScale, losses: list[MemberLoss]) -> FloatArray:
    return _compute_changes(scale, map(_get_loss, losses), (loss.good_loss for loss in losses))


def _list_loss_pairs(scale: LossScale, losses: list[MemberLoss]) -> FloatArray | None:
    """Return positive (latest losses, good losses), or None if most evaluations failed."""
    pairs = [
        (scale.to_positive(loss.latest), scale.to_positive(loss.good_loss))
        for loss in losses
        if not loss.has_failed and loss.good_loss is not None
    ]
    return None if 2 * len(pairs) < len(losses) else np.array(pairs).T


def _compute_mean_change(scale: LossScale, losses: list[MemberLoss], outlier_limit: int) -> float:
    """Return the log ratio of the mean loss to the mean good loss, or infinity if most failed."""
    if (pairs := _list_loss_pairs(scale, losses)) is None:
        return math.inf
    mean, good_mean = (compute_winsorized_mean(row, outlier_limit) for row in pairs)
    return math.log(mean / good_mean)


def _have_worst_off_gained(
    settings: AggregationSettings, scale: LossScale, losses: list[MemberLoss]
) -> bool:
    """Return whether a few members, such as one that just joined, gained what the others lost.

    A loss counts up to `max_priority_ratio` times the median, or twice the median first loss.
    """
    if (pairs := _list_loss_pairs(scale, losses)) is None:
        return False
    latest, good = pairs
    first_loss = get_lower_median(np.array([scale.to_positive(loss.first) for loss in losses]))
    max_loss = max(settings.max_priority_ratio * get_lower_median(good), 2 * first_loss)
    gains = (good - latest) * np.minimum(1, max_loss / good)
    return bool(np.maximum(gains, -max_loss).sum() >= 0)


def _compare_scores(losses: list[MemberLoss], outlier_limit: int) -> float:
    """Return the mean gain of AUC or balanced accuracy, or 0 unless a quorum reports one.

    A classifier that is still no better than chance counts as a gain: a restore gains nothing.
    """
    gains = [
        1.0 if 2 * loss.score == 2 * good == 1 else loss.score - good
        for loss in losses
        if loss.score is not None and (good := loss.good_score) is not None
    ]
    is_measured = len(gains) >= compute_quorum(len(losses))
    return compute_winsorized_mean(np.array(gains), outlier_limit) if is_measured else 0.0


def _accept_version(
    state: AggregatorState, scale: LossScale, losses: list[MemberLoss]
) -> AggregatorState:
    """Accept the latest version as good. The changes of `losses` stand in for absent members'.

    Only a fall that three quarters of them reach counts. Accepted versions are often low by chance,
    and the median would add that error to the absent members' references again and again.
    """
    changes = _compare_with_good_losses(scale, losses)
    change = max(get_lower_median(changes), min(0.0, get_ranked_value(changes, len(changes) // 4)))

    def update_reference(loss: MemberLoss) -> MemberLoss:
        good_loss = loss.good_loss
        if loss.version == state.version or loss.has_failed:
            good_loss = _get_loss(loss)
        elif good_loss is not None:
            good_loss = scale.from_log(scale.to_log(good_loss) + change)
        return replace(loss, good_loss=good_loss, good_score=loss.score, is_comparable=False)

    return replace(
        state,
        last_good_version=state.version,
        good_version_count=state.good_version_count + 1,
        restore_count=0,
        unconfirmed_step_norm=0.0,
        losses={member_id: update_reference(loss) for member_id, loss in state.losses.items()},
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
        losses={key: replace(loss, is_comparable=False) for key, loss in state.losses.items()},
        regression_excess=0.0,
        unconfirmed_step_norm=0.0,
        # Updates from older ranges are past any practical `max_staleness`.
        discarded_versions=discarded[-RECENT_ROUND_COUNT:],
    )


def is_discarded(state: AggregatorState, version: int) -> bool:
    return any(first <= version <= last for first, last in state.discarded_versions)
