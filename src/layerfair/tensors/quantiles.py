"""Summarize each column of a member's rows by quantiles that disclose no customer's exact value."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

QUANTILE_COUNT = 16
MIN_BIN_SIZE = 4
# A whole number below this is taken for a category or a code for missing values.
_MAX_CODE_MAGNITUDE = 1000
# Any other value stays exact only if this share of the rows has it, as a customer has many.
_MIN_COMMON_SHARE = 0.25


def compute_quantiles(array: NDArray[Any]) -> NDArray[Any]:
    """Return a value for each of a column's equal bins, in the dtype of `array`.

    It is the bin's median if that is a code that several rows share, a common value or not finite,
    so that categories and missing values stay valid. Otherwise it is the bin's coarsened mean.
    """
    columns = array.reshape(len(array), -1).astype(np.float64)
    order = np.argsort(columns, axis=0)
    columns = np.take_along_axis(columns, order, axis=0)
    bins = np.array_split(np.arange(len(array)), QUANTILE_COUNT)
    middle_indexes = [indexes[len(indexes) // 2] for indexes in bins]
    medians = columns[middle_indexes]
    counts = np.array([(columns == median).sum(axis=0) for median in medians])
    is_code = (medians == np.trunc(medians)) & (np.abs(medians) < _MAX_CODE_MAGNITUDE)
    is_exact = counts >= np.where(is_code, MIN_BIN_SIZE, _MIN_COMMON_SHARE * len(array))
    means = _coarsen_means(np.array([_compute_finite_mean(columns[indexes]) for indexes in bins]))
    # A large integer may have no exact float64.
    exact = np.take_along_axis(array.reshape(len(array), -1), order[middle_indexes], axis=0)
    quantiles = np.where(is_exact | ~np.isfinite(medians), exact, means.astype(array.dtype))
    return quantiles.reshape(QUANTILE_COUNT, *array.shape[1:])


def _compute_finite_mean(rows: NDArray[np.float64]) -> NDArray[np.float64]:
    is_finite = np.isfinite(rows)
    return np.asarray(rows.sum(axis=0, where=is_finite) / np.maximum(is_finite.sum(axis=0), 1))


def _coarsen_means(means: NDArray[np.float64]) -> NDArray[np.float64]:
    """Round to a power of two near the usual gap between a column's quantiles.

    The step is at most the value, which keeps its sign. The largest ones are truncated, which
    keeps an index within its range.
    """
    gaps = np.ma.masked_equal(np.abs(np.diff(means, axis=0)), 0)
    usual_gaps = np.ma.median(gaps, axis=0).filled(np.inf)  # type: ignore[no-untyped-call]
    steps = np.minimum(usual_gaps, np.abs(means))
    steps = np.ldexp(0.5, np.frexp(steps)[1])
    rounded = np.round(means / steps) * steps
    is_above = rounded > means.max(axis=0)
    return np.asarray(np.where(is_above, np.trunc(means / steps) * steps, rounded))
