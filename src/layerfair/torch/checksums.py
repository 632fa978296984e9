"""Checksums that detect any write to a tensor.

PyTorch's version counter does not suffice: it misses writes through `.data` and NumPy views.
"""

from collections.abc import Callable
from functools import cache, partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

# An accelerator's checksum stays on its device, so that no training step waits for a transfer.
Checksum = int | torch.Tensor

_INTEGER_DTYPE_BY_SIZE = {1: torch.int8, 2: torch.int16}
# Bounds an accelerator's memory for the keys, and for their products, to 8 MiB each.
_CHUNK_WORD_COUNT = 1 << 20
_CHUNK_MULTIPLIER = 0x5851F42D4C957F2D


def _view_bytes(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach().contiguous().view(-1).view(torch.uint8)


def view_as_array(tensor: torch.Tensor) -> NDArray[Any]:
    """Like `Tensor.numpy`, which would make the storage non-resizable for ever.

    The array is invalid once the tensor has been resized.
    """
    tensor = tensor.detach().cpu()
    return np.from_dlpack(tensor) if type(tensor) is torch.Tensor else tensor.numpy(force=True)


def get_layout(tensor: torch.Tensor) -> tuple[object, ...]:
    """Return a value that is equal for tensors that read the same memory in the same way."""
    return tensor.device, tensor.data_ptr(), tensor.shape, tensor.stride(), tensor.dtype


def is_host_device(device: torch.device) -> bool:
    return device.type == "cpu"


def compute_checksum(tensor: torch.Tensor, device: torch.device) -> Checksum:
    """Return the checksum that the values of `tensor` have on `device`."""
    content = _view_bytes(tensor)
    if is_host_device(device):
        return xxh3_64_intdigest(view_as_array(content).data)
    words = content.view(_INTEGER_DTYPE_BY_SIZE.get(tensor.element_size(), torch.int32))
    # Sums modulo 2^64 are equal on every device. Each index has its own key, so order matters.
    keys, checksum = _create_keys(words.device), words.new_zeros((), dtype=torch.int64)
    for chunk in words.split(_CHUNK_WORD_COUNT):  # type: ignore[no-untyped-call]
        checksum = checksum * _CHUNK_MULTIPLIER + (chunk * keys[: len(chunk)]).sum()
    return checksum.to(device)


@cache
def _create_keys(device: torch.device) -> torch.Tensor:
    """Return constant pseudorandom int64 values. They are odd, so any one changed word counts."""
    keys = np.random.default_rng(0).integers(-(2**63), 2**63, _CHUNK_WORD_COUNT, np.int64)
    return torch.from_numpy(keys | 1).to(device)


def bind_checksum(tensor: torch.Tensor, device: torch.device) -> Callable[[], Checksum]:
    """Return a faster `compute_checksum`, which is valid while `tensor` keeps its layout."""
    if is_host_device(device) and tensor.is_cpu and tensor.is_contiguous():
        return partial(xxh3_64_intdigest, view_as_array(_view_bytes(tensor)).data)
    return partial(compute_checksum, tensor, device)
