"""The administrator's routes for erasing members from every model."""

from operator import attrgetter

from aiohttp import web

from layerfair.admin_actions.audit import apply_action, read_request_entry
from layerfair.admin_actions.erasure import erase_member
from layerfair.rounds import keys
from layerfair.rounds.erasures import ERASURE_RANGE, Erasure
from layerfair.rounds.models import MODEL_RANGE, list_model_names
from layerfair.rounds.records import get_record, list_records
from layerfair.server.api import admin_documents as documents
from layerfair.server.api.admin import parse_origin, read_document
from layerfair.server.node import NODE

routes = web.RouteTableDef()


def _describe_erasure(erasure: Erasure) -> dict[str, object]:
    return {name: value for name, value in vars(erasure).items() if name != "open_round_numbers"}


@routes.get("/v1/admin/erasures")
async def list_erasures(request: web.Request) -> web.Response:
    snapshot = await request.app[NODE].metadata.read(ERASURE_RANGE)
    erasures = sorted(
        list_records(snapshot, keys.ERASURES, Erasure), key=attrgetter("requested_at")
    )
    return web.json_response({"erasures": list(map(_describe_erasure, erasures))})


@routes.post("/v1/admin/erasures")
async def start_erasure(request: web.Request) -> web.Response:
    body, origin = await read_document(request, documents.MemberReference), parse_origin(request)
    metadata = request.app[NODE].metadata
    model_names = list_model_names(await metadata.read(MODEL_RANGE), includes_retired=False)
    await apply_action(metadata, erase_member(body.member_id, model_names), origin)
    (pseudonym,) = (await read_request_entry(metadata, origin.request_id)).details["member_ids"]
    key = keys.build_key(keys.ERASURES, pseudonym)
    return web.json_response(_describe_erasure(get_record(await metadata.read(key), key, Erasure)))
