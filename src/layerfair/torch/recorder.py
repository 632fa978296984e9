"""Sum the gradients that optimizers apply, and verify that nothing else wrote the parameters.

See journal/gradient-recorder.md.
"""

import math
import threading
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.optim.optimizer import Optimizer

from layerfair.client.buffers import allocate_buffer
from layerfair.client.update_builder import CHECKPOINT_HINT, Arrays, NoGradientError
from layerfair.tensors import Weights
from layerfair.tensors.gradients import scale_gradient_sums, split_into_runs
from layerfair.torch.checksums import Checksum, bind_checksum, compute_checksum
from layerfair.torch.state_dict import convert_to_array, find_tied_names, view_as_tensor
from layerfair.torch.step_hooks import StepHooks, watch_optimizers

OVERWRITE_TEMPLATE = "{!r} was changed before the first optimizer step. " + CHECKPOINT_HINT
# Bounds the memory for a Flower client that trains a new copy of the model on every batch.
_MAX_MODEL_COUNT = 3
_DECOUPLED_DECAY_CLASS_NAMES = {"Adafactor", "AdamW", "Muon"}


class _ParameterRecord:
    """A parameter's gradient sum, and its checksums before the first step and after the last."""

    def __init__(
        self, parameter: torch.Tensor, gradient_sum: torch.Tensor, optimizer_class: type
    ) -> None:
        self.parameter, self.optimizer_class = parameter, optimizer_class
        self.dtype, self.device = parameter.dtype, parameter.device
        self.gradient_sum = gradient_sum
        self.peak_rate = 0.0
        self.is_modified: bool | torch.Tensor = False
        self._address: int | None = None
        self.first_checksum = self.last_checksum = self.compute_checksum()

    def compute_checksum(self) -> Checksum:
        if (address := self.parameter.data_ptr()) != self._address:
            self._address, self._checksum = address, bind_checksum(self.parameter, self.device)
            self.gradient_sum = self.gradient_sum.to(self.parameter.device)
            if self.gradient_sum.shape != self.parameter.shape:
                self.gradient_sum = self.gradient_sum.new_zeros(self.parameter.shape)
                self.is_modified = True
        return self._checksum()


class _TrainedTensor:
    """One tensor's base and trained values, which a record may or may not connect."""

    def __init__(self, name: str, base: NDArray[Any], trained: NDArray[Any]) -> None:
        self.name, self.base, self.trained = name, view_as_tensor(base), view_as_tensor(trained)
        self._checksums: dict[object, tuple[int, int | None]] = {}

    def match_record(self, record: _ParameterRecord) -> tuple[bool, bool]:
        """Return whether the steps started at the base values, and ended at the trained ones."""
        if record.gradient_sum.shape != self.trained.shape:
            return False, False
        if (key := (record.dtype, record.device)) not in self._checksums:
            trained = self.trained.to(record.dtype)
            is_exact = trained is self.trained or bool((trained == self.trained).all())
            self._checksums[key] = (
                int(compute_checksum(self.base.to(record.dtype), record.device)),
                int(compute_checksum(trained, record.device)) if is_exact else None,
            )
        first, last = self._checksums[key]
        return first == int(record.first_checksum), last == int(record.last_checksum)

    def is_changed(self) -> bool:
        return not torch.equal(self.base.to(self.trained.dtype), self.trained)

    def iterate_changes(self, dtype: torch.dtype) -> Iterator[NDArray[Any]]:
        """Yield the change in a parameter of `dtype`, which excludes rounding on load."""
        arrays = (convert_to_array(self.name, t.to(dtype)) for t in (self.trained, self.base))
        working_dtype = np.float64 if dtype == torch.float64 else np.float32
        for trained, base in zip(*map(split_into_runs, arrays), strict=True):
            yield np.subtract(trained, base, dtype=working_dtype)


def _has_decoupled_decay(optimizer: Optimizer) -> bool:
    return any(base.__name__ in _DECOUPLED_DECAY_CLASS_NAMES for base in type(optimizer).__mro__)


