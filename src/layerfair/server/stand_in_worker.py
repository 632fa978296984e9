"""The stand-in worker that the coordinator runs, if the model file has a program."""

import asyncio
import logging
import os
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any, ParamSpec, TypeVar

import numpy as np

from layerfair._support.channel import Channel
from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair.client.download import Model, view_model
from layerfair.config import ServerConfig
from layerfair.coordinator.stand_ins import find_worker_obstacle
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import RECHECK_SECONDS
from layerfair.processes.supervision import SupervisedWorker
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.stand_in import StandInSummary
from layerfair.protocol.stand_in_tasks import StandInResult, StandInTask
from layerfair.rounds import keys
from layerfair.rounds.model_store import open_model_store
from layerfair.rounds.records import Published, RetainedVersion, get_record
from layerfair.rounds.releases.records import Release
from layerfair.rpc import PeerTable
from layerfair.server import stand_in_store
from layerfair.server.model_context import ModelContext, open_model_context
from layerfair.server.node import open_node
from layerfair.server.references import store_targets
from layerfair.server.stand_in_pause import RoundPause
from layerfair.server.worker_counts import choose_stand_in_thread_count
from layerfair.tensors import ModelSchema
from layerfair.tls.contexts import reload_certificates

if TYPE_CHECKING:
    from layerfair.torch.worker.task_runner import TaskRunner

logger = logging.getLogger(__name__)

P = ParamSpec("P")
T = TypeVar("T")

_RETRY_SECONDS = 0.2
_MAX_RETRY_SECONDS = 60.0
# The import of PyTorch and the computation run in a thread, and do not block the event loop.
_MAX_BLOCKED_CPU_SECONDS = 60.0
# Below acknowledgements and compute workers. A task still gets a tenth of a busy core.
_NICE_INCREMENT = 10


async def supervise_stand_in_worker(context: ModelContext) -> None:
    """Run until cancelled. The process starts when the first result is due."""
    if find_worker_obstacle(context.schema):
        await asyncio.Event().wait()
    node = context.node
    serve = partial(
        _serve_tasks,
        node.config,
        node.table,
        node.default_reserved_bytes,
        context.schema,
        context.schema_version,
        model_name=context.name,
    )
    worker = SupervisedWorker(
        "the stand-in worker", node.config, serve, Channel.receive, _MAX_BLOCKED_CPU_SECONDS
    )

    async def start_stand_in_worker() -> None:
        if await stand_in_store.wait_until_due(context, RECHECK_SECONDS):
            await worker.run()

    await repeat_forever(start_stand_in_worker, _RETRY_SECONDS)


async def _serve_tasks(
    config: ServerConfig,
    table: PeerTable,
    reserved_bytes: int,
    schema: ModelSchema,
    schema_version: int,
    parent: Channel,
    model_name: str = DEFAULT_MODEL,
) -> None:
    node = open_node(config, table, reserved_bytes)
    store = open_model_store(node.metadata, model_name)
    context = open_model_context(node, schema, schema_version, store)
    pause = RoundPause()
    runner = await asyncio.to_thread(_create_runner, config, pause)
    loop, executor = asyncio.get_running_loop(), _create_task_executor()

    async def complete_tasks() -> None:
        while True:
            if await stand_in_store.wait_until_due(context, RECHECK_SECONDS) and (
                due := await stand_in_store.read_task(context)
            ):
                await complete_task(*due)

    async def complete_task(
        task: StandInTask, published: Published, release: Release | RetainedVersion | None
    ) -> None:
        if published.lineage.schema_version != context.schema_version:
            raise UnavailableError("the model is being replaced")
        store = _ServerTaskStore(loop, context, task, published, release)
        try:
            await loop.run_in_executor(executor, runner.complete_task, task, store)
        except UnavailableError:
            raise
        except Exception as error:  # Another attempt on this version would fail in the same way.
            logger.error("version %d gets no stand-in: %r", published.version, error)
            summary = StandInSummary(published.version, ())
            failed_ids = sorted(task.request.overdue_weights.keys() & task.reference_ids.keys())
            result = StandInResult(summary, task.digest, task.revocation_token, (), (*failed_ids,))
            await asyncio.to_thread(store.store_result, result, b"")

    async def watch_rounds() -> None:
        await pause.watch_rounds(store)

    await gather_or_cancel(
        [
            repeat_forever(complete_tasks, _RETRY_SECONDS),
            repeat_forever(watch_rounds, _RETRY_SECONDS),
            reload_certificates(config),
        ]
    )


