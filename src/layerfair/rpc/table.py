"""The reports of every server, in memory shared by all processes of one server.

The reports only steer work away from failed servers. No safety property depends on them.
"""

import ctypes
import time
from collections import deque
from collections.abc import Iterable
from dataclasses import replace
from enum import IntEnum
from multiprocessing.sharedctypes import RawArray, RawValue

from layerfair._support.quorum import get_majority_count
from layerfair._support.serialization import decode_json, encode_json
from layerfair._support.timeouts import extend_timeout, share_overload_factor
from layerfair.metadata.condition import MetadataCondition
from layerfair.protocol.status import ServerProblem
from layerfair.rpc.backoff import Backoff
from layerfair.rpc.lag import (
    ProbeRange,
    Resource,
    get_reference,
    get_starvation_factor,
    get_transfer_factor,
)
from layerfair.rpc.reports import ServerHealth
from layerfair.rpc.roles import Reports, Roles, assign_roles

_MAX_DETAIL_CHARACTERS = 500
# Holds one problem of every code and one error of every model, even
# if JSON escapes each character to 6 bytes.
_MAX_HEALTH_BYTES = 128 * 1024
# Each heartbeat asks for the roles under several stages of its own report.
_CACHED_ROLES_COUNT = 4


class ProbeRequest(IntEnum):
    """In which directions the control process should probe the bandwidth of a link."""

    NONE = 0
    OUTGOING = 1
    BOTH = 2


class _Row(ctypes.Structure):
    """The health is double-buffered JSON, so that a stopped writer never blocks a reader."""

    _fields_ = (
        ("is_up", ctypes.c_bool),
        ("outage_count", ctypes.c_int64),
        ("probe_request", ctypes.c_int8),
        ("backoff", Backoff),
        ("written_at", ctypes.c_double),
        ("write_count", ctypes.c_int64),
        ("buffers", ctypes.c_char * _MAX_HEALTH_BYTES * 2),
    )


