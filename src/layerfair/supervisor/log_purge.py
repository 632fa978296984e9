"""Deletes old segments of the Raft log and old snapshot files, in place of etcd's own purge.

A rebuild replays every entry after the last one that an intact server has. While the servers
confirm no request, that server may be absent. See journal/database-rebuild.md.
"""

import asyncio
import fcntl
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from layerfair.config import ServerConfig
from layerfair.supervisor.etcd_process import get_etcd_directory, list_snapshot_paths
from layerfair.supervisor.raft_log import list_segments

PURGE_INTERVAL_SECONDS = 30.0


class _Retention(NamedTuple):
    segment_count: int
    snapshot_count: int


_CONFIRMED_RETENTION = _Retention(2, 5)
_UNCONFIRMED_RETENTION = _Retention(16, 2000)
"""1 GB, also of the smallest entries. A member without confirmations can follow a busy leader."""


def _is_segment_unlocked(path: Path) -> bool:
    """etcd locks the segments that a restart needs, with either call, depending on the kernel."""
    with suppress(BlockingIOError, PermissionError), path.open("r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.lockf(file, fcntl.LOCK_UN)
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


def _list_old_paths(config: ServerConfig, retention: _Retention) -> list[Path]:
    segments = list_segments(get_etcd_directory(config))[: -retention.segment_count]
    snapshot_paths = list_snapshot_paths(config)[: -retention.snapshot_count]
    return [*takewhile(_is_segment_unlocked, segments), *snapshot_paths]


async def purge_log(config: ServerConfig, confirm_entries: Callable[[], Awaitable[bool]]) -> None:
    """etcd must have answered a request since its start, so that it holds its locks.

    `confirm_entries` returns whether no rebuild needs the entries so far. It must raise an error if
    etcd no longer answers, since an exit releases the locks.
    """
    if paths := await asyncio.to_thread(_list_old_paths, config, _CONFIRMED_RETENTION):
        oldest_paths = await asyncio.to_thread(_list_old_paths, config, _UNCONFIRMED_RETENTION)
        for path in paths if await confirm_entries() else oldest_paths:
            await asyncio.to_thread(path.unlink)
