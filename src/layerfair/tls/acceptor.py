"""Accept TLS connections, and bound their number, memory and lifetime before authentication."""

import asyncio
import logging
import re
import resource
import socket
import ssl
import time
from collections.abc import Awaitable, Callable
from contextlib import ExitStack, suppress
from typing import NoReturn, cast

logger = logging.getLogger(__name__)

HEADER_TIMEOUT_SECONDS = 10.0
_RESPONSE_TIMEOUT_SECONDS = 30.0
# A released client sends its confusion matrix in a header.
MAX_HEADER_BYTES = 272 * 1024
# Only headers up to the ordinary size are accepted while all buffers together exceed the budget.
_ORDINARY_HEADER_BYTES = 16 * 1024
_HEADER_BUDGET_BYTES = 8 << 20
_MAX_PENDING_COUNT = 1024
_DESCRIPTOR_FRACTION = 1 / 8
_EVICTIONS_PER_SECOND = 400
_RETRY_SECONDS = 0.05
_HEADER_END = re.compile(rb"[^\r\n]\r?\n\r?\n")

Diverter = Callable[[socket.socket], Awaitable[bool]]
"""Returns whether it has taken a connection over, before the TLS handshake."""

_authentications: dict[asyncio.BaseTransport | None, asyncio.Event] = {}


def mark_authenticated(transport: asyncio.BaseTransport | None) -> None:
    """Exempt the connection from the limits of this module."""
    if event := _authentications.pop(transport, None):
        event.set()


def is_authenticated(transport: asyncio.BaseTransport | None) -> bool:
    return transport not in _authentications


class _HeaderBuffer(asyncio.Protocol):
    """Buffers the first request's header, then passes the connection to the HTTP protocol."""

    def __init__(self, acceptor: "Acceptor") -> None:
        self.is_finished = asyncio.Event()
        self._acceptor = acceptor
        self._content = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.is_authenticated = _authentications[transport] = asyncio.Event()

    def data_received(self, data: bytes) -> None:
        search_start = max(0, len(self._content) - 4)
        self._content += data
        self._acceptor.buffered_bytes += len(data)
        is_over_budget = self._acceptor.buffered_bytes > _HEADER_BUDGET_BYTES
        if _HEADER_END.search(self._content, search_start):
            protocol = self._acceptor.create_protocol()
            self.transport.set_protocol(protocol)
            protocol.connection_made(self.transport)
            protocol.data_received(self._release_content())
        elif len(self._content) > (_ORDINARY_HEADER_BYTES if is_over_budget else MAX_HEADER_BYTES):
            self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._release_content()

    def _release_content(self) -> bytes:
        content, self._content = bytes(self._content), bytearray()
        self._acceptor.buffered_bytes -= len(content)
        self.is_finished.set()
        return content


class Acceptor:
    """A client certificate or a call of `mark_authenticated` authenticates a connection."""

    def __init__(
        self,
        tls: ssl.SSLContext,
        create_protocol: Callable[[], asyncio.Protocol],
        divert_connection: Diverter | None = None,
    ):
        self._divert_connection = divert_connection
        self.create_protocol = create_protocol
        self.buffered_bytes = 0
        self._tls = tls
        self._accept_times: dict[asyncio.Task[None], float] = {}

    async def accept_connections(self, listener: socket.socket) -> NoReturn:
        """Run until cancelled, then close `listener`."""
        listener.setblocking(False)
        with listener, ExitStack() as stack:
            stack.callback(self._cancel_handshakes)
            while True:
                await self._evict_connections()
                try:
                    connection, _ = await asyncio.get_running_loop().sock_accept(listener)
                except OSError as error:
                    logger.warning("cannot accept a connection: %s", error)
                    await asyncio.sleep(_RETRY_SECONDS)
                    continue
                await self.add_connection(connection)

    async def add_connection(self, connection: socket.socket) -> None:
        """Start the handshake of an accepted connection, once a slot is free."""
        await self._evict_connections()
        task = asyncio.create_task(self._authenticate_connection(connection))
        self._accept_times[task] = time.monotonic()
        task.add_done_callback(self._accept_times.pop)

    def _cancel_handshakes(self) -> None:
        for task in self._accept_times:
            task.cancel()

    async def _evict_connections(self) -> None:
        """Free a slot for one more connection. New ones wait in the kernel's backlog meanwhile."""
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        max_count = min(_MAX_PENDING_COUNT, descriptor_limit * _DESCRIPTOR_FRACTION)
        while len(self._accept_times) >= max_count:
            oldest, accepted_at = next(iter(self._accept_times.items()))
            if time.monotonic() - accepted_at > max_count / _EVICTIONS_PER_SECOND:
                oldest.cancel()
            await asyncio.wait([oldest], timeout=_RETRY_SECONDS)

    async def _is_diverted(self, connection: socket.socket) -> bool:
        try:
            return bool(self._divert_connection and await self._divert_connection(connection))
        except BaseException:
            connection.close()  # No transport owns it yet.
            raise

    async def _authenticate_connection(self, connection: socket.socket) -> None:
        loop, header = asyncio.get_running_loop(), _HeaderBuffer(self)
        has_certificate = self._tls.verify_mode == ssl.CERT_REQUIRED
        try:
            with suppress(OSError):
                async with asyncio.timeout(HEADER_TIMEOUT_SECONDS):
                    if await self._is_diverted(connection):
                        return
                    await loop.connect_accepted_socket(
                        self.create_protocol if has_certificate else lambda: header,
                        connection,
                        ssl=self._tls,
                    )
                    if has_certificate:
                        return
                    await header.is_finished.wait()
                await asyncio.wait_for(header.is_authenticated.wait(), _RESPONSE_TIMEOUT_SECONDS)
        finally:
            if _authentications.pop(getattr(header, "transport", None), None):
                header.transport.abort()
