"""Each strategy and the QP solver, against independent float64 solutions."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.optimize import nnls
from support.aggregation import RoundRunner, compute_cosines, generate_matrix

from layerfair.aggregation.solvers import subsystems
from layerfair.aggregation.solvers.box_qp import (
    BoxProblem,
    solve_box_qp,
    solve_by_pivoting,
    solve_by_working_sets,
)
from layerfair.aggregation.solvers.subsystems import SubsystemSolver


def normalize_rows(rows):
    return rows / np.linalg.norm(rows, axis=-1, keepdims=True)


def find_min_norm_point(rows):
    weights, _ = nnls(np.vstack([rows.T, np.ones(len(rows))]), [0] * rows.shape[1] + [1])
    return weights @ rows / weights.sum()


def create_box_problem(row_count, rank, seed):
    generator = np.random.default_rng(seed)
    rows = normalize_rows(generator.standard_normal((row_count, rank)) + 0.3)
    return BoxProblem(
        hessian=rows @ rows.T,
        linear=rows @ generator.standard_normal(rank),
        upper_bounds=generator.choice([np.inf, 0.05, 0.0], row_count, p=[0.6, 0.3, 0.1]),
        ridge=1e-6,
    )


def check_kkt_conditions(problem, solution):
    values = solution.values
    gradient = problem.hessian @ values + problem.ridge * values + problem.linear
    assert solution.is_optimal
    assert values.any()
    np.testing.assert_allclose(
        values, np.clip(values - gradient, 0, problem.upper_bounds), atol=1e-6
    )


@pytest.mark.parametrize("solve", [solve_by_pivoting, solve_by_working_sets])
@pytest.mark.parametrize("is_warm", [False, True])
def test_each_solver_meets_the_kkt_conditions(solve, is_warm):
    problem = create_box_problem(200, 500, seed=0)
    initial = np.random.default_rng(0).choice([0, 0.01, 1], 200) * is_warm
    check_kkt_conditions(problem, solve(problem, initial))


@pytest.mark.parametrize(("row_count", "rank"), [(30, 3), (200, 20), (600, 100), (600, 900)])
@pytest.mark.parametrize("seed", range(3))
def test_solver_meets_the_kkt_conditions_at_any_rank(row_count, rank, seed):
    problem = create_box_problem(row_count, rank, seed)
    check_kkt_conditions(problem, solve_box_qp(problem, np.zeros(row_count)))


def test_pivoting_reuses_the_factor_of_a_large_system(monkeypatch):
    sizes, extract_submatrix = [], subsystems.extract_submatrix

    def record_size(matrix, mask, ridge):
        sizes.append(mask.sum())
        return extract_submatrix(matrix, mask, ridge)

    monkeypatch.setattr(subsystems, "extract_submatrix", record_size)
    problem = create_box_problem(1500, 3000, seed=0)
    problem.linear[:] = np.random.default_rng(0).normal(-1, 0.03, 1500)
    check_kkt_conditions(problem, solution := solve_by_pivoting(problem, np.zeros(1500)))
    sizes.clear()
    initial = np.concatenate([1e-3 * (solution.values[:5] == 0), solution.values[5:]])
    check_kkt_conditions(problem, solve_by_pivoting(problem, initial))
    assert sizes[0] >= subsystems._MIN_FACTORED_SIZE > max(sizes[1:]) > 0


def test_working_set_needs_room_only_for_the_free_variables(monkeypatch):
    constant = "layerfair.aggregation.solvers.box_qp._MAX_WORKING_SET_SIZE"
    problem, initial = create_box_problem(200, 500, seed=0), np.zeros(200)
    problem.linear[:100], problem.upper_bounds[:100] = -10, 0.01
    values = solve_box_qp(problem, initial).values
    free_count = np.count_nonzero((values > 0) & (values < problem.upper_bounds))
    assert np.count_nonzero(values) > free_count + 20
    monkeypatch.setattr(constant, free_count + 20)
    check_kkt_conditions(problem, solve_by_working_sets(problem, initial))
    monkeypatch.setattr(constant, free_count - 1)
    assert not solve_by_working_sets(problem, initial).is_optimal


@pytest.mark.parametrize("solve", [solve_by_pivoting, solve_by_working_sets])
def test_solver_reports_infeasible_margins(solve):
    hessian = np.array([[1.0, -1.0], [-1.0, 1.0]])
    problem = BoxProblem(hessian, -np.ones(2), np.full(2, np.inf), 1e-6, objective_floor=-1e3)
    assert solve(problem, np.zeros(2)).is_below_floor


@pytest.mark.parametrize("seed", range(3))
def test_projected_direction_is_the_nearest_point_of_the_cone(seed):
    deltas = generate_matrix("clustered", 30, 200, np.random.default_rng(seed)).astype(np.float64)
    record = RoundRunner([200]).run_round(deltas)
    priorities = np.array(record.assessment.priorities)
    target = priorities * record.assessment.norm_scales @ deltas / priorities.sum()
    multipliers, _ = nnls(deltas.T, -target)
    expected = target + multipliers @ deltas
    assert record.outcome.layers[0].conflict_count == (deltas @ target < 0).sum() > 0
    assert np.linalg.norm(record.direction - expected) < 2e-3 * np.linalg.norm(expected)


def test_projected_drops_momentum_that_opposes_every_update():
    runner = RoundRunner([2], momentum=0.9)
    runner.run_round([[1.0, 2.0]])
    record = runner.run_round([[-1.0, -2.0]])
    np.testing.assert_allclose(record.direction, [-1, -2], rtol=1e-5)


@pytest.mark.parametrize("has_equal_losses", [True, False])
def test_min_norm_direction_is_the_rescaled_min_norm_point(has_equal_losses):
    generator = np.random.default_rng(3)
    deltas = generate_matrix("clustered", 30, 200, generator).astype(np.float64)
    losses = np.ones(30) if has_equal_losses else generator.uniform(0.5, 1, 30)
    record = RoundRunner([200], strategy="min-norm").run_round(deltas, losses)
    rows = deltas = deltas * np.array(record.assessment.norm_scales)[:, None]
    if not has_equal_losses:
        rows = np.vstack([deltas, (losses * losses.sum() / (losses @ losses) - 1) @ deltas])
    expected = find_min_norm_point(normalize_rows(rows))
    assert compute_cosines([expected], record.direction)[0] > 1 - 1e-6
    mean_norm = np.linalg.norm(deltas.mean(axis=0))
    assert np.linalg.norm(record.direction) == pytest.approx(mean_norm, rel=1e-4)


def test_low_rank_problem_is_solved_without_systems_over_most_rows(monkeypatch):
    problem = create_box_problem(1500, 100, seed=0)
    problem = replace(problem, upper_bounds=np.full(1500, np.inf), max_rank=100)
    sizes, solve_subsystem = [], SubsystemSolver.solve_subsystem

    def record_size(solver, mask, right_side):
        sizes.append(mask.sum())
        return solve_subsystem(solver, mask, right_side)

    monkeypatch.setattr(SubsystemSolver, "solve_subsystem", record_size)
    check_kkt_conditions(
        problem, solve_box_qp(problem, np.full(1500, 1e-3) * (np.arange(1500) < 600))
    )
    assert max(sizes, default=0) <= 512
