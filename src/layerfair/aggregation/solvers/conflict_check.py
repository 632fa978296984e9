"""Verification that a direction conflicts with no true vector, from their rounded cosines.

Gram entries and the direction are sums of float32 products. The constants are about three times
the errors measured in journal/rounding-margin.md.
"""

import numpy as np

from layerfair.aggregation.geometry import compute_length, is_negligible
from layerfair.aggregation.packed_matrix import SymmetricMatrix
from layerfair.aggregation.records import BoolArray, FloatArray

MIN_COSINE = -1e-6
# A solve from a sketch aims at this fraction of `max_history_share`. A pass measures the share.
SKETCHED_SHARE_FACTOR = 0.999
# Error of <unit row, direction> per unit of the coefficients' L1 norm.
_RANDOM_ERROR = 3e-7
# When a row's values have equal magnitudes (sign-compressed updates), every addition rounds the
# same way. This error is per unit of the coefficients' L2 norm, and grows with the number of
# products that BLAS adds in sequence.
_BIAS_PER_PRODUCT = 2e-8
_MAX_SEQUENTIAL_PRODUCTS = 1000


def estimate_product_error(coefficients: FloatArray, size: int) -> float:
    """Return the error of <unit row, direction> in a layer of `size` parameters."""
    bias = _BIAS_PER_PRODUCT * min(size, _MAX_SEQUENTIAL_PRODUCTS)
    return float(_RANDOM_ERROR * np.abs(coefficients).sum() + bias * np.linalg.norm(coefficients))


def estimate_squared_length_error(coefficients: FloatArray, size: int) -> float:
    return estimate_product_error(coefficients, size) * float(np.abs(coefficients).sum())


def verify_direction(
    cosines: SymmetricMatrix,
    size: int,
    is_constraint: BoolArray,
    coefficients: FloatArray,
    is_orthogonal: BoolArray | None = None,
) -> bool:
    """Return whether the direction is nonzero and conflicts with no constraint after rounding.

    The rows in `is_orthogonal` admit no margin, so only the random error is charged to them.
    """
    if is_negligible(cosines, coefficients):
        return False
    errors = np.full(len(coefficients), estimate_product_error(coefficients, size))
    if is_orthogonal is not None:
        magnitudes = np.abs(cosines[is_orthogonal]) @ np.abs(coefficients)
        errors[is_orthogonal] = _RANDOM_ERROR * np.maximum(magnitudes, np.linalg.norm(coefficients))
    lowest_product = (cosines @ coefficients - errors)[is_constraint].min()
    return bool(lowest_product >= MIN_COSINE * compute_length(cosines, coefficients))
