"""The number of CPUs for which pools of threads and processes are sized."""

import math
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path


def count_usable_cpus(root: Path = Path("/")) -> int:
    """Return the lowest of the affinity mask's size and the cgroup quotas, which are rounded up."""
    if hasattr(os, "sched_getaffinity"):
        return min([len(os.sched_getaffinity(0)), *_read_quotas(root)])
    return os.cpu_count() or 1


def iterate_cgroups(root: Path) -> Iterator[tuple[Path, bool]]:
    """Yield the directories of this process's cgroups and their ancestors, and which are of v1."""
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            group = Path(path.lstrip("/"))
            for ancestor in (group, *group.parents):
                yield root / "sys/fs/cgroup" / controllers / ancestor, bool(controllers)


def _read_quotas(root: Path) -> Iterator[int]:
    for directory, is_v1 in iterate_cgroups(root):
        names = ("cpu.cfs_quota_us", "cpu.cfs_period_us") if is_v1 else ("cpu.max",)
        # Without a limit, the files are missing or the quota is "max" or -1.
        with suppress(OSError):
            quota, period = " ".join((directory / n).read_text() for n in names).split()
            if quota.isdigit():
                yield math.ceil(int(quota) / int(period))
