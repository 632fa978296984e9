"""`record_update`: the gradient recorder for a training loop outside the member loops."""

import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext
from functools import partial
from typing import IO, Any
from weakref import WeakKeyDictionary

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from layerfair.client.update_builder import NoGradientError, UpdateBuilder
from layerfair.errors import InvalidUpdateError
from layerfair.protocol.update_direction import UpdateDirection, parse_update_direction
from layerfair.tensors import Weights
from layerfair.tensors.gradients import Delta
from layerfair.torch.checksums import compute_checksum
from layerfair.torch.merged_tensors import find_merged_names
from layerfair.torch.modes import has_evaluating_override
from layerfair.torch.recorder import GradientRecorder
from layerfair.torch.state_dict import (
    convert_to_array,
    find_parameters,
    get_tensors,
    match_local_names,
)
from layerfair.torch.step_hooks import watch_optimizers

# A smaller tensor is copied in less time than a call to map it takes.
MIN_LARGE_BYTES = 256 * 1024
_HOST = torch.device("cpu")
_builders: WeakKeyDictionary[nn.Module, UpdateBuilder] = WeakKeyDictionary()


class RecordedUpdate:
    """The result of `record_update`, available after its block."""

    def __init__(self) -> None:
        self._delta: Delta | None = None

    @property
    def delta(self) -> Delta:
        """Float32 arrays by tensor name, for `Client.submit_delta` or `MemberUpdate`."""
        if self._delta is None:
            raise RuntimeError("delta is available after the record_update block has completed")
        return self._delta

    @property
    def direction(self) -> UpdateDirection:
        return self.delta.direction


class _BaseWeights(Mapping[str, NDArray[Any]]):
    """The values before training. A frozen parameter is saved only once it is unfrozen.

    Large tensors are in `file`, so that the gradient sums are the only copy in memory.
    """

    def __init__(
        self, tensors: dict[str, torch.Tensor], parameters: dict[str, torch.Tensor], file: IO[bytes]
    ) -> None:
        self._file = file
        self._readers: dict[str, Callable[[], NDArray[Any]]] = {}
        self._frozen = {
            name: (tensor, tensor.dtype, compute_checksum(tensor, _HOST))
            for name, tensor in parameters.items()
            if not tensor.requires_grad and tensor.numel()
        }
        for name, tensor in tensors.items():
            if name not in self._frozen:
                self._save_tensor(name, tensor)

    def __getitem__(self, name: str) -> NDArray[Any]:
        return np.asarray(self._readers[name]())

    def __iter__(self) -> Iterator[str]:
        return iter(self._readers)

    def __len__(self) -> int:
        return len(self._readers)

    def _save_tensor(self, name: str, tensor: torch.Tensor) -> None:
        array, file = convert_to_array(name, tensor), self._file
        if array.nbytes < MIN_LARGE_BYTES:
            self._readers[name] = array.copy().view
            return
        self._readers[name] = partial(np.memmap, file, array.dtype, "r", file.tell(), array.shape)
        file.write(array.ravel().view(np.uint8).data)

    def save_unfrozen_parameters(self, _optimizer: object) -> None:
        for name, (tensor, _, _) in self._frozen.items():
            if tensor.requires_grad and name not in self._readers and self._is_intact(name, tensor):
                self._save_tensor(name, tensor)

    def _is_intact(self, name: str, tensor: torch.Tensor) -> bool:
        _, dtype, checksum = self._frozen[name]
        return tensor.dtype != dtype or bool(compute_checksum(tensor, _HOST) == checksum)

    def compute_change(self, name: str, tensor: torch.Tensor) -> np.ndarray:
        """Return the tensor's change, without the rounding of a conversion to another dtype."""
        change = np.zeros(tensor.shape, np.float32)
        if name in self._readers:
            trained = convert_to_array(name, tensor)
            base = self[name].astype(trained.dtype, copy=False)
            dtype = np.result_type(trained.dtype, np.float32)
            with np.errstate(over="ignore", invalid="ignore"):
                np.subtract(trained, base, out=change, dtype=dtype)
            if np.isnan(change).any():  # An unchanged non-finite value minus itself.
                change[(trained == base) | (np.isnan(trained) & np.isnan(base))] = 0
        elif not self._is_intact(name, tensor):
            raise InvalidUpdateError(
                f"parameter {name!r} had requires_grad=False when record_update began, but was "
                "changed outside an optimizer step; register it as a buffer, or unfreeze it first. "
                "If eval() merges an adapter into it, stay in training mode throughout the block"
            )
        return change


@contextmanager
def record_update(
    model: nn.Module,
    *,
    local_tensors: Sequence[str] = (),
    update_direction: UpdateDirection = "gradient",
) -> Iterator[RecordedUpdate]:
    """Record the training of `model` inside the block, as the member loops do.

    Load the base version before the block. The delta omits the tensors that match a glob pattern
    in `local_tensors`.
    """
    is_recording = parse_update_direction(update_direction) == "gradient"
    tensors = get_tensors(model)
    local_names = match_local_names(tensors, local_tensors)
    tensors = {name: tensor for name, tensor in tensors.items() if name not in local_names}
    parameters = find_parameters(model, tensors)
    recorder, update = GradientRecorder(parameters), RecordedUpdate()
    builder = _builders.setdefault(model, UpdateBuilder())
    may_begin_merged = has_evaluating_override(model)
    with tempfile.TemporaryFile(prefix="layerfair-base-") as file:
        base = _BaseWeights(tensors, parameters, file)
        with (
            watch_optimizers(base.save_unfrozen_parameters),
            recorder.record_steps() if is_recording else nullcontext(),
        ):
            yield update
            tensors = {n: tensor for n, tensor in get_tensors(model).items() if n in tensors}
        if missing_names := set(base) - tensors.keys():
            raise InvalidUpdateError(f"training removed tensor {min(missing_names)!r}")
        gradients: Weights = {}
        if is_recording:
            trained = {name: convert_to_array(name, tensors[name]) for name in base}
            try:
                gradients = recorder.compute_gradients(base, trained, parameters)
            except NoGradientError as error:
                builder.report_fallback(error)
        del recorder  # After a fallback, the changes replace its sums.
        changes = {n: base.compute_change(n, t) for n, t in tensors.items() if n not in gradients}
    if may_begin_merged or has_evaluating_override(model):
        changed_names = [name for name, change in changes.items() if change.any()]
        if merged_names := find_merged_names(model, changed_names):
            raise InvalidUpdateError(
                f"eval() changes tensor {min(merged_names)!r}, as by merging an adapter, so its "
                "change is not that of the training; begin and end record_update in training mode"
            )
    arrays = {name: gradients[name] if name in gradients else changes[name] for name in tensors}
    update._delta = Delta(arrays, "gradient" if gradients else "weights", local_names)
    if not gradients and not any(array.any() for array in arrays.values()):
        builder.report_zero_update()
