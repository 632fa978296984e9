"""Distinguish a slow stage from a lost one: heartbeats list the stages that a server runs."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import NoReturn

from layerfair.compute.job_order import JobEpoch
from layerfair.rpc import HedgeTimeoutError, PeerTable
from layerfair.rpc.client import ResponseProgress
from layerfair.rpc.timing import HEARTBEAT_SECONDS, SETTLING_SECONDS

_MIN_RESPONSE_BYTES_PER_SECOND = 16_000


def _build_stage_id(epoch: JobEpoch, path: str) -> str:
    return f"{epoch.term_revision}.{epoch.job_number}{path}"


@dataclass
class RunningStages:
    _entries: list[tuple[str, float]] = field(default_factory=list)

    @contextmanager
    def track_stage(self, epoch: JobEpoch, path: str) -> Iterator[None]:
        self._entries.append(entry := (_build_stage_id(epoch, path), time.monotonic()))
        try:
            yield
        finally:
            self._entries.remove(entry)

    def is_running(self) -> bool:
        return bool(self._entries)

    def list_ids(self) -> tuple[str, ...]:
        """Omit short stages, since every peer must decode a report that has changed."""
        max_start_time = time.monotonic() - SETTLING_SECONDS
        return tuple(stage_id for stage_id, start in self._entries if start <= max_start_time)


async def detect_lost_stage(
    table: PeerTable,
    server_index: int,
    epoch: JobEpoch,
    path: str,
    progress: ResponseProgress,
    timeout: float,
) -> NoReturn:
    """Raise once the server has not listed the stage for `timeout` seconds, net of its response.

    Each received byte subtracts its time at `_MIN_RESPONSE_BYTES_PER_SECOND`, so a connection that
    trickles counts as stalled too. Counting wake-ups omits the time during which this process does
    not run.
    """
    stage_id, unlisted_seconds = _build_stage_id(epoch, path), 0.0
    while unlisted_seconds < timeout:
        byte_count = progress.count_received_bytes()
        await asyncio.sleep(HEARTBEAT_SECONDS)
        new_byte_count = progress.count_received_bytes() - byte_count
        unlisted_seconds += HEARTBEAT_SECONDS - new_byte_count / _MIN_RESPONSE_BYTES_PER_SECOND
        if unlisted_seconds < 0 or stage_id in table.get_health(server_index).running_stage_ids:
            unlisted_seconds = 0.0
    message = f"the connection to server-{server_index + 1} stalled for {timeout:g} s"
    raise HedgeTimeoutError(server_index, message, body=str(server_index))
