"""HTTP transport to the JSON gateway of one etcd member.

The gateway omits fields that have their default value and encodes int64 as a string.
"""

import asyncio
import json
import socket
import ssl
from collections.abc import AsyncGenerator
from typing import Any

import aiohttp
from pydantic_core import from_json, to_json

from layerfair._support.sockets import enable_keepalive, limit_acknowledgement_time
from layerfair._support.timeouts import timeout_unless_overloaded
from layerfair.errors import UnavailableError

# A request sent just after the leader died would otherwise block for 7 s.
REQUEST_TIMEOUT_SECONDS = 1.5
MAX_CONNECTIONS = 128
KEEPALIVE_SECONDS = 3600  # Longer than a round, so that its burst needs no TLS handshake.

Json = dict[str, Any]

_status_requests: dict[tuple[asyncio.AbstractEventLoop, str], asyncio.Task[Json]] = {}


class ReplyTooLargeError(UnavailableError):
    """The gateway of older 3.4 releases, such as 3.4.16, refuses a reply over 4 MiB."""


class QuotaExceededError(UnavailableError):
    """The database has reached `quota-backend-bytes`, or the NOSPACE alarm is still active."""


class FutureRevisionError(UnavailableError):
    """The member's database has not reached the requested revision."""


_ERROR_TYPES = {
    b"larger than max": ReplyTooLargeError,
    b"space exceeded": QuotaExceededError,
    b"future revision": FutureRevisionError,
}


def _describe_refusal(url: str, path: str, content: bytes) -> UnavailableError:
    error_types = (error_type for text, error_type in _ERROR_TYPES.items() if text in content)
    message = f"etcd at {url} refused {path}: {content[:300].decode(errors='replace')}"
    return next(error_types, UnavailableError)(message)


def create_probed_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """Otherwise each pooled connection that was silently dropped would cost a request's timeout."""
    connection = socket.socket(*address[:3])
    enable_keepalive(connection)
    limit_acknowledgement_time(connection)
    return connection


class EtcdGateway:
    def __init__(self, url: str, context: ssl.SSLContext) -> None:
        self.url = url
        self._context = context
        self._session: aiohttp.ClientSession | None = None

    async def call(self, path: str, body: Json, timeout: float = REQUEST_TIMEOUT_SECONDS) -> Json:
        """Send one request, once. Raises UnavailableError for every kind of failure."""
        try:
            async with timeout_unless_overloaded(timeout), self._post(path, body) as response:
                content = await response.read()
        except TimeoutError:
            raise UnavailableError(f"etcd at {self.url} did not reply in {timeout:.1f} s") from None
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"etcd at {self.url} is unreachable: {error}") from error
        if response.status != 200:
            raise _describe_refusal(self.url, path, content)
        reply: Json = from_json(content, cache_strings="keys")
        return reply

    async def read_status(self) -> Json:
        """Return the member's local status. Concurrent callers of a process share one request."""
        key = asyncio.get_running_loop(), self.url

        def forget_request(request: asyncio.Task[Json]) -> None:
            del _status_requests[key]
            if not request.cancelled():
                request.exception()  # Every caller may have been cancelled.

        if key not in _status_requests:
            _status_requests[key] = asyncio.create_task(self.call("maintenance/status", {}))
            _status_requests[key].add_done_callback(forget_request)
        return await asyncio.shield(_status_requests[key])

    async def stream(self, path: str, body: Json) -> AsyncGenerator[Json, None]:
        """Yield the messages of a streaming call, which are separated by newlines."""
        buffer = bytearray()
        try:
            async with self._post(path, body) as response:
                async for chunk in response.content.iter_any():
                    buffer += chunk
                    if b"\n" in chunk:
                        *lines, buffer = buffer.split(b"\n")
                        for line in filter(None, lines):
                            if "result" not in (message := json.loads(line)):
                                raise _describe_refusal(self.url, path, bytes(line))
                            yield message["result"]
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise UnavailableError(f"etcd at {self.url} ended a stream: {error}") from error
        if buffer:  # An error that ends the stream has no newline.
            raise _describe_refusal(self.url, path, bytes(buffer))

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    def _post(
        self, path: str, body: Json
    ) -> "aiohttp.client._BaseRequestContextManager[aiohttp.ClientResponse]":
        if self._session is None:  # A session can only be created inside the event loop.
            connector = aiohttp.TCPConnector(
                ssl=self._context,
                limit=MAX_CONNECTIONS,
                keepalive_timeout=KEEPALIVE_SECONDS,
                socket_factory=create_probed_socket,
            )
            self._session = aiohttp.ClientSession(connector=connector)
        return self._session.post(
            f"{self.url}/v3/{path}",
            data=aiohttp.BytesPayload(to_json(body), content_type="application/json"),
            timeout=aiohttp.ClientTimeout(total=None),
        )
