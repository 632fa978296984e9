"""Keep a sample of the rows on which a module is trained, for the member's reference."""

import heapq
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import nn

from layerfair.errors import InvalidModelError
from layerfair.tensors.reference_file import (
    MAX_SOURCE_ROW_COUNT,
    MIN_SOURCE_ROW_COUNT,
    Inputs,
    index_distinct_rows,
)
from layerfair.torch.call_hooks import watch_calls
from layerfair.torch.model_calls import Tensors, list_parameter_names, name_inputs
from layerfair.torch.program import decode_program
from layerfair.torch.state_dict import convert_to_array, unwrap_module
from layerfair.torch.step_hooks import watch_optimizers

# These bound the copies from the device in one training.
_MAX_CALL_COUNT = 256
_MAX_INSPECTED_ROW_COUNT = 32 * MAX_SOURCE_ROW_COUNT
_MAX_ROW_BYTES = 1 << 16


def _list_outputs(result: Any) -> list[torch.Tensor]:
    """Return the tensors in a call's result that a gradient can reach."""
    if isinstance(result, torch.Tensor):
        return [result] if result.grad_fn else []
    if isinstance(result, Mapping):
        result = list(result.values())
    if isinstance(result, tuple | list):
        return [tensor for item in result for tensor in _list_outputs(item)]
    return _list_outputs(result.logits) if hasattr(result, "logits") else []


class InputSampler:
    """Keeps the distinct rows with the lowest hashes, as `build_reference` does.

    A row counts only if a gradient reaches its output, because any other may be held out. In
    evaluation mode an optimizer's step must follow too, unlike after a saliency map.
    """

    def __init__(self, module: nn.Module) -> None:
        self._module = module
        self._rows: dict[int, Inputs] = {}
        self._layout: dict[str, tuple[Any, ...]] = {}
        self._pending_batch: Tensors | None = None
        self._remaining_call_count = self._remaining_row_count = 0
        self._problem: str | None = None
        self._parameter_names: set[str] = set()

    @contextmanager
    def select_inputs(self, program: str | None) -> Iterator[None]:
        """Sample the optional inputs that `program` has, or else the evaluation inside the block.

        One that only the training fills has the labels, whatever its name.
        """
        module = unwrap_module(self._module)

        def record_names(args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
            with suppress(TypeError, ValueError):  # A TorchScript method has no signature.
                names = [*map(str, range(len(args))), *kwargs]
                self._parameter_names = list_parameter_names(module, names)

        with ExitStack() as stack:
            if program and not self._parameter_names:
                with suppress(InvalidModelError):
                    inputs = decode_program(program).inputs.values()
                    record_names((), dict.fromkeys(name for name, _, _ in inputs))
            if not self._parameter_names:
                stack.enter_context(watch_calls(module, record_names))
            yield

    @contextmanager
    def sample_calls(self) -> Iterator[None]:
        """Observe the module's calls inside the block, unless the sample is complete."""
        with ExitStack() as stack:
            if self._problem is None and len(self._rows) < MAX_SOURCE_ROW_COUNT:
                self._remaining_call_count, self._pending_batch = _MAX_CALL_COUNT, None
                self._remaining_row_count = _MAX_INSPECTED_ROW_COUNT
                stack.enter_context(watch_calls(self._module, self._observe_call))
                stack.enter_context(watch_optimizers(self._add_pending_batch))
            yield

    @contextmanager
    def _record_failure(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # The training must not fail because of its observer.
            self._problem, self._remaining_call_count = str(error), 0

    def _observe_call(
        self, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> Callable[[Any], None] | None:
        remaining_count = min(self._remaining_call_count, self._remaining_row_count)
        if not torch.is_grad_enabled() or remaining_count <= 0:
            return None
        self._pending_batch = None
        with self._record_failure():
            inputs = name_inputs(unwrap_module(self._module), args, kwargs, self._parameter_names)
            first = next(iter(inputs.values()))
            if first.is_cuda and torch.cuda.is_current_stream_capturing():
                return None
            if (size := sum(tensor[:1].nbytes for tensor in inputs.values())) > _MAX_ROW_BYTES:
                raise InvalidModelError(f"a row has {size} bytes; the limit is {_MAX_ROW_BYTES}")
            stride = len(first) // self._remaining_row_count + 1
            # The forward pass may modify its inputs.
            batch = {name: tensor.detach()[::stride].clone() for name, tensor in inputs.items()}
            return partial(self._watch_gradients, batch, len(first), stride)
        return None

    def _watch_gradients(self, batch: Tensors, row_count: int, stride: int, result: Any) -> None:
        is_training = self._module.training

        def add_trained_rows(gradient: torch.Tensor | None) -> None:
            if gradient is None:
                return
            with self._record_failure():
                rows = batch
                if gradient.shape[:1] == (row_count,):  # The loss may mask held-out rows.
                    mask = gradient[::stride, None].flatten(1).ne(0).any(dim=1)
                    rows = {name: tensor[mask.to(tensor.device)] for name, tensor in batch.items()}
                self._pending_batch = rows
                if is_training:
                    self._add_pending_batch()

        with self._record_failure():
            outputs = _list_outputs(result)
            for output in [item for item in outputs if item.shape[:1] == (row_count,)] or outputs:
                output.register_hook(add_trained_rows)  # type: ignore[no-untyped-call]

    def _add_pending_batch(self, optimizer: object = None) -> None:
        batch, self._pending_batch = self._pending_batch, None
        if batch is not None:
            with self._record_failure():
                self._add_rows(batch)

    def _add_rows(self, inputs: Tensors) -> None:
        layout = {name: (tensor.dtype, tensor.shape[1:]) for name, tensor in inputs.items()}
        if self._layout not in ({}, layout):
            raise InvalidModelError("the inputs' names, dtypes or columns differ between batches")
        arrays = {name: convert_to_array(name, tensor) for name, tensor in inputs.items()}
        indexes = index_distinct_rows(arrays)
        self._rows = {
            key: self._rows.get(key) or {n: np.array(a[indexes[key]]) for n, a in arrays.items()}
            for key in heapq.nsmallest(MAX_SOURCE_ROW_COUNT, self._rows.keys() | indexes.keys())
        }
        self._layout = layout
        self._remaining_call_count -= 1
        self._remaining_row_count -= len(next(iter(arrays.values())))

    def get_rows(self) -> Inputs:
        """Return the sample, or raise InvalidModelError with the reason why there is none."""
        if self._problem is not None or not self._rows:
            raise InvalidModelError(
                self._problem
                or "the training has not called the module as model(inputs), outside "
                "torch.compile, with a backward pass through its output"
            )
        return {name: np.stack([row[name] for row in self._rows.values()]) for name in self._layout}

    def take_rows(self) -> Inputs:
        """Like `get_rows`, but start a new sample if this one suffices for a reference."""
        rows = self.get_rows()
        if len(self._rows) >= MIN_SOURCE_ROW_COUNT:
            self._rows, self._layout = {}, {}
        return rows
