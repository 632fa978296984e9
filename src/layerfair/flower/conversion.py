"""Decode Flower's arrays, and map them to named weights."""

import re
from collections.abc import Iterable, Sequence
from itertools import groupby
from typing import Any

import numpy as np
from flwr.app import ArrayRecord
from flwr.common import Parameters, parameters_to_ndarrays
from numpy.typing import NDArray

from layerfair.errors import InvalidModelError, InvalidUpdateError
from layerfair.tensors import Weights
from layerfair.tensors.schema import CODE_BY_DTYPE, DTYPE_BY_CODE, FLOAT_CODES

MEAN_SUFFIX, VARIANCE_SUFFIX = "_running_mean", "_running_var"

_BFLOAT16 = DTYPE_BY_CODE["BF16"]
_SERIALIZED_MODEL_HINT = "a serialized model, such as XGBoost's, cannot be aggregated"
_POSITIONAL_NAME = re.compile(rf"layer\d+\.array(\d+)({MEAN_SUFFIX}|{VARIANCE_SUFFIX})?")
# A run of equally long vectors, where P is non-negative and x is any other, has no variance if only
# its first vector is non-negative. A later one may be a variance, or the scale of a LayerNorm.
_RUN_WITHOUT_VARIANCE = re.compile(r".?x*")
_BIAS_AND_LAYER_NORMS = re.compile(r".(Px)+")


def generate_positional_names(shapes: Iterable[Sequence[int]]) -> list[str]:
    """Name arrays by index. Each matrix or kernel starts a layer that includes the next vectors."""
    names, layer_index = [], 0
    for index, shape in enumerate(shapes):
        layer_index += index > 0 and len(shape) > 1
        names.append(f"layer{layer_index}.array{index}")
    return names


def generate_tensor_names(arrays: Sequence[NDArray[Any]]) -> list[str]:
    """Return positional names in which BatchNorm statistics are marked as buffers.

    Raises InvalidModelError if another array may be a variance, which a gradient step could make
    negative.
    """
    names = generate_positional_names(array.shape for array in arrays)
    for shape, group in groupby(range(len(arrays)), key=lambda index: arrays[index].shape):
        indexes = list(group)
        if len(shape) == 1 and len(indexes) > 1:
            for index in _find_variance_indexes(arrays, indexes):
                names[index - 1] += MEAN_SUFFIX
                names[index] += VARIANCE_SUFFIX
    return names


def _find_variance_indexes(arrays: Sequence[NDArray[Any]], indexes: list[int]) -> list[int]:
    """Return the running variances among `indexes`, a maximal run of equally long vectors."""
    # PyTorch's statistics are followed by num_batches_tracked.
    if any(a.ndim == 0 and a.dtype.kind == "i" for a in arrays[indexes[-1] + 1 :][:1]):
        return indexes[-1:]
    # Keras lists gamma, beta, mean and variance, which start as ones, zeros, zeros and ones.
    variance_indexes = [
        index
        for index in indexes[3:]
        if all((arrays[index - offset] == value).all() for offset, value in enumerate((1, 0, 0, 1)))
    ]
    known_indexes = {index - offset for index in variance_indexes for offset in range(4)}
    unknown = [index for index in indexes if index not in known_indexes]
    signs = "".join("P" if arrays[i].any() and (arrays[i] >= 0).all() else "x" for i in unknown)
    # Keras starts biases and means at zero, and a variance is 1 only until it is trained.
    has_new_layer_norms = (
        _BIAS_AND_LAYER_NORMS.fullmatch(signs)
        and arrays[unknown[0]].any()
        and all((arrays[index] == 1).all() for index in unknown[1::2])
    )
    if not (has_new_layer_norms or _RUN_WITHOUT_VARIANCE.fullmatch(signs)):
        raise InvalidModelError(
            f"cannot determine whether array {unknown[signs.rindex('P')]} is a BatchNorm variance "
            "or a trainable weight. Pass the Keras model to save_initial_model, or pass "
            "tensor_names: [w.path for w in model.weights] for Keras, list(model.state_dict()) "
            "for PyTorch"
        )
    return variance_indexes


