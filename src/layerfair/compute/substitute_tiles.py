"""Decide when one server fetches the tiles that it computes in place of absent servers.

This only saves time: `TileLoader` fetches whatever is absent. Measurements: journal/lost-site.md.
"""

import asyncio
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from layerfair._support.concurrency import gather_or_cancel, sleep_until_tick
from layerfair.compute.assignment import assign_chunks
from layerfair.compute.row_objects import get_row_encoding, get_tile_layout
from layerfair.compute.tile_fetching import MIN_BATCH_BYTES, list_holders, save_absent_tiles
from layerfair.compute.worker import WorkerPool
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerTable
from layerfair.rpc.timing import HEARTBEAT_SECONDS
from layerfair.tensors import ModelSchema
from layerfair.tensors.tiles import get_tiling

# Running tasks cannot be cancelled, so they are short: those of a failed job delay the next job.
_BATCHES_PER_TASK = 4
_MIN_TASK_BYTES = _BATCHES_PER_TASK * MIN_BATCH_BYTES
_MAX_TASK_BYTES = 8 * _MIN_TASK_BYTES
_ROUND_TRIPS_PER_TASK = 12
# Whole stripes spare a further failure's fetch, at twice the bytes. More than this would stall the
# disk, and take the space and the page cache that the required tiles need.
_MAX_STRIPE_BYTES = 3 << 29
# Passes are frequent when the close is near. At other times, the server may return before it.
_PREFETCH_WINDOW_SECONDS = 30.0
_PREFETCH_POLL_SECONDS = HEARTBEAT_SECONDS / 4
# Bounds the memory of a long outage. A forgotten row is only checked again.
_MAX_FETCHED_ROW_COUNT = 50_000


@dataclass
class _Substitutes:
    """The tiles of one set of owners, and the progress of fetching them."""

    tile_indexes: Sequence[int] = ()
    fetched_ids: set[str] = field(default_factory=set)
    prefetching_ids: set[str] = field(default_factory=set)
    """The rows that the prefetch has yet to fetch."""
    has_progressed: asyncio.Event = field(default_factory=asyncio.Event)

    def notify_waiters(self) -> None:
        self.has_progressed.set()
        self.has_progressed.clear()


