"""Start one server, and keep its child processes running until it is told to stop."""

import asyncio
import ctypes
import fcntl
import logging
import os
import signal
from collections.abc import Awaitable
from contextlib import suppress
from functools import partial
from typing import NoReturn

import uvloop

from layerfair._support.channel import Channel
from layerfair._support.concurrency import get_first_result
from layerfair._support.cpus import count_usable_cpus
from layerfair._support.serialization import decode_json
from layerfair._support.watchdog import SAMPLE_SECONDS, count_ticks
from layerfair.archive.index import prepare_index
from layerfair.compute.worker import WorkerPool
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError
from layerfair.processes import initialize_process
from layerfair.processes.supervision import SupervisedWorker
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.server.control import ControlPlane
from layerfair.server.forwarding import forward_requests, read_saved_move, wait_for_activation
from layerfair.server.heartbeats import list_machines
from layerfair.server.http_worker import SharedMemory, serve_http
from layerfair.server.identity_checks import ModelReplacedError, wait_for_confirmation
from layerfair.server.node import open_node
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardStore
from layerfair.supervisor.service import supervise_metadata
from layerfair.tensors import ModelSchema
from layerfair.tensors.schema_migration import split_buffer_layers
from layerfair.tls.contexts import reload_certificates

logger = logging.getLogger(__name__)

_MAX_HTTP_WORKERS = 8
_MAX_COMPUTE_WORKERS = 32
# A smaller share of the model does not repay a further process.
_MIN_WORKER_VALUES = 16384
# No request handler computes nearly this long without returning to the event loop.
_MAX_HANDLER_CPU_SECONDS = 30.0
_LOCK_WAIT_SECONDS = 3.0
_LOCK_POLL_SECONDS = 0.1


def run_server(config: ServerConfig, ticks: ctypes.c_int64) -> None:
    """Run the control process. `ticks` shows its progress to the parent."""
    initialize_process(config)
    with suppress(asyncio.CancelledError):
        uvloop.run(_serve(config, ticks))


async def lock_data_directory(config: ServerConfig) -> None:
    """Lock until the process exits. A predecessor that was just killed may still hold it."""
    config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(config.data_directory, os.O_RDONLY)
    for _ in range(round(_LOCK_WAIT_SECONDS / _LOCK_POLL_SECONDS)):
        with suppress(BlockingIOError):
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        await asyncio.sleep(_LOCK_POLL_SECONDS)
    raise ConfigurationError(f"another server is using {config.data_directory}")


def _choose_worker_counts(config: ServerConfig, schema: ModelSchema) -> tuple[int, int]:
    """Return the numbers of HTTP workers and of compute workers."""
    cpu_count = min(config.cpu_count or count_usable_cpus(), count_usable_cpus())
    useful_count = max(2, schema.coordinate_count // (len(config.servers) * _MIN_WORKER_VALUES))
    return (
        config.http_worker_count or min(_MAX_HTTP_WORKERS, max(1, cpu_count // 2)),
        config.compute_worker_count or min(_MAX_COMPUTE_WORKERS, cpu_count, useful_count),
    )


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

    await _run_until_failure(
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
        [_serve_each_schema(config, table), wait_for_activation(config)]
    )
    await forward_requests(config, move)


async def _serve_each_schema(config: ServerConfig, table: PeerTable) -> NoReturn:
    """Start with the provisioned schema, and start again whenever the metadata has another."""
    schema = split_buffer_layers(decode_json(ModelSchema, config.schema_path.read_bytes()))
    schema_version = 0
    while True:
        try:
            await _serve_schema(config, schema, schema_version, table)
        except ModelReplacedError as replaced:
            schema, schema_version = replaced.schema, replaced.schema_version
        logger.info("restarting the workers with the schema of version %d", schema_version)
        table.set_health(config.server_index, ServerHealth())


async def _serve_schema(
    config: ServerConfig, schema: ModelSchema, schema_version: int, table: PeerTable
) -> None:
    """Run the workers and the control plane, for all of which the schema is constant."""
    Scratch(config.data_directory).reset()
    http_count, compute_count = _choose_worker_counts(config, schema)
    node = open_node(config, schema, schema_version, table)
    pool = WorkerPool(config, schema, table, compute_count)
    started = [asyncio.Event() for _ in range(http_count)]
    memory = SharedMemory(http_count)
    http_workers = [
        SupervisedWorker(
            f"HTTP worker {number}",
            config,
            partial(serve_http, config, schema, schema_version, table, memory, number - 1),
            partial(_wait_until_listening, event),
            _MAX_HANDLER_CPU_SECONDS,
        )
        for number, event in enumerate(started, 1)
    ]
    control = ControlPlane(node, pool, http_workers)
    # This port is not shared, so it also stops a second server from sharing the workers' ports.
    listener = await control.start_listening()

    async def run_control_plane() -> None:
        await asyncio.gather(*(event.wait() for event in (*started, pool.has_started)))
        logger.info("listening at %s", config.address.url)
        await control.run()

    workers = (worker.run() for worker in (*http_workers, *pool.workers))
    try:
        await _run_until_failure(listener, run_control_plane(), *workers)
    finally:
        await control.close()
        await node.network.peers.close()
        await node.metadata.close()


async def _run_until_failure(*awaitables: Awaitable[None]) -> None:
    """Raise the first failure, after the other tasks have been cancelled and have finished."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_EXCEPTION)
        for task in done:
            task.result()
    finally:
        # Exactly once: a second cancellation would interrupt etcd's leadership handover.
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def _wait_until_listening(started: asyncio.Event, worker: Channel) -> None:
    if error := await worker.receive():
        raise error
    started.set()
