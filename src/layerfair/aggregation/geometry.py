"""Norms and cosines from a Gram matrix."""

import math

import numpy as np

from layerfair.aggregation.packed_matrix import PackedMatrix, SymmetricMatrix
from layerfair.aggregation.records import BoolArray, FloatArray

# Products of float32 values lose precision below 1e-38, so a smaller mean square counts as zero.
_MIN_MEAN_SQUARE = 1e-36
# Rounding errors hide a direction shorter than this times the L2 norm of its coefficients.
NEGLIGIBLE_RATIO = 1e-3


def compute_norms(squares: FloatArray, size: int) -> FloatArray:
    """Return the row norms, with zero for a row whose squares underflowed or overflowed."""
    is_usable = np.isfinite(squares) & (squares > _MIN_MEAN_SQUARE * size)
    return np.sqrt(np.where(is_usable, squares, 0.0))


def invert_norms(norms: FloatArray) -> FloatArray:
    return np.divide(1.0, norms, out=np.zeros_like(norms), where=norms > 0)


def compute_cosines(
    gram: SymmetricMatrix, norms: FloatArray, is_overwritten: bool = False
) -> SymmetricMatrix:
    """Return the Gram matrix of the unit rows. A zero row has cosine 0 with every row."""
    inverse_norms = invert_norms(norms)
    if isinstance(gram, PackedMatrix):
        return gram.scale_rows_and_columns(inverse_norms)
    with np.errstate(invalid="ignore"):
        cosines: SymmetricMatrix = np.multiply(
            gram, inverse_norms, out=gram if is_overwritten else None
        )
    cosines *= inverse_norms[:, None]
    cosines[norms == 0] = 0.0
    cosines[:, norms == 0] = 0.0
    return cosines


def clip_norms(norms: FloatArray, is_reference: BoolArray, max_ratio: float) -> FloatArray:
    """Clip at `max_ratio` times the median nonzero reference norm.

    The lower median is used so that one of two members cannot raise the limit.
    """
    reference = np.sort(norms[is_reference & (norms > 0)])
    limit = max_ratio * reference[(len(reference) - 1) // 2] if len(reference) else 0.0
    return np.minimum(norms, limit)


def compute_length(cosines: SymmetricMatrix, coefficients: FloatArray) -> float:
    """Return the norm of `coefficients @ unit rows`."""
    return math.sqrt(max(0.0, float(coefficients @ cosines @ coefficients)))


def compare_with_others(cosines: SymmetricMatrix, weights: FloatArray | BoolArray) -> FloatArray:
    """Return each row's cosine with the other unit rows' weighted sum, or 0 if they cancel."""
    own_products = weights * cosines.diagonal()
    products = cosines @ weights
    squares = products @ weights - weights * (2 * products - own_products)
    is_nonzero = squares > NEGLIGIBLE_RATIO**2 * (own_products @ weights)
    return np.asarray((products - own_products) * invert_norms(np.sqrt(squares * is_nonzero)))


def is_negligible(cosines: SymmetricMatrix, coefficients: FloatArray) -> bool:
    """Return whether the rows cancel, so that the direction cannot be told from zero."""
    length = compute_length(cosines, coefficients)
    return not length > NEGLIGIBLE_RATIO * float(np.linalg.norm(coefficients))
