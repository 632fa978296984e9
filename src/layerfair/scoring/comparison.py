"""Compare two classifiers on the same rows, with an interval that holds for few positive rows."""

import math
from dataclasses import dataclass, field
from typing import Annotated

import numpy as np
from pydantic import Field
from scipy.special import logsumexp, ndtri, stdtrit

from layerfair.client.ranking_scores import compute_ranking_score
from layerfair.protocol.primary_metric import is_ranking_metric
from layerfair.scoring.fitting import Floats, Labels

_RESAMPLE_COUNT = 200
_CONFIDENCE = 0.95
_MIN_LARGE_FALL = 0.05
_RANK_TEST_LEVEL = 0.1


@dataclass(frozen=True)
class Comparison:
    """`gain` is the new scorer's score minus `other_score`. Its 95% interval is `low` to `high`."""

    other_score: float
    gain: float
    low: float
    high: float
    has_rank_fall: Annotated[bool, Field(exclude=True)] = field(default=False, compare=False)
    """Whether the positive rows' ranks fell beyond chance. A scorer's file does not store it."""

    @property
    def is_worse(self) -> bool:
        """Whether the interval lies below zero or, after a large fall, three quarters of it do.

        With few positive rows, neither is likely, so a large fall also counts with `has_rank_fall`.
        """
        if self.has_rank_fall and self.gain < -_MIN_LARGE_FALL:
            return True
        return self.high < 0 or self.gain < -max(_MIN_LARGE_FALL, self.high)

    def __str__(self) -> str:
        return (
            f"{100 * self.gain:+.1f} points "
            f"(95% interval {100 * self.low:+.1f} to {100 * self.high:+.1f})"
        )


def _compute_log_odds(logits: Floats) -> Floats:
    """Return each class's log-odds, which unlike its probabilities do not saturate into ties."""
    if logits.shape[1] == 2:
        return logits - logits[:, ::-1]
    log_odds = (logits := logits.astype(np.float64)).copy()
    rows, best = np.arange(len(logits)), logits.argmax(axis=1)
    log_odds[rows, best] = -np.inf
    others = logsumexp(log_odds, axis=1)
    # Only the best class's probability can round to 1.
    log_odds -= np.logaddexp(others, logits[rows, best])[:, None]
    log_odds -= np.log1p(-np.exp(log_odds))
    log_odds[rows, best] = logits[rows, best] - others
    return log_odds


def compute_score(metric: str, logits: Floats, labels: Labels) -> float | None:
    """Return `metric`, or None if it needs a second class among `labels`."""
    if metric == "accuracy":
        return float(np.mean(logits.argmax(axis=1) == labels))
    if (labels == labels[0]).all():
        return None
    if metric == "balanced_accuracy":
        counts, correct_counts = (
            np.bincount(labels),
            np.bincount(labels, logits.argmax(1) == labels),
        )
        return float(np.mean(correct_counts[counts > 0] / counts[counts > 0]))
    return compute_ranking_score(metric, _compute_log_odds(logits), labels)


def _compute_normal_scores(logits: Floats) -> Floats:
    """Return the normal quantile of each row's rank. Tied rows have their mean rank."""
    ordered = np.sort(log_odds := logits[:, 1] - logits[:, 0])
    bounds = np.searchsorted(ordered, log_odds), np.searchsorted(ordered, log_odds, "right")
    scores: Floats = ndtri((bounds[0] + bounds[1] + 1) / (2 * len(ordered) + 2))
    return scores


def _has_rank_fall(logits: Floats, other_logits: Floats, labels: Labels) -> bool:
    """Test the positive rows' mean change of rank against that of as many random rows.

    Unlike the bootstrap, this estimates the variance from all rows, and not from the few positive.
    """
    changes = _compute_normal_scores(logits) - _compute_normal_scores(other_logits)
    positive, negative = changes[labels == 1], changes[labels == 0]
    standard_error = changes.std() * math.sqrt(1 / len(positive) + 1 / len(negative))
    return bool(positive.mean() - negative.mean() < ndtri(_RANK_TEST_LEVEL) * standard_error)


def compare_logits(
    metric: str, logits: Floats, other_logits: Floats, labels: Labels
) -> Comparison | None:
    """Return the gain of `logits` over `other_logits`, or None if the rows have no `metric`.

    The standard error is that of a paired bootstrap within each class. It is too small for a class
    of few rows, and zero for one row. The interval therefore uses Student's t, and includes the
    change that one row of each class could cause.
    """
    if (other_score := compute_score(metric, other_logits, labels)) is None:
        return None

    def compute_gain(rows: Labels) -> float:
        first, second = (
            compute_score(metric, x[rows], labels[rows]) for x in (logits, other_logits)
        )
        assert first is not None
        assert second is not None
        return first - second

    all_rows, generator = np.arange(len(labels)), np.random.default_rng(0)
    strata = [all_rows[labels == label] for label in np.unique(labels)]
    strata = [all_rows] if metric == "accuracy" else strata
    gains = [
        compute_gain(np.concatenate([generator.choice(rows, len(rows)) for rows in strata]))
        for _ in range(_RESAMPLE_COUNT)
    ]
    row_effect = math.hypot(*(1 / len(rows) for rows in strata)) / max(1, len(strata) - 1)
    row_count = max(2.0, 1 / row_effect)
    quantile = float(stdtrit(row_count - 1, (1 + _CONFIDENCE) / 2))
    standard_error = float(np.std(gains, ddof=1)) * math.sqrt(row_count / (row_count - 1))
    gain, margin = compute_gain(all_rows), math.hypot(quantile * standard_error, row_effect)
    is_ranked = is_ranking_metric(metric) and logits.shape[1] == 2
    has_rank_fall = is_ranked and _has_rank_fall(logits, other_logits, labels)
    low, high = max(-1.0, gain - margin), min(1.0, gain + margin)
    return Comparison(other_score, gain, low, high, has_rank_fall)
