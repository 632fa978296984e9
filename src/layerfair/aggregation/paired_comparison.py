"""Compare two models from each member's scores of both on the same rows.

Measurements: journal/release-decision.md.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation.auc_resolution import (
    PRESUMED_RARE_SHARE,
    infer_balanced_sample_count,
    infer_positive_counts,
)
from layerfair.aggregation.fairness_score import count_effective_rows
from layerfair.aggregation.ranks import get_ranked_value
from layerfair.aggregation.records import EvaluationSummary, FloatArray
from layerfair.aggregation.settings import AggregationSettings
from layerfair.protocol.primary_metric import (
    count_required_members,
    is_ranking_metric,
    list_preferred_metrics,
    parse_alert_rate,
)

# The name of a primary metric, or "loss".
Metric = str
# The worst-off members: twice the tenth that reports show, because their ranking is noisy.
_WORST_OFF_SHARE = 0.2
# A member that has missed more candidates no longer delays releases.
MAX_MISSED_COUNT = 80
# A member that has missed this many candidates is presumed to have lost half of what it will lose.
_HALF_COST_MISSED_COUNT = 2
# With each further candidate, it is presumed to lose this share of a clear change.
_FORGETTING_RATE = 0.05
# A change of a score by this much is clear, and so is a change of the loss by half.
_CLEAR_CHANGE = 0.05
# The `balanced_sample_count` of two rows of a rare class, where one row moves a recall by half.
_MAX_NOISY_SAMPLE_COUNT = 8
# The number of standard errors by which such members must differ from the others, as a group.
_MIN_NOISY_DEVIATION = 2.5
# A smaller difference of scores is a rounding error.
SCORE_TOLERANCE = 1e-12


@dataclass(frozen=True)
class PairedEvaluation:
    """One member's evaluations on the same rows. `release` is None before the first release."""

    candidate: EvaluationSummary
    release: EvaluationSummary | None = None


@dataclass(frozen=True)
class MemberScore:
    """A member's earlier scores. Higher is better, so a loss is negated."""

    smoothed: float
    # Its highest score of any release, or of a candidate that was released.
    best_released: float
    # The number of consecutive candidates that it has not evaluated.
    missed_count: int = 0
    # The part of `missed_count` that it had missed when the current release won.
    released_missed_count: int = 0


@dataclass(frozen=True)
class MemberFall:
    """By a member's own evaluations, the release is worse than an earlier one."""

    # None if the member's evaluation of the release failed.
    metric: Metric | None
    # Its score of that earlier release, and the sum of its paired gains since, in clear changes.
    earlier_score: float = 0.0
    change: float = 0.0
    # The version of that earlier release. Only the servers record it.
    earlier_version: int | None = None
    # A smaller fall is only recorded, since further ones may add to it.
    is_clear: bool = True


@dataclass(frozen=True)
class Winner:
    """The values from which later margins are measured, once a winning candidate is released."""

    scores: dict[str, float]
    # The `missed_count` at the win, of the members that have been absent ever since.
    missed_counts: dict[str, int]
    absence_cost: float
    # The `ReleaseState.falls` once it is released.
    falls: dict[str, MemberFall] = field(default_factory=dict)


@dataclass(frozen=True)
class ScorePairs:
    """One entry per member that has `metric` for both models."""

    metric: Metric
    member_ids: list[str]
    candidate: FloatArray
    release: FloatArray
    row_counts: FloatArray
    # As `row_counts`, but with a presumed rare class wherever a confusion matrix is missing.
    min_row_counts: FloatArray

    @property
    def gains(self) -> FloatArray:
        return self.candidate - self.release


@dataclass(frozen=True)
class Gain:
    """The mean difference between the candidate's and the release's scores."""

    mean: float
    standard_error: float


def _get_score(evaluation: EvaluationSummary, metric: Metric) -> float | None:
    if evaluation.loss is None:
        return None
    if metric == "loss":
        return -evaluation.loss
    return evaluation.accuracy if metric == "accuracy" else evaluation.named_scores.get(metric)


def list_compared_metrics(primary_metric: Metric) -> list[Metric]:
    """Return the metrics that can decide a comparison, in order of preference."""
    return [*list_preferred_metrics(primary_metric), "loss"]


