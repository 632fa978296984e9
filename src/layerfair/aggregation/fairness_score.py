"""Fairness statistics over the members' scores."""

import math
import statistics
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from layerfair.aggregation.records import EvaluationSummary
from layerfair.protocol.evaluation import Evaluation
from layerfair.protocol.primary_metric import is_ranking_metric

_Z_95_PERCENT = statistics.NormalDist().inv_cdf(0.975)


@dataclass(frozen=True)
class AccuracySummary:
    # Jain's index, which is cos(fairness_angle) ** 2.
    fairness_score: float
    # Radians between the accuracy vector and the all-ones vector (Pan et al., AAAI 2024).
    fairness_angle: float
    standard_deviation: float
    mean: float
    # Mean of the lowest ceil(n / 10) values.
    worst_decile: float


def summarize_accuracies(values: Iterable[float]) -> AccuracySummary:
    """Summarize one or more accuracies. The score is 1 when all are equal, zero included."""
    ordered = sorted(map(float, values))
    if not ordered:
        raise ValueError("values must contain at least one accuracy")
    mean = statistics.fmean(ordered)
    # Subtracting one value makes the deviation of equal values exactly zero.
    differences = np.array(ordered) - ordered[0]
    # Scaling by a power of two is exact, and prevents the underflow of the squares.
    exponent = math.frexp(differences[-1])[1]
    standard_deviation = math.ldexp(float(np.std(np.ldexp(differences, -exponent))), exponent)
    angle = math.atan2(standard_deviation, mean)
    return AccuracySummary(
        fairness_score=math.cos(angle) ** 2,
        fairness_angle=angle,
        standard_deviation=standard_deviation,
        mean=mean,
        worst_decile=statistics.fmean(ordered[: math.ceil(len(ordered) / 10)]),
    )


def count_effective_rows(
    metric: str, sample_count: int, balanced_sample_count: int | None
) -> float:
    """Return the n with which s (1 - s) / n approximates the variance of a score s in `metric`."""
    if metric in ("accuracy", "loss"):
        return sample_count
    count = balanced_sample_count or sample_count
    # With p positive rows of a rare class, `count` is 4 p. Hanley and McNeil's variance of the AUC
    # is at most that of 2 p rows. A recall and the average precision are means over the p rows.
    return count / {"balanced_accuracy": 1, "auc": 2}.get(metric, 4)


def compute_confidence_interval(accuracy: float, sample_count: float) -> tuple[float, float]:
    """Return the 95% Wilson score interval, which is (0, 1) without samples."""
    if sample_count == 0:
        return 0.0, 1.0
    correction = _Z_95_PERCENT**2 / sample_count
    center = (accuracy + correction / 2) / (1 + correction)
    radius = math.sqrt(correction * (accuracy * (1 - accuracy) + correction / 4)) / (1 + correction)
    # The exact interval contains `accuracy`; rounding must not exclude it at 0 and 1.
    return max(0.0, min(accuracy, center - radius)), min(1.0, max(accuracy, center + radius))


def score_confusion_matrix(counts: Sequence[Sequence[int]] | None) -> list[float | None]:
    """Return balanced accuracy, recall and precision. A mean omits the classes without rows.

    Rows of only one class do not measure the balanced accuracy.
    """
    if counts is None:
        return [None, None, None]
    matrix = np.array(counts, np.float64)
    scored = slice(1, 2) if len(matrix) == 2 else slice(None)
    scores = []
    for classes, axis in ((slice(None), 1), (scored, 1), (scored, 0)):
        correct, totals = matrix.diagonal()[classes], matrix.sum(axis)[classes]
        ratios = correct[totals > 0] / totals[totals > 0]
        scores.append(float(ratios.mean()) if len(ratios) else None)
    return scores if count_balanced_samples(counts) else [None, *scores[1:]]


def count_balanced_samples(counts: Sequence[Sequence[int]] | None) -> int | None:
    """Return the number of classes with rows, times the harmonic mean of their row counts.

    The result is 0 for fewer than two such classes.
    """
    if counts is None:
        return None
    totals = [total for total in map(sum, counts) if total]
    return round(len(totals) ** 2 / sum(1 / total for total in totals)) if len(totals) > 1 else 0


def summarize_evaluation(evaluation: Evaluation) -> EvaluationSummary:
    """Reduce a validated evaluation to the scores by which models are compared."""
    named = {name: score for name, score in (evaluation.metrics or {}).items() if 0 <= score <= 1}
    balanced_accuracy = score_confusion_matrix(evaluation.confusion_matrix)[0]
    if evaluation.confusion_matrix is None:  # A report gives it by name, for replays.
        balanced_accuracy = named.get("balanced_accuracy")
    return EvaluationSummary(
        evaluation.loss,
        evaluation.accuracy,
        evaluation.sample_count,
        balanced_accuracy,
        named.pop("auc", None),
        count_balanced_samples(evaluation.confusion_matrix),
        {name: score for name, score in named.items() if is_ranking_metric(name)} or None,
    )
