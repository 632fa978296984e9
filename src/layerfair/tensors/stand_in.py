"""Compute the stand-in update: one distillation step toward the overdue members' targets.

Measurements: journal/long-absence-designs.md.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.protocol.encodings import MAX_DELTA_MAGNITUDE, Encoding
from layerfair.protocol.stand_in import StandInRequest, StandInSummary
from layerfair.tensors.reference_file import (
    MIN_ROW_COUNT,
    Inputs,
    OutputKind,
    Reference,
    hash_counters,
)
from layerfair.tensors.stand_in_targets import Targets, compute_row_seed, compute_targets

# By tensor name. A tensor that is left out has a gradient of zero.
Gradients = dict[str, NDArray[np.float32]]
# Maps the gradient of a scalar with respect to the outputs to that of the trainable tensors.
Backward = Callable[[NDArray[np.float32]], Mapping[str, NDArray[Any]]]
# Runs the model in evaluation mode. Each `Backward` is called at most once.
Forward = Callable[[Inputs], tuple[NDArray[Any], Backward]]

# Bound on the longest steps of the members, relative to the next one's.
_MAX_LENGTH_RATIO = 2.0
# The row's length in Polyak steps. It has only a small weight in the aggregator's mean.
_POLYAK_STEP_COUNT = 4.0
# Of a member's outputs with its targets. Below it, absent groups lost several points of accuracy.
# Measurements: journal/bugs/long-absence-release-falls.md.
_MIN_CORRELATION = 0.75


@dataclass(frozen=True)
class StandIn:
    """With no `summary.member_ids`, there is no update, and `delta` is empty."""

    summary: StandInSummary
    delta: Gradients
    # By selected member that is left out, why the model could not be run on its reference.
    failures: dict[str, str] = field(default_factory=dict)
    # As in `MemberUpdate`: a replay passes "float32" for a delta that was rounded already.
    encoding: Encoding | None = None
    # Those of `summary.member_ids` whose targets the version has left despite earlier stand-ins.
    diverged_member_ids: tuple[str, ...] = ()


def compute_missing_targets(
    references: Mapping[str, Reference], release_forward: Forward
) -> tuple[dict[str, Targets], dict[str, str]]:
    """Return the targets by member, and for the other members why the release did not run."""
    targets: dict[str, Targets] = {}
    failures: dict[str, str] = {}
    for member_id, reference in references.items():
        with _record_failure(failures, member_id):
            targets[member_id] = compute_targets(
                member_id, reference, lambda rows: release_forward(rows)[0]
            )
    return targets, failures


def compute_stand_in(
    request: StandInRequest,
    references: Mapping[str, Reference],
    targets: Mapping[str, Targets],
    forward: Forward,
    member_ids: Iterable[str] | None = None,
) -> StandIn:
    """Return the update for the members of `targets`, given the `forward` pass of the version.

    `member_ids` selects some of them. It is consumed during the first of two equally long passes,
    so an iterator can end it by the time. Memory holds two gradients at a time.
    """

    def differentiate(member_id: str) -> tuple[float, float, Gradients]:
        reference, seed = references[member_id], compute_row_seed(member_id)
        return _differentiate(reference, targets[member_id], seed, request.version, forward)

    measurements: dict[str, tuple[float, float]] = {}
    correlations: dict[str, float] = {}
    failures: dict[str, str] = {}
    for member_id in targets if member_ids is None else member_ids:
        with _record_failure(failures, member_id):
            divergence, correlations[member_id], gradients = differentiate(member_id)
            if not math.isfinite(divergence + (norm := _compute_norm(gradients))):
                raise ValueError(f"the divergence is {divergence} and its gradient's norm {norm}")
            measurements[member_id] = divergence, norm
    measurements = dict(sorted(measurements.items()))
    summary = StandInSummary(request.version, tuple(measurements))
    if not measurements:
        return StandIn(summary, {}, failures)

    divergences, norms = np.array(list(measurements.values())).T
    weights = np.array([request.overdue_weights[member_id] for member_id in measurements])
    # Each member's own Polyak step counts. Extreme inputs have steep gradients, and so short steps.
    inverse_norms = np.divide(1, norms, out=np.zeros_like(norms), where=norms > 0)
    lengths = _limit_lengths(request, divergences * inverse_norms)
    weights *= lengths * inverse_norms
    weights /= weights.sum() or 1.0
    delta: Gradients = {}
    for member_id, weight in zip(measurements, weights.tolist(), strict=True):
        *_, gradients = differentiate(member_id)
        for name, gradient in gradients.items():
            delta[name] = delta.get(name, 0) + np.float32(weight) * gradient
    divergence = float(weights @ (lengths * norms))
    # Polyak's step needs no learning rate. The aggregator limits it by the live updates' norms.
    if norm := _compute_norm(delta):
        length = min(_POLYAK_STEP_COUNT * divergence / norm, MAX_DELTA_MAGNITUDE / 2)
        delta = {
            name: (values.astype(np.float64) * (-length / norm)).astype(np.float32)
            for name, values in delta.items()
        }
    diverged_ids = tuple(key for key in measurements if correlations[key] < _MIN_CORRELATION)
    return StandIn(summary, delta, failures, diverged_member_ids=diverged_ids)


def compute_divergence(
    outputs: NDArray[Any], targets: NDArray[Any], output_kind: OutputKind
) -> tuple[float, NDArray[np.float32]]:
    """Return the mean divergence from `targets`, and its gradient with respect to `outputs`.

    It is the KL divergence for logits, and half the squared error for values.
    """
    width = outputs.shape[-1] if outputs.ndim > 1 else 1
    student, teacher = (array.astype(np.float64).reshape(-1, width) for array in (outputs, targets))
    if output_kind == "values":
        errors = student - teacher
        total = (errors**2).sum() / 2
    else:
        student, teacher = _compute_log_softmax(student), _compute_log_softmax(teacher)
        errors = (np.exp(student) - np.exp(teacher))[:, :width]
        total = (np.exp(teacher) * (teacher - student)).sum()
    gradient = (errors / len(errors)).astype(np.float32).reshape(outputs.shape)
    return max(float(total) / len(errors), 0.0), gradient


@contextmanager
def _record_failure(failures: dict[str, str], member_id: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # A member's rows can make a model raise any exception.
        failures[member_id] = f"{type(error).__name__}: {error}"


def _differentiate(
    reference: Reference, targets: Targets, seed: int, version: int, forward: Forward
) -> tuple[float, float, Gradients]:
    """Return the divergence, the outputs' correlation with the targets, and the gradients."""
    # A classifier may return probabilities, which are compared as values.
    output_kind = "values" if targets.min() >= 0 and targets.max() <= 1 else reference.output_kind
    hashes = hash_counters(seed, version * MIN_ROW_COUNT + np.arange(MIN_ROW_COUNT))
    row_indexes = (hashes % np.uint64(len(targets))).astype(np.int64)
    targets = targets[row_indexes]
    with np.errstate(all="ignore"):
        outputs, backward = forward(reference.draw_rows(seed, row_indexes))
        if outputs.shape != targets.shape:
            raise ValueError(f"expected outputs of shape {targets.shape}, received {outputs.shape}")
        divergence, gradient = compute_divergence(outputs, targets, output_kind)
        gradients = {
            name: np.asarray(item, np.float32) for name, item in backward(gradient).items()
        }
        return divergence, _compute_correlation(outputs, targets, output_kind), gradients


