"""Published aggregation rules, each followed by server momentum and a fixed step size."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import daqp
import numpy as np
from numpy.typing import NDArray
from scipy.linalg import LinAlgError, cholesky
from scipy.optimize import nnls

from layerfair.simulation.interfaces import Federation, FloatArray, RoundUpdates
from layerfair.simulation.network import Float32Array, IndexArray
from layerfair.simulation.weights import Weights, flatten_weights, unflatten_weights
from layerfair.tensors import build_schema

_TINY = 1e-30
_FEDFV_UNPROJECTED_SHARE = 0.1
_FEDFV_HISTORY_ROUND_COUNT = 3
_FEDMGDA_EPSILON = 0.1
_DAQP_EQUALITY = 5


@dataclass(frozen=True)
class _ServerState:
    row_counts: IndexArray
    layer_slices: list[slice]
    last_deltas: Float32Array
    last_rounds: IndexArray
    """The round of each member's row of `last_deltas`; 0 if it has never reported."""


def _average_deltas(deltas: Float32Array, weights: FloatArray | IndexArray) -> Float32Array:
    return np.asarray((weights / max(weights.sum(), _TINY)).astype(np.float32) @ deltas)


def _rescale_vector(vector: Float32Array, reference: Float32Array) -> Float32Array:
    return vector * (float(np.linalg.norm(reference)) / max(float(np.linalg.norm(vector)), _TINY))


def _normalize_rows(rows: Float32Array) -> Float32Array:
    return np.asarray(rows / np.maximum(np.linalg.norm(rows, axis=1, keepdims=True), _TINY))


def _compute_fedavg(updates: RoundUpdates, state: _ServerState) -> Float32Array:
    """McMahan et al. 2017: the mean weighted by training rows."""
    return _average_deltas(updates.deltas, state.row_counts[updates.member_indices])


def _compute_uniform(updates: RoundUpdates, state: _ServerState) -> Float32Array:
    return _average_deltas(updates.deltas, np.ones(len(updates.deltas)))


def _compute_loss_weighted(updates: RoundUpdates, state: _ServerState) -> Float32Array:
    """The direction of q-FFL (Li et al. 2020) with q = 2."""
    return _average_deltas(updates.deltas, updates.losses**2)


def _compute_fedfv(updates: RoundUpdates, state: _ServerState) -> Float32Array:
    """Wang et al. 2021: remove conflicts pairwise in order of loss, then with recent absentees."""
    deltas = updates.deltas[np.argsort(updates.losses)]
    gram = (deltas @ deltas.T).astype(np.float64)
    coefficients = np.eye(len(deltas))
    projected_count = len(deltas) - int(_FEDFV_UNPROJECTED_SHARE * len(deltas))
    for index, row in enumerate(gram):
        conflicts = np.minimum(coefficients[:projected_count] @ row, 0)
        conflicts[index : index + 1] = 0
        coefficients[:projected_count, index] -= conflicts / max(row[index], _TINY)
    direction = coefficients.mean(axis=0).astype(np.float32) @ deltas
    for age in range(min(_FEDFV_HISTORY_ROUND_COUNT, updates.round_number - 1), 0, -1):
        stored = state.last_deltas[state.last_rounds == updates.round_number - age]
        conflict = stored[stored @ direction < 0].sum(axis=0)
        direction -= conflict * (min(conflict @ direction, 0) / max(conflict @ conflict, _TINY))
    return _rescale_vector(direction, deltas.mean(axis=0))


def _compute_fedmgda(updates: RoundUpdates, state: _ServerState) -> Float32Array:
    """Hu et al. 2022: the min-norm point of the unit updates, with weights near uniform."""
    units, count = _normalize_rows(updates.deltas), len(updates.deltas)
    weights, _, status, _ = daqp.solve(
        (units @ units.T).astype(np.float64) + 1e-6 * np.eye(count),
        np.zeros(count),
        np.ones((1, count)),
        np.append(np.full(count, 1 / count + _FEDMGDA_EPSILON), 1.0),
        np.append(np.full(count, max(1 / count - _FEDMGDA_EPSILON, 0.0)), 1.0),
        np.append(np.zeros(count), _DAQP_EQUALITY).astype(np.int32),
    )
    direction = _average_deltas(units, weights if status > 0 else np.ones(count))
    return direction * float(np.median(np.linalg.norm(updates.deltas, axis=1)))


