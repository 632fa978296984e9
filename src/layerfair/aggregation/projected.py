"""The `projected` strategy: the direction nearest to a fair target that conflicts with no update.

It minimizes |d - target|^2 subject to <u_i, d> >= 0 through the dual, d = target + sum m_i u_i,
as DualProj does (Quinton and Rey, 2024). Bounding an absent member's multiplier m_i makes its
constraint soft.
"""

import numpy as np

from layerfair.aggregation.box_qp import solve_box_qp
from layerfair.aggregation.geometry import compute_length, is_negligible, verify_direction
from layerfair.aggregation.problem import Direction, LayerProblem
from layerfair.aggregation.records import FloatArray

# Sum of the absent members' multipliers, in units of |target|.
_HISTORY_BUDGET = 10.0
# (margin, ridge), tried in order. The margin, relative to the L1 norm of the target's
# coefficients, absorbs rounding errors and the ridge's bias. Exactly opposed updates admit no
# positive margin.
_ATTEMPTS = ((1e-5, 1e-6), (2e-4, 1e-5), (0.0, 1e-9))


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
        multipliers = _project_target(problem, target, live_direction)
        if multipliers is not None:
            return Direction(target + multipliers, multipliers, is_fallback=index > 0)
    return None


def _project_target(
    problem: LayerProblem, target: FloatArray, live_direction: Direction | None
) -> FloatArray | None:
    cosines = problem.cosines
    if is_negligible(cosines, target):
        return None
    scale = target.sum()
    budget = _HISTORY_BUDGET * compute_length(cosines, target) / scale if live_direction else 0.0
    upper_bounds = problem.compute_multiplier_bounds(budget)
    products = cosines @ target / scale
    initial = live_direction.multipliers / scale if live_direction else np.zeros_like(target)
    for margin, ridge in _ATTEMPTS:
        linear = products - margin * problem.is_constraint
        multipliers: FloatArray = scale * solve_box_qp(
            cosines, linear, upper_bounds, ridge, initial
        )
        if verify_direction(cosines, problem.is_constraint, target + multipliers):
            return multipliers
    return None
