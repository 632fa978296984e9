"""Keep one worker process running, by replacing it whenever it exits or hangs."""

import asyncio
import ctypes
import logging
import socket
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from multiprocessing.sharedctypes import RawValue
from typing import NoReturn

import psutil
import uvloop

from layerfair._support.channel import Channel
from layerfair._support.concurrency import get_first_result
from layerfair._support.watchdog import Watchdog, count_ticks
from layerfair.config import ServerConfig
from layerfair.processes.event_loop import create_server_loop
from layerfair.processes.startup import (
    get_process_context,
    initialize_child_process,
    restore_temporary_directory,
)

logger = logging.getLogger(__name__)

_UNRESPONSIVE_SECONDS = 1.5
_RESTART_SECONDS = 0.5
# A restart stays in the status this long, so that a crash loop never reads as healthy.
_RESTART_REPORT_SECONDS = 5.0
_SLOW_START_SECONDS = 1.0

ChannelUser = Callable[[Channel], Awaitable[object]]

# Process.start blocks until the fork server answers, and is not thread-safe.
_start_executor = ThreadPoolExecutor(1)


def _run_worker(
    config: ServerConfig, serve: ChannelUser, connection: socket.socket, ticks: ctypes.c_int64
) -> None:
    initialize_child_process(config)
    with suppress(ConnectionError):  # The parent has exited.
        main = get_first_result([serve(Channel(connection)), count_ticks(ticks)])
        uvloop.run(main, loop_factory=create_server_loop)


def _list_fork_servers() -> list[psutil.Process]:
    processes = []
    for child in psutil.Process().children():
        with suppress(psutil.NoSuchProcess):
            if "multiprocessing.forkserver" in " ".join(child.cmdline()):
                processes.append(child)
    return processes


def _fork_process(process: BaseProcess) -> None:
    try:
        process.start()
    except FileNotFoundError:
        logger.error("the fork server's socket was deleted, and it will be restarted")
        restore_temporary_directory()
        for fork_server in _list_fork_servers():
            fork_server.kill()
        raise


async def _kill_hung_fork_server() -> NoReturn:
    """Run while a start is pending. The next start launches a new fork server."""
    while True:
        await asyncio.sleep(_SLOW_START_SECONDS)
        for child in _list_fork_servers():
            with suppress(psutil.NoSuchProcess):
                failure = await Watchdog(child, lambda: 0).wait_for_failure()
                logger.error("the fork server %s and will be restarted", failure)
                child.kill()


async def _start_process(process: BaseProcess, child_connection: socket.socket) -> psutil.Process:
    """Return a handle that, unlike `process`, also works after the fork server has failed."""
    start = _start_executor.submit(_fork_process, process)
    # The thread outlives a cancellation, and the fork server exits if the descriptor is invalid.
    start.add_done_callback(lambda _: child_connection.close())
    await get_first_result([asyncio.wrap_future(start), _kill_hung_fork_server()])
    return psutil.Process(process.pid)


@dataclass
class SupervisedWorker:
    """`serve` runs in each new process and must be picklable. `use` runs in this process."""

    name: str
    config: ServerConfig
    serve: ChannelUser
    use: ChannelUser
    max_cpu_seconds: float
    """The CPU time that the worker may use without returning to its event loop."""
    on_failure: Callable[[], None] = lambda: None
    restart_count: int = 0
    _has_failed_again: bool = False
    _watchdog: Watchdog | None = None
    _last_failure: str = ""
    _failure_reported_until: float = 0.0
    _missing_since: float = float("inf")

    def is_unresponsive(self) -> bool:
        return self._watchdog is not None and self._watchdog.idle_seconds >= _UNRESPONSIVE_SECONDS

    def is_restart_overdue(self) -> bool:
        """Return whether restarts fail, or one takes longer than a working fork server needs."""
        now = time.monotonic()
        is_crash_loop = self._has_failed_again and now < self._failure_reported_until
        return is_crash_loop or now - self._missing_since >= _UNRESPONSIVE_SECONDS

    def describe_problem(self) -> str | None:
        if self.is_unresponsive():
            return f"{self.name} does not respond"
        if time.monotonic() < self._failure_reported_until:
            return f"{self.name} {self._last_failure}, and is being restarted"
        return None

    async def run(self) -> NoReturn:
        while True:
            try:
                self._last_failure = await self._run_process()
            except (OSError, EOFError, psutil.Error) as error:
                logger.error("cannot run %s: %r", self.name, error)
                self._last_failure = "failed to start"
            logger.error("%s %s and will be restarted", self.name, self._last_failure)
            self.restart_count += 1
            self._has_failed_again = time.monotonic() < self._failure_reported_until
            self.on_failure()
            self._missing_since = min(self._missing_since, time.monotonic())
            self._watchdog, self._failure_reported_until = None, float("inf")
            await asyncio.sleep(_RESTART_SECONDS)

    async def _run_process(self) -> str:
        """Start one process, and return how it failed once it has been killed."""
        ticks = RawValue(ctypes.c_int64)
        connection, child_connection = socket.socketpair()
        with connection:
            arguments = (self.config, self.serve, child_connection, ticks)
            # The child exits when this object is garbage-collected.
            child = get_process_context().Process(target=_run_worker, args=arguments, daemon=True)
            process = await _start_process(child, child_connection)
            self._missing_since = float("inf")
            if self.restart_count:
                self._failure_reported_until = time.monotonic() + _RESTART_REPORT_SECONDS
            self._watchdog = Watchdog(process, lambda: ticks.value, self.max_cpu_seconds)
            try:
                return await get_first_result(
                    [self._watchdog.wait_for_failure(), self._use_until_exit(Channel(connection))]
                )
            finally:
                with suppress(psutil.NoSuchProcess):
                    process.kill()

    async def _use_until_exit(self, channel: Channel) -> str:
        with suppress(ConnectionError):
            await self.use(channel)
            await channel.receive()
        return "exited"
