"""Sum the gradients that optimizers apply, and verify that nothing else wrote the parameters.

See journal/gradient-recorder.md.
"""

import math
import threading
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager
from itertools import zip_longest
from typing import Any, cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch.optim.optimizer import Optimizer

from layerfair.client.buffers import allocate_buffer
from layerfair.client.update_builder import CHECKPOINT_HINT, Arrays, NoGradientError
from layerfair.tensors import Weights
from layerfair.tensors.gradients import (
    compute_norm,
    limit_overshoot,
    scale_gradient_sums,
    split_into_runs,
)
from layerfair.tensors.load_rounding import remove_load_rounding
from layerfair.tensors.overshoot import MEASURED_STEP_COUNT
from layerfair.torch.checksums import compute_checksum
from layerfair.torch.known_steps import (
    CONSENT_ATTRIBUTE,
    classify_running_steps,
    find_algorithm,
    has_l2_penalty,
)
from layerfair.torch.state_dict import convert_to_array, find_tied_names, view_as_tensor
from layerfair.torch.step_hooks import StepHooks, watch_optimizers
from layerfair.torch.write_detector import ChecksumDetector

OVERWRITE_TEMPLATE = "{!r} was changed before the first optimizer step. " + CHECKPOINT_HINT
# Bounds the memory for a Flower client that trains a new copy of the model on every batch.
_MAX_MODEL_COUNT = 3


class _ParameterRecord:
    """A parameter's gradient sum, and the detector of other writes to it."""

    def __init__(
        self,
        parameter: torch.Tensor,
        gradient_sum: torch.Tensor,
        detector: ChecksumDetector,
    ) -> None:
        self.parameter, self.dtype, self.device = parameter, parameter.dtype, parameter.device
        self.gradient_sum, self.detector = gradient_sum, detector
        self.peak_rates: dict[type, float] = {}  # By algorithm, of the steps that were applied.
        self.step_norms: list[torch.Tensor] = []  # Of the first steps' gradients.


