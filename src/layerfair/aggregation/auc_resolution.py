"""Recognize a member with few rows of a class from the values of its AUC or its recall.

With p such rows among n, the AUC is a multiple of 1 / (2 p (n - p)), since a tie counts half.
Measurements: journal/bugs/auc-noise-without-matrix.md.
"""

import math
import statistics
from collections.abc import Collection, Sequence
from fractions import Fraction
from itertools import product

import numpy as np

from layerfair.aggregation.fairness_score import count_balanced_samples

# The share of the rare class, for a member that sends no confusion matrix.
PRESUMED_RARE_SHARE = 0.01
_MIN_RARE_SHARE = 0.001
# The probability with which the AUCs of other rows may be such multiples within their precision.
_MAX_COINCIDENCE = 0.02
_MAX_DECIMAL_COUNT = 6
_FLOAT32_ERROR, _FLOAT64_ERROR = 5e-7, 1e-12


def infer_balanced_sample_count(sample_count: int, aucs: Collection[float]) -> int | None:
    """Return `count_balanced_samples` if `aucs`, of the same rows, show one or two of a class.

    Values with few digits may be rounded. They count only if they are exact multiples, and imply
    a plausible share. Every even `sample_count` allows quarters, so those show least.
    """
    min_share = _MIN_RARE_SHARE if any(auc % 0.25 for auc in aucs) else PRESUMED_RARE_SHARE
    # All are rounded alike, but trailing zeros make some look shorter.
    max_error = min(map(_estimate_rounding_error, aucs))
    # Most models have no ties. Their multiples are twice as far apart, and survive more rounding.
    for rare_count, tie_factor in product(range(1, min(2, sample_count // 2) + 1), (1, 2)):
        other_count = sample_count - rare_count
        denominator = tie_factor * rare_count * other_count
        error = max(abs(auc - round(auc * denominator) / denominator) for auc in aucs)
        if error > max_error + _FLOAT64_ERROR:
            continue
        coincidence = min(1.0, 2 * denominator * max_error) ** len(set(aucs))
        is_exact = error <= _FLOAT64_ERROR
        if coincidence <= _MAX_COINCIDENCE or (is_exact and rare_count >= min_share * sample_count):
            return count_balanced_samples([[other_count, 0], [0, rare_count]])
    return None


def infer_positive_counts(
    sample_counts: Sequence[int], recalls: Sequence[Collection[float]]
) -> list[int]:
    """Return each member's presumed number of positive rows, from its recalls on the same rows.

    That number is a multiple of their denominators, which can be small by chance. So the median
    member's share replaces `PRESUMED_RARE_SHARE` if it is lower, unless all may be rounded.
    """
    limits = [math.ceil(PRESUMED_RARE_SHARE * count) for count in sample_counts]
    if all(round(value, _MAX_DECIMAL_COUNT) == value for values in recalls for value in values):
        return limits
    min_counts = list(map(_find_common_denominator, recalls, limits))
    share = statistics.median(a / max(1, b) for a, b in zip(min_counts, sample_counts, strict=True))
    return [
        min(limit, max(min_count, math.ceil(share * sample_count)))
        for limit, min_count, sample_count in zip(limits, min_counts, sample_counts, strict=True)
    ]


def _find_common_denominator(values: Collection[float], limit: int) -> int:
    """Return `limit` if a value is no fraction with a denominator up to it, as after a tie."""
    fractions = {value: Fraction(value).limit_denominator(max(1, limit)) for value in values}
    if any(abs(value - fraction) > _FLOAT32_ERROR for value, fraction in fractions.items()):
        return limit
    return math.lcm(*(fraction.denominator for fraction in fractions.values()))


def _estimate_rounding_error(value: float) -> float:
    """Return how far `value` may be from the exact AUC, judging by its digits."""
    if round(value, _MAX_DECIMAL_COUNT) == value:
        decimal_count = len(f"{value:.{_MAX_DECIMAL_COUNT}f}".rstrip("0").partition(".")[2])
        return 0.5 * 10.0**-decimal_count
    return _FLOAT32_ERROR if float(np.float32(value)) == value else _FLOAT64_ERROR
