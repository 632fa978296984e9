"""Checksums that detect any write to a tensor.

PyTorch's version counter does not suffice: it misses writes through `.data` and NumPy views.
"""

from collections.abc import Callable
from functools import partial

import torch
from xxhash import xxh3_64_intdigest

# An accelerator's checksum stays on its device, so that no training step waits for a transfer.
Checksum = int | torch.Tensor

_INTEGER_DTYPE_BY_SIZE = {1: torch.int8, 2: torch.int16}


def _view_bytes(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach().contiguous().view(-1).view(torch.uint8)


def is_host_device(device: torch.device) -> bool:
    return device.type == "cpu"


def compute_checksum(tensor: torch.Tensor, device: torch.device) -> Checksum:
    """Return the checksum that the values of `tensor` have on `device`."""
    content = _view_bytes(tensor)
    if is_host_device(device):
        return xxh3_64_intdigest(content.cpu().numpy().data)
    words = content.view(_INTEGER_DTYPE_BY_SIZE.get(tensor.element_size(), torch.int32))
    return words.sum(dtype=torch.int64).to(device)


def bind_checksum(tensor: torch.Tensor, device: torch.device) -> Callable[[], Checksum]:
    """Return a faster `compute_checksum`, which is valid while `tensor` keeps its address."""
    if is_host_device(device) and tensor.is_cpu and tensor.is_contiguous():
        return partial(xxh3_64_intdigest, _view_bytes(tensor).numpy().data)
    return partial(compute_checksum, tensor, device)
