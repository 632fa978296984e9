"""TCP options that shorten the slowest transfers of a burst. See journal/upload-scheduling.md."""

import socket
import struct
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import asyncio

_MAX_UNSENT_BYTES = 512 * 1024
# The socket module lacks this constant in Pythons built against old headers, such as conda-forge's.
_TCP_NOTSENT_LOWAT_BY_PLATFORM = {"linux": 25, "darwin": 0x201}
_TCP_RTO_MAX_MS = 44  # Linux 6.15 and later.
_MAX_RETRANSMISSION_MILLISECONDS = 3000
_KEEPALIVE_IDLE_SECONDS = 2
_KEEPALIVE_PROBE_COUNT = 5  # One a second, so that packet loss alone rarely closes a connection.
_COALESCED_BYTES = 192 * 1024  # It fits in one read of the event loop, with the next packet.
_MAX_TLS_RECORD_BYTES = 17 * 1024
_TCPI_UNACKED = struct.Struct("24xI")  # The field of Linux's `struct tcp_info`.
_TCPI_BYTES_ACKED_AND_RECEIVED = struct.Struct("120xQQ")
_TCPI_RETRIES_AND_ACK_AGE = struct.Struct("2xBB52xI")
_TCPI_RTT = struct.Struct("68xI")
_TCPI_RETRANSMITTED_AND_DUPLICATES = struct.Struct("100xI112xI")
_TCPI_MIN_RTT = struct.Struct("148xI")
_MAX_LOCAL_RTT_MICROSECONDS = 10_000
_UNKNOWN_RTT = 2**32 - 1
_SO_BUF_LOCK = 72  # Linux 5.15 and later.


def limit_retransmission_timeout(connection: socket.socket) -> None:
    """Cap the TCP retransmission timeout.

    Otherwise a connection that lost packets in a burst can stay idle long after it has ended.
    """
    if sys.platform == "linux":
        with suppress(OSError):
            connection.setsockopt(
                socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, _MAX_RETRANSMISSION_MILLISECONDS
            )


def limit_unsent_bytes(connection: socket.socket) -> None:
    """Set TCP_NOTSENT_LOWAT where the platform has it.

    Otherwise megabytes wait in the send buffer, and upload progress runs ahead of the link.
    """
    if option := _TCP_NOTSENT_LOWAT_BY_PLATFORM.get(sys.platform):
        with suppress(OSError):  # Sandboxes that emulate Linux may lack the option.
            connection.setsockopt(socket.IPPROTO_TCP, option, _MAX_UNSENT_BYTES)


def configure_peer_socket(connection: socket.socket) -> socket.socket:
    """Use CUBIC, or BBR if the socket is connected over a long path and the system allows it.

    BBR paces each burst at the rate of the previous, slower ones. But after every pause CUBIC
    restarts its slow start, which costs several round trips. See journal/close-path.md.
    """
    limit_retransmission_timeout(connection)
    round_trips = _read_tcp_info(connection, _TCPI_MIN_RTT)
    is_long_path = any(_MAX_LOCAL_RTT_MICROSECONDS <= rtt < _UNKNOWN_RTT for rtt in round_trips)
    for name in (b"bbr", b"cubic") if is_long_path else (b"cubic",):
        with suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)
            break
    return connection


def enable_keepalive(connection: socket.socket) -> None:
    """Keep an idle connection in firewalls' tables, and close it once its packets are dropped.

    The other end's kernel answers the probes, however busy its process is.
    """
    with suppress(OSError, ValueError):  # uvloop raises ValueError for a closed socket.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_IDLE_SECONDS)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, _KEEPALIVE_PROBE_COUNT)


def limit_acknowledgement_time(connection: socket.socket) -> None:
    """Give sent bytes the timeout of the keepalive probes, which only an idle connection sends.

    It also expires if the other end does not read, so it does not suit bulk transfers.
    """
    milliseconds = 1000 * (_KEEPALIVE_IDLE_SECONDS + _KEEPALIVE_PROBE_COUNT)
    with suppress(OSError):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, milliseconds)


