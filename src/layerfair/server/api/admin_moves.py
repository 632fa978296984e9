"""The old deployment's part in a move to other servers."""

from dataclasses import replace

from aiohttp import web

from layerfair.admin_actions.audit import apply_action
from layerfair.admin_actions.moves import change_move, check_outcome, get_request_id
from layerfair.backup.seal import MovedError
from layerfair.config import parse_settings
from layerfair.errors import RequestError
from layerfair.protocol.moves import SERVERS_HEADER, Move
from layerfair.rounds import keys
from layerfair.rounds.records import find_record
from layerfair.server.api.access import get_origin
from layerfair.server.api.admin import parse_token
from layerfair.server.api.admin_documents import MoveChange
from layerfair.server.api.parsing import read_json_object
from layerfair.server.api.status_document import get_deployment_id
from layerfair.server.node import NODE

routes = web.RouteTableDef()


async def read_move_change(request: web.Request) -> MoveChange:
    return parse_settings(MoveChange, await read_json_object(request), "invalid body")


@routes.put("/v1/admin/moves/{move_id}")
async def put_move(request: web.Request) -> web.Response:
    node, body = request.app[NODE], await read_move_change(request)
    metadata, move_id = node.metadata, parse_token("move_id", request.match_info["move_id"])
    requested = Move(move_id, body.state, tuple(body.server_urls))
    is_source = body.deployment_id in (None, get_deployment_id(node.config))
    activated = replace(requested, state="activated")
    # This key exists in the new deployment, which may have taken over the address.
    activation_key = keys.build_key(keys.AUDIT_REQUESTS, get_request_id(activated))
    try:
        if is_source:
            origin = get_origin(request, get_request_id(requested))
            await apply_action(metadata, change_move(requested, body.serials), origin)
        snapshot = await metadata.read(keys.MOVE, activation_key)
        move = find_record(snapshot, keys.MOVE, Move)
        if move is None or move.move_id != requested.move_id:
            was_activated = snapshot.get(activation_key) is not None
            if not (was_activated or is_source):
                raise RequestError(
                    "conflict",
                    "the deployment was restored or moved after `layerfair move prepare`, so this "
                    "move can never finish. Stop its servers, and prepare another in a new "
                    "directory, with the running deployment's directory as --from",
                )
            move = activated if was_activated else replace(requested, state="abandoned")
    except MovedError as error:
        if (move := error.move).move_id != requested.move_id:
            raise
    check_outcome(requested.state, move)
    return web.json_response(vars(move))


async def add_server_urls(request: web.Request, response: web.StreamResponse) -> None:
    """Announce the new servers, so that running members need no old one after the move."""
    node = request.app[NODE]
    if move := node.metadata.last_seen_move:
        urls = {*(server.url for server in node.config.servers), *move.server_urls}
        response.headers[SERVERS_HEADER] = " ".join(sorted(urls))
