"""Compute the stand-in update: one distillation step toward the overdue members' targets.

Measurements: journal/long-absence-designs.md and journal/stand-in-speed.md.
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
from layerfair.tensors.stand_in_sum import Gradients, GradientSum, compute_norm
from layerfair.tensors.stand_in_targets import Targets, compute_row_seed, compute_targets

# Maps the gradient of a scalar with respect to the outputs to that of the trainable tensors.
Backward = Callable[[NDArray[np.float32]], Mapping[str, NDArray[Any]]]
# Runs the model in evaluation mode. Each `Backward` is called at most once.
Forward = Callable[[Inputs], tuple[NDArray[Any], Backward]]
# Like `map`, for one iterable.
MapFunction = Callable[[Callable[[Any], Any], Iterable[Any]], Iterator[Any]]

# Bound on the longest steps of the members, relative to the next one's.
_MAX_LENGTH_RATIO = 2.0
# Subtracting a step that exceeds the limit by more would leave its rounding errors in the sum.
_MAX_CORRECTED_RATIO = 16.0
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


@dataclass(frozen=True)
class _Measurement:
    """The `norm` of a member's gradient, and the `length` of its Polyak step before the limit."""

    member_id: str
    norm: float
    length: float
    correlation: float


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
    map_members: MapFunction = map,
) -> StandIn:
    """Return the update for the members of `targets`, given the `forward` pass of the version.

    `member_ids` selects some of them. It is consumed as they are differentiated, so an iterator can
    end the work by the time. `map_members` may call `forward` concurrently, and keeps the order.
    """
    failures: dict[str, str] = {}

    def differentiate(member_id: str) -> tuple[_Measurement, Gradients]:
        reference, seed = references[member_id], compute_row_seed(member_id)
        divergence, correlation, gradients = _differentiate(
            reference, targets[member_id], seed, request.version, forward
        )
        if not math.isfinite(divergence + (norm := compute_norm(gradients))):
            raise ValueError(f"the divergence is {divergence} and its gradient's norm {norm}")
        # Each member's own Polyak step counts. Extreme inputs have steep gradients, so short steps.
        length = divergence / norm if norm else 0.0
        return _Measurement(member_id, norm, length, correlation), gradients

    def try_differentiate(member_id: str) -> tuple[_Measurement, Gradients] | None:
        with _record_failure(failures, member_id):
            return differentiate(member_id)
        return None

    def add_step(member: _Measurement, gradients: Gradients, length: float) -> None:
        weight = request.overdue_weights[member.member_id] * length
        total.add_gradients(gradients, weight / member.norm if member.norm else 0.0)

    # The limit on the lengths is final only after the last member. Each step is added with the
    # limit of the members so far, and only those whose length then changes are computed again.
    total, members, lengths, added_lengths = GradientSum(), [], [], {}
    member_ids = sorted(targets) if member_ids is None else member_ids
    for member, gradients in filter(None, map_members(try_differentiate, member_ids)):
        members.append(member)
        lengths.append(member.length)
        added_lengths[member.member_id] = min(member.length, _compute_max_length(request, lengths))
        add_step(member, gradients, added_lengths[member.member_id])
        del gradients  # The next member needs its memory.
    summary = StandInSummary(request.version, tuple(sorted(added_lengths)))
    if not members:
        return StandIn(summary, {}, failures)

    max_length = _compute_max_length(request, lengths)
    if max(added_lengths.values()) > _MAX_CORRECTED_RATIO * max_length:
        total.clear_values()
        added_lengths = dict.fromkeys(added_lengths, 0.0)
    final_lengths = {member.member_id: min(member.length, max_length) for member in members}
    changed_ids = [key for key, length in final_lengths.items() if length != added_lengths[key]]
    for member, gradients in map_members(differentiate, changed_ids):
        key = member.member_id
        add_step(member, gradients, final_lengths[key] - added_lengths[key])
        del gradients
    # Polyak's step needs no learning rate. The aggregator limits it by the live updates' norms.
    if norm := compute_norm(delta := total.values):
        divergence = sum(request.overdue_weights[k] * n**2 for k, n in final_lengths.items())
        length = min(_POLYAK_STEP_COUNT * divergence / total.scale / norm, MAX_DELTA_MAGNITUDE / 2)
        for values in delta.values():
            values[...] = values.astype(np.float64) * (-length / norm)
    diverged_ids = sorted(m.member_id for m in members if m.correlation < _MIN_CORRELATION)
    return StandIn(summary, delta, failures, diverged_member_ids=tuple(diverged_ids))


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


def are_targets_similar(reference: Reference, targets: Targets, old_targets: Targets) -> bool:
    """Return whether two models' outputs on the member's rows have a similar order and spread.

    The order alone would match by chance for an untrained model with few inputs.
    """
    if targets.shape != old_targets.shape:
        return False
    new, old = _center_outputs(targets, old_targets, _get_output_kind(reference, old_targets))
    return bool(2 * new @ old > _MIN_CORRELATION * (new @ new + old @ old))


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
    output_kind = _get_output_kind(reference, targets)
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


def _get_output_kind(reference: Reference, targets: Targets) -> OutputKind:
    """A classifier may return probabilities, which are compared as values."""
    return "values" if targets.min() >= 0 and targets.max() <= 1 else reference.output_kind


def _center_outputs(
    outputs: NDArray[Any], targets: Targets, output_kind: OutputKind
) -> NDArray[np.float64]:
    """Return both as flat rows, without their means."""
    arrays = np.array([outputs, targets], np.float64)
    if output_kind == "logits" and outputs.ndim > 1 and outputs.shape[-1] > 1:
        arrays -= arrays.mean(axis=-1, keepdims=True)
    return np.reshape(arrays - arrays.mean(axis=1, keepdims=True), (2, -1))


def _compute_correlation(outputs: NDArray[Any], targets: Targets, output_kind: OutputKind) -> float:
    """Unlike the divergence, this has no unit, and ignores a growing confidence."""
    student, teacher = _center_outputs(outputs, targets, output_kind)
    if not teacher.any():  # Constant targets order no rows.
        return 1.0
    return float(student @ teacher / (np.linalg.norm(student) * np.linalg.norm(teacher) or 1))


def _compute_log_softmax(logits: NDArray[np.float64]) -> NDArray[np.float64]:
    if logits.shape[1] == 1:
        logits = np.hstack([logits, np.zeros_like(logits)])
    logits = logits - logits.max(axis=1, keepdims=True)
    return np.asarray(logits - np.log(np.exp(logits).sum(axis=1, keepdims=True)))


def _compute_max_length(request: StandInRequest, lengths: list[float]) -> float:
    """Limit as many as may be dishonest, and at most half. Short ones then cannot set the limit."""
    count = min(request.max_outlier_count, len(lengths) // 2)
    return _MAX_LENGTH_RATIO * float(np.sort(lengths)[-1 - count])
