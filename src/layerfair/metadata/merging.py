"""Merges the requests of all servers, so that they share a Raft entry and its confirmation.

A batch is sent only after all of its requests have arrived, and none is answered before the batch
is confirmed and recorded. Each request therefore has the guarantees of a direct one, and any number
of servers may merge at once. See journal/metadata-batches.md.
"""

import asyncio
import math
import time
from collections.abc import Sequence

from layerfair.metadata.batching import resolve_futures
from layerfair.metadata.confirmed import ConfirmedStore
from layerfair.metadata.grouping import MAX_GROUP_SIZE, group_transactions
from layerfair.metadata.store import Range, Snapshot, Transaction

# A batch costs CPU time on every server, so a larger cluster sends fewer.
_INTERVAL_SECONDS_PER_SERVER = 0.01
_MAX_REGULAR_INTERVAL_SECONDS = 0.1
# Under load or between sites, about two batches are in flight.
_DURATION_SHARE = 0.5
_MAX_INTERVAL_SECONDS = 0.25

Request = list[Range] | Transaction
"""The ranges of a small read, or a transaction that `can_be_grouped`."""
Result = Snapshot | int | None
"""What `read` or `commit` returns."""


def split_requests(requests: Sequence[Request]) -> list[list[int]]:
    """Partition the indexes of `requests` into batches, whose transactions are independent."""
    transactions = {i: item for i, item in enumerate(requests) if isinstance(item, Transaction)}
    indexes = list(transactions)
    groups = [[indexes[i] for i in group] for group in group_transactions([*transactions.values()])]
    read_indexes = [index for index in range(len(requests)) if index not in transactions]
    for number, start in enumerate(range(0, len(read_indexes), MAX_GROUP_SIZE)):
        if number == len(groups):
            groups.append([])
        groups[number] += read_indexes[start : start + MAX_GROUP_SIZE]
    return groups


class RequestMerger:
    """Sends a request at once after a quiet interval, and otherwise with the next batch."""

    def __init__(self, store: ConfirmedStore, server_count: int) -> None:
        self._store = store
        self._min_interval = min(
            _MAX_REGULAR_INTERVAL_SECONDS, _INTERVAL_SECONDS_PER_SERVER * server_count
        )
        self._interval = self._min_interval
        self._sent_at = -math.inf
        self._queue: list[tuple[Request, asyncio.Future[Result]]] = []
        self._batches: set[asyncio.Task[None]] = set()

    async def submit(self, request: Request) -> Result:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Result] = loop.create_future()
        if not self._queue:
            delay = self._sent_at + self._interval - time.monotonic()
            loop.call_later(max(0, delay), self._send_queue)
        self._queue.append((request, future))
        return await future

    def _send_queue(self) -> None:
        queued = [item for item in self._queue if not item[1].done()]
        self._queue, self._sent_at = [], time.monotonic()
        for indexes in split_requests([request for request, _ in queued]):
            batch = [queued[index] for index in indexes]
            task = asyncio.create_task(resolve_futures(self._execute_batch, batch))
            self._batches.add(task)
            task.add_done_callback(self._batches.remove)

    async def _execute_batch(self, requests: Sequence[Request]) -> list[Result]:
        started_at = time.monotonic()
        transactions = [item for item in requests if isinstance(item, Transaction)]
        ranges = [item for request in requests if isinstance(request, list) for item in request]
        revisions, snapshot = await self._store.execute_batch(transactions, ranges)
        interval = min(_MAX_INTERVAL_SECONDS, _DURATION_SHARE * (time.monotonic() - started_at))
        self._interval = max(self._min_interval, interval)
        remaining_revisions = iter(revisions)
        return [
            next(remaining_revisions)
            if isinstance(request, Transaction)
            else Snapshot(snapshot.revision, {item: snapshot.results[item] for item in request})
            for request in requests
        ]
