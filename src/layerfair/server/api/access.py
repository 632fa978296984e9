"""Authenticate each request, and limit each credential's rate and concurrency."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from aiohttp import web
from aiohttp.typedefs import Handler

from layerfair.config import Limits
from layerfair.errors import LayerfairError, RequestError
from layerfair.protocol.kit import hash_credential
from layerfair.rounds.members import Caller, authenticate
from layerfair.server.node import NODE

CALLER = web.RequestKey("caller", Caller)


@dataclass
class _Usage:
    tokens: float
    refilled_at: float = field(default_factory=time.monotonic)
    active_count: int = 0


@dataclass
class RateLimiter:
    """A token bucket and a count of active requests per known credential, in one process."""

    limits: Limits
    usage_by_hash: dict[str, _Usage] = field(default_factory=dict)

    @contextmanager
    def admit(self, credential_hash: str) -> Iterator[None]:
        rate, concurrency = self.limits.member_requests_per_second, self.limits.member_concurrency
        capacity, now = max(1.0, rate), time.monotonic()
        usage = self.usage_by_hash.setdefault(credential_hash, _Usage(capacity, now))
        usage.tokens = min(capacity, usage.tokens + (now - usage.refilled_at) * rate)
        usage.refilled_at = now
        if usage.active_count >= concurrency:
            raise RequestError("rate_limited", f"more than {concurrency} concurrent requests")
        if usage.tokens < 1:
            raise RequestError("rate_limited", f"more than {rate:g} requests a second")
        usage.tokens -= 1
        usage.active_count += 1
        try:
            yield
        finally:
            usage.active_count -= 1


LIMITER = web.AppKey("limiter", RateLimiter)


@web.middleware
async def control_access(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Everything needs a credential unless its route is named "public-*"."""
    route, limiter = request.match_info.route, request.app[LIMITER]
    if (route.name or "").startswith("public-"):
        return await handler(request)
    scheme, _, credential = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise RequestError(
            "unauthenticated", "expected the header Authorization: Bearer CREDENTIAL"
        )
    credential_hash = hash_credential(credential.strip())
    with limiter.admit(credential_hash):
        try:
            caller = await authenticate(request.app[NODE].metadata, credential_hash)
        except LayerfairError:
            limiter.usage_by_hash.pop(credential_hash, None)  # Unknown ones must not accumulate.
            raise
        request[CALLER] = caller
        path = route.resource.canonical if route.resource else ""
        if caller.member_id is not None and path.startswith(("/v1/admin", "/metrics")):
            raise RequestError("forbidden", "this endpoint needs the administrator's credential")
        return await handler(request)


def get_member_id(request: web.Request) -> str:
    member_id = request[CALLER].member_id
    if member_id is None:
        raise RequestError("forbidden", "this endpoint needs a member's credential")
    return member_id