def _compute_fedlf(updates: RoundUpdates, state: _ServerState) -> Float32Array:
    """Pan et al. 2024: per layer, the min-norm point of updates, history and a fairness row."""
    ages = updates.round_number - state.last_rounds
    window = np.count_nonzero(state.last_rounds) / len(updates.deltas)
    stored = state.last_deltas[(state.last_rounds > 0) & (ages > 0) & (ages <= window)]
    losses = updates.losses / max(float(np.linalg.norm(updates.losses)), _TINY)
    fairness_row = (losses * losses.sum() - 1).astype(np.float32) @ _normalize_rows(updates.deltas)
    rows = _normalize_rows(np.vstack([updates.deltas, stored, fairness_row]))
    direction, start = np.zeros(rows.shape[1], np.float32), 0
    # Layers with fewer parameters than rows are merged with their neighbour.
    for layer in state.layer_slices:
        remaining_count = rows.shape[1] - layer.stop
        if remaining_count == 0 or min(layer.stop - start, remaining_count) > len(rows):
            direction[start : layer.stop] = _find_min_norm_point(rows[:, start : layer.stop])
            start = layer.stop
    return _rescale_vector(direction, updates.deltas.mean(axis=0))


def _find_min_norm_point(rows: Float32Array) -> Float32Array:
    """Solve min |x R|^2 + (sum x - 1)^2 over x >= 0, whose solution is a multiple of the point."""
    gram = (rows @ rows.T).astype(np.float64)
    gram = gram / max(gram.diagonal().mean(), _TINY) + 1 + 1e-5 * np.eye(len(rows))
    try:
        factor = cholesky(gram)
        weights, _ = nnls(factor, np.linalg.solve(factor.T, np.ones(len(rows))))
    except (LinAlgError, RuntimeError):
        return np.zeros(rows.shape[1], np.float32)
    return _average_deltas(rows, weights)


BASELINES: dict[str, Callable[[RoundUpdates, _ServerState], Float32Array]] = {
    "fedavg": _compute_fedavg,
    "uniform": _compute_uniform,
    "loss-weighted": _compute_loss_weighted,
    "fedfv": _compute_fedfv,
    "fedmgda+": _compute_fedmgda,
    "fedlf": _compute_fedlf,
}


class BaselineStrategy:
    """Adds `step_size` times the exponential moving average of the rule's directions.

    Buffers get the mean weighted by training rows, as in FedAvg.
    """

    def __init__(
        self, federation: Federation, name: str, step_size: float = 1.0, momentum: float = 0.0
    ) -> None:
        self._compute_direction = BASELINES[name]
        self._step_size, self._momentum = step_size, momentum
        self._template = federation.initial_weights
        self._parameters = flatten_weights(self._template, self._template)
        self._direction = np.zeros_like(self._parameters)
        self._is_buffer = _select_buffer_columns(self._template)
        member_count = len(federation.member_ids)
        self._state = _ServerState(
            federation.row_counts,
            _get_layer_slices(self._template),
            np.zeros((member_count, len(self._parameters)), np.float32),
            np.zeros(member_count, np.int64),
        )

    def aggregate(self, updates: RoundUpdates) -> Weights:
        buffer_step = _average_deltas(
            updates.deltas[:, self._is_buffer], self._state.row_counts[updates.member_indices]
        )
        if self._is_buffer.any():
            updates = replace(updates, deltas=updates.deltas * ~self._is_buffer)
        self._state.last_deltas[updates.member_indices] = updates.deltas
        self._state.last_rounds[updates.member_indices] = updates.round_number
        direction = self._compute_direction(updates, self._state)
        self._direction += (1 - self._momentum) * (direction - self._direction)
        self._parameters = self._parameters + self._step_size * self._direction
        self._parameters[self._is_buffer] += buffer_step
        return unflatten_weights(self._parameters, self._template)


def _select_buffer_columns(template: Weights) -> NDArray[np.bool_]:
    schema = build_schema(template, tied_names=())
    tensors = [schema.tensor_by_name[name] for name in template]
    flags = [schema.layers[tensor.layer_index].is_buffer for tensor in tensors]
    return np.repeat(flags, [tensor.size for tensor in tensors])


def _get_layer_slices(template: Weights) -> list[slice]:
    """Return the flat range of each run of consecutive tensors with one module name."""
    slices: list[slice] = []
    previous_module, stop = None, 0
    for name, tensor in template.items():
        module = name.rpartition(".")[0] or name
        start = slices.pop().start if module == previous_module else stop
        previous_module, stop = module, stop + tensor.size
        slices.append(slice(start, stop))
    return slices
