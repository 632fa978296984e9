"""Compare two models from each member's scores of both on the same rows."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal, get_args

import numpy as np

from layerfair.aggregation.ranks import MEMBERS_PER_OUTLIER
from layerfair.aggregation.records import EvaluationSummary, FloatArray

Metric = Literal["auc", "balanced_accuracy", "accuracy", "loss"]
# In order of preference.
METRICS: tuple[Metric, ...] = get_args(Metric)


@dataclass(frozen=True)
class PairedEvaluation:
    """One member's evaluations on the same rows. `release` is None before the first release."""

    candidate: EvaluationSummary
    release: EvaluationSummary | None = None


@dataclass(frozen=True)
class Comparison:
    """Gains are positive if the candidate is better, and are relative for the loss."""

    metric: Metric
    member_count: int
    mean_gain: float
    worst_off_gain: float


def get_score(evaluation: EvaluationSummary | None, metric: Metric) -> float | None:
    """Return a score that is higher for a better model, or None if it was not measured."""
    if evaluation is None or evaluation.loss is None or not evaluation.sample_count:
        return None
    return -evaluation.loss if metric == "loss" else getattr(evaluation, metric)


def compare_scores(
    evaluations: Mapping[str, PairedEvaluation], metric: Metric
) -> Comparison | None:
    """Return None if at most half of `evaluations` have `metric` for both models."""
    pairs = [
        (get_score(pair.candidate, metric), get_score(pair.release, metric))
        for _, pair in sorted(evaluations.items())
    ]
    pairs = [pair for pair in pairs if None not in pair]
    if 2 * len(pairs) <= len(evaluations):
        return None
    candidate, release = np.array(pairs).T
    gains = (candidate - release)[np.argsort(candidate + release, kind="stable")]
    if metric == "loss":
        gains /= np.median(np.abs(release)) or 1.0
    count = math.ceil(len(gains) / MEMBERS_PER_OUTLIER)
    return Comparison(
        metric,
        len(gains),
        _compute_trimmed_mean(gains, count),
        _compute_trimmed_mean(gains[: 4 * count], count),
    )


def _compute_trimmed_mean(values: FloatArray, max_count: int) -> float:
    count = min(max_count, (len(values) - 1) // 2)
    return float(np.sort(values)[count : len(values) - count].mean())
