"""Observe a module's calls without changing the module.

A hook of the module would reach its copies and pickles, and TorchScript would try to compile it.
A global hook makes `torch.compile` warn and recompile. This wraps `__call__` of the module's class.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import nn

CallObserver = Callable[[tuple[Any, ...], dict[str, Any]], Callable[[Any], None] | None]
"""Receives a call's arguments, and may return a function that receives its result."""

_lock = threading.RLock()  # Garbage collection can close a block at any point.


class _ClassHook:
    """One wrapper for all observed modules of a class, which may be in several threads."""

    def __init__(self, module_type: Any) -> None:
        self.module_type, self.own_call = module_type, vars(module_type).get("__call__")
        self.observers: list[tuple[nn.Module, CallObserver]] = []

        def call_module(module: Any, /, *args: Any, **kwargs: Any) -> Any:
            callbacks = []
            if not (torch.compiler.is_compiling() or torch.jit.is_tracing()):  # type: ignore[attr-defined,no-untyped-call]
                callbacks = [observe(args, kwargs) for m, observe in self.observers if m is module]
            if self.own_call is None:
                result = super(module_type, module).__call__(*args, **kwargs)  # type: ignore[misc]
            else:
                result = self.own_call(module, *args, **kwargs)
            for callback in callbacks:
                if callback is not None:
                    callback(result)
            return result

        module_type.__call__ = self.wrapper = call_module

    def remove_wrapper(self) -> None:
        if vars(self.module_type).get("__call__") is not self.wrapper:
            return  # A GraphModule replaces it when it is recompiled.
        if self.own_call is None:
            del self.module_type.__call__
        else:
            self.module_type.__call__ = self.own_call


_hooks: dict[type, _ClassHook] = {}


@contextmanager
def watch_calls(module: nn.Module, observer: CallObserver) -> Iterator[None]:
    """Inside the block, report each call of `module` that is not being compiled or traced."""
    module_type, entry = type(module), (module, observer)
    with _lock:
        hook = _hooks[module_type] = _hooks.get(module_type) or _ClassHook(module_type)
        hook.observers = [*hook.observers, entry]
    try:
        yield
    finally:
        with _lock:
            hook.observers = [other for other in hook.observers if other is not entry]
            if not hook.observers:
                _hooks.pop(module_type).remove_wrapper()
