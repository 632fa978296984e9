"""Derive a schema from initial weights: its layers, buffers and frozen tensors."""

import json
import re
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import replace
from fnmatch import fnmatchcase
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from layerfair.errors import InvalidModelError
from layerfair.tensors.schema import (
    CODE_BY_DTYPE,
    FLOAT_CODES,
    TIED_METADATA_KEY,
    Layer,
    ModelSchema,
    TensorSpec,
)

FROZEN_LAYER = "(frozen tensors)"
STATISTIC_PATTERN = re.compile(r"(running|moving)_(mean|var|variance)(:\d+)?$")
_VARIANCE_PATTERN = re.compile(r"(^|[._/])(var|variance)(:\d+)?$")


def build_schema(
    weights: Mapping[str, NDArray[Any]],
    layers: Mapping[str, Sequence[str]] | None = None,
    buffers: Sequence[str] = (),
    tied_names: Sequence[Sequence[str]] | None = None,
    frozen: Sequence[str] = (),
    *,
    refuse_ambiguous_ties: bool = False,
) -> ModelSchema:
    """Group tensors by module, except those matched by a glob pattern in `layers` or `buffers`.

    Each group in `tied_names` shares a layer, so that equal tensors stay equal. Without
    `tied_names`, arrays that share memory share one, and updates may separate them. Other equal,
    non-constant tensors share a layer too, or raise InvalidModelError with `refuse_ambiguous_ties`.

    Buffers are bounded by layer, so each has its own, except that a module's statistics share one.

    Tensors matched by a pattern in `frozen` never change. Neither do buffers that hold an
    infinity, and additive masks, whose values are 0 and -inf.
    """
    _check_weights(weights)
    names = sorted(weights)
    layer_by_tensor = {name: _get_module_name(name) for name in names}
    for layer_name, patterns in (layers or {}).items():
        layer_by_tensor |= dict.fromkeys(match_names(names, patterns), layer_name)
    statistic_names = find_statistic_names(weights)
    buffer_names = match_names(names, buffers) | statistic_names
    frozen_names = _find_frozen_names(weights, frozen, buffer_names, tied_names or ())
    for name in names:
        if name in frozen_names:
            buffer_names.add(name)
            layer_by_tensor[name] = FROZEN_LAYER
        elif name in buffer_names or CODE_BY_DTYPE[weights[name].dtype] not in FLOAT_CODES:
            buffer_names.add(name)
            layer_by_tensor[name] = get_buffer_layer_name(name, name in statistic_names)

    trainable = {name: weights[name] for name in names if name not in buffer_names}
    tied_groups = tied_names
    if tied_groups is None:
        tied_groups = _find_tied_names(trainable, layer_by_tensor, refuse_ambiguous_ties)
    for group in tied_groups:
        for candidates in (trainable.keys(), buffer_names - frozen_names):
            merged = {layer_by_tensor[name] for name in group if name in candidates}
            for name in candidates:
                if layer_by_tensor[name] in merged:
                    layer_by_tensor[name] = min(merged)

    names_by_layer = defaultdict(list)
    for name in names:
        names_by_layer[layer_by_tensor[name]].append(name)
    model_layers = sorted(
        (
            Layer(
                layer, tuple(group), sum(weights[n].size for n in group), group[0] in buffer_names
            )
            for layer, group in names_by_layer.items()
        ),
        key=lambda layer: (layer.is_buffer, _get_natural_sort_key(layer.name)),
    )
    index_by_layer = {layer.name: index for index, layer in enumerate(model_layers)}
    tensors: list[TensorSpec] = []
    for name in names:
        tensors.append(
            TensorSpec(
                name=name,
                dtype_code=CODE_BY_DTYPE[weights[name].dtype],
                shape=weights[name].shape,
                start=tensors[-1].stop if tensors else 0,
                layer_index=index_by_layer[layer_by_tensor[name]],
                is_variance=name in buffer_names and bool(_VARIANCE_PATTERN.search(name)),
                is_frozen=name in frozen_names,
            )
        )
    schema = ModelSchema(tuple(tensors), tuple(model_layers))
    groups = [
        group
        for group in list_tied_groups(schema, tied_names or ())
        # A symmetric matrix may be tied to its transpose.
        if not find_tie_conflict(schema, weights, group) and not _is_symmetric(weights[group[0]])
    ]
    # An empty list prevents `TieDetector` from tying equal copies.
    is_listed = groups or list_possible_ties(schema)
    metadata = {TIED_METADATA_KEY: json.dumps(groups)} if is_listed else {}
    return replace(schema, header_metadata=metadata)


