"""Gram matrices as packed lower triangles. Appending rows appends to the packed form.

Each packed row begins with the row's exact squared norm, which a sketch's diagonal only estimates.
"""

from collections.abc import Sequence
from functools import lru_cache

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
    return row_count * (row_count + 3) // 2


def narrow_entries(entries: Triangle) -> Triangle:
    """Convert to float32 if they fit. Its rounding is no worse than that of the summed products."""
    magnitude = max(entries.max(initial=0), -entries.min(initial=0))
    return entries.astype(np.float32, copy=False) if magnitude < _MAX_FLOAT32_ENTRY else entries


def sum_triangles(parts: Sequence[Triangle], entry_count: int) -> Triangle:
    """Sum in float64 and in order, so that the result does not depend on timing."""
    total = np.zeros(entry_count)
    for start in range(0, entry_count, _CHUNK_ENTRY_COUNT):
        chunk = slice(start, start + _CHUNK_ENTRY_COUNT)
        for part in parts:
            total[chunk] += part[chunk]
    return narrow_entries(total)


def pack_rows(rows: NDArray[np.float64]) -> Triangle:
    """Pack the last `len(rows)` rows of a symmetric matrix, each after its squared norm."""
    row_count, column_count = rows.shape
    return narrow_entries(rows[np.tri(row_count, column_count, column_count - row_count, np.bool_)])


def _get_row_offsets(row_count: int) -> NDArray[np.intp]:
    indexes = np.arange(row_count)
    return indexes * (indexes + 3) // 2


def get_squared_norms(triangle: Triangle, order: Sequence[int]) -> NDArray[np.float64]:
    offsets = _get_row_offsets(max(order, default=-1) + 1)
    return triangle[offsets[list(order)]].astype(np.float64)


def unpack_triangle(triangle: Triangle, order: Sequence[int]) -> NDArray[np.float64]:
    """Return the dense matrix whose row and column i are `order[i]` of the packed one."""
    indexes = np.array(order, np.intp)
    row_count = indexes.max(initial=-1) + 1
    offsets = _get_row_offsets(row_count) + 1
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


@lru_cache(maxsize=1)
def _build_entry_mask(row_indexes: tuple[int, ...]) -> NDArray[np.bool_]:
    """Flag the packed entries of the submatrix with these rows, up to the end of its last row."""
    is_selected = np.zeros(row_indexes[-1] + 2, np.bool_)
    is_selected[0] = is_selected[1:][list(row_indexes)] = True
    mask = np.zeros(get_triangle_size(row_indexes[-1] + 1), np.bool_)
    for index in row_indexes:
        mask[get_triangle_size(index) : get_triangle_size(index + 1)] = is_selected[: index + 2]
    return mask


class GrowingTriangle:
    """A packed triangle that changes in place. Its unused capacity takes no physical memory."""

    def __init__(self) -> None:
        self.row_ids: tuple[str, ...] = ()
        self._buffer: Triangle = np.empty(0, np.float32)
        self.entries: Triangle = self._buffer

    def find_rows(self, row_ids: Sequence[str]) -> list[int]:
        index_by_id = {row_id: index for index, row_id in enumerate(self.row_ids)}
        return [index_by_id[row_id] for row_id in row_ids]

    def replace_rows(
        self, row_ids: tuple[str, ...], kept_indexes: tuple[int, ...], parts: Sequence[Triangle]
    ) -> Triangle:
        """Keep the rows with these ascending indexes. Append and return the sum of `parts`."""
        size = get_triangle_size(len(kept_indexes))
        if kept_indexes and kept_indexes[-1] >= len(kept_indexes):
            self._compact_entries(_build_entry_mask(kept_indexes))
        new_rows = sum_triangles(parts, get_triangle_size(len(row_ids)) - size)
        stop = size + len(new_rows)
        if stop > len(self._buffer) or new_rows.itemsize > self._buffer.itemsize:
            self._buffer = np.empty(2 * stop, np.result_type(self._buffer, new_rows))
            self._buffer[:size] = self.entries[:size]
        self.row_ids, self.entries = row_ids, self._buffer[:stop]
        self.entries[size:] = new_rows
        return self.entries[size:]

    def add_entries(self, entries: Triangle) -> None:
        self.replace_rows(self.row_ids, (), [self.entries, entries])

    def _compact_entries(self, is_kept: NDArray[np.bool_]) -> None:
        size = 0
        for start in range(0, len(is_kept), _CHUNK_ENTRY_COUNT):
            mask = is_kept[start : start + _CHUNK_ENTRY_COUNT]
            kept = self.entries[start : start + len(mask)][mask]
            self._buffer[size : size + len(kept)] = kept
            size += len(kept)