class _TrainedTensor:
    """One tensor's base and trained values, which a record may or may not connect."""

    def __init__(self, name: str, base: NDArray[Any], trained: NDArray[Any]) -> None:
        self.name, self.base, self.trained = name, view_as_tensor(base), view_as_tensor(trained)
        self._base_checksums: dict[object, int] = {}
        self._trained_checksums: dict[object, int | None] = {}

    def is_start_of(self, record: _ParameterRecord) -> bool:
        if (key := (record.dtype, record.device)) not in self._base_checksums:
            self._base_checksums[key] = int(compute_checksum(self.base.to(key[0]), key[1]))
        return self._base_checksums[key] == int(record.detector.first_checksum)

    def is_result_of(self, record: _ParameterRecord) -> bool:
        if (key := (record.dtype, record.device)) not in self._trained_checksums:
            values = self.trained.to(record.dtype)
            is_exact = values is self.trained or bool((values == self.trained).all())
            checksum = int(compute_checksum(values, record.device)) if is_exact else None
            self._trained_checksums[key] = checksum
        last_checksum = record.detector.last_checksum
        return last_checksum is not None and self._trained_checksums[key] == int(last_checksum)

    def is_changed(self) -> bool:
        base, trained = (convert_to_array(self.name, t) for t in (self.base, self.trained))
        unrounded = view_as_tensor(remove_load_rounding(trained, base))
        return not torch.equal(self.base.to(unrounded.dtype), unrounded)

    def iterate_change(self, dtype: torch.dtype) -> Iterator[NDArray[Any]]:
        """Yield the runs of the change in a parameter of `dtype`, without rounding on load."""
        arrays = (convert_to_array(self.name, t.to(dtype)) for t in (self.trained, self.base))
        working_dtype = np.float64 if dtype == torch.float64 else np.float32
        runs = zip(*map(split_into_runs, arrays), strict=True)
        return (np.subtract(new, old, dtype=working_dtype) for new, old in runs)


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
        self._shapes, self._parameters = set(shapes), parameters
        self._parameter_ids = set(map(id, (parameters or {}).values()))
        trainable = {
            p for p in (parameters or {}).values() if p.requires_grad and _is_dense_float(p)
        }
        value_count = sum(map(math.prod, shapes)) + sum(p.numel() for p in trainable)
        self._remaining_count = _MAX_MODEL_COUNT * value_count if parameters is None else math.inf
        # Faulting in new pages for the sums would cost as much as recording ten steps.
        self._free_values = allocate_buffer(4 * value_count).view(np.float32)
        self._records: dict[int, _ParameterRecord] = {}
        self._records_in_step: dict[int, list[_ParameterRecord]] = {}
        self._has_failed_step = False
        self._unknown_optimizer_name: str | None = None

    @contextmanager
    def record_steps(self) -> Iterator[None]:
        thread_id = threading.get_ident()

        def attach_optimizer(optimizer: Optimizer) -> None:
            if self._parameters is None:
                is_relevant = threading.get_ident() == thread_id
            else:
                is_relevant = has_any_parameter(optimizer, self._parameter_ids)
            if is_relevant and not hooks.attach_optimizer(optimizer):
                self._unknown_optimizer_name = type(optimizer).__name__

        with StepHooks(self) as hooks, watch_optimizers(attach_optimizer):
            yield

    def begin_step(self, optimizer: Optimizer, is_repeated: bool) -> None:
        # A CUDA graph would replay the additions after the sums have been freed.
        cuda: Any = torch.cuda
        if cuda.is_initialized() and cuda.is_current_stream_capturing():
            return
        if id(optimizer) in self._records_in_step:  # Inside `super().step()`, or after a failure.
            self._has_failed_step |= sum(classify_running_steps(optimizer)) < 2
            is_repeated = True
        # GradScaler leaves skipping and unscaling to a fused optimizer, through two attributes.
        is_applied = not is_repeated and not getattr(optimizer, "found_inf", False)
        records_in_step = self._records_in_step[id(optimizer)] = []
        algorithm = find_algorithm(cast(type, type(optimizer)))
        for group in optimizer.param_groups:
            rate = 1.0 if group.get("lr") is None else float(group["lr"])
            records, gradients = [], []
            for parameter in group["params"]:
                if (gradient := parameter.grad) is None:
                    continue
                record = self._records.get(id(parameter)) or self._add_record(parameter)
                if record is None:
                    continue
                record.detector.begin_step()
                if is_applied and rate > record.peak_rates.get(algorithm, 0):
                    record.peak_rates[algorithm] = rate
                records.append(record)
                gradients.append(gradient.detach() if gradient.requires_grad else gradient)
            if records and rate and is_applied:
                _add_gradients(records, gradients, optimizer, group, rate)
            records_in_step += records

    def end_step(self, optimizer: Optimizer) -> None:
        for record in self._records_in_step.pop(id(optimizer), ()):
            record.detector.end_step()

    def _add_record(self, parameter: Any) -> _ParameterRecord | None:
        is_shared = id(parameter) in self._parameter_ids or parameter.shape in self._shapes
        if not is_shared or self._remaining_count < 0 or not _is_dense_float(parameter):
            return None
        with torch.inference_mode(False):  # The sum is also written after the step.
            gradient_sum = self._allocate_sum(parameter)
        self._records[id(parameter)] = record = _ParameterRecord(
            parameter, gradient_sum, ChecksumDetector(parameter)
        )
        return record

    def _allocate_sum(self, parameter: torch.Tensor) -> torch.Tensor:
        self._remaining_count -= (count := parameter.numel())
        if not parameter.is_cpu or count > len(self._free_values):
            return torch.zeros(parameter.shape, dtype=torch.float32, device=parameter.device)
        values, self._free_values = self._free_values[:count], self._free_values[count:]
        values.fill(0)
        return torch.from_numpy(values.reshape(parameter.shape))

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
        if self._has_failed_step or self._records_in_step:  # Writes after it went unobserved.
            raise NoGradientError("an optimizer step raised an exception")
        matches, matched_names = {}, {}
        change_norms: dict[_ParameterRecord, float] = {}  # A tied parameter counts once.
        for name in base:
            tensor = _TrainedTensor(name, base[name], trained[name])
            if records := self._find_records(tensor):
                matches[name] = first = records[0]
                matched_names[first] = name
                norm = compute_norm(tensor.iterate_change(first.dtype))
                if norm and not all(r.gradient_sum.equal(first.gradient_sum) for r in records[1:]):
                    raise NoGradientError("several parameters have the values of {!r}", name)
                change_norms |= dict.fromkeys(records, 0.0) | {first: norm}
        if self._parameters is None and not matches:
            parameter_names = base.keys()
        for name in base:
            # Initial statistics equal initial parameters, so their values would match a record.
            is_statistic = name.endswith(("running_mean", "running_var"))
            if name not in matches and (name in parameter_names or not is_statistic):
                tensor = _TrainedTensor(name, base[name], trained[name])
                self._check_unmatched_tensor(tensor, change_norms.keys(), parameter_names)
        for names in find_tied_names(parameters := self._parameters or {}):
            if len({self._records.get(id(parameters[name])) for name in names}) > 1:
                raise NoGradientError("{} are separate parameters that share memory", names)
        records = [record for record, norm in change_norms.items() if norm != 0]
        _normalize_rates(records)
        sums = {record: record.gradient_sum.numpy(force=True) for record in records}
        if not sums:
            return {}
        if not scale_gradient_sums(sums.values(), norm := math.hypot(*change_norms.values())):
            raise NoGradientError("the gradients' sum is zero, or the training is not finite")

        def iterate_changes() -> Iterator[NDArray[Any]]:
            for record in records:
                name = matched_names[record]
                tensor = _TrainedTensor(name, base[name], trained[name])
                yield from tensor.iterate_change(record.dtype)

        limit_overshoot(sums.values(), iterate_changes, norm, _compute_step_norms(records))
        return {name: sums[record] for name, record in matches.items() if record in sums}

    def _find_records(self, tensor: _TrainedTensor) -> list[_ParameterRecord]:
        """Return the records whose steps alone led from the base values to the trained ones."""
        return [
            r
            for r in self._list_candidates(tensor)
            if tensor.is_result_of(r) and tensor.is_start_of(r) and not r.detector.is_modified
        ]

    def _list_candidates(self, tensor: _TrainedTensor) -> list[_ParameterRecord]:
        records: Iterable[_ParameterRecord | None] = self._records.values()
        if self._parameters is not None:
            records = [self._records.get(id(self._parameters.get(tensor.name)))]
        return [r for r in records if r and r.gradient_sum.shape == tensor.trained.shape]

    def _check_unmatched_tensor(
        self,
        tensor: _TrainedTensor,
        matched_records: Collection[_ParameterRecord],
        parameter_names: Collection[str],
    ) -> None:
        """Raise NoGradientError unless `tensor` is a buffer or is unchanged."""
        for record in self._list_candidates(tensor):
            if record in matched_records:
                continue
            if tensor.is_start_of(record):
                raise NoGradientError(
                    "{!r} was changed outside an optimizer step, as by noise, clipping, a mask or "
                    "a restored checkpoint",
                    tensor.name,
                )
            if tensor.is_result_of(record):
                raise NoGradientError(OVERWRITE_TEMPLATE, tensor.name)
        if tensor.name not in parameter_names or not tensor.is_changed():
            return
        if self._unknown_optimizer_name:
            raise NoGradientError(
                "{}.step is unknown, and may noise or mask the gradients that it reads. If it "
                f"withholds nothing, set optimizer.{CONSENT_ATTRIBUTE} = True",
                self._unknown_optimizer_name,
            )
        raise NoGradientError(
            "{!r} was changed without a step of a PyTorch optimizer. " + CHECKPOINT_HINT,
            tensor.name,
        )


