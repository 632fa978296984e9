"""The store of a cluster's server, which returns only what other etcd members confirm.

Raft replicates requests, not results. Each member reads and compares keys in its own database,
where no checksum covers a revision or the absence of a key. With one damaged page, a transaction
can therefore succeed or fail on that member alone.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import Protocol

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.quorum import get_majority_count
from layerfair.errors import UnavailableError
from layerfair.metadata.condition import MetadataCondition
from layerfair.metadata.etcd import MAX_MERGED_RANGES, AppliedStateReader, EtcdStore, is_small_read
from layerfair.metadata.gateway import EtcdGateway, FutureRevisionError
from layerfair.metadata.grouping import can_be_grouped
from layerfair.metadata.hedging import HedgedRequests, discard_task
from layerfair.metadata.store import (
    Entry,
    Range,
    RangeResult,
    Snapshot,
    Transaction,
    normalize_ranges,
)

MIN_HEDGE_DELAY_SECONDS = 0.05
_SLOW_REQUEST_SECONDS = 0.5


class RevisionRecorder(Protocol):
    async def record_revision(self, revision: int) -> None:
        """Return once no reverted disk can undo `revision` unnoticed, or raise UnavailableError."""

    def prefer_peers(self, peer_indexes: list[int]) -> None:
        """Ask the peers in this order, since those that confirm a result record it anyway."""

    async def record_on_server(self, server_index: int, revision: int) -> None:
        """Raise UnavailableError if that server's database is an unverified copy of another."""

    async def close(self) -> None: ...


class Forwarder(Protocol):
    """Has another process, of any server, run a request through `execute_batch`."""

    failure: str | None

    async def read(self, ranges: list[Range]) -> Snapshot: ...

    async def commit(self, transaction: Transaction) -> int | None: ...


