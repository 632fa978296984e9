"""The routes of the files that travel with the model."""

import base64
import uuid

from aiohttp import web

from layerfair.admin_actions.attachments import change_attachment, list_revisions
from layerfair.admin_actions.audit import apply_action
from layerfair.errors import RequestError
from layerfair.protocol.attachments import MAX_ATTACHMENT_BYTES
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.rounds import keys
from layerfair.server.api.access import get_origin
from layerfair.server.api.admin import parse_token
from layerfair.server.api.parsing import read_body
from layerfair.server.api.served_model import get_model_context

routes = web.RouteTableDef()


@routes.get("/v1/attachments")
async def list_attachments(request: web.Request) -> web.Response:
    snapshot = await get_model_context(request).metadata.read(keys.ATTACHMENTS)
    return web.json_response({"attachments": list_revisions(snapshot)})


@routes.get("/v1/attachments/{digest}")
async def get_attachment(request: web.Request) -> web.Response:
    digest = parse_token("digest", request.match_info["digest"])
    key = keys.build_key(keys.ATTACHMENT_CONTENTS, digest)
    if (entry := (await get_model_context(request).metadata.read(key)).get(key)) is None:
        raise RequestError(
            "not_found",
            f"no attachment has the digest {digest}; if damaged disks have lost it, the operator "
            "must attach that file again",
        )
    return web.Response(body=base64.b64decode(entry.value), content_type="application/octet-stream")


@routes.put("/v1/admin/attachments/{attachment_name}")
@routes.delete("/v1/admin/attachments/{attachment_name}")
async def set_attachment(request: web.Request) -> web.Response:
    request_id = parse_token("request_id", request.query.get("request_id", uuid.uuid4().hex))
    content = await read_body(request, MAX_ATTACHMENT_BYTES) if request.method == "PUT" else None
    if content == b"":
        raise RequestError("invalid_request", "the attachment is empty")
    action = change_attachment(request.match_info["attachment_name"], content)
    await apply_action(get_model_context(request).metadata, action, get_origin(request, request_id))
    return web.Response(status=204, headers={SAVED_HEADER: "true"})
