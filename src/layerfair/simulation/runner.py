"""Runs one strategy on one federation and records test accuracy at checkpoints."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, fields, replace
from itertools import count
from typing import Any

import numpy as np

from layerfair.simulation.interfaces import Federation, FloatArray, RoundUpdates, Split, Strategy
from layerfair.simulation.weights import Weights

_LARGEST_MEMBER_COUNT = 5
_FINAL_CHECKPOINT_COUNT = 4
# Larger values overflow float32 products in the baselines: the run has diverged.
_MAX_DELTA_MAGNITUDE = 1e12


@dataclass(frozen=True)
class AccuracyCheckpoint:
    """Test accuracy in [0, 1] over all honest members, absent ones included."""

    round_number: int
    worst_decile: float
    mean: float
    minority_mean: float | None
    largest_mean: float
    # The mean test loss, and the mean of its highest tenth. None if a loss is not finite.
    mean_loss: float | None = None
    worst_decile_loss: float | None = None


def summarize_accuracies(
    federation: Federation, accuracies: FloatArray, round_number: int
) -> AccuracyCheckpoint:
    """Summarize one accuracy per member of `federation`."""
    honest = np.sort(accuracies[~federation.is_attacker])
    minority = accuracies[federation.is_minority]
    largest_indices = np.argsort(-federation.row_counts, kind="stable")[:_LARGEST_MEMBER_COUNT]
    return AccuracyCheckpoint(
        round_number=round_number,
        worst_decile=float(honest[: math.ceil(len(honest) / 10)].mean()),
        mean=float(honest.mean()),
        minority_mean=float(minority.mean()) if len(minority) else None,
        largest_mean=float(accuracies[largest_indices].mean()),
    )


def get_checkpoint_interval(round_count: int) -> int:
    """Return the default interval: 10 rounds, or less so that a run has 40 checkpoints."""
    return min(10, max(1, round_count // 40))


def average_final_checkpoints(checkpoints: list[AccuracyCheckpoint]) -> AccuracyCheckpoint:
    """Return the mean of the last four checkpoints."""
    final = checkpoints[-_FINAL_CHECKPOINT_COUNT:]

    def average_field(name: str) -> Any:
        values = [value for point in final if (value := getattr(point, name)) is not None]
        return float(np.mean(values)) if values else None

    scores = [average_field(field.name) for field in fields(AccuracyCheckpoint)[1:]]
    return AccuracyCheckpoint(final[-1].round_number, *scores)


def measure_checkpoint(
    federation: Federation, weights: Weights, round_number: int, split: Split = "test"
) -> AccuracyCheckpoint:
    all_indices = np.arange(len(federation.member_ids))
    with np.errstate(all="ignore"):
        losses, accuracies = federation.evaluate_members(weights, all_indices, round_number, split)
    checkpoint = summarize_accuracies(federation, accuracies, round_number)
    losses = np.sort(losses[~federation.is_attacker])
    if not np.isfinite(losses).all():
        return checkpoint
    highest = losses[-math.ceil(len(losses) / 10) :]
    return replace(
        checkpoint, mean_loss=float(losses.mean()), worst_decile_loss=float(highest.mean())
    )


def generate_versions(federation: Federation, strategy: Strategy) -> Iterator[Weights]:
    """Yield versions 1, 2, ... A member whose local training diverges sends no update."""
    weights = federation.initial_weights
    for round_number in count(1):
        indices = federation.get_present_indices(round_number)
        with np.errstate(all="ignore"):
            losses, accuracies = federation.evaluate_members(
                weights, indices, round_number, "validation"
            )
            deltas = federation.train_members(weights, indices, round_number)
            is_valid = np.isfinite(losses) & (np.abs(deltas).max(axis=1) < _MAX_DELTA_MAGNITUDE)
        if is_valid.any():
            rows = slice(None) if is_valid.all() else is_valid
            weights = strategy.aggregate(
                RoundUpdates(
                    round_number, indices[rows], deltas[rows], losses[rows], accuracies[rows]
                )
            )
        yield weights


def record_checkpoints(
    federation: Federation,
    versions: Iterator[Weights],
    round_count: int,
    checkpoint_interval: int,
    on_round: Callable[[], object] | None = None,
    on_checkpoint: Callable[[int], object] | None = None,
) -> list[AccuracyCheckpoint]:
    """Consume `round_count` versions. The last one is always a checkpoint.

    `on_checkpoint` receives the round number of each checkpoint.
    """
    checkpoints = []
    for round_number, weights in zip(range(1, round_count + 1), versions, strict=False):
        if (round_count - round_number) % checkpoint_interval == 0:
            checkpoints.append(measure_checkpoint(federation, weights, round_number))
            if on_checkpoint is not None:
                on_checkpoint(round_number)
        if on_round is not None:
            on_round()
    return checkpoints
