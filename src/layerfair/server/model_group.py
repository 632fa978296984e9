"""Run the tasks of every model in the control process, as models are added, replaced or retired.

One election covers all models: the elected server runs one coordinator for each.
"""

import asyncio
import logging
import time
from dataclasses import dataclass, replace

from layerfair._support.concurrency import gather_or_cancel, get_first_result, repeat_forever
from layerfair._support.task_failures import NextWork, TaskFailures
from layerfair._support.timeouts import extend_timeout
from layerfair.archive.index import get_index_directory, prepare_index
from layerfair.compute.disk_reserve import get_round_bytes
from layerfair.compute.on_demand_pool import OnDemandPool
from layerfair.compute.worker import WorkerPool
from layerfair.errors import ModelRetiredError, UnavailableError
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.rounds.model_store import ModelStore
from layerfair.rounds.models import MODEL_RANGE, ModelRecord, list_model_records
from layerfair.rpc import ServerHealth
from layerfair.rpc.succession import ConditionTimer
from layerfair.rpc.timing import NO_PROGRESS_SECONDS
from layerfair.server.api.peer_routes import StageRoutes
from layerfair.server.model_context import ModelContext, load_model_context
from layerfair.server.model_tasks import ModelTasks
from layerfair.server.node import open_metadata
from layerfair.server.worker_counts import choose_compute_worker_count

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.2
_DIRECTORY_CHECK_SECONDS = 5.0
# The coordinator can learn of a model first, and another server may have just started.
_LOAD_WAIT_SECONDS = 2.0
_LOAD_POLL_SECONDS = 0.02


@dataclass
class _NamedModel:
    record: ModelRecord
    tasks: ModelTasks
    background: asyncio.Task[object]
    coordinator: asyncio.Task[object] | None = None

    def set_term(self, term_revision: int) -> None:
        """Coordinate that term, or stop with 0."""
        if self.coordinator:
            self.coordinator.cancel()
            self.coordinator = None
        if term_revision and self.record.is_active:

            async def coordinate_rounds() -> None:
                await self.tasks.coordinate_rounds(term_revision)

            self.coordinator = asyncio.create_task(
                repeat_forever(coordinate_rounds, _RETRY_SECONDS)
            )

    async def stop(self) -> None:
        tasks = list(filter(None, (self.coordinator, self.background)))
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self.tasks.close()
        await self.tasks.context.metadata.close()


