"""Measure how long this machine takes to wake a process and run a fixed computation."""

import asyncio
import ctypes
import mmap
import random
import time
from functools import cache
from typing import NoReturn

_ITERATION_COUNT = 400_000  # About 6 ms, which is longer than a scheduler's time slice.
_INTERVAL_SECONDS = 2.0
_POLL_SECONDS = 0.25


class CpuProbe(ctypes.Structure):
    """Lives in shared memory. An otherwise idle process runs it, so that it waits for no GIL."""

    _fields_ = (
        ("is_urgent", ctypes.c_bool),  # The reader sets this to get results more often.
        ("count", ctypes.c_int64),
        ("seconds", ctypes.c_double),
    )

    async def run(self) -> NoReturn:
        probed_at, generator = 0.0, random.SystemRandom()
        while True:
            # A fixed period could stay in phase with a CPU quota's.
            delay = _POLL_SECONDS * generator.uniform(1, 1.5)
            due_at = time.monotonic() + delay
            await asyncio.sleep(delay)
            if self.is_urgent or due_at - probed_at >= _INTERVAL_SECONDS:
                sum(range(_ITERATION_COUNT))
                probed_at = time.monotonic()
                self.seconds = probed_at - due_at
                self.count += 1


@cache
def get_cpu_probe() -> CpuProbe:
    """Return the instance that this process shares with those that it forks afterwards."""
    return CpuProbe.from_buffer(mmap.mmap(-1, ctypes.sizeof(CpuProbe)))
