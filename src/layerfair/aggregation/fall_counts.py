"""Find a group of members that falls, although each has too few rows to show that by itself.

Measurements: journal/bugs/group-of-small-members-falls.md.
"""

import math

import numpy as np

from layerfair.aggregation.paired_comparison import (
    SCORE_TOLERANCE,
    ScorePairs,
    compute_clear_change,
    estimate_variances,
)
from layerfair.aggregation.records import FloatArray

# In clear changes, the sizes of the falls that are counted.
_FALL_SIZES = np.arange(2, 12, 0.5)
# The probability with which chance may explain the number of falls of one size.
_MAX_CHANCE = 0.035
# In standard errors. Chance exceeds it in 10% of the cases if the two models' errors are
# independent and `outlier_limit` members lie, and far less often otherwise.
_MIN_MEAN_DEVIATION = 1.28


def has_group_fallen(pairs: ScorePairs, excused_loss: FloatArray, outlier_limit: int) -> bool:
    """Return whether members fall together, beyond chance and `outlier_limit` false claims."""
    if pairs.metric == "loss":
        return False
    mean_scores = (pairs.candidate + pairs.release) / 2
    variances = estimate_variances(pairs.metric, mean_scores, pairs.min_row_counts)
    arguments = pairs, excused_loss, variances, outlier_limit
    return _have_small_members_fallen(*arguments) or _has_many_falls(*arguments)


def _have_small_members_fallen(
    pairs: ScorePairs, excused_loss: FloatArray, variances: FloatArray, outlier_limit: int
) -> bool:
    """Return whether the members with up to 2^n rows, for any n, clearly fall on average.

    Row counts do not depend on the gains, so choosing a group by them does not bias its mean.
    """
    gains = np.minimum(pairs.gains + excused_loss, np.maximum(0, pairs.gains))
    order = np.argsort(gains, kind="stable")
    exponents = np.ceil(np.log2(np.maximum(1, pairs.min_row_counts[order])))
    for exponent in np.unique(exponents):
        indexes = order[exponents <= exponent][outlier_limit:]
        noise = _MIN_MEAN_DEVIATION * math.sqrt(variances[indexes].sum())
        if -gains[indexes].sum() > max(noise, len(indexes) * compute_clear_change(pairs)):
            return True
    return False


def _has_many_falls(
    pairs: ScorePairs, excused_loss: FloatArray, variances: FloatArray, outlier_limit: int
) -> bool:
    """Return whether large falls are more frequent than chance and `outlier_limit` lies explain.

    Chance causes no more falls than gains of the same size, beyond a small common gain. Nor does it
    cause more than it would if the two models' errors were independent.
    """
    clear_change, gains = compute_clear_change(pairs), pairs.gains
    common_gain = np.clip(np.median(gains), 0, clear_change)
    error_scales = np.sqrt(2 * np.maximum(variances, SCORE_TOLERANCE)).tolist()
    for size in (clear_change * _FALL_SIZES).tolist():
        fall_count = int(np.sum(gains + excused_loss < -size)) - outlier_limit
        if fall_count <= 0:
            break
        gain_count = int(np.sum(gains - common_gain > size))
        expected_count = sum(math.erfc(size / scale) for scale in error_scales) / 2
        chances = (
            _compute_binomial_tail(fall_count, fall_count + gain_count),
            _compute_poisson_tail(fall_count, expected_count),
        )
        if min(chances) < _MAX_CHANCE:
            return True
    return False


def _compute_binomial_tail(count: int, trial_count: int) -> float:
    """Return the probability of at least `count` successes, each with a probability of 1/2."""
    return sum(
        math.exp(
            math.lgamma(trial_count + 1)
            - math.lgamma(index + 1)
            - math.lgamma(trial_count - index + 1)
            - trial_count * math.log(2)
        )
        for index in range(count, trial_count + 1)
    )


def _compute_poisson_tail(count: int, mean: float) -> float:
    """Return the probability of at least `count` events."""
    log_mean = math.log(max(mean, SCORE_TOLERANCE))
    return 1 - sum(math.exp(i * log_mean - mean - math.lgamma(i + 1)) for i in range(count))
