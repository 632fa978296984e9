"""Copy a member's module, whatever its last forward pass has left in its attributes."""

import copy
from collections.abc import Callable
from typing import Any, TypeVar

import torch
from torch import nn
from torch.overrides import TorchFunctionMode

Module = TypeVar("Module", bound=nn.Module)


class _DetachedCopies(TorchFunctionMode):
    def __torch_function__(
        self, function: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if function is torch.Tensor.__deepcopy__ and not args[0].is_leaf:
            return args[0].detach().clone()
        return function(*args, **(kwargs or {}))


def copy_module(module: Module) -> Module:
    """Like `copy.deepcopy`, which raises for a non-leaf tensor. This copies its values.

    `weight_norm`, `spectral_norm` and pruning keep such tensors, as does a stored activation.
    """
    with _DetachedCopies():
        return copy.deepcopy(module)
