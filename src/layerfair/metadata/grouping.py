"""Let the concurrent transactions of a process share Raft entries.

etcd evaluates all comparisons of an entry before its first write. A group is therefore equivalent
to its transactions in sequence only if none writes a key that another compares or writes.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field

from layerfair.metadata.batching import resolve_futures
from layerfair.metadata.store import Transaction

MAX_GROUP_SIZE = 64
_MAX_GROUPED_OPERATIONS = 32
_MAX_GROUPED_BYTES = 16 * 1024
# A request that a change of leader has lost must not delay the next one for long.
_MAX_QUEUE_SECONDS = 0.02


@dataclass
class _Group:
    indexes: list[int] = field(default_factory=list)
    written_keys: set[str] = field(default_factory=set)
    used_keys: set[str] = field(default_factory=set)


def can_be_grouped(transaction: Transaction) -> bool:
    # At its quota, etcd accepts a deletion only in an entry without a put.
    return (
        bool(transaction.puts)
        and not transaction.delete_prefixes
        and transaction.count_operations() <= _MAX_GROUPED_OPERATIONS
        and transaction.count_bytes() <= _MAX_GROUPED_BYTES
    )


def group_transactions(transactions: Sequence[Transaction]) -> list[list[int]]:
    """Partition the indexes of `transactions` into groups of independent ones."""
    groups: list[list[int]] = []
    group = _Group()
    for index, transaction in enumerate(transactions):
        if not can_be_grouped(transaction):
            groups.append([index])
            continue
        written_keys = {*transaction.puts, *transaction.deletes}
        used_keys = written_keys.union(transaction.expected_revisions)
        if (
            len(group.indexes) == MAX_GROUP_SIZE
            or written_keys & group.used_keys
            or used_keys & group.written_keys
        ):
            group = _Group()
        if not group.indexes:
            groups.append(group.indexes)
        group.indexes.append(index)
        group.written_keys |= written_keys
        group.used_keys |= used_keys
    return groups


_Queued = tuple[Transaction, asyncio.Future[int | None]]


class CommitQueue:
    """Transactions that arrive during a request are sent in groups once it ends."""

    def __init__(
        self, commit_group: Callable[[Sequence[Transaction]], Awaitable[list[int | None]]]
    ) -> None:
        self._commit_group = commit_group
        self._queue: list[_Queued] = []
        self._requests: set[asyncio.Task[None]] = set()
        self._timer: asyncio.Handle | None = None

    async def submit(self, transaction: Transaction) -> int | None:
        loop = asyncio.get_running_loop()
        future: asyncio.Future[int | None] = loop.create_future()
        self._queue.append((transaction, future))
        if self._timer is None:
            delay = _MAX_QUEUE_SECONDS if self._requests else 0
            self._timer = loop.call_later(delay, self._send_queue)
        return await future

    def _send_queue(self) -> None:
        if self._timer:
            self._timer.cancel()
        queued = [item for item in self._queue if not item[1].done()]
        self._queue, self._timer = [], None
        for indexes in group_transactions([transaction for transaction, _ in queued]):
            group = [queued[index] for index in indexes]
            request = asyncio.create_task(resolve_futures(self._commit_group, group))
            self._requests.add(request)
            request.add_done_callback(self._finish_request)

    def _finish_request(self, request: asyncio.Task[None]) -> None:
        self._requests.remove(request)
        if not self._requests:
            self._send_queue()
