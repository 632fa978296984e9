"""The watchdog's verdict on real processes that report no progress."""

import asyncio
import os
import subprocess
import sys

import psutil
import pytest

from layerfair._support.watchdog import Watchdog, create_cpu_counter

BUSY_PROGRAM = "while True: pass"
BUSY_THREAD_PROGRAM = (
    f"import threading; threading.Thread(target=exec, args=[{BUSY_PROGRAM!r}]).start()"
)
TIMER_PROGRAM = "import time\nwhile True: time.sleep(0.05)"
OBSERVATION_SECONDS = 3


@pytest.fixture
def start_program(monkeypatch):
    monkeypatch.setattr("layerfair._support.watchdog.MAX_IDLE_SECONDS", 1.0)
    processes = []

    def start(program):
        processes.append(subprocess.Popen([sys.executable, "-S", "-c", program]))
        return psutil.Process(processes[-1].pid)

    yield start
    for process in processes:
        process.kill()
        process.wait()


async def assert_no_failure(watchdog):
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(watchdog.wait_for_failure(), OBSERVATION_SECONDS)


async def test_process_that_only_runs_timers_is_hung(start_program):
    assert "blocked" in await Watchdog(start_program(TIMER_PROGRAM), lambda: 0).wait_for_failure()


async def test_endless_loop_is_hung_after_its_cpu_limit(start_program):
    watchdog = Watchdog(start_program(BUSY_PROGRAM), lambda: 0, max_cpu_seconds=0.5)
    assert "CPU time" in await watchdog.wait_for_failure()


@pytest.mark.parametrize("program", [BUSY_PROGRAM, BUSY_THREAD_PROGRAM], ids=["main", "thread"])
async def test_process_that_is_starved_of_cpu_is_not_hung(start_program, program):
    competitor, process = start_program(BUSY_PROGRAM), start_program(program)
    while process.cpu_times().user < 0.2:
        await asyncio.sleep(0.05)
    cpus = [max(os.sched_getaffinity(0))]
    competitor.cpu_affinity(cpus)
    for thread in process.threads():
        os.sched_setaffinity(thread.id, cpus)
        os.sched_setscheduler(thread.id, os.SCHED_IDLE, os.sched_param(0))
    await assert_no_failure(Watchdog(process, lambda: 0, max_cpu_seconds=0.5))


async def test_cpu_time_distinguishes_an_idle_process_from_a_stopped_one(start_program):
    process = start_program(TIMER_PROGRAM)
    watchdog = Watchdog(process, create_cpu_counter(process.pid))
    await assert_no_failure(watchdog)
    process.suspend()
    assert "stopped" in await watchdog.wait_for_failure()
