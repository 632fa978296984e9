"""One model's part of the control process: its stages, its coordinator and its caches."""

import asyncio
import time
from dataclasses import replace

from layerfair._support.concurrency import gather_or_cancel, repeat_forever, run_until_failure
from layerfair._support.task_failures import NextWork, TaskFailures
from layerfair.compute.gram_service import GramService
from layerfair.compute.model_service import ModelService
from layerfair.compute.running_stages import RunningStages
from layerfair.compute.worker import WorkerPool
from layerfair.coordinator.attempts import AttemptHistory
from layerfair.coordinator.event_ages import EventAges
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.round_loop import Coordinator
from layerfair.rounds import keys
from layerfair.rounds.records import Published, find_record
from layerfair.rounds.releases.records import get_releases
from layerfair.rpc import PeerClient, ServerHealth
from layerfair.server.model_context import ModelContext
from layerfair.server.stand_in_worker import supervise_stand_in_worker
from layerfair.storage.catalog import OBJECT_PREFIX
from layerfair.storage.reader import ObjectLostError

_RETRY_SECONDS = 0.2


class ModelTasks:
    def __init__(
        self, context: ModelContext, pool: WorkerPool, task_failures: TaskFailures
    ) -> None:
        node, schema = context.node, context.schema
        self._context = context
        self._pool = pool
        self._task_failures = task_failures
        self._control = PeerClient(node.config, node.table, "control_port", context.schema_version)
        self.grams = GramService(schema, node.config.server_index, self._control, pool)
        self.models = ModelService(schema, node.network, node.scratch, pool)
        self.stages = RunningStages()
        self._attempts = AttemptHistory(node.config.server_index)
        self._ages = EventAges()
        self._coordinator: Coordinator | None = None

    async def run(self) -> None:
        index_archive = self._task_failures.track_task("indexing the archive", self._index_archive)
        await gather_or_cancel(
            repeat_forever(step, _RETRY_SECONDS)
            for step in (index_archive, self._cache_published_model)
        )

    async def close(self) -> None:
        self.grams.cancel_prefetch()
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
        try:
            await run_until_failure(
                coordinator.run(self._task_failures), supervise_stand_in_worker(context)
            )
        finally:
            if self._coordinator is coordinator:  # The next term may have started already.
                self._coordinator = None
                self._task_failures.clear_failures()

    def complete_report(self, report: ServerHealth) -> ServerHealth:
        """Add the state of the model's rounds to `report`."""
        table, coordinator = self._context.node.table, self._coordinator
        self._ages.adopt_reports(map(table.get_health, table.list_up()))
        return replace(
            report,
            failed_links=self._attempts.list_failed_links(time.monotonic()),
            round_age=self._ages.open_round.build_report(),
            version_age=self._ages.published.build_report(),
            running_stage_ids=self.stages.list_ids(),
            failed_attempt_count=coordinator.failed_attempt_count if coordinator else 0,
            last_attempt_error=coordinator.last_attempt_error if coordinator else "",
            is_publishing=bool(coordinator and coordinator.term.is_publishing),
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
