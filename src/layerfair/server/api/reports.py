"""The routes for reports, as JSON and CSV."""

import asyncio
import csv
import io
import json
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import Any

from aiohttp import web

from layerfair.errors import RequestError
from layerfair.rounds.reports import build_report
from layerfair.server.api.access import CALLER
from layerfair.server.api.parsing import get_query_integer, parse_integer
from layerfair.server.node import NODE, Node

MAX_SUMMARY_COUNT = 2000
_CACHED_REPORT_COUNT = 8
_BUILD_TIMEOUT_SECONDS = 60
_CSV_COLUMNS = (
    "round_number",
    "member_id",
    "has_update",
    "accuracy",
    "accuracy_low",
    "accuracy_high",
    "sample_count",
    "loss",
    "balanced_accuracy",
    "recall",
    "precision",
    "last_known_accuracy",
    "last_known_version",
)
routes = web.RouteTableDef()


@dataclass
class ReportCache:
    """Every member asks for the same report, which changes only with its evaluation count."""

    _bodies: dict[tuple[object, ...], bytes] = field(default_factory=dict)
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

    async def get_body(self, node: Node, number: int, revision: int | None, is_csv: bool) -> bytes:
        key = (number, revision, is_csv, await node.ledger.count_evaluations(number))
        if body := self._bodies.get(key):
            return body
        async with self.pace_build():
            # An earlier request in the queue may have built it.
            body = self._bodies.get(key) or await _build_body(node, number, revision, is_csv)
            self._bodies[key] = body
            if len(self._bodies) > _CACHED_REPORT_COUNT:
                del self._bodies[next(iter(self._bodies))]
            return body


async def _build_body(node: Node, number: int, revision: int | None, is_csv: bool) -> bytes:
    tensor_names = {layer.name: layer.tensor_names for layer in node.schema.layers}
    report = build_report(await node.ledger.get_round(number), tensor_names, revision)
    return (format_csv(report) if is_csv else json.dumps(report, separators=(",", ":"))).encode()


REPORTS = web.AppKey("reports", ReportCache)


def format_csv(report: dict[str, Any]) -> str:
    """The byte order mark and the apostrophes make spreadsheets show every member ID as text."""
    output = io.StringIO("\ufeff")
    output.seek(1)
    writer = csv.DictWriter(output, _CSV_COLUMNS, extrasaction="ignore")
    writer.writeheader()
    participant_ids = {update["member_id"] for update in report["updates"]}
    for member_id, member in report["members"].items():
        low, high = member.get("confidence_interval", (None, None))
        is_formula = member_id.lstrip().startswith(("=", "+", "-", "@"))
        writer.writerow(
            member
            | {
                "round_number": report["round_number"],
                "member_id": f"'{member_id}" if is_formula else member_id,
                "has_update": member_id in participant_ids,
                "accuracy_low": low,
                "accuracy_high": high,
            }
        )
    return output.getvalue()


@routes.get("/v1/reports/{round_number}")
async def get_report(request: web.Request) -> web.Response:
    node, text = request.app[NODE], request.match_info["round_number"]
    output_format = request.query.get("format", "json")
    if output_format not in ("json", "csv"):
        raise RequestError(
            "invalid_request", f"format must be json or csv, received {output_format!r:.80}"
        )
    if text == "latest":
        number = await node.ledger.get_committed_version()
    else:
        number = parse_integer("round_number", text)
    revision, is_csv = get_query_integer(request, "revision"), output_format == "csv"
    body = await request.app[REPORTS].get_body(node, number, revision, is_csv)
    if is_csv:
        return web.Response(body=body, content_type="text/csv", charset="utf-8")
    return web.Response(body=body, content_type="application/json")


@routes.get("/v1/report-summaries")
async def list_report_summaries(request: web.Request) -> web.Response:
    ledger, member_id = request.app[NODE].ledger, request[CALLER].member_id
    limit = get_query_integer(request, "limit", MAX_SUMMARY_COUNT)
    limit = MAX_SUMMARY_COUNT if limit is None else limit
    first_round = get_query_integer(request, "first_round")
    stop = await ledger.get_committed_version() + 1
    start = max(1, stop - limit if first_round is None else first_round)
    numbers = range(start, min(stop, start + limit))
    async with request.app[REPORTS].pace_build():
        summaries = [
            one.fields | ({"own_accuracy": one.accuracies.get(member_id)} if member_id else {})
            for one in await ledger.list_summaries(numbers, member_id)
        ]
        response = web.json_response({"summaries": summaries})
    response.enable_compression()  # 1,000 summaries are 1 MB, or 4 s on a 2 Mbit/s link.
    return response
