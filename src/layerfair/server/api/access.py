"""Authenticate each request, and limit each credential's rate and concurrency."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from aiohttp import web
from aiohttp.typedefs import Handler

from layerfair.admin_actions.audit import Origin
from layerfair.errors import (
    ConfigurationError,
    InvalidUpdateError,
    RequestError,
    UnavailableError,
)
from layerfair.protocol.credentials import CredentialRole
from layerfair.protocol.evaluation import SAVED_HEADER
from layerfair.protocol.kit import hash_credential
from layerfair.protocol.models import remove_model_prefix
from layerfair.protocol.stand_in_tasks import REFERENCES_PATH, RESULT_PATH, TARGETS_PATH, TASK_PATH
from layerfair.rounds.credentials import NamedCredential
from layerfair.rounds.final_seal import FinalSealError
from layerfair.rounds.members import Caller, authenticate
from layerfair.server.api.final_seal import is_signed_backup_request
from layerfair.server.api.large_bodies import send_if_large
from layerfair.server.api.member_limits import MemberLimiter
from layerfair.server.api.request_slot import SLOT, RequestSlot
from layerfair.server.api.transfer_memory import IS_TRANSFER_REFUSED, TRANSFER_MEMORY
from layerfair.server.node import NODE
from layerfair.tls.acceptor import is_authenticated, mark_authenticated

CALLER = web.RequestKey("caller", Caller)
LIMITER = web.AppKey("limiter", MemberLimiter)
_IS_CONFIRMED = web.RequestKey("is_confirmed", bool)
_RECHECK_SECONDS = 2.0
# A download outlasts an election or a slow read, but not a partition that hides a revocation.
_MAX_UNCHECKED_SECONDS = 20.0
# By credential hash, the result of its latest authentication in this process. It grants no access.
_known_callers: dict[str, Caller] = {}
# An auditor gets no model: the difference between two versions can reveal a member's update.
_RESTRICTED_ROUTES: dict[CredentialRole, set[str]] = {
    "auditor": {
        "GET /metrics",
        "GET /v1/status",
        "GET /v1/models",
        "GET /v1/reports/{round_number}",
        "GET /v1/report-summaries",
        "GET /v1/releases",
        "GET /v1/releases/{number}",
        "GET /v1/retained-releases",
        "GET /v1/attachments",
        "GET /v1/candidates",
        "GET /v1/candidates/{number}",
        "GET /v1/statistics",
        "GET /v1/statistics/{statistics_name}",
        "GET /v1/admin/audit",
        "GET /v1/admin/comparison",
        "GET /v1/admin/credentials",
        "GET /v1/admin/erasures",
        "GET /v1/admin/invitations",
        "GET /v1/admin/members",
        "GET /v1/admin/member-settings",
        "GET /v1/admin/settings",
        "GET /v1/admin/versions",
    },
    "metrics": {"GET /metrics"},
    "worker": {
        "GET /v1/status",
        "GET /v1/model",
        f"GET {TASK_PATH}",
        "GET /v1/release",
        "GET /v1/admin/versions/{version}/model",
        f"PUT {TARGETS_PATH}",
        f"POST {REFERENCES_PATH}",
        f"PUT {RESULT_PATH}",
    },
}


@web.middleware
async def control_access(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Authenticate, authorize and rate-limit a request, unless its route is named "public-*".

    The handler of a route named "confirming-*" must call `confirm_member` on its first read, or
    `confirm_caller`. A known member then needs no separate read for its authentication. That of a
    route named "invited-*" authenticates the secret of an invitation by itself.
    """
    route, limiter = request.match_info.route, request.app[LIMITER]
    route_name, (scheme, credential_hash) = route.name or "", parse_authorization(request)
    caller = _known_callers.get(credential_hash)
    if route_name.startswith("public-"):
        if caller:  # A member keeps the connection of its readiness probes, which read no metadata.
            mark_authenticated(request.transport)
        return await handler(request)
    if scheme != "bearer":
        raise RequestError(
            "unauthenticated", "expected the header Authorization: Bearer CREDENTIAL"
        )
    async with RequestSlot(limiter, credential_hash, request) as slot:
        request[SLOT] = slot
        if route_name.startswith("invited-"):
            return await handler(request)
        if caller and caller.member_id and route_name.startswith("confirming-"):
            request[CALLER] = caller
        else:
            await confirm_caller(request)
        mark_authenticated(request.transport)
        if route.resource:
            path = remove_model_prefix(route.resource.canonical)
            _check_permission(request[CALLER], request.method, path)
        recheck = asyncio.create_task(_abort_response_when_revoked(request, credential_hash))
        try:
            return await send_if_large(request, await handler(request))
        except (RequestError, InvalidUpdateError, ConfigurationError, web.HTTPException):
            await confirm_caller(request)  # A revoked credential gets 401, whatever it requests.
            raise
        finally:
            recheck.cancel()


