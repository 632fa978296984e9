"""Measure this server's contact with the metadata store, and give up etcd's leadership if due."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable

from layerfair._support.concurrency import gather_or_cancel, get_seconds_until_tick, repeat_forever
from layerfair._support.timeouts import extend_timeout, timeout_unless_overloaded
from layerfair.config import ServerConfig
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerTable
from layerfair.rpc.backoff import Backoff
from layerfair.rpc.lag import estimate_read_seconds, round_read_seconds
from layerfair.rpc.succession import LeaderSuccession
from layerfair.rpc.timing import (
    FAILURE_SECONDS,
    HEARTBEAT_SECONDS,
    LEADER_PAUSE_SECONDS,
    METADATA_PROBE_SECONDS,
    SETTLING_SECONDS,
    SLOW_REQUEST_SECONDS,
    STALE_SECONDS,
)
from layerfair.supervisor.leadership import EtcdLeadership, RaftStatus
from layerfair.supervisor.stores import open_local_etcd

_RECENT_READ_COUNT = 3


class MetadataMonitor:
    """`read_metadata` makes a linearizable read. `is_read_due` can request one."""

    def __init__(
        self,
        config: ServerConfig,
        table: PeerTable,
        read_metadata: Callable[[], Awaitable[None]],
        is_read_due: Callable[[], Awaitable[bool]] | None = None,
    ) -> None:
        self.has_contact = False
        self.leader_index: int | None = None
        self._server_index = config.server_index
        self._table = table
        self._read_metadata = read_metadata
        self._is_read_due = is_read_due
        self._etcd: EtcdLeadership | None = None
        if len(names := [server.name for server in config.servers]) > 1:
            self._etcd = EtcdLeadership(open_local_etcd(config).gateway, names)
        self._succession = LeaderSuccession()
        self._pause_backoff = Backoff()
        self._confirmed_state: object = None
        self._confirmed_at = 0.0
        self._status_seconds = 0.0
        self._slow_since: float | None = None
        self._read_seconds = deque([0.0], _RECENT_READ_COUNT)
        self._term = 0
        self._is_excused = False

    def is_slow(self) -> bool:
        seconds = time.monotonic() - (self._slow_since or math.inf)
        return seconds >= extend_timeout(FAILURE_SECONDS)

    def get_read_seconds(self) -> float:
        return round_read_seconds(min(self._read_seconds))

    async def run(self) -> None:
        steps = (self._probe_contact, self._transfer_leadership_if_due)
        try:
            await gather_or_cancel(repeat_forever(step, HEARTBEAT_SECONDS) for step in steps)
        finally:
            if self._etcd:
                await self._etcd.gateway.close()

    async def _probe_contact(self) -> None:
        loop, started_at = asyncio.get_running_loop(), time.monotonic()
        start_cpu_seconds, was_excused, self._is_excused = (
            time.thread_time(),
            self._is_excused,
            False,
        )
        timer = loop.call_later(SLOW_REQUEST_SECONDS, self._record_slow_read)
        try:
            async with timeout_unless_overloaded(METADATA_PROBE_SECONDS):
                self.has_contact = await self._confirm_contact()
        except (UnavailableError, TimeoutError):
            # After a computation, timers fire before replies are read, so one more probe decides.
            cpu_seconds = time.thread_time() - start_cpu_seconds
            self._is_excused = not was_excused and cpu_seconds >= SETTLING_SECONDS
            self.has_contact &= self._is_excused
        finally:
            timer.cancel()
        if time.monotonic() - started_at < max(HEARTBEAT_SECONDS, self._estimate_load_delay()):
            self._slow_since = None
        if self.has_contact and not self._slow_since:
            # The next probe then shares its status request with the supervisor.
            await asyncio.sleep(get_seconds_until_tick(2 * HEARTBEAT_SECONDS) - HEARTBEAT_SECONDS)

    def _estimate_load_delay(self) -> float:
        """Return the duration of a read that load and distance explain."""
        own = self._table.get_health(self._server_index)
        leader = own if self.leader_index is None else self._table.get_health(self.leader_index)
        if own.traffic == "saturated" or leader.traffic == "saturated":
            return math.inf
        return estimate_read_seconds(
            self._status_seconds, own.disk_latency_seconds, own.round_trip_seconds
        )

    def _record_slow_read(self) -> None:
        if self.leader_index is not None:
            self._slow_since = self._slow_since or time.monotonic()
            # No other request flows meanwhile, and a successor must not have slow links too.
            self._table.request_probes()

    async def _confirm_contact(self) -> bool:
        """A read is a Raft entry, so it is skipped while other requests show no problem."""
        state = None
        if self._etcd:
            status = await self._read_status(self._etcd)
            if status.leader_index is None:
                return False
            reports = self._table.get_reports(self._server_index)
            blocked_indexes = {index: r.etcd_blocked_indexes for index, r in reports.items()}
            slow_count = self._table.metadata_condition.slow_request_count
            state = status.leader_index, status.term, blocked_indexes, slow_count
            is_recent = time.monotonic() - self._confirmed_at < STALE_SECONDS
            if (
                self.has_contact
                and not self._slow_since
                and is_recent
                and state == self._confirmed_state
                and not (self._is_read_due and await self._is_read_due())
            ):
                return True
        await self._time_read()
        self._confirmed_state, self._confirmed_at = state, time.monotonic()
        if self._etcd and self._slow_since:
            await self._read_status(self._etcd)
        return True

    async def _time_read(self) -> None:
        started_at, was_slow = time.monotonic(), self._slow_since is not None
        try:
            await self._read_metadata()
        finally:
            if not was_slow:
                self._read_seconds.clear()
            self._read_seconds.append(time.monotonic() - started_at)

    async def _read_status(self, etcd: EtcdLeadership) -> RaftStatus:
        started_at, self._status_seconds = time.monotonic(), math.inf
        status = await etcd.read_status()
        self._status_seconds = time.monotonic() - started_at
        self.leader_index = status.leader_index
        if status.term != self._term:
            # Reads that waited for an election show nothing about the link to the new leader.
            self._term, self._slow_since = status.term, None
        return status

    async def _transfer_leadership_if_due(self) -> None:
        roles = self._table.get_roles(self._server_index)
        successor_index = self._succession.choose_successor(
            self._server_index, self.leader_index, roles, time.monotonic()
        )
        if self._etcd is None or successor_index is None:
            return
        try:
            # Over stalled links a transfer usually fails, and no read succeeds meanwhile.
            timeout = extend_timeout(SLOW_REQUEST_SECONDS) if roles.is_leader_cut_off else None
            async with asyncio.timeout(timeout):
                await self._etcd.transfer_leadership(successor_index)
        except (UnavailableError, TimeoutError) as error:
            if (await self._etcd.read_status()).leader_index == self._server_index:
                if self._pause_backoff.is_active(time.monotonic()):
                    raise UnavailableError(f"the leadership transfer failed: {error!r}") from error
                self._pause_backoff.record_failure(time.monotonic())
                await self._etcd.force_election(LEADER_PAUSE_SECONDS)
        self.leader_index = None
