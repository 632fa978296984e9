"""The initial model file, from a Flower client's arrays or from a Keras model."""

import json
from collections.abc import Iterator, Sequence
from os import PathLike
from pathlib import Path
from typing import Any, Protocol

from numpy.typing import NDArray

from layerfair.errors import InvalidModelError
from layerfair.flower.conversion import (
    MEAN_SUFFIX,
    VARIANCE_SUFFIX,
    check_numeric_model,
    generate_positional_names,
    generate_tensor_names,
    name_arrays,
)
from layerfair.tensors.grouping import find_shared_arrays
from layerfair.tensors.model_file import (
    BUFFERS_METADATA_KEY,
    FROZEN_METADATA_KEY,
    TIED_METADATA_KEY,
    write_model,
)

_SUFFIX_BY_VARIABLE_NAME = {"moving_mean": MEAN_SUFFIX, "moving_variance": VARIANCE_SUFFIX}


class KerasModel(Protocol):
    def get_weights(self) -> list[NDArray[Any]]: ...


def save_initial_model(
    arrays: Sequence[NDArray[Any]] | KerasModel,
    path: str | PathLike[str],
    tensor_names: Sequence[str] | None = None,
    *,
    tied_names: Sequence[Sequence[str]] | None = None,
) -> None:
    """Write the file for `layerfair init --model`.

    `arrays` is the result of `get_parameters`, or a Keras model, whose non-trainable weights are
    marked as buffers and whose non-trainable layers are marked as frozen. `tied_names` lists the
    groups of arrays that are one parameter, and defaults to those that share their memory.
    """
    if hasattr(arrays, "get_weights"):
        _save_keras_model(arrays, Path(path), tensor_names)
    else:
        weights = name_arrays(arrays, tensor_names or generate_tensor_names(arrays))
        check_numeric_model(weights)
        if tied_names is None:  # Without shared memory, the arrays may be copies of tied ones.
            tied_names = find_shared_arrays(weights) or None
        elif unknown_names := {name for group in tied_names for name in group} - weights.keys():
            raise InvalidModelError(f"tied_names lists the unknown tensor {min(unknown_names)!r}")
        metadata = {} if tied_names is None else {TIED_METADATA_KEY: json.dumps(tied_names)}
        write_model(weights, Path(path), metadata)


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
        TIED_METADATA_KEY: "[]",  # Keras lists a shared variable once.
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
