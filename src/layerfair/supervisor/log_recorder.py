"""Records outside the disk how far the local Raft log reaches, before a server relies on it.

Without that, a disk that was reverted to just before a write equals the disk of a server that never
received the write, and may vote.
"""

from collections.abc import Sequence

from layerfair.metadata.batching import Batcher
from layerfair.metadata.etcd import READ_TIMEOUT_SECONDS, EtcdStore
from layerfair.metadata.gateway import Json
from layerfair.supervisor.disk_proof import PositionCopies

_MAX_BATCH_SIZE = 1024


class LogRecorder:
    """Covers one run of etcd. It reads no value from the database, which may be unverified."""

    def __init__(self, store: EtcdStore, copies: PositionCopies) -> None:
        self._store = store
        self._copies = copies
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
        if max(revisions) > self._recorded_revision:
            status = await self._read_status()
            if int(status["header"]["revision"]) < max(revisions):
                await self._store.read()  # The member has then applied every committed entry.
                status = await self._read_status()
            # The status can count unsynced entries. etcd syncs them before it applies this read.
            await self._store.read()
            self._copies.save_log_index(int(status["raftIndex"]), int(status.get("raftTerm", 0)))
            self._recorded_revision = int(status["header"]["revision"])
        return [None] * len(revisions)
