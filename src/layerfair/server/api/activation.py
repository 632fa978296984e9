"""The routes of `layerfair cluster activate`, and an empty server's answer to other requests.

They are not part of the public API. An empty server has no credentials, so it takes a signature.
"""

import asyncio
import time

from aiohttp import web
from aiohttp.typedefs import Handler

from layerfair._support.serialization import encode_json
from layerfair.errors import RequestError, UnavailableError
from layerfair.protocol.activation import ACTIVATION_PATH, PREPARATION_PATH, ActivationState
from layerfair.server.node import NODE
from layerfair.supervisor.activation import describe_empty_server, read_activation_state
from layerfair.tls.signatures import is_signed_by_authority

_PREPARATION_TIMEOUT_SECONDS = 3.0
_POLL_SECONDS = 0.01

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


async def _read_signed_state(request: web.Request, action: str) -> ActivationState:
    """The body is the authority's signature of the state. Only an empty server checks it."""
    signature = (await request.read()).decode(errors="replace")
    ca_path, state = request.app[NODE].config.ca_path, _read_state(request)
    message = state.encode_message(action)
    if state.stage == "empty" and not is_signed_by_authority(ca_path, message, signature):
        raise RequestError("forbidden", "the authority has not signed this process's nonce")
    return state


@routes.post(PREPARATION_PATH, name="public-activation-preparation")
async def prepare_server(request: web.Request) -> web.Response:
    """Make an empty server store its nonce, and return the state once it has."""
    if (await _read_signed_state(request, "preparation")).stage == "empty":
        request.app[NODE].table.metadata_condition.is_preparation_requested = True
    deadline = time.monotonic() + _PREPARATION_TIMEOUT_SECONDS
    while (state := _read_state(request)).stored_nonce == "":
        if time.monotonic() >= deadline:
            raise UnavailableError("cannot write to the data directory; the disk may be full")
        await asyncio.sleep(_POLL_SECONDS)
    return web.json_response(body=encode_json(state))


@routes.post(ACTIVATION_PATH, name="public-activation")
async def activate_server(request: web.Request) -> web.Response:
    if (state := await _read_signed_state(request, "activation")).stage == "empty":
        request.app[NODE].table.metadata_condition.is_activation_requested = True
    return web.json_response(body=encode_json(state))
