"""The box-constrained quadratic program that both strategies reduce to.

Block principal pivoting (Judice and Pires, 1994) solves a typical problem with about ten linear
systems over the free variables. It can cycle on a rank-deficient one, which then goes to DAQP
(Arnstrom et al., 2022) on a growing working set. Measurements: journal/qp-solver.md.
"""

from dataclasses import dataclass

import numpy as np

from layerfair.aggregation.packed_matrix import PackedMatrix, SymmetricMatrix
from layerfair.aggregation.records import BoolArray, FloatArray
from layerfair.aggregation.solvers.subsystems import SubsystemSolver, extract_submatrix

_GRADIENT_TOLERANCE = 1e-8
# Copying more of the Hessian's rows takes longer than reading all of them.
_MAX_GATHERED_FRACTION = 0.15
_MAX_PIVOT_ITERATIONS = 30
# Pivoting stops after this many iterations without a new minimum of the violation count.
_MAX_STALLED_ITERATIONS = 4
# Thousands of variables may violate at first, while tens are free at the optimum. An iteration
# releases the most violating ones: this many, or as many as are free.
_MIN_RELEASE_COUNT = 128
# The bounds of a warm start's problem may have been slightly lower.
_NEAR_BOUND_FRACTION = 0.97
_MAX_WORKING_SETS = 16
_MIN_WORKING_SET_GROWTH = 32
# DAQP takes about a second at this size, and minutes at 5,000.
_MAX_WORKING_SET_SIZE = 1024
# Pivoting over more variables than the rank cycles, at a cubic cost. Up to this rank, working
# sets have room for the solution, so they take over once more than this many variables are free.
_MAX_LOW_RANK = _MAX_WORKING_SET_SIZE // 2
_DAQP_ITERATIONS_PER_VARIABLE = 5
_DAQP_INFINITY = 1e30


@dataclass(frozen=True)
class BoxProblem:
    """Minimize x (hessian + ridge I) x / 2 + linear x over 0 <= x <= upper_bounds."""

    hessian: SymmetricMatrix
    linear: FloatArray
    upper_bounds: FloatArray
    ridge: float
    # An objective below this proves that the caller's constraints are infeasible, or as good as.
    objective_floor: float = -np.inf
    max_rank: float = np.inf

    def multiply_hessian(self, values: FloatArray) -> FloatArray:
        (rows,) = values.nonzero()
        is_packed = isinstance(self.hessian, PackedMatrix)
        if len(rows) > (0 if is_packed else _MAX_GATHERED_FRACTION * len(values)):
            return self.hessian @ values
        return values[rows] @ self.hessian[rows]

    def compute_gradient(self, values: FloatArray) -> FloatArray:
        return self.multiply_hessian(values) + self.ridge * values + self.linear

    def is_ray_below_floor(self, values: FloatArray) -> bool:
        """Return whether some positive multiple of `values` has an objective below the floor."""
        slope = values @ self.linear
        curvature = values @ self.compute_gradient(values) - slope
        return bool(slope < 0 and slope**2 > -2 * self.objective_floor * curvature)

    def extract_hessian(self, mask: BoolArray) -> FloatArray:
        return extract_submatrix(self.hessian, mask, self.ridge)


@dataclass(frozen=True)
class BoxSolution:
    """`values` is within the bounds, whether or not it is optimal."""

    values: FloatArray
    is_optimal: bool = False
    is_below_floor: bool = False


def solve_box_qp(problem: BoxProblem, initial: FloatArray) -> BoxSolution:
    """Solve in a bounded number of iterations, starting from the active set of `initial`."""
    solution = solve_by_pivoting(problem, initial)
    return solution if solution.is_optimal else solve_by_working_sets(problem, initial)


