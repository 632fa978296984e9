"""Find the losses that the clipped gains in the deciding metric do not show."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from layerfair.aggregation.paired_comparison import (
    SCORE_TOLERANCE,
    MemberFall,
    Metric,
    PairedEvaluation,
    ScorePairs,
    collect_score_pairs,
    compute_clear_change,
    drop_noisy_members,
    estimate_gain,
    estimate_variances,
    list_compared_metrics,
    record_scores,
    select_worst_off,
)
from layerfair.aggregation.records import FloatArray

# The share of a clear change that members without the deciding metric may lose on average.
_TOLERATED_SHARE = 0.2
# These favour a model that never predicts a rare class.
_UNBALANCED_METRICS = ("accuracy", "loss")


def is_rare_class_tradeoff(pairs: ScorePairs, deciding: ScorePairs) -> bool:
    """Return whether predicting a rare class can raise `deciding` and lower `pairs`."""
    return deciding.metric not in _UNBALANCED_METRICS and pairs.metric in _UNBALANCED_METRICS


def list_uncompared_groups(
    evaluations: Mapping[str, PairedEvaluation],
    deciding: ScorePairs,
    outlier_limit: int,
    primary_metric: Metric,
) -> list[tuple[ScorePairs, FloatArray]]:
    """Group the members that `deciding` lacks by their first metric, each with an excused loss.

    A model that starts to predict a rare class lowers the scores on rows without it. So a group may
    lose what the compared members lose in its metric, and in accuracy also their gain in balanced
    accuracy or else AUC. It may also fall to their median, which has the same false positives.
    """
    remaining = dict(evaluations)
    compared = {member_id: remaining.pop(member_id) for member_id in deciding.member_ids}

    def estimate_compared_gain(*metrics: Metric) -> float:
        """Return the gain in the first of `metrics` that a compared member reports."""
        for metric in metrics:
            if (pairs := collect_score_pairs(compared, metric)).member_ids:
                return estimate_gain(pairs.gains, outlier_limit).mean
        return 0.0

    groups = []
    for metric in list_compared_metrics(primary_metric):
        if (pairs := collect_score_pairs(remaining, metric)).member_ids:
            excused_loss = np.full_like(pairs.gains, max(0.0, -estimate_compared_gain(metric)))
            if metric == "accuracy":
                excused_loss += max(0.0, estimate_compared_gain("balanced_accuracy", "auc"))
            compared_scores = collect_score_pairs(compared, metric).candidate
            if is_rare_class_tradeoff(pairs, deciding) and len(compared_scores):
                lower_bounds = np.maximum(pairs.candidate, np.median(compared_scores))
                excused_loss = np.maximum(excused_loss, pairs.release - lower_bounds)
            groups.append((pairs, excused_loss))
            for member_id in pairs.member_ids:
                del remaining[member_id]
    return groups


def is_group_harmed(
    pairs: ScorePairs,
    excused_loss: FloatArray | float,
    outlier_limit: int,
    tolerated_share: float = _TOLERATED_SHARE,
) -> bool:
    """Return whether the group's clipped loss exceeds `excused_loss`, beyond its noise."""
    # Padding with zero gains ensures that `outlier_limit` members cannot decide for a small group.
    padding = (0, max(0, 2 * outlier_limit + 1 - len(pairs.member_ids)))
    gain = estimate_gain(np.pad(pairs.gains + excused_loss, padding), outlier_limit)
    return gain.mean + 2 * gain.standard_error < -tolerated_share * compute_clear_change(pairs)


def has_balanced_accuracy_collapsed(
    evaluations: Mapping[str, PairedEvaluation], outlier_limit: int
) -> bool:
    """Return whether the clipped balanced accuracy clearly falls, which the AUC does not show."""
    pairs = drop_noisy_members(collect_score_pairs(evaluations, "balanced_accuracy"), outlier_limit)
    return bool(pairs.member_ids) and is_group_harmed(pairs, 0.0, outlier_limit, 1.0)


def has_declined(
    evaluations: Mapping[str, PairedEvaluation], deciding: ScorePairs, outlier_limit: int
) -> bool:
    """Return whether `deciding` falls and the loss rises by a tenth, both beyond their noise."""
    deciding = drop_noisy_members(deciding, outlier_limit)
    return is_group_harmed(deciding, 0.0, outlier_limit, 0.0) and is_group_harmed(
        collect_score_pairs(evaluations, "loss"), 0.0, outlier_limit
    )


def _compute_clear_falls(pairs: ScorePairs, row_counts: FloatArray) -> FloatArray:
    """Return a clear change plus two standard errors of each gain. A loss must double instead."""
    noise = np.abs(pairs.release)
    if pairs.metric != "loss":
        mean_scores = (pairs.candidate + pairs.release) / 2
        noise = 2 * np.sqrt(estimate_variances(pairs.metric, mean_scores, row_counts))
    return np.asarray(noise + compute_clear_change(pairs))


