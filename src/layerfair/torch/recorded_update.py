"""`record_update`: the gradient recorder for a training loop outside the member loops."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext
from weakref import WeakKeyDictionary

import numpy as np
import torch
from torch import nn

from layerfair.client.update_builder import NoGradientError, UpdateBuilder
from layerfair.errors import InvalidUpdateError
from layerfair.protocol.update_direction import UpdateDirection, parse_update_direction
from layerfair.tensors import Weights
from layerfair.tensors.gradients import Delta
from layerfair.torch.checksums import compute_checksum
from layerfair.torch.recorder import GradientRecorder
from layerfair.torch.state_dict import convert_to_array, get_tensors, match_local_names
from layerfair.torch.step_hooks import watch_optimizers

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


class _BaseWeights:
    """The values before training. A frozen parameter is copied only once it is unfrozen."""

    def __init__(self, tensors: dict[str, torch.Tensor]) -> None:
        self._frozen = {
            name: (tensor, tensor.dtype, compute_checksum(tensor, _HOST))
            for name, tensor in tensors.items()
            if isinstance(tensor, nn.Parameter) and not tensor.requires_grad and tensor.numel()
        }
        self.arrays = {
            name: convert_to_array(name, tensor).copy()
            for name, tensor in tensors.items()
            if name not in self._frozen
        }

    def copy_unfrozen_parameters(self, _optimizer: object) -> None:
        for name, (tensor, _, _) in self._frozen.items():
            if tensor.requires_grad and name not in self.arrays and self._is_intact(name, tensor):
                self.arrays[name] = convert_to_array(name, tensor).copy()

    def _is_intact(self, name: str, tensor: torch.Tensor) -> bool:
        _, dtype, checksum = self._frozen[name]
        return tensor.dtype != dtype or bool(compute_checksum(tensor, _HOST) == checksum)

    def pop_change(self, name: str, tensor: torch.Tensor) -> np.ndarray:
        """Return the tensor's change, without the rounding of a conversion to another dtype."""
        change = np.zeros(tensor.shape, np.float32)
        if name in self.arrays:
            trained = convert_to_array(name, tensor)
            base = self.arrays.pop(name).astype(trained.dtype, copy=False)
            dtype = np.result_type(trained.dtype, np.float32)
            with np.errstate(over="ignore", invalid="ignore"):
                np.subtract(trained, base, out=change, dtype=dtype)
            if np.isnan(change).any():  # An unchanged non-finite value minus itself.
                change[(trained == base) | (np.isnan(trained) & np.isnan(base))] = 0
        elif not self._is_intact(name, tensor):
            raise InvalidUpdateError(
                f"parameter {name!r} had requires_grad=False when record_update began, but was "
                "changed outside an optimizer step; register it as a buffer, or unfreeze it first"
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
    parameters = {n: t for n, t in tensors.items() if isinstance(t, nn.Parameter)}
    base, recorder, update = _BaseWeights(tensors), GradientRecorder(parameters), RecordedUpdate()
    with (
        watch_optimizers(base.copy_unfrozen_parameters),
        recorder.record_steps() if is_recording else nullcontext(),
    ):
        yield update
    tensors = {name: tensor for name, tensor in get_tensors(model).items() if name in tensors}
    if missing_names := base.arrays.keys() - tensors.keys():
        raise InvalidUpdateError(f"training removed tensor {min(missing_names)!r} from the model")
    builder = _builders.setdefault(model, UpdateBuilder())
    gradients: Weights = {}
    if is_recording:
        trained = {name: convert_to_array(name, tensors[name]) for name in base.arrays}
        try:
            gradients = recorder.compute_gradients(base.arrays, trained, parameters)
        except NoGradientError as error:
            builder.report_fallback(error)
    update._delta = Delta(
        {n: gradients[n] if n in gradients else base.pop_change(n, t) for n, t in tensors.items()},
        "gradient" if gradients else "weights",
    )
    if not gradients and not any(array.any() for array in update.delta.values()):
        builder.report_zero_update()
