"""Records outside the disk how far the local Raft log reaches, before a server relies on it.

Without that, a disk that was reverted to just before a write equals the disk of a server that never
received the write, and may vote.
"""

import asyncio
from collections.abc import Sequence
from pathlib import Path

from layerfair.metadata.batching import Batcher
from layerfair.metadata.etcd import READ_TIMEOUT_SECONDS, EtcdStore
from layerfair.metadata.gateway import Json
from layerfair.supervisor.disk_proof import PositionCopies
from layerfair.supervisor.raft_log import LogTail

_MAX_BATCH_SIZE = 1024
# Before each check of whether the member has applied a revision, and has written its entry.
_POLL_DELAYS_SECONDS = (0, 0.005, 0.02, 0.05)


def _get_entry(status: Json) -> tuple[int, int]:
    """Return the term and the index of a committed entry that covers the status's revision."""
    return int(status.get("raftTerm", 0)), int(status["raftIndex"])


def _get_revision(status: Json) -> int:
    return int(status["header"]["revision"])


class LogRecorder:
    """Covers one run of etcd. It reads no value from the database, which may be unverified."""

    def __init__(self, store: EtcdStore, copies: PositionCopies, etcd_directory: Path) -> None:
        self._store = store
        self._copies = copies
        self._log_tail = LogTail(etcd_directory)
        self._recorded_revision = 0
        self._requests = Batcher(self._record_batch, _MAX_BATCH_SIZE)

    async def record_revision(self, revision: int) -> None:
        """Return once the recorded log index covers the committed `revision`."""
        if revision > self._recorded_revision:
            await self._requests.submit(revision)

    def close(self) -> None:
        self._requests.cancel()

    async def _read_status(self) -> Json:
        return await self._store.gateway.call("maintenance/status", {}, READ_TIMEOUT_SECONDS)

    async def _record_batch(self, revisions: Sequence[int]) -> list[None]:
        if (revision := max(revisions)) > self._recorded_revision:
            status = await self._sync_log_tail(revision) or await self._sync_with_entry(revision)
            term, index = _get_entry(status)
            self._copies.save_log_index(index, term)
            self._recorded_revision = _get_revision(status)
        return [None] * len(revisions)

    async def _sync_log_tail(self, revision: int) -> Json | None:
        """Return a status that covers `revision`, and whose entries are durable in the log.

        A status alone can count unsynced entries. The result is None after a snapshot, during an
        election, or if the member lags.
        """
        status = None
        for delay in _POLL_DELAYS_SECONDS:
            await asyncio.sleep(delay)
            if status is None or _get_revision(status) < revision:
                status = await self._read_status()
            if _get_revision(status) >= revision and await asyncio.to_thread(
                self._log_tail.sync_entry, *_get_entry(status)
            ):
                return status
        return None

    async def _sync_with_entry(self, revision: int) -> Json:
        """Like `_sync_log_tail`, but with Raft entries, which every member has to process."""
        status = await self._read_status()
        if _get_revision(status) < revision:
            await self._store.read()  # The member has then applied every committed entry.
            status = await self._read_status()
        await self._store.read()  # etcd syncs the status's entries before it applies this read.
        return status
