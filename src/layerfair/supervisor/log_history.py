"""Reads all entries of a write-ahead log, so that those of several members can be joined.

Two Raft logs that have an entry of the same term and index are equal up to that entry. So any
member can supply the predecessors of an entry, whichever of its own entries are committed.
"""

import asyncio
from dataclasses import dataclass, field
from pathlib import Path

from layerfair.supervisor.raft_log import (
    ENTRY_RECORD,
    SNAPSHOT_RECORD,
    STATE_RECORD,
    LogReader,
    decode_message,
    encode_integers,
    list_segments,
)

EntryId = tuple[int, int]
"""The term and the index."""


def get_entry_id(entry: bytes) -> EntryId:
    fields, _ = decode_message(entry)
    return fields.get(2, 0), fields.get(3, 0)


def get_snapshot_id(snapshot: bytes) -> EntryId:
    fields, _ = decode_message(snapshot)
    return fields.get(2, 0), fields.get(1, 0)


@dataclass
class EntryRun:
    """Consecutive entries. A received snapshot ends a run, and is the base of the next."""

    base_id: EntryId
    entries: list[bytes] = field(default_factory=list)

    @property
    def last_index(self) -> int:
        return self.base_id[1] + len(self.entries)

    def get_id(self, index: int) -> EntryId | None:
        if not self.base_id[1] <= index <= self.last_index:
            return None
        offset = index - self.base_id[1]
        return get_entry_id(self.entries[offset - 1]) if offset else self.base_id

    def list_records(self) -> list[tuple[int, bytes]]:
        base = SNAPSHOT_RECORD, encode_integers(*reversed(self.base_id))
        return [base, *((ENTRY_RECORD, entry) for entry in self.entries)]


class LogHistory(LogReader):
    def __init__(self) -> None:
        super().__init__()
        self.runs: list[EntryRun] = []
        self.snapshots: list[bytes] = []
        """The records of the member's own snapshots, and of those that it has received."""

    def get_last_id(self) -> EntryId | None:
        """Return None if etcd would ignore the last snapshot, as after a crash that followed it."""
        commit_index = decode_message(self.last_records.get(STATE_RECORD, b""))[0].get(3, 0)
        run = self.runs[-1] if self.runs else None
        return run.get_id(run.last_index) if run and run.get_id(commit_index) else None

    def find_entries(self, base_index: int, last_id: EntryId) -> EntryRun:
        """Return the longest run that ends with `last_id`, and begins after `base_index`."""
        for run in self.runs:
            first_id = run.get_id(max(base_index, run.base_id[1]))
            if first_id and run.get_id(last_id[1]) == last_id:
                start, stop = (index - run.base_id[1] for _, index in (first_id, last_id))
                return EntryRun(first_id, run.entries[start:stop])
        return EntryRun(last_id)

    def list_entries_after(self, index: int) -> list[bytes]:
        """Return the entries between `index` and the next snapshot that the member has received."""
        run = next((run for run in reversed(self.runs) if run.get_id(index)), None)
        return run.entries[index - run.base_id[1] :] if run else []

    def apply_record(self, record_type: int, data: bytes) -> None:
        super().apply_record(record_type, data)
        if record_type == SNAPSHOT_RECORD:
            self.snapshots.append(data)
            _, index = snapshot_id = get_snapshot_id(data)
            run = self.runs[-1] if self.runs else None
            if run is None or (index > run.base_id[1] and run.get_id(index) != snapshot_id):
                self.runs.append(EntryRun(snapshot_id))
        elif record_type == ENTRY_RECORD:
            _, index = entry_id = get_entry_id(data)
            while self.runs and self.runs[-1].base_id[1] >= index:  # An ignored snapshot.
                self.runs.pop()
            if self.runs and index <= self.runs[-1].last_index + 1:
                offset = index - self.runs[-1].base_id[1] - 1
                self.runs[-1].entries[offset:] = [data]  # A new leader can overwrite entries.
            else:  # etcd has deleted the earlier segments.
                self.runs.append(EntryRun(entry_id))


async def read_log_history(etcd_directory: Path) -> LogHistory:
    history = LogHistory()
    for path in list_segments(etcd_directory):
        if not await history.read_segment(await asyncio.to_thread(path.read_bytes)):
            break
    return history
