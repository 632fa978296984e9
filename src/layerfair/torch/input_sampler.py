"""Keep a sample of the rows on which a module is trained, for the member's reference."""

import heapq
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.optim import Optimizer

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
from layerfair.torch.recorder import has_any_parameter
from layerfair.torch.state_dict import convert_to_array, unwrap_module
from layerfair.torch.step_hooks import watch_optimizers

# These bound the copies from the device in one training.
_MAX_CALL_COUNT = 256
_MAX_INSPECTED_ROW_COUNT = 32 * MAX_SOURCE_ROW_COUNT
_MAX_ROW_BYTES = 1 << 16
# A sample is renewed after this many trainings, the shortest interval between two references.
_MAX_SAMPLE_AGE = 8


def _list_outputs(result: Any) -> list[torch.Tensor]:
    if isinstance(result, torch.Tensor):
        return [result]
    if isinstance(result, Mapping):
        result = list(result.values())
    if isinstance(result, tuple | list):
        return [tensor for item in result for tensor in _list_outputs(item)]
    return _list_outputs(result.logits) if hasattr(result, "logits") else []


def _has_gradients(module: nn.Module) -> bool:
    return any(p.grad is not None and bool(p.grad.any()) for p in module.parameters())


@dataclass(eq=False)
class _Batch:
    """Every `stride`-th row of one call."""

    inputs: Tensors
    row_count: int
    stride: int
    is_training_mode: bool
    has_input_gradient: bool
    has_gradient: torch.Tensor | None = None
    """By row. None unless a gradient has reached an output with one entry per row."""

    @property
    def needs_step(self) -> bool:
        """Whether its gradient may serve another purpose than the module's training."""
        return self.has_input_gradient or not self.is_training_mode