class GradientRecorder:
    """Records one training of the named `parameters`.

    Without them, it records the parameters that this thread trains and that have one of `shapes`,
    and finds their names by their values: a Flower client may create its module inside `fit`.
    """

    def __init__(
        self,
        parameters: Mapping[str, torch.Tensor] | None,
        shapes: Collection[tuple[int, ...]] = (),
    ) -> None:
        self._shapes = set(shapes)
        if parameters is None:
            value_count = sum(map(math.prod, shapes))
        else:
            value_count = sum(p.numel() for p in set(parameters.values()) if p.requires_grad)
        self._remaining_count = _MAX_MODEL_COUNT * value_count if parameters is None else math.inf
        # Faulting in new pages for the sums would cost as much as recording three steps.
        self._free_values = allocate_buffer(4 * value_count).view(np.float32)
        self._parameters = parameters
        self._parameter_ids = None if parameters is None else set(map(id, parameters.values()))
        self._records: dict[int, _ParameterRecord] = {}
        self._records_in_step: dict[int, list[_ParameterRecord]] = {}
        self._unknown_optimizer_name: str | None = None

    @contextmanager
    def record_steps(self) -> Iterator[None]:
        thread_id = threading.get_ident()

        def attach_optimizer(optimizer: Optimizer) -> None:
            if self._parameter_ids is None:
                is_relevant = threading.get_ident() == thread_id
            else:
                is_relevant = has_any_parameter(optimizer, self._parameter_ids)
            if is_relevant and not hooks.attach_optimizer(optimizer):
                self._unknown_optimizer_name = type(optimizer).__name__

        with StepHooks(self) as hooks, watch_optimizers(attach_optimizer):
            yield

    def begin_step(self, optimizer: Optimizer, is_repeated: bool) -> None:
        # GradScaler leaves skipping and unscaling to a fused optimizer, through two attributes.
        is_applied = not is_repeated and not getattr(optimizer, "found_inf", False)
        records_in_step = self._records_in_step[id(optimizer)] = []
        for group in optimizer.param_groups:
            rate = 1.0 if group.get("lr") is None else float(group["lr"])
            records = []
            for parameter in group["params"]:
                if parameter.grad is None:
                    continue
                if record := self._records.get(id(parameter)):
                    record.is_modified |= record.compute_checksum() != record.last_checksum
                elif self._is_recordable(parameter):
                    record = _ParameterRecord(
                        parameter, self._allocate_sum(parameter), type(optimizer)
                    )
                    self._records[id(parameter)] = record
                else:
                    continue
                if rate > record.peak_rate:
                    record.peak_rate = rate
                records.append(record)
            if records and rate and is_applied:
                _add_gradients(records, optimizer, group)
            records_in_step += records

    def end_step(self, optimizer: Optimizer) -> None:
        for record in self._records_in_step.pop(id(optimizer), ()):
            record.last_checksum = record.compute_checksum()

    def _allocate_sum(self, parameter: torch.Tensor) -> torch.Tensor:
        self._remaining_count -= (count := parameter.numel())
        if not parameter.is_cpu or count > len(self._free_values):
            return torch.zeros(parameter.shape, dtype=torch.float32, device=parameter.device)
        values, self._free_values = self._free_values[:count], self._free_values[count:]
        values.fill(0)
        return torch.from_numpy(values.reshape(parameter.shape))

    def _is_recordable(self, parameter: torch.Tensor) -> bool:
        return (
            (parameter.shape in self._shapes or id(parameter) in (self._parameter_ids or ()))
            and self._remaining_count >= 0
            and type(parameter.data) is torch.Tensor
            and parameter.layout == torch.strided
            and parameter.is_floating_point()
            and parameter.numel() > 0
        )

    def compute_gradients(
        self, base: Arrays, trained: Arrays, parameter_names: Collection[str]
    ) -> Weights:
        """Return the update of each parameter that changed, or raise NoGradientError. Call once.

        A tensor that no optimizer trained counts as a buffer, unless it is in `parameter_names`.
        """
        if self._remaining_count < 0:
            raise NoGradientError(
                "the client trained over {} copies of the model", _MAX_MODEL_COUNT
            )
        tensors = [_TrainedTensor(name, base[name], trained[name]) for name in base]
        matches = {
            tensor: record
            for tensor, record in self._match_records(tensors, parameter_names).items()
            if record.first_checksum != record.last_checksum
        }
        tensor_by_record = {record: tensor for tensor, record in matches.items()}  # Tied: once.
        _apply_rate_ratios(tensor_by_record)
        sums = {record: record.gradient_sum.numpy(force=True) for record in tensor_by_record}
        changes = (
            change
            for record, tensor in tensor_by_record.items()
            for change in tensor.iterate_changes(record.dtype)
        )
        if sums and not scale_gradient_sums(sums.values(), changes):
            raise NoGradientError("the gradients' sum is zero, or the training is not finite")
        return {tensor.name: sums[record] for tensor, record in matches.items()}

    def _match_records(
        self, tensors: list[_TrainedTensor], parameter_names: Collection[str]
    ) -> dict[_TrainedTensor, _ParameterRecord]:
        matches = {}
        for tensor in tensors:
            records = [
                record
                for record in self._list_candidates(tensor.name)
                if all(tensor.match_record(record)) and not record.is_modified
            ]
            if any(not torch.equal(r.gradient_sum, records[0].gradient_sum) for r in records[1:]):
                raise NoGradientError("several parameters have the values of {!r}", tensor.name)
            if records:
                matches[tensor] = records[0]
        matched_records = set(matches.values())
        if self._parameters is None and not matches:
            parameter_names = {tensor.name for tensor in tensors}
        for tensor in tensors:
            # Initial statistics equal initial parameters, so their values would match a record.
            is_statistic = tensor.name.endswith(("running_mean", "running_var"))
            if tensor not in matches and (tensor.name in parameter_names or not is_statistic):
                self._check_unmatched_tensor(tensor, matched_records, parameter_names)
        for names in find_tied_names(parameters := self._parameters or {}):
            if len({self._records.get(id(parameters[name])) for name in names}) > 1:
                raise NoGradientError("{} are separate parameters that share memory", names)
        return matches

    def _list_candidates(self, name: str) -> Collection[_ParameterRecord]:
        if self._parameters is None:
            return self._records.values()
        record = self._records.get(id(self._parameters.get(name)))
        return [record] if record else []

    def _check_unmatched_tensor(
        self,
        tensor: _TrainedTensor,
        matched_records: set[_ParameterRecord],
        parameter_names: Collection[str],
    ) -> None:
        """Raise NoGradientError unless `tensor` is a buffer or was left alone."""
        for record in self._list_candidates(tensor.name):
            if record in matched_records:
                continue
            starts_at_base, ends_at_trained = tensor.match_record(record)
            if starts_at_base:
                raise NoGradientError(
                    "{!r} was changed outside an optimizer step, as by noise, clipping, a mask or "
                    "a restored checkpoint",
                    tensor.name,
                )
            if ends_at_trained:
                raise NoGradientError(OVERWRITE_TEMPLATE, tensor.name)
        if tensor.name not in parameter_names or not tensor.is_changed():
            return
        if self._unknown_optimizer_name:
            raise NoGradientError(
                "{}.step is not part of torch.optim, and may withhold the gradients that it reads",
                self._unknown_optimizer_name,
            )
        raise NoGradientError(
            "{!r} was changed without a step of a PyTorch optimizer. " + CHECKPOINT_HINT,
            tensor.name,
        )


