"""Solve linear systems over subsets of one matrix's variables that change little between calls.

Measurements: journal/thousands-of-rows.md.
"""

from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np
from threadpoolctl import ThreadpoolController

from layerfair.aggregation.packed_matrix import Indexes, PackedMatrix, SymmetricMatrix
from layerfair.aggregation.records import BoolArray, FloatArray

# Smaller systems take less time than importing SciPy would save.
_MIN_FACTORED_SIZE = 256
# Bordering a factor with more than this fraction of its size costs more than a new factor.
_MAX_BORDER_FRACTION = 0.2
_STRIP_ROW_COUNT = 16


def _extract_block(matrix: SymmetricMatrix, rows: Indexes, columns: Indexes) -> FloatArray:
    if isinstance(matrix, PackedMatrix):
        return matrix[np.ix_(rows, columns)]
    block = np.empty((len(rows), len(columns)))
    for start in range(0, len(rows), _STRIP_ROW_COUNT):
        strip = slice(start, start + _STRIP_ROW_COUNT)
        matrix[rows[strip]].take(columns, axis=1, out=block[strip], mode="clip")
    return block


def extract_submatrix(matrix: SymmetricMatrix, mask: BoolArray, ridge: float) -> FloatArray:
    """Return the rows and columns in `mask`, with `ridge` added to the diagonal."""
    submatrix = _extract_block(matrix, np.flatnonzero(mask), np.flatnonzero(mask))
    submatrix.flat[:: len(submatrix) + 1] += ridge
    return submatrix


@cache
def _load_lapack() -> tuple[Any, Any]:
    """Return SciPy's LAPACK, and a controller for the threads of the library that it loads."""
    from scipy.linalg import lapack

    return lapack, ThreadpoolController()


@dataclass
class SubsystemSolver:
    """Solves subsystems of the symmetric `matrix` + `ridge` I."""

    matrix: SymmetricMatrix
    ridge: float
    _factor: tuple[BoolArray, FloatArray] | None = None

    def solve_subsystem(self, mask: BoolArray, right_side: FloatArray) -> FloatArray:
        """Return the variables in `mask`. `right_side` has all variables. May raise LinAlgError."""
        if (size := np.count_nonzero(mask)) >= _MIN_FACTORED_SIZE:
            lapack, threads = _load_lapack()
            with threads.limit(limits=1):
                if not self._factor or (mask ^ self._factor[0]).sum() > _MAX_BORDER_FRACTION * size:
                    self._factor = None
                    submatrix = extract_submatrix(self.matrix, mask, self.ridge)
                    lower, status = lapack.dpotrf(submatrix.T, lower=1, clean=0, overwrite_a=1)
                    # Rounding errors can make the matrix indefinite.
                    self._factor = None if status else (mask, lower)
                if self._factor:
                    return self._solve_bordered(lapack, *self._factor, mask, right_side)
        submatrix = extract_submatrix(self.matrix, mask, self.ridge)
        return np.asarray(np.linalg.solve(submatrix, right_side[mask]))

    def _solve_bordered(
        self,
        lapack: Any,
        is_factored: BoolArray,
        lower: FloatArray,
        mask: BoolArray,
        right_side: FloatArray,
    ) -> FloatArray:
        """Add variables, and constrain the removed ones to zero, through a Schur complement."""
        is_added, removed = mask & ~is_factored, np.flatnonzero(~mask[is_factored])
        added_count = np.count_nonzero(is_added)
        border = np.zeros((added_count + len(removed) + 1, len(lower)))
        border[:added_count] = _extract_block(
            self.matrix, np.flatnonzero(is_added), np.flatnonzero(is_factored)
        )
        border[added_count + np.arange(len(removed)), removed] = 1
        border[-1] = right_side[is_factored]
        border = lapack.dtrtrs(lower, border.T, lower=1, overwrite_b=1)[0].T
        complement = -border[:-1] @ border.T
        complement[:added_count, :added_count] += extract_submatrix(
            self.matrix, is_added, self.ridge
        )
        complement[:added_count, -1] += right_side[is_added]
        border_values = np.linalg.solve(complement[:, :-1], complement[:, -1])
        values = np.zeros(len(mask))
        remainder = border[-1] - border_values @ border[:-1]
        values[is_factored] = lapack.dtrtrs(lower, remainder, lower=1, trans=1)[0]
        values[is_added] = border_values[:added_count]
        return values[mask]
