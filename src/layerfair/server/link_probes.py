"""Measure what heartbeats do not show about a link: its other ports, and its bandwidth."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from aiohttp import web

from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair._support.sockets import is_awaiting_acknowledgement, reset_connection
from layerfair.config import ServerAddress, ServerConfig
from layerfair.rpc import PeerClient, PeerError
from layerfair.rpc.backoff import Backoff
from layerfair.rpc.hedging import call_with_duplicate
from layerfair.rpc.table import ProbeRequest
from layerfair.rpc.timing import (
    BANDWIDTH_PROBE_SECONDS,
    FAILURE_SECONDS,
    HEARTBEAT_SECONDS,
    SLOW_REQUEST_SECONDS,
    STALE_SECONDS,
)

logger = logging.getLogger(__name__)

_PROBE_PATH = "/probe"
_REVERSE_PROBE_PATH = "/probe/reverse"
# Within BANDWIDTH_PROBE_SECONDS, that needs 4 Mbit/s.
_PROBE_BYTES = 768 * 1024
# Several packets of full size, which a path with a wrong MTU drops while heartbeats pass.
_CONTROL_PROBE_BYTES = 32 * 1024
# A link that carries this much for other requests while a probe times out is busy, not slow.
_BUSY_LINK_BYTES = 4 << 20
_CONNECTION_DUPLICATE_COUNT = 3
_SAMPLE_COUNT = 16


async def _answer_probe(request: web.Request) -> web.Response:
    await request.read()
    return web.Response()


def create_probe_route() -> web.RouteDef:
    return web.post(_PROBE_PATH, _answer_probe)


@dataclass
class _LinkProbe:
    """Probes the link to one other server. Its two clients send no other request."""

    config: ServerConfig
    server_index: int
    peers: PeerClient
    control: PeerClient
    blocked_port_names: set[str] = field(default_factory=set)
    is_slow: bool = False
    may_be_cut: bool = False
    """No heartbeat has arrived during any probe since `is_slow` was set."""
    started_at: float = -math.inf
    _timeout_count: int = 0
    """The consecutive probes that timed out while this server was responsive."""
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
        if self.backoff.is_active(time.monotonic()):
            return
        request = table.pop_probe_request(index)
        if not (request or self.is_slow or self._timeout_count) or not self._can_answer():
            self._timeout_count = 0
            return
        started_at = self.started_at = time.monotonic()
        is_slow = await self._probe_bandwidth(request)
        if is_slow != self.is_slow:
            self.is_slow = self.may_be_cut = is_slow
            self._log_change(not is_slow, "bandwidth probes")
        # A link without heartbeats may be cut instead, and is probed as soon as they resume.
        if is_slow and table.get_health_age(index) < BANDWIDTH_PROBE_SECONDS:
            self.may_be_cut = False
            self.backoff.record_failure(time.monotonic())
        # Bounds the traffic of probes.
        await asyncio.sleep(started_at + BANDWIDTH_PROBE_SECONDS - time.monotonic())

    async def _probe_bandwidth(self, request: ProbeRequest) -> bool:
        """Return whether the link is slow. A probe that waits for a busy process shows nothing."""
        table, index = self.peers.table, self.server_index
        busy_threshold = table.get_transferred_bytes(index) + _BUSY_LINK_BYTES
        network_wait_count = 0

        async def sample_sockets() -> None:
            nonlocal network_wait_count
            while True:
                await asyncio.sleep(BANDWIDTH_PROBE_SECONDS / _SAMPLE_COUNT)
                connections = (*self.peers.sockets, *self.control.sockets)
                network_wait_count += any(map(is_awaiting_acknowledgement, connections))

        sampler = asyncio.create_task(sample_sockets())
        try:
            await self.send_probe(request)
        except PeerError as error:
            if table.get_transferred_bytes(index) < busy_threshold:
                # A TCP proxy acknowledges packets at once, however slowly it forwards them.
                own, peer = map(table.get_health, (self.config.server_index, index))
                is_counted = own.is_responsive and isinstance(error.__cause__, TimeoutError)
                self._timeout_count = self._timeout_count + 1 if is_counted else 0
                is_throttled = self._timeout_count > 1 and peer.is_responsive
                return self.is_slow or is_throttled or 2 * network_wait_count >= _SAMPLE_COUNT
        finally:
            sampler.cancel()
        self._timeout_count = 0
        return False

    async def send_probe(self, request: ProbeRequest) -> None:
        query = {"server_index": self.config.server_index}
        control_path = _REVERSE_PROBE_PATH if request == ProbeRequest.BOTH else _PROBE_PATH
        calls = {
            self.peers: (_PROBE_PATH, _PROBE_BYTES),
            self.control: (control_path, _CONTROL_PROBE_BYTES),
        }
        await gather_or_cancel(
            client.request_unconditionally(
                self.server_index, path, bytes(size), query, BANDWIDTH_PROBE_SECONDS
            )
            for client, (path, size) in calls.items()
        )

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

    def __init__(self, config: ServerConfig, peers: PeerClient) -> None:
        create_client = partial(PeerClient, config, peers.table)
        self._probes = [
            _LinkProbe(config, index, create_client("peer_port"), create_client("control_port"))
            for index in range(len(config.servers))
        ]
        self._loopback = self._probes.pop(config.server_index)
        self.is_responsive = False
        self._peers = peers
        self._had_fast_majority = False

    def create_route(self) -> web.RouteDef:
        """Only a sender can tell a slow link from a busy receiver, so each end probes the other."""

        async def request_reverse_probe(request: web.Request) -> web.Response:
            index = int(request.query["server_index"])
            self._peers.table.request_probe(index, ProbeRequest.OUTGOING)
            return await _answer_probe(request)

        return web.post(_REVERSE_PROBE_PATH, request_reverse_probe)

    def list_blocked(self, port_name: str) -> tuple[int, ...]:
        return tuple(p.server_index for p in self._probes if port_name in p.blocked_port_names)

    def list_slow(self) -> tuple[int, ...]:
        return tuple(
            probe.server_index
            for probe in self._probes
            if probe.is_slow
            and not (probe.may_be_cut and self._peers.table.is_up(probe.server_index))
        )

    async def run(self) -> None:
        steps: list[Callable[[], Awaitable[None]]] = [
            self._reset_backoffs_if_due,
            self._probe_loopback,
        ]
        for probe in self._probes:
            steps += (probe.probe_peer_port, probe.probe_etcd_port, probe.probe_bandwidth_if_due)
        try:
            await gather_or_cancel(repeat_forever(step, HEARTBEAT_SECONDS) for step in steps)
        finally:
            for probe in (*self._probes, self._loopback):
                await probe.peers.close()
                await probe.control.close()

    async def _probe_loopback(self) -> None:
        """While links are being probed, measure how long this server's own processes take."""
        now, is_responsive = time.monotonic(), False
        if any(now - probe.started_at < STALE_SECONDS for probe in self._probes):
            with suppress(PeerError):
                await self._loopback.send_probe(ProbeRequest.OUTGOING)
                is_responsive = time.monotonic() - now < SLOW_REQUEST_SECONDS
            self.is_responsive = is_responsive
            await asyncio.sleep(now + BANDWIDTH_PROBE_SECONDS - time.monotonic())
        else:
            self.is_responsive = False

    async def _reset_backoffs_if_due(self) -> None:
        """A new fault can make a link necessary that has recovered since its latest probe."""
        has_fast_majority = not self.list_slow() or self._peers.get_roles().has_fast_majority
        if self._had_fast_majority and not has_fast_majority:
            for probe in self._probes:
                probe.backoff = Backoff()
        self._had_fast_majority = has_fast_majority
