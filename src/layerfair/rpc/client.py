"""Requests to other servers over mutual TLS."""

import asyncio
import socket
import ssl
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal, TypeVar
from weakref import WeakKeyDictionary, WeakSet

import aiohttp
from aiohttp.connector import Connection

from layerfair._support.sockets import (
    configure_peer_socket,
    enable_keepalive,
    is_unacknowledged_too_long,
    limit_acknowledgement_time,
    reset_connection,
)
from layerfair.config import ServerConfig, format_url
from layerfair.errors import UnavailableError
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rpc.handshake import IDENTITY_PATH, MISMATCH_STATUS, Handshake
from layerfair.rpc.roles import Roles
from layerfair.rpc.streams import ALPN_PROTOCOL, Buffer, Header, Message, MessageStream, StreamPool
from layerfair.rpc.table import PeerTable
from layerfair.rpc.timing import HEARTBEAT_SECONDS
from layerfair.tls.contexts import create_peer_client_context

T = TypeVar("T")
_READ_BUFFER_BYTES = 1 << 20


class PeerError(UnavailableError):
    """A request to server `server_index` failed. `status` is None when no response arrived."""

    def __init__(
        self, server_index: int, message: str, status: int | None = None, body: str = ""
    ) -> None:
        super().__init__(server_index, message)
        self.server_index = server_index
        self.status = status
        self.body = body

    def __str__(self) -> str:
        return str(self.args[1])


@dataclass
class ResponseProgress:
    body: aiohttp.StreamReader | None = None

    def count_received_bytes(self) -> int:
        return 0 if self.body is None else self.body.total_bytes


class _Connector(aiohttp.TCPConnector):
    """Resets an abandoned request's connection, whose buffered bytes would occupy a slow link.

    It connects to one server, and reuses no connection from before that server's latest outage:
    after a power loss, such a connection appears open until a request on it is reset.
    """

    def __init__(self, get_outage_count: Callable[[], int], **options: Any) -> None:
        super().__init__(**options)
        self._get_outage_count = get_outage_count
        self._initial_outage_counts: WeakKeyDictionary[object, int] = WeakKeyDictionary()

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        count = self._get_outage_count()
        while True:
            connection = await self._acquire_connection(*arguments, **options)
            if self._initial_outage_counts.setdefault(connection.protocol, count) >= count:
                return connection
            connection.close()

    async def _acquire_connection(self, *arguments: Any, **options: Any) -> Connection:
        connection = await super().connect(*arguments, **options)
        transport, loop = connection.transport, asyncio.get_running_loop()

        def reset_unless_reusable() -> None:
            if transport and transport.is_closing():
                reset_connection(transport)

        def schedule_check() -> None:
            loop.call_soon(reset_unless_reusable)

        connection.add_callback(schedule_check)  # Runs just before the release.
        return connection


