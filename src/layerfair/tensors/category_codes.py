"""Tell a category's code from a whole number that one customer repeats on many rows.

Rows have no customer IDs. See journal/bugs/one-customers-repeated-value.md.
"""

import re
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

MIN_REPEAT_COUNT = 4
MIN_COMMON_SHARE = 0.25
# Rounding would not change a smaller whole number, so it discloses no more than any other value.
_MIN_CHECKED_MAGNITUDE = 32
_MAX_SHORT_CODE_MAGNITUDE, _MAX_CODE_MAGNITUDE = 1000, 10_000
_MIN_FREQUENT_SHARE = 1 / 16
# A whole number on this share of the rows describes the member, such as its branch.
_MIN_UNIVERSAL_SHARE = 0.9
# So do this many long ones that fill a column, since a member has more customers.
_MAX_BRANCH_COUNT = 4
# Counts take nearly every whole number in their usual range, which has at least this many.
_MIN_COUNT_DENSITY, _MIN_COUNT_RANGE = 0.8, 5
_USUAL_RANGE_QUANTILE, _MAX_USUAL_RANGE_MULTIPLE = 0.9, 2
# A column that identifies customers has more values than there are hours or days.
_MIN_KEY_VALUE_COUNT = 32
_MAX_KEY_COLUMN_COUNT = 64


def _is_small_whole(values: Floats | float) -> NDArray[np.bool_]:
    return np.asarray((values == np.trunc(values)) & (np.abs(values) < _MIN_CHECKED_MAGNITUDE))


def _is_beyond_counts(value: float, others: Floats) -> bool:
    """Return whether the sorted `others` look like counts, among which `value` is an outlier."""
    usual = others[others <= others[int(_USUAL_RANGE_QUANTILE * len(others))]]
    width = usual[-1] - usual[0] + 1
    is_dense = len(np.unique(usual)) >= _MIN_COUNT_DENSITY * width and width >= _MIN_COUNT_RANGE
    return bool(is_dense and not usual[0] - width <= value <= _MAX_USUAL_RANGE_MULTIPLE * usual[-1])


def _is_among_codes(value: float, column: Floats, is_continuous: bool) -> bool:
    """Return whether the other values of the sorted, finite `column` make `value` a code."""
    others = column[column != value]
    if len(others) <= (1 - _MIN_UNIVERSAL_SHARE) * len(column):
        return True
    if (others != np.trunc(others)).any():
        return False
    values, counts = np.unique(column, return_counts=True)
    if len(values) <= _MAX_BRANCH_COUNT and values[0] >= _MAX_SHORT_CODE_MAGNITUDE:
        return True
    if is_continuous:  # Only the values above, which describe the member, need every bit.
        return False
    if abs(value) >= _MAX_SHORT_CODE_MAGNITUDE:
        # Unlike amounts, several codes of four digits are each frequent, and together common.
        is_long = values >= _MAX_SHORT_CODE_MAGNITUDE
        is_frequent = is_long & (counts >= _MIN_FREQUENT_SHARE * len(column))
        is_other = is_long & (values != value) & (counts >= _MIN_FREQUENT_SHARE * len(others))
        if (
            value not in values[is_frequent]
            or counts[is_other].sum() < MIN_COMMON_SHARE / 2 * len(others)
            or counts[is_frequent].sum() < MIN_COMMON_SHARE * len(column)
            or np.abs(values).max() >= _MAX_CODE_MAGNITUDE
        ):
            return False
    repeated_count = counts[(counts >= MIN_REPEAT_COUNT) & (values != value)].sum()
    return repeated_count >= MIN_COMMON_SHARE * len(others) and not _is_beyond_counts(value, others)


class CodeDetector:
    def __init__(self, columns: Floats, is_continuous: bool) -> None:
        """`columns` has shape (rows, columns), and distinct rows.

        If the model `is_continuous` in them, a rounded value serves as well as a code.
        """
        self._is_continuous = is_continuous
        self._columns, self._sorted_columns = columns, np.sort(columns, axis=0)

    def find_codes(self, index: int, values: Floats) -> NDArray[np.bool_]:
        """Return which of `values`, which several rows have in column `index`, may stay exact."""
        is_code, column = _is_small_whole(values), self._sorted_columns[:, index]
        is_candidate = ~is_code & np.isfinite(values) & (values == np.trunc(values))
        lower, start, stop, upper = np.searchsorted(column, values + np.arange(-1, 3)[:, None])
        # Between two values that the column has, as among pixels, a rounded one serves as well.
        is_candidate &= (
            (lower == start) | (stop == upper) | (stop - start >= _MIN_FREQUENT_SHARE * len(column))
        )
        for value in set(values[is_candidate].tolist()):
            is_sentinel = re.fullmatch("9+", f"{abs(value):.0f}") is not None
            is_code[values == value] = is_sentinel or (
                _is_among_codes(value, column[np.isfinite(column)], self._is_continuous)
                and not self._has_one_customer(index, value)
            )
        return is_code

    @cached_property
    def _keys(self) -> tuple[NDArray[np.intp], Floats, NDArray[np.bool_]]:
        """The indexes and values of the columns that may identify customers, and which repeat."""
        is_repeat = self._sorted_columns[1:] == self._sorted_columns[:-1]
        value_counts = np.isfinite(self._sorted_columns).sum(axis=0) - is_repeat.sum(axis=0)
        is_key = (value_counts >= _MIN_KEY_VALUE_COUNT) & is_repeat.any(axis=0)
        indexes = np.flatnonzero(is_key)[:_MAX_KEY_COLUMN_COUNT]
        run_counts = (is_repeat[1:, indexes] & ~is_repeat[:-1, indexes]).sum(axis=0)
        return indexes, self._columns[:, indexes], 4 * run_counts >= value_counts[indexes]

    def _has_one_customer(self, index: int, value: float) -> bool:
        """Return whether all rows with `value` share an attribute such as an income."""
        indexes, keys, has_repeats = self._keys
        is_selected = self._columns[:, index] == value
        is_equal = keys == (first := keys[is_selected.argmax()])
        is_shared = is_equal[is_selected].all(axis=0) & ~_is_small_whole(first) & (indexes != index)
        # In a continuous column, a value that other rows have too is a default, such as a 0.
        is_specific = has_repeats & (2 * is_equal.sum(axis=0) <= len(keys))
        is_shared &= is_specific | ~is_equal[~is_selected].any(axis=0)
        if not is_shared.any():
            return False
        # A feature of the category itself, such as a merchant's risk, has one value for each code.
        codes, keys = self._sorted_columns[:, index], keys[:, is_shared]
        keys = keys[np.argsort(self._columns[:, index])]
        return bool((keys[1:] != keys[:-1])[~(codes[1:] > codes[:-1])].any())
