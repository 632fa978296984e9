"""Build and cache the reports of one model in an HTTP worker."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from pydantic_core import to_json

from layerfair.protocol.report import Report
from layerfair.rounds.reports import build_report
from layerfair.server.api.report_csv import format_csv
from layerfair.server.model_context import ModelContext

_CACHED_REPORT_COUNT = 4
_BUILD_TIMEOUT_SECONDS = 60


def encode_report(report: Report, output_format: str) -> bytes:
    if output_format == "json":
        return to_json(report)
    return format_csv(report, has_text_ids=output_format == "csv-text-ids").encode()


@dataclass(frozen=True)
class _CachedReport:
    report: Report
    _bodies: dict[str, bytes] = field(default_factory=dict)

    def get_body(self, output_format: str) -> bytes:
        """Return the whole report, which is encoded once per format."""
        if output_format not in self._bodies:
            self._bodies[output_format] = encode_report(self.report, output_format)
        return self._bodies[output_format]


@dataclass
class ReportCache:
    """Holds the most recently built reports. A report changes only with its evaluation count."""

    _reports: dict[tuple[object, ...], _CachedReport] = field(default_factory=dict)
    _lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    _next_build_at: float = 0.0

    @asynccontextmanager
    async def pace_build(self) -> AsyncIterator[None]:
        """Build one response at a time, each followed by a pause as long as its CPU time.

        A build blocks the event loop, so back-to-back builds would starve the transfers.
        """
        async with asyncio.timeout(_BUILD_TIMEOUT_SECONDS), self._lock:
            await asyncio.sleep(max(0.0, self._next_build_at - time.monotonic()))
            started_at = time.thread_time()
            try:
                yield
            finally:
                self._next_build_at = time.monotonic() + time.thread_time() - started_at

    async def get_report(
        self, context: ModelContext, number: int, revision: int | None
    ) -> _CachedReport:
        key = (number, revision, await context.lookup.count_evaluations(number))
        if cached := self._reports.get(key):
            return cached
        async with self.pace_build():
            # An earlier request in the queue may have built it.
            cached = self._reports.get(key) or await _load_report(context, number, revision)
            self._reports[key] = cached
            if len(self._reports) > _CACHED_REPORT_COUNT:
                del self._reports[next(iter(self._reports))]
            return cached


async def _load_report(context: ModelContext, number: int, revision: int | None) -> _CachedReport:
    schema = await context.read_schema(number)
    tensor_names = {layer.name: layer.tensor_names for layer in schema.layers}
    return _CachedReport(
        build_report(await context.lookup.get_round(number), tensor_names, revision)
    )
