"""Convert between a module's state_dict and arrays with wrapper-independent names."""

import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from layerfair.client.buffers import copy_weights
from layerfair.errors import InvalidModelError
from layerfair.tensors.grouping import match_names
from layerfair.tensors.schema import DTYPE_BY_CODE
from layerfair.torch.checksums import compute_checksum, get_layout, view_as_array
from layerfair.torch.modes import use_training_mode

# torch.compile and Opacus insert these components into the names of the module that they wrap.
_WRAPPER_COMPONENT = re.compile(r"(?<![^.])(_orig_mod|_module)\.")
_WRAPPED_MODULE_NAMES = ("module", "_module", "_orig_mod")
_SHARDED_CLASS_NAMES = {"DTensor", "FSDPModule", "FlatParameter", "FullyShardedDataParallel"}
_SUPPORTED_DTYPES = {getattr(torch, dtype.name) for dtype in DTYPE_BY_CODE.values()}


def unwrap_module(module: nn.Module) -> nn.Module:
    """Remove the outer wrappers of torch.compile, data parallelism and Opacus."""
    is_parallel = isinstance(module, nn.DataParallel | nn.parallel.DistributedDataParallel)
    if is_parallel or type(module).__module__.startswith(("torch._dynamo.", "opacus.")):
        for name, child in module.named_children():
            if name in _WRAPPED_MODULE_NAMES:
                return unwrap_module(child)
    return module


def normalize_name(name: str) -> str:
    return _WRAPPER_COMPONENT.sub("", name)


def get_tensors(module: nn.Module) -> dict[str, torch.Tensor]:
    """Return the module's parameters and persistent buffers by normalized name."""
    _check_unsharded(module)
    state = unwrap_module(module).state_dict(keep_vars=True)
    return {normalize_name(n): value for n, value in state.items() if torch.is_tensor(value)}


def get_buffer_names(module: nn.Module) -> set[str]:
    buffers = unwrap_module(module).named_buffers(remove_duplicate=False)
    return {normalize_name(name) for name, _ in buffers}


def find_parameters(
    module: nn.Module, tensors: Mapping[str, torch.Tensor]
) -> dict[str, torch.Tensor]:
    """Return the parameter behind each of `tensors` that is not a buffer.

    TorchScript's parameters are plain tensors, and a state_dict may detach, copy or rename them.
    """
    named_parameters = unwrap_module(module).named_parameters(remove_duplicate=False)
    by_name = {normalize_name(name): parameter for name, parameter in named_parameters}
    by_layout = {get_layout(p): p for p in by_name.values() if _has_address(p)}
    buffer_names, parameters = get_buffer_names(module), dict[str, torch.Tensor]()
    for name, tensor in tensors.items():
        if isinstance(tensor, nn.Parameter) or by_name.get(name) is tensor:
            parameters[name] = tensor
        elif name not in buffer_names and _has_address(tensor):
            parameter = by_layout.get(get_layout(tensor), by_name.get(name))
            if parameter is not None:
                parameters[name] = parameter
    return parameters


def _has_address(tensor: torch.Tensor) -> bool:
    return tensor.layout == torch.strided and tensor.numel() > 0


def _check_unsharded(module: nn.Module) -> None:
    """A sharded module's state_dict is a collective operation, or holds only this rank's part."""
    classes = {type(part) for part in chain(module.modules(), module.parameters())}
    if names := _SHARDED_CLASS_NAMES.intersection(b.__name__ for c in classes for b in c.__mro__):
        raise InvalidModelError(
            f"sharded modules (FSDP, tensor parallelism) are unsupported, received {min(names)}; "
            "use DistributedDataParallel with distributed=True, or send the full state_dict "
            "with Client.submit_update"
        )


def load_arrays(module: nn.Module, arrays: Mapping[str, NDArray[Any]]) -> None:
    """Copy `arrays` into the tensors with those normalized names, and keep the other tensors."""
    with use_training_mode(module):
        _load_state_dict(unwrap_module(module), arrays)


def _load_state_dict(module: nn.Module, arrays: Mapping[str, NDArray[Any]]) -> None:
    # Modules read its `_metadata`, and some replace a missing entry with a default.
    state = module.state_dict()
    key_by_name = {normalize_name(key): key for key in state}
    for name, array in copy_weights(arrays).items():  # A module may keep or modify its entries.
        state[key_by_name[name]] = view_as_tensor(array)
    module.load_state_dict(state, strict=False)
    tensors = get_tensors(module)
    loaded_names = {name for name, array in arrays.items() if has_values(tensors[name], array)}
    loaded_names.update(*(g for g in find_tied_names(tensors) if loaded_names.intersection(g)))
    if ignored_names := sorted(arrays.keys() - loaded_names):
        raise InvalidModelError(
            f"the module's load_state_dict ignores or alters {ignored_names!s:.300}, so it would "
            "not hold the published model. Create the module from the operator's checkpoint, or "
            "list the tensors that are this member's own in local_tensors"
        )


def has_values(tensor: torch.Tensor, array: NDArray[Any]) -> bool:
    """Return whether `tensor` equals `array` after rounding to its dtype. NaN equals NaN."""
    expected, device = view_as_tensor(array).to(tensor.dtype), tensor.device
    return tensor.shape == expected.shape and (
        not array.size
        or bool(compute_checksum(tensor, device) == compute_checksum(expected, device))
    )


def find_tied_names(tensors: Mapping[str, torch.Tensor]) -> list[list[str]]:
    names_by_address = defaultdict(list)
    for name, tensor in tensors.items():
        if _has_address(tensor):
            names_by_address[tensor.device, tensor.data_ptr(), tensor.numel()].append(name)
    return [names for names in names_by_address.values() if len(names) > 1]


def match_local_names(tensors: Mapping[str, torch.Tensor], patterns: Sequence[str]) -> set[str]:
    local_names = match_names(tensors, patterns)
    for group in find_tied_names(tensors):
        if local_names.intersection(group) and not local_names.issuperset(group):
            raise InvalidModelError(
                f"local_tensors must match all or none of the tied tensors {group}"
            )
    return local_names


def convert_to_array(name: str, tensor: torch.Tensor) -> NDArray[Any]:
    """Return the tensor as an array, which shares memory with a CPU tensor."""
    if tensor.dtype not in _SUPPORTED_DTYPES:
        raise InvalidModelError(f"tensor {name!r} has unsupported dtype {tensor.dtype}")
    if tensor.layout != torch.strided:
        raise InvalidModelError(f"tensor {name!r} has unsupported layout {tensor.layout}")
    if tensor.dtype == torch.bfloat16:
        return view_as_array(tensor.detach().view(torch.int16)).view(DTYPE_BY_CODE["BF16"])
    return view_as_array(tensor)


def view_as_tensor(array: NDArray[Any]) -> torch.Tensor:
    """Return a tensor on the memory of `array`. Never write to it if `array` is read-only."""
    if array.dtype == DTYPE_BY_CODE["BF16"]:
        return view_as_tensor(array.view(np.int16)).view(torch.bfloat16)
    array = np.asarray(array, array.dtype.newbyteorder("="), order="C")
    if not array.flags.writeable:  # PyTorch would warn.
        interface = array.__array_interface__ | {"data": (array.ctypes.data, False)}
        array = np.asarray(SimpleNamespace(__array_interface__=interface, owner=array))
    return torch.from_numpy(array)
