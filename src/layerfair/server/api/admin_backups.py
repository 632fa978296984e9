"""The administrator's routes for taking a backup."""

import asyncio
import time

from aiohttp import web

from layerfair._support.serialization import encode_json
from layerfair.backup.snapshot import end_backup, start_backup
from layerfair.coordinator.backup_holds import RENEWAL_SECONDS, renew_hold
from layerfair.coordinator.lost_records import is_dispensable_record
from layerfair.errors import RequestError
from layerfair.server.api.access import get_origin
from layerfair.server.api.admin import parse_token
from layerfair.server.api.parsing import BODY_TIMEOUT_SECONDS, get_query_integer
from layerfair.server.node import NODE
from layerfair.storage.catalog import OBJECT_PREFIX, list_objects
from layerfair.storage.reader import ObjectLostError, open_reader

routes = web.RouteTableDef()


def _get_backup_id(request: web.Request) -> str:
    return parse_token("backup_id", request.match_info["backup_id"])


@routes.put("/v1/admin/backups/{backup_id}")
async def put_backup(request: web.Request) -> web.Response:
    node, backup_id = request.app[NODE], _get_backup_id(request)
    request_id = parse_token("request_id", request.query.get("request_id", backup_id))
    origin = get_origin(request, request_id)
    try:
        manifest = await start_backup(node.config, node.metadata, node.network, backup_id, origin)
    except ObjectLostError as error:
        if await is_dispensable_record(node.metadata, error.object_id):
            raise  # A retry succeeds once the coordinator has dropped it.
        raise RequestError("conflict", f"the latest version cannot be copied: {error}") from None
    return web.Response(body=encode_json(manifest), content_type="application/json")


@routes.delete("/v1/admin/backups/{backup_id}")
async def delete_backup(request: web.Request) -> web.Response:
    await end_backup(request.app[NODE].metadata, _get_backup_id(request))
    return web.Response(status=204)


@routes.get("/v1/admin/backups/{backup_id}/objects/{object_id}", allow_head=False)
async def get_object(request: web.Request) -> web.StreamResponse:
    node, backup_id = request.app[NODE], _get_backup_id(request)
    object_id = parse_token("object_id", request.match_info["object_id"])
    offset = get_query_integer(request, "offset") or 0
    await renew_hold(node.metadata, backup_id)
    references = list_objects(await node.metadata.read(OBJECT_PREFIX + object_id))
    if not references:
        await renew_hold(node.metadata, backup_id)  # Without a hold it may have been deleted.
        # A restore or move keeps the references to the lost objects that it omits.
        raise RequestError("object_lost", f"object {object_id} does not exist")
    reference, renewed_at = references[0], time.monotonic()
    if offset > reference.size:
        raise RequestError("invalid_range", f"offset is {offset}; the size is {reference.size}")
    reader = await open_reader(node.network, [object_id])
    layout = node.network.get_layout(reference)
    response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
    response.content_length = reference.size - offset
    for stripes in layout.list_batches():
        start, stop = layout.get_byte_range(stripes)
        if stop <= offset:
            continue
        try:
            content = await reader.read_stripes(reference, stripes)
        except ObjectLostError as error:
            await renew_hold(node.metadata, backup_id)  # Without a hold it may have been deleted.
            raise RequestError("object_lost", str(error)) from None
        await response.prepare(request)
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            await response.write(memoryview(content)[max(0, offset - start) :])
        if time.monotonic() - renewed_at > RENEWAL_SECONDS:
            await renew_hold(node.metadata, backup_id)
            renewed_at = time.monotonic()
    return response
