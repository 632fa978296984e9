"""The routes of statistics over the members' tables. They belong to no model."""

from aiohttp import web

from layerfair.admin_actions.audit import apply_action
from layerfair.admin_actions.statistics import cancel_statistics, request_statistics
from layerfair.errors import RequestError
from layerfair.metadata import Snapshot
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.protocol.statistics import (
    MAX_CONTRIBUTION_BYTES,
    Contribution,
    StatisticsDetails,
    StatisticsRequest,
    StatisticsResult,
    StatisticsStatus,
    parse_document,
    validate_request_name,
)
from layerfair.rounds import keys
from layerfair.rounds.records import find_record
from layerfair.rounds.statistics import (
    REQUEST_RANGE,
    StoredContribution,
    StoredRequest,
    build_contribution_range,
    get_contribution_key,
    get_request,
    get_request_key,
    list_requests,
)
from layerfair.server.api.access import CALLER, get_member_id
from layerfair.server.api.admin import parse_origin
from layerfair.server.api.parsing import parse_integer, read_body
from layerfair.server.node import NODE
from layerfair.server.statistics import publish_result, store_contribution

# Every listing and revocation reads all requests.
_MAX_REQUEST_BYTES = 32 * 1024
routes = web.RouteTableDef()


def _get_name(request: web.Request) -> str:
    return validate_request_name(request.match_info["statistics_name"])


def _describe_request(stored: StoredRequest, snapshot: Snapshot) -> StatisticsStatus:
    member_count = stored.member_count or snapshot.count(build_contribution_range(stored.name).key)
    return StatisticsStatus.model_validate(vars(stored) | {"member_count": member_count})


@routes.get("/v1/statistics")
async def list_statistics(request: web.Request) -> web.Response:
    metadata = request.app[NODE].metadata
    requests = list_requests(await metadata.read(REQUEST_RANGE))
    counts = await metadata.read(
        *(build_contribution_range(r.name, count_only=True) for r in requests if not r.member_count)
    )
    requests.sort(key=lambda stored: stored.requested_at)
    statuses = [_describe_request(stored, counts).model_dump() for stored in requests]
    return web.json_response({"statistics": statuses})


@routes.get("/v1/statistics/{statistics_name}")
async def get_statistics(request: web.Request) -> web.Response:
    name = _get_name(request)
    result_key = keys.build_key(keys.STATISTICS_RESULTS, name)
    own_key = get_contribution_key(name, request[CALLER].member_id or "")
    snapshot = await request.app[NODE].metadata.read(
        get_request_key(name), result_key, own_key, build_contribution_range(name, count_only=True)
    )
    contribution = find_record(snapshot, own_key, StoredContribution)
    details = StatisticsDetails(
        **vars(_describe_request(get_request(snapshot, name), snapshot)),
        contribution_number=contribution.number if contribution else 0,
        result=find_record(snapshot, result_key, StatisticsResult),
    )
    return web.json_response(text=details.model_dump_json())


@routes.put("/v1/statistics/{statistics_name}/contribution")
async def put_contribution(request: web.Request) -> web.Response:
    member_id, name = get_member_id(request), _get_name(request)
    number = parse_integer("number", request.query.get("number", "1"))
    content = await read_body(request, MAX_CONTRIBUTION_BYTES)
    contribution = parse_document(Contribution, content, "the contribution")
    node, credential_key = request.app[NODE], request[CALLER].credential_key
    await store_contribution(node, name, member_id, credential_key, contribution, number)
    return web.Response(status=204, headers={SAVED_HEADER: "true"})


@routes.put("/v1/admin/statistics/{statistics_name}")
async def put_request(request: web.Request) -> web.Response:
    name, content = _get_name(request), await read_body(request, _MAX_REQUEST_BYTES)
    action = request_statistics(name, parse_document(StatisticsRequest, content, "the request"))
    await apply_action(request.app[NODE].metadata, action, parse_origin(request))
    return web.Response(status=204)


@routes.delete("/v1/admin/statistics/{statistics_name}")
async def cancel_request(request: web.Request) -> web.Response:
    action = cancel_statistics(_get_name(request))
    await apply_action(request.app[NODE].metadata, action, parse_origin(request))
    return web.Response(status=204)


@routes.post("/v1/admin/statistics/{statistics_name}/publish")
async def publish_request(request: web.Request) -> web.Response:
    columns = request.query.getall("allow_extreme", ())
    await publish_result(request.app[NODE], _get_name(request), parse_origin(request), columns)
    return web.Response(status=204)


@routes.get("/v1/admin/statistics/{statistics_name}/publication")
async def get_publication(request: web.Request) -> web.Response:
    """Return a `StoredPublication`. Its fingerprints can be megabytes, so they are not decoded."""
    name = _get_name(request)
    field_keys = {
        b"request": get_request_key(name),
        b"result": keys.build_key(keys.STATISTICS_RESULTS, name),
        b"fingerprints": keys.build_key(keys.STATISTICS_FINGERPRINTS, name),
    }
    snapshot = await request.app[NODE].metadata.read(*field_keys.values())
    if (state := get_request(snapshot, name).state) != "published":
        raise RequestError("conflict", f"statistics {name!r} are {state}")
    entries = {field: snapshot.get(key) for field, key in field_keys.items()}
    fields = (b'"%s":%s' % (field, entry.value) for field, entry in entries.items() if entry)
    return web.json_response(body=b"{%s}" % b",".join(fields))
