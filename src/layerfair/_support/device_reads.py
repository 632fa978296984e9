"""Read what a storage device holds, which can differ from the page cache's copy."""

import errno
import mmap
import os
from pathlib import Path

DAMAGE_ERRORS = (errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO))
"""Other errors of a read, such as too many open files, say nothing about the data."""
# O_DIRECT needs an offset and a length that are multiples of the device's logical block size.
_ALIGNMENT_BYTES = 64 * 1024


class DeviceReader:
    """Reuses one buffer, since faulting in a new one costs more CPU time than the read."""

    def __init__(self) -> None:
        self._buffer = memoryview(b"")

    def read_range(self, path: Path | str, offset: int, size: int) -> memoryview:
        """Return `size` bytes at `offset`, or fewer at the file's end, valid until the next call.

        The kernel first writes the range's dirty pages. Cached and memory-mapped pages stay cached.
        """
        start = offset - offset % _ALIGNMENT_BYTES
        length = (offset + size - start) // _ALIGNMENT_BYTES * _ALIGNMENT_BYTES + _ALIGNMENT_BYTES
        if len(self._buffer) < length:
            self._buffer = memoryview(mmap.mmap(-1, length))
        with open(_open_uncached(path), "rb", buffering=0) as file:
            byte_count = os.preadv(file.fileno(), [self._buffer[:length]], start)
        return self._buffer[offset - start : min(byte_count, offset + size - start)]


def read_from_device(path: Path | str, offset: int, size: int) -> bytes:
    return bytes(DeviceReader().read_range(path, offset, size))


def _open_uncached(path: Path | str) -> int:
    try:
        return os.open(path, os.O_RDONLY | os.O_DIRECT)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    # The file system has no O_DIRECT. This evicts the pages that are clean and not memory-mapped.
    descriptor = os.open(path, os.O_RDONLY)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    return descriptor
