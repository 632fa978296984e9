"""Run the control process as a child, and replace it when it is stopped or hung.

The parent also probes the CPU. The server keeps working if the parent itself is stopped.
"""

import asyncio
import ctypes
import logging
import mmap
import os
import signal
import sys
from typing import NoReturn

import psutil

from layerfair._support.concurrency import get_first_result, sleep_until_tick
from layerfair._support.parent_death import create_parent_death_hook
from layerfair._support.watchdog import SAMPLE_SECONDS, Watchdog
from layerfair.processes.cpu_probe import get_cpu_probe

logger = logging.getLogger(__name__)

# Longer than a worker's limits: the other servers do not wait, and a restart also stops etcd.
_MAX_IDLE_SECONDS = 10.0
_MAX_CPU_SECONDS = 600.0
_STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM}
_REAP_INTERVAL_SECONDS = 2.0


def fork_control_process() -> ctypes.c_int64:
    """Return, only in each new control process, the counter that its event loop must increment.

    When a control process exits by itself, the calling process exits with the same status.
    """
    ticks = ctypes.c_int64.from_buffer(mmap.mmap(-1, ctypes.sizeof(ctypes.c_int64)))
    cpu_probe, exit_with_parent = get_cpu_probe(), create_parent_death_hook()
    # A blocked signal stays pending, so none is lost between two control processes.
    signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    while pid := os.fork():
        process = psutil.Process(pid)
        watchdog = Watchdog(process, lambda: ticks.value, _MAX_CPU_SECONDS, _MAX_IDLE_SECONDS)
        tasks = [watchdog.wait_for_failure(), _forward_stop(pid), _reap_orphans(pid)]
        failure = asyncio.run(get_first_result([*tasks, cpu_probe.run()]))
        if is_hung := process.status() != psutil.STATUS_ZOMBIE:
            process.kill()
        status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        if not is_hung or _is_stop_requested():
            sys.exit(status if status >= 0 else 128 - status)
        logger.error("the control process %s and will be restarted", failure)
    exit_with_parent()
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)
    return ticks


def _is_stop_requested() -> bool:
    return not _STOP_SIGNALS.isdisjoint(signal.sigpending())


async def _reap_orphans(control_pid: int) -> NoReturn:
    """As a container's PID 1, this process inherits the children of every process that dies."""
    while True:
        exited = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        if exited and exited.si_pid != control_pid:
            os.waitpid(exited.si_pid, 0)
        else:
            await sleep_until_tick(_REAP_INTERVAL_SECONDS)


async def _forward_stop(pid: int) -> NoReturn:
    while not _is_stop_requested():
        await sleep_until_tick(SAMPLE_SECONDS)
    os.kill(pid, signal.SIGTERM)
    os.kill(pid, signal.SIGCONT)
    await asyncio.Future[NoReturn]()
