"""Keep a program's gradients equal to its module's. `torch.export` records only a forward pass."""

from collections.abc import Callable
from typing import Any

import torch
from torch import nn
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

from layerfair.errors import InvalidModelError
from layerfair.torch.model_calls import Tensors, call_module
from layerfair.torch.state_dict import find_parameters, get_tensors

# Shares of a tensor's gradient norm, and of the largest one, which may be rounding errors.
_RELATIVE_TOLERANCE, _ABSOLUTE_TOLERANCE = 5e-2, 1e-3
# PyTorch 2.7 traces the second without running it.
_GRADIENT_FUNCTIONS = (torch.Tensor.register_hook, torch._C._set_grad_enabled)


class GradientTraceMode(TorchFunctionMode):
    """Detaches the operands in `torch.inference_mode()`, which the trace would omit."""

    has_gradient_control = False
    """Whether the module has used a gradient hook, or disabled gradients as a `Function` does."""

    def __torch_function__(
        self, function: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if not torch.is_grad_enabled() or function in _GRADIENT_FUNCTIONS:
            self.has_gradient_control = True
        if torch.is_inference_mode_enabled():
            args, kwargs = tree_map_only(torch.Tensor, torch.Tensor.detach, (args, kwargs))
        return function(*args, **(kwargs or {}))


def _compute_gradients(outputs: torch.Tensor, parameters: list[torch.Tensor]) -> list[torch.Tensor]:
    """Return them for fixed random output weights, since a sum of probabilities is constant."""
    for parameter in parameters:
        parameter.grad = None
    if outputs.requires_grad:
        weights = torch.randn(outputs.shape, generator=torch.Generator().manual_seed(0))
        torch.autograd.backward(outputs, weights.to(outputs))
    return [torch.zeros(()) if p.grad is None else p.grad.to_dense().float() for p in parameters]


def check_gradients(
    module: nn.Module,
    compute_outputs: Callable[[Tensors, Tensors], torch.Tensor],
    weights: Tensors,
    inputs: Tensors,
) -> None:
    """Raise InvalidModelError unless a program's `compute_outputs` has the gradients of `module`.

    Both use the module's parameters, so tied ones stay tied. `weights` has the other tensors.
    """
    parameters = find_parameters(module, get_tensors(module))
    trainable = {n: p for n, p in parameters.items() if p.requires_grad and n in weights}
    with torch.enable_grad():
        outputs = call_module(module, {name: tensor.clone() for name, tensor in inputs.items()})
        expected = _compute_gradients(outputs, list(trainable.values()))
        outputs = compute_outputs(weights | trainable, inputs)
        received = _compute_gradients(outputs, list(trainable.values()))
    max_norm = max((float(gradient.norm()) for gradient in expected), default=0.0)
    for name, gradient, other in zip(trainable, expected, received, strict=True):
        tolerance = _RELATIVE_TOLERANCE * gradient.norm() + _ABSOLUTE_TOLERANCE * max_norm
        if (other - gradient).norm() > tolerance:
            raise InvalidModelError(
                f"its gradient of {name!r} differs from the module's, because torch.export does "
                "not record a custom backward pass or a gradient hook"
            )
