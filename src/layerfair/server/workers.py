"""Run the worker processes and the control plane, and restart them when the schema changes."""

import asyncio
import logging
from functools import partial
from typing import NoReturn

from layerfair._support.channel import Channel
from layerfair._support.concurrency import run_until_failure
from layerfair._support.serialization import decode_json
from layerfair.compute.disk_reserve import get_reserved_bytes
from layerfair.compute.worker import WorkerPool
from layerfair.config import ServerConfig
from layerfair.processes.supervision import SupervisedWorker
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.server.control import ControlPlane
from layerfair.server.http_worker import SharedMemory, serve_http
from layerfair.server.identity_checks import ModelReplacedError
from layerfair.server.model_context import open_model_context
from layerfair.server.node import open_node
from layerfair.server.worker_counts import choose_compute_worker_count, choose_http_worker_count
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema
from layerfair.tensors.schema_migration import split_buffer_layers

logger = logging.getLogger(__name__)

# No request handler computes nearly this long without returning to the event loop.
_MAX_HANDLER_CPU_SECONDS = 30.0


async def serve_each_schema(config: ServerConfig, table: PeerTable) -> NoReturn:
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
    http_count = choose_http_worker_count(config)
    node = open_node(config, table, get_reserved_bytes(config, schema))
    pool = WorkerPool(config, schema, table, choose_compute_worker_count(config, schema))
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
    control = ControlPlane(open_model_context(node, schema, schema_version), pool, http_workers)
    # This port is not shared, so it also stops a second server from sharing the workers' ports.
    listener = await control.start_listening()

    async def run_control_plane() -> None:
        await asyncio.gather(*(event.wait() for event in (*started, pool.has_started)))
        logger.info("listening at %s", config.address.url)
        await control.run()

    workers = (worker.run() for worker in (*http_workers, *pool.workers))
    try:
        await run_until_failure(listener, run_control_plane(), *workers)
    finally:
        await control.close()
        await node.network.peers.close()
        await node.metadata.close()


async def _wait_until_listening(started: asyncio.Event, worker: Channel) -> None:
    if error := await worker.receive():
        raise error
    started.set()
