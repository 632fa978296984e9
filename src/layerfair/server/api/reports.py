"""The routes for reports, as JSON and CSV."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

from aiohttp import web
from pydantic_core import to_json

from layerfair.errors import RequestError
from layerfair.protocol.report import ListedSummary, Report
from layerfair.rounds import keys
from layerfair.rounds.records import get_settings
from layerfair.rounds.reports import build_report
from layerfair.rounds.visibility import anonymize_report, anonymize_summary
from layerfair.server.api.access import CALLER
from layerfair.server.api.parsing import get_query_integer, parse_integer
from layerfair.server.api.report_csv import format_csv
from layerfair.server.node import NODE, Node

MAX_SUMMARY_COUNT = 2000
REPORT_FORMATS = ("json", "csv", "csv-text-ids")
_CACHED_REPORT_COUNT = 4
_BUILD_TIMEOUT_SECONDS = 60
routes = web.RouteTableDef()


def _encode_report(report: Report, output_format: str) -> bytes:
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
            self._bodies[output_format] = _encode_report(self.report, output_format)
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

    async def get_report(self, node: Node, number: int, revision: int | None) -> _CachedReport:
        key = (number, revision, await node.lookup.count_evaluations(number))
        if cached := self._reports.get(key):
            return cached
        async with self.pace_build():
            # An earlier request in the queue may have built it.
            cached = self._reports.get(key) or await _load_report(node, number, revision)
            self._reports[key] = cached
            if len(self._reports) > _CACHED_REPORT_COUNT:
                del self._reports[next(iter(self._reports))]
            return cached


async def _load_report(node: Node, number: int, revision: int | None) -> _CachedReport:
    schema = await node.read_schema(number)
    tensor_names = {layer.name: layer.tensor_names for layer in schema.layers}
    return _CachedReport(build_report(await node.lookup.get_round(number), tensor_names, revision))


REPORTS = web.AppKey("reports", ReportCache)


async def find_restricted_member_id(request: web.Request) -> str | None:
    """Return the caller's ID if it may read only anonymous reports, and otherwise None."""
    node, member_id = request.app[NODE], request[CALLER].member_id
    if member_id is None:
        return None
    settings = get_settings(await node.metadata.read(*keys.SETTINGS_KEYS))
    return None if settings.report_visibility == "named" else member_id


@routes.get("/v1/reports/{round_number}")
async def get_report(request: web.Request) -> web.Response:
    node, text = request.app[NODE], request.match_info["round_number"]
    output_format = request.query.get("format", "json")
    if output_format not in REPORT_FORMATS:
        raise RequestError(
            "invalid_request",
            f"format must be one of {', '.join(REPORT_FORMATS)}, received {output_format!r:.80}",
        )
    if text == "latest":
        number = await node.lookup.get_committed_version()
    else:
        number = parse_integer("round_number", text)
    revision = get_query_integer(request, "revision")
    cached = await request.app[REPORTS].get_report(node, number, revision)
    if (member_id := await find_restricted_member_id(request)) is None:
        body = cached.get_body(output_format)
    else:
        body = _encode_report(anonymize_report(cached.report, member_id), output_format)
    if output_format != "json":
        return web.Response(body=body, content_type="text/csv", charset="utf-8")
    return web.Response(body=body, content_type="application/json")


@routes.get("/v1/report-summaries")
async def list_report_summaries(request: web.Request) -> web.Response:
    lookup, member_id = request.app[NODE].lookup, request[CALLER].member_id
    limit = get_query_integer(request, "limit", MAX_SUMMARY_COUNT)
    limit = MAX_SUMMARY_COUNT if limit is None else limit
    first_round = get_query_integer(request, "first_round")
    stop = await lookup.get_committed_version() + 1
    start = max(1, stop - limit if first_round is None else first_round)
    numbers = range(start, min(stop, start + limit))
    is_anonymous = await find_restricted_member_id(request) is not None
    async with request.app[REPORTS].pace_build():
        summaries: list[ListedSummary] = []
        for summary, own in await lookup.list_summaries(numbers, member_id):
            if is_anonymous:
                summary = anonymize_summary(summary, own["own_scores"], own["own_metrics"])
            summaries.append({**summary, **own})
        body = to_json({"summaries": summaries})
    response = web.Response(body=body, content_type="application/json")
    response.enable_compression()  # 1,000 summaries are 3 MB, or 12 s on a 2 Mbit/s link.
    return response
