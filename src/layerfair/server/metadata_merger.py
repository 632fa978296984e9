"""Merge the metadata requests of all servers in a process that does nothing else.

The control process owns the port, but computes for up to seconds while it coordinates. It only
passes on each connection that offers `ALPN_PROTOCOL`, before the TLS handshake.
"""

import asyncio
import socket
import struct
from contextlib import suppress
from functools import partial
from typing import NoReturn

from aiohttp import web

from layerfair._support.channel import Channel
from layerfair._support.concurrency import gather_or_cancel
from layerfair.config import ServerConfig
from layerfair.metadata.forwarded import serve_requests
from layerfair.metadata.merging import RequestMerger
from layerfair.processes.supervision import SupervisedWorker
from layerfair.rpc import PeerTable
from layerfair.rpc.handshake import MISMATCH_STATUS, Handshake
from layerfair.supervisor.stores import open_confirmed_store
from layerfair.tls.acceptor import HEADER_TIMEOUT_SECONDS, Acceptor
from layerfair.tls.contexts import create_peer_server_context, reload_certificates

ALPN_PROTOCOL = "layerfair-metadata"
REQUESTS_PATH = "/metadata/requests"
# RFC 7301: the extension's type, and the lengths of the extension, the list and its only name.
# The name alone could also be a part of the server's host name.
_ALPN_EXTENSION = (
    struct.pack("!HHHB", 16, len(ALPN_PROTOCOL) + 3, len(ALPN_PROTOCOL) + 1, len(ALPN_PROTOCOL))
    + ALPN_PROTOCOL.encode()
)
# The extension precedes the key shares, so it is in the first segment of the ClientHello.
_PEEK_BYTES = 4096
_MAX_QUEUED_COUNT = 256
_MAX_CPU_SECONDS = 30.0


async def _wait_until_readable(connection: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(connection.fileno())


class MergerProcess:
    """The control process's handle. Only a server that receives a connection starts the process."""

    def __init__(self, config: ServerConfig, table: PeerTable) -> None:
        self._connections: asyncio.Queue[socket.socket] = asyncio.Queue(_MAX_QUEUED_COUNT)
        self._is_needed = asyncio.Event()
        self._worker = SupervisedWorker(
            "the metadata merger",
            config,
            partial(_serve_connections, config, table),
            self._send_connections,
            _MAX_CPU_SECONDS,
        )

    async def run(self) -> NoReturn:
        await self._is_needed.wait()
        await self._worker.run()

    async def divert_connection(self, connection: socket.socket) -> bool:
        """Return whether the accepted `connection` is for the merger, which then owns it."""
        await _wait_until_readable(connection)
        if _ALPN_EXTENSION not in connection.recv(_PEEK_BYTES, socket.MSG_PEEK):
            return False
        self._is_needed.set()
        if self._connections.full():
            self._connections.get_nowait().close()
        self._connections.put_nowait(connection)
        return True

    async def _send_connections(self, worker: Channel) -> None:
        while True:
            # After a failure, the connection's sender uses its own etcd member and retries later.
            with await self._connections.get() as connection, suppress(BlockingIOError):
                socket.send_fds(worker.connection, [b"\0"], [connection.fileno()])


async def _serve_connections(config: ServerConfig, table: PeerTable, parent: Channel) -> None:
    store = open_confirmed_store(config, table.metadata_condition)
    merger, handshake = RequestMerger(store, table.server_count), Handshake(config, None)

    async def handle_connection(request: web.Request) -> web.StreamResponse:
        if mismatch := handshake.describe_mismatch(request.headers, "the requesting server"):
            return web.Response(status=MISMATCH_STATUS, text=mismatch)
        stream = web.WebSocketResponse(compress=False)
        await stream.prepare(request)
        await serve_requests(merger, stream)
        return stream

    application = web.Application()
    application.add_routes([web.get(REQUESTS_PATH, handle_connection)])
    runner = web.AppRunner(application, access_log=None, keepalive_timeout=HEADER_TIMEOUT_SECONDS)
    await runner.setup()
    assert runner.server is not None  # For the type checker: `setup` has created it.
    acceptor = Acceptor(create_peer_server_context(config), runner.server)

    async def receive_connections() -> NoReturn:
        while True:
            await _wait_until_readable(parent.connection)
            message, descriptors, _, _ = socket.recv_fds(parent.connection, 1, 1)
            if not message:
                raise ConnectionError("the control process has closed the channel")
            for descriptor in descriptors:
                await acceptor.add_connection(socket.socket(fileno=descriptor))

    await gather_or_cancel([reload_certificates(config), receive_connections()])
