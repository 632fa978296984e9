"""Authenticate each request, and limit each credential's rate and concurrency."""

from aiohttp import web
from aiohttp.typedefs import Handler

from layerfair.admin_actions.audit import Origin
from layerfair.errors import RequestError
from layerfair.protocol.credentials import CredentialRole
from layerfair.protocol.kit import hash_credential
from layerfair.rounds.members import Caller, authenticate
from layerfair.server.api.member_limits import MemberLimiter
from layerfair.server.node import NODE
from layerfair.tls.acceptor import is_authenticated, mark_authenticated

CALLER = web.RequestKey("caller", Caller)
LIMITER = web.AppKey("limiter", MemberLimiter)
# Lets a member keep the connection of its readiness probes, which must not read metadata.
_accepted_hashes: set[str] = set()
# No model is listed: the difference between two versions can reveal a member's update.
_READ_ONLY_ROUTES: dict[CredentialRole, set[str]] = {
    "auditor": {
        "GET /metrics",
        "GET /v1/status",
        "GET /v1/reports/{round_number}",
        "GET /v1/report-summaries",
        "GET /v1/releases",
        "GET /v1/releases/{number}",
        "GET /v1/candidates",
        "GET /v1/candidates/{number}",
        "GET /v1/admin/audit",
        "GET /v1/admin/credentials",
        "GET /v1/admin/members",
        "GET /v1/admin/member-settings",
        "GET /v1/admin/settings",
        "GET /v1/admin/versions",
    },
    "metrics": {"GET /metrics"},
}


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
        if route.resource:
            _check_permission(caller, request.method, route.resource.canonical)
        return await handler(request)


def _check_permission(caller: Caller, method: str, path: str) -> None:
    if (credential := caller.named_credential) is None:
        if path.startswith(("/v1/admin", "/metrics")):
            raise RequestError("forbidden", "this endpoint needs the administrator's credential")
    elif credential.role not in ("administrator", *list_read_only_roles(f"{method} {path}")):
        raise RequestError(
            "forbidden",
            f"credential {credential.name!r} has the role {credential.role}, "
            f"which does not allow {method} {path}",
        )


def list_read_only_roles(route: str) -> list[CredentialRole]:
    return [role for role, routes in _READ_ONLY_ROUTES.items() if route in routes]


def get_origin(request: web.Request, request_id: str) -> Origin:
    return Origin(request_id, request.remote, request[CALLER].named_credential)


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
