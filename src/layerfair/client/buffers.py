"""Model-sized buffers that are reused from round to round.

In a virtual machine whose host reclaims free pages, faulting in the huge pages of a new NumPy array
costs more than the download into it. See journal/client-transfers.md.
"""

import mmap
import sys
import weakref
from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.tensors import Weights

_MIN_REUSED_BYTES = 4 << 20
_ALIGNMENT_BYTES = 64
# No lock: deque operations are atomic, and a finalizer can run at any point in any thread.
_free_mappings: deque[mmap.mmap] = deque(maxlen=8)


def _release_mapping(mapping: mmap.mmap) -> None:
    # The kernel takes the pages back under memory pressure, and otherwise leaves them mapped.
    with suppress(AttributeError, OSError):  # Not every platform has MADV_FREE.
        mapping.madvise(mmap.MADV_FREE)
    _free_mappings.append(mapping)


def _acquire_mapping(size: int) -> mmap.mmap:
    with suppress(IndexError):
        for _ in range(len(_free_mappings)):
            if size <= len(mapping := _free_mappings.pop()) <= 2 * size:
                return mapping
            _free_mappings.appendleft(mapping)  # A round uses both compact and model-sized buffers.
    # The slack lets a download and its aligned copy use each other's mappings.
    size += size // 8
    if sys.platform == "win32":
        return mmap.mmap(-1, size)
    return mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)


def allocate_buffer(size: int) -> NDArray[np.uint8]:
    """Return uninitialized bytes, which are reused only after the last view of them is gone."""
    if size < _MIN_REUSED_BYTES:
        return np.empty(size, np.uint8)
    # Freeing this raises glibc's dynamic thresholds (see M_MMAP_THRESHOLD in mallopt(3)). It would
    # otherwise return the temporary arrays of each run of values to the kernel.
    np.empty(_MIN_REUSED_BYTES, np.uint8)
    mapping = _acquire_mapping(size)
    buffer = np.frombuffer(mapping, np.uint8, size)
    weakref.finalize(buffer, _release_mapping, mapping).atexit = False
    return buffer


def copy_weights(weights: Mapping[str, NDArray[Any]]) -> Weights:
    """Return writable, contiguous copies in one buffer."""
    sizes = [array.nbytes + -array.nbytes % _ALIGNMENT_BYTES for array in weights.values()]
    buffer, offset, copies = allocate_buffer(sum(sizes)), 0, {}
    for (name, array), size in zip(weights.items(), sizes, strict=True):
        copies[name] = buffer[offset : offset + array.nbytes].view(array.dtype).reshape(array.shape)
        np.copyto(copies[name], array)
        offset += size
    return copies
