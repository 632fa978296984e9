"""Listen on one of a server's TLS ports."""

import asyncio
import socket
import ssl
from functools import partial
from typing import Any

from aiohttp import web

from layerfair._support.sockets import (
    configure_peer_socket,
    limit_receive_buffer,
    limit_retransmission_timeout,
    listen_on_port,
)
from layerfair.errors import ConfigurationError
from layerfair.rpc.streams import ALPN_PROTOCOL, MessageHandler, ServerStream, is_message_stream
from layerfair.server.request_handler import ApiRequestHandler
from layerfair.tls.acceptor import Acceptor, Diverter

MESSAGE_HANDLER: web.AppKey[MessageHandler] = web.AppKey("message_handler")
"""An application with this key also accepts the connections of `rpc/streams.py`."""
_BACKLOG = 4096
# Longer than the clients' own limit, so that they never reuse a connection as it is closed.
_KEEPALIVE_SECONDS = 120
_SHUTDOWN_SECONDS = 0.01
_accept_tasks: list[asyncio.Task[None]] = []


class _ProtocolSelector(asyncio.Protocol):
    """Passes a connection to the protocol that its TLS handshake has negotiated."""

    def __init__(self, http_server: web.Server, handle_message: MessageHandler) -> None:
        self._http_server = http_server
        self._handle_message = handle_message

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        is_stream = is_message_stream(transport)
        protocol = ServerStream(self._handle_message) if is_stream else self._http_server()
        transport.set_protocol(protocol)
        protocol.connection_made(transport)


async def start_listener(
    application: web.Application,
    host: str,
    port: int,
    tls: ssl.SSLContext,
    is_shared: bool = False,
    receive_buffer_bytes: int | None = None,
    divert_connection: Diverter | None = None,
    **handler_options: Any,
) -> asyncio.Task[None]:
    """Return the listener's task. Cancelling it closes the port and every connection.

    With `is_shared`, the kernel spreads connections over all processes that listen.
    """
    handler_options.update(
        access_log=None, keepalive_timeout=_KEEPALIVE_SECONDS, auto_decompress=False
    )
    runner = web.AppRunner(application, shutdown_timeout=_SHUTDOWN_SECONDS, **handler_options)
    is_public = tls.verify_mode != ssl.CERT_REQUIRED
    await runner.setup()
    try:
        listener = listen_on_port(host, port, is_shared)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error}") from error
    limit_retransmission_timeout(listener)  # Accepted connections inherit the options.
    if not is_public:
        configure_peer_socket(listener)
        # The other servers' probes of this port send no byte, and then do not wake the process.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
    if receive_buffer_bytes:
        limit_receive_buffer(listener, receive_buffer_bytes)
    listener.listen(_BACKLOG)
    assert runner.server is not None  # For the type checker: `setup` has created it.
    if is_public:
        acceptor = Acceptor(tls, partial(ApiRequestHandler, runner.server, **handler_options))
    elif handle_message := application.get(MESSAGE_HANDLER):
        tls.set_alpn_protocols([ALPN_PROTOCOL])
        acceptor = Acceptor(tls, partial(_ProtocolSelector, runner.server, handle_message))
    else:
        acceptor = Acceptor(tls, runner.server, divert_connection)

    async def serve_connections() -> None:
        try:
            await acceptor.accept_connections(listener)
        finally:
            await runner.cleanup()

    _accept_tasks.append(asyncio.create_task(serve_connections()))
    return _accept_tasks[-1]
