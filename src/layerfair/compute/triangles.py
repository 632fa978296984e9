"""Symmetric matrices as packed lower triangles. Appending rows appends to the packed form."""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

Triangle = NDArray[np.floating]
# Leaves room for sums of many partial entries.
_MAX_FLOAT32_ENTRY = 1e35


def get_triangle_size(row_count: int) -> int:
    return row_count * (row_count + 1) // 2


@lru_cache(maxsize=2)
def _get_mask(row_count: int) -> NDArray[np.bool_]:
    return np.tri(row_count, dtype=np.bool_)


def pack_rows(matrix: NDArray[np.float64], first_row: int = 0) -> Triangle:
    """Use float32 where it fits: its rounding is no worse than that of the products summed here."""
    triangle = matrix[first_row:][_get_mask(len(matrix))[first_row:]]
    is_narrow = np.abs(triangle).max(initial=0) < _MAX_FLOAT32_ENTRY
    return triangle.astype(np.float32) if is_narrow else triangle


def unpack_triangle(triangle: Triangle, row_count: int) -> NDArray[np.float64]:
    matrix = np.empty((row_count, row_count))
    matrix[_get_mask(row_count)] = triangle
    matrix.T[_get_mask(row_count)] = triangle
    return matrix


def select_rows(triangles: dict[int, Triangle], rows: Sequence[int]) -> dict[int, Triangle]:
    """Return the triangles of the submatrices with these rows, in this order."""
    indexes = np.array(rows, dtype=np.intp)
    offsets = indexes * (indexes + 1) // 2
    # Entry (i, j) is at offset(max(i, j)) + min(i, j), which is the larger of the two candidates.
    candidates = offsets[:, None] + indexes
    positions = np.maximum(candidates, candidates.T)[_get_mask(len(indexes))]
    return {key: triangle.take(positions) for key, triangle in triangles.items()}
