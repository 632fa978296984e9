"""Scores every member on the deployed model throughout a run, and summarizes those scores."""

import math
from itertools import count, islice

import numpy as np
from threadpoolctl import threadpool_limits

from absence_support.tasks import AbsenceFederation
from layerfair.protocol.encodings import DEFAULT_STEP_ENCODING, DEFAULT_UPLOAD_ENCODING
from layerfair.simulation.baselines import BaselineStrategy
from layerfair.simulation.comparison import parse_label
from layerfair.simulation.fair import AggregatorStrategy
from layerfair.simulation.pooled import PooledTrainer
from layerfair.simulation.runner import generate_versions
from layerfair.simulation.weights import flatten_weights

CHECKPOINT_INTERVAL = 10
DEFAULT_ENCODINGS = {
    "upload_dtype": DEFAULT_UPLOAD_ENCODING,
    "step_encoding": DEFAULT_STEP_ENCODING,
}


def score_members(federation, weights, round_number):
    """Return each member's test accuracy in percent, balanced if the positive class is rare."""
    dataset, network = federation.dataset, federation.network
    labels = dataset.test_labels[np.searchsorted(federation.scenario.shift_rounds, round_number)]
    logits = network.compute_logits(
        flatten_weights(weights, federation.initial_weights),
        dataset.test_features.reshape(labels.size, -1),
    )
    is_correct = network.predict_labels(logits).reshape(labels.shape) == labels
    if network.positive_weight == 1:
        return 100 * is_correct.mean(axis=1)
    return 50 * sum(is_correct.mean(axis=1, where=labels == label) for label in (0, 1))


def record_scores(federation, models):
    """Return (checkpoints, members) scores from the departure on. `models` has one per round."""
    task = federation.task
    checkpoints = islice(
        enumerate(models, 1),
        task.departure_round - 1,
        task.scenario.round_count,
        CHECKPOINT_INTERVAL,
    )
    return np.array([score_members(federation, model, number) for number, model in checkpoints])


def generate_deployed_models(federation, label):
    """Return an iterator of each round's release for `fair`, and otherwise its latest model."""
    name, options = parse_label(label)
    if name == "pooled":
        return map(PooledTrainer(federation, **options).train_round, count(1))
    if name != "fair":
        return generate_versions(federation, BaselineStrategy(federation, name, **options))
    strategy = AggregatorStrategy(federation, DEFAULT_ENCODINGS | options)
    return (strategy.deployed_weights for _ in generate_versions(federation, strategy))


def summarize_scores(scores, is_in_absent_group):
    """Return one run's figures in points. Row 0 of `scores` is from the departure round."""
    worst_decile = np.sort(scores)[:, : math.ceil(scores.shape[1] / 10)].mean(axis=1)
    absent = scores[:, is_in_absent_group].mean(axis=1)
    return {
        "lowest_worst_decile": float(worst_decile.min()),
        "absent_at_departure": float(absent[0]),
        "absent_loss": float(absent[0] - absent.min()),
        "present_mean": float(scores[1:, ~is_in_absent_group].mean()),
    }


def run_task(task, label, seed):
    """Return the figures of `label`, which is `strategy` or `strategy:option=value,...`."""
    with threadpool_limits(1):
        federation = AbsenceFederation(task, seed)
        scores = record_scores(federation, generate_deployed_models(federation, label))
    return summarize_scores(scores, federation.is_in_absent_group)
