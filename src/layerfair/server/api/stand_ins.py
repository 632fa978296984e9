"""The routes of members' references, and those of stand-in workers."""

import asyncio
import base64

import safetensors.numpy
from aiohttp import web

from layerfair._support.serialization import decode_json, encode_json
from layerfair.errors import RequestError
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.protocol.stand_in_tasks import (
    MAX_REFERENCE_COUNT,
    REFERENCES_PATH,
    RESULT_PATH,
    RESULT_SIZE_HEADER,
    TARGETS_PATH,
    TASK_PATH,
    UPDATE_PATH,
    StandInResult,
)
from layerfair.server import stand_in_store
from layerfair.server.api.access import CALLER, get_member_id
from layerfair.server.api.parsing import parse_integer, parse_seconds, read_body, read_json_object
from layerfair.server.api.served_model import get_model_context
from layerfair.server.references import delete_reference, store_reference, store_targets
from layerfair.tensors.reference_file import MAX_REFERENCE_BYTES
from layerfair.tensors.update_file import get_max_file_size

# Below the time after which a client takes a silent connection for a dropped one.
MAX_TASK_WAIT_SECONDS = 8
_MAX_RESULT_BYTES = 16 << 20
_TARGETS_PARAMETERS = ("member_id", "reference_id", "release_digest")
routes = web.RouteTableDef()


@routes.put("/v1/reference", name="confirming-reference")
async def put_reference(request: web.Request) -> web.Response:
    member_id = get_member_id(request)
    content = await read_body(request, MAX_REFERENCE_BYTES)
    credential_key = request[CALLER].credential_key
    await store_reference(get_model_context(request), member_id, credential_key, content)
    return web.Response(status=204, headers={SAVED_HEADER: "true"})


@routes.delete("/v1/reference")
async def remove_reference(request: web.Request) -> web.Response:
    await delete_reference(get_model_context(request), get_member_id(request))
    return web.Response(status=204, headers={SAVED_HEADER: "true"})


@routes.get(TASK_PATH, allow_head=False)
async def get_task(request: web.Request) -> web.Response:
    context = get_model_context(request)
    timeout = parse_seconds("wait", request.query.get("wait", "0"), MAX_TASK_WAIT_SECONDS)
    if await stand_in_store.wait_until_due(context, timeout) and (
        due := await stand_in_store.read_task(context)
    ):
        return web.Response(body=encode_json(due[0]), content_type="application/json")
    return web.Response(status=204)


@routes.post(REFERENCES_PATH)
async def list_references(request: web.Request) -> web.Response:
    member_ids = (await read_json_object(request)).get("member_ids")
    if not (
        isinstance(member_ids, list)
        and 1 <= len(member_ids) <= MAX_REFERENCE_COUNT
        and all(isinstance(item, str) and item.isprintable() for item in member_ids)
    ):
        raise RequestError(
            "invalid_request",
            f"member_ids must be 1 to {MAX_REFERENCE_COUNT} IDs, received {member_ids!r:.80}",
        )
    contents = await stand_in_store.read_references(get_model_context(request), member_ids)
    references, targets = (
        {key: base64.b64encode(content).decode() for key, content in files.items()}
        for files in contents
    )
    return web.json_response({"references": references, "targets": targets})


@routes.put(TARGETS_PATH)
async def put_targets(request: web.Request) -> web.Response:
    values = [request.query.get(name, "") for name in _TARGETS_PARAMETERS]
    if not all(value and value.isprintable() for value in values):
        raise RequestError(
            "invalid_request", f"expected {_TARGETS_PARAMETERS}, received {values!r:.200}"
        )
    member_id, reference_id, digest = values
    content = await read_body(request, MAX_REFERENCE_BYTES)
    await store_targets(get_model_context(request), member_id, reference_id, digest, content)
    return web.Response(status=204, headers={SAVED_HEADER: "true"})


@routes.get(UPDATE_PATH, allow_head=False)
async def get_update(request: web.Request) -> web.Response:
    version = parse_integer("version", request.match_info["version"])
    delta = await stand_in_store.read_update(get_model_context(request), version)
    body = await asyncio.to_thread(safetensors.numpy.save, delta)
    return web.Response(body=body, content_type="application/octet-stream")


@routes.put(RESULT_PATH)
async def put_result(request: web.Request) -> web.Response:
    context = get_model_context(request)
    size = parse_integer(
        RESULT_SIZE_HEADER, request.headers.get(RESULT_SIZE_HEADER), _MAX_RESULT_BYTES
    )
    body = await read_body(request, _MAX_RESULT_BYTES + get_max_file_size(context.schema))
    try:
        result = decode_json(StandInResult, body[:size])
    except ValueError as error:
        raise RequestError(
            "invalid_request", f"the first {size} bytes are not a result: {error!s:.300}"
        ) from None
    parse_integer("summary.base_version", str(result.summary.base_version))
    await stand_in_store.store_result(context, result, body[size:])
    return web.Response(status=204, headers={SAVED_HEADER: "true"})