def list_tied_groups(schema: ModelSchema, tied_names: Sequence[Sequence[str]]) -> list[list[str]]:
    """Return the sorted groups of `tied_names`, without frozen tensors and unknown names."""
    names = {tensor.name for tensor in schema.tensors if not tensor.is_frozen}
    groups = (sorted(names.intersection(group)) for group in tied_names)
    return sorted(group for group in groups if len(group) > 1)


def list_possible_ties(schema: ModelSchema, names: Sequence[str] | None = None) -> list[list[str]]:
    """Return the groups of `names` that have one trainable layer and shape, but several modules.

    The two biases of one recurrent module get equal gradients without being tied.
    """
    names_by_key = defaultdict(list)
    for tensor in schema.tensors if names is None else (schema.tensor_by_name[n] for n in names):
        if not schema.layers[tensor.layer_index].is_buffer:
            names_by_key[tensor.layer_index, tensor.shape].append(tensor.name)
    return [group for group in names_by_key.values() if len(set(map(_get_module_name, group))) > 1]


def get_buffer_layer_name(tensor_name: str, is_statistic: bool) -> str:
    if is_statistic:
        return f"(statistics of {_get_module_name(tensor_name)})"
    return f"(buffer {tensor_name})"


def _get_module_name(tensor_name: str) -> str:
    return re.sub(r"(?<=.)[./][^./]*$", "", tensor_name)


def find_tie_conflict(
    schema: ModelSchema, weights: Mapping[str, NDArray[Any]], names: Sequence[str]
) -> str | None:
    """Return why rounded updates and steps would separate the tied `names`, if they would."""
    layers = [schema.layers[schema.tensor_by_name[name].layer_index] for name in names]
    if len({layer.is_buffer for layer in layers}) > 1:
        return "only some of them are buffers"
    first, *others = (np.ravel(weights[name]) for name in names)
    if not all(np.array_equal(first, other) for other in others):
        return "their values are not in the same order"
    return None


def _is_symmetric(array: NDArray[Any]) -> bool:
    return array.ndim > 1 and np.array_equal(array, array.T)


def _check_weights(weights: Mapping[str, NDArray[Any]]) -> None:
    for name, array in weights.items():
        if not isinstance(name, str) or not isinstance(array, np.ndarray | np.generic):
            raise InvalidModelError(
                f"weights must map names to NumPy arrays, received {name!r}: {type(array).__name__}"
            )
        if array.dtype not in CODE_BY_DTYPE:
            raise InvalidModelError(f"tensor {name!r} has unsupported dtype {array.dtype}")
    if not any(array.size for array in weights.values()):
        raise InvalidModelError("the model has no parameters")


def find_statistic_names(weights: Mapping[str, NDArray[Any]]) -> set[str]:
    """Return the names of BatchNorm statistics, including vectors named only `mean` and `var`."""
    names = set(filter(STATISTIC_PATTERN.search, weights))
    for name, array in weights.items():
        match = re.fullmatch(r"(.*[./]_?)(var|variance)", name)
        if match and f"{match[1]}mean" in weights and array.ndim == 1 and (array >= 0).all():
            names |= {name, f"{match[1]}mean"}
    return names


