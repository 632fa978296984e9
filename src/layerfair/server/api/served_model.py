"""Select the model that an API request addresses. Routes obtain it nowhere else."""

from aiohttp import web

from layerfair.server.api.refusal_recorder import RefusalRecorder
from layerfair.server.api.report_cache import ReportCache
from layerfair.server.api.status_reader import StatusReader
from layerfair.server.api.version_watcher import VersionWatcher
from layerfair.server.model_context import ModelContext


class ServedModel:
    """A model's context, with the state that one HTTP worker keeps for it."""

    def __init__(self, context: ModelContext) -> None:
        self.context = context
        self.watcher = VersionWatcher(context)
        self.status_reader = StatusReader(context)
        self.refusals = RefusalRecorder(context.metadata)
        self.reports = ReportCache()


SERVED_MODEL = web.AppKey("served_model", ServedModel)


def get_served_model(request: web.Request) -> ServedModel:
    return request.app[SERVED_MODEL]


def get_model_context(request: web.Request) -> ModelContext:
    return get_served_model(request).context