def _create_task_executor() -> ThreadPoolExecutor:
    """Linux keeps a priority for each thread, which its new threads inherit.

    The event loop keeps the normal one, because it renews leases and serves the watchdog.
    """
    return ThreadPoolExecutor(1, initializer=os.nice, initargs=(_NICE_INCREMENT,))


def _create_runner(config: ServerConfig, pause: RoundPause) -> "TaskRunner":
    import torch

    from layerfair.torch.worker.solver import TaskSolver
    from layerfair.torch.worker.task_runner import TaskRunner

    torch.set_num_threads(choose_stand_in_thread_count(config))
    return TaskRunner(TaskSolver(before_forward=pause.wait_until_resumed))


@dataclass(frozen=True)
class _ServerTaskStore:
    """Implements `TaskStore` for a thread beside `loop`. Each failure is an UnavailableError."""

    loop: asyncio.AbstractEventLoop
    context: ModelContext
    task: StandInTask
    published: Published
    release: Release | RetainedVersion | None

    def read_files(self, member_ids: Iterable[str]) -> tuple[dict[str, bytes], dict[str, bytes]]:
        return self._run_coroutine(stand_in_store.read_references(self.context, member_ids))

    def fetch_model(self) -> Model:
        return self._run_coroutine(_read_model(self.context, self.published))

    def fetch_release(self, model: Model) -> Model | None:
        if self.release is None:
            return None
        return self._run_coroutine(_read_model(self.context, self.release))

    def read_latest_version(self) -> int:
        snapshot = self._run_coroutine(_retry_call(self.context.metadata.read, keys.PUBLISHED))
        return get_record(snapshot, keys.PUBLISHED, Published).version

    def store_targets(self, member_id: str, content: bytes) -> bool:
        file_ids = self.task.reference_ids[member_id], self.task.release_digest or ""
        write = _retry_call(store_targets, self.context, member_id, *file_ids, content)
        return self._run_coroutine(self._is_accepted(write, f"the targets of {member_id!r}"))

    def store_result(self, result: StandInResult, content: bytes) -> None:
        write = _retry_call(stand_in_store.store_result, self.context, result, content)
        self._run_coroutine(self._is_accepted(write, "the stand-in"))

    async def _is_accepted(self, write: Awaitable[None], description: str) -> bool:
        try:
            await write
        except RequestError as error:
            logger.info("version %d: discarded %s: %s", self.published.version, description, error)
            return False
        return True

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        try:
            return asyncio.run_coroutine_threadsafe(coroutine, self.loop).result()
        except Exception as error:
            raise UnavailableError(f"{type(error).__name__}: {error}") from error


async def _retry_call(function: Callable[P, Awaitable[T]], *args: P.args, **kwargs: P.kwargs) -> T:
    """Outlast an election or a server's restart, which would cost the work of a whole task."""
    deadline = time.monotonic() + _MAX_RETRY_SECONDS
    while time.monotonic() < deadline:
        with suppress(UnavailableError, OSError):
            return await function(*args, **kwargs)
        await asyncio.sleep(_RETRY_SECONDS)
    return await function(*args, **kwargs)


async def _read_model(
    context: ModelContext, published: Published | Release | RetainedVersion
) -> Model:
    cache, schema = context.node.scratch.models, context.schema
    await cache.ensure_cached(context.node.network, published.model)
    with cache.open(published.model.reference) as file:
        content = np.frombuffer(await asyncio.to_thread(file.read, 0, file.size), np.uint8)
    flags = [schema.is_quantized(tensor) for tensor in schema.tensors]
    return view_model(published.version, published.model.digest, content, flags)
