"""A published version's forward and backward pass, from a PyTorch module or the model's program."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn
from torch.autograd.graph import saved_tensors_hooks

from layerfair.client import Model
from layerfair.tensors.reference_file import Inputs
from layerfair.tensors.stand_in import Backward, Forward
from layerfair.tensors.stand_in_sum import Gradients
from layerfair.torch.local_model import ModuleState
from layerfair.torch.model_calls import Tensors, call_module, convert_inputs
from layerfair.torch.modes import use_evaluation_mode
from layerfair.torch.program import Program, decode_program
from layerfair.torch.state_dict import (
    find_parameters,
    get_tensors,
    normalize_name,
    unwrap_module,
    view_as_tensor,
)
from layerfair.torch.worker.operators import get_worker_operator


def _run_forward(
    compute_outputs: Callable[[Tensors], torch.Tensor], parameters: Tensors, inputs: Inputs
) -> tuple[NDArray[Any], Backward]:
    with torch.enable_grad():
        outputs = compute_outputs({name: view_as_tensor(array) for name, array in inputs.items()})

    def run_backward(output_gradient: NDArray[np.float32]) -> Gradients:
        gradients = torch.autograd.grad(
            outputs,
            list(parameters.values()),
            torch.from_numpy(output_gradient).to(outputs),
            allow_unused=True,
        )
        return {
            name: gradient.to_dense().float().cpu().numpy()
            for name, gradient in zip(parameters, gradients, strict=True)
            if gradient is not None
        }

    return outputs.detach().float().cpu().numpy(), run_backward


@contextmanager
def open_module_forward(module: nn.Module, model: Model) -> Iterator[Forward]:
    """Load `model` into `module`. Raises InvalidModelError if their tensors differ."""
    ModuleState(module, (), Path()).load_shared_weights(model.published_weights)
    module, found = unwrap_module(module), find_parameters(module, get_tensors(module))
    parameters = {
        name: found[normalize_name(name)].requires_grad_()
        for name in model.published_weights
        if normalize_name(name) in found and name not in model.frozen_names
    }
    with use_evaluation_mode(module):
        yield partial(
            _run_forward,
            lambda inputs: call_module(module, convert_inputs(module, inputs)),
            parameters,
        )


def _copy_weights(model: Model, program: Program) -> tuple[Tensors, Tensors]:
    """Return all tensors of the model, and the trainable ones."""
    weights = {name: view_as_tensor(a).clone() for name, a in model.published_weights.items()}
    parameters = {
        name: weights[name].requires_grad_()
        for name in program.parameter_names
        if name not in model.frozen_names
    }
    for first_name, *names in model.tied_groups:  # The gradients of all their uses are summed.
        if not parameters.keys().isdisjoint([first_name, *names]):
            shared = parameters[first_name] = weights[first_name].requires_grad_()
            weights |= {name: shared.view(weights[name].shape) for name in names}
            parameters |= dict.fromkeys(names, shared)
    return weights, parameters


@contextmanager
def open_program_forward(model: Model) -> Iterator[Forward]:
    """Raises InvalidModelError if the model's program is malformed."""
    program = decode_program(model.program or "")
    weights, parameters = _copy_weights(model, program)
    compute_outputs = partial(
        program.compute_outputs, weights, look_up_operator=get_worker_operator
    )
    yield partial(_run_forward, compute_outputs, parameters)


def open_forward(module: nn.Module | None, model: Model) -> AbstractContextManager[Forward]:
    return open_program_forward(model) if module is None else open_module_forward(module, model)


def measure_member_bytes(model: Model) -> int | None:
    """Return an upper estimate of the memory for one member's gradients and activations.

    Return None if members cannot run concurrently: the program writes to the weights, as an
    embedding with `max_norm` does, or it fails on rows of zeros.
    """
    program = decode_program(model.program or "")
    weights, parameters = _copy_weights(model, program)
    versions = [tensor._version for tensor in weights.values()]
    sizes = [tensor.nbytes for tensor in parameters.values()]

    def record_size(value: Any) -> None:
        for tensor in value if isinstance(value, tuple | list) else [value]:
            if isinstance(tensor, torch.Tensor):
                sizes.append(tensor.numel() * tensor.element_size())

    def record_saved_size(tensor: torch.Tensor) -> None:
        base = tensor if tensor._base is None else tensor._base
        record_size(None if base.is_leaf else tensor)  # Omits the weights and their transposes.

    def run_operator(name: str, /, *args: Any, **kwargs: Any) -> Any:
        record_size(result := get_worker_operator(name)(*args, **kwargs))
        return result

    try:
        with torch.enable_grad(), saved_tensors_hooks(record_saved_size, lambda packed: packed):
            inputs = program.create_zero_inputs()
            program.compute_outputs(weights, inputs, lambda name: partial(run_operator, name))
    except Exception:  # Each member's own failure is reported later.
        return None
    return sum(sizes) if versions == [tensor._version for tensor in weights.values()] else None