def _compute_correlation(outputs: NDArray[Any], targets: Targets, output_kind: OutputKind) -> float:
    """Unlike the divergence, this has no unit, and ignores a growing confidence."""
    arrays = np.array([outputs, targets], np.float64)
    if output_kind == "logits" and outputs.ndim > 1 and outputs.shape[-1] > 1:
        arrays -= arrays.mean(axis=-1, keepdims=True)
    student, teacher = (arrays - arrays.mean(axis=1, keepdims=True)).reshape(2, -1)
    if not teacher.any():  # Constant targets order no rows.
        return 1.0
    return float(student @ teacher / (np.linalg.norm(student) * np.linalg.norm(teacher) or 1))


def _compute_log_softmax(logits: NDArray[np.float64]) -> NDArray[np.float64]:
    if logits.shape[1] == 1:
        logits = np.hstack([logits, np.zeros_like(logits)])
    logits = logits - logits.max(axis=1, keepdims=True)
    return np.asarray(logits - np.log(np.exp(logits).sum(axis=1, keepdims=True)))


def _compute_norm(gradients: Gradients) -> float:
    return math.sqrt(
        sum(np.square(values, dtype=np.float64).sum() for values in gradients.values())
    )


def _limit_lengths(request: StandInRequest, lengths: NDArray[np.float64]) -> NDArray[np.float64]:
    """Limit as many as may be dishonest, and at most half. Short ones then cannot set the limit."""
    count = min(request.max_outlier_count, len(lengths) // 2)
    return np.asarray(np.minimum(lengths, _MAX_LENGTH_RATIO * np.sort(lengths)[-1 - count]))
