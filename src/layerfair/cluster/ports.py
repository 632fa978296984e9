"""Blocks of loopback ports for local clusters, safe when many clusters start at once."""

import random
import socket

from layerfair._support.sockets import listen_on_port
from layerfair.config import PORT_NAMES
from layerfair.errors import ConfigurationError

LOOPBACK_HOST = "127.0.0.1"
BLOCK_SIZE = 8
# Below every common ephemeral range, so that an outgoing connection cannot take the port of a
# server that is restarting.
BASE_PORTS = range(8_200, 16_384, BLOCK_SIZE)
# Browsers refuse to connect to this port, so the dashboard could not be opened on it.
_BROWSER_BLOCKED_PORT = 10_080


def reserve_block(base_port: int) -> socket.socket:
    """Return a socket that reserves the block until it is closed, or raise OSError.

    It holds the block's last port, which no server uses.
    """
    reservation = listen_on_port(LOOPBACK_HOST, base_port + BLOCK_SIZE - 1)
    try:
        for offset in range(len(PORT_NAMES)):
            listen_on_port(LOOPBACK_HOST, base_port + offset).close()
    except OSError:
        reservation.close()
        raise
    return reservation


def reserve_free_blocks(block_count: int) -> dict[int, socket.socket]:
    """Return a reservation for each base port."""
    reservations: dict[int, socket.socket] = {}
    for base_port in random.SystemRandom().sample(BASE_PORTS, len(BASE_PORTS)):
        if len(reservations) >= block_count:
            return reservations
        if base_port == _BROWSER_BLOCKED_PORT:
            continue
        try:
            reservations[base_port] = reserve_block(base_port)
        except OSError:
            continue
    raise ConfigurationError(
        f"fewer than {block_count} blocks of ports are free from {BASE_PORTS.start} "
        f"to {BASE_PORTS.stop}"
    )
