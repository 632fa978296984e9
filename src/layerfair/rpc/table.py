"""The health of every server, in memory shared by all processes of one server.

The table only steers work away from failed servers. No safety property depends on it.
"""

import ctypes
import time
from dataclasses import dataclass
from multiprocessing.sharedctypes import RawArray

SLOW_SECONDS = 10.0


@dataclass(frozen=True)
class ServerHealth:
    """What a server says of itself in a heartbeat."""

    is_ready: bool = False
    is_complete: bool = False
    """It holds nearly all of its shards, so it can compute its own coordinate ranges."""
    missing_shard_count: int = 0
    free_disk_bytes: int = 0
    metadata_bytes: int = 0


class _Row(ctypes.Structure):
    _fields_ = (
        ("is_up", ctypes.c_bool),
        ("slow_until", ctypes.c_double),
        ("is_ready", ctypes.c_bool),
        ("is_complete", ctypes.c_bool),
        ("missing_shard_count", ctypes.c_int64),
        ("free_disk_bytes", ctypes.c_int64),
        ("metadata_bytes", ctypes.c_int64),
    )


class PeerTable:
    def __init__(self, server_count: int) -> None:
        self.server_count = server_count
        self.majority_count = server_count // 2 + 1
        self._rows = RawArray(_Row, server_count)

    def set_health(self, server_index: int, health: ServerHealth) -> None:
        row = self._rows[server_index]
        for name, value in vars(health).items():
            setattr(row, name, value)
        row.is_up = True

    def get_health(self, server_index: int) -> ServerHealth:
        row = self._rows[server_index]
        return ServerHealth(**{name: getattr(row, name) for name in vars(ServerHealth())})

    def mark_down(self, server_index: int) -> None:
        self._rows[server_index].is_up = False

    def mark_slow(self, server_index: int) -> None:
        self._rows[server_index].slow_until = time.monotonic() + SLOW_SECONDS

    def is_up(self, server_index: int) -> bool:
        return bool(self._rows[server_index].is_up)

    def is_slow(self, server_index: int) -> bool:
        return bool(self._rows[server_index].slow_until > time.monotonic())

    def list_up(self) -> list[int]:
        return [index for index in range(self.server_count) if self.is_up(index)]

    def has_majority(self) -> bool:
        return len(self.list_up()) >= self.majority_count

    def select_servers(self, excluded: frozenset[int] = frozenset()) -> list[int]:
        """Return the servers that are up, without the slow ones if a majority remains."""
        candidates = [index for index in self.list_up() if index not in excluded]
        responsive = [index for index in candidates if not self.is_slow(index)]
        return responsive if len(responsive) >= self.majority_count else candidates
