"""Distinguish a hung process from one that is busy or starved of CPU.

Time is counted in samples, so a pause of the observer or of the whole machine counts as one.
"""

import ctypes
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NoReturn

import psutil

from layerfair._support.concurrency import sleep_until_tick

SAMPLE_SECONDS = 0.25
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


async def count_ticks(ticks: ctypes.c_int64, interval: float = 2 * SAMPLE_SECONDS) -> NoReturn:
    """Increment a progress counter in shared memory for as long as the event loop runs."""
    while True:
        ticks.value += 1
        await sleep_until_tick(interval)


def create_cpu_counter(pid: int) -> Callable[[], int]:
    """Return a progress counter for a program that has periodic timers but no heartbeat.

    It counts nanoseconds of CPU time, so it changes whenever any thread has run.
    """
    clock_id = ctypes.c_int()
    if ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock_id)):
        raise psutil.NoSuchProcess(pid)

    def count_nanoseconds() -> int:
        try:
            return time.clock_gettime_ns(clock_id.value)
        except OSError:
            raise psutil.NoSuchProcess(pid) from None

    return count_nanoseconds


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
        progress, cpu_at_stall, cpu_at_activity, is_tick_due = None, None, 0.0, False
        with suppress(psutil.NoSuchProcess):
            while True:
                await sleep_until_tick(SAMPLE_SECONDS)
                previous_progress, progress = progress, self.get_progress()
                if progress != previous_progress:  # The usual case needs no read of /proc.
                    self.idle_seconds, cpu_at_stall, is_tick_due = 0.0, None, False
                    continue
                if not is_tick_due:  # A worker ticks once in two samples.
                    self.idle_seconds, is_tick_due = SAMPLE_SECONDS, True
                    continue
                if self.process.status() == psutil.STATUS_ZOMBIE:
                    break
                cpu_seconds = sum(self.process.cpu_times()[:2])
                if cpu_at_stall is None:
                    cpu_at_stall = cpu_at_activity = cpu_seconds
                if cpu_seconds - cpu_at_activity > _MIN_BUSY_CPU_SECONDS:
                    self.idle_seconds, cpu_at_activity = 0.0, cpu_seconds
                elif _list_thread_states(self.process).isdisjoint(
                    (psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP)
                ):
                    self.idle_seconds += SAMPLE_SECONDS
                if self.idle_seconds >= self.max_idle_seconds:
                    return f"was stopped or blocked for {self.max_idle_seconds:g} s"
                if cpu_seconds - cpu_at_stall > self.max_cpu_seconds:
                    return f"used {self.max_cpu_seconds:g} s of CPU time without progress"
        return "exited"
