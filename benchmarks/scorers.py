"""Measures what a member's scorer gains over the release on the real tasks, on held-out test rows.

    python benchmarks/scorers.py --cache /tmp/scorers --seeds 3000 3001 3002

Each member refits on its training rows and calibrates on its validation rows, with the code of
`update_scorer`. journal/member-scorer.md has the results.
"""

import argparse
import math
from itertools import islice
from pathlib import Path

import numpy as np
import torch
from fairness_support.federation import compute_auc, split_members
from fairness_support.tables import load_table
from fairness_support.tasks import REAL_TASKS, create_federation

from layerfair.simulation.fair import AggregatorStrategy
from layerfair.simulation.runner import generate_versions
from layerfair.torch.labeled_rows import parse_rows
from layerfair.torch.scorer import fit_scorer

ALERT_RATE = 0.05
COLUMNS = ("worst 10%", "mean", "loss", "members 5 points lower")


def load_release(cache_directory, name, seed):
    """Return the last release of the task's training, which is cached."""
    if not (path := cache_directory / f"{name}_{seed}.pt").exists():
        federation = create_federation(REAL_TASKS[name], seed)
        strategy = AggregatorStrategy(federation)
        for _ in islice(generate_versions(federation, strategy), REAL_TASKS[name].round_count):
            pass
        torch.save([{k: torch.tensor(v) for k, v in strategy.deployed_weights.items()}], path)
    return torch.load(path)[-1]


def measure_probabilities(metric, probabilities, labels):
    loss = -np.log(probabilities[np.arange(len(labels)), labels] + 1e-12).mean()
    if metric == "auc":
        return compute_auc(labels, probabilities[:, 1]), loss
    return np.mean(probabilities.argmax(axis=1) == labels), loss


def measure_task(cache_directory, name, seed):
    """Return an array of (members, release or scorer, score or loss)."""
    task, weights = REAL_TASKS[name], load_release(cache_directory, name, seed)
    table = load_table(task.table_name)
    torch.manual_seed(seed)
    model = task.model.build_model(table).eval()
    assert not model.load_state_dict(weights, strict=False).unexpected_keys
    results = []
    for indexes in split_members(table, task, np.random.default_rng(seed)):
        training, validation, test = (
            parse_rows(split, (table.features[indexes[split]], table.labels[indexes[split]]))
            for split in ("training", "validation", "test")
        )
        module = fit_scorer(model, training, validation, task.metric, ALERT_RATE).module
        with torch.no_grad():
            before = torch.from_numpy(module.compute_outputs(test)[0]).double().softmax(dim=1)
            after = module(*test.inputs)[1]
        results.append(
            [measure_probabilities(task.metric, x.numpy(), test.labels) for x in (before, after)]
        )
    return np.array(results)


def summarize_members(results):
    """Return `COLUMNS` for the release and for the scorer."""
    scores = 100 * results[..., 0]
    worst = np.sort(scores, axis=0)[: math.ceil(len(scores) / 10)].mean(axis=0)
    lower_share = 100 * np.mean(scores < scores[:, :1] - 5, axis=0)
    return np.array([worst, scores.mean(axis=0), results[..., 1].mean(axis=0), lower_share])


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cache", type=Path, required=True)
    parser.add_argument("--seeds", type=int, nargs="+", default=[3000, 3001, 3002])
    parser.add_argument("--tasks", nargs="+", choices=REAL_TASKS, default=list(REAL_TASKS))
    arguments = parser.parse_args()
    arguments.cache.mkdir(parents=True, exist_ok=True)
    torch.set_num_threads(1)
    print(f"| Task | {' | '.join(COLUMNS)} |\n{'|---' * (len(COLUMNS) + 1)}|")
    for name in arguments.tasks:
        runs = np.array(
            [summarize_members(measure_task(arguments.cache, name, s)) for s in arguments.seeds]
        )
        gains = runs[..., 1] - runs[..., 0]
        errors = gains.std(axis=0) / math.sqrt(max(1, len(runs) - 1))
        (worst, mean, loss, lower), gain = runs.mean(axis=0), gains.mean(axis=0)
        print(
            f"| {name} | {worst[0]:.1f}, {gain[0]:+.1f} ± {errors[0]:.1f} "
            f"| {mean[0]:.1f}, {gain[1]:+.1f} ± {errors[1]:.1f} "
            f"| {loss[0]:.3f} to {loss[1]:.3f} | {lower[1]:.1f}% |",
            flush=True,
        )


if __name__ == "__main__":
    main()
