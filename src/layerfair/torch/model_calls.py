"""Name the inputs of a module's call and select its output, alike on members and in workers."""

import inspect
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from typing import Any

import torch
from torch import nn

from layerfair.errors import InvalidModelError
from layerfair.torch.batches import LABEL_KEYS

# By input: a positional one is named by its index, and any other by its keyword.
Tensors = dict[str, torch.Tensor]


def list_parameter_names(module: nn.Module, input_names: Collection[str]) -> set[str]:
    """Return the parameters of `forward` that receive the inputs with these names."""
    names = dict(enumerate(inspect.signature(module.forward).parameters))
    return {names.get(int(name), name) if name.isdecimal() else name for name in input_names}


def name_inputs(
    module: nn.Module,
    args: Sequence[Any],
    kwargs: Mapping[str, Any],
    parameter_names: Collection[str] = (),
) -> Tensors:
    """Return the inputs of a call without its labels, or raise unless all are rows of a table.

    If `parameter_names` are given, any other optional parameter is taken for labels.
    """
    kwargs = {name: value for name, value in kwargs.items() if name not in LABEL_KEYS}
    with suppress(TypeError, ValueError):  # A keyword and its position must give the same name.
        bound = inspect.signature(module.forward).bind_partial(*args, **kwargs)
        for name in list(bound.arguments)[1:]:
            is_optional = bound.signature.parameters[name].default is not inspect.Parameter.empty
            is_unused = is_optional and parameter_names and name not in parameter_names
            if name in LABEL_KEYS or bound.arguments[name] is None or is_unused:
                del bound.arguments[name]
        args, kwargs = bound.args, bound.kwargs
    inputs = {**{str(index): value for index, value in enumerate(args)}, **kwargs}
    for name, value in inputs.items():
        if not isinstance(value, torch.Tensor) or value.ndim not in (1, 2):
            received = tuple(value.shape) if torch.is_tensor(value) else type(value).__name__
            raise InvalidModelError(
                f"input {name} must be a tensor of shape (rows,) or (rows, columns), "
                f"received {received}"
            )
    if len(row_counts := {len(tensor) for tensor in inputs.values()}) != 1:
        raise InvalidModelError(
            f"the inputs must have one row count, received {row_counts or None}"
        )
    return inputs


def call_module(module: Callable[..., Any], inputs: Tensors) -> torch.Tensor:
    """Return the output for `inputs`: the result, its `logits`, or its first item."""
    args = [inputs[name] for name in sorted(filter(str.isdecimal, inputs), key=int)]
    result = module(*args, **{name: inputs[name] for name in inputs if not name.isdecimal()})
    output = result.get("logits") if isinstance(result, Mapping) else result
    output = getattr(output, "logits", output)
    if isinstance(output, tuple | list) and output:
        output = output[0]
    if not isinstance(output, torch.Tensor) or not output.is_floating_point():
        raise InvalidModelError(
            "the module must return a floating-point tensor, a tuple that starts with one, or "
            f"`logits`; received {getattr(output, 'dtype', type(result).__name__)}"
        )
    return output


def convert_inputs(module: nn.Module, inputs: Tensors) -> Tensors:
    """Move `inputs` to the device and floating-point dtype of the module's first parameter."""
    if (first := next((p for p in module.parameters() if p.is_floating_point()), None)) is None:
        return inputs
    return {
        name: tensor.to(first.device, first.dtype if tensor.is_floating_point() else None)
        for name, tensor in inputs.items()
    }
