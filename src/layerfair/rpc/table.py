"""The health of every server, in memory shared by all processes of one server.

The table only steers work away from failed servers. No safety property depends on it.
"""

import ctypes
import time
from dataclasses import dataclass, replace
from multiprocessing.sharedctypes import RawArray

from layerfair._support.quorum import get_majority_count
from layerfair._support.serialization import decode_json, encode_json
from layerfair.protocol.status import ProblemCode, ServerProblem

SLOW_SECONDS = 10.0
_MAX_DETAIL_CHARACTERS = 500
# Holds one problem of every code, even if JSON escapes each character to 6 bytes.
_MAX_HEALTH_BYTES = 64 * 1024


@dataclass(frozen=True)
class ServerHealth:
    """The content of a server's heartbeat."""

    is_ready: bool = False
    is_complete: bool = False
    """It holds nearly all of its shards, so it can compute its own coordinate ranges."""
    missing_shard_count: int = 0
    free_disk_bytes: int = 0
    metadata_bytes: int = 0
    problems: tuple[ServerProblem, ...] = ()
    disk_latency_seconds: float = 0.0
    """The median duration of the latest synced probe writes."""
    is_too_slow_to_lead: bool = False
    """Its disk is fast enough for the stages, but delays each of a round's many transactions."""
    worker_restart_count: int = 0
    has_stalled_workers: bool = False
    """A worker does not respond, or no worker of one kind has been running for a while."""
    blocked_indexes: tuple[int, ...] = ()
    """The servers that answer its heartbeats, but accept no connection to their peer port."""
    is_coordinator: bool = False
    excluded_indexes: tuple[int, ...] = ()
    """The servers that are left out of rounds. Only the coordinator sets this and the next two."""
    failed_attempt_count: int = 0
    last_attempt_error: str = ""

    def has_problem(self, code: ProblemCode) -> bool:
        return any(problem.code == code for problem in self.problems)

    @property
    def can_lead(self) -> bool:
        return not (self.is_too_slow_to_lead or self.has_problem("disk_failing"))

    @property
    def can_run_rounds(self) -> bool:
        """Whether a stage can finish on this server, given that it answers heartbeats."""
        return not (
            self.has_stalled_workers
            or self.has_problem("no_majority")
            or self.has_problem("disk_failing")
        )


class _Row(ctypes.Structure):
    """The health is double-buffered JSON, so that a stopped writer never blocks a reader."""

    _fields_ = (
        ("is_up", ctypes.c_bool),
        ("has_exited", ctypes.c_bool),
        ("slow_until", ctypes.c_double),
        ("written_at", ctypes.c_double),
        ("write_count", ctypes.c_int64),
        ("buffers", ctypes.c_char * _MAX_HEALTH_BYTES * 2),
    )


class PeerTable:
    """Only the control process's event loop may call `set_health` and `mark_down`."""

    def __init__(self, server_count: int) -> None:
        self.server_count = server_count
        self.majority_count = get_majority_count(server_count)
        self._rows = RawArray(_Row, server_count)

    def set_health(self, server_index: int, health: ServerHealth) -> None:
        self._write_health(server_index, health)
        self._rows[server_index].is_up = True
        if health.has_problem("disk_failing"):
            self.mark_slow(server_index)

    def get_health(self, server_index: int) -> ServerHealth:
        row = self._rows[server_index]
        while write_count := row.write_count:
            encoded = row.buffers[write_count % 2].value
            if row.write_count == write_count:
                return decode_json(ServerHealth, encoded)
        return ServerHealth()

    def get_health_age(self, server_index: int) -> float:
        """Return the seconds since the health was last written, or 0 if it never was."""
        row = self._rows[server_index]
        return time.monotonic() - float(row.written_at) if row.write_count else 0.0

    def mark_down(
        self, server_index: int, problem: ServerProblem | None = None, has_exited: bool = False
    ) -> None:
        """`problem` is the cause, if it is not a missing heartbeat."""
        self._rows[server_index].has_exited = has_exited
        self._rows[server_index].is_up = False
        problems = (problem,) if problem else ()
        self._write_health(server_index, replace(self.get_health(server_index), problems=problems))

    def _write_health(self, server_index: int, health: ServerHealth) -> None:
        problems = tuple(
            ServerProblem(code=problem.code, detail=problem.detail[:_MAX_DETAIL_CHARACTERS])
            for problem in health.problems
        )
        error = health.last_attempt_error[:_MAX_DETAIL_CHARACTERS]
        row = self._rows[server_index]
        row.buffers[(row.write_count + 1) % 2].value = encode_json(
            replace(health, problems=problems, last_attempt_error=error)
        )
        row.written_at = time.monotonic()
        row.write_count += 1

    def mark_slow(self, server_index: int) -> None:
        self._rows[server_index].slow_until = time.monotonic() + SLOW_SECONDS

    def is_up(self, server_index: int) -> bool:
        return bool(self._rows[server_index].is_up)

    def has_exited(self, server_index: int) -> bool:
        """Return whether the server's port is closed, which a busy or cut-off server's is not."""
        return not self.is_up(server_index) and bool(self._rows[server_index].has_exited)

    def is_slow(self, server_index: int) -> bool:
        return bool(self._rows[server_index].slow_until > time.monotonic())

    def list_up(self) -> list[int]:
        return [index for index in range(self.server_count) if self.is_up(index)]

    def has_majority(self) -> bool:
        return len(self.list_up()) >= self.majority_count

    def list_failing(self) -> list[int]:
        """Return the servers that are up, but would make a round's stages fail or wait."""
        healths = {index: self.get_health(index) for index in self.list_up()}
        reports = [index for health in healths.values() for index in health.blocked_indexes]
        return [
            index
            for index, health in healths.items()
            # After a single report, the fault may be the reporter's.
            if not health.can_run_rounds or reports.count(index) > 1
        ]

    def list_successors(self, server_index: int) -> list[int]:
        """Return the servers that should lead instead of one whose disk is slow, if it is."""
        if self.get_health(server_index).can_lead:
            return []
        healths = {index: self.get_health(index) for index in self.list_up()}
        return [index for index, health in healths.items() if health.is_ready and health.can_lead]

    def select_servers(self, excluded: frozenset[int] = frozenset()) -> list[int]:
        """Return the servers that are up, without the slow ones if a majority remains."""
        candidates = [index for index in self.list_up() if index not in excluded]
        responsive = [index for index in candidates if not self.is_slow(index)]
        return responsive if len(responsive) >= self.majority_count else candidates