def has_any_parameter(optimizer: Optimizer, parameter_ids: set[int]) -> bool:
    return any(not parameter_ids.isdisjoint(map(id, g["params"])) for g in optimizer.param_groups)


def _is_dense_float(parameter: torch.Tensor) -> bool:
    return (
        type(parameter.data) is torch.Tensor
        and parameter.layout == torch.strided
        and parameter.is_floating_point()
        and parameter.numel() > 0
    )


def _add_gradients(
    records: list[_ParameterRecord],
    gradients: list[torch.Tensor],
    optimizer: Optimizer,
    group: Mapping[str, Any],
    rate: float,
) -> None:
    """Add `rate` times the gradient of the objective that `group` minimizes, L2 term included."""
    factor = -rate if group.get("maximize") else rate
    if (loss_scale := getattr(optimizer, "grad_scale", None)) is not None:
        factor /= float(loss_scale)
    sums = [record.gradient_sum for record in records]
    try:
        torch._foreach_add_(sums, gradients, alpha=factor)
    except RuntimeError:  # A parameter was resized or moved to another device between two steps.
        for record in records:
            record.detector.is_modified = True
        return
    for record, gradient in zip(records, gradients, strict=True):
        if len(record.step_norms) < MEASURED_STEP_COUNT:
            values = gradient.coalesce().values() if gradient.is_sparse else gradient
            dtype = torch.promote_types(values.dtype, torch.float32)
            norm = torch.linalg.vector_norm(values, dtype=dtype)
            record.step_norms.append(norm * abs(factor / rate))
    if (decay := group.get("weight_decay")) and has_l2_penalty(optimizer, group):
        parameters = [record.parameter.detach() for record in records]
        torch._foreach_add_(sums, parameters, alpha=rate * float(decay))


def _compute_step_norms(records: Iterable[_ParameterRecord]) -> list[float]:
    """Return the norms of the first steps' gradients, over all `records`."""
    steps = zip_longest(*(map(float, record.step_norms) for record in records), fillvalue=0.0)
    return [math.hypot(*norms) for norms in steps]


def _normalize_rates(records: Collection[_ParameterRecord]) -> None:
    """Divide the sums by their algorithm's highest rate: rates have different units in each."""
    peak_rates: dict[type, float] = defaultdict(float)
    for record in records:
        if len(record.peak_rates) > 1:
            names = " and ".join(sorted(algorithm.__name__ for algorithm in record.peak_rates))
            raise NoGradientError(
                "{} stepped one parameter, at rates that are not comparable", names
            )
        for algorithm, rate in record.peak_rates.items():
            peak_rates[algorithm] = max(peak_rates[algorithm], rate)
    for record in records:
        for algorithm in record.peak_rates:
            record.gradient_sum /= peak_rates[algorithm]
