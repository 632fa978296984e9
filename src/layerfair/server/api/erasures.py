"""The administrator's routes for erasing members from every model."""

from operator import attrgetter

from aiohttp import web

from layerfair.admin_actions.audit import apply_action, read_request_entry
from layerfair.admin_actions.erasure import erase_member
from layerfair.rounds import keys
from layerfair.rounds.erasures import ERASURE_RANGE, Erasure
from layerfair.rounds.records import get_record, list_records
from layerfair.server.api import admin_documents as documents
from layerfair.server.api.admin import parse_origin, read_document
from layerfair.server.node import NODE

routes = web.RouteTableDef()


@routes.get("/v1/admin/erasures")
async def list_erasures(request: web.Request) -> web.Response:
    snapshot = await request.app[NODE].metadata.read(ERASURE_RANGE)
    erasures = sorted(
        list_records(snapshot, keys.ERASURES, Erasure), key=attrgetter("requested_at")
    )
    return web.json_response({"erasures": list(map(vars, erasures))})


@routes.post("/v1/admin/erasures")
async def start_erasure(request: web.Request) -> web.Response:
    body, origin = await read_document(request, documents.MemberReference), parse_origin(request)
    await apply_action(metadata := request.app[NODE].metadata, erase_member(body.member_id), origin)
    (pseudonym,) = (await read_request_entry(metadata, origin.request_id)).details["member_ids"]
    key = keys.build_key(keys.ERASURES, pseudonym)
    return web.json_response(vars(get_record(await metadata.read(key), key, Erasure)))
