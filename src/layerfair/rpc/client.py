"""HTTP requests to other servers over mutual TLS."""

import asyncio
import socket
from collections.abc import Mapping
from typing import Literal

import aiohttp

from layerfair._support.sockets import configure_peer_socket
from layerfair.config import ServerConfig, format_url
from layerfair.errors import UnavailableError
from layerfair.rpc.handshake import IDENTITY_PATH, MISMATCH_STATUS, Handshake
from layerfair.rpc.table import PeerTable
from layerfair.tls.contexts import create_peer_client_context

_DOWN_CHECK_SECONDS = 0.2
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
        tls = create_peer_client_context(config)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=tls,
                limit=0,
                keepalive_timeout=60,
                socket_factory=lambda address: configure_peer_socket(socket.socket(*address[:3])),
            ),
            timeout=aiohttp.ClientTimeout(total=None),
            read_bufsize=_READ_BUFFER_BYTES,
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    async def close(self) -> None:
        await self._session.close()

    async def request(
        self,
        server_index: int,
        path: str,
        body: bytes | memoryview,
        query: Mapping[str, str | int] | None = None,
        timeout: float = 60,
    ) -> bytes:
        """POST `body`. Raise PeerError on failure, or as soon as the server is seen to be down."""
        task = asyncio.ensure_future(
            self.request_unconditionally(server_index, path, body, query, timeout)
        )
        try:
            while not (await asyncio.wait([task], timeout=_DOWN_CHECK_SECONDS))[0]:
                if not self.table.is_up(server_index):
                    name = self._config.servers[server_index].name
                    raise PeerError(server_index, f"{name} went down during {path}")
            return task.result()
        finally:
            task.cancel()

    async def request_unconditionally(
        self,
        server_index: int,
        path: str,
        body: bytes | memoryview,
        query: Mapping[str, str | int] | None,
        timeout: float,
    ) -> bytes:
        """Like `request`, but also to a server that the table lists as down."""
        server = self._config.servers[server_index]
        url = format_url(server.host, getattr(server, self._port_name)) + path
        headers = self._handshake.build_request_headers(server.name)
        try:
            async with (
                asyncio.timeout(timeout),
                self._session.post(url, data=body, params=query, headers=headers) as response,
            ):
                content = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            reason = str(error) or type(error).__name__
            raise PeerError(server_index, f"{server.name} failed {path}: {reason}") from error
        if response.status != 200:
            detail = content.decode(errors="replace")
            raise PeerError(
                server_index,
                f"{server.name} refused {path} ({response.status}): {detail}",
                response.status,
                detail,
            )
        if path != IDENTITY_PATH and (
            mismatch := self._handshake.describe_mismatch(response.headers, server.name)
        ):
            raise PeerError(server_index, mismatch, MISMATCH_STATUS, mismatch)
        return content
