"""Let all long polls of an HTTP worker share one watch on the published version."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from aiohttp import web

from layerfair._support.concurrency import get_seconds_until_tick
from layerfair.metadata import Snapshot
from layerfair.protocol.long_polls import INTERIM_HEADER, INTERIM_VALUE
from layerfair.rounds import keys
from layerfair.rounds.model_store import read_active_model
from layerfair.rounds.records import Published, get_record
from layerfair.rounds.served_versions import SHARED_KEYS
from layerfair.server.api.server_states import is_peer_table_current
from layerfair.server.model_context import ModelContext

_CHECK_SECONDS = 1.0
# The version is read again at this age, in case the watch has stalled.
_MAX_READ_AGE_SECONDS = 10.0
# Long waits end early, at multiples of this. Their reads, and those of the next requests, then
# share Raft entries.
_EXPIRY_INTERVAL_SECONDS = 5.0
_MIN_ALIGNED_WAIT_SECONDS = 20.0
# With the next check, this is below the silence after which a client probes the server's readiness.
_INTERIM_SECONDS = 3.5


def align_timeout(timeout: float, now: float) -> float:
    if timeout < _MIN_ALIGNED_WAIT_SECONDS:
        return timeout
    return timeout - (now + timeout) % _EXPIRY_INTERVAL_SECONDS


class _LongPoll(NamedTuple):
    request: web.Request
    after_version: int
    should_yield: Callable[[], bool]


@dataclass
class VersionWatcher:
    """All waits that a publication ends share one read of `SHARED_KEYS`."""

    context: ModelContext
    version: int = -1
    """The latest version that was read."""
    snapshot: Snapshot | None = None
    """The read that gave `version`."""
    _waiters: dict[asyncio.Future[None], _LongPoll] = field(default_factory=dict)
    _task: asyncio.Task[None] | None = None
    _interim_sent_at: float = 0.0

    async def wait_for_version(
        self,
        request: web.Request,
        after_version: int,
        timeout: float,
        should_yield: Callable[[], bool],
    ) -> None:
        if self.version > after_version:
            return
        waiter = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = _LongPoll(request, after_version, should_yield)
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._follow_version())
        try:
            await asyncio.wait([waiter], timeout=align_timeout(timeout, time.monotonic()))
            if waiter.done():
                waiter.result()
        finally:
            self._waiters.pop(waiter, None)

    async def _follow_version(self) -> None:
        try:
            while self._waiters:
                snapshot = await read_active_model(self.context.metadata, *SHARED_KEYS)
                self.snapshot = snapshot
                self.version = get_record(snapshot, keys.PUBLISHED, Published).version
                await self._wait_until_read_is_due(snapshot.revision)
        except Exception as error:
            while self._waiters:
                self._waiters.popitem()[0].set_exception(error)

    async def _wait_until_read_is_due(self, revision: int) -> None:
        """A server that is not ready reads at every check, so that its waiters get the error."""
        node, metadata = self.context.node, self.context.metadata
        for _ in range(round(_MAX_READ_AGE_SECONDS / _CHECK_SECONDS)):
            self._release_waiters()
            timeout = get_seconds_until_tick(_CHECK_SECONDS)
            if (
                await metadata.wait_for_change(keys.PUBLISHED, revision, timeout)
                or not node.table.get_health(node.config.server_index).is_ready
                or not is_peer_table_current(node)
            ):
                return
            self._send_interim_responses()

    def _send_interim_responses(self) -> None:
        if time.monotonic() - self._interim_sent_at < _INTERIM_SECONDS:
            return
        self._interim_sent_at = time.monotonic()
        for request, *_ in self._waiters.values():
            if request.transport and request.headers.get(INTERIM_HEADER) == INTERIM_VALUE:
                request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")

    def _release_waiters(self) -> None:
        for waiter, (request, after_version, should_yield) in list(self._waiters.items()):
            # An abandoned request must not keep counting against the member's concurrency limit.
            if request.transport is None:
                waiter.set_exception(ConnectionResetError("the client disconnected"))
            elif self.version > after_version or should_yield():
                waiter.set_result(None)
            if waiter.done():
                del self._waiters[waiter]
