"""Reads etcd's write-ahead log and snapshot files, which etcd verifies only when it starts.

etcd takes a damaged or missing end of the log for a torn write, and silently drops it.
"""

import asyncio
import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

import google_crc32c

from layerfair._support.files import create_directory, delete_file, stage_file, sync_descriptor

_FRAME_HEADER_BYTES = 8
_SEGMENT_BYTES = 64_000_000
METADATA_RECORD, ENTRY_RECORD, STATE_RECORD, _CHECKSUM_RECORD, SNAPSHOT_RECORD = 1, 2, 3, 4, 5
_INDEX_FIELD_BY_RECORD = {ENTRY_RECORD: 3, SNAPSHOT_RECORD: 1}
_TERM_FIELD, _COMMIT_FIELD = 2, 3
_RECORDS_PER_YIELD = 1000
_PAGE_BYTES = 4096
_MAX_RECORD_BYTES = 2**26
_MAX_TAIL_RECORD_COUNT = 2000  # For one call, since parsing holds the GIL.


class LogEnd(NamedTuple):
    last_index: int
    """Of the last entry or snapshot before the first invalid record."""
    content: bytes
    """The last segment that was read."""
    offset: int
    """In `content`, after the last valid record."""
    last_term: int = 0

    def is_damaged(self) -> bool:
        """Return whether the remainder has bytes that no killed process could have left.

        A write that a kill interrupts ends at a page boundary inside one record.
        """
        used_size = len(self.content.rstrip(b"\0"))
        if used_size <= self.offset:
            return False
        start = self.offset + _FRAME_HEADER_BYTES
        size = int.from_bytes(self.content[self.offset : start - 1], "little")
        if used_size + -used_size % _PAGE_BYTES >= start + size or size > _MAX_RECORD_BYTES:
            return True
        try:  # A damaged size disagrees with the record's own.
            integers, _ = decode_message(self.content[start : start + size].ljust(size, b"\0"))
        except IndexError:
            return True
        return set(integers) != {1, 2}


def decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while (byte := message[offset]) & 0x80 and shift < 64:
        value |= (byte & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | byte << shift, offset + 1


def decode_message(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return a protobuf message's integers by field number, and its last field of bytes.

    Raises IndexError if the message is malformed.
    """
    integers, data, offset = {}, b"", 0
    while offset < len(message):
        tag = message[offset]
        value, offset = decode_varint(message, offset + 1)
        if tag & 7 == 0:
            integers[tag >> 3] = value
        elif tag & 7 == 2 and offset + value <= len(message):
            data, offset = message[offset : offset + value], offset + value
        else:
            raise IndexError(f"invalid field at offset {offset}")
    return integers, data


def _decode_frame_header(header: bytes) -> tuple[int, int]:
    """Return the record's size, without and with its padding. Both are 0 in unused space."""
    value = int.from_bytes(header, "little")
    size = value & (2**56 - 1)
    return size, size + (value >> 56 & 7 if value >> 63 else 0)


class LogTerms(NamedTuple):
    """The terms of the committed entries that a log holds."""

    starts: tuple[tuple[int, int], ...] = ()
    """The index and term of the first entry, and of each entry that begins a term."""
    commit_index: int = 0

    def get_term(self, index: int) -> int | None:
        terms = [term for start, term in self.starts if start <= index <= self.commit_index]
        return terms[-1] if terms else None

    def contradicts(self, other: "LogTerms", max_index: int) -> bool:
        """Return whether the logs have committed different entries, at `max_index` or before."""
        index = min(self.commit_index, other.commit_index, max_index)
        own_term, other_term = self.get_term(index), other.get_term(index)
        return bool(own_term and other_term) and own_term != other_term


class LogReader:
    """Follows the running CRC-32C through consecutive segments."""

    def __init__(self) -> None:
        self._checksum: int | None = None
        self.last_records: dict[int, bytes] = {}
        self.offset = 0
        """In the current segment, after the last valid record."""

    def get_last_index(self) -> int:
        return max(
            decode_message(self.last_records.get(record_type, b""))[0].get(field, 0)
            for record_type, field in _INDEX_FIELD_BY_RECORD.items()
        )

    def get_last_term(self) -> int:
        return max(
            decode_message(self.last_records.get(record_type, b""))[0].get(_TERM_FIELD, 0)
            for record_type in _INDEX_FIELD_BY_RECORD
        )

    def get_last_entry(self) -> tuple[int, int]:
        """Return the term and the index of the last entry record."""
        fields, _ = decode_message(self.last_records.get(ENTRY_RECORD, b""))
        return fields.get(_TERM_FIELD, 0), fields.get(_INDEX_FIELD_BY_RECORD[ENTRY_RECORD], 0)

    def has_only_header(self) -> bool:
        """A new log's header ends with a snapshot at index 0. A vote would add a state record."""
        has_header = SNAPSHOT_RECORD in self.last_records
        return has_header and STATE_RECORD not in self.last_records and not self.get_last_index()

    async def read_segment(self, content: bytes) -> bool:
        """Return False at the first invalid record."""
        self.offset = offset = record_count = 0
        while offset + _FRAME_HEADER_BYTES <= len(content):
            header = content[offset : offset + _FRAME_HEADER_BYTES]
            if not any(header):  # The preallocated remainder.
                break
            size, padded_size = _decode_frame_header(header)
            offset += _FRAME_HEADER_BYTES
            end_offset = offset + padded_size
            if end_offset > len(content) or not self.read_record(content[offset : offset + size]):
                return False
            self.offset = offset = end_offset
            record_count += 1
            if record_count % _RECORDS_PER_YIELD == 0:
                await asyncio.sleep(0)
        return record_count > 0

    def read_record(self, record: bytes) -> bool:
        """Return False, and keep the state, if the record is invalid."""
        try:
            integers, data = decode_message(record)
        except IndexError:
            return False
        record_type, checksum = integers.get(1, 0), integers.get(2, 0)
        previous = self._checksum
        if record_type == _CHECKSUM_RECORD and previous is None:
            previous = checksum  # Of the earlier segments, which etcd may have deleted.
        expected = google_crc32c.extend(previous or 0, data)
        if checksum != expected or not 1 <= record_type <= SNAPSHOT_RECORD:
            return False
        self._checksum = checksum
        self.apply_record(record_type, data)
        return True

    def apply_record(self, record_type: int, data: bytes) -> None:
        self.last_records[record_type] = data


class _TermReader(LogReader):
    def __init__(self) -> None:
        super().__init__()
        self._starts: list[tuple[int, int]] = []
        self._last_index = 0

    def get_terms(self) -> LogTerms:
        state, _ = decode_message(self.last_records.get(STATE_RECORD, b""))
        return LogTerms(tuple(self._starts), min(state.get(_COMMIT_FIELD, 0), self._last_index))

    def read_record(self, record: bytes) -> bool:
        previous_entry = self.last_records.get(ENTRY_RECORD)
        is_valid = super().read_record(record)
        if self.last_records.get(ENTRY_RECORD) is not previous_entry:
            term, index = self.get_last_entry()
            # A snapshot leaves a gap, and a new leader can overwrite the last entries.
            has_gap = index > self._last_index + 1
            self._starts = [start for start in self._starts if start[0] < index and not has_gap]
            if not self._starts or self._starts[-1][1] != term:
                self._starts.append((index, term))
            self._last_index = index
        return is_valid


def list_segments(etcd_directory: Path) -> list[Path]:
    return sorted(etcd_directory.glob("member/wal/*.wal"))


class LogTail:
    """Follows the last segment during one run of etcd, which only appends to it."""

    def __init__(self, etcd_directory: Path) -> None:
        self._etcd_directory = etcd_directory
        self._path: Path | None = None
        self._reader = LogReader()

    def sync_entry(self, term: int, index: int) -> bool:
        """Return whether the log ends in `term`, at `index` or later, and make it durable if so.

        It then equals the log of that term's leader, which has every earlier committed entry.
        Only one thread may call this at a time.
        """
        with suppress(IndexError, OSError):
            if (path := list_segments(self._etcd_directory)[-1]) != self._path:
                self._path, self._reader = path, LogReader()
            with path.open("rb") as file:
                is_at_end = self._read_new_records(file)
                last_term, last_index = self._reader.get_last_entry()
                if is_at_end and last_term == term and last_index >= index:
                    sync_descriptor(file.fileno())
                    return True
        return False

    def _read_new_records(self, file: BinaryIO) -> bool:
        """Return False if records remain, which may overwrite the entries that were read."""
        file.seek(self._reader.offset)
        for _ in range(_MAX_TAIL_RECORD_COUNT):
            size, padded_size = _decode_frame_header(file.read(_FRAME_HEADER_BYTES))
            if size == 0:
                return True
            record = file.read(min(padded_size, _MAX_RECORD_BYTES))
            if len(record) < padded_size or not self._reader.read_record(record[:size]):
                return False
            self._reader.offset += _FRAME_HEADER_BYTES + padded_size
        return False


def read_log_extent(etcd_directory: Path) -> tuple[str, int]:
    """Return the last segment's name and size, which decrease only when etcd repairs the log."""
    with suppress(IndexError, OSError):
        path = list_segments(etcd_directory)[-1]
        return path.name, path.stat().st_size
    return "", 0


async def read_log_end(etcd_directory: Path, read_file: Callable[[Path], bytes]) -> LogEnd:
    reader, content = LogReader(), b""
    for path in list_segments(etcd_directory):
        if not await reader.read_segment(content := await asyncio.to_thread(read_file, path)):
            break
    return LogEnd(reader.get_last_index(), content, reader.offset, reader.get_last_term())


async def read_log_terms(etcd_directory: Path) -> LogTerms:
    reader = _TermReader()
    for path in list_segments(etcd_directory):
        if not await reader.read_segment(await asyncio.to_thread(path.read_bytes)):
            break
    return reader.get_terms()


def _encode_varint(value: int) -> bytes:
    groups = [value >> shift & 0x7F for shift in range(0, max(1, value.bit_length()), 7)]
    return bytes([*(group | 0x80 for group in groups[:-1]), groups[-1]])


def encode_integers(*values: int) -> bytes:
    """Return a protobuf message with `values` in the fields 1, 2 and so on."""
    return b"".join(bytes([n << 3]) + _encode_varint(value) for n, value in enumerate(values, 1))


def encode_segment(records: Iterable[tuple[int, bytes]]) -> bytes:
    """Return a log's first segment. Each of `records` is a type and its data."""
    frames, checksum = list[bytes](), 0
    for record_type, data in ((_CHECKSUM_RECORD, b""), *records):
        checksum = google_crc32c.extend(checksum, data)
        record = encode_integers(record_type, checksum)
        record += bytes([3 << 3 | 2]) + _encode_varint(len(data)) + data if data else b""
        padding_size = -len(record) % _FRAME_HEADER_BYTES
        header = len(record) | ((0x80 | padding_size) << 56 if padding_size else 0)
        frames += header.to_bytes(_FRAME_HEADER_BYTES, "little"), record, bytes(padding_size)
    return b"".join(frames)


def write_segment(directory: Path, sequence: int, content: bytes) -> None:
    create_directory(directory)
    with stage_file(directory / f"{sequence:016x}-{0:016x}.wal") as path:
        path.touch(0o600)
        with path.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, _SEGMENT_BYTES)
            file.write(content)


def create_empty_log(etcd_directory: Path, member_id: int, cluster_id: int) -> None:
    """Write the log with which a joining etcd begins, once it has asked its peers for its ID.

    etcd then asks nobody, and waits for the leader. Otherwise it would resolve the name of every
    member, and take its ID from the first peer that answers, which may lag and know the old one.
    """
    records = [
        (METADATA_RECORD, encode_integers(member_id, cluster_id)),
        (SNAPSHOT_RECORD, encode_integers(0, 0)),
    ]
    write_segment(etcd_directory / "member/wal", 0, encode_segment(records))


async def delete_unused_log(etcd_directory: Path) -> None:
    """Delete a log that etcd has created, if it was killed before it stored the member list.

    etcd would resume from that log without any peer, and never start an election.
    """
    if len(paths := list_segments(etcd_directory)) == 1:
        reader, content = LogReader(), await asyncio.to_thread(paths[0].read_bytes)
        is_unused = await reader.read_segment(content) and reader.has_only_header()
        if is_unused and content.count(0, reader.offset) == len(content) - reader.offset:
            await asyncio.to_thread(delete_file, paths[0])


def is_snapshot_intact(content: bytes) -> bool:
    """Verify the content of a `.snap` file."""
    try:
        integers, data = decode_message(content)
    except IndexError:
        return False
    return bool(data) and integers.get(1) == google_crc32c.value(data)
