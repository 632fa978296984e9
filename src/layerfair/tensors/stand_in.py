"""Compute the stand-in update: one distillation step toward the overdue members' references.

Measurements: journal/long-absence-designs.md.
"""

import math
from collections.abc import Callable, Mapping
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
from layerfair.tensors.stand_in_selection import select_members

# By tensor name. A tensor that is left out has a gradient of zero.
Gradients = dict[str, NDArray[np.float32]]
# Maps the gradient of a scalar with respect to the outputs to that of the trainable tensors.
Backward = Callable[[NDArray[np.float32]], Mapping[str, NDArray[Any]]]
# Runs the model in evaluation mode. Each `Backward` is called at most once.
Forward = Callable[[Inputs], tuple[NDArray[Any], Backward]]

# Bound on a member's gradient norm and on its own step's length, relative to the median member's.
_MAX_MEDIAN_RATIO = 2.0
# The row's length in Polyak steps. It has only a small weight in the aggregator's mean.
_POLYAK_STEP_COUNT = 4.0


@dataclass(frozen=True)
class StandIn:
    """With no `summary.member_ids`, there is no update, and `delta` is empty."""

    summary: StandInSummary
    delta: Gradients
    # By selected member that is left out, why the model could not be run on its reference.
    failures: dict[str, str] = field(default_factory=dict)
    # As in `MemberUpdate`: a replay passes "float32" for a delta that was rounded already.
    encoding: Encoding | None = None


def compute_stand_in(
    request: StandInRequest, references: Mapping[str, Reference], forward: Forward
) -> StandIn:
    """Return the update for `request`, given the `forward` pass of `request.version`.

    `references` includes those of the present members. Memory holds two gradients at a time.
    """
    measurements, failures = {}, {}
    for member_id in select_members(request, references):
        try:
            divergence, gradients = _differentiate(references[member_id], request.version, forward)
            if not math.isfinite(divergence + (norm := _compute_norm(gradients))):
                raise ValueError(f"the divergence is {divergence} and its gradient's norm {norm}")
            measurements[member_id] = divergence, norm
        except Exception as error:  # A member's rows can make a model raise any exception.
            failures[member_id] = f"{type(error).__name__}: {error}"
    summary = StandInSummary(request.version, tuple(sorted(measurements)))
    if not measurements:
        return StandIn(summary, {}, failures)

    divergences, norms = np.array(list(measurements.values())).T
    weights = np.array([request.overdue_weights[member_id] for member_id in measurements])
    weights *= _compute_clip_factors(norms) / weights.sum()
    delta: Gradients = {}
    for member_id, weight in zip(measurements, weights.tolist(), strict=True):
        _, gradients = _differentiate(references[member_id], request.version, forward)
        for name, gradient in gradients.items():
            delta[name] = delta.get(name, 0) + np.float32(weight) * gradient
    lengths = np.divide(divergences, norms, out=np.zeros_like(norms), where=norms > 0)
    divergence = float(weights @ (divergences * _compute_clip_factors(lengths)))
    # Polyak's step needs no learning rate. The aggregator limits it by the live updates' norms.
    if norm := _compute_norm(delta):
        length = min(_POLYAK_STEP_COUNT * divergence / norm, MAX_DELTA_MAGNITUDE / 2)
        delta = {
            name: (values.astype(np.float64) * (-length / norm)).astype(np.float32)
            for name, values in delta.items()
        }
    return StandIn(summary, delta, failures)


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


def _differentiate(reference: Reference, version: int, forward: Forward) -> tuple[float, Gradients]:
    counters = version * MIN_ROW_COUNT + np.arange(MIN_ROW_COUNT)
    hashes = hash_counters(reference.seed, counters)
    row_indexes = (hashes % np.uint64(len(reference.outputs))).astype(np.int64)
    targets = reference.outputs[row_indexes]
    with np.errstate(all="ignore"):
        outputs, backward = forward(reference.draw_rows(row_indexes))
        if outputs.shape != targets.shape:
            raise ValueError(f"expected outputs of shape {targets.shape}, received {outputs.shape}")
        divergence, gradient = compute_divergence(outputs, targets, reference.output_kind)
        gradients = backward(gradient).items()
        return divergence, {name: np.asarray(values, np.float32) for name, values in gradients}


def _compute_log_softmax(logits: NDArray[np.float64]) -> NDArray[np.float64]:
    if logits.shape[1] == 1:
        logits = np.hstack([logits, np.zeros_like(logits)])
    logits = logits - logits.max(axis=1, keepdims=True)
    return np.asarray(logits - np.log(np.exp(logits).sum(axis=1, keepdims=True)))


def _compute_norm(gradients: Gradients) -> float:
    return math.sqrt(
        sum(np.square(values, dtype=np.float64).sum() for values in gradients.values())
    )


def _compute_clip_factors(values: NDArray[np.float64]) -> NDArray[np.float64]:
    """The lower median is used so that one of two members cannot raise the limit."""
    positive = np.sort(values[values > 0])
    limit = _MAX_MEDIAN_RATIO * positive[(len(positive) - 1) // 2] if len(positive) else 1.0
    return np.asarray(limit / np.maximum(values, limit))
