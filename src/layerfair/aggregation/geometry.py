"""Norms and cosines from a Gram matrix, and verification of a direction against them."""

import math

import numpy as np

from layerfair.aggregation.records import BoolArray, FloatArray

MIN_COSINE = -1e-6
# Error of <unit row, direction> per unit of the coefficients' L1 norm, from the float32 products
# in the Gram matrix and the float32 weighted sum.
ROUNDING_ERROR = 3e-7
# Products of float32 values lose precision below 1e-38, so a smaller mean square counts as zero.
_MIN_MEAN_SQUARE = 1e-36
# Rounding errors hide a direction shorter than this times the L2 norm of its coefficients.
_MIN_RELATIVE_NORM = 1e-3


def compute_norms(gram: FloatArray, size: int) -> FloatArray:
    """Return the row norms, with zero for a row whose squares underflowed or overflowed."""
    squares = gram.diagonal()
    is_usable = np.isfinite(squares) & (squares > _MIN_MEAN_SQUARE * size)
    return np.sqrt(np.where(is_usable, squares, 0.0))


def invert_norms(norms: FloatArray) -> FloatArray:
    return np.divide(1.0, norms, out=np.zeros_like(norms), where=norms > 0)


def compute_cosines(gram: FloatArray, norms: FloatArray) -> FloatArray:
    """Return the Gram matrix of the unit rows. A zero row has cosine 0 with every row."""
    inverse_norms = invert_norms(norms)
    with np.errstate(invalid="ignore"):
        cosines: FloatArray = gram * inverse_norms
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


def compute_length(cosines: FloatArray, coefficients: FloatArray) -> float:
    """Return the norm of `coefficients @ unit rows`."""
    return math.sqrt(max(0.0, float(coefficients @ cosines @ coefficients)))


def estimate_squared_length_error(coefficients: FloatArray) -> float:
    return ROUNDING_ERROR * float(np.abs(coefficients).sum()) ** 2


def is_negligible(cosines: FloatArray, coefficients: FloatArray) -> bool:
    """Return whether the rows cancel, so that the direction cannot be told from zero."""
    length = compute_length(cosines, coefficients)
    return not length > _MIN_RELATIVE_NORM * float(np.linalg.norm(coefficients))


def verify_direction(cosines: FloatArray, is_live: BoolArray, coefficients: FloatArray) -> bool:
    """Return whether the direction is nonzero and, after rounding, conflicts with no live row."""
    if is_negligible(cosines, coefficients):
        return False
    error = ROUNDING_ERROR * np.abs(coefficients).sum()
    lowest_product = (cosines @ coefficients)[is_live].min() - error
    return bool(lowest_product >= MIN_COSINE * compute_length(cosines, coefficients))
