"""One model's part of the control process: its stages, its coordinator and its caches."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import replace

from layerfair._support.concurrency import gather_or_cancel, repeat_forever, run_until_failure
from layerfair._support.task_failures import NextWork, TaskFailures
from layerfair.compute.gram_service import GramService
from layerfair.compute.model_service import ModelService
from layerfair.compute.pass_service import PassService
from layerfair.compute.running_stages import RunningStages
from layerfair.compute.worker import WorkerPool
from layerfair.coordinator.attempts import AttemptHistory, ResignationSchedule
from layerfair.coordinator.event_ages import EventAges
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.round_loop import Coordinator
from layerfair.rounds import keys
from layerfair.rounds.records import Published, find_record
from layerfair.rounds.releases.records import get_releases
from layerfair.rpc import PeerClient, ServerHealth
from layerfair.rpc.reports import Link, ModelProgress
from layerfair.rpc.roles import Roles
from layerfair.server.api.peer_routes import StageRoutes
from layerfair.server.model_context import ModelContext
from layerfair.server.stand_in_worker import supervise_stand_in_worker
from layerfair.storage.catalog import OBJECT_PREFIX
from layerfair.storage.reader import ObjectLostError

_RETRY_SECONDS = 0.2


class _StageClient(PeerClient):
    """Chooses a round's servers by the failures of its own model."""

    get_own_report: Callable[[], ServerHealth | None]

    def get_roles(self) -> Roles:
        return self.table.get_roles(self.server_index, self.get_own_report())


class ModelTasks:
    def __init__(
        self, context: ModelContext, pool: WorkerPool, task_failures: TaskFailures
    ) -> None:
        node, schema = context.node, context.schema
        self._context = context
        self._pool = pool
        self._task_failures = task_failures
        self.is_alone = True
        """Whether no other model is active. The server's report then has this one's failures."""
        self._control = _StageClient(
            node.config, node.table, "control_port", context.schema_version, context.name
        )
        self._control.get_own_report = self._get_own_report
        self.grams = GramService(schema, node.config.server_index, self._control, pool)
        self.models = ModelService(schema, node.network, node.scratch, pool)
        self.stages = RunningStages()
        passes = PassService(schema, node.scratch, self._control, pool, self.grams, self.models)
        self.routes = StageRoutes(context, self.grams, passes, self.models, self.stages)
        self._attempts = AttemptHistory(node.config.server_index)
        self._resignations = ResignationSchedule()
        self._ages = EventAges()
        self._coordinator: Coordinator | None = None

    @property
    def context(self) -> ModelContext:
        return self._context

    async def run(self) -> None:
        await gather_or_cancel(
            [self.follow_archive(), repeat_forever(self._cache_published_model, _RETRY_SECONDS)]
        )

    async def follow_archive(self) -> None:
        index_archive = self._task_failures.track_task("indexing the archive", self._index_archive)
        await repeat_forever(index_archive, _RETRY_SECONDS)

    async def close(self) -> None:
        self.grams.cancel_tasks()
        await self._control.close()

    async def coordinate_rounds(self, term_revision: int) -> None:
        context = self._context
        term = Term(
            context.node.config,
            context.schema,
            context.metadata,
            context.node.network,
            self._control,
            term_revision,
            context.schema_version,
        )
        coordinator = self._coordinator = Coordinator(
            term, context.lookup, self._pool, self._attempts, self._ages
        )
        self._resignations.start_term(time.monotonic())
        try:
            await run_until_failure(
                coordinator.run(self._task_failures), supervise_stand_in_worker(context)
            )
        finally:
            if self._coordinator is coordinator:  # The next term may have started already.
                if self._is_suspect():
                    self._resignations.record_resignation(self._get_version())
                self._coordinator = None
                self._task_failures.clear_failures()

    @property
    def is_publishing(self) -> bool:
        return bool(self._coordinator and self._coordinator.term.is_publishing)

    @property
    def is_in_first_attempt(self) -> bool:
        return self.is_publishing and not self._attempts.has_failed

    def measure_progress(self) -> ModelProgress:
        table, coordinator, name = self._context.node.table, self._coordinator, self._context.name
        self._ages.adopt_reports(table.get_health(i).get_progress(name) for i in table.list_up())
        return ModelProgress(
            round_age=self._ages.open_round.build_report(),
            version_age=self._ages.published.build_report(),
            failed_attempt_count=coordinator.failed_attempt_count if coordinator else 0,
            last_attempt_error=coordinator.last_attempt_error if coordinator else "",
        )

    def list_failed_links(self) -> tuple[Link, ...]:
        return self._attempts.list_failed_links(time.monotonic())

    def should_resign(self) -> bool:
        """Return whether another coordinator may succeed where this one fails."""
        now = time.monotonic()
        is_due = not self._coordinator or self._resignations.is_due(self._get_version(), now)
        return is_due and self._is_suspect()

    def _is_suspect(self) -> bool:
        return (self._control.server_index,) * 2 in self.list_failed_links()

    def _get_version(self) -> int:
        return self._ages.published.build_report()[0]

    def _get_own_report(self) -> ServerHealth | None:
        if self.is_alone:
            return None
        own_index, coordinator = self._control.server_index, self._coordinator
        links = self.list_failed_links()
        return replace(
            self._control.table.get_health(own_index),
            failed_links=tuple(link for link in links if link != (own_index, own_index)),
            failed_attempt_count=coordinator.failed_attempt_count if coordinator else 0,
        )

    async def scrub_archive_index(self) -> None:
        await asyncio.to_thread(self._context.lookup.index.scrub_tables)

    async def _index_archive(self) -> NextWork:
        context = self._context
        return await context.lookup.index.synchronize(context.metadata, context.node.network)

    async def _cache_published_model(self) -> None:
        """Have the model ready before the first download, after a restart or a missed round."""
        node, metadata = self._context.node, self._context.metadata
        snapshot = await metadata.read(keys.PUBLISHED, keys.RELEASES)
        if published := find_record(snapshot, keys.PUBLISHED, Published):
            files = [*(step.file for step in published.steps), published.model]
            served_files = files + get_releases(snapshot).list_files()
            object_ids = {file.reference.object_id for file in served_files}
            await asyncio.to_thread(node.scratch.models.evict_files, object_ids)
            for file in reversed(files[-2:]):
                try:
                    await node.scratch.models.ensure_cached(node.network, file)
                except ObjectLostError as error:
                    key = OBJECT_PREFIX + error.object_id
                    if (await metadata.read(key)).get(key):  # Else it was released meanwhile.
                        raise
        await metadata.wait_for_change((keys.PUBLISHED, keys.RELEASES), snapshot.revision)