def _may_have_one_class(pair: PairedEvaluation) -> bool:
    """Without other scores, only an accuracy of 1 suggests that the rare class is missing."""
    if pair.candidate.balanced_sample_count is not None or pair.candidate.named_scores:
        return pair.candidate.balanced_sample_count == 0
    return 1 in (pair.candidate.accuracy, (pair.release or pair.candidate).accuracy)


def list_score_pairs(
    evaluations: Mapping[str, PairedEvaluation], quorum: int, primary_metric: Metric
) -> list[ScorePairs]:
    """Return the scores in each metric that most members report, in order of preference.

    Without a release, the candidate is paired with itself.
    """
    one_class_count = sum(map(_may_have_one_class, evaluations.values()))
    min_count = count_required_members(len(evaluations), one_class_count, quorum)
    metrics = list_compared_metrics(primary_metric)
    all_pairs = (collect_score_pairs(evaluations, metric) for metric in metrics)
    return [pairs for pairs in all_pairs if len(pairs.member_ids) >= min_count]


def list_minority_pairs(
    evaluations: Mapping[str, PairedEvaluation], pairs: ScorePairs, primary_metric: Metric
) -> list[ScorePairs]:
    """Return the scores in each metric that precedes `pairs.metric`, but that too few report."""
    metrics = list_compared_metrics(primary_metric)
    all_pairs = (
        collect_score_pairs(evaluations, m) for m in metrics[: metrics.index(pairs.metric)]
    )
    return [other for other in all_pairs if other.member_ids]


def estimate_row_count(
    metric: Metric, sample_count: int, balanced_sample_count: int | None, scores: Collection[float]
) -> float:
    """Return `count_effective_rows`. Some scores are means over only the rows of the rare class.

    Without a confusion matrix, counting all rows for them would make one missed row a clear fall.
    `scores` are those of one or more models on these rows.
    """
    if metric != "auc" and is_ranking_metric(metric):
        return _presume_row_count(metric, sample_count, balanced_sample_count)
    if metric == "auc" and balanced_sample_count is None:
        balanced_sample_count = infer_balanced_sample_count(sample_count, scores)
    return count_effective_rows(metric, sample_count, balanced_sample_count)


def _presume_row_count(
    metric: Metric, sample_count: int, balanced_sample_count: int | None
) -> float:
    if balanced_sample_count is None:
        balanced_sample_count = 4 * math.ceil(PRESUMED_RARE_SHARE * sample_count)
    return count_effective_rows(metric, sample_count, balanced_sample_count)


def collect_score_pairs(evaluations: Mapping[str, PairedEvaluation], metric: Metric) -> ScorePairs:
    """Return the scores of the members that report `metric`, which may be none."""
    rows = {}
    for member_id, pair in evaluations.items():
        candidate = _get_score(pair.candidate, metric)
        release = _get_score(pair.release or pair.candidate, metric)
        counts = pair.candidate.sample_count, pair.candidate.balanced_sample_count
        if candidate is not None and release is not None:
            row_count = estimate_row_count(metric, *counts, (candidate, release))
            min_row_count = min(row_count, _presume_row_count(metric, *counts))
            rows[member_id] = candidate, release, row_count, min_row_count
    columns = np.array(list(rows.values()), np.float64).reshape(-1, 4).T
    if parse_alert_rate(metric):
        summaries = [evaluations[member_id].candidate for member_id in rows]
        indexes = [i for i, item in enumerate(summaries) if item.balanced_sample_count is None]
        sample_counts = [summaries[index].sample_count for index in indexes]
        columns[3, indexes] = infer_positive_counts(sample_counts, columns[:2, indexes].T.tolist())
    return ScorePairs(metric, list(rows), *columns)


def estimate_variances(
    metric: Metric, mean_scores: FloatArray, row_counts: FloatArray
) -> FloatArray:
    """Return the variance of a gain between two equally good models that score `mean_scores`.

    The models' errors are presumed independent, and the rows' losses exponentially distributed.
    """
    row_variances = mean_scores**2 if metric == "loss" else mean_scores * (1 - mean_scores)
    return np.asarray(2 * np.maximum(0, row_variances) / row_counts)


