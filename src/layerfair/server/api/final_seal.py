"""The requests that the authority's signature authenticates: sealing, and a backup afterwards."""

from aiohttp import web

from layerfair._support.serialization import decode_json, encode_json
from layerfair.backup.seal_order import (
    SEAL_PATH,
    SealOrder,
    apply_seal_order,
    encode_backup_message,
)
from layerfair.deployment_id import read_deployment_id
from layerfair.errors import RequestError
from layerfair.server.api.parsing import read_json_object
from layerfair.server.node import NODE
from layerfair.tls.signatures import is_signed_by_authority

routes = web.RouteTableDef()


@routes.put(SEAL_PATH, name="public-seal")
async def put_seal_order(request: web.Request) -> web.Response:
    node, document = request.app[NODE], await read_json_object(request)
    try:
        order = decode_json(SealOrder, encode_json(document))
    except ValueError:
        raise RequestError("invalid_request", "the body is not a seal order") from None
    if not is_signed_by_authority(node.config.ca_path, order.encode_message(), order.signature):
        raise RequestError("forbidden", "the order is not signed by the deployment's authority")
    result = await apply_seal_order(node.metadata, order)
    return web.Response(body=encode_json(result), content_type="application/json")


def is_signed_backup_request(request: web.Request) -> bool:
    """Return whether `request` is for a backup, with the authority's signature as credential."""
    resource, config = request.match_info.route.resource, request.app[NODE].config
    if not (resource and resource.canonical.startswith("/v1/admin/backups/")):
        return False
    signature = request.headers.get("Authorization", "").partition(" ")[2]
    message = encode_backup_message(read_deployment_id(config))
    return is_signed_by_authority(config.ca_path, message, signature)
