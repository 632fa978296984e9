"""Requests for bulk data between servers, as length-prefixed messages on persistent connections.

They share the port and the mutual TLS of HTTP, and ALPN selects them. Unlike with HTTP, a body is
decrypted straight into its final buffer. See journal/transfer-cpu.md.
"""

import asyncio
import struct
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import cast

import numpy as np

from layerfair._support.serialization import decode_json, encode_json
from layerfair._support.sockets import (
    coalesce_reads,
    configure_peer_socket,
    enable_keepalive,
    is_unacknowledged_too_long,
    reset_connection,
)

Buffer = bytes | bytearray | memoryview

ALPN_PROTOCOL = "layerfair-messages"
MAX_BODY_BYTES = 256 << 20
_SIZES = struct.Struct("!II")  # Of the header and the body.
_MAX_HEADER_BYTES = 1 << 20
# The ciphertext of this much stays in the processor's cache until it is sent.
_WRITE_BYTES = 256 * 1024
_PERSISTENT_CONNECTION_COUNT = 8
_SURPLUS_IDLE_SECONDS = 60
_ACKNOWLEDGEMENT_CHECK_SECONDS = 0.5


@dataclass(frozen=True)
class Header:
    fields: dict[str, str]
    """Those of `rpc/handshake.py`."""
    path: str = ""
    parameters: str = ""
    status: int = 200


@dataclass(frozen=True)
class Message:
    header: Header
    body: Buffer


def is_message_stream(transport: asyncio.BaseTransport) -> bool:
    return bool(transport.get_extra_info("ssl_object").selected_alpn_protocol() == ALPN_PROTOCOL)


class MessageStream(asyncio.BufferedProtocol):
    """One end of a connection. The ends alternate, so at most one message is ever buffered."""

    def __init__(self) -> None:
        self._is_writable = asyncio.Event()
        self._is_writable.set()
        self._has_message = asyncio.Event()
        self._failure: str | None = None
        self._sizes = memoryview(bytearray(_SIZES.size))
        self._content: memoryview | None = None
        self._unfilled = self._sizes

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._socket = configure_peer_socket(transport.get_extra_info("socket"))
        enable_keepalive(self._socket)
        if not is_message_stream(transport):
            self.abort(f"the port does not offer the protocol {ALPN_PROTOCOL}")

    def connection_lost(self, exc: Exception | None) -> None:
        self._failure = self._failure or str(exc or "") or "the connection was closed"
        self._is_writable.set()
        self._has_message.set()

    def pause_writing(self) -> None:
        self._is_writable.clear()

    def resume_writing(self) -> None:
        self._is_writable.set()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._unfilled or memoryview(bytearray(1))

    def buffer_updated(self, nbytes: int) -> None:
        if not self._unfilled:
            return self.abort("a message arrived before the previous one was answered")
        self._unfilled = self._unfilled[nbytes:]
        if self._content is not None and len(self._content) > nbytes:
            coalesce_reads(self._socket, len(self._unfilled))
        if self._unfilled:
            return None
        if self._content is not None:
            return self._has_message.set()
        header_size, body_size = _SIZES.unpack(self._sizes)
        if not 0 < header_size <= _MAX_HEADER_BYTES or body_size > MAX_BODY_BYTES:
            return self.abort(f"a message has invalid sizes: {header_size=}, {body_size=}")
        self._content = self._unfilled = np.empty(header_size + body_size, np.uint8).data
        return None

    @property
    def is_open(self) -> bool:
        return self._failure is None and not self.transport.is_closing()

    def abort(self, cause: str) -> None:
        """Reset the connection, whose buffered bytes would otherwise occupy a slow link."""
        if self._failure is None:
            self.connection_lost(ConnectionAbortedError(cause))
            reset_connection(self.transport)

    @contextmanager
    def abort_if_unacknowledged(self) -> Iterator[None]:
        """Keepalive probes do not cover a connection that has sent bytes."""
        timer: asyncio.TimerHandle

        def check_connection() -> None:
            nonlocal timer
            timer = loop.call_later(_ACKNOWLEDGEMENT_CHECK_SECONDS, check_connection)
            if self.is_open and is_unacknowledged_too_long(self._socket):
                self.abort("the connection's packets are dropped")

        loop = asyncio.get_running_loop()
        timer = loop.call_later(_ACKNOWLEDGEMENT_CHECK_SECONDS, check_connection)
        try:
            yield
        finally:
            timer.cancel()

    async def send_message(self, message: Message) -> None:
        header, body = encode_json(message.header), memoryview(message.body)
        await self._write(_SIZES.pack(len(header), len(body)) + header)
        for start in range(0, len(body), _WRITE_BYTES):
            await self._write(body[start : start + _WRITE_BYTES])

    async def _write(self, content: bytes | memoryview) -> None:
        await self._is_writable.wait()
        if not self.is_open:
            raise ConnectionResetError(self._failure or "the connection is closing")
        self.transport.write(content)

    async def receive_message(self) -> Message:
        await self._has_message.wait()
        if self._failure is not None or (content := self._content) is None:
            raise ConnectionResetError(self._failure)
        header_size, _ = _SIZES.unpack(self._sizes)
        self._has_message.clear()
        self._content, self._unfilled = None, self._sizes
        try:
            return Message(decode_json(Header, bytes(content[:header_size])), content[header_size:])
        except ValueError as error:
            raise ConnectionAbortedError(f"a message has an invalid header: {error}") from error


