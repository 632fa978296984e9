"""Conversion between named tensors and one flat parameter vector."""

from collections.abc import Mapping
from itertools import accumulate
from typing import Any

import numpy as np
from numpy.typing import NDArray

Weights = Mapping[str, NDArray[Any]]


def flatten_weights(weights: Weights, template: Weights) -> NDArray[np.float32]:
    """Concatenate `weights` in the tensor order of `template`."""
    return np.concatenate([np.ravel(weights[name]) for name in template]).astype(np.float32)


def unflatten_weights(parameters: NDArray[Any], template: Weights) -> dict[str, NDArray[Any]]:
    """Split `parameters` into tensors with the names, shapes and dtypes of `template`."""
    return {
        name: parameters[columns].reshape(template[name].shape).astype(template[name].dtype)
        for name, columns in get_tensor_slices(template).items()
    }


def get_tensor_slices(template: Weights) -> dict[str, slice]:
    """Return each tensor's range in the flat vector."""
    stops = accumulate(tensor.size for tensor in template.values())
    return {
        name: slice(stop - tensor.size, stop)
        for (name, tensor), stop in zip(template.items(), stops, strict=True)
    }
