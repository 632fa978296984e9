"""Write the model file with which a deployment starts, or that replaces its model."""

import json
from collections.abc import Mapping, Sequence
from os import PathLike
from pathlib import Path

import numpy as np
import torch
from torch import nn

from layerfair.errors import InvalidModelError
from layerfair.protocol.stand_in_tasks import PROGRAM_METADATA_KEY
from layerfair.tensors.grouping import match_names
from layerfair.tensors.model_file import (
    BUFFERS_METADATA_KEY,
    FORMAT_METADATA,
    FROZEN_METADATA_KEY,
    TIED_METADATA_KEY,
    write_model,
)
from layerfair.torch.modes import find_unfrozen_ids, use_training_mode
from layerfair.torch.program import ExampleInputs, export_program
from layerfair.torch.state_dict import (
    convert_to_array,
    find_parameters,
    find_tied_names,
    get_buffer_names,
    get_tensors,
    match_local_names,
    unwrap_module,
)


def save_initial_model(
    model: nn.Module,
    path: str | PathLike[str],
    *,
    local_tensors: Sequence[str] = (),
    frozen: Sequence[str] | None = None,
    example_inputs: ExampleInputs | None = None,
) -> None:
    """Write the file for `layerfair init --model`, with tied, frozen and buffer tensors marked.

    `local_tensors` and `frozen` are glob patterns. The first are left out of the file. `frozen`
    defaults to the parameters with `requires_grad=False`; non-finite buffers are always frozen.

    The file also has the model's program, with which the servers compute stand-in updates.
    `example_inputs` is one batch, of which only the dtypes and shapes are stored. It is inferred
    for a model with one input whose first layer is `Linear`, `BatchNorm1d` or `LayerNorm`.
    """
    unfrozen_ids = find_unfrozen_ids(model)
    with use_training_mode(model):
        _write_initial_model(model, Path(path), local_tensors, frozen, unfrozen_ids, example_inputs)


def _write_initial_model(
    model: nn.Module,
    path: Path,
    local_tensors: Sequence[str],
    frozen: Sequence[str] | None,
    unfrozen_ids: set[int],
    example_inputs: ExampleInputs | None,
) -> None:
    tensors = get_tensors(model)
    _check_parameters_identified(model, tensors)
    local_names = match_local_names(tensors, local_tensors)
    tensors = {name: tensor for name, tensor in tensors.items() if name not in local_names}
    weights = {name: convert_to_array(name, tensor) for name, tensor in tensors.items()}
    parameters = find_parameters(model, tensors)
    buffer_names = tensors.keys() - parameters.keys()
    if frozen is None:
        frozen = [
            n for n, p in parameters.items() if not (p.requires_grad or id(p) in unfrozen_ids)
        ]
    constant_names = {name for name in buffer_names if not np.isfinite(weights[name]).all()}
    frozen_names, tied_names = (
        match_names(tensors, frozen) | constant_names,
        find_tied_names(tensors),
    )
    for names in tied_names:
        if frozen_names.isdisjoint(names):
            _check_same_order(tensors, names)
    metadata = FORMAT_METADATA | {
        TIED_METADATA_KEY: json.dumps(tied_names),
        BUFFERS_METADATA_KEY: json.dumps(sorted(buffer_names)),
        FROZEN_METADATA_KEY: json.dumps(sorted(frozen_names)),
    }
    if program := export_program(unwrap_module(model), example_inputs, tensors):
        metadata[PROGRAM_METADATA_KEY] = program
    write_model(weights, path, metadata)


def _check_parameters_identified(module: nn.Module, tensors: Mapping[str, torch.Tensor]) -> None:
    """Raise InvalidModelError if a supposed buffer may be a renamed copy of a parameter."""
    parameters = find_parameters(module, tensors)
    found_ids = set(map(id, parameters.values()))
    sizes = {p.numel() for p in module.parameters() if p.requires_grad and id(p) not in found_ids}
    for name in sorted(tensors.keys() - parameters.keys() - get_buffer_names(module)):
        if tensors[name].numel() in sizes:
            raise InvalidModelError(
                f"cannot determine whether {name!r} is a parameter or a buffer; the module's "
                "state_dict must keep either the name or the memory of each parameter"
            )


def _check_same_order(tensors: Mapping[str, torch.Tensor], names: Sequence[str]) -> None:
    """Rounding separates tied tensors whose values are in different orders."""
    group = [tensors[name] for name in names]
    if len({None if t.is_contiguous() else (t.shape, t.stride()) for t in group}) > 1:
        raise InvalidModelError(
            f"tensors {names} share memory with different strides, and would not stay identical; "
            "register one of them, and transpose it in the forward pass"
        )
