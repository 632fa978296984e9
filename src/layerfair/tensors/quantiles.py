"""Summarize each column of a member's rows by quantiles that disclose no customer's exact value."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.tensors.category_codes import MIN_COMMON_SHARE, MIN_REPEAT_COUNT, CodeDetector

QUANTILE_COUNT = 16
MIN_BIN_SIZE = MIN_REPEAT_COUNT
# A common value that is no code keeps this many bits, and so stays equal among members.
_COMMON_VALUE_BIT_COUNT = 5
# Unless that moves it by more than this share of the column's range.
_MAX_COMMON_VALUE_ERROR = 1 / 8
# A rare value stays exact only as a code below this. Any other keeps a few leading bits.
_MAX_RARE_CODE_MAGNITUDE, _RARE_VALUE_BIT_COUNT = 100, 3
# It is omitted if that moves it by more than this share of the column's range, as in years.
_MAX_RARE_VALUE_ERROR = 1 / 4
# A drawn row then has one rare value on average, however many columns have some.
_MAX_RARE_VALUE_COUNT = QUANTILE_COUNT


def compute_quantiles(array: NDArray[Any], is_continuous: bool = False) -> NDArray[Any]:
    """Return a value for each of a column's equal bins, in the dtype of `array`.

    It is the bin's median if that is a code that several rows share or not finite, so that
    categories and missing values stay valid. A common median is rounded, as a standardized flag
    cannot be told from a large customer's income. Otherwise it is the bin's coarsened mean.
    Rare categories then replace some copies of a column's most frequent value.
    """
    columns = array.reshape(len(array), -1).astype(np.float64)
    detector, order = CodeDetector(columns, is_continuous), np.argsort(columns, axis=0)
    columns = np.take_along_axis(columns, order, axis=0)
    bins = np.array_split(np.arange(len(array)), QUANTILE_COUNT)
    middle_indexes = [indexes[len(indexes) // 2] for indexes in bins]
    medians = columns[middle_indexes]
    counts = np.array([(columns == median).sum(axis=0) for median in medians])
    is_exact = (counts >= MIN_BIN_SIZE) & (medians == np.trunc(medians))
    for index in np.flatnonzero(is_exact.any(axis=0)).tolist():
        is_repeated = is_exact[:, index]
        is_exact[is_repeated, index] = detector.find_codes(index, medians[is_repeated, index])
    means = np.array([_compute_finite_mean(columns[indexes]) for indexes in bins])
    means = _coarsen_means(np.ma.masked_where(~np.isfinite(medians), means))
    means = np.where(
        counts >= MIN_COMMON_SHARE * len(array), _round_common(medians, means, columns), means
    )
    # A large integer may have no exact float64.
    exact = np.take_along_axis(array.reshape(len(array), -1), order[middle_indexes], axis=0)
    quantiles = np.where(is_exact | ~np.isfinite(medians), exact, means.astype(array.dtype))
    _insert_rare_values(quantiles, columns, detector)
    return quantiles.reshape(QUANTILE_COUNT, *array.shape[1:])


def _round_common(
    medians: NDArray[np.float64], means: NDArray[np.float64], columns: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the leading bits of `medians`, or `means` where a column is too narrow for those."""
    is_finite, medians = np.isfinite(columns), np.where(np.isfinite(medians), medians, 0)
    largest = columns.max(axis=0, where=is_finite, initial=-np.inf)
    ranges = largest - columns.min(axis=0, where=is_finite, initial=np.inf)
    fractions, exponents = np.frexp(medians)
    bits = np.ldexp(fractions, _COMMON_VALUE_BIT_COUNT)
    # Truncating keeps an index within its range.
    bits = np.where(medians == np.trunc(medians), np.trunc(bits), np.round(bits))
    rounded = np.ldexp(bits, exponents - _COMMON_VALUE_BIT_COUNT)
    is_near = np.abs(rounded - medians) <= _MAX_COMMON_VALUE_ERROR * ranges
    return np.where(is_near | (ranges == 0), rounded, means)