class PeerTable:
    """Only the control process's event loop may change a server's health or outage count."""

    def __init__(self, server_count: int) -> None:
        self.server_count = server_count
        self.majority_count = get_majority_count(server_count)
        self._rows = RawArray(_Row, server_count)
        self.metadata_condition = RawValue(MetadataCondition)
        # Set by any process that finds a corrupt shard and cannot mark it, as on a full disk.
        self.has_unmarked_damage = RawValue(ctypes.c_bool)
        # The disk space that the rounds of all models but the default one need together.
        self.named_round_bytes = RawValue(ctypes.c_int64)
        self.overload_factor = RawValue(ctypes.c_double, 1)
        share_overload_factor(self.overload_factor)
        # Each process caches the decoded rows with their write counts, and the latest roles.
        self._decoded = [(0, ServerHealth())] * server_count
        self._roles: deque[tuple[object, Roles]] = deque(maxlen=_CACHED_ROLES_COUNT)

    def __setstate__(self, state: dict[str, object]) -> None:
        """Runs in each worker process that receives the table."""
        self.__dict__.update(state)
        share_overload_factor(self.overload_factor)

    def set_health(self, server_index: int, health: ServerHealth) -> bool:
        """Record a heartbeat, and return whether it changed anything."""
        row, previous = self._rows[server_index], self.get_health(server_index)
        is_changed = not row.is_up or (health is not previous and health != previous)
        if is_changed:
            self._write_health(server_index, health)
        row.written_at, row.is_up = time.monotonic(), True
        return is_changed

    def get_health(self, server_index: int) -> ServerHealth:
        row = self._rows[server_index]
        while (write_count := row.write_count) != self._decoded[server_index][0]:
            encoded = row.buffers[write_count % 2].value
            if row.write_count == write_count:
                self._decoded[server_index] = write_count, decode_json(ServerHealth, encoded)
        return self._decoded[server_index][1]

    def get_health_age(self, server_index: int) -> float:
        """Return the seconds since the last heartbeat, or 0 if there was none."""
        written_at = float(self._rows[server_index].written_at)
        return time.monotonic() - written_at if written_at else 0.0

    def mark_down(self, server_index: int, problem: ServerProblem | None = None) -> None:
        """`problem` is the cause, if it is not a missing heartbeat."""
        row = self._rows[server_index]
        if row.is_up:
            row.outage_count += 1
        row.is_up = False
        problems = (problem,) if problem else ()
        self._write_health(server_index, replace(self.get_health(server_index), problems=problems))

    def discard_connections(self, server_index: int) -> None:
        """Make every process open new connections to a server that stays up."""
        self._rows[server_index].outage_count += 1

    def _write_health(self, server_index: int, health: ServerHealth) -> None:
        problems = tuple(
            ServerProblem(code=problem.code, detail=problem.detail[:_MAX_DETAIL_CHARACTERS])
            for problem in health.problems
        )
        error = health.last_attempt_error[:_MAX_DETAIL_CHARACTERS]
        models = {
            name: replace(item, last_attempt_error=item.last_attempt_error[:_MAX_DETAIL_CHARACTERS])
            for name, item in health.named_models.items()
        }
        row = self._rows[server_index]
        row.buffers[(row.write_count + 1) % 2].value = encode_json(
            replace(health, problems=problems, last_attempt_error=error, named_models=models)
        )
        row.write_count += 1
        self._decoded[server_index] = row.write_count, health

    def record_timeout(self, server_index: int) -> None:
        """Start the backoff of a server that exceeded a hedge time."""
        self._rows[server_index].backoff.record_failure(time.monotonic())

    def get_reference(self, resource: Resource, indexes: Iterable[int] | None = None) -> ProbeRange:
        """Return the durations within which a majority of servers have finished their probes."""
        if indexes is None:
            # A server with stalled links receives no reports, and compares them with earlier ones.
            indexes = range(self.server_count) if resource == "link" else self.list_up()
        ranges = [self.get_health(index).probe_ranges.get(resource, (0, 0)) for index in indexes]
        return get_reference(ranges, self.majority_count)

    def scale_timeout(self, seconds: float) -> float:
        """Extend a transfer's timeout if most servers are distant, saturated or overloaded."""
        return max(
            seconds * get_transfer_factor(self.get_reference("link")), extend_timeout(seconds)
        )

    def extend_for_starvation(self, seconds: float) -> float:
        """Extend a timeout of failure detection if most servers lack CPU time."""
        return seconds * get_starvation_factor(self.get_reference("cpu"))

    def request_probes(self, request: ProbeRequest = ProbeRequest.BOTH) -> None:
        """Have every link probed, since one is slow only in comparison with the others."""
        for row in self._rows:
            row.probe_request = max(row.probe_request, request)

    def pop_probe_request(self, server_index: int) -> ProbeRequest:
        row = self._rows[server_index]
        request, row.probe_request = row.probe_request, ProbeRequest.NONE
        return ProbeRequest(request)

    def is_up(self, server_index: int) -> bool:
        return bool(self._rows[server_index].is_up)

    def get_outage_count(self, server_index: int) -> int:
        """Return how often the server, or the connections to it, have been lost."""
        return int(self._rows[server_index].outage_count)

    def list_up(self) -> list[int]:
        return [index for index in range(self.server_count) if self.is_up(index)]

    def list_reachable(self, own_index: int) -> list[int]:
        """Return the servers that are up, and whose `peer_port` accepts connections."""
        blocked_indexes = self.get_health(own_index).blocked_indexes
        return [index for index in self.list_up() if index not in blocked_indexes]

    def has_majority(self) -> bool:
        return len(self.list_up()) >= self.majority_count

    def get_reports(self, own_index: int, own_health: ServerHealth | None = None) -> Reports:
        """Return the reports that `own_index` has. Its own includes what the table records."""
        now = time.monotonic()
        reports = {index: self.get_health(index) for index in self.list_up()}
        reports[own_index] = replace(
            own_health or self.get_health(own_index),
            down_indexes=tuple(sorted(set(range(self.server_count)) - {own_index, *reports})),
            lagging_indexes=tuple(i for i in reports if self._rows[i].backoff.is_active(now)),
        )
        return reports

    def get_roles(self, own_index: int, own_health: ServerHealth | None = None) -> Roles:
        """Return the result of `assign_roles` for `get_reports`."""
        now = time.monotonic()
        rows = [(row.is_up, row.write_count, row.backoff.is_active(now)) for row in self._rows]
        inputs = own_index, rows, own_health or self.get_health(own_index)
        for cached_inputs, roles in self._roles:
            if cached_inputs == inputs:
                return roles
        roles = assign_roles(own_index, self.server_count, self.get_reports(own_index, own_health))
        self._roles.appendleft((inputs, roles))
        return roles