def _find_frozen_names(
    weights: Mapping[str, NDArray[Any]],
    patterns: Sequence[str],
    buffer_names: set[str],
    tied_names: Sequence[Sequence[str]],
) -> set[str]:
    """Return the frozen tensors' names. Raise InvalidModelError if another one is not finite."""
    frozen_names = match_names(weights, patterns)
    frozen_names.update(*(group for group in tied_names if frozen_names.intersection(group)))
    for name, array in weights.items():
        if np.isfinite(array).all():
            continue
        is_constant = name in frozen_names or (
            not np.isnan(array).any()
            if name in buffer_names
            else ((array == 0) | (array == -np.inf)).all()
        )
        if STATISTIC_PATTERN.search(name) or not is_constant:
            value = np.asarray(array)[~np.isfinite(array)].flat[0]
            raise InvalidModelError(
                f"tensor {name!r} holds the non-finite value {value}, which is valid only in a "
                "constant that is declared frozen"
            )
        frozen_names.add(name)
    if not any(array.size for name, array in weights.items() if name not in frozen_names):
        raise InvalidModelError("every tensor of the model is frozen")
    return frozen_names


def find_matches(names: Collection[str], pattern: str) -> list[str]:
    return [pattern] if pattern in names else [name for name in names if fnmatchcase(name, pattern)]


def match_names(names: Collection[str], patterns: Sequence[str]) -> set[str]:
    """Return the names that equal or match a glob pattern. Each pattern must match one."""
    matched: set[str] = set()
    for pattern in [patterns] if isinstance(patterns, str) else patterns:
        if not (matches := find_matches(names, pattern)):
            raise InvalidModelError(f"pattern {pattern!r} matches no tensor of the model")
        matched.update(matches)
    return matched


def find_shared_arrays(weights: Mapping[str, NDArray[Any]]) -> list[list[str]]:
    """Return the groups of arrays that read the same memory in the same way."""
    names_by_layout = defaultdict(list)
    for name, array in weights.items():
        if isinstance(array, np.ndarray) and array.size and all(array.strides):
            names_by_layout[array.ctypes.data, array.shape, array.strides, array.dtype].append(name)
    return [names for names in names_by_layout.values() if len(names) > 1]


def compute_tensor_digest(array: NDArray[Any]) -> bytes:
    return xxhash.xxh3_128_digest(np.ascontiguousarray(array).reshape(-1).view(np.uint8).data)


def find_equal_names(weights: Mapping[str, NDArray[Any]]) -> list[list[str]]:
    """Return the groups of bit-identical tensors, except constants such as zero biases."""
    names_by_content = defaultdict(list)
    for name, array in weights.items():
        values = np.ascontiguousarray(array).reshape(-1)
        if values.size and (values != values[0]).any():
            names_by_content[array.dtype, array.shape, compute_tensor_digest(values)].append(name)
    return [names for names in names_by_content.values() if len(names) > 1]


def _find_tied_names(
    weights: Mapping[str, NDArray[Any]], layer_by_tensor: Mapping[str, str], refuse_ambiguous: bool
) -> list[list[str]]:
    """Return the groups that must share a layer. Values cannot distinguish a tie from a copy."""
    shared_groups, equal_groups = find_shared_arrays(weights), find_equal_names(weights)
    for names in equal_groups if refuse_ambiguous else ():
        if names not in shared_groups and len({layer_by_tensor[name] for name in names}) > 1:
            raise InvalidModelError(
                f"tensors {names!s:.300} are equal, and could be tied or be separate copies. Save "
                "the model with layerfair.torch.save_initial_model, or list the tied groups "
                "([] for none) in tied_names, which a Flower strategy takes in aggregator_options, "
                f"or in the file's {TIED_METADATA_KEY!r} metadata"
            )
    return shared_groups + equal_groups


def _get_natural_sort_key(name: str) -> list[int | str]:
    """Order "block.2" before "block.10", so that adjacent layers are neighbours in the model."""
    parts = re.split(r"([0-9]+)", name)
    return [int(part) if index % 2 else part for index, part in enumerate(parts)]