class InputSampler:
    """Keeps the distinct rows with the lowest hashes, as `build_reference` does.

    A row counts only if a gradient reaches its output, because any other may be held out. A step
    of the module's parameters must follow too if the call may be for a saliency map or
    a calibration.
    """

    def __init__(self, module: nn.Module) -> None:
        self._module = module
        self._rows: dict[int, Inputs] = {}
        self._previous_sample: Inputs = {}
        self._sample_age, self._has_new_rows = 0, True
        self._layout: dict[str, tuple[Any, ...]] = {}
        self._keys_with_gradient = set[int]()
        self._has_optimizer = self._is_after_other_step = False
        # The backward passes since the latest call, and the earlier ones since the latest step.
        self._pending_batches: list[_Batch] = []
        self._accumulated_batches: list[_Batch] = []
        self._remaining_call_count = self._remaining_row_count = 0
        self._problem: str | None = None
        self._evaluated_names: set[str] = set()
        self._program: str | None = None

    @contextmanager
    def observe_evaluation(self, program: str | None) -> Iterator[None]:
        """An optional parameter that only the training fills has the labels, whatever its name."""
        module, self._program = unwrap_module(self._module), program

        def record_names(args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
            values = {**{str(index): value for index, value in enumerate(args)}, **kwargs}
            names = [name for name, value in values.items() if value is not None]
            with suppress(TypeError, ValueError):  # A TorchScript method has no signature.
                self._evaluated_names = list_parameter_names(module, names)

        with nullcontext() if self._evaluated_names else watch_calls(module, record_names):
            yield

    @contextmanager
    def sample_calls(self) -> Iterator[None]:
        """Observe the module's calls inside the block, unless the sample is complete."""
        self._renew_old_sample()
        is_complete = len(self._rows) >= MAX_SOURCE_ROW_COUNT and self._select_keys()
        if self._problem is not None or is_complete:
            yield
            return
        self._remaining_call_count, self._pending_batches = _MAX_CALL_COUNT, []
        self._remaining_row_count, self._accumulated_batches = _MAX_INSPECTED_ROW_COUNT, []
        self._is_after_other_step = False
        observe_step = partial(self._observe_step, set(map(id, self._module.parameters())))
        with watch_calls(self._module, self._observe_call), watch_optimizers(observe_step):
            yield
        batches = self._take_batches()
        if not (self._has_optimizer and self._is_after_other_step):
            self._add_batches(batch for batch in batches if not batch.needs_step)

    def _renew_old_sample(self) -> None:
        """Before a training, set aside a sample that has stopped growing, since rows can change."""
        self._sample_age += 1
        is_growing = self._has_new_rows and len(self._rows) < MAX_SOURCE_ROW_COUNT
        if self._sample_age >= _MAX_SAMPLE_AGE and not is_growing and self._has_enough_rows():
            self._previous_sample = self._stack_rows()
            self._clear_sample()
        self._has_new_rows = False

    @contextmanager
    def _record_failure(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # The training must not fail because of its observer.
            self._problem, self._remaining_call_count = str(error), 0

    def _observe_call(
        self, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> Callable[[Any], None] | None:
        if not torch.is_grad_enabled():
            return None
        self._accumulate_batches()
        if min(self._remaining_call_count, self._remaining_row_count) <= 0:
            return None
        with self._record_failure():
            inputs = name_inputs(unwrap_module(self._module), args, kwargs, self._evaluated_names)
            first = next(iter(inputs.values()))
            if first.is_cuda and torch.cuda.is_current_stream_capturing():
                return None
            if (size := sum(tensor[:1].nbytes for tensor in inputs.values())) > _MAX_ROW_BYTES:
                raise InvalidModelError(f"a row has {size} bytes; the limit is {_MAX_ROW_BYTES}")
            stride = len(first) // self._remaining_row_count + 1
            # The forward pass may modify its inputs.
            copies = {name: tensor.detach()[::stride].clone() for name, tensor in inputs.items()}
            has_input_gradient = any(tensor.requires_grad for tensor in inputs.values())
            batch = _Batch(copies, len(first), stride, self._module.training, has_input_gradient)
            argument_count = sum(value is not None for value in (*args, *kwargs.values()))
            return partial(self._watch_gradients, batch, argument_count)
        return None

    def _watch_gradients(self, batch: _Batch, argument_count: int, result: Any) -> None:
        def record_gradient(gradient: torch.Tensor | None) -> None:
            if gradient is None:
                return
            with self._record_failure():
                if gradient.shape[:1] == (batch.row_count,):  # The loss may mask held-out rows.
                    mask = gradient[:: batch.stride, None].flatten(1).ne(0).any(dim=1)
                    earlier = batch.has_gradient
                    batch.has_gradient = mask if earlier is None else mask | earlier
                if self._accumulated_batches and not _has_gradients(self._module):
                    self._accumulated_batches = []  # The training has cleared their gradients.
                if batch not in self._pending_batches:
                    self._pending_batches.append(batch)

        with self._record_failure():
            outputs = [output for output in _list_outputs(result) if output.grad_fn]
            has_loss = any(output.ndim == 0 for output in outputs)
            if has_loss and 1 < len(batch.inputs) == argument_count:
                self._check_no_labels(batch.inputs)
            for output in outputs:
                output.register_hook(record_gradient)  # type: ignore[no-untyped-call]

    def _check_no_labels(self, inputs: Tensors) -> None:
        """Raise for a call that returns a loss, unless the model's program has all its inputs."""
        declared = decode_program(self._program).inputs.values() if self._program else ()
        if not inputs.keys() <= {name for name, _, _ in declared}:
            raise InvalidModelError(
                f"the module returns a loss, so one of its inputs {list(inputs)} may be the "
                "labels; name that parameter of forward `labels`, or have the operator pass "
                "example_inputs to save_initial_model"
            )

    def _observe_step(self, parameter_ids: set[int], optimizer: Optimizer) -> None:
        is_own_step = has_any_parameter(optimizer, parameter_ids)
        if is_own_step:
            if self._is_after_other_step and not self._has_optimizer:
                # The other optimizer did not train a copy, so its rows may be held out.
                self._rows, self._layout, self._keys_with_gradient = {}, {}, set()
                self._previous_sample = {}
            self._has_optimizer = True
            self._add_batches(self._take_batches())
        self._is_after_other_step = not is_own_step

    def _take_batches(self) -> list[_Batch]:
        batches = [*self._accumulated_batches, *self._pending_batches]
        self._accumulated_batches, self._pending_batches = [], []
        return batches

    def _accumulate_batches(self) -> None:
        """Before a call, keep the latest batches that a step of the module may still apply."""
        batches = self._take_batches()
        if not self._has_optimizer:  # The training may have none, or update a copy of the module.
            self._add_batches(batch for batch in batches if not batch.needs_step)
            batches = [batch for batch in batches if batch.needs_step]
        if self._is_after_other_step:
            return
        row_count = 0
        for batch in reversed(batches[-_MAX_CALL_COUNT:]):
            if batch.is_training_mode == self._module.training and not batch.has_input_gradient:
                self._accumulated_batches.insert(0, batch)
                if (row_count := row_count + batch.row_count) >= self._remaining_row_count:
                    break

    def _add_batches(self, batches: Iterable[_Batch]) -> None:
        for batch in batches:
            with self._record_failure():
                self._add_rows(batch)

    def _add_rows(self, batch: _Batch) -> None:
        layout = {name: (tensor.dtype, tensor.shape[1:]) for name, tensor in batch.inputs.items()}
        if self._layout not in ({}, layout):
            raise InvalidModelError("the inputs' names, dtypes or columns differ between batches")
        arrays = {name: convert_to_array(name, tensor) for name, tensor in batch.inputs.items()}
        indexes = index_distinct_rows(arrays)
        self._has_new_rows |= not indexes.keys() <= self._rows.keys()
        self._rows = {
            key: self._rows.get(key) or {n: np.array(a[indexes[key]]) for n, a in arrays.items()}
            for key in heapq.nsmallest(MAX_SOURCE_ROW_COUNT, self._rows.keys() | indexes.keys())
        }
        mask = None if batch.has_gradient is None else batch.has_gradient.tolist()
        for key in indexes.keys() & self._rows.keys():
            if mask is None or mask[indexes[key]]:
                self._keys_with_gradient.add(key)
        self._layout = layout
        self._remaining_call_count -= 1
        self._remaining_row_count -= len(next(iter(arrays.values())))

    def _select_keys(self) -> list[int]:
        """Return the keys of the training rows, or none if those would be a biased sample."""
        keys = [key for key in self._rows if key in self._keys_with_gradient]
        return keys if 2 * len(keys) >= len(self._rows) else []

    def _has_enough_rows(self) -> bool:
        return len(self._select_keys()) >= MIN_SOURCE_ROW_COUNT

    def _stack_rows(self) -> Inputs:
        keys = self._select_keys()
        return {name: np.stack([self._rows[key][name] for key in keys]) for name in self._layout}

    def _clear_sample(self) -> None:
        self._keys_with_gradient.intersection_update(self._rows)
        self._rows, self._layout, self._sample_age = {}, {}, 0

    def get_rows(self) -> Inputs:
        """Return the sample, or raise InvalidModelError with the reason why there is none."""
        previous_count = len(next(iter(self._previous_sample.values()), ()))
        is_small = 2 * len(self._select_keys()) < previous_count or not self._has_enough_rows()
        if self._problem is None and previous_count and is_small:
            return self._previous_sample
        if self._problem is not None or not self._rows:
            raise InvalidModelError(
                self._problem
                or "the training has not called the module as model(inputs), outside "
                "torch.compile, with a backward pass through its output and a step of its optimizer"
            )
        if not self._select_keys():
            raise InvalidModelError(
                "no gradient has reached most of its rows so far, so they may be held out; "
                "send the training rows with Client.submit_reference"
            )
        return self._stack_rows()

    def take_rows(self) -> Inputs:
        """Like `get_rows`, but start a new sample if this one suffices for a reference."""
        rows = self.get_rows()
        if rows is not self._previous_sample and self._has_enough_rows():
            self._clear_sample()
        self._previous_sample = {}
        return rows
