"""Listen on one of a server's TLS ports."""

import socket
import ssl
from typing import Any

from aiohttp import web

from layerfair.errors import ConfigurationError

_BACKLOG = 4096
# Longer than the clients' own limit, so that they never reuse a connection as it is closed.
_KEEPALIVE_SECONDS = 120


async def start_listener(
    application: web.Application,
    host: str,
    port: int,
    tls: ssl.SSLContext,
    is_shared: bool = False,
    receive_buffer_bytes: int | None = None,
    **handler_options: Any,
) -> None:
    """With `is_shared`, the kernel spreads connections over all processes that listen."""
    runner = web.AppRunner(
        application,
        access_log=None,
        keepalive_timeout=_KEEPALIVE_SECONDS,
        auto_decompress=False,
        **handler_options,
    )
    await runner.setup()
    try:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        listener = socket.create_server((host, port), family=family, reuse_port=is_shared)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}:{port}: {error}") from error
    if receive_buffer_bytes and _is_receive_buffer_granted(receive_buffer_bytes):
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
    await web.SockSite(runner, listener, ssl_context=tls, backlog=_BACKLOG).start()


def _is_receive_buffer_granted(size: int) -> bool:
    """Setting a size ends the kernel's tuning, even when net.core.rmem_max grants far less."""
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)
        return probe.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) >= size
