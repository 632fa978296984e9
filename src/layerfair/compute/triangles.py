"""Symmetric matrices as packed lower triangles. Appending rows appends to the packed form."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

Triangle = NDArray[np.floating]
# Leaves room for sums of many partial entries.
_MAX_FLOAT32_ENTRY = 1e35
# Large matrices are processed in parts, whose temporary arrays stay in the processor's cache.
_STRIP_ROW_COUNT = 64
_CHUNK_ENTRY_COUNT = 1 << 17


def get_triangle_size(row_count: int) -> int:
    return row_count * (row_count + 1) // 2


def narrow_entries(entries: Triangle) -> Triangle:
    """Convert to float32 if they fit. Its rounding is no worse than that of the summed products."""
    magnitude = max(entries.max(initial=0), -entries.min(initial=0))
    return entries.astype(np.float32, copy=False) if magnitude < _MAX_FLOAT32_ENTRY else entries


def pack_rows(rows: NDArray[np.float64]) -> Triangle:
    """Pack the last `len(rows)` rows of a symmetric matrix."""
    row_count, column_count = rows.shape
    return narrow_entries(rows[np.tri(row_count, column_count, column_count - row_count, np.bool_)])


def unpack_triangle(triangle: Triangle, order: Sequence[int]) -> NDArray[np.float64]:
    """Return the dense matrix whose row and column i are `order[i]` of the packed one."""
    indexes = np.array(order, np.intp)
    row_count = indexes.max(initial=-1) + 1
    offsets = np.arange(row_count).cumsum()
    matrix = np.empty((len(indexes), len(indexes)))
    for start in range(0, row_count, _STRIP_ROW_COUNT):
        stop = min(row_count, start + _STRIP_ROW_COUNT)
        strip = np.empty((stop - start, row_count), triangle.dtype)
        # Both reads run past the diagonal. The mask selects the one that is valid.
        strip[:, start:] = sliding_window_view(triangle, len(strip))[offsets[start:] + start].T
        lower = sliding_window_view(triangle, stop)[offsets[start:stop]]
        np.copyto(strip[:, :stop], lower, where=np.tri(len(strip), stop, start, np.bool_))
        targets = np.flatnonzero((indexes >= start) & (indexes < stop))
        matrix[targets] = strip[indexes[targets] - start].take(indexes, axis=1)
    return matrix


class UnpackedMatrices(Mapping[int, NDArray[np.float64]]):
    """The dense forms of `triangles` by index. Only the most recently read one is kept."""

    def __init__(self, triangles: Sequence[Triangle], order: Sequence[int]) -> None:
        self._triangles = triangles
        self._order = order
        self._cache: dict[int, NDArray[np.float64]] = {}

    def __getitem__(self, index: int) -> NDArray[np.float64]:
        if index not in self._cache:
            self._cache.clear()
            self._cache[index] = unpack_triangle(self._triangles[index], self._order)
        return self._cache[index]

    def __iter__(self) -> Iterator[int]:
        return iter(range(len(self)))

    def __len__(self) -> int:
        return len(self._triangles)


def build_entry_mask(row_indexes: Sequence[int]) -> NDArray[np.bool_]:
    """Flag the packed entries of the submatrix with these rows, up to the end of its last row."""
    is_selected = np.zeros(max(row_indexes, default=-1) + 1, np.bool_)
    is_selected[list(row_indexes)] = True
    mask = np.zeros(get_triangle_size(len(is_selected)), np.bool_)
    for index in row_indexes:
        mask[get_triangle_size(index) : get_triangle_size(index + 1)] = is_selected[: index + 1]
    return mask


class GrowingTriangle:
    """A packed triangle that changes in place. Its unused capacity takes no physical memory."""

    def __init__(self, max_row_count: int = 0) -> None:
        self._buffer: Triangle = np.empty(get_triangle_size(max_row_count), np.float32)
        self.entries: Triangle = self._buffer[:0]

    def replace_rows(self, is_kept: NDArray[np.bool_], new_rows: Triangle) -> None:
        """Keep the entries that `build_entry_mask` flagged, and append the packed `new_rows`."""
        size = 0
        for start in range(0, len(is_kept), _CHUNK_ENTRY_COUNT):
            mask = is_kept[start : start + _CHUNK_ENTRY_COUNT]
            kept = self.entries[start : start + len(mask)][mask]
            self._buffer[size : size + len(kept)] = kept
            size += len(kept)
        new_rows = narrow_entries(new_rows)
        if new_rows.itemsize > self._buffer.itemsize:
            self._buffer = np.empty(len(self._buffer))
            self._buffer[:size] = self.entries[:size]
        self.entries = self._buffer[: size + len(new_rows)]
        self.entries[size:] = new_rows
