"""Measures what a member's scorer gains over the release and its own model, on real test rows.

    python benchmarks/scorers.py --cache /tmp/scorers --seeds 4100 4101 4102

Each member refits on its training rows and calibrates on its validation rows, with the code of
`update_scorer`. journal/member-scorer.md has the results.
"""

import argparse
import copy
import math
from itertools import islice
from pathlib import Path

import numpy as np
import torch
from fairness_support.federation import compute_auc, compute_losses, split_members
from fairness_support.tables import load_table
from fairness_support.tasks import REAL_TASKS, create_federation

from layerfair.simulation.fair import AggregatorStrategy
from layerfair.simulation.runner import generate_versions
from layerfair.torch.labeled_rows import parse_rows
from layerfair.torch.scorer import fit_scorer

ALERT_RATE = 0.05
COLUMNS = ("worst 10%", "mean", "loss", "members 5 points lower")
LOCAL_COLUMNS = ("worst 10% alone", "mean alone")
# The step counts at which a member's own model is validated.
LOCAL_CHECKPOINTS = {round(4 * 2 ** (index / 2)) for index in range(21)}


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


def iterate_members(task, seed):
    """Yield each member's training, validation and test rows."""
    table = load_table(task.table_name)
    for indexes in split_members(table, task, np.random.default_rng(seed)):
        yield [
            parse_rows(split, (table.features[indexes[split]], table.labels[indexes[split]]))
            for split in ("training", "validation", "test")
        ]


def train_local_model(task, initial_model, training, validation):
    """Return the checkpoint with the lowest validation loss, with the pooled baseline's AdamW.

    Training ends at four times that checkpoint's step count, and after at least 128 steps.
    """
    model, labels = copy.deepcopy(initial_model), torch.from_numpy(training.labels)
    parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer = torch.optim.AdamW(parameters, task.pooled_learning_rate, fused=True)
    weight = 1 / labels.float().mean() - 1 if task.metric == "auc" else None
    best_loss, best_step, best_model = math.inf, 0, None
    for step in range(1, max(LOCAL_CHECKPOINTS) + 1):
        rows = torch.randperm(len(labels))[: task.batch_size]
        optimizer.zero_grad()
        logits = model.train()(training.inputs[0][rows])
        compute_losses(logits, labels[rows], weight).mean().backward()
        optimizer.step()
        if step in LOCAL_CHECKPOINTS:
            with torch.no_grad():
                logits = model.eval()(*validation.inputs)
            loss = float(compute_losses(logits, torch.from_numpy(validation.labels), weight).mean())
            if loss < best_loss:
                best_loss, best_step, best_model = loss, step, copy.deepcopy(model)
            if step >= max(128, 4 * best_step):
                break
    return best_model


def load_local_results(cache_directory, name, seed):
    """Return (members, score or loss) of the members' own calibrated models. It is cached."""
    if not (path := cache_directory / f"{name}_{seed}_local.npy").exists():
        task, results = REAL_TASKS[name], []
        torch.manual_seed(seed)
        initial_model = task.model.build_model(load_table(task.table_name))
        for training, validation, test in iterate_members(task, seed):
            model = train_local_model(task, initial_model, training, validation)
            module = fit_scorer(model, training, validation, task.metric, ALERT_RATE, False).module
            with torch.no_grad():
                probabilities = module(*test.inputs)[1].numpy()
            results.append(measure_probabilities(task.metric, probabilities, test.labels))
        np.save(path, results)
    return np.load(path)


def measure_task(cache_directory, name, seed):
    """Return an array of (members, release or scorer or own model, score or loss)."""
    task, weights = REAL_TASKS[name], load_release(cache_directory, name, seed)
    torch.manual_seed(seed)
    model = task.model.build_model(load_table(task.table_name)).eval()
    assert not model.load_state_dict(weights, strict=False).unexpected_keys
    results = []
    for training, validation, test in iterate_members(task, seed):
        module = fit_scorer(model, training, validation, task.metric, ALERT_RATE).module
        with torch.no_grad():
            before = torch.from_numpy(module.compute_outputs(test)[0]).double().softmax(dim=1)
            after = module(*test.inputs)[1]
        results.append(
            [measure_probabilities(task.metric, x.numpy(), test.labels) for x in (before, after)]
        )
    return np.concatenate([results, load_local_results(cache_directory, name, seed)[:, None]], 1)


def summarize_members(results):
    """Return `COLUMNS` for the release, the scorer and the members' own models."""
    scores = 100 * results[..., 0]
    worst = np.sort(scores, axis=0)[: math.ceil(len(scores) / 10)].mean(axis=0)
    lower_share = 100 * np.mean(scores < scores[:, :1] - 5, axis=0)
    return np.array([worst, scores.mean(axis=0), results[..., 1].mean(axis=0), lower_share])


def format_gain(other_scores, scores):
    """Return the other mean over the seeds, and the gain over it with its standard error."""
    gains = scores - other_scores
    error = gains.std() / math.sqrt(max(1, len(gains) - 1))
    return f"{other_scores.mean():.1f}, {gains.mean():+.1f} ± {error:.1f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cache", type=Path, required=True)
    parser.add_argument("--seeds", type=int, nargs="+", default=[4100, 4101, 4102])
    parser.add_argument("--tasks", nargs="+", choices=REAL_TASKS, default=list(REAL_TASKS))
    arguments = parser.parse_args()
    arguments.cache.mkdir(parents=True, exist_ok=True)
    torch.set_num_threads(1)
    headers = ("Task", *COLUMNS, *LOCAL_COLUMNS)
    print(f"| {' | '.join(headers)} |\n{'|---' * len(headers)}|")
    for name in arguments.tasks:
        runs = np.array(
            [summarize_members(measure_task(arguments.cache, name, s)) for s in arguments.seeds]
        )
        worst, mean, loss, lower = runs.transpose(1, 2, 0)
        print(
            f"| {name} | {format_gain(worst[0], worst[1])} | {format_gain(mean[0], mean[1])} "
            f"| {loss[0].mean():.3f} to {loss[1].mean():.3f} | {lower[1].mean():.1f}% "
            f"| {format_gain(worst[2], worst[1])} | {format_gain(mean[2], mean[1])} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
