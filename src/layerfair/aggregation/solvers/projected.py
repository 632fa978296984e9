"""The `projected` strategy: the direction nearest to a fair target that conflicts with no update.

It minimizes |d - target|^2 subject to <u_i, d> >= 0 through the dual, d = target + sum m_i u_i,
as DualProj does (Quinton and Rey, 2024). Bounding an absent member's multiplier m_i makes its
constraint soft. Those bounds sum to at most `max_norm_ratio` times |target|.
"""

from dataclasses import replace

import numpy as np

from layerfair.aggregation.geometry import compute_length, is_negligible
from layerfair.aggregation.records import FloatArray
from layerfair.aggregation.solvers.box_qp import BoxProblem, BoxSolution, solve_box_qp
from layerfair.aggregation.solvers.conflict_check import estimate_product_error
from layerfair.aggregation.solvers.problem import Direction, LayerProblem

# The second ridge covers a Gram matrix that rounding made indefinite.
_RIDGES = (1e-6, 2e-5)
# The constraints' margin is this multiple of the errors that it has to absorb.
_MARGIN_FACTOR = 4.0
_EXACT_RIDGE = 1e-7
# Rows with at least this fraction of the largest multiplier are the ones that cancel each other.
_CANCELLING_FRACTION = 0.2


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
    is_relaxed = problem.is_live & ~problem.is_constraint
    if fair_mean[is_relaxed].any():
        # A relaxed member's weight can turn the whole target against the others.
        targets.append(fair_mean * ~is_relaxed)
    for index, target in enumerate(targets):
        if direction := _project_target(problem, target, live_direction):
            return replace(direction, is_fallback=True) if index else direction
    return None


def compute_slacks(problem: LayerProblem, live: Direction, full: Direction | None) -> FloatArray:
    """Return each row's lowest cosine with the directions that it constrains, or 1 without one.

    Near 0, a multiplier is free. Below that, an absent member's multiplier is at its bound.
    """
    slacks = np.where(problem.is_direction, 0.0, 1.0)
    is_history = (problem.decay_weights > 0) & (problem.clipped_norms > 0)
    for direction, is_bound in (
        (live, problem.is_constraint),
        (full, problem.is_constraint | is_history),
    ):
        if direction:
            length = compute_length(problem.cosines, direction.coefficients) or 1.0
            cosines = problem.cosines @ direction.coefficients / length
            slacks = np.where(is_bound, np.minimum(slacks, cosines), slacks)
    return slacks


def _project_target(
    problem: LayerProblem, target: FloatArray, live_direction: Direction | None
) -> Direction | None:
    if is_negligible(problem.cosines, target):
        return None
    coefficients = target
    for ridge in _RIDGES:
        margin = _compute_margin(problem, coefficients, ridge)
        solution = _solve_dual(
            problem, target, live_direction, np.where(problem.is_constraint, margin, 0.0), ridge
        )
        coefficients = target + solution.values
        if solution.is_below_floor:
            break
        if problem.verify_direction(coefficients):
            return Direction(coefficients, solution.values, is_fallback=not solution.is_optimal)

    # Updates that cancel exactly admit no margin, only directions orthogonal to them. Their part
    # of the target projects to zero, and leaving it out avoids its cancellation error.
    multipliers = solution.values * problem.is_constraint
    is_orthogonal = multipliers > _CANCELLING_FRACTION * multipliers.max()
    target = target * ~is_orthogonal
    if is_negligible(problem.cosines, target):
        return None
    margins = _compute_margin(problem, target, _RIDGES[0]) * (
        problem.is_constraint & ~is_orthogonal
    )
    solution = _solve_dual(problem, target, live_direction, margins, _EXACT_RIDGE)
    coefficients = target + solution.values
    if not problem.verify_direction(coefficients, is_orthogonal):
        return None
    return Direction(coefficients, solution.values, is_fallback=not solution.is_optimal)


def _compute_margin(problem: LayerProblem, coefficients: FloatArray, ridge: float) -> float:
    """Return a margin for a solution similar to `coefficients`. A ridge biases each product too."""
    ridge_error = ridge * float(np.linalg.norm(coefficients))
    return _MARGIN_FACTOR * (estimate_product_error(coefficients, problem.size) + ridge_error)


def _solve_dual(
    problem: LayerProblem,
    target: FloatArray,
    live_direction: Direction | None,
    margins: FloatArray,
    ridge: float,
) -> BoxSolution:
    """Return the multipliers. The QP is scaled so that the target's coefficients sum to 1."""
    scale = target.sum()
    length = compute_length(problem.cosines, target) / scale
    box_problem = BoxProblem(
        hessian=problem.cosines,
        linear=(problem.cosines @ target - margins) / scale,
        upper_bounds=problem.compute_multiplier_bounds(
            problem.settings.max_norm_ratio * length if live_direction else 0.0
        ),
        ridge=ridge,
        # The optimum is -|d - target|^2 / 2, so below this d is farther from the target than 0 is.
        objective_floor=-(length**2) / 2,
        max_rank=problem.size,
    )
    default = live_direction.multipliers if live_direction else np.zeros_like(target)
    initial = problem.get_initial_multipliers(live_direction is not None, default)
    solution = solve_box_qp(box_problem, initial / scale)
    return replace(solution, values=scale * solution.values)