class ConfirmedStore(EtcdStore):
    """Each result of `read` and `commit` is equal on a majority of members.

    The peers are read without a Raft entry. They must have reached the local revision, which
    exposes a member that has lost a write. One that has missed a write is exposed too, since the
    majority that confirmed the write includes one of them. A peer counts only once its supervisor
    has recorded the revision, since a Raft snapshot gives it the damage of its source.

    `get_peer_store` returns the store of another server's member by that server's index.
    """

    def __init__(
        self,
        gateway: EtcdGateway,
        condition: MetadataCondition,
        peer_indexes: list[int],
        get_peer_store: Callable[[int], AppliedStateReader],
        recorder: RevisionRecorder,
    ) -> None:
        super().__init__(gateway)
        self.forwarder: Forwarder | None = None
        self._condition = condition
        self._get_peer_store = get_peer_store
        self._recorder = recorder
        self._peer_stores: set[EtcdStore] = set()
        self._required_count = get_majority_count(1 + len(peer_indexes)) - 1
        self._peer_requests = HedgedRequests(peer_indexes, self._required_count)

    async def read(self, *ranges: Range | str) -> Snapshot:
        requested = normalize_ranges(ranges)
        if any(item.known_count is not None for item in requested):
            return await self._read_with_known_counts(requested)
        with self._count_if_slow():
            forwarder = self._get_usable_forwarder()
            if forwarder and is_small_read(requested, MAX_MERGED_RANGES):
                with suppress(UnavailableError):
                    return await forwarder.read(requested)
            read_local = super().read(*requested)
            return await self._confirm_snapshot(requested, read_local, time.monotonic())

    async def commit(self, transaction: Transaction) -> int | None:
        """A transaction is atomic, so members that agree on its puts had the same outcome.

        Without a put, the compared keys show the outcome.
        """
        with self._count_if_slow():
            if (forwarder := self._get_usable_forwarder()) and can_be_grouped(transaction):
                transaction.validate()
                return await forwarder.commit(transaction)
            start_time = time.monotonic()
            revision = await super().commit(transaction)
            ranges = normalize_ranges(transaction.puts or transaction.expected_revisions)
            # A peer that has not yet applied the transaction would confirm that it had no effect.
            needs_barrier = revision is None or not transaction.puts
            outcome = self._read_outcome(transaction, ranges, revision)
            await self._confirm_snapshot(ranges, outcome, start_time, needs_barrier)
            return revision

    async def execute_batch(
        self, transactions: Sequence[Transaction], read_ranges: Sequence[Range]
    ) -> tuple[list[int | None], Snapshot]:
        """Commit one group of `group_transactions` and then read, with one confirmation for all.

        `read_ranges` are those of small reads. The snapshot also has the keys of all puts, which
        show each transaction's outcome as in `commit`.
        """
        ranges = normalize_ranges([*read_ranges, *(key for t in transactions for key in t.puts)])
        start_time = time.monotonic()
        revisions: list[int | None] = []
        read_local: Awaitable[Snapshot]
        with self._count_if_slow():
            if transactions:
                revisions, snapshot = await self._commit_and_read(transactions, ranges)
                read_local = asyncio.sleep(0, snapshot)
            else:
                read_local = self.read_merged(*ranges)
            return revisions, await self._confirm_snapshot(
                ranges, read_local, start_time, needs_barrier=None in revisions, is_merged=True
            )

    async def close(self) -> None:
        self._peer_requests.close()
        await asyncio.gather(
            super().close(), self._recorder.close(), *(store.close() for store in self._peer_stores)
        )

    async def _read_with_known_counts(self, ranges: list[Range]) -> Snapshot:
        """etcd loads every value of a range to find the new ones, but counts keys in its index."""
        count_ranges = {
            item: Range(item.key, item.is_prefix, count_only=True)
            for item in ranges
            if item.known_count is not None
        }
        snapshot = await self.read(*(count_ranges.get(item, item) for item in ranges))
        results = {item: snapshot.results[count_ranges.get(item, item)] for item in ranges}
        for item in count_ranges:
            added_count = snapshot.count(item.key) - (item.known_count or 0)
            with self._count_if_slow():
                results[item] = await self._read_added_entries(item, added_count, snapshot.revision)
        return Snapshot(snapshot.revision, results)

    async def _read_added_entries(
        self, key_range: Range, added_count: int, revision: int
    ) -> RangeResult:
        """`added_count` is confirmed at `revision`, so the peers need to confirm no absent key."""
        if not added_count:
            return []
        start_time = time.monotonic()
        local = await self.read_committed_revision(revision, [key_range])
        entries = local.results[key_range]
        if isinstance(entries, list) and len(entries) == added_count <= MAX_MERGED_RANGES:
            keys_only = key_range.keys_only
            local = Snapshot(revision, {Range(e.key, keys_only=keys_only): [e] for e in entries})
        ranges = list(local.results)
        await self._confirm_snapshot(
            ranges,
            asyncio.sleep(0, local),
            start_time,
            is_merged=is_small_read(ranges, MAX_MERGED_RANGES),
        )
        return entries

    def _get_usable_forwarder(self) -> Forwarder | None:
        """A server whose own member may not be used answers no request."""
        forwarder = self.forwarder
        return (
            None if self._condition.is_blocked or not forwarder or forwarder.failure else forwarder
        )

    @contextmanager
    def _count_if_slow(self) -> Iterator[None]:
        """The control process then probes the metadata, which it otherwise does only rarely."""

        def count_request() -> None:
            self._condition.slow_request_count += 1

        timer = asyncio.get_running_loop().call_later(_SLOW_REQUEST_SECONDS, count_request)
        try:
            yield
        except UnavailableError:
            count_request()
            raise
        finally:
            timer.cancel()

    async def _read_outcome(
        self, transaction: Transaction, ranges: list[Range], revision: int | None
    ) -> Snapshot:
        if revision is None or not transaction.puts:
            return await super().read(*ranges)
        entries = (Entry(key, value, revision) for key, value in transaction.puts.items())
        return Snapshot(revision, {Range(entry.key): [entry] for entry in entries})

    async def _confirm_snapshot(
        self,
        ranges: list[Range],
        read_local: Awaitable[Snapshot],
        start_time: float,
        needs_barrier: bool = False,
        is_merged: bool = False,
    ) -> Snapshot:
        """Return the result of `read_local` once enough peers have confirmed and recorded it."""
        local_task, has_mismatch = asyncio.ensure_future(read_local), False
        equal_indexes, is_confirmed = [], False

        async def confirm_on_peer(server_index: int) -> None:
            nonlocal has_mismatch
            self._peer_stores.add(peer := self._get_peer_store(server_index))
            if needs_barrier:
                await peer.apply_committed_entries()
            read_remote = partial(peer.read_merged if is_merged else peer.read, *ranges)
            remote = await read_remote()
            if is_confirmed:  # This is a surplus request.
                return
            local = await asyncio.shield(local_task)
            task = asyncio.create_task(
                self._recorder.record_on_server(server_index, local.revision)
            )
            try:
                if not await self._is_same_history(local, peer, remote, read_remote):
                    has_mismatch = True
                    raise UnavailableError(f"etcd at {peer.gateway.url} has other entries")
                equal_indexes.append(server_index)
                await task
            finally:
                discard_task(task)

        async def wait_for_hedge_delay() -> None:
            await asyncio.shield(local_task)
            await asyncio.sleep(max(MIN_HEDGE_DELAY_SECONDS, time.monotonic() - start_time))

        async def record_revision() -> None:
            await self._recorder.record_revision((await asyncio.shield(local_task)).revision)

        record_task = asyncio.create_task(record_revision())
        try:
            await self._peer_requests.wait_for_replies(confirm_on_peer, wait_for_hedge_delay)
            self._recorder.prefer_peers(self._peer_requests.server_indexes)
            await record_task
            is_confirmed = True
        except UnavailableError as error:
            self._condition.is_comparison_due |= has_mismatch
            await local_task  # Its own error is more specific.
            raise UnavailableError(
                f"too few servers have confirmed this server's metadata: {error}"
            ) from error
        finally:
            # The caller's timeout can cancel this before a request to a blocked port fails.
            if local_task.done() and not local_task.cancelled():
                is_compared = len(equal_indexes) >= self._required_count
                port_name = "supervisor_port" if is_compared else "etcd_client_port"
                is_peer_failure = not (is_confirmed or local_task.exception())
                self._condition.failing_port_name = port_name if is_peer_failure else ""
            discard_task(record_task)
            discard_task(local_task)
        return local_task.result()

    async def _is_same_history(
        self,
        local: Snapshot,
        peer: AppliedStateReader,
        remote: Snapshot,
        read_remote: Callable[[], Awaitable[Snapshot]],
    ) -> bool:
        """Return whether the snapshots are equal, or a write between them explains the difference.

        Both revisions are compared, since a member that has missed a write agrees on the earlier.
        """
        try:
            if remote.revision < local.revision:
                remote = await peer.read_at_least(local.revision, read_remote)
            if remote.results == local.results or remote.revision == local.revision:
                return remote.results == local.results
            ranges = list(local.results)
            at_local_revision, at_remote_revision = await gather_or_cancel(
                [
                    peer.read_committed_revision(local.revision, ranges),
                    self.read_committed_revision(remote.revision, ranges),
                ]
            )
        except FutureRevisionError:
            return False
        return (
            at_local_revision.results == local.results
            and at_remote_revision.results == remote.results
        )