async def _authenticate_request(request: web.Request, credential_hash: str) -> Caller:
    try:
        return await authenticate(request.app[NODE].metadata, credential_hash)
    except FinalSealError:
        if not is_signed_backup_request(request):
            raise
    credential = NamedCredential("authority", "administrator", credential_hash)
    return Caller(None, credential.key, credential)


async def _abort_response_when_revoked(request: web.Request, credential_hash: str) -> None:
    """Authenticate again at intervals, while the handler sends a response."""
    checked_at = time.monotonic()
    while time.monotonic() - checked_at < _MAX_UNCHECKED_SECONDS:
        await asyncio.sleep(_RECHECK_SECONDS)
        try:
            if request.writer.output_size:
                await _authenticate_request(request, credential_hash)
            checked_at = time.monotonic()
        except (FinalSealError, RequestError, ConfigurationError):
            break
        except UnavailableError:
            continue
    if request.transport:
        request.transport.abort()


@contextmanager
def reserve_transfer(request: web.Request, body_size: int) -> Iterator[None]:
    """The operator's requests are never refused, so that an overload can be inspected."""
    with ExitStack() as stack:
        if request[CALLER].member_id is not None:
            memory = request[SLOT].transfer_memory = request.app[TRANSFER_MEMORY]
            try:
                stack.enter_context(memory.reserve_buffers(body_size))
            except UnavailableError:
                request[IS_TRANSFER_REFUSED] = True
                raise
        yield


def parse_authorization(request: web.Request) -> tuple[str, str]:
    """Return the scheme in lower case, and the credential's hash."""
    scheme, _, credential = request.headers.get("Authorization", "").partition(" ")
    return scheme.lower(), hash_credential(credential.strip())


async def confirm_caller(request: web.Request) -> None:
    """Authenticate `request` with a read of its own, unless it has had one."""
    if request.get(_IS_CONFIRMED):
        return
    _, credential_hash = parse_authorization(request)
    try:
        request[CALLER] = await _authenticate_request(request, credential_hash)
    except RequestError:
        _known_callers.pop(credential_hash, None)
        raise
    _known_callers[credential_hash], request[_IS_CONFIRMED] = request[CALLER], True


def _check_permission(caller: Caller, method: str, path: str) -> None:
    if (credential := caller.named_credential) is None:
        if path.startswith(("/v1/admin", "/metrics")):
            raise RequestError("forbidden", "this endpoint needs the administrator's credential")
    elif credential.role not in ("administrator", *list_restricted_roles(f"{method} {path}")):
        raise RequestError(
            "forbidden",
            f"credential {credential.name!r} has the role {credential.role}, "
            f"which does not allow {method} {path}",
        )


def list_restricted_roles(route: str) -> list[CredentialRole]:
    return [role for role, routes in _RESTRICTED_ROUTES.items() if route in routes]


def get_origin(request: web.Request, request_id: str) -> Origin:
    return Origin(request_id, request.remote, request[CALLER].named_credential)


async def close_unauthenticated(request: web.Request, response: web.StreamResponse) -> None:
    """Allow only one request on a connection that has not presented a valid credential."""
    if not is_authenticated(request.transport):
        response.force_close()
        response.headers["Connection"] = "close"


async def forbid_caching(request: web.Request, response: web.StreamResponse) -> None:
    """A proxy's cache may ignore Authorization, and so give one caller's response to another."""
    response.headers.setdefault("Cache-Control", "no-store")


async def confirm_admin_response(request: web.Request, response: web.StreamResponse) -> None:
    """Let the administrator's commands tell this response from a proxy's own."""
    if response.status < 300 and remove_model_prefix(request.path).startswith("/v1/admin/"):
        response.headers[SAVED_HEADER] = "true"


def get_member_id(request: web.Request) -> str:
    member_id = request[CALLER].member_id
    if member_id is None:
        raise RequestError("forbidden", "this endpoint needs a member's credential")
    return member_id