def solve_by_pivoting(problem: BoxProblem, initial: FloatArray) -> BoxSolution:
    """Solve for the free variables, then move every violating variable on or off its bound."""
    upper_bounds = problem.upper_bounds
    is_variable = upper_bounds > 0
    is_at_upper = is_variable & (initial >= _NEAR_BOUND_FRACTION * upper_bounds)
    is_free = is_variable & (initial > 0) & ~is_at_upper
    fewest_violations, stalled_count = len(initial) + 1, 0
    solver = SubsystemSolver(problem.hessian, problem.ridge)
    for _ in range(_MAX_PIVOT_ITERATIONS):
        if problem.max_rank <= _MAX_LOW_RANK < is_free.sum():
            break
        values = np.where(is_at_upper, upper_bounds, 0.0)
        gradient = problem.linear + problem.multiply_hessian(values)
        try:
            values[is_free] = solver.solve_subsystem(is_free, -gradient)
        except np.linalg.LinAlgError:
            break
        gradient += problem.multiply_hessian(values * is_free) + problem.ridge * values
        descent = np.where(is_at_upper, gradient, -gradient)
        is_released = is_variable & ~is_free & (descent > _GRADIENT_TOLERANCE)
        is_below, is_above = ~(values >= 0), values > upper_bounds
        violation_count = np.count_nonzero(is_released | is_below | is_above)
        if violation_count == 0:
            objective = values @ (gradient + problem.linear) / 2
            return BoxSolution(values, True, bool(objective < problem.objective_floor))
        released = np.flatnonzero(is_released)
        release_count = max(_MIN_RELEASE_COUNT, int(is_free.sum()))
        if len(released) > release_count:
            is_released[released[np.argsort(descent[released])[:-release_count]]] = False
        elif violation_count < fewest_violations:
            fewest_violations, stalled_count = int(violation_count), 0
        elif (stalled_count := stalled_count + 1) > _MAX_STALLED_ITERATIONS:
            break
        is_free = (is_free & ~is_below & ~is_above) | is_released
        is_at_upper = (is_at_upper & ~is_released) | is_above
    return BoxSolution(np.zeros_like(initial))


def solve_by_working_sets(problem: BoxProblem, initial: FloatArray) -> BoxSolution:
    """Solve exactly over the positive and the most violating variables until none violates."""
    import daqp  # Most processes never need it.

    values = np.minimum(initial, problem.upper_bounds)
    is_selected = values > 0
    for iteration in range(_MAX_WORKING_SETS):
        gradient = problem.compute_gradient(values)
        if values @ (gradient + problem.linear) / 2 < problem.objective_floor:
            return BoxSolution(values, is_below_floor=True)
        descent = np.where(values > 0, gradient, -gradient)  # Unselected values are at a bound.
        descent *= (problem.upper_bounds > 0) & ~is_selected
        violating = np.flatnonzero(descent > _GRADIENT_TOLERANCE)
        if not len(violating) and (iteration or not is_selected.any()):
            return BoxSolution(values, is_optimal=True)
        growth = max(_MIN_WORKING_SET_GROWTH, int(is_selected.sum()) // 2)
        if is_selected.sum() + min(growth, len(violating)) > _MAX_WORKING_SET_SIZE:
            is_selected = (values > 0) & (values < problem.upper_bounds)
            if (growth := min(growth, _MAX_WORKING_SET_SIZE - int(is_selected.sum()))) <= 0:
                break
        is_selected[violating[np.argsort(-descent[violating])[:growth]]] = True
        upper_bounds = problem.upper_bounds[is_selected]
        count = len(upper_bounds)
        selected_values, _, exit_flag, _ = daqp.solve(
            problem.extract_hessian(is_selected),
            problem.compute_gradient(values * ~is_selected)[is_selected],
            np.zeros((0, count)),
            np.minimum(upper_bounds, _DAQP_INFINITY),
            np.zeros(count),
            primal_tol=1e-10,
            iter_limit=100 + _DAQP_ITERATIONS_PER_VARIABLE * count,
        )
        if exit_flag <= 0 or not np.isfinite(selected_values).all():
            break
        values[is_selected] = np.clip(selected_values, 0, upper_bounds)
    return BoxSolution(values)
