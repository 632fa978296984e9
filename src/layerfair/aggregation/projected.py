"""The `projected` strategy: the direction nearest to a fair target that conflicts with no update.

It minimizes |d - target|^2 subject to <u_i, d> >= 0 through the dual, d = target + sum m_i u_i,
as DualProj does (Quinton and Rey, 2024). Bounding an absent member's multiplier m_i makes its
constraint soft.
"""

from dataclasses import replace

import numpy as np

from layerfair.aggregation.box_qp import BoxProblem, BoxSolution, solve_box_qp
from layerfair.aggregation.geometry import compute_length, is_negligible, verify_direction
from layerfair.aggregation.problem import Direction, LayerProblem
from layerfair.aggregation.records import FloatArray

# Sum of the absent members' multipliers, in units of |target|.
_HISTORY_BUDGET = 10.0
# (margin, ridge), tried in order. The margin, relative to the L1 norm of the target's
# coefficients, absorbs rounding errors and the ridge's bias.
_MARGIN_ATTEMPTS = ((1e-5, 1e-6), (2e-4, 1e-5))
_EXACT_RIDGE = 1e-9
_OPPOSED_COSINE = -1 + 1e-6
# With no margin, a direction shorter than this times its coefficients' L1 norm fails verification.
_MIN_EXACT_LENGTH = 0.25


def solve_projected(problem: LayerProblem, live_direction: Direction | None) -> Direction | None:
    """Solve without history, or with it when `live_direction` is the result without.

    Returns None when no nonzero direction can be verified.
    """
    use_history = live_direction is not None
    fair_mean = problem.compute_fair_mean(use_history)
    targets = [fair_mean]
    previous_direction = problem.clipped_norms * problem.is_direction
    if previous_direction.any():
        momentum = problem.settings.momentum
        # Momentum can point so far outside the feasible cone that its projection is zero.
        targets.insert(0, momentum * previous_direction + (1 - momentum) * fair_mean)
    for index, target in enumerate(targets):
        if direction := _project_target(problem, target, live_direction):
            return replace(direction, is_fallback=True) if index else direction
    return None


def _project_target(
    problem: LayerProblem, target: FloatArray, live_direction: Direction | None
) -> Direction | None:
    cosines, is_constraint = problem.cosines, problem.is_constraint
    if is_negligible(cosines, target):
        return None
    for margin, ridge in _MARGIN_ATTEMPTS:
        solution = _solve_dual(problem, target, live_direction, margin, ridge)
        coefficients = target + solution.values
        if solution.is_below_floor:
            break
        if verify_direction(cosines, is_constraint, coefficients):
            return Direction(coefficients, solution.values, is_fallback=not solution.is_optimal)

    # Exactly opposed updates admit no positive margin, only directions orthogonal to them. Their
    # part of the target projects to zero, and leaving it out avoids its cancellation error.
    is_opposed = is_constraint & (cosines[is_constraint] < _OPPOSED_COSINE).any(axis=0)
    target = target * ~is_opposed
    # Any multipliers give an upper bound on the length of the exact projection.
    max_length = compute_length(cosines, coefficients)
    if not target.any() or max_length < _MIN_EXACT_LENGTH * target.sum():
        return None
    solution = _solve_dual(problem, target, live_direction, 0.0, _EXACT_RIDGE)
    coefficients = target + solution.values
    if not verify_direction(cosines, is_constraint, coefficients):
        return None
    return Direction(coefficients, solution.values, is_fallback=not solution.is_optimal)


def _solve_dual(
    problem: LayerProblem,
    target: FloatArray,
    live_direction: Direction | None,
    margin: float,
    ridge: float,
) -> BoxSolution:
    """Return the multipliers. The QP is scaled so that the target's coefficients sum to 1."""
    scale = target.sum()
    length = compute_length(problem.cosines, target) / scale
    box_problem = BoxProblem(
        hessian=problem.cosines,
        linear=problem.cosines @ target / scale - margin * problem.is_constraint,
        upper_bounds=problem.compute_multiplier_bounds(
            _HISTORY_BUDGET * length if live_direction else 0.0
        ),
        ridge=ridge,
        # The optimum is -|d - target|^2 / 2, so below this d is farther from the target than 0 is.
        objective_floor=-(length**2) / 2,
    )
    initial = live_direction.multipliers / scale if live_direction else np.zeros_like(target)
    solution = solve_box_qp(box_problem, initial)
    return replace(solution, values=scale * solution.values)
