"""A residual multilayer perceptron in NumPy, with local training batched over members.

Parameters are one flat float32 vector. Each layer stores its weight (inputs x outputs) directly
before its bias, so one matrix product with a constant input of 1 applies both.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Literal

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit, log_softmax, softmax

from layerfair.tensors.overshoot import (
    MEASURED_STEP_COUNT,
    compute_output_change,
    compute_update_factors,
)

Float32Array = NDArray[np.float32]
IndexArray = NDArray[np.int64]
Optimizer = Literal["sgd", "adamw"]
UpdateDirection = Literal["gradient", "weights"]

# Batches are sized so that their parameters and activations fit in a 1 MiB L2 cache.
_CACHED_VALUE_COUNT = 120_000
_INFERENCE_ROW_COUNT = 1024


@dataclass(frozen=True)
class Network:
    """features -> width, `block_count` layers of h + relu(h) W + b, then relu -> outputs."""

    feature_count: int
    width: int
    block_count: int
    class_count: int = 2
    positive_weight: float = 1.0
    """Loss weight of a positive row relative to a negative row, for binary labels."""

    @cached_property
    def layer_shapes(self) -> dict[str, tuple[int, int]]:
        """(input count, output count) by layer name, in forward order."""
        output_count = 1 if self.class_count == 2 else self.class_count
        blocks = {
            f"layer{index + 1:02d}": (self.width, self.width) for index in range(self.block_count)
        }
        return {
            "layer00": (self.feature_count, self.width),
            **blocks,
            f"layer{self.block_count + 1:02d}": (self.width, output_count),
        }

    def initialize_weights(self, generator: np.random.Generator) -> dict[str, Float32Array]:
        weights = {}
        for index, (name, shape) in enumerate(self.layer_shapes.items()):
            is_block = 0 < index <= self.block_count
            # Dividing by the depth keeps the residual stream's variance independent of it.
            variance = 1 / shape[0] / (2 * self.block_count if is_block else 1)
            weights[f"{name}.weight"] = generator.normal(0, variance**0.5, shape).astype(np.float32)
            weights[f"{name}.bias"] = np.zeros(shape[1], np.float32)
        return weights

    def compute_logits(self, parameters: Float32Array, features: Float32Array) -> Float32Array:
        """Return logits of shape (outputs, rows) for `features` of shape (rows, features)."""
        layers = self._split_layers(parameters[None])
        chunks = (
            features[None, start : start + _INFERENCE_ROW_COUNT]
            for start in range(0, len(features), _INFERENCE_ROW_COUNT)
        )
        return np.concatenate([_run_forward(layers, chunk)[0][0] for chunk in chunks], axis=1)

    def differentiate_logits(
        self, parameters: Float32Array, features: Float32Array
    ) -> tuple[Float32Array, Callable[[Float32Array], Float32Array]]:
        """Return (rows, outputs) logits, and a map from their gradient to that of `parameters`."""
        layers = self._split_layers(parameters[None])
        logits, inputs = _run_forward(layers, features[None])

        def run_backward(logit_gradient: Float32Array) -> Float32Array:
            gradient = np.zeros_like(parameters)
            targets = self._split_layers(gradient[None])
            _subtract_backward(layers, targets, inputs, -logit_gradient.T[None])
            return gradient

        return logits[0].T, run_backward

    def compute_losses(self, logits: Float32Array, labels: IndexArray) -> Float32Array:
        """Return each row's cross-entropy."""
        if self.class_count == 2:
            losses = np.logaddexp(0, np.where(labels == 1, -logits[0], logits[0]))
            return np.asarray(losses * self._get_row_weights(labels), np.float32)
        return np.asarray(-log_softmax(logits, axis=0)[labels, np.arange(len(labels))], np.float32)

    def predict_labels(self, logits: Float32Array) -> IndexArray:
        return np.asarray(logits[0] > 0 if self.class_count == 2 else logits.argmax(0), np.int64)

    def train_members(
        self,
        parameters: Float32Array,
        features: Float32Array,
        labels: IndexArray,
        learning_rate: float,
        optimizer: Optimizer = "sgd",
        sends_gradient: bool | NDArray[np.bool_] = False,
    ) -> Float32Array:
        """Train from `parameters` for each member and return trained minus base parameters.

        Where `sends_gradient` is true, the result is the negated sum of the gradients, scaled to
        the norm of that change, with `compute_update_factors`. With SGD the two are equal.
        `features` has shape (members, steps, batch, features), `labels` (members, steps, batch).
        """
        deltas = np.empty((len(features), len(parameters)), np.float32)
        sends_gradient = np.broadcast_to(sends_gradient, len(features))
        chunk_size = max(8, _CACHED_VALUE_COUNT // len(parameters))
        for start in range(0, len(features), chunk_size):
            chunk = slice(start, start + chunk_size)
            deltas[chunk] = parameters
            arguments = deltas[chunk], features[chunk], labels[chunk], learning_rate
            if optimizer == "sgd":
                self._run_sgd(*arguments)
                deltas[chunk] -= parameters
                continue
            descents, step_norms = self._run_adamw(*arguments)
            deltas[chunk] -= parameters
            norms, descent_norms = np.linalg.norm([deltas[chunk], descents], axis=2, keepdims=True)
            is_replaced = sends_gradient[chunk, None] & (descent_norms > 0)
            np.divide(descents * norms, descent_norms, out=descents, where=is_replaced)
            cosines = (
                np.einsum("ij,ij->i", descents, deltas[chunk])
                / np.where(norms, norms**2, 1).ravel()
            )
            matrices = (layer[:, :-1].transpose(0, 2, 1) for layer in self._split_layers(descents))
            output_changes = np.max([compute_output_change(matrix) for matrix in matrices], axis=0)
            factors = np.array(
                compute_update_factors(cosines, output_changes, step_norms), np.float32
            )[..., None]
            updates = factors[0] * descents + factors[1] * deltas[chunk]
            np.copyto(deltas[chunk], updates, where=is_replaced)
        return deltas

    def _run_sgd(
        self, parameters: Float32Array, features: Float32Array, labels: IndexArray, rate: float
    ) -> None:
        layers = self._split_layers(parameters)
        for step in range(features.shape[1]):
            self._subtract_gradient(layers, layers, features[:, step], labels[:, step], rate)

    def _run_adamw(
        self, parameters: Float32Array, features: Float32Array, labels: IndexArray, rate: float
    ) -> tuple[Float32Array, Float32Array]:
        """Return the negated gradient sum, and the norms of the first steps' gradients.

        Uses PyTorch's defaults, and moments that start at 0.
        """
        step_norms = np.zeros((len(features), MEASURED_STEP_COUNT), np.float32)
        total, descent, first_moment, second_moment = np.zeros((4, *parameters.shape), np.float32)
        layers, targets = self._split_layers(parameters), self._split_layers(descent)
        for step in range(features.shape[1]):
            descent[:] = 0
            self._subtract_gradient(layers, targets, features[:, step], labels[:, step], 1)
            total += descent
            if step < MEASURED_STEP_COUNT:
                step_norms[:, step] = np.linalg.norm(descent, axis=1)
            # These weights include the bias correction.
            first_moment += 0.1 / (1 - 0.9 ** (step + 1)) * (descent - first_moment)
            second_moment += 0.001 / (1 - 0.999 ** (step + 1)) * (descent**2 - second_moment)
            parameters *= 1 - 0.01 * rate
            parameters += rate * first_moment / (np.sqrt(second_moment) + 1e-8)
        return np.asarray(total), step_norms

    def _split_layers(self, parameters: Float32Array) -> list[Float32Array]:
        """Return views of shape (members, inputs + 1, outputs) into `parameters`."""
        layers, start = [], 0
        for input_count, output_count in self.layer_shapes.values():
            stop = start + (input_count + 1) * output_count
            layers.append(parameters[:, start:stop].reshape(-1, input_count + 1, output_count))
            start = stop
        return layers

    def _get_row_weights(self, labels: IndexArray) -> Float32Array:
        return np.where(labels == 1, np.float32(self.positive_weight), np.float32(1))

    def _subtract_gradient(
        self,
        layers: list[Float32Array],
        targets: list[Float32Array],
        features: Float32Array,
        labels: IndexArray,
        learning_rate: float,
    ) -> None:
        """Subtract `learning_rate` times the gradient at `layers` from `targets`."""
        logits, inputs = _run_forward(layers, features)
        if self.class_count == 2:
            error = (expit(logits) - labels[:, None]) * self._get_row_weights(labels[:, None])
        else:
            error = softmax(logits, axis=1) - (
                labels[:, None] == np.arange(self.class_count)[:, None]
            )
        error = (error * (learning_rate / labels.shape[1])).astype(np.float32)
        _subtract_backward(layers, targets, inputs, error)


def _subtract_backward(
    layers: list[Float32Array],
    targets: list[Float32Array],
    inputs: list[Float32Array],
    error: Float32Array,
) -> None:
    """Subtract the gradient at `layers` from `targets`, given that of the logits as `error`."""
    for index in reversed(range(len(layers))):
        gradient = inputs[index] @ error.transpose(0, 2, 1)
        if index > 0:
            propagated = layers[index][:, :-1] @ error
            propagated *= inputs[index][:, :-1] > 0
            if index < len(layers) - 1:
                propagated += error
            error = propagated
        targets[index] -= gradient


def _run_forward(
    layers: list[Float32Array], features: Float32Array
) -> tuple[Float32Array, list[Float32Array]]:
    """Return the logits and each layer's input, both of shape (members, units, rows)."""
    inputs: list[Float32Array] = []
    hidden = features.transpose(0, 2, 1)
    for index, layer in enumerate(layers):
        layer_input = np.empty((len(features), layer.shape[1], features.shape[1]), np.float32)
        layer_input[:, -1] = 1
        if index == 0:
            layer_input[:, :-1] = hidden
        else:
            np.maximum(hidden, 0, out=layer_input[:, :-1])
        output = layer.transpose(0, 2, 1) @ layer_input
        if 0 < index < len(layers) - 1:
            output += hidden
        hidden = output
        inputs.append(layer_input)
    return hidden, inputs
