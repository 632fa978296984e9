"""The pool of worker processes, and the state that each worker keeps between tasks."""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Concatenate, ParamSpec, TypeVar

import uvloop

from layerfair.compute.assignment import get_vector_layout
from layerfair.compute.disk_reserve import get_reserved_bytes
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.processes import get_process_context, initialize_child_process
from layerfair.rpc import PeerTable
from layerfair.storage.layout import Layout
from layerfair.storage.network import ShardNetwork, open_shard_network
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema
from layerfair.tls.contexts import reload_certificates

P = ParamSpec("P")
T = TypeVar("T")


@dataclass(frozen=True)
class Worker:
    config: ServerConfig
    schema: ModelSchema
    layout: Layout
    network: ShardNetwork
    scratch: Scratch

    @cached_property
    def reserved_bytes(self) -> int:
        return get_reserved_bytes(self.config, self.schema)


_runner: asyncio.Runner
_worker: Worker
_certificate_task: asyncio.Task[None]


def _start_worker(config: ServerConfig, schema: ModelSchema, table: PeerTable) -> None:
    global _runner

    async def create_worker() -> None:
        global _worker, _certificate_task
        layout = get_vector_layout(schema, table.server_count)
        network = open_shard_network(config, table)
        _worker = Worker(config, schema, layout, network, Scratch(config.data_directory))
        _certificate_task = asyncio.create_task(reload_certificates(config))

    initialize_child_process(config)
    _runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
    _runner.run(create_worker())


def _run_task(
    task: Callable[Concatenate[Worker, P], Awaitable[T]], *args: P.args, **kwargs: P.kwargs
) -> T:
    return _runner.get_loop().run_until_complete(task(_worker, *args, **kwargs))


class WorkerPool:
    def __init__(
        self, config: ServerConfig, schema: ModelSchema, table: PeerTable, worker_count: int
    ) -> None:
        self.worker_count = worker_count
        # More tasks than workers even out their different speeds.
        self.task_count = 2 * worker_count
        self._arguments = (config, schema, table)
        self._executor = self._create_executor()

    def _create_executor(self) -> ProcessPoolExecutor:
        executor = ProcessPoolExecutor(
            self.worker_count, get_process_context(), _start_worker, self._arguments
        )
        for _ in range(self.worker_count):
            executor.submit(int)  # Starts a worker, which the first round would otherwise await.
        return executor

    async def run(
        self,
        task: Callable[Concatenate[Worker, P], Awaitable[T]],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> T:
        executor = self._executor
        try:
            return await asyncio.wrap_future(
                executor.submit(partial(_run_task, task, *args, **kwargs))
            )
        except BrokenProcessPool as error:
            if self._executor is executor:
                self._executor = self._create_executor()
            raise UnavailableError("a compute worker exited") from error
