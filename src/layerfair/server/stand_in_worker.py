"""The stand-in worker that the coordinator runs, if the model file has a program."""

import asyncio
import logging
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING

import numpy as np

from layerfair._support.channel import Channel
from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair._support.cpus import count_usable_cpus
from layerfair.client.download import Model, view_model
from layerfair.config import ServerConfig
from layerfair.coordinator.stand_ins import find_worker_obstacle
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import RECHECK_SECONDS
from layerfair.processes.supervision import SupervisedWorker
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.stand_in import StandInSummary
from layerfair.protocol.stand_in_tasks import StandInResult, StandInTask
from layerfair.rounds.model_store import open_model_store
from layerfair.rounds.records import Published
from layerfair.rounds.releases.records import Release
from layerfair.rpc import PeerTable
from layerfair.server import stand_in_store
from layerfair.server.model_context import ModelContext, open_model_context
from layerfair.server.node import open_node
from layerfair.server.references import store_targets
from layerfair.tensors import ModelSchema
from layerfair.tls.contexts import reload_certificates

if TYPE_CHECKING:
    from layerfair.torch.worker.solver import TaskSolver

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.2
# The import of PyTorch and the computation run in a thread, and do not block the event loop.
_MAX_BLOCKED_CPU_SECONDS = 60.0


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
    solver = await asyncio.to_thread(_create_solver, config)

    async def complete_tasks() -> None:
        while True:
            if await stand_in_store.wait_until_due(context, RECHECK_SECONDS) and (
                due := await stand_in_store.read_task(context)
            ):
                await complete_task(*due)

    async def complete_task(
        task: StandInTask, published: Published, release: Release | None
    ) -> None:
        if published.lineage.schema_version != context.schema_version:
            raise UnavailableError("the model is being replaced")
        for member_ids in solver.list_outdated_batches(task):
            solver.add_files(task, *await stand_in_store.read_references(context, member_ids))
        model = await _read_model(context, published)
        needs_targets = await asyncio.to_thread(solver.select_members, task)
        release_model = await _read_model(context, release) if needs_targets and release else None
        target_files: dict[str, bytes] = {}
        try:
            if release_model:
                target_files = await asyncio.to_thread(solver.add_targets, release_model)
            result, content = await asyncio.to_thread(solver.solve_task, task, model)
        except Exception as error:  # Another attempt on this version would fail in the same way.
            logger.error("version %d gets no stand-in: %r", published.version, error)
            failed_ids = tuple(task.request.overdue_weights)
            summary, content = StandInSummary(published.version, ()), b""
            result = StandInResult(summary, task.digest, task.revocation_token, (), failed_ids)
        for member_id, file in target_files.items():
            reference_id, digest = task.reference_ids[member_id], task.release_digest or ""
            with suppress(RequestError):  # The next task computes them again.
                await store_targets(context, member_id, reference_id, digest, file)
        try:
            await stand_in_store.store_result(context, result, content)
        except RequestError as error:
            logger.info("the stand-in of version %d is discarded: %s", published.version, error)

    await gather_or_cancel(
        [repeat_forever(complete_tasks, _RETRY_SECONDS), reload_certificates(config)]
    )


def _create_solver(config: ServerConfig) -> "TaskSolver":
    import torch

    from layerfair.torch.worker.solver import TaskSolver

    torch.set_num_threads(
        max(1, min(config.cpu_count or count_usable_cpus(), count_usable_cpus()) // 2)
    )
    return TaskSolver()


async def _read_model(context: ModelContext, published: Published | Release) -> Model:
    cache, schema = context.node.scratch.models, context.schema
    await cache.ensure_cached(context.node.network, published.model)
    with cache.open(published.model.reference) as file:
        content = np.frombuffer(await asyncio.to_thread(file.read, 0, file.size), np.uint8)
    flags = [schema.is_quantized(tensor) for tensor in schema.tensors]
    return view_model(published.version, published.model.digest, content, flags)
