"""The memory that this machine or container has."""

import ctypes
import os
from contextlib import suppress
from pathlib import Path

import psutil

from layerfair._support.cpus import iterate_cgroups

_MFD_CLOEXEC = 1
_LIMIT_PATHS = ("/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes")
_USAGE_PATHS = ("/sys/fs/cgroup/memory.current", "/sys/fs/cgroup/memory/memory.usage_in_bytes")


def get_usable_memory_bytes(root: Path = Path("/")) -> int:
    """Return the lowest of the physical memory and the limits of a container or a service."""
    limits = [int(psutil.virtual_memory().total)]
    for directory, is_v1 in iterate_cgroups(root):
        path = directory / ("memory.limit_in_bytes" if is_v1 else "memory.max")
        with suppress(OSError, ValueError):  # Without a limit, the file is missing or has "max".
            limits.append(int(path.read_text()))
    return min(limits)


def create_memory_file(name: str) -> int:
    """Like `os.memfd_create`, which Pythons built for an old glibc lack, such as conda-forge's."""
    libc = ctypes.CDLL(None, use_errno=True)
    if (descriptor := int(libc.memfd_create(name.encode(), _MFD_CLOEXEC))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def measure_unused_memory_share() -> float:
    """Return the share that not even the page cache uses, of the machine or the container."""
    shares = [os.sysconf("SC_AVPHYS_PAGES") / os.sysconf("SC_PHYS_PAGES")]
    for limit_path, usage_path in zip(_LIMIT_PATHS, _USAGE_PATHS, strict=True):
        with suppress(OSError, ValueError):
            limit = int(Path(limit_path).read_text())
            shares.append(1 - int(Path(usage_path).read_text()) / limit)
    return min(shares)
