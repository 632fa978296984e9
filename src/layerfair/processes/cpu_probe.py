"""Measure how long this machine takes to wake a process and run a fixed computation."""

import asyncio
import ctypes
import math
import mmap
import random
import time
from contextlib import suppress
from functools import cache
from typing import Literal, NoReturn

_ITERATION_COUNT = 400_000  # About 6 ms, which is longer than a scheduler's time slice.
_INTERVAL_SECONDS = 2.0
_POLL_SECONDS = 0.25


def _read_scheduled_seconds() -> float:
    """Return this thread's CPU time, plus its time in run queues if the platform says."""
    with suppress(OSError), open("/proc/thread-self/schedstat", "rb") as file:
        return time.thread_time() + int(file.read().split()[1]) / 1e9
    return time.thread_time()


class CpuProbe(ctypes.Structure):
    """Lives in shared memory. An otherwise idle process runs it, so that it waits for no GIL.

    The resource "cpu" includes the wait for other processes. The resource "timer" has only the
    time during which the machine or the process was stopped, which load does not obscure.
    """

    _fields_ = (
        ("is_urgent", ctypes.c_bool),  # The reader sets this to get every result.
        ("cpu_seconds", ctypes.c_double),
        ("timer_seconds", ctypes.c_double),
    )

    async def run(self) -> NoReturn:
        computed_at, generator = 0.0, random.SystemRandom()
        while True:
            # A fixed period could stay in phase with a CPU quota's.
            delay = _POLL_SECONDS * generator.uniform(0.8, 1.2)
            scheduled_seconds, due_at = _read_scheduled_seconds(), time.monotonic() + delay
            await asyncio.sleep(delay)
            if self.is_urgent or due_at - computed_at >= _INTERVAL_SECONDS:
                sum(range(_ITERATION_COUNT))
                computed_at = time.monotonic()
                self.cpu_seconds = computed_at - due_at
            late_seconds = time.monotonic() - due_at
            late_seconds -= _read_scheduled_seconds() - scheduled_seconds
            self.timer_seconds = max(late_seconds, math.ulp(0))

    def pop_results(self) -> dict[Literal["cpu", "timer"], float]:
        """Return the latest durations that no earlier call has returned."""
        results: dict[Literal["cpu", "timer"], float] = {}
        if self.cpu_seconds:
            results["cpu"], self.cpu_seconds = self.cpu_seconds, 0
        if self.timer_seconds:
            results["timer"], self.timer_seconds = self.timer_seconds, 0
        return results


@cache
def get_cpu_probe() -> CpuProbe:
    """Return the instance that this process shares with those that it forks afterwards."""
    return CpuProbe.from_buffer(mmap.mmap(-1, ctypes.sizeof(CpuProbe)))
