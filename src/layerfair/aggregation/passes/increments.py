"""Read only the rows that matter in a layer's later passes.

The first pass saves its sums. In a later direction, the rows whose constraints stayed inactive, or
stayed at their bound, keep their proportions. So it is a combination of the saved sums and of the
other rows. The rows that are far from changing their state need no exact product either, except
that a candidate is measured against every constraint. Measurements: journal/incremental-passes.md.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation.passes.records import Increment, SavedSums
from layerfair.aggregation.records import BoolArray, FloatArray, SketchedParts

SAVED_SUM_COUNT = 4
# Saving the sums and reading them again costs as much as a pass over about 40 rows.
_MIN_ROW_COUNT = 256
_MAX_ROW_FRACTION = 0.9
# Above the cosines that margins give to active constraints.
_ACTIVE_SLACK = 1e-3
# A smaller relative residual is the float32 rounding of the coefficients.
_MAX_RELATIVE_RESIDUAL = 1e-6
_MIN_SINGULAR_VALUE = 1e-4
# Larger terms would cancel each other, which amplifies the rounding errors of the saved sums.
_MAX_AMPLIFICATION = 8.0


def plan_saved_sums(
    parts: SketchedParts, direction: FloatArray, correction: FloatArray
) -> SavedSums | None:
    """Return None if every pass is to read all rows."""
    if len(direction) < _MIN_ROW_COUNT or parts.slacks is None or parts.history_mean is None:
        return None
    sums = np.array([parts.history_mean, parts.means[-1], parts.history, direction], np.float32)
    return SavedSums(sums, parts.slacks * (correction == 0), np.zeros(len(direction)))


def record_errors(saved: SavedSums, increment: Increment | None, change: float) -> SavedSums:
    """After the pass of `increment`, the direction has moved by `change` times its length."""
    errors = saved.errors.copy()
    errors[increment.row_indexes if increment else slice(None)] = 0
    return replace(saved, errors=errors + saved.error_per_change * change)


def plan_increment(
    saved: SavedSums,
    coefficients: NDArray[np.float32],
    norms: FloatArray,
    slacks: FloatArray,
    is_required: BoolArray,
) -> Increment | None:
    """Return None if reading all rows is better. `coefficients` is as in `Refinement`."""
    is_near = np.abs(slacks) <= _ACTIVE_SLACK + saved.errors
    is_unchanged = ~is_near & (saved.slacks * np.sign(slacks) > _ACTIVE_SLACK)
    weights = np.zeros((len(coefficients), SAVED_SUM_COUNT), np.float32)
    residuals = np.zeros_like(coefficients)
    for index, vector in enumerate(coefficients):
        # The two means, and the first pass's history or direction, whichever `vector` replaces.
        saved_indexes = [0, 1, SAVED_SUM_COUNT - len(coefficients) + index]
        basis = saved.coefficients[saved_indexes].astype(np.float64)
        weights[index, saved_indexes] = _fit_weights(basis * norms, vector * norms, is_unchanged)
        terms = weights[index, saved_indexes, None] * basis
        residual, magnitudes = vector - terms.sum(axis=0), np.abs(terms).sum(axis=0)
        if not magnitudes @ norms <= _MAX_AMPLIFICATION * (np.abs(vector) @ norms):
            return None
        residuals[index] = residual * (np.abs(residual) > _MAX_RELATIVE_RESIDUAL * magnitudes)
    (rows,) = np.nonzero(is_required | is_near | residuals.any(axis=0))
    if len(rows) > _MAX_ROW_FRACTION * len(norms):
        return None
    return Increment(rows.astype(np.int32), residuals[:, rows], weights)


def _fit_weights(basis: FloatArray, vector: FloatArray, is_fitted: BoolArray) -> FloatArray:
    """Minimize the relative residuals of `weights @ basis` against `vector`, in the fitted rows."""
    scales = np.linalg.norm(basis[:, is_fitted], axis=1)
    scales[scales == 0] = np.inf
    columns = basis[:, is_fitted] / scales[:, None]
    magnitudes = np.abs(columns).sum(axis=0)
    magnitudes[magnitudes == 0] = np.inf
    matrix, right_side = (columns / magnitudes).T, vector[is_fitted] / magnitudes
    return np.asarray(np.linalg.lstsq(matrix, right_side, _MIN_SINGULAR_VALUE)[0] / scales)


def estimate_products(
    vectors: FloatArray,
    products: FloatArray,
    expected_products: FloatArray,
    first_vectors: FloatArray,
    first_products: FloatArray,
) -> FloatArray:
    """Replace the NaNs of the unmeasured rows in the `products` of `vectors` with the unit rows.

    The first pass measured every row, which gives the exact product of each of its vectors with
    each of `vectors`. The estimates are the nearest to `expected_products` that agree with those.
    """
    is_missing = np.isnan(products[-1])
    products = np.where(is_missing, expected_products, products)
    if is_missing.any():
        scales = np.linalg.norm(first_vectors, axis=1, keepdims=True)
        errors = (first_products @ vectors.T - first_vectors @ products.T) / scales
        matrix = first_vectors[:, is_missing] / scales
        # An absolute limit, since the vectors may have nearly no part in the unmeasured rows.
        left, values, right = np.linalg.svd(matrix, full_matrices=False)
        is_kept = values > 100 * _MIN_SINGULAR_VALUE
        products[:, is_missing] += (errors.T @ left[:, is_kept] / values[is_kept]) @ right[is_kept]
    return products
