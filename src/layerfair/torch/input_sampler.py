"""Keep a sample of the rows on which a module is trained, for the member's reference."""

import heapq
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import nn
from xxhash import xxh3_64_intdigest

from layerfair.errors import InvalidModelError
from layerfair.tensors.reference_file import MAX_SOURCE_ROW_COUNT, Inputs
from layerfair.torch.model_calls import Tensors, name_inputs
from layerfair.torch.state_dict import convert_to_array, unwrap_module

# These bound the copies from the device in one training.
_MAX_CALL_COUNT = 256
_MAX_INSPECTED_ROW_COUNT = 32 * MAX_SOURCE_ROW_COUNT
_MAX_ROW_BYTES = 1 << 16
# `Module.compile` sets it to a function whose graph includes the module's hooks.
_COMPILED_CALL_NAME = "_compiled_call_impl"


class InputSampler:
    """Keeps the distinct rows with the lowest hashes, which needs no random number generator.

    A row that several epochs repeat counts once, so that it never passes for a common value.
    """

    def __init__(self, module: nn.Module) -> None:
        self._module = module
        self._rows: dict[int, Inputs] = {}
        self._layout: dict[str, tuple[Any, ...]] = {}
        self._remaining_call_count = self._remaining_row_count = 0
        self._problem: str | None = None
        self._has_observed_training = False

    @contextmanager
    def sample_calls(self) -> Iterator[None]:
        """Observe the module's calls inside the block, unless the sample is complete."""
        self._has_observed_training = True
        with ExitStack() as stack:
            if self._problem is None and len(self._rows) < MAX_SOURCE_ROW_COUNT:
                self._remaining_call_count = _MAX_CALL_COUNT
                self._remaining_row_count = _MAX_INSPECTED_ROW_COUNT
                try:
                    stack.callback(self._install_hook())
                except RuntimeError as error:  # TorchScript supports no hooks.
                    self._problem = str(error)
            yield

    def _install_hook(self) -> Callable[[], None]:
        """Return the function that removes it."""
        module, attributes = self._module, vars(self._module)
        if (compiled := attributes.get(_COMPILED_CALL_NAME)) is None:
            return module.register_forward_pre_hook(self, prepend=True, with_kwargs=True).remove

        def call_compiled(*args: Any, **kwargs: Any) -> Any:
            self(module, args, kwargs)
            return compiled(*args, **kwargs)

        attributes[_COMPILED_CALL_NAME] = call_compiled
        return partial(attributes.update, {_COMPILED_CALL_NAME: compiled})

    def __call__(self, module: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        if torch.compiler.is_compiling() or torch.jit.is_tracing():  # type: ignore[attr-defined,no-untyped-call]
            return
        # Calls without gradients may be of held-out rows.
        if (
            torch.is_grad_enabled()
            and min(self._remaining_call_count, self._remaining_row_count) > 0
        ):
            try:
                self._add_rows(name_inputs(unwrap_module(module), args, kwargs))
            except Exception as error:  # The training must not fail because of its observer.
                self._problem, self._remaining_call_count = str(error), 0

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy or pickle of the module gets no rows, and a built-in hook that has no effect."""
        return partial, (sys.audit, "layerfair.copied_hook")

    def _add_rows(self, inputs: Tensors) -> None:
        first = next(iter(inputs.values()))
        if first.is_cuda and torch.cuda.is_current_stream_capturing():
            return
        layout = {name: (tensor.dtype, tensor.shape[1:]) for name, tensor in inputs.items()}
        if self._layout not in ({}, layout):
            raise InvalidModelError("the inputs' names, dtypes or columns differ between batches")
        if (row_bytes := sum(tensor[:1].nbytes for tensor in inputs.values())) > _MAX_ROW_BYTES:
            raise InvalidModelError(f"a row has {row_bytes} bytes; the limit is {_MAX_ROW_BYTES}")
        stride = len(first) // self._remaining_row_count + 1
        arrays = {n: convert_to_array(n, t.detach()[::stride]) for n, t in inputs.items()}
        indexes = {
            xxh3_64_intdigest(b"".join(array[index].tobytes() for array in arrays.values())): index
            for index in range(len(first[::stride]))
        }
        self._rows = {
            key: self._rows.get(key) or {n: np.array(a[indexes[key]]) for n, a in arrays.items()}
            for key in heapq.nsmallest(MAX_SOURCE_ROW_COUNT, self._rows.keys() | indexes.keys())
        }
        self._layout = layout
        self._remaining_call_count -= 1
        self._remaining_row_count -= len(first[::stride])

    def get_rows(self) -> Inputs:
        """Return the sample, or raise InvalidModelError with the reason why there is none."""
        if self._problem is not None or not self._rows:
            raise InvalidModelError(
                self._problem
                or "the training has not called the module as model(inputs), outside torch.compile"
            )
        return {name: np.stack([row[name] for row in self._rows.values()]) for name in self._layout}

    def take_rows(self) -> Inputs | None:
        """Like `get_rows`, but start a new sample. Return None before the next training."""
        if not self._has_observed_training:
            return None
        rows = self.get_rows()
        self._rows, self._layout, self._has_observed_training = {}, {}, False
        return rows
