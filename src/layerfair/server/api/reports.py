"""The routes for reports, as JSON and CSV."""

import asyncio

from aiohttp import web
from pydantic_core import to_json

from layerfair.errors import RequestError
from layerfair.protocol.report import ListedSummary
from layerfair.rounds import keys
from layerfair.rounds.members import confirm_member
from layerfair.rounds.records import get_settings
from layerfair.rounds.visibility import anonymize_summary
from layerfair.server.api.access import CALLER, confirm_caller
from layerfair.server.api.parsing import get_query_integer, parse_integer
from layerfair.server.api.served_model import get_model_context, get_served_model

MAX_SUMMARY_COUNT = 2000
REPORT_FORMATS = ("json", "csv", "csv-text-ids")
routes = web.RouteTableDef()


async def find_restricted_member_id(request: web.Request) -> str | None:
    """Return the caller's ID if it may read only anonymous reports, and otherwise None."""
    context, member_id = get_model_context(request), request[CALLER].member_id
    if member_id is None:
        return None
    credential_key = request[CALLER].credential_key
    snapshot = await context.metadata.read(*keys.SETTINGS_KEYS, credential_key)
    confirm_member(snapshot, credential_key, member_id)  # It also checks the model's eligibility.
    return None if get_settings(snapshot).report_visibility == "named" else member_id


@routes.get("/v1/reports/{round_number}", name="confirming-report")
async def get_report(request: web.Request) -> web.Response:
    """The reads run concurrently, since each takes several round trips between sites."""
    context, text = get_model_context(request), request.match_info["round_number"]
    output_format = request.query.get("format", "json")
    if output_format not in REPORT_FORMATS:
        raise RequestError(
            "invalid_request",
            f"format must be one of {', '.join(REPORT_FORMATS)}, received {output_format!r:.80}",
        )
    if text == "latest":
        _, number = await asyncio.gather(
            confirm_caller(request), context.lookup.get_committed_version()
        )
    else:
        number = parse_integer("round_number", text)
    revision = get_query_integer(request, "revision")
    _, cached, member_id = await asyncio.gather(
        confirm_caller(request),
        get_served_model(request).reports.get_report(context, number, revision),
        find_restricted_member_id(request),
    )
    body = await cached.build_body(output_format, member_id)
    if output_format != "json":
        return web.Response(body=body, content_type="text/csv", charset="utf-8")
    return web.Response(body=body, content_type="application/json")


@routes.get("/v1/report-summaries")
async def list_report_summaries(request: web.Request) -> web.Response:
    lookup, member_id = get_model_context(request).lookup, request[CALLER].member_id
    limit = get_query_integer(request, "limit", MAX_SUMMARY_COUNT)
    limit = MAX_SUMMARY_COUNT if limit is None else limit
    numbers, next_round = await lookup.select_page(get_query_integer(request, "first_round"), limit)
    is_anonymous = await find_restricted_member_id(request) is not None
    async with get_served_model(request).reports.pace_build():
        summaries: list[ListedSummary] = []
        for summary, own in await lookup.list_summaries(numbers, member_id):
            if is_anonymous:
                summary = anonymize_summary(summary)
            summaries.append({**summary, **own})
        body = to_json({"summaries": summaries, "next_round": next_round})
    response = web.Response(body=body, content_type="application/json")
    response.enable_compression()  # 1,000 summaries are 3 MB, or 12 s on a 2 Mbit/s link.
    return response
