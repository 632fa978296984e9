"""The routes of `layerfair cluster activate`, and an empty server's answer to other requests.

They are not part of the public API. An empty server has no credentials, so it takes a signature.
"""

from aiohttp import web
from aiohttp.typedefs import Handler

from layerfair._support.serialization import encode_json
from layerfair.errors import RequestError, UnavailableError
from layerfair.protocol.activation import ACTIVATION_PATH, ActivationState
from layerfair.server.node import NODE
from layerfair.supervisor.activation import describe_empty_server, read_activation_state
from layerfair.tls.signatures import is_signed_by_authority

routes = web.RouteTableDef()


@web.middleware
async def refuse_while_empty(request: web.Request, handler: Handler) -> web.StreamResponse:
    node = request.app[NODE]
    if node.table.metadata_condition.activation_nonce:
        route_name = request.match_info.route.name or ""
        if route_name == "public-readiness" or not route_name.startswith("public-"):
            raise UnavailableError(describe_empty_server(node.config))
    return await handler(request)


def _read_state(request: web.Request) -> ActivationState:
    node = request.app[NODE]
    return read_activation_state(node.config, node.table.metadata_condition)


@routes.get(ACTIVATION_PATH, name="public-activation-state")
async def get_activation_state(request: web.Request) -> web.Response:
    return web.json_response(body=encode_json(_read_state(request)))


@routes.post(ACTIVATION_PATH, name="public-activation")
async def activate_server(request: web.Request) -> web.Response:
    """The body is the authority's signature of the state. Only an empty server acts on it."""
    signature = (await request.read()).decode(errors="replace")
    node, state = request.app[NODE], _read_state(request)
    if state.stage == "empty":
        if not is_signed_by_authority(node.config.ca_path, state.encode_message(), signature):
            raise RequestError("forbidden", "the authority has not signed this process's nonce")
        node.table.metadata_condition.is_activation_requested = True
    return web.json_response(body=encode_json(state))
