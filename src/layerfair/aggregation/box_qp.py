"""The box-constrained quadratic program that both strategies reduce to."""

import numpy as np

from layerfair.aggregation.records import FloatArray


def solve_box_qp(
    hessian: FloatArray,
    linear: FloatArray,
    upper_bounds: FloatArray,
    ridge: float,
    initial: FloatArray,
) -> FloatArray:
    """Minimize x (hessian + ridge I) x / 2 + linear x over 0 <= x <= upper_bounds.

    The iteration count is bounded, so the caller must verify the result.
    """
    import daqp

    indices = np.flatnonzero(upper_bounds > 0)
    reduced = hessian[np.ix_(indices, indices)] + ridge * np.eye(len(indices))
    values, _, exit_flag, _ = daqp.solve(
        reduced,
        linear[indices],
        np.zeros((0, len(indices))),
        np.minimum(upper_bounds[indices], 1e30),
        np.zeros(len(indices)),
        primal_tol=1e-10,
    )
    solution = np.zeros_like(initial)
    if exit_flag > 0:
        solution[indices] = np.clip(values, 0, upper_bounds[indices])
    return solution