class SubstituteFetcher:
    def __init__(
        self, schema: ModelSchema, server_index: int, table: PeerTable, pool: WorkerPool
    ) -> None:
        self._schema = schema
        self._server_index = server_index
        self._table = table
        self._pool = pool
        self._layout = get_tile_layout(schema, table.server_count)
        self._substitutes = _Substitutes()
        self._watch: asyncio.Task[None] | None = None
        self._prefetch: asyncio.Task[None] | None = None
        self._task_bytes = _MIN_TASK_BYTES

    async def fetch_rows(self, row_ids: Sequence[str], owner_indexes: tuple[int, ...]) -> None:
        """Return once these rows' tiles are saved. A prefetch continues with its other rows."""
        _cancel_task(self._watch)
        substitutes = self._select_substitutes(owner_indexes)
        while not substitutes.prefetching_ids.isdisjoint(row_ids):
            await substitutes.has_progressed.wait()
        await self._fetch_new_rows(substitutes, row_ids)

    def watch_owners(self, row_ids: Sequence[str], owner_indexes: tuple[int, ...]) -> None:
        """If an owner fails soon, fetch the tiles that the next attempt will need from then on.

        That attempt may first have to wait for an election. A further failure changes the tiles.
        """
        _cancel_task(self._watch)
        self._watch = asyncio.create_task(self._prefetch_after_failures(row_ids, owner_indexes))

    def cancel_tasks(self) -> None:
        _cancel_task(self._watch)
        _cancel_task(self._prefetch)

    def _select_substitutes(self, owner_indexes: tuple[int, ...]) -> _Substitutes:
        tile_indexes = assign_chunks(self._layout, owner_indexes)[self._server_index].substitute
        if tile_indexes != self._substitutes.tile_indexes:
            _cancel_task(self._prefetch)
            self._substitutes = _Substitutes(tile_indexes)
        return self._substitutes

    async def _prefetch_after_failures(
        self, row_ids: Sequence[str], owner_indexes: tuple[int, ...]
    ) -> None:
        table, deadline = self._table, time.monotonic() + _PREFETCH_WINDOW_SECONDS
        while time.monotonic() < deadline:
            up_indexes = tuple(filter(table.is_up, owner_indexes))
            if len(up_indexes) < table.majority_count:
                _cancel_task(self._prefetch)
                return
            if up_indexes != owner_indexes:
                owner_indexes, deadline = up_indexes, time.monotonic() + _PREFETCH_WINDOW_SECONDS
                substitutes = self._select_substitutes(owner_indexes)
                if not substitutes.prefetching_ids:
                    self._prefetch = asyncio.create_task(self._prefetch_rows(substitutes, row_ids))
            await sleep_until_tick(_PREFETCH_POLL_SECONDS)

    async def _prefetch_rows(self, substitutes: _Substitutes, row_ids: Sequence[str]) -> None:
        substitutes.prefetching_ids = set(row_ids) - substitutes.fetched_ids
        try:
            with suppress(UnavailableError, OSError):  # The next pass tries again, and reports it.
                await self._fetch_new_rows(substitutes, row_ids)
        finally:
            substitutes.prefetching_ids.clear()
            substitutes.notify_waiters()

    async def _fetch_new_rows(self, substitutes: _Substitutes, row_ids: Sequence[str]) -> None:
        """Fetch the rows in their order, which is the order in which passes need them."""
        tile_indexes, fetched_ids = substitutes.tile_indexes, substitutes.fetched_ids
        if not (new_ids := [key for key in row_ids if tile_indexes and key not in fetched_ids]):
            return
        if len(fetched_ids) > _MAX_FETCHED_ROW_COUNT:
            fetched_ids.intersection_update(row_ids)
        holders, unresponsive = await self._pool.run(list_holders, new_ids)

        data_count, sizes = self._layout.data_count, get_tiling(self._schema).tile_sizes
        fragment_count = data_count * len({index // data_count for index in tile_indexes})
        row_bytes = {i: fragment_count * sizes[get_row_encoding(i) or "float32"] for i in row_ids}
        pending_ids, may_save_stripes = deque(new_ids), sum(row_bytes.values()) <= _MAX_STRIPE_BYTES

        async def fetch_block() -> None:
            block, byte_count, started_at = {}, 0, time.monotonic()
            while pending_ids and byte_count < self._task_bytes:
                row_id = pending_ids.popleft()
                block[row_id] = holders[row_id]
                byte_count += row_bytes[row_id]
            batch_bytes = self._task_bytes // _BATCHES_PER_TASK
            remote_count = await self._pool.run(
                save_absent_tiles, block, unresponsive, tile_indexes, batch_bytes, may_save_stripes
            )
            if remote_count:  # Saved and local tiles show nothing about the links.
                self._resize_tasks(
                    byte_count * remote_count // len(block), time.monotonic() - started_at
                )
            fetched_ids.update(block)
            substitutes.prefetching_ids.difference_update(block)
            substitutes.notify_waiters()

        async def fetch_pending() -> None:
            while pending_ids:
                await fetch_block()

        # The pool's queue is first in, first out, so a stage's tasks wait for at most this many.
        await gather_or_cancel(fetch_pending() for _ in range(self._pool.worker_count))

    def _resize_tasks(self, byte_count: int, seconds: float) -> None:
        """Make a task last for a fixed number of round trips, given the duration of the latest.

        Tasks grow while the latency bounds their rate, and stop once a link or the CPU does.
        """
        round_trip_seconds = self._table.get_health(self._server_index).round_trip_seconds
        size = byte_count * _ROUND_TRIPS_PER_TASK * round_trip_seconds / max(seconds, 1e-3)
        self._task_bytes = max(_MIN_TASK_BYTES, int(min(size, 2 * byte_count, _MAX_TASK_BYTES)))


def _cancel_task(task: asyncio.Task[None] | None) -> None:
    if task:
        task.cancel()
