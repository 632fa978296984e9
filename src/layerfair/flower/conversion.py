"""Map Flower's positional arrays and free-form metrics to named weights and evaluations."""

import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import InvalidUpdateError
from layerfair.tensors import Weights

ACCURACY_KEYS = ("accuracy", "acc", "eval_acc", "eval_accuracy", "val_accuracy", "test_accuracy")
LOSS_KEYS = ("loss", "eval_loss", "val_loss", "test_loss")

_POSITIONAL_NAME = re.compile(r"layer\d+\.array(\d+)(_running_mean|_running_var)?")


def generate_tensor_names(arrays: Sequence[NDArray[Any]]) -> list[str]:
    """Name arrays by index. Each matrix or kernel starts a layer that includes the next vectors.

    BatchNorm statistics are named as such, because a gradient step on them would be wrong.
    """
    names: list[str] = []
    layer_index = 0
    for index, array in enumerate(arrays):
        layer_index += index > 0 and array.ndim > 1
        names.append(f"layer{layer_index}.array{index}")
    for index in range(1, len(arrays)):
        if _is_running_variance(arrays, index):
            names[index - 1] += "_running_mean"
            names[index] += "_running_var"
    return names


def _is_running_variance(arrays: Sequence[NDArray[Any]], index: int) -> bool:
    mean, variance = arrays[index - 1 : index + 1]
    if variance.ndim != 1 or mean.shape != variance.shape:
        return False
    # PyTorch's statistics are followed by num_batches_tracked.
    if any(a.ndim == 0 and a.dtype.kind == "i" for a in arrays[index + 1 : index + 2]):
        return True
    # Keras lists gamma, beta, mean and variance, which start as ones, zeros, zeros and ones.
    return index >= 3 and all(
        array.shape == variance.shape and (array == value).all()
        for array, value in zip(arrays[index - 3 : index + 1], (1, 0, 0, 1), strict=True)
    )


def sort_positional_names(names: Iterable[str]) -> list[str] | None:
    """Return the list order of names from `generate_tensor_names`, or None for other names."""
    matches = [_POSITIONAL_NAME.fullmatch(name) for name in names]
    if not all(matches):
        return None
    return [name for _, name in sorted((int(match[1]), match[0]) for match in matches if match)]


def name_arrays(arrays: Sequence[Any], tensor_names: Sequence[str]) -> Weights:
    if len(arrays) != len(tensor_names):
        raise InvalidUpdateError(f"expected {len(tensor_names)} arrays, received {len(arrays)}")
    return {name: np.asarray(array) for name, array in zip(tensor_names, arrays, strict=True)}


def find_metric(metrics: Mapping[str, Any], key: str | None, default_keys: Sequence[str]) -> Any:
    """Return the value of `key`, or else of the first default key that is present, or None."""
    keys = default_keys if key is None else [key]
    return next((metrics[name] for name in keys if name in metrics), None)
