"""Ends the connections that etcd has dialled to its peers, once they are silently dropped.

From 3.5 on, etcd has no read timeout on its Raft streams. It would wait for TCP's keepalive or next
retransmission, for up to three minutes, although a new connection works.
See journal/bugs/dropped-raft-connections-stop-cluster.md.
"""

import asyncio
import logging
import socket
import struct
import time
from contextlib import suppress

from layerfair._support.concurrency import sleep_until_tick
from layerfair._support.quorum import get_majority_count
from layerfair._support.timeouts import extend_timeout
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.metadata.etcd import EtcdStore
from layerfair.supervisor.child_sockets import reset_connections
from layerfair.supervisor.etcd_process import get_peer_listen_port
from layerfair.supervisor.peers import Peers

CHECK_INTERVAL_SECONDS = 1.0
STREAM_TIMEOUT_SECONDS = 5.0
"""That of etcd 3.4. An idle stream has three heartbeats in this time."""
UPLOAD_TIMEOUT_SECONDS = 60.0
"""The receiver of a snapshot replies only after it has synced the file."""
LEADER_TIMEOUT_SECONDS = 6.0
_MAX_REQUEST_BYTES = 2**16  # A stream sends only a handshake and one request.
# Of Linux's `struct tcp_info`: the milliseconds since data was sent and received, and bytes acked.
_TCP_INFO = struct.Struct("44xI4xI64xQ")

logger = logging.getLogger(__name__)


def is_connection_silent(connection: socket.socket) -> bool:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    *idle_milliseconds, sent_bytes = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
    timeout = UPLOAD_TIMEOUT_SECONDS if sent_bytes > _MAX_REQUEST_BYTES else STREAM_TIMEOUT_SECONDS
    return bool(min(idle_milliseconds) > 1000 * extend_timeout(timeout))


async def _is_election_possible(config: ServerConfig, peers: Peers, store: EtcdStore) -> bool:
    """Return whether the member has no leader, while it and reachable voters are a majority."""
    with suppress(UnavailableError, OSError):
        if "leader" not in await store.gateway.read_status():
            reports, versions = await asyncio.gather(
                peers.fetch_reports(), peers.fetch_etcd_versions()
            )
            count = sum(bool(versions[voter.name].server) for voter in peers.list_voters(reports))
            return 1 + count >= get_majority_count(len(config.servers))
    return False


async def reset_silent_connections(
    config: ServerConfig, peers: Peers, store: EtcdStore, process_id: int
) -> None:
    """Return if etcd must be restarted, because the platform forbids a reset."""
    client_port, peer_port = config.address.etcd_client_port, get_peer_listen_port(config)

    def is_dropped(connection: socket.socket) -> bool:
        # etcd's gateway dials the member's own client port.
        ports = connection.getsockname()[1], connection.getpeername()[1]
        is_dialled = client_port not in ports and ports[0] != peer_port
        return is_dialled and is_connection_silent(connection)

    healthy_time = time.monotonic()
    while time.monotonic() - healthy_time < extend_timeout(LEADER_TIMEOUT_SECONDS):
        await sleep_until_tick(CHECK_INTERVAL_SECONDS)
        can_reset = await asyncio.to_thread(reset_connections, process_id, is_dropped)
        if can_reset or not await _is_election_possible(config, peers, store):
            healthy_time = time.monotonic()
    logger.warning("etcd will be restarted, because it reaches a majority and finds no leader")
