"""Answer the requests of other servers."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from layerfair._support.http_connection import Buffer, Headers, HttpConnection
from layerfair.rpc.client import KEEPALIVE_SECONDS


class PeerRequest(NamedTuple):
    path: str
    headers: Headers
    body: bytes


ResponseBody = Buffer | AsyncIterator[bytes]
Route = tuple[str, Callable[[PeerRequest], Awaitable[ResponseBody]]]


class _ServerConnection(HttpConnection):
    def __init__(self, on_connect: Callable[[HttpConnection], None]) -> None:
        super().__init__()
        self._on_connect = on_connect

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._on_connect(self)


@dataclass
class PeerServer:
    """`answer_request` returns the status and the body. It continues if the peer disconnects."""

    answer_request: Callable[[PeerRequest], Awaitable[tuple[int, ResponseBody]]]
    response_headers: Headers
    _tasks: set[asyncio.Task[None]] = field(default_factory=set)

    def create_protocol(self) -> asyncio.Protocol:
        return _ServerConnection(self._start_serving)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _start_serving(self, connection: HttpConnection) -> None:
        self._tasks.add(task := asyncio.create_task(self._serve_connection(connection)))
        task.add_done_callback(self._tasks.remove)

    async def _serve_connection(self, connection: HttpConnection) -> None:
        try:
            with suppress(OSError):
                while True:
                    await self._serve_request(connection)
        finally:
            connection.transport.abort()

    async def _serve_request(self, connection: HttpConnection) -> None:
        # Longer than the client's own limit, so that it never reuses a connection as it is closed.
        async with asyncio.timeout(2 * KEEPALIVE_SECONDS):
            path, headers = await connection.read_head()
        status, body = await self.answer_request(
            PeerRequest(path, headers, await connection.read_body(headers))
        )
        await connection.send_message(f"HTTP/1.1 {status} ", self.response_headers, body)
