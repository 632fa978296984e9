"""Build and cache the reports of one model in an HTTP worker."""

import asyncio
import math
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from pydantic_core import to_json

from layerfair.protocol.report import Report
from layerfair.rounds.member_cache import MemberCache
from layerfair.rounds.reports import build_report
from layerfair.rounds.visibility import PublishedScores, anonymize_report
from layerfair.server.api.report_csv import format_csv
from layerfair.server.model_context import ModelContext

_CACHED_REPORT_COUNT = 4
_BUILD_TIMEOUT_SECONDS = 60


def encode_report(report: Report, output_format: str) -> bytes:
    if output_format == "json":
        return to_json(report)
    return format_csv(report, has_text_ids=output_format == "csv-text-ids").encode()


class _CachedReport:
    def __init__(self, report: Report, evaluation_count: float) -> None:
        self.report = report
        self.evaluation_count = evaluation_count
        """The evaluations that its round had when it was built. Infinite if that was final."""
        self._published = PublishedScores(report["members"])
        self._bodies: dict[str, bytes] = {}

    def get_body(self, output_format: str, restricted_member_id: str | None) -> bytes:
        """Return a member's anonymous report, or the whole one, encoded once per format."""
        if restricted_member_id is not None:
            report = anonymize_report(self.report, restricted_member_id, self._published)
            return encode_report(report, output_format)
        if output_format not in self._bodies:
            self._bodies[output_format] = encode_report(self.report, output_format)
        return self._bodies[output_format]


@dataclass
class ReportCache:
    """Holds the most recently built reports. A report changes only with its evaluation count."""

    _reports: dict[tuple[int, int | None, object], _CachedReport] = field(default_factory=dict)
    _members: MemberCache = field(default_factory=MemberCache)
    _lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    _next_build_at: float = 0.0

    @asynccontextmanager
    async def pace_build(self) -> AsyncIterator[None]:
        """Build one response at a time, each followed by a pause as long as its CPU time.

        A build blocks the event loop, so back-to-back builds would starve the transfers.
        """
        async with asyncio.timeout(_BUILD_TIMEOUT_SECONDS), self._lock:
            if (pause_seconds := self._next_build_at - time.monotonic()) > 0:
                await asyncio.sleep(pause_seconds)
            started_at = time.thread_time()
            try:
                yield
            finally:
                self._next_build_at = time.monotonic() + time.thread_time() - started_at

    async def get_report(
        self, context: ModelContext, number: int, revision: int | None
    ) -> _CachedReport:
        """Return a report that has at least the evaluations that preceded this call."""
        count = await context.lookup.count_evaluations(number)
        key = number, revision, context.lookup.index.get_generation()  # Erasures change reports.
        min_count = math.inf if count is None else count

        def find_report() -> _CachedReport | None:
            cached = self._reports.get(key)
            return cached if cached and cached.evaluation_count >= min_count else None

        if cached := find_report():
            return cached
        async with self.pace_build():
            if cached := find_report():  # An earlier request in the queue has built it.
                return cached
            schema = await context.read_schema(number)
            tensor_names = {layer.name: layer.tensor_names for layer in schema.layers}
            committed = await context.lookup.get_round(number)
            report = build_report(committed, tensor_names, revision, self._members)
            self._reports.pop(key, None)
            self._reports[key] = _CachedReport(report, max(min_count, len(committed.evaluations)))
            if len(self._reports) > _CACHED_REPORT_COUNT:
                del self._reports[next(iter(self._reports))]
            return self._reports[key]
