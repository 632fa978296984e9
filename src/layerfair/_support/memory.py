"""The memory that this machine or container has."""

from contextlib import suppress
from pathlib import Path

import psutil

_LIMIT_PATHS = ("/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes")


def get_usable_memory_bytes() -> int:
    """Return the lower of the physical memory and the container's limit, in cgroup v1 or v2."""
    limits = [int(psutil.virtual_memory().total)]
    for path in _LIMIT_PATHS:
        with suppress(OSError, ValueError):  # Without a limit, the file is missing or has "max".
            limits.append(int(Path(path).read_text()))
    return min(limits)