def has_any_parameter(optimizer: Optimizer, parameter_ids: set[int]) -> bool:
    return any(not parameter_ids.isdisjoint(map(id, g["params"])) for g in optimizer.param_groups)


def _add_gradients(
    records: list[_ParameterRecord], optimizer: Optimizer, group: Mapping[str, Any]
) -> None:
    """Add the gradient of the objective that `group` minimizes, with its L2 penalty."""
    factor = -1.0 if group.get("maximize") else 1.0
    if (loss_scale := getattr(optimizer, "grad_scale", None)) is not None:
        factor /= float(loss_scale)
    sums = [record.gradient_sum for record in records]
    gradients: list[Any] = [record.parameter.grad for record in records]
    gradients = [g.detach() if g.requires_grad else g for g in gradients]
    torch._foreach_add_(sums, gradients, alpha=factor)
    if (decay := group.get("weight_decay")) and not (
        group.get("decoupled_weight_decay") or _has_decoupled_decay(optimizer)
    ):
        torch._foreach_add_(sums, [r.parameter.detach() for r in records], alpha=float(decay))


def _apply_rate_ratios(records: Collection[_ParameterRecord]) -> None:
    """Keep the ratios between learning rates, which are comparable within an optimizer class."""
    peak_rates: dict[type, float] = defaultdict(float)
    for record in records:
        peak_rates[record.optimizer_class] = max(
            peak_rates[record.optimizer_class], record.peak_rate
        )
    for record in records:
        if record.peak_rate < (peak_rate := peak_rates[record.optimizer_class]):
            record.gradient_sum *= record.peak_rate / peak_rate
