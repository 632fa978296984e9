"""Time the layer solves of one round, and compare QP solvers on the same problems.

    python benchmarks/solvers.py --live 400 --absent 200
    python benchmarks/solvers.py --compare

Every timed direction is verified against its float32 updates in float64.
"""

import argparse
import time
from unittest.mock import patch

import daqp
import numpy as np
from scipy.linalg import cholesky, solve_triangular
from scipy.optimize import lsq_linear, nnls

from layerfair import aggregation
from layerfair.aggregation.records import GuardState, HistoryState, MemberLoss, StoredUpdate
from layerfair.aggregation.solvers import box_qp
from layerfair.in_process.threads import open_thread_pool

WORKLOADS = ("clustered", "decaying", "opposed", "rank-deficient")
DISTINCT_LAYER_COUNT = 4


def generate_rows(workload, row_count, generator):
    size = 4 * row_count
    noise = generator.standard_normal((row_count, size), np.float32)
    signs = np.where(generator.random((row_count, 1)) < 0.7, 1, -1).astype(np.float32)
    signal = generator.standard_normal(size, np.float32)
    if workload == "clustered":
        centers = generator.standard_normal((7, size), np.float32) + 0.3 * signal
        return centers[generator.integers(0, 7, row_count)] + noise
    if workload == "opposed":
        return signs * signal + noise
    if workload == "decaying":  # Real gradients have a quickly decaying spectrum.
        return (noise + 0.2 * signal) / np.arange(1, size + 1, dtype=np.float32)
    noise[:, row_count * 2 // 5 :] = 0
    return noise + 0.1 * signal * (noise != 0)


def create_plan(strategy, live_count, absent_count, generator):
    absent_ids = [f"absent-{index}" for index in range(absent_count)]
    state = aggregation.AggregatorState(
        version=1,
        guard=GuardState(last_good_version=1),
        losses=dict.fromkeys(absent_ids, MemberLoss(0.5, 0.5, 0)),
        history=HistoryState(dict.fromkeys(absent_ids, StoredUpdate(0))),
    )
    updates = tuple(
        aggregation.UpdateSummary(f"live-{index}", generator.uniform(0.3, 0.7), 100, 1)
        for index in range(live_count)
    )
    settings = aggregation.AggregationSettings(strategy=strategy)
    return aggregation.plan_round(settings, state, aggregation.RoundInputs(updates))


def time_layer_solves(arguments, strategy, workload):
    """Return (seconds of each repeat, mean core-seconds, statuses)."""
    generator = np.random.default_rng(0)
    plan = create_plan(strategy, arguments.live, arguments.absent, generator)
    row_count = len(plan.rows)
    blocks = [generate_rows(workload, row_count, generator) for _ in range(DISTINCT_LAYER_COUNT)]
    layer = aggregation.LayerShape("layer", blocks[0].shape[1])
    durations = []
    with open_thread_pool(arguments.threads) as map_tasks:
        grams = list(map_tasks(lambda block: (block @ block.T).astype(np.float64), blocks))
        summary = aggregation.summarize_layers([layer] * len(grams), grams)
        assessment = aggregation.assess_round(plan, summary)

        def solve_layer(index):
            gram = grams[index % len(grams)]
            partition = aggregation.PartitionGrams.from_exact([0], [layer], [gram])
            return aggregation.solve_layers(plan, assessment, partition)[0]

        start_cpu_time = time.process_time()
        for _ in range(arguments.repeats):
            start_time = time.perf_counter()
            solutions = list(map_tasks(solve_layer, range(arguments.layers)))
            durations.append(time.perf_counter() - start_time)
        cpu_seconds = (time.process_time() - start_cpu_time) / arguments.repeats
    is_constraint = [
        row.kind == "live" and row.member_id not in assessment.outlier_member_ids
        for row in plan.rows
    ]
    for index, solution in enumerate(solutions):
        block = blocks[index % len(blocks)]
        direction = aggregation.combine_rows(solution.coefficients, block).astype(np.float64)
        rows = block[is_constraint].astype(np.float64)
        limits = -1e-6 * np.linalg.norm(rows, axis=1) * np.linalg.norm(direction)
        if not (rows @ direction >= limits).all():
            raise SystemExit(f"{strategy}, {workload}: layer {index} conflicts with a live update")
    return durations, cpu_seconds, sorted({solution.report.status for solution in solutions})


def solve_with_daqp(hessian, linear, upper_bounds):
    count = len(linear)
    bounds = np.minimum(upper_bounds, 1e30), np.zeros(count)
    return daqp.solve(hessian, linear, np.zeros((0, count)), *bounds, primal_tol=1e-10)[0]


def solve_with_scipy(hessian, linear, upper_bounds):
    factor = cholesky(hessian)
    target = -solve_triangular(factor, linear, trans="T")
    if np.isinf(upper_bounds).all():
        return nnls(factor, target)[0]
    return lsq_linear(factor, target, (0, upper_bounds), method="bvls").x


def adapt_library(solve):
    def solve_problem(problem, initial):
        mask, values = problem.upper_bounds > 0, np.zeros_like(initial)
        bounds = problem.upper_bounds[mask]
        solution = solve(problem.extract_hessian(mask), problem.linear[mask], bounds)
        values[mask] = np.clip(solution, 0, bounds)
        return box_qp.BoxSolution(values, is_optimal=True)

    return solve_problem


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--live", type=int, default=400)
    parser.add_argument("--absent", type=int, default=200)
    parser.add_argument("--layers", type=int, default=40)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--compare", action="store_true", help="also time the other solvers")
    arguments = parser.parse_args()
    solvers = {"default": box_qp.solve_box_qp}
    if arguments.compare:
        solvers["daqp on working sets"] = box_qp.solve_by_working_sets
        solvers["daqp"] = adapt_library(solve_with_daqp)
        solvers["scipy"] = adapt_library(solve_with_scipy)
    for strategy in ("projected", "min-norm"):
        module = f"layerfair.aggregation.solvers.{strategy.replace('-', '_')}"
        for workload in WORKLOADS:
            for name, solve in solvers.items():
                with patch(f"{module}.solve_box_qp", solve):
                    durations, cpu_seconds, statuses = time_layer_solves(
                        arguments, strategy, workload
                    )
                print(
                    f"{strategy:10}{workload:16}{name:22}"
                    f"{min(durations):7.3f} to {max(durations):7.3f} s"
                    f"{cpu_seconds:8.2f} core-seconds  {', '.join(statuses)}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