def _insert_rare_values(
    quantiles: NDArray[Any], columns: NDArray[np.float64], detector: CodeDetector
) -> None:
    """Replace up to a quarter of the copies of each column's mode by values that no quantile has.

    Fraud is often in a rare category, which no drawn row would otherwise have.
    """
    values, replacements = quantiles.astype(np.float64), []
    copy_counts = (values[:, None] == values).sum(axis=0)
    for column in np.flatnonzero(copy_counts.max(axis=0) >= 4).tolist():
        mode = values[copy_counts[:, column].argmax(), column]
        indexes = np.flatnonzero(values[:, column] == mode)
        rare_values = _list_rare_values(
            columns[:, column], values[:, column], partial(detector.find_codes, column)
        )
        replacements += [
            (-row_count, column, index, value)
            for index, (value, row_count) in zip(
                indexes[: len(indexes) // 4], rare_values, strict=False
            )
        ]
    for _, column, index, value in sorted(replacements)[:_MAX_RARE_VALUE_COUNT]:
        quantiles[index, column] = value
    order = np.argsort(quantiles.astype(np.float64), axis=0, kind="stable")
    quantiles[:] = np.take_along_axis(quantiles, order, axis=0)


def _list_rare_values(
    column: NDArray[np.float64],
    quantiles: NDArray[np.float64],
    find_codes: Callable[[NDArray[np.float64]], NDArray[np.bool_]],
) -> list[tuple[float, int]]:
    """Return the shared values that `quantiles` omit, with their counts, most frequent first."""
    values, counts = np.unique(column[np.isfinite(column)], return_counts=True)
    is_code = (counts >= MIN_BIN_SIZE) & (np.abs(values) < _MAX_RARE_CODE_MAGNITUDE)
    is_code[is_code] = find_codes(values[is_code])
    # A standardized flag is no whole number, and cannot be told from one customer's amount.
    fractions, exponents = np.frexp(values)
    leading_bits = np.trunc(np.ldexp(fractions, _RARE_VALUE_BIT_COUNT))
    rounded = np.where(is_code, values, np.ldexp(leading_bits, exponents - _RARE_VALUE_BIT_COUNT))
    column_range = values.max(initial=-np.inf) - values.min(initial=np.inf)
    is_near, values = np.abs(rounded - values) <= _MAX_RARE_VALUE_ERROR * column_range, rounded
    is_outside = (values < np.nanmin(quantiles)) | (values > np.nanmax(quantiles))
    is_rare = (counts >= MIN_BIN_SIZE) & (is_code | is_outside) & ~np.isin(values, quantiles)
    is_rare &= counts < MIN_COMMON_SHARE * len(column)  # The quantiles have it, with more bits.
    is_rare &= is_near
    row_counts = Counter[float]()
    for value, count in zip(values[is_rare].tolist(), counts[is_rare].tolist(), strict=True):
        row_counts[value] += count
    return row_counts.most_common()


def _compute_finite_mean(rows: NDArray[np.float64]) -> NDArray[np.float64]:
    is_finite = np.isfinite(rows)
    return np.asarray(rows.sum(axis=0, where=is_finite) / np.maximum(is_finite.sum(axis=0), 1))


def _coarsen_means(means: Any) -> NDArray[np.float64]:
    """Round the masked array to a power of two near the usual gap between a column's quantiles.

    In a tail, where one customer may fill a bin, the step grows with the distance from the center.
    It is at most the value, which keeps its sign. The largest ones are truncated, which keeps an
    index within its range.
    """
    gaps = np.abs(np.diff(means, axis=0))
    # The means of equal values differ by rounding errors.
    gaps[(gaps <= 1e-12 * np.abs(means[1:])).filled(True)] = np.ma.masked
    usual_gaps = np.ma.median(gaps, axis=0).filled(np.inf)  # type: ignore[no-untyped-call]
    distances = np.abs(means - np.ma.median(means, axis=0)).filled(0)  # type: ignore[no-untyped-call]
    largest, means = means.max(axis=0).filled(0), means.filled(0)
    steps = np.minimum(np.maximum(usual_gaps, distances / 8), np.abs(means))
    steps = np.ldexp(0.5, np.frexp(steps)[1])
    rounded = np.round(means / steps) * steps
    return np.asarray(np.where(rounded > largest, np.trunc(means / steps) * steps, rounded))
