"""The initial model file, from a Flower client's arrays or from a Keras model."""

import json
from collections.abc import Iterator, Sequence
from os import PathLike
from pathlib import Path
from typing import Any, Protocol

from numpy.typing import NDArray

from layerfair.flower.conversion import (
    MEAN_SUFFIX,
    VARIANCE_SUFFIX,
    check_numeric_model,
    generate_positional_names,
    generate_tensor_names,
    name_arrays,
)
from layerfair.tensors.model_file import BUFFERS_METADATA_KEY, FROZEN_METADATA_KEY, write_model

_SUFFIX_BY_VARIABLE_NAME = {"moving_mean": MEAN_SUFFIX, "moving_variance": VARIANCE_SUFFIX}


class KerasModel(Protocol):
    def get_weights(self) -> list[NDArray[Any]]: ...


def save_initial_model(
    arrays: Sequence[NDArray[Any]] | KerasModel,
    path: str | PathLike[str],
    tensor_names: Sequence[str] | None = None,
) -> None:
    """Write the file for `layerfair init --model`.

    `arrays` is the result of `get_parameters`, or a Keras model, whose non-trainable weights are
    marked as buffers and whose non-trainable layers are marked as frozen.
    """
    if hasattr(arrays, "get_weights"):
        _save_keras_model(arrays, Path(path), tensor_names)
    else:
        weights = name_arrays(arrays, tensor_names or generate_tensor_names(arrays))
        check_numeric_model(weights)
        write_model(weights, Path(path))


def _save_keras_model(model: Any, path: Path, tensor_names: Sequence[str] | None) -> None:
    variables = model.weights
    positional_names = generate_positional_names(variable.shape for variable in variables)
    tensor_names = tensor_names or [
        name + _SUFFIX_BY_VARIABLE_NAME.get(variable.name, "")
        for name, variable in zip(positional_names, variables, strict=True)
    ]
    weights = name_arrays(model.get_weights(), tensor_names)
    buffers = {name: v for name, v in zip(weights, variables, strict=True) if not v.trainable}
    frozen_ids = set(map(id, _iterate_frozen_variables(model)))
    metadata = {
        BUFFERS_METADATA_KEY: json.dumps(list(buffers)),
        FROZEN_METADATA_KEY: json.dumps([n for n, v in buffers.items() if id(v) in frozen_ids]),
    }
    write_model(weights, path, metadata)


def _iterate_frozen_variables(layer: Any) -> Iterator[Any]:
    if sublayers := getattr(layer, "layers", ()):
        for sublayer in sublayers:
            yield from _iterate_frozen_variables(sublayer)
    elif not layer.trainable:
        yield from layer.weights