class ModelGroup:
    """`context` and `pool` are the default model's, which last as long as the workers do."""

    def __init__(
        self, context: ModelContext, pool: WorkerPool, task_failures: TaskFailures
    ) -> None:
        self._node = context.node
        self._task_failures = task_failures
        self.default = ModelTasks(context, pool, task_failures)
        self._named: dict[str, _NamedModel] = {}
        self._term_revision = 0
        self._awaited_models: set[ModelTasks] = set()
        self._has_load_failed = False
        self._load_failure = ConditionTimer()

    async def run(self) -> None:
        follow_records = self._task_failures.track_task("loading models", self._follow_records)
        await gather_or_cancel([self.default.run(), repeat_forever(follow_records, _RETRY_SECONDS)])

    async def close(self) -> None:
        await asyncio.gather(self.default.close(), *(m.stop() for m in self._named.values()))

    async def coordinate_rounds(self, term_revision: int) -> None:
        self._set_term(term_revision)
        try:
            await self.default.coordinate_rounds(term_revision)
        finally:
            if self._term_revision == term_revision:  # The next term may have started already.
                self._set_term(0)

    async def find_stage_routes(self, model_name: str, schema_version: int) -> StageRoutes:
        if model_name == DEFAULT_MODEL:
            return self.default.routes  # The handshake has compared the schema versions.
        deadline = time.monotonic() + _LOAD_WAIT_SECONDS
        while time.monotonic() < deadline:
            model = self._named.get(model_name)
            if model and model.record.is_active and model.record.schema_version == schema_version:
                return model.tasks.routes
            await asyncio.sleep(_LOAD_POLL_SECONDS)
        raise UnavailableError(
            f"{self._node.config.address.name} has not loaded model {model_name!r} with the "
            f"schema of version {schema_version}"
        )

    def complete_report(self, report: ServerHealth) -> ServerHealth:
        """Add the state of all models' rounds to `report`."""
        models, own_index = self._list_active(), self._node.config.server_index
        # Several models avoid their failed links by themselves.
        failed_links = self.default.list_failed_links() if len(models) == 1 else ()
        should_resign = self._lacks_model() or (
            len(models) > 1 and any(model.should_resign() for model in models)
        )
        # A resignation waits for the attempts that preceded its cause, and are likely to succeed.
        running = {model for model in models if model.is_in_first_attempt}
        self._awaited_models = running & self._awaited_models if should_resign else running
        if should_resign and not self._awaited_models:
            failed_links = tuple(sorted({*failed_links, (own_index, own_index)}))
        return replace(
            report,
            **vars(self.default.measure_progress()),
            failed_links=failed_links,
            running_stage_ids=tuple(item for model in models for item in model.stages.list_ids()),
            is_publishing=any(model.is_publishing for model in models),
            named_models={model.context.name: model.measure_progress() for model in models[1:]},
        )

    def is_stage_running(self) -> bool:
        return any(model.stages.is_running() for model in self._list_active())

    def is_using_saved_tiles(self) -> bool:
        return any(model.grams.is_using_saved_tiles() for model in self._list_active())

    async def scrub_archive_indexes(self) -> None:
        for model in (self.default, *(named.tasks for named in self._named.values())):
            await model.scrub_archive_index()

    def _lacks_model(self) -> bool:
        duration = self._load_failure.measure_duration(self._has_load_failed, time.monotonic())
        return duration >= extend_timeout(NO_PROGRESS_SECONDS)

    def _list_active(self) -> list[ModelTasks]:
        return [self.default, *(m.tasks for m in self._named.values() if m.record.is_active)]

    def _set_term(self, term_revision: int) -> None:
        self._term_revision = term_revision
        for model in self._named.values():
            model.set_term(term_revision)

    async def _follow_records(self) -> NextWork:
        snapshot = await self._node.metadata.read(MODEL_RANGE, keys.DEPLOYMENT)
        # A restored deployment has no identity until the default model's coordinator has started.
        records = list_model_records(snapshot) if snapshot.get(keys.DEPLOYMENT) else []
        outcomes = await asyncio.gather(*map(self._apply_record, records), return_exceptions=True)
        self._has_load_failed = any(r.is_active and r.name not in self._named for r in records)
        active = self._list_active()
        self._node.table.named_round_bytes.value = sum(
            get_round_bytes(model.context.schema) for model in active[1:]
        )
        for model in active:
            model.is_alone = len(active) == 1
        for error in filter(None, outcomes):
            if not isinstance(error, ModelRetiredError):  # The next snapshot shows that.
                raise error
        return self._wait_for_change(snapshot.revision)

    async def _wait_for_change(self, revision: int) -> None:
        """Return once the records have changed, or a model's background tasks have ended."""
        change = self._node.metadata.wait_for_change((keys.MODELS, keys.DEPLOYMENT), revision)
        ends = [asyncio.wait([model.background]) for model in self._named.values()]
        await get_first_result([change, *ends])

    async def _apply_record(self, record: ModelRecord) -> None:
        if previous := self._named.get(record.name):
            loaded = previous.record.schema_version, previous.record.is_active
            if (background := previous.background).done():
                error = None if background.cancelled() else background.exception()
                logger.error("reloading model %r, whose tasks failed", record.name, exc_info=error)
            elif loaded == (record.schema_version, record.is_active):
                return
            await self._named.pop(record.name).stop()
            del self._task_failures.children[record.name]
        # A store of its own gives each model its own connections for watches and requests.
        config, table = self._node.config, self._node.table
        node = replace(self._node, metadata=open_metadata(config, self._node.network))
        try:
            store = ModelStore(node.metadata, record.name, is_for_training=record.is_active)
            context = await load_model_context(node, record, store)
            directory = get_index_directory(config.data_directory, record.name)
            directory.mkdir(0o700, parents=True, exist_ok=True)
            await asyncio.to_thread(prepare_index, directory)
            if not record.is_active:
                await asyncio.to_thread(context.node.scratch.delete_model_files)
        except BaseException:
            await node.metadata.close()
            raise
        worker_count = choose_compute_worker_count(config, context.schema)
        pool = OnDemandPool(config, context.schema, table, worker_count, record.name)
        failures = self._task_failures.children[record.name] = TaskFailures()
        tasks = ModelTasks(context, pool, failures)

        async def recreate_directories() -> None:
            await asyncio.to_thread(context.node.scratch.create_directories)

        loops = (
            [
                tasks.run(),
                pool.supervise_workers(),
                repeat_forever(recreate_directories, _DIRECTORY_CHECK_SECONDS),
            ]
            if record.is_active
            else [tasks.follow_archive()]
        )
        model = _NamedModel(record, tasks, asyncio.create_task(gather_or_cancel(loops)))
        self._named[record.name] = model
        model.set_term(self._term_revision)
        logger.info("loaded model %r%s", record.name, "" if record.is_active else " as retired")