def find_noisy_members(pairs: ScorePairs, outlier_limit: int) -> NDArray[np.bool_]:
    """Return a mask of the members whose gains are only the noise of one or two rare rows.

    It is empty if their gains together differ from the other members' beyond chance.
    """
    count = _MAX_NOISY_SAMPLE_COUNT
    is_noisy = pairs.row_counts <= count_effective_rows(pairs.metric, count, count)
    if is_noisy.all() or not is_noisy.any():
        return np.zeros_like(is_noisy)
    other_gain = estimate_gain(pairs.gains[~is_noisy], outlier_limit).mean
    deviation = abs((pairs.gains[is_noisy] - other_gain).sum())
    # A single member's scores are often 0 or 1, which would give a variance of 0.
    mean_score = np.mean((pairs.candidate + pairs.release)[is_noisy], keepdims=True) / 2
    variance = estimate_variances(pairs.metric, mean_score, pairs.row_counts[is_noisy]).sum()
    is_chance = deviation <= _MIN_NOISY_DEVIATION * math.sqrt(variance)
    return is_noisy if is_chance else np.zeros_like(is_noisy)


def drop_noisy_members(pairs: ScorePairs, outlier_limit: int) -> ScorePairs:
    """Omit those of `find_noisy_members`, unless `outlier_limit` of the rest could then decide."""
    indexes = np.flatnonzero(~find_noisy_members(pairs, outlier_limit))
    if len(indexes) <= 2 * outlier_limit:
        return pairs
    columns = pairs.candidate, pairs.release, pairs.row_counts, pairs.min_row_counts
    member_ids = [pairs.member_ids[index] for index in indexes]
    return ScorePairs(pairs.metric, member_ids, *(column[indexes] for column in columns))


def compute_clear_change(pairs: ScorePairs) -> float:
    """Return the smallest change of a score in `pairs.metric` that counts as clear."""
    return _compute_clear_change(pairs.metric, pairs.release)


def _compute_clear_change(metric: Metric | None, scores: FloatArray) -> float:
    return float(np.median(np.abs(scores))) / 2 if metric == "loss" else _CLEAR_CHANGE


def convert_absent_members(
    members: Mapping[str, MemberScore], metric: Metric | None, pairs: ScorePairs
) -> dict[str, MemberScore]:
    """Return the absent `members`, with their scores converted from `metric` to `pairs.metric`.

    Each keeps its distance to the median, counted in clear changes.
    """
    if not members:
        return {}
    scores = np.array([member.smoothed for member in members.values()])
    unit = max(_compute_clear_change(metric, scores), SCORE_TOLERANCE)
    offsets = (scores - np.median(scores)) / unit * compute_clear_change(pairs)
    converted = (np.median(pairs.release) + offsets).tolist()
    return {
        key: replace(member, smoothed=score, best_released=score)
        for (key, member), score in zip(members.items(), converted, strict=True)
        if member.missed_count
    }


def record_scores(members: Mapping[str, MemberScore], pairs: ScorePairs) -> dict[str, MemberScore]:
    """Average in the mean of each pair. Selecting by one score would bias the difference."""
    recorded = dict(members)
    means, scores = ((pairs.candidate + pairs.release) / 2).tolist(), pairs.release.tolist()
    for member_id, mean, score in zip(pairs.member_ids, means, scores, strict=True):
        old = members.get(member_id, MemberScore(mean, score))
        recorded[member_id] = MemberScore((old.smoothed + mean) / 2, max(old.best_released, score))
    return recorded


def record_attendance(
    members: Mapping[str, MemberScore], member_ids: Collection[str], present_ids: Collection[str]
) -> dict[str, MemberScore]:
    """Count a missed candidate for the absent members, and drop those not in `member_ids`."""
    return {
        key: replace(member, missed_count=0, released_missed_count=0)
        if key in present_ids
        else replace(member, missed_count=member.missed_count + 1)
        for key in sorted(member_ids)
        if (member := members.get(key))
    }


def record_release(members: Mapping[str, MemberScore], winner: Winner) -> dict[str, MemberScore]:
    return {
        key: replace(
            member,
            best_released=max(member.best_released, winner.scores.get(key, -math.inf)),
            released_missed_count=winner.missed_counts.get(key, 0),
        )
        for key, member in members.items()
    }