MessageHandler = Callable[[Message], Awaitable[Message]]


class ServerStream(MessageStream):
    """Answers each request of an accepted connection."""

    def __init__(self, handle_request: MessageHandler) -> None:
        super().__init__()
        self._handle_request = handle_request

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._task = asyncio.create_task(self._serve_requests())

    async def _serve_requests(self) -> None:
        try:
            with suppress(ConnectionError):
                while True:
                    await self.send_message(
                        await self._handle_request(await self.receive_message())
                    )
        finally:
            self.abort("the server stopped answering")


class StreamPool:
    """The connections to one server. A few stay open between rounds, which saves their handshakes.

    None is reused after an outage of that server: after a power loss, such a connection appears
    open until a request on it is reset.
    """

    def __init__(
        self, connect: Callable[[], Awaitable[MessageStream]], get_outage_count: Callable[[], int]
    ) -> None:
        self._connect = connect
        self._get_outage_count = get_outage_count
        self._outage_count = get_outage_count()
        self._idle_streams: list[MessageStream] = []
        self._trim_timer: asyncio.TimerHandle | None = None

    async def send_request(self, request: Message) -> Message:
        if (outage_count := self._get_outage_count()) != self._outage_count:
            self._outage_count = outage_count
            self.close_idle_streams()
        self._idle_streams = [stream for stream in self._idle_streams if stream.is_open]
        stream = self._idle_streams.pop() if self._idle_streams else await self._connect()
        try:
            with stream.abort_if_unacknowledged():
                await stream.send_message(request)
                response = await stream.receive_message()
        except BaseException:
            stream.abort("the request was abandoned")
            raise
        if outage_count == self._outage_count:
            self._release_stream(stream)
        else:
            stream.abort("the server had an outage")
        return response

    def _release_stream(self, stream: MessageStream) -> None:
        self._idle_streams.append(stream)
        if len(self._idle_streams) > _PERSISTENT_CONNECTION_COUNT:
            if self._trim_timer:
                self._trim_timer.cancel()
            self._trim_timer = asyncio.get_running_loop().call_later(
                _SURPLUS_IDLE_SECONDS, self.close_idle_streams, _PERSISTENT_CONNECTION_COUNT
            )

    def close_idle_streams(self, retained_count: int = 0) -> None:
        while len(self._idle_streams) > retained_count:
            self._idle_streams.pop(0).abort("the connection was idle")
