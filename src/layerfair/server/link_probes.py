"""Measure what heartbeats do not show about a link: its other ports, and its bandwidth."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial

from aiohttp import web

from layerfair._support.concurrency import gather_or_cancel, repeat_forever
from layerfair._support.sockets import get_round_trip_seconds, reset_connection
from layerfair.config import ServerAddress, ServerConfig
from layerfair.rpc import PeerClient, ServerHealth
from layerfair.rpc.backoff import Backoff
from layerfair.rpc.hedging import call_with_duplicate
from layerfair.rpc.lag import Lag, Probe, get_limit, get_reference, judge_probe
from layerfair.rpc.table import ProbeRequest
from layerfair.rpc.timing import (
    BANDWIDTH_PROBE_SECONDS,
    FAILURE_SECONDS,
    HEARTBEAT_SECONDS,
    SLOW_REQUEST_SECONDS,
    STALE_SECONDS,
)
from layerfair.server.link_bandwidth import PROBE_PATH, REVERSE_PROBE_PATH, BandwidthProbe, Transfer

logger = logging.getLogger(__name__)

_CONNECTION_DUPLICATE_COUNT = 3
# Five minutes of port probes. The queue of a slow link must not pass for distance.
_ROUND_TRIP_COUNT = 150
_LATEST_ROUND_TRIP_COUNT = 2
# Routine probes occupy a link for at most about this share of the time.
_MAX_PROBE_SHARE = 0.05
_MAX_PAUSE_SECONDS = 15.0
# Probes of different links start at most this far apart, so that fast ones never overlap.
_STAGGER_SECONDS = 0.15


async def _answer_probe(request: web.Request) -> web.Response:
    await request.read()
    return web.Response()


def create_probe_route() -> web.RouteDef:
    return web.post(PROBE_PATH, _answer_probe)


@dataclass
class _LinkProbe:
    """Probes the link to one other server."""

    config: ServerConfig
    server_index: int
    peers: PeerClient
    control: PeerClient
    start_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    blocked_port_names: set[str] = field(default_factory=set)
    lag: Lag = field(default_factory=Lag)
    may_be_cut: bool = False
    """The latest probe timed out, and no heartbeat arrived meanwhile."""
    started_at: float = float("-inf")
    round_trips: deque[float] = field(default_factory=lambda: deque(maxlen=_ROUND_TRIP_COUNT))
    _timeout_count: int = 0
    """The consecutive probes that timed out while this server was responsive."""
    backoff: Backoff = field(default_factory=Backoff)
    _ip_addresses: dict[tuple[str, int], str] = field(default_factory=dict)
    """By host and port, the address of the last successful probe. It saves a DNS query."""

    @property
    def _server(self) -> ServerAddress:
        return self.config.servers[self.server_index]

    @property
    def round_trip_seconds(self) -> float:
        return min(self.round_trips, default=0.0)

    @property
    def bandwidth(self) -> BandwidthProbe:
        return BandwidthProbe(self.server_index, self.peers, self.control)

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
            if port_name == "peer_port":
                self.round_trips.append(get_round_trip_seconds(transport.get_extra_info("socket")))
            reset_connection(transport)

        with suppress(OSError):
            async with asyncio.timeout(self.peers.table.extend_for_starvation(FAILURE_SECONDS)):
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
        """Probe after a slow request, and for as long as the link is slow or undecided."""
        table, index = self.peers.table, self.server_index
        if self.backoff.is_active(time.monotonic()):
            return
        request = table.pop_probe_request(index)
        is_due = request or self.lag.score or self.may_be_cut or self._timeout_count
        if not is_due or not self._can_answer():
            self._timeout_count = 0
            return
        previous = self.lag
        await self._probe_bandwidth(request)
        if self.lag.is_slow != previous.is_slow:
            self._log_change(previous.is_slow, "bandwidth probes")
        if self.lag.is_stalled:
            self.backoff.record_failure(time.monotonic())
        if self.lag.score > previous.score and not self.lag.is_slow:
            table.request_probes()  # The reference must be as recent as the suspect's probes.
        has_timed_out = self.may_be_cut or self.lag.is_stalled or self._timeout_count
        if self.lag.score == previous.score and not has_timed_out:
            pause = table.get_reference("link").shortest / _MAX_PROBE_SHARE
            if self.lag.is_slow and not self.lag.is_undecided:
                pause = _MAX_PAUSE_SECONDS
            pause = table.extend_for_starvation(
                min(max(pause, BANDWIDTH_PROBE_SECONDS), _MAX_PAUSE_SECONDS)
            )
            await asyncio.sleep(self.started_at + pause - time.monotonic())

    async def _probe_bandwidth(self, request: ProbeRequest) -> None:
        table, index = self.peers.table, self.server_index
        limit = get_limit("link", table.get_reference("link"), self.round_trip_seconds)
        timeout = min(limit, _MAX_PAUSE_SECONDS) + table.extend_for_starvation(
            BANDWIDTH_PROBE_SECONDS
        )
        async with self.start_lock:
            self.started_at = time.monotonic()
            task = asyncio.create_task(self.bandwidth.measure_transfer(request, timeout))
            await asyncio.wait([task], timeout=_STAGGER_SECONDS)
        transfer = await task
        is_stalled = self._detect_stall(transfer, timeout)
        # Such a link is probed again as soon as heartbeats resume.
        self.may_be_cut = is_stalled and table.get_health_age(index) >= BANDWIDTH_PROBE_SECONDS
        if not self.may_be_cut and (is_stalled or not transfer.error):
            seconds = timeout if is_stalled else transfer.network_seconds
            traffic = frozenset(transfer.traffic.values())
            probe = Probe(seconds, self.round_trip_seconds, traffic, is_stalled)
            self.lag = judge_probe(self.lag, "link", probe, table.get_reference("link"))

    def _detect_stall(self, transfer: Transfer, timeout: float) -> bool:
        """Return whether the probe timed out on the network, rather than on a busy process."""
        ends = self.config.server_index, self.server_index
        own, peer = map(self.peers.table.get_health, ends)
        has_timed_out = bool(transfer.error and isinstance(transfer.error.__cause__, TimeoutError))
        # A TCP proxy acknowledges packets at once, however slowly it forwards them.
        self._timeout_count = self._timeout_count + 1 if has_timed_out and own.is_responsive else 0
        is_throttled = self._timeout_count > 1 and peer.is_responsive
        return has_timed_out and (is_throttled or 2 * transfer.network_seconds >= timeout)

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
        create_client, lock = partial(PeerClient, config, peers.table), asyncio.Lock()
        self._probes = [
            _LinkProbe(config, i, create_client("peer_port"), create_client("control_port"), lock)
            for i in range(len(config.servers))
        ]
        self._loopback = self._probes.pop(config.server_index)
        self._is_responsive = False
        self._peers = peers
        self._had_fast_majority = False

    def create_route(self) -> web.RouteDef:
        """Only a sender can tell a slow link from a busy receiver, so each end probes the other."""

        async def request_reverse_probe(request: web.Request) -> web.Response:
            self._peers.table.request_probes(ProbeRequest.OUTGOING)
            return await _answer_probe(request)

        return web.post(REVERSE_PROBE_PATH, request_reverse_probe)

    def complete_report(self, report: ServerHealth) -> ServerHealth:
        table = self._peers.table

        def list_indexes(has_defect: Callable[[_LinkProbe], bool]) -> tuple[int, ...]:
            return tuple(probe.server_index for probe in self._probes if has_defect(probe))

        up_probes = [probe for probe in self._probes if table.is_up(probe.server_index)]
        ranges = [probe.lag.get_range("link") for probe in up_probes]
        latest = (list(probe.round_trips)[-_LATEST_ROUND_TRIP_COUNT:] for probe in up_probes)
        round_trip_seconds = max((min(samples) for samples in latest if samples), default=0)
        return replace(
            report,
            blocked_indexes=list_indexes(lambda p: "peer_port" in p.blocked_port_names),
            etcd_blocked_indexes=list_indexes(lambda p: "etcd_peer_port" in p.blocked_port_names),
            slow_indexes=list_indexes(lambda probe: probe.lag.is_slow),
            stalled_indexes=list_indexes(
                lambda p: p.lag.is_stalled or (p.may_be_cut and not table.is_up(p.server_index))
            ),
            probe_ranges=report.probe_ranges
            | {"link": get_reference(ranges, max(1, table.majority_count - 1))},
            round_trip_seconds=round(round_trip_seconds, 2),
            is_responsive=self._is_responsive,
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
                await probe.bandwidth.close()

    async def _probe_loopback(self) -> None:
        """While links are being probed, measure how long this server's own processes take."""
        now, probe = time.monotonic(), self._loopback.bandwidth
        if any(now - other.started_at < STALE_SECONDS for other in self._probes):
            pause = self._peers.table.extend_for_starvation(BANDWIDTH_PROBE_SECONDS)
            transfer = await probe.measure_transfer(ProbeRequest.OUTGOING, pause)
            self._is_responsive = (
                not transfer.error and time.monotonic() - now < SLOW_REQUEST_SECONDS
            )
            await asyncio.sleep(now + pause - time.monotonic())
        else:
            self._is_responsive = False

    async def _reset_backoffs_if_due(self) -> None:
        """A new fault can make a link necessary that has recovered since its latest probe."""
        has_stall = any(probe.lag.is_stalled for probe in self._probes)
        has_fast_majority = not has_stall or self._peers.get_roles().has_fast_majority
        if self._had_fast_majority and not has_fast_majority:
            for probe in self._probes:
                probe.backoff = Backoff()
        self._had_fast_majority = has_fast_majority
