"""Switch a module between training and evaluation mode.

A module may override `train` to clear a cache, or to merge an adapter into its weights, so the
`training` flags alone do not describe its mode. Every switch lasts for one block, after which each
submodule has its own mode again, and no switch changes `requires_grad`.
"""

import inspect
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial, update_wrapper
from typing import Any

import torch
from torch import nn

from layerfair.torch.exported import check_evaluation_graphs, is_exported


def _has_builtin_train(module: nn.Module) -> bool:
    train = module.train
    is_replaced = isinstance(train, partial) and train.func is _train_children
    return is_replaced or str(getattr(train, "__module__", None)).startswith("torch.")


def _is_training(module: nn.Module) -> bool:
    return bool(getattr(module, "training", False))  # `torch.jit.freeze` removes the flag.


def _is_evaluating_override(module: nn.Module) -> bool:
    return not (_is_training(module) or _has_builtin_train(module))


def _set_mode(module: nn.Module, is_training: bool, is_root: bool) -> None:
    """Make the call that `train()` or `eval()` of the root makes, which is never a child's `eval`.

    An override of `train` may have no `mode` parameter.
    """
    has_mode = _has_builtin_train(module) or bool(inspect.signature(module.train).parameters)
    if not is_training and (is_root or not has_mode):
        module.eval()
    elif has_mode:
        module.train(is_training)
    else:
        module.train()


@contextmanager
def _replace_method(module: nn.Module, name: str, method: Callable[..., Any]) -> Iterator[None]:
    attributes = vars(module)
    original = {name: attributes[name]} if name in attributes else {}
    attributes[name] = method
    try:
        yield
    finally:
        del attributes[name]
        attributes.update(original)


def _train_children(module: nn.Module, mode: bool = True) -> nn.Module:
    for child in module.children():
        child.train(mode)
    return module


@contextmanager
def _keep_flags(module: nn.Module, is_kept: Callable[[nn.Module], bool]) -> Iterator[None]:
    """Inside the block, submodules that satisfy `is_kept` only pass a mode to their children."""
    with ExitStack() as stack:
        for submodule in filter(is_kept, module.modules()):
            train = partial(_train_children, submodule)
            stack.enter_context(_replace_method(submodule, "train", train))
            stack.enter_context(_replace_method(submodule, "eval", partial(train, False)))
        yield


def _try_train(module: nn.Module, train: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
    """Call `train`, and allow a module that supports only evaluation mode to raise."""
    try:
        return train(*args, **kwargs)
    except (AssertionError, RuntimeError, ValueError) as error:
        mode = args[0] if args else kwargs.get("mode", True)
        if not mode or _is_training(module) or isinstance(error, torch.cuda.OutOfMemoryError):
            raise
        return module


@contextmanager
def _use_mode(root: nn.Module, modules: Sequence[nn.Module], is_training: bool) -> Iterator[None]:
    """Set the mode of `modules` inside the block, then restore that of each submodule of `root`."""
    modes = [(submodule, _is_training(submodule)) for submodule in root.modules()]
    evaluating_overrides = list(filter(_is_evaluating_override, root.modules()))

    @contextmanager
    def guard_calls() -> Iterator[None]:
        flags = [(parameter, parameter.requires_grad) for parameter in root.parameters()]
        with ExitStack() as stack:
            if is_training:  # A thread that serves predictions may be reading the flags.
                stack.enter_context(_keep_flags(root, _has_builtin_train))
            for submodule in evaluating_overrides:
                train = partial(_try_train, submodule, submodule.train)
                update_wrapper(train, submodule.train, updated=())
                stack.enter_context(_replace_method(submodule, "train", train))
            try:
                yield
            finally:
                for parameter, requires_grad in flags:
                    if parameter.requires_grad != requires_grad:
                        parameter.requires_grad = requires_grad

    try:
        with guard_calls():
            for module in modules:
                _set_mode(module, is_training, module is root)
        yield
    finally:
        with guard_calls():
            for submodule, mode in modes:  # Parents precede their children.
                if _is_training(submodule) != mode:
                    _set_mode(submodule, mode, submodule is root)
        for submodule, mode in modes:  # An override, or a second parent, may have reset it.
            submodule.training = mode


@contextmanager
def use_evaluating_overrides(module: nn.Module) -> Iterator[None]:
    """Set evaluation mode inside the block, as `module.eval()` does."""
    with _keep_flags(module, is_exported), _use_mode(module, [module], False):
        yield


@contextmanager
def use_evaluation_mode(module: nn.Module) -> Iterator[None]:
    """Disable training mode and gradients inside the block."""
    with use_evaluating_overrides(module), torch.no_grad():
        check_evaluation_graphs(module)
        yield


def _iterate_modules_to_switch(module: nn.Module) -> Iterator[nn.Module]:
    """Yield the outermost modules that override `train` and are not wholly in training mode."""
    if _has_builtin_train(module):
        for child in module.children():
            yield from _iterate_modules_to_switch(child)
    elif not all(map(_is_training, module.modules())):
        yield module


@contextmanager
def use_training_mode(module: nn.Module) -> Iterator[None]:
    """Inside the block, the module's tensors are those of a version, and may be read or loaded."""
    overrides = list(dict.fromkeys(_iterate_modules_to_switch(module)))
    with _use_mode(module, overrides, True) if overrides else nullcontext():
        yield


def has_evaluating_override(module: nn.Module) -> bool:
    """Return whether `use_training_mode` may give the module's tensors other values."""
    return any(map(_is_evaluating_override, module.modules()))


def iterate_mergeable_parameters(module: nn.Module) -> Iterator[nn.Parameter]:
    """Yield the untrained parameters that an override of `train` may change and revert."""
    if _has_builtin_train(module):
        for child in module.children():
            yield from iterate_mergeable_parameters(child)
    else:
        yield from (parameter for parameter in module.parameters() if not parameter.requires_grad)
