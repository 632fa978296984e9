"""Summarize each column of a member's rows by quantiles that disclose no customer's exact value."""

from collections import Counter
from typing import Any

import numpy as np
from numpy.typing import NDArray

QUANTILE_COUNT = 16
MIN_BIN_SIZE = 4
# A whole number below this is taken for a category or a code for missing values.
_MAX_CODE_MAGNITUDE = 1000
# So is one below this, such as a merchant category, in a column that consists of such codes.
_MAX_LONG_CODE_MAGNITUDE = 10_000
# Any other value stays exact only if this share of the rows has it, as a customer has many.
_MIN_COMMON_SHARE = 0.25
# A rare value stays exact only as a whole number below this. Any other keeps a few leading bits.
_MAX_RARE_CODE_MAGNITUDE, _RARE_VALUE_BIT_COUNT = 100, 3
# A drawn row then has one rare value on average, however many columns have some.
_MAX_RARE_VALUE_COUNT = QUANTILE_COUNT


def compute_quantiles(array: NDArray[Any]) -> NDArray[Any]:
    """Return a value for each of a column's equal bins, in the dtype of `array`.

    It is the bin's median if that is a code that several rows share, a common value or not finite,
    so that categories and missing values stay valid. Otherwise it is the bin's coarsened mean.
    Rare categories then replace some copies of a column's most frequent value.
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
    is_exact |= _find_long_codes(columns, medians, counts)
    means = np.array([_compute_finite_mean(columns[indexes]) for indexes in bins])
    means = _coarsen_means(np.ma.masked_where(~np.isfinite(medians), means))
    # A large integer may have no exact float64.
    exact = np.take_along_axis(array.reshape(len(array), -1), order[middle_indexes], axis=0)
    quantiles = np.where(is_exact | ~np.isfinite(medians), exact, means.astype(array.dtype))
    _insert_rare_values(quantiles, columns)
    return quantiles.reshape(QUANTILE_COUNT, *array.shape[1:])


def _insert_rare_values(quantiles: NDArray[Any], columns: NDArray[np.float64]) -> None:
    """Replace up to a quarter of the copies of each column's mode by values that no quantile has.

    Fraud is often in a rare category, which no drawn row would otherwise have.
    """
    values, replacements = quantiles.astype(np.float64), []
    copy_counts = (values[:, None] == values).sum(axis=0)
    for column in np.flatnonzero(copy_counts.max(axis=0) >= 4):
        mode = values[copy_counts[:, column].argmax(), column]
        indexes = np.flatnonzero(values[:, column] == mode)
        rare_values = _list_rare_values(columns[:, column], values[:, column])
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
    column: NDArray[np.float64], quantiles: NDArray[np.float64]
) -> list[tuple[float, int]]:
    """Return the shared values that `quantiles` omit, with their counts, most frequent first."""
    values, counts = np.unique(column[np.isfinite(column)], return_counts=True)
    is_code = (values == np.trunc(values)) & (np.abs(values) < _MAX_RARE_CODE_MAGNITUDE)
    # A standardized flag is no whole number, and cannot be told from one customer's amount.
    fractions, exponents = np.frexp(values)
    leading_bits = np.trunc(np.ldexp(fractions, _RARE_VALUE_BIT_COUNT))
    values = np.where(is_code, values, np.ldexp(leading_bits, exponents - _RARE_VALUE_BIT_COUNT))
    is_outside = (values < np.nanmin(quantiles)) | (values > np.nanmax(quantiles))
    is_rare = (counts >= MIN_BIN_SIZE) & (is_code | is_outside) & ~np.isin(values, quantiles)
    row_counts = Counter[float]()
    for value, count in zip(values[is_rare].tolist(), counts[is_rare].tolist(), strict=True):
        row_counts[value] += count
    return row_counts.most_common()


def _find_long_codes(
    columns: NDArray[np.float64], medians: NDArray[np.float64], counts: NDArray[np.int64]
) -> NDArray[np.bool_]:
    """Return which of the sorted `medians`, each in `counts` rows, are codes of four digits.

    Unlike an amount or one large customer's count, several such values each fill a bin, and
    together they are common.
    """
    values = np.where(np.isfinite(columns), columns, 0)
    is_whole = (values == np.trunc(values)) & (np.abs(values) < _MAX_LONG_CODE_MAGNITUDE)
    is_long_column = is_whole.all(axis=0) & (np.mean(values >= _MAX_CODE_MAGNITUDE, axis=0) > 0.5)
    is_frequent = (counts * QUANTILE_COUNT >= len(columns)) & (medians >= _MAX_CODE_MAGNITUDE)
    is_first = np.vstack([np.ones_like(is_frequent[:1]), medians[1:] != medians[:-1]])
    is_common = counts.sum(axis=0, where=is_frequent & is_first) >= _MIN_COMMON_SHARE * len(columns)
    return np.asarray(is_frequent & is_long_column & is_common)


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
