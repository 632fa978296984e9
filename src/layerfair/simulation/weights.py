"""Conversion between named tensors and one flat parameter vector."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

Weights = Mapping[str, NDArray[Any]]


def flatten_weights(weights: Weights, template: Weights) -> NDArray[np.float32]:
    """Concatenate `weights` in the tensor order of `template`."""
    return np.concatenate([np.ravel(weights[name]) for name in template]).astype(np.float32)


def unflatten_weights(parameters: NDArray[Any], template: Weights) -> dict[str, NDArray[Any]]:
    """Split `parameters` into tensors with the names, shapes and dtypes of `template`."""
    weights, start = {}, 0
    for name, tensor in template.items():
        values = parameters[start : start + tensor.size].reshape(tensor.shape)
        weights[name] = values.astype(tensor.dtype, copy=False)
        start += tensor.size
    return weights