def list_falling_members(pairs: ScorePairs, excused_loss: FloatArray | float = 0.0) -> list[str]:
    """Return the members whose scores clearly fall, beyond `excused_loss` and their own noise."""
    is_falling = pairs.gains + excused_loss < -_compute_clear_falls(pairs, pairs.min_row_counts)
    return [pairs.member_ids[index] for index in np.flatnonzero(is_falling)]


def excuse_levelling(pairs: ScorePairs, outlier_limit: int) -> FloatArray:
    """Return the `excused_loss` with which a member may lose as much as the worst-off gain.

    It applies only to members that still score higher than the worst-off did with the release.
    Otherwise members with many rows, whose falls are always measurable, could block that gain.
    """
    worst_off = select_worst_off(pairs, record_scores({}, pairs), outlier_limit)
    gain = estimate_gain(pairs.gains[worst_off], outlier_limit).mean
    is_better_off = pairs.candidate > pairs.release[worst_off].mean()
    return np.where(is_better_off, max(0.0, gain - compute_clear_change(pairs)), 0.0)


def count_clear_changes(pairs: ScorePairs) -> float:
    """Return the unclipped sum of the gains, in a unit that is comparable between metrics."""
    return float(pairs.gains.sum()) / max(compute_clear_change(pairs), SCORE_TOLERANCE)


def list_harmed_members(
    pairs: ScorePairs, excused_loss: FloatArray | float = 0.0, other_gain: float = 0.0
) -> list[str]:
    """Return the members with a clear loss, unless the unclipped sum of all gains is positive.

    `other_gain` is the result of `count_clear_changes` for members that `pairs` lacks.
    """
    if (pairs.gains + excused_loss).sum() + other_gain * compute_clear_change(pairs) > 0:
        return []
    # These only delay a release, so no rare class is presumed for the AUC.
    return list_falling_members(replace(pairs, min_row_counts=pairs.row_counts), excused_loss)


def list_failing_members(evaluations: Mapping[str, PairedEvaluation]) -> list[str]:
    """Return the members whose evaluation fails on the candidate, but not on the release."""
    return [
        member_id
        for member_id, pair in evaluations.items()
        if pair.candidate.loss is None and pair.release and pair.release.loss is not None
    ]


def record_falls(
    falls: Mapping[str, MemberFall],
    evaluations: Mapping[str, PairedEvaluation],
    compared: Sequence[ScorePairs],
    outlier_limit: int,
    primary_metric: Metric,
) -> dict[str, MemberFall]:
    """Return `ReleaseState.falls` after a win. The last of `compared` is the deciding metric.

    Small falls add up. A clear one ends once all but one clear change is regained: by the
    paired gains, which new data does not affect, or by the score itself, which includes the gains
    during an absence.
    """
    recorded = {
        key: fall
        for key, fall in falls.items()
        if fall.metric or key not in evaluations or evaluations[key].candidate.loss is None
    }
    groups = list_uncompared_groups(evaluations, compared[-1], outlier_limit, primary_metric)
    seen_ids: set[str] = set()
    for pairs, excused_loss in [(p, np.zeros_like(p.gains)) for p in compared] + groups:
        unit = max(compute_clear_change(pairs), SCORE_TOLERANCE)
        gains = np.minimum(pairs.gains + excused_loss, np.maximum(0, pairs.gains))
        clear_falls = _compute_clear_falls(pairs, pairs.min_row_counts)
        rows = np.column_stack((pairs.candidate, pairs.release, gains, clear_falls)).tolist()
        for key, (score, release_score, gain, clear_fall) in zip(
            pairs.member_ids, rows, strict=True
        ):
            new_fall = MemberFall(pairs.metric, release_score, is_clear=False)
            if key not in seen_ids:
                seen_ids.add(key)
                fall = recorded.pop(key, new_fall)
                fall = replace(fall, change=fall.change + gain / unit)
                size = -fall.change * unit
                if fall.metric == pairs.metric:
                    size = min(size, fall.earlier_score - score)
                if size > unit * fall.is_clear:
                    recorded[key] = replace(fall, is_clear=fall.is_clear or size > clear_fall)
            if -gain > clear_fall and not (key in recorded and recorded[key].is_clear):
                recorded[key] = replace(new_fall, change=gain / unit, is_clear=True)
    for key in list_failing_members(evaluations):
        if not (key in recorded and recorded[key].is_clear):
            recorded[key] = MemberFall(None)
    return dict(sorted(recorded.items()))


def list_clear_falls(falls: Mapping[str, MemberFall]) -> tuple[str, ...]:
    """Return the IDs of the members whose fall is clear."""
    return tuple(key for key, fall in falls.items() if fall.is_clear)


def add_clear_falls(
    falls: Mapping[str, MemberFall], other_falls: Mapping[str, MemberFall]
) -> dict[str, MemberFall]:
    """Return `falls` with the clear `other_falls` of the members that have no clear fall yet."""
    added_ids = set(list_clear_falls(other_falls)).difference(list_clear_falls(falls))
    return dict(sorted({**falls, **{key: other_falls[key] for key in added_ids}}.items()))