def _winsorize_values(values: FloatArray, outlier_limit: int) -> FloatArray:
    count = min(outlier_limit, (len(values) - 1) // 2)
    return np.clip(values, -get_ranked_value(-values, count), get_ranked_value(values, count))


def estimate_gain(gains: FloatArray, outlier_limit: int) -> Gain:
    """Every member has the same weight, whatever its number of rows."""
    gains = _winsorize_values(gains, outlier_limit)
    return Gain(float(gains.mean()), float(gains.std()) / math.sqrt(len(gains)))


def select_worst_off(
    pairs: ScorePairs, members: Mapping[str, MemberScore], outlier_limit: int
) -> NDArray[np.intp]:
    order = np.argsort([members[key].smoothed for key in pairs.member_ids], kind="stable")
    return order[: math.ceil(_WORST_OFF_SHARE * len(order)) + 2 * outlier_limit]


def estimate_gains(
    pairs: ScorePairs, members: Mapping[str, MemberScore], outlier_limit: int
) -> tuple[Gain, Gain]:
    """Return the gain of all members, and that of the worst-off, who may include the outliers."""
    gains, worst_off = pairs.gains, select_worst_off(pairs, members, outlier_limit)
    return estimate_gain(gains, outlier_limit), estimate_gain(gains[worst_off], outlier_limit)


def has_clipped_loss(
    pairs: ScorePairs, members: Mapping[str, MemberScore], outlier_limit: int
) -> bool:
    """Return whether `estimate_gains` raises the negative gain of a member."""
    return any(
        np.any(gains < np.minimum(0, _winsorize_values(gains, outlier_limit)) - SCORE_TOLERANCE)
        for gains in (pairs.gains, pairs.gains[select_worst_off(pairs, members, outlier_limit)])
    )


def compute_reported_gains(pairs: ScorePairs) -> tuple[float, float]:
    """Return the changes of the mean and of the worst 10%, without clipping."""
    count = math.ceil(len(pairs.member_ids) / 10)
    worst_gains = np.sort(pairs.candidate)[:count] - np.sort(pairs.release)[:count]
    return float(pairs.gains.mean()), float(worst_gains.mean())


def estimate_absence_cost(members: Mapping[str, MemberScore], outlier_limit: int) -> float:
    """Return how much the worst tenth's score is presumed to have lost because members are absent.

    Training forgets absent members: fastest at first, and most of all those that it served worst.
    Each is presumed to lose up to half of its distance to the median score again.
    """
    scores, missed_counts = np.array([(m.smoothed, m.missed_count) for m in members.values()]).T
    distances = np.maximum(0, np.median(scores) - _winsorize_values(scores, outlier_limit))
    shares = missed_counts / (missed_counts + _HALF_COST_MISSED_COUNT) / 2
    costs = distances * shares * (missed_counts <= MAX_MISSED_COUNT)
    return float(np.sort(costs)[:-outlier_limit].sum() / (len(costs) * _WORST_OFF_SHARE / 2))


def estimate_forgetting(members: Mapping[str, MemberScore], outlier_limit: int) -> float:
    """Return the clear changes that long absences are presumed to have cost since the release.

    The tenth with the longest absences loses at a constant rate, whatever its scores were.
    """
    counts = sorted(
        max(0, member.missed_count - max(member.released_missed_count, _HALF_COST_MISSED_COUNT))
        * (member.missed_count <= MAX_MISSED_COUNT)
        for member in members.values()
    )
    decile_count = math.ceil(len(counts) / 10)
    return _FORGETTING_RATE * sum(counts[:-outlier_limit][-decile_count:]) / decile_count


def estimate_unserved_gain(
    pairs: ScorePairs, members: Mapping[str, MemberScore], outlier_limit: int, margin: float
) -> float:
    """Return the total gain of a few members that no release has served, per member of `pairs`.

    Winsorizing hides them. Such a member is twice as far below the median as the others, and its
    gain is twice as large as their changes. It counts only from the member's best score of any
    release up to the median, so all false claims of one member add up to at most that distance.
    Return 0 unless the worst tenth, which includes such members, gains more than `margin`.
    """
    clipped_count = 2 * outlier_limit  # There may be outliers besides such members.
    other_gains = _winsorize_values(pairs.gains, clipped_count)
    median, lowest = np.median(pairs.release), _winsorize_values(pairs.release, clipped_count).min()
    best_scores = np.array([members[key].best_released for key in pairs.member_ids])
    max_gain = AggregationSettings.max_priority_ratio * np.median(np.abs(pairs.candidate))
    references = np.maximum(best_scores, median - max_gain)
    gains = np.minimum(pairs.candidate, median) - references
    is_unserved = median - references > 2 * (median - lowest)
    is_credited = is_unserved & (gains > 2 * np.abs(other_gains).max())
    mean = float(np.mean(gains * is_credited))
    return mean if mean > margin * _WORST_OFF_SHARE / 2 else 0.0