def coalesce_reads(connection: socket.socket | None, expected_size: int) -> None:
    """Set SO_RCVLOWAT, given the bytes of plaintext that TLS has yet to deliver. 0 resets it.

    Otherwise every packet wakes the process, which costs more than decrypting it.
    """
    if connection:
        # A part of one record may have been read from the socket already.
        size = max(1, min(_COALESCED_BYTES, expected_size - _MAX_TLS_RECORD_BYTES))
        with suppress(OSError, ValueError):  # uvloop raises ValueError for a closed socket.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)


def replace_bbr_on_short_path(connection: socket.socket) -> None:
    """Use Reno, which needs no privileges, instead of BBR if the round trip is short.

    BBR can take a burst's packet loss for a policer, and then sends a few Mbit/s for seconds.
    On long paths it stays, since it is far faster than Reno there when packets are lost.
    """
    if any(rtt < _MAX_LOCAL_RTT_MICROSECONDS for rtt in _read_tcp_info(connection, _TCPI_MIN_RTT)):
        with suppress(OSError):
            if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 3) == b"bbr":
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


def _read_tcp_info(connection: socket.socket, fields: struct.Struct) -> tuple[int, ...]:
    """Return nothing if the platform lacks `fields`, or the socket is closed."""
    if sys.platform == "linux":
        with suppress(OSError, ValueError, struct.error):
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, fields.size)
            return fields.unpack(info)
    return ()


def is_awaiting_acknowledgement(connection: socket.socket) -> bool:
    """Return whether a sent packet is unacknowledged, or False if the platform does not say.

    The other end's kernel acknowledges packets however busy its process is.
    """
    return any(_read_tcp_info(connection, _TCPI_UNACKED))


def is_unacknowledged_too_long(connection: socket.socket) -> bool:
    """Return whether packets are being repeated, and none was acknowledged in the keepalive's time.

    Unlike `limit_acknowledgement_time`, this spares an end that acknowledges but does not read.
    """
    if not (fields := _read_tcp_info(connection, _TCPI_RETRIES_AND_ACK_AGE)):
        return False
    retransmission_count, probe_count, milliseconds = fields
    is_repeating = retransmission_count > 0 or probe_count > 1
    return is_repeating and milliseconds > 1000 * (_KEEPALIVE_IDLE_SECONDS + _KEEPALIVE_PROBE_COUNT)


def count_lost_segments(connection: socket.socket) -> int:
    """Return the retransmitted segments that the other end has not reported as duplicates."""
    counts = _read_tcp_info(connection, _TCPI_RETRANSMITTED_AND_DUPLICATES)
    return counts[0] - counts[1] if counts else 0


def get_round_trip_seconds(connection: socket.socket) -> float:
    """Return the kernel's estimate, or 0 if the platform does not say."""
    return sum(_read_tcp_info(connection, _TCPI_RTT)) / 1e6


def count_transferred_bytes(connection: socket.socket) -> int:
    """Return the bytes received plus those that the other end has acknowledged. Linux only."""
    fields = _TCPI_BYTES_ACKED_AND_RECEIVED
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, fields.size)
    return sum(fields.unpack(info))


def reset_connection(transport: "asyncio.Transport") -> None:
    """Close with a TCP reset, which discards the unsent bytes of both ends."""
    if connection := transport.get_extra_info("socket"):
        with suppress(OSError, ValueError):  # uvloop raises ValueError for a closed socket.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    transport.abort()


def limit_receive_buffer(connection: socket.socket, size: int) -> None:
    """Set SO_RCVBUF.

    Do nothing where net.core.rmem_max is lower: any setting would end the kernel's tuning.
    """
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)
        if probe.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) >= size:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, size)


@contextmanager
def unlock_receive_buffer(connection: socket.socket | None) -> Iterator[None]:
    """Let the kernel exceed the limit of `limit_receive_buffer` while the socket is not read.

    It advertises slightly more than fits. A locked buffer drops the excess, and the sender then
    waits for its retransmission timeout even after the window has reopened.
    """
    locks = 0
    if connection:
        with suppress(OSError, ValueError):  # uvloop raises ValueError for a closed socket.
            locks = connection.getsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK)
            connection.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, 0)
    try:
        yield
    finally:
        if connection and locks:
            with suppress(OSError, ValueError):
                connection.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, locks)


def listen_on_port(host: str, port: int, is_shared: bool = False) -> socket.socket:
    """Return a listening socket.

    Raise OSError if the port is in use. Connections in TIME_WAIT do not count.
    """
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family, reuse_port=is_shared)
