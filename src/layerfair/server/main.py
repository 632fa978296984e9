"""Start one server, and keep its child processes running until it is told to stop."""

import asyncio
import fcntl
import logging
import multiprocessing
import os
import signal
from contextlib import suppress

import uvloop

from layerfair.cluster import supervise_metadata
from layerfair.cluster.local import count_usable_cpus
from layerfair.cluster.tls import reload_certificates
from layerfair.compute.assignment import get_vector_layout
from layerfair.compute.worker import WorkerPool
from layerfair.concurrency import gather_or_cancel
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError
from layerfair.peers import PeerTable
from layerfair.processes import get_process_context, initialize_process
from layerfair.rounds.archive_index import prepare_index
from layerfair.serialization import decode_json
from layerfair.server.control import ControlPlane
from layerfair.server.http_worker import run_http_worker
from layerfair.server.node import Node, open_node
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardStore
from layerfair.tensors import ModelSchema

logger = logging.getLogger(__name__)

_MAX_HTTP_WORKERS = 8
_MAX_COMPUTE_WORKERS = 32
_RESTART_SECONDS = 0.5
_LOCK_WAIT_SECONDS = 3.0


def run_server(config: ServerConfig) -> None:
    initialize_process(config)
    with suppress(asyncio.CancelledError):
        uvloop.run(_serve(config))


async def _lock_data_directory(config: ServerConfig) -> None:
    """The lock lasts until the process exits. A predecessor that was just killed gets a moment."""
    config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(config.data_directory, os.O_RDONLY)
    for _ in range(round(_LOCK_WAIT_SECONDS / 0.1)):
        with suppress(BlockingIOError):
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        await asyncio.sleep(0.1)
    raise ConfigurationError(f"another server is using {config.data_directory}")


async def _serve(config: ServerConfig) -> None:
    loop, main_task = asyncio.get_running_loop(), asyncio.current_task()
    assert main_task is not None
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        loop.add_signal_handler(signal_number, main_task.cancel)
    await _lock_data_directory(config)
    schema = decode_json(ModelSchema, config.schema_path.read_bytes())
    table = PeerTable(len(config.servers))
    Scratch(config.data_directory).reset()
    ShardStore(config.data_directory, config.server_index, table.server_count).prepare()
    prepare_index(config.data_directory)

    cpu_count = min(config.cpu_count or count_usable_cpus(), count_usable_cpus())
    http_count = config.http_worker_count or min(_MAX_HTTP_WORKERS, max(1, cpu_count // 2))
    useful_count = max(2, get_vector_layout(schema, table.server_count).stripe_count)
    compute_count = config.compute_worker_count or min(
        _MAX_COMPUTE_WORKERS, cpu_count, useful_count
    )
    node, pool = open_node(config, schema, table), WorkerPool(config, schema, table, compute_count)
    control = ControlPlane(node, pool)
    # This port is not shared, so it also stops a second server from sharing the workers' ports.
    await control.start_listening()
    started = [asyncio.Event() for _ in range(http_count)]

    async def run_control_plane() -> None:
        await asyncio.gather(*(event.wait() for event in started))
        logger.info("listening at %s", config.address.url)
        await control.run()

    tasks = [
        asyncio.create_task(duty)
        for duty in (
            supervise_metadata(config),
            reload_certificates(config),
            run_control_plane(),
            *(_supervise_http_worker(node, event) for event in started),
        )
    ]
    try:
        await gather_or_cancel(tasks)
    finally:
        await asyncio.gather(*tasks, return_exceptions=True)
        for child in multiprocessing.active_children():
            child.kill()
        await node.network.peers.close()
        await node.metadata.close()


async def _wait_until_readable(descriptor: int) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(descriptor)


async def _supervise_http_worker(node: Node, started: asyncio.Event) -> None:
    context = get_process_context()
    while True:
        receiver, sender = context.Pipe(duplex=False)
        process = context.Process(
            target=run_http_worker, args=(node.config, node.schema, node.table, sender)
        )
        with receiver:
            with sender:
                process.start()
            await _wait_until_readable(receiver.fileno())
            with suppress(EOFError):
                if message := receiver.recv_bytes():
                    raise ConfigurationError(message.decode())
                started.set()
        await _wait_until_readable(process.sentinel)
        process.join()
        logger.error("an HTTP worker exited with code %s and will be restarted", process.exitcode)
        process.close()
        await asyncio.sleep(_RESTART_SECONDS)
