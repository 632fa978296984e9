"""The `min-norm` strategy of FedLF (Pan et al., AAAI 2024).

The direction is the min-norm point of the convex hull of the unit live updates, the history and
the descent direction of -cos(1, losses), rescaled to the norm of the mean update. Up to scale that
point minimizes |d|^2 subject to <u_i, d> >= 1, whose dual is a box-constrained QP. An absent
member's right-hand side and multiplier bound are proportional to its decay weight.
"""

import numpy as np

from layerfair.aggregation.geometry import compute_length, is_negligible
from layerfair.aggregation.packed_matrix import PackedMatrix
from layerfair.aggregation.records import FloatArray
from layerfair.aggregation.solvers.box_qp import BoxProblem, BoxSolution, solve_box_qp
from layerfair.aggregation.solvers.problem import Direction, LayerProblem

_RIDGE = 1e-6
# The hull is taken to contain zero when its min-norm point is shorter than this. The ridge alone
# gives a length of up to sqrt(_RIDGE / 2).
_MIN_HULL_DISTANCE = 1e-3
# Losses that differ by less than this are equal, and the fairness objective has no gradient.
_MIN_LOSS_SPREAD = 1e-6


def solve_min_norm(problem: LayerProblem, live_direction: Direction | None) -> Direction | None:
    """Solve without history, or with it when `live_direction` is the result without.

    Returns None when no nonzero direction can be verified.
    """
    mean = problem.compute_plain_mean()
    if is_negligible(problem.cosines, mean):
        return None
    fairness_rows = [np.zeros_like(mean)]
    fairness_row = _compute_fairness_row(problem)
    if fairness_row is not None:
        # With nearly parallel updates, equalizing the losses can only increase some of them.
        fairness_rows.insert(0, fairness_row)
    for index, row in enumerate(fairness_rows):
        solution = _solve_dual(problem, row, live_direction)
        if solution.is_below_floor:
            continue
        multipliers = solution.values
        coefficients = multipliers[:-1] + multipliers[-1] * row
        if problem.verify_direction(coefficients):
            length = compute_length(problem.cosines, coefficients)
            coefficients *= compute_length(problem.cosines, mean) / length
            return Direction(
                coefficients, multipliers, is_fallback=index > 0 or not solution.is_optimal
            )
    return None


def _compute_fairness_row(problem: LayerProblem) -> FloatArray | None:
    """Return the coefficients of the unit descent direction of -cos(1, losses), if it has one."""
    losses = problem.loss_ratios * problem.is_live
    loss_gradient = (losses * losses.sum() / (losses @ losses) - 1) * problem.is_live
    row: FloatArray = loss_gradient * problem.clipped_norms
    if np.abs(loss_gradient).max() < _MIN_LOSS_SPREAD or is_negligible(problem.cosines, row):
        return None
    return row / compute_length(problem.cosines, row)


def _solve_dual(
    problem: LayerProblem, fairness_row: FloatArray, live_direction: Direction | None
) -> BoxSolution:
    """Return one multiplier per row, then that of `fairness_row`."""
    products = problem.cosines @ fairness_row
    last_row = np.append(products, products @ fairness_row)
    hessian = (
        problem.cosines.append_row(last_row)
        if isinstance(problem.cosines, PackedMatrix)
        else np.block([[problem.cosines, products[:, None]], [last_row]])
    )
    initial = live_direction.multipliers if live_direction else np.zeros(len(hessian))
    upper_bounds = np.append(
        problem.compute_multiplier_bounds(history_budget=initial.sum()),
        np.inf if fairness_row.any() else 0.0,
    )
    history_margins = np.minimum(problem.decay_weights, 1.0)
    margins = np.append(np.where(problem.is_constraint, 1.0, history_margins), 1.0)
    objective_floor = -0.5 / _MIN_HULL_DISTANCE**2
    return solve_box_qp(
        BoxProblem(hessian, -margins, upper_bounds, _RIDGE, objective_floor),
        problem.get_initial_multipliers(live_direction is not None, initial),
    )
