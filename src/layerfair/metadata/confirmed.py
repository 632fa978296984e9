"""The store of a cluster's server, which returns only what other etcd members confirm.

Raft replicates requests, not results. Each member reads and compares keys in its own database,
where no checksum covers a revision or the absence of a key. With one damaged page, a transaction
can therefore succeed or fail on that member alone.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Protocol

from layerfair._support.quorum import get_majority_count
from layerfair.errors import UnavailableError
from layerfair.metadata.condition import MetadataCondition
from layerfair.metadata.etcd import AppliedStateReader, EtcdStore
from layerfair.metadata.gateway import EtcdGateway, FutureRevisionError
from layerfair.metadata.hedging import HedgedRequests, discard_task
from layerfair.metadata.store import Entry, Range, Snapshot, Transaction, normalize_ranges

MIN_HEDGE_DELAY_SECONDS = 0.05


class RevisionRecorder(Protocol):
    async def record_revision(self, revision: int) -> None:
        """Return once no reverted disk can undo `revision` unnoticed, or raise UnavailableError."""

    async def record_on_server(self, server_index: int, revision: int) -> None:
        """Raise UnavailableError if that server's database is an unverified copy of another."""

    async def close(self) -> None: ...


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
        self._condition = condition
        self._get_peer_store = get_peer_store
        self._recorder = recorder
        self._peer_stores: set[EtcdStore] = set()
        self._required_count = get_majority_count(1 + len(peer_indexes)) - 1
        self._peer_requests = HedgedRequests(peer_indexes, self._required_count)

    async def read(self, *ranges: Range | str) -> Snapshot:
        requested = normalize_ranges(ranges)
        return await self._confirm_snapshot(requested, super().read(*requested), time.monotonic())

    async def commit(self, transaction: Transaction) -> int | None:
        """A transaction is atomic, so members that agree on its puts had the same outcome.

        Without a put, the compared keys show the outcome.
        """
        start_time = time.monotonic()
        revision = await super().commit(transaction)
        ranges = normalize_ranges(transaction.puts or transaction.expected_revisions)
        # A peer that has not yet applied the transaction would confirm that it had no effect.
        needs_barrier = revision is None or not transaction.puts
        outcome = self._read_outcome(transaction, ranges, revision)
        await self._confirm_snapshot(ranges, outcome, start_time, needs_barrier)
        return revision

    async def close(self) -> None:
        await asyncio.gather(
            super().close(), self._recorder.close(), *(store.close() for store in self._peer_stores)
        )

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
    ) -> Snapshot:
        """Return the result of `read_local` once enough peers have confirmed and recorded it."""
        local_task, has_mismatch = asyncio.ensure_future(read_local), False
        equal_indexes = []

        async def confirm_on_peer(server_index: int) -> None:
            nonlocal has_mismatch
            self._peer_stores.add(peer := self._get_peer_store(server_index))
            if needs_barrier:
                await peer.apply_committed_entries()
            remote = await peer.read(*ranges)
            local = await asyncio.shield(local_task)
            task = asyncio.create_task(
                self._recorder.record_on_server(server_index, local.revision)
            )
            try:
                if not await self._is_same_history(ranges, local, peer, remote):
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
        is_confirmed = False
        try:
            await self._peer_requests.wait_for_replies(confirm_on_peer, wait_for_hedge_delay)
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
        self, ranges: list[Range], local: Snapshot, peer: AppliedStateReader, remote: Snapshot
    ) -> bool:
        """Return whether the snapshots are equal, or a write between them explains the difference.

        Both revisions are compared, since a member that has missed a write agrees on the earlier.
        """
        try:
            if remote.revision < local.revision:
                remote = await peer.read_at_least(local.revision, ranges)
            if remote.results == local.results or remote.revision == local.revision:
                return remote.results == local.results
            at_local_revision = await peer.read_committed_revision(local.revision, ranges)
            at_remote_revision = await self.read_committed_revision(remote.revision, ranges)
        except FutureRevisionError:
            return False
        return (
            at_local_revision.results == local.results
            and at_remote_revision.results == remote.results
        )
