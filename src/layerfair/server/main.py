"""Start one server, and keep its child processes running until it is told to stop."""

import asyncio
import ctypes
import fcntl
import logging
import os
import signal
from contextlib import suppress
from functools import partial

import uvloop

from layerfair._support.concurrency import get_first_result, run_until_failure
from layerfair._support.watchdog import SAMPLE_SECONDS, count_ticks
from layerfair.archive.index import prepare_index
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError
from layerfair.processes import initialize_process
from layerfair.processes.event_loop import create_server_loop
from layerfair.rpc import PeerTable
from layerfair.server.forwarding import forward_requests, read_saved_move, wait_for_activation
from layerfair.server.heartbeats import list_machines
from layerfair.server.identity_checks import wait_for_confirmation
from layerfair.server.workers import serve_each_schema
from layerfair.storage.shards import ShardStore
from layerfair.supervisor.service import supervise_metadata
from layerfair.tls.contexts import reload_certificates

logger = logging.getLogger(__name__)

_LOCK_WAIT_SECONDS = 3.0
_LOCK_POLL_SECONDS = 0.1


def run_server(config: ServerConfig, ticks: ctypes.c_int64) -> None:
    """Run the control process. `ticks` shows its progress to the parent."""
    initialize_process(config)
    with suppress(asyncio.CancelledError):
        uvloop.run(_serve(config, ticks), loop_factory=create_server_loop)


async def lock_data_directory(config: ServerConfig) -> None:
    """Lock until the process exits. A predecessor that was just killed may still hold it."""
    config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(config.data_directory, os.O_RDONLY)
    for _ in range(round(_LOCK_WAIT_SECONDS / _LOCK_POLL_SECONDS)):
        with suppress(BlockingIOError):
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        await asyncio.sleep(_LOCK_POLL_SECONDS)
    raise ConfigurationError(f"another server is using {config.data_directory}")


async def _serve(config: ServerConfig, ticks: ctypes.c_int64) -> None:
    loop, main_task = asyncio.get_running_loop(), asyncio.current_task()
    assert main_task is not None  # For the type checker: a coroutine always runs in a task.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        # A signal to the process group arrives twice, since the parent forwards its own.
        loop.add_signal_handler(signal_number, lambda: main_task.cancelling() or main_task.cancel())
    await lock_data_directory(config)
    table = PeerTable(len(config.servers))
    ShardStore(config.data_directory, table.server_count).prepare()
    prepare_index(config.data_directory)

    await run_until_failure(
        _serve_until_moved(config, table),
        supervise_metadata(
            config,
            table.metadata_condition,
            partial(list_machines, config, table),
            partial(wait_for_confirmation, config, table),
        ),
        count_ticks(ticks, SAMPLE_SECONDS),
        reload_certificates(config),
    )


async def _serve_until_moved(config: ServerConfig, table: PeerTable) -> None:
    move = read_saved_move(config) or await get_first_result(
        [serve_each_schema(config, table), wait_for_activation(config)]
    )
    await forward_requests(config, move)
