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


def _list_modules(root: nn.Module) -> list[nn.Module]:
    """Return each submodule after all of its parents."""
    modules = [module for _, module in root.named_modules(remove_duplicate=False)]
    return list(dict.fromkeys(reversed(modules)))[::-1]


def _list_overrides(root: nn.Module) -> list[nn.Module]:
    return [module for module in _list_modules(root) if not _has_builtin_train(module)]


def _train_overrides(root: nn.Module, overrides: Sequence[nn.Module]) -> None:
    """Give training mode to each of `overrides`, whichever mode its parent passes to it, if any.

    Requests for evaluation mode are skipped, since reverting a merge leaves rounding errors.
    """
    called: set[nn.Module] = set()

    def call_train(module: nn.Module, train: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        if not (args[0] if args else kwargs.get("mode", True)):
            return module
        called.add(module)
        return train(*args, **kwargs)

    with ExitStack() as stack:
        for module in _list_overrides(root):
            train = partial(call_train, module, module.train)
            stack.enter_context(_replace_method(module, "eval", partial(train, False)))
            update_wrapper(train, module.train, updated=())
            stack.enter_context(_replace_method(module, "train", train))
        for module in overrides:
            if module not in called:
                _set_mode(module, True, module is root)


@contextmanager
def _use_mode(root: nn.Module, switch: Callable[[], object], is_training: bool) -> Iterator[None]:
    """Call `switch` before the block, and restore the mode of each submodule after it."""
    modes = [(submodule, _is_training(submodule)) for submodule in _list_modules(root)]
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
            switch()
        yield
    finally:
        with guard_calls():
            for submodule, mode in modes:
                if _is_training(submodule) != mode:
                    _set_mode(submodule, mode, submodule is root)
        for submodule, mode in modes:  # An override may have ignored its mode.
            submodule.training = mode


@contextmanager
def use_evaluating_overrides(module: nn.Module) -> Iterator[None]:
    """Set evaluation mode inside the block, also in overrides that `module.eval()` omits."""

    def switch_modes() -> None:
        module.eval()
        for override in _list_overrides(module):
            if override is not module and _is_training(override):
                _set_mode(override, False, False)

    with _keep_flags(module, is_exported), _use_mode(module, switch_modes, False):
        yield


@contextmanager
def use_evaluation_mode(module: nn.Module) -> Iterator[None]:
    """Disable gradients inside the block, and training mode as `module.eval()` does."""
    with _keep_flags(module, is_exported), _use_mode(module, module.eval, False), torch.no_grad():
        check_evaluation_graphs(module)
        yield


@contextmanager
def use_training_mode(module: nn.Module) -> Iterator[None]:
    """Inside the block, the module's tensors are those of a version, and may be read or loaded."""
    overrides = [m for m in _list_overrides(module) if not all(map(_is_training, m.modules()))]
    switch = partial(_train_overrides, module, overrides)
    with _use_mode(module, switch, True) if overrides else nullcontext():
        yield


def find_unfrozen_ids(module: nn.Module) -> set[int]:
    """Return the IDs of the parameters that `train()` of an evaluating `module` unfreezes."""
    frozen = [parameter for parameter in module.parameters() if not parameter.requires_grad]
    unfrozen_ids: set[int] = set()
    if _is_training(module) or not frozen or not has_evaluating_override(module):
        return unfrozen_ids

    def switch_modes() -> None:
        _set_mode(module, True, True)
        unfrozen_ids.update(id(parameter) for parameter in frozen if parameter.requires_grad)

    with _use_mode(module, switch_modes, True):
        return unfrozen_ids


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
