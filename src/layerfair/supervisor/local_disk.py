"""The running supervisor's view of its record, and the order in which that is written."""

import asyncio
import logging
from contextlib import suppress
from pathlib import Path

from layerfair.config import ServerConfig
from layerfair.supervisor.disk import DiskRecord, discard_disk, load_record, save_record
from layerfair.supervisor.disk_proof import PositionCopies
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.raft_log import LogEnd, read_log_end

logger = logging.getLogger(__name__)


class LocalDisk:
    def __init__(self, config: ServerConfig) -> None:
        self._config = config
        self.copies = PositionCopies(config)
        self.record = load_record(config)
        self.is_proven: bool | None = None
        """Whether the disk is known to be the one that this server wrote last, once checked."""
        self.is_confirmed = False
        """The proof is that of an operator or of witnesses. See `DiskState`."""
        self.is_withdrawn = False
        """See `PeerReport`."""
        self.has_started = False
        """The latest check has ended, and let etcd start."""
        self.last_entry = (0, 0)
        """The term and index at which the Raft log ended in the latest check."""
        self.is_log_unread = False
        """etcd has run since. Peers can no longer ask it for the entries that it has received."""
        self.database_damage: str | None = None
        """Kept until the files are discarded, since etcd may rewrite the damaged page."""
        self.is_start_announced = False
        """See `PeerReport`, also for `marked_peer_names`."""
        self.marked_peer_names: tuple[str, ...] = ()
        self._write_lock = asyncio.Lock()

    def reload_record(self) -> None:
        """A fault is kept, since it may not be stored."""
        self.has_started = False
        if self.record is None or self.record.fault is None:
            self.record, self.is_proven = load_record(self._config), None

    async def save_record(self, record: DiskRecord) -> None:
        """Write `record`, and then the copies of its position. A fault that is set is kept."""

        def write_files(content: DiskRecord) -> None:
            save_record(self._config, content)
            if content.fault is None:
                self.copies.save_position(content.position)

        async with self._write_lock:
            write = asyncio.create_task(asyncio.to_thread(write_files, self._add_fault(record)))
            try:
                await asyncio.shield(write)
            except asyncio.CancelledError:
                await asyncio.wait([write])  # A late write could resurrect a discarded record.
                raise
            self.record = self._add_fault(record)
            if self.record.fault is None:  # Such a record follows a quorum.
                self.is_proven, self.is_withdrawn = True, False

    def _add_fault(self, record: DiskRecord) -> DiskRecord:
        return record.model_copy(update={"fault": self.record and self.record.fault})

    def set_fault(self, fault: str | None) -> None:
        """Stop the member from voting until the process restarts, and finds `fault` again."""
        if fault and self.record and self.record.fault is None:
            logger.error("this server's etcd member must not vote, because %s", fault)
            self.record = self.record.model_copy(update={"fault": fault})

    async def save_fault(self, fault: str | None) -> None:
        """Like `set_fault`, but for good, since the source of the evidence may stop."""
        self.set_fault(fault)
        if fault and self.record:
            with suppress(OSError):
                await self.save_record(self.record)

    async def read_log_end(self) -> LogEnd:
        log_end = await read_log_end(get_etcd_directory(self._config), Path.read_bytes)
        self.last_entry, self.is_log_unread = (log_end.last_term, log_end.last_index), False
        return log_end

    def get_last_entry(self) -> tuple[int, int]:
        """Return `last_entry`, or a later entry that was recorded since."""
        return max(self.last_entry, self.copies.get_recorded_entry())

    def get_fault(self) -> str | None:
        return self.record.fault if self.record else "the disk holds no usable etcd member"

    def discard_files(self) -> None:
        self.record = self.database_damage = None
        self.copies = PositionCopies(self._config)  # Without the discarded log's index.
        discard_disk(self._config)