class PeerClient:
    """Sends requests to one listener of each server."""

    def __init__(
        self,
        config: ServerConfig,
        table: PeerTable,
        port_name: Literal["peer_port", "control_port"],
        schema_version: int | None = None,
        model_name: str = DEFAULT_MODEL,
    ) -> None:
        self.table = table
        self.server_index = config.server_index
        self._config = config
        self._port_name = port_name
        self._handshake = Handshake(config, schema_version, model_name)
        self.sockets: WeakSet[socket.socket] = WeakSet()
        tls = create_peer_client_context(config)
        self._sessions = [self._create_session(index, tls) for index in range(table.server_count)]
        # At the first transfer, the file could have a certificate that the process has refused.
        self._stream_context = create_peer_client_context(config)
        self._stream_context.set_alpn_protocols([ALPN_PROTOCOL])
        self._pools = [
            StreamPool(partial(self._connect_stream, index), partial(table.get_outage_count, index))
            for index in range(table.server_count)
        ]
        self.pending_request_count = 0
        self._sockets_checked_at = 0.0

    def _create_session(self, server_index: int, tls: ssl.SSLContext) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=_Connector(
                partial(self.table.get_outage_count, server_index),
                ssl=tls,
                limit=0,
                keepalive_timeout=60,
                socket_factory=self._create_socket,
            ),
            timeout=aiohttp.ClientTimeout(total=None),
            read_bufsize=_READ_BUFFER_BYTES,
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    def _create_socket(self, address: aiohttp.AddrInfoType) -> socket.socket:
        self.sockets.add(connection := configure_peer_socket(socket.socket(*address[:3])))
        enable_keepalive(connection)
        if self._port_name == "control_port":  # The other port has `_close_dropped_connections`.
            limit_acknowledgement_time(connection)
        return connection

    async def _connect_stream(self, server_index: int) -> MessageStream:
        server = self._config.servers[server_index]
        _, stream = await asyncio.get_running_loop().create_connection(
            MessageStream,
            server.host,
            getattr(server, self._port_name),
            ssl=self._stream_context,
            server_hostname=server.host.rstrip("."),
        )
        return stream

    async def close(self) -> None:
        for pool in self._pools:
            pool.close_idle_streams()
        await asyncio.gather(*(session.close() for session in self._sessions))

    def get_roles(self) -> Roles:
        return self.table.get_roles(self.server_index)

    def get_url(self, server_index: int) -> str:
        server = self._config.servers[server_index]
        return format_url(server.host, getattr(server, self._port_name))

    def _is_reachable(self, server_index: int) -> bool:
        if self._port_name == "peer_port":
            return server_index in self.table.list_reachable(self.server_index)
        return self.table.is_up(server_index)

    def _is_bypassed(self, server_index: int) -> bool:
        return self._port_name == "peer_port" and server_index in self.get_roles().bypassed_indexes

    async def open_stream(self, server_index: int, path: str) -> aiohttp.ClientWebSocketResponse:
        """Open a WebSocket. Raises aiohttp's errors, and has no timeout."""
        return await self._sessions[server_index].ws_connect(
            self.get_url(server_index) + path,
            headers=self._handshake.build_request_headers(self._config.servers[server_index].name),
            timeout=aiohttp.ClientWSTimeout(ws_close=HEARTBEAT_SECONDS),
        )

    async def request(
        self,
        server_index: int,
        path: str,
        body: bytes | memoryview,
        query: Mapping[str, str | int] | None = None,
        timeout: float = 60,
        progress: ResponseProgress | None = None,
    ) -> bytes:
        """POST `body`. Raise PeerError on failure, or as soon as the link is found to be faulty."""
        call = self.request_unconditionally(server_index, path, body, query, timeout, progress)
        return await self._await_while_connected(server_index, path, call)

    async def transfer(
        self,
        server_index: int,
        path: str,
        body: Buffer,
        parameters: str = "",
        timeout: float = 60,
    ) -> Buffer:
        """Like `request`, but for the bulk routes of `rpc/streams.py`."""
        name = self._config.servers[server_index].name
        header = Header(self._handshake.build_request_headers(name), path, parameters)

        async def send_request() -> Message:
            with self._wrap_errors(server_index, path):
                async with asyncio.timeout(timeout):
                    return await self._pools[server_index].send_request(Message(header, body))

        response = await self._await_while_connected(server_index, path, send_request())
        status, fields = response.header.status, response.header.fields
        self._check_response(server_index, path, status, fields, response.body)
        return response.body

    def _close_dropped_connections(self) -> None:
        if time.monotonic() - self._sockets_checked_at >= HEARTBEAT_SECONDS:
            self._sockets_checked_at = time.monotonic()
            for connection in filter(is_unacknowledged_too_long, list(self.sockets)):
                with suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)

    async def _await_while_connected(self, server_index: int, path: str, call: Awaitable[T]) -> T:
        task = asyncio.ensure_future(call)
        name = self._config.servers[server_index].name
        was_bypassed = self._is_bypassed(server_index)
        self.pending_request_count += 1
        try:
            while not (await asyncio.wait([task], timeout=HEARTBEAT_SECONDS))[0]:
                if not self._is_reachable(server_index):
                    raise PeerError(server_index, f"{name} became unreachable during {path}")
                if self._is_bypassed(server_index) and not was_bypassed:
                    raise PeerError(server_index, f"the link to {name} became slow during {path}")
                self.table.request_probes()
                self._close_dropped_connections()
            return task.result()
        finally:
            task.cancel()
            self.pending_request_count -= 1

    async def request_unconditionally(
        self,
        server_index: int,
        path: str,
        body: bytes | memoryview,
        query: Mapping[str, str | int] | None,
        timeout: float,
        progress: ResponseProgress | None = None,
    ) -> bytes:
        """Like `request`, but also to a server that the table lists as down."""
        server, session = self._config.servers[server_index], self._sessions[server_index]
        url = self.get_url(server_index) + path
        headers = self._handshake.build_request_headers(server.name)
        with self._wrap_errors(server_index, path):
            async with (
                asyncio.timeout(timeout),
                session.post(url, data=body, params=query, headers=headers) as response,
            ):
                if progress:
                    progress.body = response.content
                content = await response.read()
        self._check_response(server_index, path, response.status, response.headers, content)
        return content

    @contextmanager
    def _wrap_errors(self, server_index: int, path: str) -> Iterator[None]:
        try:
            yield
        except (aiohttp.ClientError, OSError) as error:
            name, reason = self._config.servers[server_index].name, str(error)
            raise PeerError(
                server_index, f"{name} failed {path}: {reason or type(error).__name__}"
            ) from error

    def _check_response(
        self, server_index: int, path: str, status: int, fields: Mapping[str, str], body: Buffer
    ) -> None:
        name = self._config.servers[server_index].name
        if status != 200:
            detail = bytes(body).decode(errors="replace")
            raise PeerError(
                server_index, f"{name} refused {path} ({status}): {detail}", status, detail
            )
        if path != IDENTITY_PATH and (mismatch := self._handshake.describe_mismatch(fields, name)):
            raise PeerError(server_index, mismatch, MISMATCH_STATUS, mismatch)
