"""The pool of worker processes, and the state that each worker keeps between tasks."""

import asyncio
import os
import traceback
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager, ExitStack
from dataclasses import dataclass, field
from functools import cache, cached_property, partial
from types import ModuleType
from typing import Any, Concatenate, NoReturn, ParamSpec, TypeVar

import numpy as np
from numpy.typing import NDArray

from layerfair._support.channel import Channel
from layerfair._support.concurrency import gather_or_cancel
from layerfair.aggregation import LayerShape
from layerfair.compute.assignment import list_layer_shapes
from layerfair.compute.disk_reserve import get_reserved_bytes
from layerfair.compute.kernel_loading import load_kernels
from layerfair.compute.messages import STAGE_TIMEOUT_SECONDS
from layerfair.compute.piece_rows import allocate_bytes
from layerfair.compute.row_objects import get_tile_layout
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.processes.supervision import SupervisedWorker
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rpc import PeerTable
from layerfair.storage.layout import Layout
from layerfair.storage.network import ShardNetwork, open_shard_network
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema
from layerfair.tensors.tiles import Tiling, get_tiling
from layerfair.tls.contexts import reload_certificates

P = ParamSpec("P")
T = TypeVar("T")
# Acknowledgements and etcd take precedence over Gram rows that are computed while a round is open.
# A process cannot regain its priority, so the workers of rounds without such rows keep theirs.
_NICE_INCREMENT = 5
_RETENTION_SECONDS = 2.0


@dataclass
class RetainedResource:
    """One resource that outlasts its task. It is closed once the worker has been idle briefly."""

    _key: str | None = None
    _resource: Any = None
    _stack: ExitStack = field(default_factory=ExitStack)

    def open_resource(self, key: str, create: Callable[[], AbstractContextManager[T]]) -> T:
        if self._key != key:
            self.close()
            self._resource = self._stack.enter_context(create())
            self._key = key
        resource: T = self._resource
        return resource

    def close(self) -> None:
        if self._key is not None:
            self._key = self._resource = None
            self._stack.close()


@dataclass(frozen=True)
class Worker:
    config: ServerConfig
    schema: ModelSchema
    layout: Layout
    network: ShardNetwork
    scratch: Scratch
    kernels: ModuleType | None = None
    retained: RetainedResource = field(default_factory=RetainedResource)
    _buffers: dict[str, NDArray[np.uint8]] = field(default_factory=dict)

    def reserve_buffer(self, name: str, size: int) -> NDArray[np.uint8]:
        """Return memory that later tasks reuse. In a VM, new pages can take 4 s per GB."""
        if name not in self._buffers or len(self._buffers[name]) < size:
            self._buffers[name] = allocate_bytes(2 * size)  # Only used pages are allocated.
        return self._buffers[name][:size]

    @cached_property
    def tiling(self) -> Tiling:
        return get_tiling(self.schema)

    @cached_property
    def layer_shapes(self) -> list[LayerShape]:
        return list_layer_shapes(self.schema)

    @cached_property
    def reserved_bytes(self) -> int:
        return get_reserved_bytes(self.config, self.schema)


_Call = Callable[[Worker], Awaitable[Any]]


async def _serve_tasks(
    config: ServerConfig, schema: ModelSchema, table: PeerTable, model_name: str, parent: Channel
) -> None:
    """Run in a worker process: answer each call with its (result, exception)."""
    layout = get_tile_layout(schema, table.server_count)
    network = open_shard_network(config, table)
    kernels = load_kernels(schema, config.data_directory)
    worker = Worker(
        config, schema, layout, network, Scratch(config.data_directory, model_name), kernels
    )
    await parent.send(None)  # Signals that the worker is ready.

    async def run_call(call: _Call) -> tuple[object, Exception | None]:
        try:
            return await call(worker), None
        except Exception as error:
            error.add_note(f"In the compute worker: {traceback.format_exc()}")
            return None, error

    async def answer_calls() -> NoReturn:
        while True:
            timer = asyncio.get_running_loop().call_later(_RETENTION_SECONDS, worker.retained.close)
            call = await parent.receive()
            timer.cancel()
            await parent.send(await run_call(call))

    await gather_or_cancel([answer_calls(), reload_certificates(config)])


class WorkerPool:
    """The caller must run each of `workers`. They share no queue or lock, so each fails alone."""

    def __init__(
        self,
        config: ServerConfig,
        schema: ModelSchema,
        table: PeerTable,
        worker_count: int,
        model_name: str = DEFAULT_MODEL,
    ) -> None:
        self.worker_count = worker_count
        # More tasks than workers even out their different speeds.
        self.task_count = 2 * worker_count
        self.has_low_priority = False
        self._schema = schema
        self.has_started = asyncio.Event()
        self._ready_count = 0
        self._calls: asyncio.Queue[tuple[_Call, asyncio.Future[Any]]] = asyncio.Queue()
        serve = partial(_serve_tasks, config, schema, table, model_name)
        suffix = "" if model_name == DEFAULT_MODEL else f" of model {model_name}"
        self.workers = [
            SupervisedWorker(
                f"compute worker {number}{suffix}",
                config,
                serve,
                self._send_calls,
                STAGE_TIMEOUT_SECONDS,
                self._fail_unserved_calls,
            )
            for number in range(1, worker_count + 1)
        ]

    async def run(
        self,
        task: Callable[Concatenate[Worker, P], Awaitable[T]],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> T:
        outcome: asyncio.Future[T] = asyncio.Future()
        call = partial(_call_task, task, args, kwargs, self.has_low_priority)
        self._calls.put_nowait((call, outcome))
        return await outcome

    async def _send_calls(self, worker: Channel) -> NoReturn:
        await worker.receive()
        self.has_started.set()
        self._ready_count += 1
        try:
            while True:
                await _send_call(worker, *await self._calls.get())
        finally:
            self._ready_count -= 1

    def _fail_unserved_calls(self) -> None:
        """If the workers crash at every start, a stage would otherwise wait until its timeout."""
        while not self._ready_count and not self._calls.empty():
            if not (outcome := self._calls.get_nowait()[1]).done():
                outcome.set_exception(UnavailableError("no compute worker runs"))


@cache
def _lower_priority_once() -> None:
    os.nice(_NICE_INCREMENT)


def _call_task(
    task: Callable[..., Awaitable[T]],
    args: tuple[Any, ...],
    kwargs: dict[str, Any],
    has_low_priority: bool,
    worker: Worker,
) -> Awaitable[T]:
    if has_low_priority:
        _lower_priority_once()
    return task(worker, *args, **kwargs)


async def _send_call(worker: Channel, call: _Call, outcome: asyncio.Future[Any]) -> None:
    """Resolve `outcome`, also if the worker fails. A cancelled `outcome` is left as it is."""
    result, error = None, UnavailableError("a compute worker exited or hung")
    try:
        if not outcome.cancelled():
            await worker.send(call)
            result, error = await worker.receive()
    finally:
        if error and not outcome.cancelled():
            outcome.set_exception(error)
        elif not outcome.cancelled():
            outcome.set_result(result)
