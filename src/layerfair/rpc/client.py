"""HTTP requests to other servers over mutual TLS."""

import asyncio
import socket
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import AbstractAsyncContextManager
from typing import Literal
from weakref import WeakSet

from aiohappyeyeballs import AddrInfoType

from layerfair._support.http_pool import ConnectionPool
from layerfair._support.sockets import configure_peer_socket
from layerfair.config import ServerConfig, format_url
from layerfair.errors import UnavailableError
from layerfair.rpc.handshake import IDENTITY_PATH, MISMATCH_STATUS, Handshake
from layerfair.rpc.roles import Roles
from layerfair.rpc.table import PeerTable
from layerfair.rpc.timing import HEARTBEAT_SECONDS, SLOW_REQUEST_SECONDS
from layerfair.tls.contexts import create_peer_client_context

KEEPALIVE_SECONDS = 60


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


class PeerClient:
    """Sends requests to one listener of each server."""

    def __init__(
        self,
        config: ServerConfig,
        table: PeerTable,
        port_name: Literal["peer_port", "control_port"],
        schema_version: int | None = None,
    ) -> None:
        self.table = table
        self.server_index = config.server_index
        self._config = config
        self._port_name = port_name
        self._handshake = Handshake(config, schema_version)
        self.sockets: WeakSet[socket.socket] = WeakSet()
        self.pending_request_count = 0
        self._tls = create_peer_client_context(config)
        self._pools: dict[int, tuple[tuple[str, int], ConnectionPool]] = {}

    def _get_pool(self, server_index: int) -> ConnectionPool:
        """Reuse no connection from before the server's latest outage or replacement.

        After a power loss, such a connection appears open until a request on it is reset.
        """
        url = self.get_url(server_index)
        key = url, self.table.get_outage_count(server_index)
        if previous := self._pools.get(server_index):
            if previous[0] == key:
                return previous[1]
            previous[1].close()
        pool = ConnectionPool(url, self._tls, KEEPALIVE_SECONDS, self._create_socket)
        self._pools[server_index] = key, pool
        return pool

    def _create_socket(self, address: AddrInfoType) -> socket.socket:
        self.sockets.add(connection := configure_peer_socket(socket.socket(*address[:3])))
        return connection

    async def close(self) -> None:
        for _, pool in self._pools.values():
            pool.close()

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

    def open_stream(
        self, server_index: int, path: str
    ) -> AbstractAsyncContextManager[tuple[int, AsyncIterator[bytes]]]:
        """Yield the response's status and its chunks. Raises OSError, and has no timeout."""
        headers = self._handshake.build_request_headers(self._config.servers[server_index].name)
        return self._get_pool(server_index).open_stream(path, headers, b"")

    async def request(
        self,
        server_index: int,
        path: str,
        body: bytes | memoryview,
        headers: Mapping[str, str | int] | None = None,
        timeout: float = 60,
    ) -> bytes:
        """POST `body`. Raise PeerError on failure, or as soon as the link is found to be faulty."""
        loop, started_at = asyncio.get_running_loop(), time.monotonic()
        was_bypassed, failure = self._is_bypassed(server_index), ""
        timer: asyncio.Handle

        def check_link() -> None:
            nonlocal timer, failure
            name = self._config.servers[server_index].name
            if not self._is_reachable(server_index):
                failure = f"{name} became unreachable"
            elif self._is_bypassed(server_index) and not was_bypassed:
                failure = f"the link to {name} became slow"
            elif time.monotonic() - started_at > SLOW_REQUEST_SECONDS:
                self.table.request_probe(server_index)
            if failure:
                deadline.reschedule(0)
            else:
                timer = loop.call_later(HEARTBEAT_SECONDS, check_link)

        timer = loop.call_later(HEARTBEAT_SECONDS, check_link)
        self.pending_request_count += 1
        try:
            async with asyncio.timeout(None) as deadline:
                content = await self.request_unconditionally(
                    server_index, path, body, headers, timeout
                )
        except TimeoutError:
            raise PeerError(server_index, f"{failure} during {path}") from None
        finally:
            timer.cancel()
            self.pending_request_count -= 1
        self.table.record_transfer(server_index, len(body) + len(content))
        return content

    async def request_unconditionally(
        self,
        server_index: int,
        path: str,
        body: bytes | memoryview,
        headers: Mapping[str, str | int] | None,
        timeout: float,
    ) -> bytes:
        """Like `request`, but also to a server that the table lists as down."""
        server = self._config.servers[server_index]
        headers = {**self._handshake.build_request_headers(server.name), **(headers or {})}
        try:
            async with asyncio.timeout(timeout):
                pool = self._get_pool(server_index)
                status, response_headers, content = await pool.send_request(path, headers, body)
        except OSError as error:
            reason = str(error) or type(error).__name__
            raise PeerError(server_index, f"{server.name} failed {path}: {reason}") from error
        if status != 200:
            detail = content.decode(errors="replace")
            raise PeerError(
                server_index,
                f"{server.name} refused {path} ({status}): {detail}",
                status,
                detail,
            )
        if path != IDENTITY_PATH and (
            mismatch := self._handshake.describe_mismatch(response_headers, server.name)
        ):
            raise PeerError(server_index, mismatch, MISMATCH_STATUS, mismatch)
        return content
