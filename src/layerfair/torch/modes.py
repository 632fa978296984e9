"""Switch a module between training and evaluation mode.

A module may override `train` to clear a cache, or to merge an adapter into its weights, so the
`training` flags alone do not describe its mode.
"""

import inspect
from collections.abc import Callable, Container, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

import torch
from torch import nn

from layerfair.torch.exported import check_evaluation_graphs, is_exported


def _has_builtin_train(module: nn.Module) -> bool:
    return str(getattr(module.train, "__module__", None)).startswith("torch.")


def _set_mode(module: nn.Module, is_training: bool) -> None:
    """An outermost module may override `train` and `eval` without a `mode` parameter."""
    if not is_training:
        module.eval()
    elif _has_builtin_train(module) or inspect.signature(module.train).parameters:
        module.train(True)
    else:
        module.train()


def _train_children(module: nn.Module, mode: bool = True) -> nn.Module:
    for child in module.children():
        child.train(mode)
    return module


@contextmanager
def _keep_flags(module: nn.Module, is_kept: Callable[[nn.Module], bool]) -> Iterator[None]:
    """Inside the block, submodules that satisfy `is_kept` only pass a mode to their children."""
    with ExitStack() as stack:
        for submodule in filter(is_kept, module.modules()):
            attributes, train = vars(submodule), partial(_train_children, submodule)
            for name, method in (("train", train), ("eval", partial(train, False))):
                if name in attributes:
                    stack.callback(attributes.update, {name: attributes[name]})
                stack.callback(attributes.pop, name, None)
                attributes[name] = method
        yield


@contextmanager
def _use_mode(module: nn.Module, is_training: bool) -> Iterator[None]:
    """Set the mode inside the block, then restore each submodule's own."""
    modes = [(submodule, submodule.training) for submodule in module.modules()]
    _set_mode(module, is_training)
    try:
        yield
    finally:
        for submodule, mode in modes:  # Parents precede their children.
            if submodule.training != mode:
                _set_mode(submodule, mode)
        for submodule, mode in modes:  # An override, or a second parent, may have reset it.
            submodule.training = mode


@contextmanager
def use_evaluation_mode(module: nn.Module) -> Iterator[None]:
    """Disable training mode and gradients inside the block."""
    with _keep_flags(module, is_exported), _use_mode(module, False), torch.no_grad():
        check_evaluation_graphs(module)
        yield


def _iterate_modules_to_switch(module: nn.Module) -> Iterator[nn.Module]:
    """Yield the outermost modules that override `train` and are not wholly in training mode.

    PyTorch's own methods only set flags, which a thread that serves predictions may be reading.
    """
    if _has_builtin_train(module):
        for child in module.children():
            yield from _iterate_modules_to_switch(child)
    elif not all(submodule.training for submodule in module.modules()):
        yield module


@contextmanager
def use_training_mode(module: nn.Module) -> Iterator[None]:
    """Inside the block, the module's tensors are those of a version, and may be read or loaded."""
    with ExitStack() as stack:
        for submodule in _iterate_modules_to_switch(module):
            stack.enter_context(_keep_flags(submodule, _has_builtin_train))
            stack.enter_context(_use_mode(submodule, True))
        yield


@contextmanager
def use_evaluating_overrides(module: nn.Module) -> Iterator[None]:
    """Set evaluation mode inside the block, also within `use_training_mode`, which keeps flags."""
    with ExitStack() as stack:
        for submodule in filter(_has_builtin_train, module.modules()):
            stack.callback(setattr, submodule, "training", submodule.training)
            submodule.training = False
        with _keep_flags(module, _has_builtin_train), _use_mode(module, False):
            yield


def has_evaluating_override(module: nn.Module) -> bool:
    """Return whether `use_training_mode` may give the module's tensors other values."""
    return any(not (part.training or _has_builtin_train(part)) for part in module.modules())


def iterate_mergeable_parameters(module: nn.Module) -> Iterator[nn.Parameter]:
    """Yield the untrained parameters that an override of `train` may change and revert."""
    if _has_builtin_train(module):
        for child in module.children():
            yield from iterate_mergeable_parameters(child)
    else:
        yield from (parameter for parameter in module.parameters() if not parameter.requires_grad)


def set_overrides_to_training(module: nn.Module, tensor_ids: Container[int]) -> None:
    """Call `train` of the outermost evaluating overrides that hold one of these tensors."""
    if module.training or _has_builtin_train(module):
        for child in module.children():
            set_overrides_to_training(child, tensor_ids)
    elif any(id(tensor) in tensor_ids for tensor in (*module.parameters(), *module.buffers())):
        with _keep_flags(module, is_exported):
            _set_mode(module, True)
