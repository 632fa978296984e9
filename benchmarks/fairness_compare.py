"""Compare strategies or settings on paired seeds. Differences are from the first strategy.

    python benchmarks/fairness_compare.py --cache /tmp/fairness --tasks wages flights \\
        --strategies uniform fedavg fair fair:priority_exponent=1 --seeds 0 1 2

Tune with seeds below 1000 and without the held-out tasks: fairness.py reports the others.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from fairness_support.figures import compute_drawdowns, format_estimate, get_finals, print_table
from fairness_support.runs import run_all
from fairness_support.tasks import TASKS


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cache", type=Path, required=True, help="directory of finished runs")
    parser.add_argument("--tasks", nargs="+", choices=TASKS, required=True)
    parser.add_argument("--strategies", nargs="+", default=["fedavg", "uniform", "pooled", "fair"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[0, 1, 2])
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    arguments.cache.mkdir(parents=True, exist_ok=True)
    keys = [(name, label) for name in arguments.tasks for label in arguments.strategies]
    with ProcessPoolExecutor(arguments.processes) as executor:
        runs = run_all(executor, arguments.cache, keys, arguments.seeds)
    rows = []
    for (task_name, label), results in runs.items():
        cells = [task_name, label]
        for name in ("worst_decile", "mean", "largest_mean"):
            values = get_finals(results, name)
            reference = get_finals(runs[task_name, arguments.strategies[0]], name)
            cells.append(f"{values.mean():.1f} ({format_estimate(values - reference, '+')})")
        named_count = sum(len(result.outlier_member_ids) for result in results)
        rows.append([*cells, compute_drawdowns(results).max(), named_count])
    print_table(
        ["Task", "Strategy", "Worst 10%", "Mean", "Five largest", "Largest fall", "Outliers"], rows
    )


if __name__ == "__main__":
    main()
