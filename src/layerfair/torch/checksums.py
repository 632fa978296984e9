"""Checksums that detect any write to a tensor.

PyTorch's version counter does not suffice: it misses writes through `.data` and NumPy views.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

# An accelerator's checksum stays on its device, so that no training step waits for a transfer.
Checksum = int | torch.Tensor

# For a smaller tensor, the calls that avoid a checksum or a copy take longer than those do.
MIN_LARGE_BYTES = 256 * 1024
_INTEGER_DTYPE_BY_SIZE = {1: torch.int8, 2: torch.int16}


def _view_bytes(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach().contiguous().view(-1).view(torch.uint8)


def view_as_array(tensor: torch.Tensor) -> NDArray[Any]:
    """Like `Tensor.numpy`, but a large storage stays resizable, as `SnapshotDetector` needs."""
    tensor = tensor.detach().cpu()
    is_large = type(tensor) is torch.Tensor and tensor.nbytes >= MIN_LARGE_BYTES
    return np.from_dlpack(tensor) if is_large else tensor.numpy(force=True)


def is_host_device(device: torch.device) -> bool:
    return device.type == "cpu"


def compute_checksum(tensor: torch.Tensor, device: torch.device) -> Checksum:
    """Return the checksum that the values of `tensor` have on `device`."""
    content = _view_bytes(tensor)
    if is_host_device(device):
        return xxh3_64_intdigest(view_as_array(content).data)
    words = content.view(_INTEGER_DTYPE_BY_SIZE.get(tensor.element_size(), torch.int32))
    return words.sum(dtype=torch.int64).to(device)


def bind_checksum(tensor: torch.Tensor, device: torch.device) -> Callable[[], Checksum]:
    """Return a faster `compute_checksum`, which is valid while `tensor` keeps its address."""
    if is_host_device(device) and tensor.is_cpu and tensor.is_contiguous():
        return partial(xxh3_64_intdigest, _view_bytes(tensor).numpy().data)
    return partial(compute_checksum, tensor, device)
