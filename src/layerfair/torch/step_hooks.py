"""Observe optimizer steps at the point where the gradients are final.

A global hook alone runs before the optimizer's own pre-hooks and closure, which may compute, clip
or noise the gradients, and after its own post-hooks, which may noise the weights.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any, Protocol
from weakref import WeakKeyDictionary, WeakSet

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook

from layerfair.torch.known_steps import (
    has_known_step,
    has_observed_inner_step,
    hook_inherited_step,
    list_inner_optimizers,
    restrict_to_known_step,
)

_Arguments = tuple[tuple[Any, ...], dict[str, Any]]


class StepObserver(Protocol):
    def begin_step(self, optimizer: Optimizer, is_repeated: bool) -> None:
        """The optimizer is about to read the gradients. L-BFGS repeats that within a step."""

    def end_step(self, optimizer: Optimizer) -> None:
        """The optimizer has written the parameters, and no other code has run since."""


class _GlobalHook:
    """One hook for all threads: PyTorch raises if its hooks change while a thread iterates them."""

    def __init__(self) -> None:
        self._lock = threading.RLock()  # Garbage collection can close a block at any point.
        self._callbacks: list[Callable[[Optimizer], None]] = []

    def _dispatch_step(self, optimizer: Optimizer, *_: object) -> None:
        for callback in self._callbacks:
            callback(optimizer)

    @contextmanager
    def watch_optimizers(self, callback: Callable[[Optimizer], None]) -> Iterator[None]:
        """Inside the block, call `callback` first in each step of any optimizer in any thread."""
        with self._lock:
            if not self._callbacks:
                self._handle = register_optimizer_step_pre_hook(_run_eagerly(self._dispatch_step))
            self._callbacks = [*self._callbacks, callback]
        try:
            yield
        finally:
            with self._lock:
                self._callbacks = [other for other in self._callbacks if other is not callback]
                if not self._callbacks:
                    self._handle.remove()


watch_optimizers = _GlobalHook().watch_optimizers


def _run_eagerly(function: Callable[..., Any]) -> Any:
    """Keep `function` out of the graph of a compiled optimizer step."""
    return torch.compiler.disable(function)  # type: ignore[no-untyped-call]


def _is_function(value: object) -> bool:
    return callable(value) and not isinstance(value, torch.nn.Module | type)


class StepHooks(ExitStack):
    """Reports the steps of the attached optimizers to `observer`, until it is closed."""

    def __init__(self, observer: StepObserver) -> None:
        super().__init__()
        self._observer = observer
        self._hook_ids: WeakKeyDictionary[Optimizer, tuple[int, int]] = WeakKeyDictionary()
        self._inner_optimizers: WeakSet[Optimizer] = WeakSet()

    def attach_optimizer(self, optimizer: Optimizer) -> bool:
        """Make these hooks the optimizer's innermost, or return False if its step is unknown."""
        if optimizer in self._hook_ids and has_observed_inner_step(optimizer):
            pre_hook_id, post_hook_id = self._hook_ids.pop(optimizer)
            del optimizer._optimizer_step_pre_hooks[pre_hook_id]
            del optimizer._optimizer_step_post_hooks[post_hook_id]
        if (hook_ids := self._hook_ids.get(optimizer)) is None:
            if optimizer in self._inner_optimizers:
                return True
            functions: list[Callable[..., Any]] = [self._begin_step, self._end_step]
            if not has_known_step(optimizer):
                if not hook_inherited_step(optimizer):
                    return False
                functions = [restrict_to_known_step(function) for function in functions]
            self._inner_optimizers.update(list_inner_optimizers(optimizer))
            pre_hook = optimizer.register_step_pre_hook(_run_eagerly(functions[0]))
            post_hook = optimizer.register_step_post_hook(_run_eagerly(functions[1]))
            hook_ids = self.enter_context(pre_hook).id, self.enter_context(post_hook).id
            self._hook_ids[optimizer] = hook_ids
        # Step hooks have no `prepend` argument.
        hooks: Any = optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks
        hooks[0].move_to_end(hook_ids[0])
        hooks[1].move_to_end(hook_ids[1], last=False)
        return True

    def _begin_step(
        self, optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> _Arguments | None:
        # A step may take other arguments, such as FedProx's global parameters or a module.
        index = next((i for i, value in enumerate(args) if i and _is_function(value)), None)
        closure = kwargs.get("closure") or (args[index] if index else None)
        if closure is None:
            self._observer.begin_step(optimizer, False)
            return None
        is_repeated = False

        def call_closure(*arguments: Any, **keywords: Any) -> Any:
            nonlocal is_repeated
            if is_repeated:
                self._observer.end_step(optimizer)
            loss = closure(*arguments, **keywords)
            self._observer.begin_step(optimizer, is_repeated)
            is_repeated = True
            return loss

        if index and not kwargs.get("closure"):
            return (*args[:index], call_closure, *args[index + 1 :]), kwargs
        return args, kwargs | {"closure": call_closure}

    def _end_step(self, optimizer: Optimizer, *_: object) -> None:
        self._observer.end_step(optimizer)
