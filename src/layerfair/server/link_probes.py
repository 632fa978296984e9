"""Measure what heartbeats do not show about a link: its other ports, and its bandwidth."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field

from aiohttp import web

from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair._support.sockets import reset_connection
from layerfair.config import ServerAddress, ServerConfig
from layerfair.rpc import PeerClient, PeerError
from layerfair.rpc.backoff import Backoff
from layerfair.rpc.hedging import call_with_duplicate
from layerfair.rpc.timing import (
    BANDWIDTH_PROBE_SECONDS,
    FAILURE_SECONDS,
    HEARTBEAT_SECONDS,
    SLOW_REQUEST_SECONDS,
)

logger = logging.getLogger(__name__)

_PROBE_PATH = "/probe"
# In each direction. Within BANDWIDTH_PROBE_SECONDS, that needs 4 Mbit/s.
_PROBE_BYTES = 768 * 1024
# Several packets of full size, which a path with a wrong MTU drops while heartbeats pass.
_CONTROL_PROBE_BYTES = 32 * 1024
# A link that carries this much for other requests while a probe times out is busy, not slow.
_BUSY_LINK_BYTES = 4 << 20
_CONNECTION_DUPLICATE_COUNT = 3


def create_probe_route() -> web.RouteDef:
    async def answer_probe(request: web.Request) -> web.Response:
        await request.read()
        return web.Response(body=bytes(min(int(request.query["size"]), _PROBE_BYTES)))

    return web.post(_PROBE_PATH, answer_probe)


@dataclass
class _LinkProbe:
    """Probes the link to one other server. `peers` uses its `peer_port`."""

    config: ServerConfig
    server_index: int
    peers: PeerClient
    control: PeerClient
    blocked_port_names: set[str] = field(default_factory=set)
    is_slow: bool = False
    backoff: Backoff = field(default_factory=Backoff)
    _ip_addresses: dict[tuple[str, int], str] = field(default_factory=dict)
    """By host and port, the address of the last successful probe. It saves a DNS query."""

    @property
    def _server(self) -> ServerAddress:
        return self.config.servers[self.server_index]

    async def probe_peer_port(self) -> None:
        # A server that starts would otherwise count as blocked until the next probe.
        if self.peers.table.is_up(self.server_index):
            await self._probe_port("peer_port")

    async def probe_etcd_port(self) -> None:
        await self._probe_port("etcd_peer_port")

    async def _probe_port(self, port_name: str) -> None:
        """Try a TCP connection. The kernel accepts it, however busy the listening process is."""
        host, port = endpoint = self._server.host, getattr(self._server, port_name)
        address = self._ip_addresses.pop(endpoint, host)

        async def open_connection() -> None:
            loop = asyncio.get_running_loop()
            transport, _ = await loop.create_connection(asyncio.Protocol, address, port)
            peer_name = transport.get_extra_info("peername")
            self._ip_addresses[endpoint] = peer_name[0] if peer_name else host
            reset_connection(transport)

        with suppress(OSError):
            async with asyncio.timeout(FAILURE_SECONDS):
                await call_with_duplicate(
                    open_connection, SLOW_REQUEST_SECONDS, _CONNECTION_DUPLICATE_COUNT
                )
        is_open = endpoint in self._ip_addresses
        if is_open == (port_name in self.blocked_port_names):
            self.blocked_port_names ^= {port_name}
            self._log_change(is_open, f"connections to its {port_name}")
        if is_open:
            await asyncio.sleep(FAILURE_SECONDS - HEARTBEAT_SECONDS)

    async def probe_bandwidth_if_due(self) -> None:
        """Probe after a slow request, and after each backoff for as long as the link is slow."""
        table, index = self.peers.table, self.server_index
        is_requested = self.is_slow or table.is_probe_requested(index)
        if not is_requested or self.backoff.is_active(time.monotonic()) or not self._can_answer():
            return
        table.set_probe_requested(index, False)
        busy_threshold = table.get_transferred_bytes(index) + _BUSY_LINK_BYTES
        try:
            await gather_or_cancel(
                client.request_unconditionally(
                    index, _PROBE_PATH, bytes(sent), {"size": received}, BANDWIDTH_PROBE_SECONDS
                )
                for client, sent, received in (
                    (self.peers, _PROBE_BYTES, 0),
                    (self.peers, 0, _PROBE_BYTES),
                    (self.control, _CONTROL_PROBE_BYTES, _CONTROL_PROBE_BYTES),
                )
            )
            is_slow = False
        except PeerError as error:
            is_busy = table.get_transferred_bytes(index) >= busy_threshold
            is_slow = not is_busy and (self.is_slow or isinstance(error.__cause__, TimeoutError))
        if is_slow != self.is_slow:
            self.is_slow = is_slow
            self._log_change(not is_slow, "bandwidth probes")
        # A link without heartbeats may be cut instead, and is probed as soon as they resume.
        if is_slow and table.get_health_age(index) < BANDWIDTH_PROBE_SECONDS:
            self.backoff.record_failure(time.monotonic())
        else:
            await asyncio.sleep(BANDWIDTH_PROBE_SECONDS)  # Bounds the traffic of probes.

    def _can_answer(self) -> bool:
        table, index = self.peers.table, self.server_index
        is_reachable = index in table.list_reachable(self.config.server_index)
        return is_reachable and not table.get_health(index).has_stalled_workers

    def _log_change(self, has_succeeded: bool, subject: str) -> None:
        if self.peers.table.is_up(self.server_index):
            level, verb = (logging.INFO, "succeed") if has_succeeded else (logging.WARNING, "fail")
            logger.log(level, "the link to %s: %s %s", self._server.name, subject, verb)


class LinkProbes:
    """Probes the links to all other servers."""

    def __init__(self, config: ServerConfig, peers: PeerClient, control: PeerClient) -> None:
        indexes = set(range(len(config.servers))) - {config.server_index}
        self._probes = [_LinkProbe(config, index, peers, control) for index in sorted(indexes)]
        self._peers = peers
        self._had_fast_majority = False

    def list_blocked(self, port_name: str) -> tuple[int, ...]:
        return tuple(p.server_index for p in self._probes if port_name in p.blocked_port_names)

    def list_slow(self) -> tuple[int, ...]:
        return tuple(probe.server_index for probe in self._probes if probe.is_slow)

    async def run(self) -> None:
        steps: list[Callable[[], Awaitable[None]]] = [self._reset_backoffs_if_due]
        for probe in self._probes:
            steps += (probe.probe_peer_port, probe.probe_etcd_port, probe.probe_bandwidth_if_due)
        await gather_or_cancel(repeat_forever(step, HEARTBEAT_SECONDS) for step in steps)

    async def _reset_backoffs_if_due(self) -> None:
        """A new fault can make a link necessary that has recovered since its latest probe."""
        has_fast_majority = not self.list_slow() or self._peers.get_roles().has_fast_majority
        if self._had_fast_majority and not has_fast_majority:
            for probe in self._probes:
                probe.backoff = Backoff()
        self._had_fast_majority = has_fast_majority
