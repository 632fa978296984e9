"""Runs one strategy on one federation and records test accuracy at checkpoints."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import count

import numpy as np

from layerfair.simulation.interfaces import Federation, FloatArray, RoundUpdates, Strategy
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
    minority = [point.minority_mean for point in final if point.minority_mean is not None]
    return AccuracyCheckpoint(
        round_number=final[-1].round_number,
        worst_decile=float(np.mean([point.worst_decile for point in final])),
        mean=float(np.mean([point.mean for point in final])),
        minority_mean=float(np.mean(minority)) if minority else None,
        largest_mean=float(np.mean([point.largest_mean for point in final])),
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
) -> list[AccuracyCheckpoint]:
    """Consume `round_count` versions. The last one is always a checkpoint."""
    checkpoints, all_indices = [], np.arange(len(federation.member_ids))
    for round_number, weights in zip(range(1, round_count + 1), versions, strict=False):
        if (round_count - round_number) % checkpoint_interval == 0:
            with np.errstate(all="ignore"):
                _, accuracies = federation.evaluate_members(
                    weights, all_indices, round_number, "test"
                )
            checkpoints.append(summarize_accuracies(federation, accuracies, round_number))
        if on_round is not None:
            on_round()
    return checkpoints
