"""Train a task through a real local cluster with default settings, and compare it with one process.

    python benchmarks/fairness_cluster.py --cache /tmp/fairness --task wages --seeds 3000 3001
    python benchmarks/fairness_cluster.py --cache /tmp/fairness --task wabash
    python benchmarks/fairness_cluster.py --cache /tmp/fairness --task large --strategies fedavg

Every member uploads with its own client and credential. `min_updates` is set to each round's
attendance, so that the cluster aggregates the same members as the simulator.
"""

import argparse
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np
import torch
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

from layerfair import Evaluation
from layerfair.client import Client, Transport
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.simulation import SimulationResult
from layerfair.simulation.runner import generate_versions, measure_checkpoint, record_checkpoints
from layerfair.simulation.weights import get_tensor_slices
from layerfair.tensors.model_file import write_model

TIMEOUT_SECONDS = 600
THREAD_COUNT = 8
WARMUP_ROUND_COUNT = 25


class ClusterStrategy:
    """A simulator strategy that has the servers aggregate each round."""

    def __init__(self, federation, admin, clients):
        self._federation, self._admin, self._clients = federation, admin, clients
        self._model = clients[0].fetch_model(timeout=TIMEOUT_SECONDS)
        self._previous_indices = np.zeros(0, int)
        self.release_checkpoints = []

    def aggregate(self, updates):
        model, template = self._model, self._federation.initial_weights
        tensor_slices = get_tensor_slices(template).items()
        for index in updates.member_indices:
            self._compare_candidate(index, updates.round_number)
        patch = {"min_updates": len(updates.member_indices)}
        self._admin.request_json("PATCH", "/v1/admin/settings", body=patch, timeout=TIMEOUT_SECONDS)

        def submit_result(index, loss, accuracy, delta=None):
            evaluation = self._build_evaluation(index, loss, accuracy)
            if delta is None:
                self._clients[index].submit_evaluation(model, evaluation, TIMEOUT_SECONDS)
            else:
                tensors = {n: delta[part].reshape(template[n].shape) for n, part in tensor_slices}
                self._clients[index].submit_delta(model, tensors, evaluation, None, TIMEOUT_SECONDS)

        departed = np.setdiff1d(self._previous_indices, updates.member_indices)
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            if len(departed):
                figures = self._federation.evaluate_members(
                    model.weights, departed, updates.round_number, "validation"
                )
                list(executor.map(submit_result, departed, *figures))
            columns = updates.member_indices, updates.losses, updates.accuracies, updates.deltas
            list(executor.map(submit_result, *columns))
        self._previous_indices = updates.member_indices
        self._model = self._clients[0].fetch_model(model.version, TIMEOUT_SECONDS)
        if self._model.version != updates.round_number:
            sys.exit(f"round {updates.round_number} produced version {self._model.version}")
        print(f"version {self._model.version}", end="\r", file=sys.stderr)
        return self._model.weights

    def measure_release(self, round_number):
        deployed = self._clients[0].fetch_release(TIMEOUT_SECONDS) or self._model
        checkpoint = measure_checkpoint(self._federation, deployed.weights, round_number)
        self.release_checkpoints.append(checkpoint)

    def _compare_candidate(self, index, round_number):
        def evaluate_model(model):
            (loss,), (accuracy,) = self._federation.evaluate_members(
                model.weights, np.array([index]), round_number, "validation"
            )
            return self._build_evaluation(index, loss, accuracy)

        client = self._clients[index]
        if candidate := client.fetch_candidate(TIMEOUT_SECONDS):
            pair = [model and evaluate_model(model) for model in (candidate, candidate.release)]
            client.submit_candidate_evaluation(candidate, *pair, TIMEOUT_SECONDS)

    def _build_evaluation(self, index, loss, accuracy):
        whole_results = getattr(self._federation, "validation_results", {})
        row_count = self._federation.validation_row_counts[index]
        return whole_results.get(index) or Evaluation(loss, accuracy, row_count)


def train_on_cluster(task, seed, server_count):
    federation = create_federation(task, seed)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="layerfair-")))
        write_model(federation.initial_weights, directory / "initial.safetensors")
        cluster = stack.enter_context(
            LocalCluster.create(
                directory / "cluster",
                directory / "initial.safetensors",
                server_count,
                federation.member_ids,
                RoundSettings(
                    round_seconds=0.01, evaluation_timeout=TIMEOUT_SECONDS, retained_versions=8
                ),
                cpu_count=2,
            )
        )
        kits = [cluster.member_kits[member_id] for member_id in federation.member_ids]
        strategy = ClusterStrategy(
            federation,
            stack.enter_context(Transport(cluster.admin_kit)),
            [stack.enter_context(Client(kit)) for kit in kits],
        )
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


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cache", type=Path, required=True, help="directory of finished runs")
    parser.add_argument("--task", choices=TASKS, metavar="NAME", default="wages")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--seeds", nargs="+", type=int, default=[FIRST_REPORTED_SEED])
    parser.add_argument("--strategies", nargs="*", default=["fair"], help="run in one process")
    arguments = parser.parse_args()
    cache, name, seeds = arguments.cache, arguments.task, arguments.seeds
    cache.mkdir(parents=True, exist_ok=True)
    torch.set_num_threads(1)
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
