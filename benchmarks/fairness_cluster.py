"""Train a task through a real local cluster with default settings, and compare it with one process.

    python benchmarks/fairness_cluster.py --cache /tmp/fairness --task wages --seeds 3000 3001
    python benchmarks/fairness_cluster.py --cache /tmp/fairness --task wabash
    python benchmarks/fairness_cluster.py --cache /tmp/fairness --task large --strategies fedavg
    python benchmarks/fairness_cluster.py --task drift-430 --seeds 13000

Every member uploads with its own client and credential. `min_updates` is set to each round's
attendance, so that the cluster aggregates the same members as the simulator.

In a task of absence.py, the coordinator computes the stand-in updates from the model's program, and
is killed halfway through the absence. Members wait for each stand-in, as a long round would.
"""

import argparse
from functools import partial
from pathlib import Path

import numpy as np
import torch
from absence_support import cluster as absence_cluster
from absence_support.runs import run_task
from absence_support.tasks import TASKS as ABSENCE_TASKS
from fairness_support.cluster import ClusterStrategy, open_cluster
from fairness_support.figures import format_estimate, get_finals, get_releases, print_table
from fairness_support.runs import (
    FIRST_REPORTED_SEED,
    POLICY_SOURCE,
    RESULT_ADAPTER,
    get_cache_path,
    get_task_interval,
    load_or_compute,
    run_cached,
)
from fairness_support.tasks import TASKS, create_federation
from threadpoolctl import threadpool_limits

from layerfair.simulation import SimulationResult
from layerfair.simulation.runner import generate_versions, record_checkpoints
from layerfair.tensors.model_file import write_model

WARMUP_ROUND_COUNT = 25


def train_on_cluster(task, seed, server_count):
    federation = create_federation(task, seed)
    write_initial_model = partial(write_model, federation.initial_weights)
    with open_cluster(federation, write_initial_model, server_count) as (_, admin, clients):
        strategy = ClusterStrategy(federation, admin, clients)
        versions = generate_versions(federation, strategy)
        interval = get_task_interval(task)
        checkpoints = record_checkpoints(
            federation, versions, task.round_count, interval, None, strategy.measure_release
        )
        return SimulationResult(
            tuple(checkpoints), release_checkpoints=tuple(strategy.release_checkpoints)
        )


def train_on_cluster_cached(cache_directory, task_name, seed, server_count):
    label = f"cluster-{server_count}"
    path = get_cache_path(cache_directory, task_name, label, seed, POLICY_SOURCE)
    train = partial(train_on_cluster, TASKS[task_name], seed, server_count)
    return load_or_compute(path, RESULT_ADAPTER, train)


def format_row(label, results):
    names = ("worst_decile", "mean", "largest_mean")
    lowest_means = [
        min(
            (
                point.mean
                for point in result.checkpoints
                if point.round_number >= WARMUP_ROUND_COUNT
            ),
            default=np.nan,
        )
        for result in results
    ]
    return [
        label,
        *(format_estimate(get_releases(results, name)) for name in names),
        format_estimate(get_finals(results)),
        ", ".join(f"{100 * value:.1f}" for value in lowest_means),
    ]


def compare_absence_task(task, seeds, server_count, labels):
    results = {"cluster": [absence_cluster.run_task(task, seed, server_count) for seed in seeds]}
    results |= {label: [run_task(task, label, seed) for seed in seeds] for label in labels}
    names = list(results["cluster"][0])
    rows = [
        [
            label,
            *(
                ", ".join(f"{run[name]:.1f}" if name in run else "-" for run in runs)
                for name in names
            ),
        ]
        for label, runs in results.items()
    ]
    print_table(["By seed", *names], rows)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cache", type=Path, help="directory of finished runs")
    parser.add_argument("--task", choices=TASKS | ABSENCE_TASKS, metavar="NAME", default="wages")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--seeds", nargs="+", type=int, default=[FIRST_REPORTED_SEED])
    parser.add_argument("--strategies", nargs="*", default=["fair"], help="run in one process")
    arguments = parser.parse_args()
    cache, name, seeds = arguments.cache, arguments.task, arguments.seeds
    torch.set_num_threads(1)
    if name not in TASKS:
        compare_absence_task(ABSENCE_TASKS[name], seeds, arguments.servers, arguments.strategies)
        return
    if cache is None:
        parser.error(f"--task {name} needs --cache")
    cache.mkdir(parents=True, exist_ok=True)
    with threadpool_limits(1):
        results = [train_on_cluster_cached(cache, name, seed, arguments.servers) for seed in seeds]
    rows = [format_row("cluster", results)]
    for label in arguments.strategies:
        rows.append(format_row(label, [run_cached(cache, name, label, seed) for seed in seeds]))
    lowest_header = f"Lowest mean from round {WARMUP_ROUND_COUNT}, by seed"
    headers = ["Release: worst 10%", "Mean", "Five largest", "Latest: worst 10%", lowest_header]
    print_table([arguments.task, *headers], rows)


if __name__ == "__main__":
    main()
