"""Measure how well releases are chosen. journal/release-decision.md explains the columns.

Example: python benchmarks/releases.py --seeds 3000 3001 -- demo wages-overfit demo-long/force
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import torch
from fairness_support.figures import print_table
from fairness_support.release_tasks import RELEASE_TASKS
from fairness_support.tasks import REPORTED_TASK_NAMES, SHIFT_TASKS, TASKS, create_federation
from threadpoolctl import threadpool_limits

from layerfair import Encodings, Evaluation
from layerfair.protocol.policy import DEFAULT_RELEASE_INTERVAL
from layerfair.simulation.fair import AggregatorStrategy
from layerfair.simulation.runner import generate_versions, summarize_accuracies

# A run continues until its last candidate is decided, and for longer after a shift.
DECISION_ROUND_COUNT = DEFAULT_RELEASE_INTERVAL
RECOVERY_ROUND_COUNT = 4 * DEFAULT_RELEASE_INTERVAL
CHECKPOINT_INTERVAL = 5
FIRST_LIAR_INDEX = 5
MEMBERS_PER_LIAR = 50
LIAR_TASK_NAMES = ("demo-long", "demo-overfit", "wabash-short", "wabash-adamw")
DEFAULT_NAMES = [
    *REPORTED_TASK_NAMES,
    *RELEASE_TASKS,
    *(name + lie for name in LIAR_TASK_NAMES for lie in ("", "/force", "/block")),
    *SHIFT_TASKS,
]


class LyingStrategy(AggregatorStrategy):
    """Members that train honestly, but report extreme scores of every candidate and release."""

    def __init__(self, federation, options, lie):
        super().__init__(federation, options)
        count = max(1, len(federation.member_ids) // MEMBERS_PER_LIAR)
        liar_ids = federation.member_ids[FIRST_LIAR_INDEX:][:count]
        # Their mean score places them among the worst-off members.
        best, worst = (
            dict.fromkeys(liar_ids, Evaluation(loss, accuracy, 10**9))
            for loss, accuracy in ((0, 1), (1000, 0))
        )
        self._candidate, self._release = (best, worst) if lie == "force" else (worst, best)

    def submit_pairs(self, candidate, release):
        super().submit_pairs(candidate | self._candidate, (release or {}) | self._release)


def get_task(name):
    return (TASKS | RELEASE_TASKS)[name.partition("/")[0]]


def run_task(name, seed):
    """Return scores by [checkpoint][latest version, release][half of the rows][mean, worst 10%]."""
    task, lie = get_task(name), name.partition("/")[2]
    extra_count = DECISION_ROUND_COUNT + RECOVERY_ROUND_COUNT * (name in SHIFT_TASKS)
    task = replace(task, round_count=task.round_count + extra_count)
    federation, options = create_federation(task, seed), vars(Encodings())
    strategy = AggregatorStrategy(federation, options)
    if lie in ("force", "block"):
        strategy = LyingStrategy(federation, options, lie)

    def measure_scores(weights, round_number, split):
        indices = np.arange(len(federation.member_ids))
        scores = federation.evaluate_members(weights, indices, round_number, split)[1]
        checkpoint = summarize_accuracies(federation, scores, round_number)
        return 100 * checkpoint.mean, 100 * checkpoint.worst_decile

    versions = generate_versions(federation, strategy)
    return [
        [
            [measure_scores(weights, round_number, split) for split in ("test-even", "test-odd")]
            for weights in (latest, strategy.deployed_weights)
        ]
        for round_number, latest in zip(range(1, task.round_count + 1), versions, strict=False)
        if round_number % CHECKPOINT_INTERVAL == 0
    ]


def load_or_run_task(output_directory, name, seed):
    path = output_directory / f"{name.replace('/', '+')}_{seed}.json"
    if not path.exists():
        torch.set_num_threads(1)
        with threadpool_limits(1), np.errstate(all="ignore"):
            path.write_text(json.dumps(run_task(name, seed)))
    return np.array(json.loads(path.read_text()))


def compute_largest_falls(curves):
    return (np.maximum.accumulate(curves) - curves).max(0)


def summarize_stable_runs(runs):
    """Return the falls of each seed and of the seeds' mean, the gaps, and the final scores."""
    first_index = DEFAULT_RELEASE_INTERVAL // CHECKPOINT_INTERVAL
    stop_index = -DECISION_ROUND_COUNT // CHECKPOINT_INTERVAL
    curves = runs[:, first_index:, 1].mean(2)
    gaps = [
        run[run[:stop_index, 0, half].argmax(0), 0, 1 - half, [0, 1]] - run[-1, 1, 1 - half]
        for run in runs
        for half in (0, 1)
    ]
    falls = np.mean(list(map(compute_largest_falls, curves)), 0)
    latest, release = runs[:, -1].mean((0, 2))
    return falls, compute_largest_falls(curves.mean(0)), np.mean(gaps, 0), release, latest


def summarize_shifted_runs(runs, shift_rounds):
    """Return how far the release is behind the latest version of two intervals earlier, at most."""
    latest, release = runs.mean((0, 3)).swapaxes(0, 1)
    delay = 2 * DEFAULT_RELEASE_INTERVAL // CHECKPOINT_INTERVAL
    indices = np.add.outer(np.array(shift_rounds) // CHECKPOINT_INTERVAL, np.arange(delay)).ravel()
    return [(latest[indices] - release[indices + delay]).max(0)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=DEFAULT_NAMES)
    parser.add_argument("--seeds", nargs="+", type=int, default=range(3000, 3005))
    parser.add_argument("--processes", type=int)
    parser.add_argument(
        "--output-directory",
        type=Path,
        default=Path("build/releases"),
        help="Runs that it already has are not repeated.",
    )
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    stable_rows, shifted_rows = [], []
    with ProcessPoolExecutor(arguments.processes) as executor:
        results = {
            name: executor.map(
                partial(load_or_run_task, arguments.output_directory, name), arguments.seeds
            )
            for name in dict.fromkeys(arguments.names)
        }
        for name, runs in results.items():
            if shift_rounds := getattr(get_task(name), "shift_rounds", ()):
                rows, pairs = (
                    shifted_rows,
                    summarize_shifted_runs(np.array(list(runs)), shift_rounds),
                )
            else:
                rows, pairs = stable_rows, summarize_stable_runs(np.array(list(runs)))
            rows.append([f"`{name}`", *(f"{mean:.1f} / {worst:.1f}" for mean, worst in pairs)])
    titles = ["Task", "Largest fall", "Of the mean curve", "Below the best", "Release", "Latest"]
    print_table(titles, stable_rows)
    print_table(["Task", "Behind after two intervals"], shifted_rows)


if __name__ == "__main__":
    main()
