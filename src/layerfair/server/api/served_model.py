"""Select the model that an API request addresses. Routes obtain it nowhere else."""

import asyncio

from aiohttp import web

from layerfair.protocol.models import DEFAULT_MODEL, check_model_name
from layerfair.rounds.model_store import ModelStore
from layerfair.rounds.models import ModelRecord
from layerfair.server.api.refusal_recorder import RefusalRecorder
from layerfair.server.api.report_cache import ReportCache
from layerfair.server.api.status_reader import StatusReader
from layerfair.server.api.version_watcher import VersionWatcher
from layerfair.server.model_context import ModelContext, load_model_context


class ServedModel:
    """A model's context, with the state that one HTTP worker keeps for it."""

    def __init__(self, context: ModelContext, refusals: RefusalRecorder | None = None) -> None:
        self.context = context
        self.watcher = VersionWatcher(context)
        self.status_reader = StatusReader(context)
        self.refusals = refusals or RefusalRecorder(context.metadata)
        self.reports = ReportCache()


class ServedModels:
    """An HTTP worker loads a named model at its first request, and again after a replacement."""

    def __init__(self, default_context: ModelContext) -> None:
        self.default = ServedModel(default_context)
        self._stores: dict[str, ModelStore] = {}
        self._named: dict[str, ServedModel] = {}
        self._recorders: dict[str, asyncio.Task[object]] = {}

    def get_store(self, model_name: str) -> ModelStore:
        """Return the store of a named model, which may not exist."""
        store = self._stores.get(check_model_name(model_name))
        return store or ModelStore(self.default.context.node.metadata, model_name)

    async def load_model(self, store: ModelStore, record: ModelRecord) -> ServedModel:
        store = self._stores.setdefault(name := record.name, store)
        model = self._named.get(name)
        if model is None or model.context.schema_version < record.schema_version:
            context = await load_model_context(self.default.context.node, record, store)
            model = self._named.get(name)  # Another request may have loaded it meanwhile.
            if model is None or model.context.schema_version < record.schema_version:
                model = self._named[name] = ServedModel(context, model.refusals if model else None)
        if name not in self._recorders:
            self._recorders[name] = asyncio.create_task(model.refusals.run())
        return model

    async def read_model(self, model_name: str) -> ServedModel:
        if model_name == DEFAULT_MODEL:
            return self.default
        store = self.get_store(model_name)
        return await self.load_model(store, (await store.read_state()).record)


SERVED_MODELS = web.AppKey("served_models", ServedModels)
NAMED_MODEL = web.RequestKey("named_model", ServedModel)


def get_model_name(request: web.Request) -> str:
    return request.match_info.get("model_name", DEFAULT_MODEL)


def find_served_model(request: web.Request) -> ServedModel | None:
    """Return None for a request to a named model that was refused before its handler ran."""
    if get_model_name(request) == DEFAULT_MODEL:
        return request.app[SERVED_MODELS].default
    return request.get(NAMED_MODEL)


def get_served_model(request: web.Request) -> ServedModel:
    return find_served_model(request) or request[NAMED_MODEL]


def get_model_context(request: web.Request) -> ModelContext:
    return get_served_model(request).context
