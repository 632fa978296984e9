"""The number of CPUs for which pools of threads and processes are sized."""

import os


def count_usable_cpus() -> int:
    """Count the CPUs in the affinity mask, which taskset or a container may have narrowed."""
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1
