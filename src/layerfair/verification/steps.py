"""Compares a published step with a replayed one, whose quantization may have rounded otherwise."""

from collections.abc import Iterable, Sequence

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from layerfair.tensors import Weights

# Of the step's norm. journal/history-checker.md has the errors of correct and of faulty rounds.
RELATIVE_TOLERANCE = 1e-3

Vector = NDArray[np.float64]


def join_tensors(tensors: Weights, names: Sequence[str]) -> Vector:
    return np.concatenate([tensors[name].astype(np.float64).ravel() for name in names])


def bound_rounding_errors(weights: Weights, names: Sequence[str]) -> Vector:
    """Return at least one ULP for each value of these tensors, or 0 for an integer."""
    errors = {}
    for name in names:
        array = weights[name]
        epsilon = 0.0 if array.dtype.kind in "iub" else float(ml_dtypes.finfo(array.dtype).eps)
        errors[name] = epsilon * np.abs(array.astype(np.float64))
    return join_tensors(errors, names)


def measure_step_error(
    step: Vector,
    expected_step: Vector,
    rounding_errors: Vector,
    bit_count: int,
    rows: Iterable[Vector],
) -> float:
    """Return the deviation of `step` as a fraction of its tolerance, or NaN.

    Any coordinate may differ by one quantization level. Such differences are nearly orthogonal to
    every fixed vector, unlike those from a wrong step size or a wrong weight of one of `rows`.
    """
    deviation = step - expected_step
    level = np.abs(expected_step).max(initial=0) / (2 ** (bit_count - 1) - 1)
    # A scale is rounded up to bfloat16.
    errors = [float(np.linalg.norm(np.maximum(np.abs(deviation) - (1 + 2**-7) * level, 0)))]
    errors += [
        float(abs(row @ deviation) / np.linalg.norm(row))
        for row in (expected_step, *rows)
        if row.any()
    ]
    tolerance = RELATIVE_TOLERANCE * np.linalg.norm(expected_step) + np.linalg.norm(rounding_errors)
    return float(np.max(errors)) / max(float(tolerance), float(np.finfo(np.float32).tiny))