def sort_positional_names(names: Iterable[str]) -> list[str] | None:
    """Return the list order of names from `generate_tensor_names`, or None for other names."""
    matches = [_POSITIONAL_NAME.fullmatch(name) for name in names]
    if not all(matches):
        return None
    return [name for _, name in sorted((int(match[1]), match[0]) for match in matches if match)]


def name_arrays(arrays: Sequence[Any], tensor_names: Sequence[str]) -> Weights:
    if len(arrays) != len(tensor_names):
        raise InvalidUpdateError(f"expected {len(tensor_names)} arrays, received {len(arrays)}")
    weights = {name: np.asarray(array) for name, array in zip(tensor_names, arrays, strict=True)}
    if len(weights) != len(tensor_names):
        repeated_name = next(name for name in weights if tensor_names.count(name) > 1)
        raise InvalidModelError(f"tensor_names lists {repeated_name!r} more than once")
    return weights


def decode_parameters(parameters: Parameters) -> list[NDArray[Any]]:
    try:
        return list(map(_restore_bfloat16, parameters_to_ndarrays(parameters)))
    except (ValueError, EOFError) as error:
        raise InvalidUpdateError(
            f"parameters of tensor_type {parameters.tensor_type!r:.80} are not NumPy arrays; "
            + _SERIALIZED_MODEL_HINT
        ) from error


def decode_records(records: Iterable[ArrayRecord]) -> Weights:
    weights: Weights = {}
    for record in records:
        if shared_keys := weights.keys() & record.keys():
            raise InvalidUpdateError(
                f"several ArrayRecords of the reply have the key {min(shared_keys)!r}; return only "
                "the trained weights, and keep other arrays in context.state"
            )
        weights |= {name: _restore_bfloat16(array.numpy()) for name, array in record.items()}
    return weights


def _restore_bfloat16(array: NDArray[Any]) -> NDArray[Any]:
    """Flower serializes with numpy.save, which stores bfloat16 as untyped pairs of bytes."""
    return array.view(_BFLOAT16) if array.dtype == "V2" else array


def widen_bfloat16(weights: Weights) -> Weights:
    """Convert bfloat16, which Flower cannot pass to a client, to float32. That is lossless."""
    return {n: a.astype(np.float32) if a.dtype == _BFLOAT16 else a for n, a in weights.items()}


def check_numeric_model(weights: Weights) -> None:
    """Raise InvalidModelError if no array is floating-point, as for XGBoost's bytes."""
    if not any(CODE_BY_DTYPE.get(a.dtype) in FLOAT_CODES and a.size for a in weights.values()):
        raise InvalidModelError(f"the model has no floating-point array; {_SERIALIZED_MODEL_HINT}")


def check_numeric_update(trained: Weights, base: Weights) -> None:
    """Raise InvalidUpdateError if a vector of bytes, other than a mask, has changed."""
    for name, array in trained.items():
        is_bytes = array.ndim == 1 and array.itemsize == 1 and (array.view(np.uint8) > 1).any()
        if is_bytes and not np.array_equal(array, base.get(name, array)):
            raise InvalidUpdateError(f"array {name!r} holds bytes; {_SERIALIZED_MODEL_HINT}")


def average_tied_arrays(trained: Weights, tied_names: Iterable[Sequence[str]]) -> Weights:
    """Return the mean of each tied group whose float arrays differ, by name.

    Flower lists a shared parameter once per name, and its privacy mods add noise to each copy.
    """
    means: Weights = {}
    for names in tied_names:
        first, *others = arrays = [trained[name].ravel() for name in names]
        if first.dtype.kind == "f" and not all(np.array_equal(first, other) for other in others):
            mean = np.mean(arrays, axis=0, dtype=np.float64).astype(first.dtype)
            means |= {name: mean.reshape(trained[name].shape) for name in names}
    return means
