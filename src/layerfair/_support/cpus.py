"""The number of CPUs for which pools of threads and processes are sized."""

import os


def count_usable_cpus() -> int:
    """Unlike `os.cpu_count`, respect the affinity mask that taskset or a container has set."""
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1
