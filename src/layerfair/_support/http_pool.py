"""POST requests over the keep-alive TLS connections to one address."""

import asyncio
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import asynccontextmanager
from typing import Any
from urllib.parse import urlsplit

from aiohappyeyeballs import AddrInfoType, start_connection

from layerfair._support.http_connection import Buffer, Headers, HttpConnection, parse_number
from layerfair._support.sockets import reset_connection

_DNS_CACHE_SECONDS = 10.0
_NEXT_ADDRESS_SECONDS = 0.25


class ConnectionPool:
    """Requests have no timeout, are never repeated, and fail with an OSError."""

    def __init__(
        self,
        url: str,
        tls: ssl.SSLContext,
        keepalive_seconds: float,
        create_socket: Callable[[AddrInfoType], socket.socket] | None = None,
    ) -> None:
        self._url = urlsplit(url)
        self._tls = tls
        self._keepalive_seconds = keepalive_seconds
        self._create_socket = create_socket
        self._idle_connections: list[tuple[HttpConnection, float]] = []
        self._is_closed = False
        self._lookup: asyncio.Task[Any] | None = None
        self._lookup_expires_at = 0.0

    async def send_request(
        self, path: str, headers: Mapping[str, object], body: Buffer
    ) -> tuple[int, Headers, bytes]:
        """Return the response's status, headers and body."""
        connection = await self._acquire_connection()
        try:
            status, received_headers = await self._exchange_heads(connection, path, headers, body)
            content = await connection.read_body(received_headers)
        except BaseException:
            # An abandoned request's buffered bytes would occupy a slow link.
            reset_connection(connection.transport)
            raise
        if self._is_closed or received_headers.get("connection") == "close":
            connection.transport.abort()
        else:
            self._idle_connections.append((connection, time.monotonic()))
        return status, received_headers, content

    @asynccontextmanager
    async def open_stream(
        self, path: str, headers: Mapping[str, object], body: Buffer
    ) -> AsyncIterator[tuple[int, AsyncIterator[bytes]]]:
        """Yield the response's status and its chunks."""
        connection = await self._acquire_connection()
        try:
            status, received_headers = await self._exchange_heads(connection, path, headers, body)
            yield status, connection.iterate_body(received_headers)
        finally:
            reset_connection(connection.transport)

    def close(self) -> None:
        """Close the idle connections now, and the others when their requests end."""
        self._is_closed = True
        while self._idle_connections:
            self._idle_connections.pop()[0].transport.abort()

    async def _exchange_heads(
        self, connection: HttpConnection, path: str, headers: Mapping[str, object], body: Buffer
    ) -> tuple[int, Headers]:
        headers = {"host": self._url.netloc, **headers}
        await connection.send_message(f"POST {path} HTTP/1.1", headers, body)
        status, received_headers = await connection.read_head()
        return parse_number(status), received_headers

    async def _acquire_connection(self) -> HttpConnection:
        while self._idle_connections:
            connection, used_at = self._idle_connections.pop()
            if connection.is_reusable() and time.monotonic() - used_at < self._keepalive_seconds:
                return connection
            connection.transport.abort()
        tcp_socket = await start_connection(
            await self._resolve_host(),
            happy_eyeballs_delay=_NEXT_ADDRESS_SECONDS,
            socket_factory=self._create_socket,
        )
        _, connection = await asyncio.get_running_loop().create_connection(
            HttpConnection, sock=tcp_socket, ssl=self._tls, server_hostname=self._url.hostname
        )
        return connection

    async def _resolve_host(self) -> Any:
        """Share one lookup, since slow ones would otherwise occupy the resolver's threads."""

        def set_expiry(lookup: asyncio.Task[Any]) -> None:
            has_failed = lookup.cancelled() or lookup.exception()
            self._lookup_expires_at = 0.0 if has_failed else time.monotonic() + _DNS_CACHE_SECONDS

        if self._lookup is None or time.monotonic() > self._lookup_expires_at:
            loop, self._lookup_expires_at = asyncio.get_running_loop(), float("inf")
            self._lookup = loop.create_task(
                loop.getaddrinfo(self._url.hostname, self._url.port, type=socket.SOCK_STREAM)
            )
            self._lookup.add_done_callback(set_expiry)
        return await asyncio.shield(self._lookup)
