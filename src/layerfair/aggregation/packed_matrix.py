"""A symmetric matrix in packed storage, with the array operations that the solvers use.

With 5,000 rows it takes 50 MB, and a dense float64 copy takes 200 MB and as long as a solve.
Measurements: journal/thousands-of-rows.md.
"""

import operator
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation.records import BoolArray, FloatArray

Entries = NDArray[np.floating]
Indexes = NDArray[np.intp]
# A strip in float64 stays in the processor's cache.
STRIP_ROW_COUNT = 16
_BATCH_ENTRY_COUNT = 1 << 15
# Up to this size, a dense copy is faster.
_MAX_DENSE_ROW_COUNT = 1024


def count_packed_entries(slot_count: int) -> int:
    strip_count = -(-slot_count // STRIP_ROW_COUNT)
    return STRIP_ROW_COUNT**2 * strip_count * (strip_count + 1) // 2


def split_rows(
    row_count: int, column_count: int, entry_count: int = _BATCH_ENTRY_COUNT
) -> list[slice]:
    """Return batches of rows. By default, their temporary arrays stay in the processor's cache."""
    length = max(1, entry_count // max(1, column_count))
    return [slice(i, min(row_count, i + length)) for i in range(0, row_count, length)]


def _iterate_strips(entries: Entries, slot_count: int) -> Iterator[tuple[slice, FloatArray]]:
    """Yield each strip's slots and a copy of it."""
    offset = 0
    for stop in range(STRIP_ROW_COUNT, slot_count + 1, STRIP_ROW_COUNT):
        strip = entries[offset : (offset := offset + STRIP_ROW_COUNT * stop)]
        yield slice(stop - STRIP_ROW_COUNT, stop), strip.reshape(-1, stop).astype(np.float64)


def multiply_strips(entries: Entries, weights: FloatArray, products: FloatArray) -> None:
    """Add the products of `weights` with the stored triangle and with its transpose."""
    for rows, strip in _iterate_strips(entries, len(weights)):
        products[rows] += strip @ weights[: rows.stop]
        products[: rows.stop] += weights[rows] @ strip


StripKernel = Callable[[Entries, FloatArray, FloatArray], None]


@dataclass(frozen=True, eq=False)
class PackedMatrix:
    """Element (i, j) is `scales[i] * scales[j] * stored[slots[i], slots[j]] + left[i] @ right[j]`.

    `entries` holds the lower triangle of `stored` as consecutive strips of rows. Each strip is a
    dense matrix that ends with its diagonal block, in which the upper triangle is zero.
    """

    entries: Entries
    slots: Indexes
    scales: FloatArray
    left: FloatArray
    right: FloatArray
    float32_kernel: StripKernel = multiply_strips
    """A faster equivalent of `multiply_strips`, for float32 entries."""
    _products: dict[bytes, FloatArray] = field(default_factory=dict, init=False)

    __array_ufunc__ = None  # Makes `array @ self` call `__rmatmul__`.

    @classmethod
    def from_entries(cls, entries: Entries, slots: Indexes) -> Self:
        return cls(entries, slots, np.ones(len(slots)), *np.empty((2, len(slots), 0)))

    def locate_entries(self, rows: Indexes, columns: Indexes) -> Indexes:
        """Return the indexes in `entries` of the elements at the broadcast indexes."""
        row_slots, column_slots = self.slots[rows], self.slots[columns]
        indexes: Indexes = np.maximum(self._row_offsets[rows], self._row_offsets[columns])
        indexes += np.minimum(row_slots, column_slots)
        return indexes

    def scale_rows_and_columns(self, factors: FloatArray) -> Self:
        left, right = self.left * factors[:, None], self.right * factors[:, None]
        return replace(self, scales=self.scales * factors, left=left, right=right)

    def add_product(self, left: FloatArray, right: FloatArray) -> Self:
        """Add `left @ right.T`, which must be symmetric."""
        left, right = np.hstack([self.left, left]), np.hstack([self.right, right])
        return replace(self, left=left, right=right)

    def append_row(self, row: FloatArray) -> Self:
        """Append `row`, which ends with its diagonal element, and the equal column."""
        left, right = (np.pad(item, ((0, 1), (0, 0))) for item in (self.left, self.right))
        slots, scales = np.append(self.slots, 0), np.append(self.scales, 0)
        factors = np.column_stack([np.zeros_like(row), row])
        factors[-1] = 1, row[-1] / 2
        padded = replace(self, slots=slots, scales=scales, left=left, right=right)
        return padded.add_product(factors, factors[:, ::-1])

    def diagonal(self) -> FloatArray:
        return self._gather_elements(np.arange(len(self)), np.arange(len(self)))

    def __len__(self) -> int:
        return len(self.slots)

    def __array__(self, dtype: None = None, copy: None = None) -> FloatArray:
        return self[:]

    def __getitem__(self, key: Any) -> FloatArray:
        """`key` selects rows, or is a pair of integers or the result of `np.ix_`."""
        indexes = np.arange(len(self))
        rows, columns = key if isinstance(key, tuple) else (indexes[key, None], indexes)
        if np.ndim(rows) < 2:
            return self._gather_elements(rows, columns)
        elements = np.empty((len(rows), columns.size))
        for batch in split_rows(*elements.shape):
            elements[batch] = self._gather_elements(rows[batch], columns)
        return elements

    def __add__(self, other: "SymmetricMatrix") -> Self:
        if isinstance(other, PackedMatrix) and self._can_add_entries(other):
            count = count_packed_entries(self._slot_count)
            entries = np.add(self.entries[:count], other.entries[:count], dtype=np.float64)
            return replace(self, entries=entries)
        indexes = np.arange(len(self))
        total = self.from_entries(np.zeros(count_packed_entries(len(self))), indexes)
        for batch in split_rows(len(self), len(self)):
            key = np.ix_(indexes[batch], indexes[: batch.stop])
            total.entries[total.locate_entries(*key)] = self[key] + other[key]
        return total

    def __matmul__(self, vector: NDArray[Any]) -> FloatArray:
        """Repeated products, such as a direction's for its length and its check, are cached."""
        if (key := np.asarray(vector, np.float64).tobytes()) not in self._products:
            self._products[key] = self._multiply_vector(vector)
        return self._products[key].copy()

    def __rmatmul__(self, vectors: NDArray[Any]) -> FloatArray:
        return np.apply_along_axis(self.__matmul__, -1, vectors)

    def __lt__(self, limit: float) -> BoolArray:
        return self._compare_elements(operator.lt, limit)

    def __gt__(self, limit: float) -> BoolArray:
        return self._compare_elements(operator.gt, limit)

    @cached_property
    def _row_offsets(self) -> Indexes:
        strips, rows = np.divmod(self.slots, STRIP_ROW_COUNT)
        return np.asarray(STRIP_ROW_COUNT * (strips + 1) * (STRIP_ROW_COUNT * strips // 2 + rows))

    @cached_property
    def _slot_count(self) -> int:
        return (int(self.slots.max(initial=-1)) // STRIP_ROW_COUNT + 1) * STRIP_ROW_COUNT

    @cached_property
    def _stored_diagonal(self) -> Entries:
        return np.asarray(self.entries[self._row_offsets + self.slots])

    def _can_add_entries(self, other: "PackedMatrix") -> bool:
        return (
            np.array_equal(self.slots, other.slots)
            and np.array_equal(self.scales, other.scales)
            and not (self.left.size or other.left.size)
        )

    def _multiply_vector(self, vector: NDArray[Any]) -> FloatArray:
        weights = np.bincount(self.slots, vector * self.scales, self._slot_count)
        products = np.zeros(self._slot_count)
        kernel = self.float32_kernel if self.entries.dtype == np.float32 else multiply_strips
        kernel(self.entries, np.asarray(weights, np.float64), products)
        stored_products = products[self.slots] - self._stored_diagonal * weights[self.slots]
        return np.asarray(stored_products * self.scales + self.left @ (vector @ self.right))

    def _gather_elements(self, rows: Indexes, columns: Indexes) -> FloatArray:
        elements = self.entries.take(self.locate_entries(rows, columns)) * self.scales[rows]
        elements *= self.scales[columns]
        if self.left.size and np.ndim(rows) == 2:
            elements += self.left[rows.ravel()] @ self.right[columns.ravel()].T
        elif self.left.size:
            elements += np.vecdot(self.left[rows], self.right[columns])
        return np.asarray(elements)

    def _compare_elements(self, compare: Callable[[Any, float], Any], limit: float) -> BoolArray:
        """Fast if few elements satisfy the comparison."""
        if len(np.unique(self.slots)) < len(self):  # After `append_row`.
            return np.asarray(compare(self[:], limit))
        result, rows_by_slot = np.zeros((len(self),) * 2, np.bool_), np.full(self._slot_count, -1)
        rows_by_slot[self.slots] = np.arange(len(self))
        scales, left, right = (item[rows_by_slot] for item in (self.scales, self.left, self.right))
        for slots, strip in _iterate_strips(self.entries, self._slot_count):
            strip *= scales[slots, None]
            strip *= scales[: slots.stop]
            if left.size:
                strip += left[slots] @ right[: slots.stop].T
            first, second = np.divmod(np.flatnonzero(compare(strip, limit)), slots.stop)
            rows, columns = rows_by_slot[slots][first], rows_by_slot[second]
            is_element = (rows >= 0) & (columns >= 0) & (slots.start + first >= second)
            rows, columns = rows[is_element], columns[is_element]
            result[rows, columns] = result[columns, rows] = True
        return result


SymmetricMatrix = FloatArray | PackedMatrix


def unpack_if_small(matrix: PackedMatrix) -> SymmetricMatrix:
    return matrix[:] if len(matrix) <= _MAX_DENSE_ROW_COUNT else matrix
