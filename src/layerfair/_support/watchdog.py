"""Distinguish a hung process from one that is busy or starved of CPU.

Time is counted in samples, so a pause of the observer or of the whole machine counts as one.
"""

import asyncio
import ctypes
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NoReturn

import psutil

SAMPLE_SECONDS = 0.25
_TICK_SECONDS = 0.2
MAX_IDLE_SECONDS = 5.0
# A process that uses less CPU time than this in MAX_IDLE_SECONDS only runs its timers.
_MIN_BUSY_CPU_SECONDS = 0.1


def _list_threads(process: psutil.Process) -> list[psutil.Process]:
    threads = []
    for thread in process.threads():
        with suppress(psutil.NoSuchProcess):
            threads.append(psutil.Process(thread.id))
    return threads


def _list_thread_states(process: psutil.Process) -> set[str]:
    states: set[str] = set()
    for thread in _list_threads(process):
        with suppress(psutil.NoSuchProcess):
            states.add(thread.status())
    return states


async def count_ticks(ticks: ctypes.c_int64) -> NoReturn:
    """Increment a progress counter in shared memory for as long as the event loop runs."""
    while True:
        ticks.value += 1
        await asyncio.sleep(_TICK_SECONDS)


def count_context_switches(process: psutil.Process) -> int:
    """Return a progress counter for a program that has periodic timers but no heartbeat."""
    switch_count = 0
    for thread in _list_threads(process):
        with suppress(psutil.NoSuchProcess):
            switch_count += sum(thread.num_ctx_switches())
    return switch_count


@dataclass
class Watchdog:
    """Observes `process`, whose `get_progress()` changes for as long as it works.

    Without progress, it is hung once all of its threads were asleep or stopped for
    `max_idle_seconds`, or once it has used `max_cpu_seconds`. Time spent waiting for a CPU or for
    the disk counts toward neither limit, since a restart would not help.
    """

    process: psutil.Process
    get_progress: Callable[[], int]
    max_cpu_seconds: float = float("inf")
    max_idle_seconds: float = field(default_factory=lambda: MAX_IDLE_SECONDS)
    idle_seconds: float = 0.0

    async def wait_for_failure(self) -> str:
        """Return a predicate such as "exited", once the process has exited or is hung."""
        progress, cpu_at_progress, cpu_at_activity = None, 0.0, 0.0
        with suppress(psutil.NoSuchProcess):
            while self.process.status() != psutil.STATUS_ZOMBIE:
                cpu_seconds = sum(self.process.cpu_times()[:2])
                previous_progress, progress = progress, self.get_progress()
                if has_progressed := progress != previous_progress:
                    cpu_at_progress = cpu_seconds
                if has_progressed or cpu_seconds - cpu_at_activity > _MIN_BUSY_CPU_SECONDS:
                    self.idle_seconds, cpu_at_activity = 0.0, cpu_seconds
                elif _list_thread_states(self.process).isdisjoint(
                    (psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP)
                ):
                    self.idle_seconds += SAMPLE_SECONDS
                if self.idle_seconds >= self.max_idle_seconds:
                    return f"was stopped or blocked for {self.max_idle_seconds:g} s"
                if cpu_seconds - cpu_at_progress > self.max_cpu_seconds:
                    return f"used {self.max_cpu_seconds:g} s of CPU time without progress"
                await asyncio.sleep(SAMPLE_SECONDS)
        return "exited"
