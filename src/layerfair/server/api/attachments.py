"""The routes of the files that travel with the model."""

import base64
import uuid
from weakref import WeakValueDictionary

from aiohttp import web

from layerfair.admin_actions.attachments import change_attachment, list_revisions
from layerfair.admin_actions.audit import apply_action
from layerfair.errors import RequestError
from layerfair.protocol.attachments import MAX_ATTACHMENT_BYTES
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.rounds import keys
from layerfair.server.api.access import get_origin, reserve_transfer
from layerfair.server.api.admin import parse_token
from layerfair.server.api.conditional import get_byte_range
from layerfair.server.api.large_bodies import write_blocks
from layerfair.server.api.parsing import read_body
from layerfair.server.api.served_model import get_model_context

routes = web.RouteTableDef()
# Concurrent downloads share one decoded copy.
_content_by_digest: WeakValueDictionary[str, memoryview] = WeakValueDictionary()


@routes.get("/v1/attachments")
async def list_attachments(request: web.Request) -> web.Response:
    snapshot = await get_model_context(request).metadata.read(keys.ATTACHMENTS)
    return web.json_response({"attachments": list_revisions(snapshot)})


@routes.get("/v1/attachments/{digest}")
async def get_attachment(request: web.Request) -> web.StreamResponse:
    digest = parse_token("digest", request.match_info["digest"])
    content = body = await _read_content(request, digest)
    headers = {"Content-Type": "application/octet-stream", "ETag": f'"{digest}"'}
    if (byte_range := get_byte_range(request, digest, len(content))) is None:
        response = web.StreamResponse(headers=headers)
    elif not byte_range:
        raise RequestError("invalid_range", f"the range is outside the {len(content)} bytes")
    else:
        headers["Content-Range"] = f"bytes {byte_range[0]}-{byte_range[-1]}/{len(content)}"
        response = web.StreamResponse(status=206, headers=headers)
        body = content[byte_range.start : byte_range.stop]
    with reserve_transfer(request, len(body)):
        return await write_blocks(request, response, body)


async def _read_content(request: web.Request, digest: str) -> memoryview:
    key = keys.build_key(keys.ATTACHMENT_CONTENTS, digest)
    if (entry := (await get_model_context(request).metadata.read(key)).get(key)) is None:
        raise RequestError(
            "not_found",
            f"no attachment has the digest {digest}; if damaged disks have lost it, the operator "
            "must attach that file again",
        )
    if (content := _content_by_digest.get(digest)) is None:
        content = _content_by_digest[digest] = memoryview(base64.b64decode(entry.value))
    return content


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
