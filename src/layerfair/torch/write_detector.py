"""Detect any write to a parameter between two optimizer steps.

Two checksums a step take longer than adding the gradient, and far longer if that is sparse. A large
CPU tensor therefore gets a copy-on-write snapshot instead, which costs nothing until some code
requests a mutable pointer to it. See journal/gradient-recorder.md.
"""

from contextlib import suppress
from functools import cache
from typing import Any

import torch

from layerfair.torch.checksums import MIN_LARGE_BYTES, Checksum, bind_checksum, compute_checksum

_internals: Any = torch._C


class ChecksumDetector:
    """Create it before the first step, and call `end_step` after each that has begun."""

    def __init__(self, parameter: torch.Tensor) -> None:
        self._parameter, self._device = parameter, parameter.device
        self._address: int | None = None
        self.is_modified: bool | torch.Tensor = False
        self.first_checksum = self._compute_checksum()
        # None while the parameter is known to hold the result of the last step.
        self._last_checksum: Checksum | None = None

    def begin_step(self) -> None:
        if self._last_checksum is not None:
            self.is_modified |= self._compute_checksum() != self._last_checksum

    def end_step(self) -> None:
        self._last_checksum = self._compute_checksum()

    def release_snapshot(self) -> None:
        """Call this when the training has ended, before the following methods."""

    def is_last_result(self, values: torch.Tensor) -> bool:
        """Return True if `values` are known to be the last step's result without reading them."""
        return self._last_checksum is None and _get_layout(values) == _get_layout(self._parameter)

    def get_last_checksum(self) -> int:
        if self._last_checksum is None:
            self._last_checksum = self._compute_checksum()
        return int(self._last_checksum)

    def _compute_checksum(self) -> Checksum:
        if (address := self._parameter.data_ptr()) != self._address:
            self._address, self._checksum = address, bind_checksum(self._parameter, self._device)
        return self._checksum()


class SnapshotDetector(ChecksumDetector):
    """Takes a snapshot after a step, if no mutable pointer was requested before that step.

    Otherwise, as with torch.compile, the snapshot would become a copy, so checksums are used.
    """

    def __init__(self, parameter: torch.Tensor) -> None:
        self._was_read_only: bool = _internals._is_cow_tensor(parameter)
        self._snapshot: torch.Tensor | None = None
        super().__init__(parameter)

    def begin_step(self) -> None:
        if self._snapshot is not None or self._last_checksum is not None:
            self._was_read_only = _internals._is_cow_tensor(self._parameter)
        self.release_snapshot()
        super().begin_step()

    def end_step(self) -> None:
        parameter = self._parameter
        snapshot = take_snapshot(parameter) if self._was_read_only else None
        if snapshot is None:
            super().end_step()
            take_snapshot(parameter)  # Without its clone, the parameter is marked but never copied.
            return
        if not parameter.untyped_storage().resizable():
            # It may have no allocator, as after torch.load, and a copy would then crash PyTorch.
            parameter.data = snapshot.clone()
            snapshot = torch._lazy_clone(parameter.detach())
        self._snapshot, self._last_checksum = snapshot, None

    def release_snapshot(self) -> None:
        snapshot, self._snapshot = self._snapshot, None
        if snapshot is not None and _get_layout(snapshot) != _get_layout(self._parameter):
            self._last_checksum = compute_checksum(snapshot, self._device)
        del snapshot
        self._parameter.data_ptr()  # Ends copy-on-write, which is thread-safe only under the GIL.

    def _compute_checksum(self) -> Checksum:
        return compute_checksum(self._parameter, self._device)  # A kept view prevents snapshots.


def is_worth_a_snapshot(parameter: torch.Tensor) -> bool:
    return parameter.is_cpu and parameter.nbytes >= MIN_LARGE_BYTES and _are_snapshots_reliable()


@cache
def _are_snapshots_reliable() -> bool:
    """Test the private functions of PyTorch that snapshots need. Some builds of 2.4 lack one."""
    tensor = torch.zeros(1, dtype=torch.float32, device="cpu")
    with suppress(AttributeError, TypeError):
        if (snapshot := take_snapshot(tensor)) is not None and _internals._is_cow_tensor(tensor):
            view = tensor.data.numpy()
            view.fill(1)
            is_detected = _get_layout(snapshot) != _get_layout(tensor) and not snapshot.any()
            return is_detected and take_snapshot(tensor) is None
    return False


def take_snapshot(parameter: torch.Tensor) -> torch.Tensor | None:
    """Make `parameter` copy-on-write and return its clone, or None if a write could bypass that."""
    # The parameter and this storage object hold one reference each. A third may be a NumPy view's.
    storage: Any = parameter.untyped_storage()
    if parameter.is_cpu and _internals._storage_Use_Count(storage._cdata) == 2:
        with suppress(RuntimeError):  # PyTorch does not own shared, mapped or NumPy's memory.
            return torch._lazy_clone(parameter.detach())
    return None


def _get_layout(tensor: torch.Tensor) -> tuple[object, ...]:
    """Unlike `data_ptr`, this requests no mutable pointer."""
    address = _internals._data_address(tensor) + tensor.storage_offset() * tensor.element_size()
    return address, tensor.shape, tensor.stride(), tensor.dtype
