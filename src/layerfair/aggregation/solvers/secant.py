"""Correct a sketched Gram matrix with exact products: the block BFGS update (Schnabel, 1983)."""

import numpy as np

from layerfair.aggregation.geometry import NEGLIGIBLE_RATIO
from layerfair.aggregation.packed_matrix import PackedMatrix, SymmetricMatrix
from layerfair.aggregation.records import FloatArray

# A vector that differs less from the later ones would add mostly float32 rounding errors.
_MIN_RELATIVE_RESIDUAL = 3e-5
_STRIP_ROW_COUNT = 64


def apply_secants(
    gram: SymmetricMatrix, vectors: FloatArray, products: FloatArray
) -> SymmetricMatrix | None:
    """Return `gram` changed so that `vectors @ gram == products`, the last row most precisely.

    The result is positive semidefinite. A dense `gram` is overwritten. Returns None if the last
    vector has no length according to `gram` or to its products.
    """
    basis, sketched, exact, added = np.empty((4, 0, len(gram)))
    for vector, estimate, product in zip(
        vectors[::-1], (vectors @ gram)[::-1], products[::-1], strict=True
    ):
        min_square = _MIN_RELATIVE_RESIDUAL**2 * max(vector @ product, vector @ vector)
        weights = sketched @ vector
        vector, estimate = vector - weights @ basis, estimate - weights @ sketched
        product = product - weights @ exact
        # Rounding makes `basis @ exact.T` asymmetric. The earlier measurement absorbs that.
        product += (exact @ vector - basis @ product) @ sketched
        residual = product - (added @ vector) @ added
        square, exact_square = vector @ estimate, vector @ residual
        # The second limit applies to a vector in the null space of rank-deficient rows.
        if min(square, exact_square) > max(min_square, NEGLIGIBLE_RATIO**2 * (vector @ vector)):
            basis, sketched, exact = (
                np.vstack([rows, row / np.sqrt(square)])
                for rows, row in ((basis, vector), (sketched, estimate), (exact, product))
            )
            added = np.vstack([added, residual / np.sqrt(exact_square)])
        elif not len(basis):
            return None
    left, right = np.vstack([added, sketched]).T, np.vstack([added, -sketched])
    if isinstance(gram, PackedMatrix):
        return gram.add_product(left, right.T)
    for start in range(0, len(gram), _STRIP_ROW_COUNT):
        strip = slice(start, start + _STRIP_ROW_COUNT)
        gram[strip] += left[strip] @ right
    return gram
