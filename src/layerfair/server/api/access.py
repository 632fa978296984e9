"""Authenticate each request, and limit each credential's rate and concurrency."""

from aiohttp import web
from aiohttp.typedefs import Handler

from layerfair.errors import RequestError
from layerfair.protocol.kit import hash_credential
from layerfair.rounds.members import Caller, authenticate
from layerfair.server.api.member_limits import MemberLimiter
from layerfair.server.node import NODE
from layerfair.tls.acceptor import is_authenticated, mark_authenticated

CALLER = web.RequestKey("caller", Caller)
LIMITER = web.AppKey("limiter", MemberLimiter)
# Lets a member keep the connection of its readiness probes, which must not read metadata.
_accepted_hashes: set[str] = set()


@web.middleware
async def control_access(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Authenticate, authorize and rate-limit a request, unless its route is named "public-*"."""
    route, limiter = request.match_info.route, request.app[LIMITER]
    scheme, _, credential = request.headers.get("Authorization", "").partition(" ")
    credential_hash = hash_credential(credential.strip())
    if (route.name or "").startswith("public-"):
        if credential_hash in _accepted_hashes:
            mark_authenticated(request.transport)
        return await handler(request)
    if scheme.lower() != "bearer":
        raise RequestError(
            "unauthenticated", "expected the header Authorization: Bearer CREDENTIAL"
        )
    with limiter.admit_request(credential_hash):
        caller = await authenticate(request.app[NODE].metadata, credential_hash)
        _accepted_hashes.add(credential_hash)
        mark_authenticated(request.transport)
        request[CALLER] = caller
        path = route.resource.canonical if route.resource else ""
        if caller.member_id is not None and path.startswith(("/v1/admin", "/metrics")):
            raise RequestError("forbidden", "this endpoint needs the administrator's credential")
        return await handler(request)


async def close_unauthenticated(request: web.Request, response: web.StreamResponse) -> None:
    """Allow only one request on a connection that has not presented a valid credential."""
    if not is_authenticated(request.transport):
        response.force_close()
        response.headers["Connection"] = "close"


def get_member_id(request: web.Request) -> str:
    member_id = request[CALLER].member_id
    if member_id is None:
        raise RequestError("forbidden", "this endpoint needs a member's credential")
    return member_id
