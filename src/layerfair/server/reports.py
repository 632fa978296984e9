"""The routes for reports, as JSON and CSV."""

import csv
import io
import json
from dataclasses import dataclass, field
from typing import Any

from aiohttp import web

from layerfair.errors import RequestError
from layerfair.rounds.reports import build_report
from layerfair.server.access import CALLER
from layerfair.server.node import NODE, Node
from layerfair.server.parsing import get_query_integer, parse_integer

MAX_SUMMARY_COUNT = 2000
_CACHED_REPORT_COUNT = 8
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

    _bodies: dict[tuple[int, int | None, int | None], bytes] = field(default_factory=dict)

    async def get_body(self, node: Node, number: int, revision: int | None) -> bytes:
        key = (number, revision, await node.ledger.count_evaluations(number))
        if (body := self._bodies.get(key)) is None:
            tensor_names = {layer.name: layer.tensor_names for layer in node.schema.layers}
            report = build_report(await node.ledger.get_round(number), tensor_names, revision)
            body = self._bodies[key] = json.dumps(report, separators=(",", ":")).encode()
            while len(self._bodies) > _CACHED_REPORT_COUNT:
                del self._bodies[next(iter(self._bodies))]
        return body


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
    body = await request.app[REPORTS].get_body(node, number, get_query_integer(request, "revision"))
    if output_format == "csv":
        return web.Response(text=format_csv(json.loads(body)), content_type="text/csv")
    return web.Response(body=body, content_type="application/json")


@routes.get("/v1/report-summaries")
async def list_report_summaries(request: web.Request) -> web.Response:
    ledger, member_id = request.app[NODE].ledger, request[CALLER].member_id
    limit = get_query_integer(request, "limit", MAX_SUMMARY_COUNT)
    limit = MAX_SUMMARY_COUNT if limit is None else limit
    first_round = get_query_integer(request, "first_round")
    stop = await ledger.get_committed_version() + 1
    start = max(1, stop - limit if first_round is None else first_round)
    summaries = [
        summary.fields | ({"own_accuracy": summary.accuracies.get(member_id)} if member_id else {})
        for summary in await ledger.list_summaries(
            range(start, min(stop, start + limit)), member_id
        )
    ]
    return web.json_response({"summaries": summaries})
