"""Reads etcd's database file, in bbolt's format, which has no checksums for its pages."""

import os
import re
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import starmap
from pathlib import Path

from layerfair.supervisor.raft_log import decode_message, decode_varint

PAGE_HEADER = struct.Struct("<QHHI")  # ID, flags, element count, overflow page count.
_META = struct.Struct("<8xI4xQ16xQQQ")  # Page size, root, page count, transaction ID, checksum.
BRANCH_ELEMENT = struct.Struct("<IIQ")  # Key offset, key size, child page.
LEAF_ELEMENT = struct.Struct("<IIII")  # Flags, key offset, key size, value size.
BUCKET_HEADER = struct.Struct("<Q8x")  # The root page, or 0 if that page follows inline.
BRANCH_FLAG, LEAF_FLAG = 1, 2
PLACEHOLDER_BUCKET = b"layerfair-placeholder"
"""Marks a file that lacks its keys, and every snapshot of it. etcd ignores this bucket."""
_MAX_TREE_DEPTH = 16
_MAX_PAGE_BYTES = 2**27
_VARINT = rb"[\x80-\xff]{0,9}[\x00-\x7f]"
# The fields of a key's revision between the key and the value: created, modified and version.
_COUNTERS_PATTERN = re.compile(rb"\x10%b\x18(%b)\x20%b" % ((_VARINT,) * 3))
_LEASE_PATTERN = re.compile(rb"(\x30%b)?" % _VARINT)
_REVISION_PATTERN = re.compile(rb"(.{8})_.{8}(t?)", re.DOTALL)

Rows = dict[bytes, bytes]
Buckets = dict[bytes, Rows]


class _MalformedError(Exception):
    pass


def compute_fnv1a(content: bytes) -> int:
    digest = 0xCBF29CE484222325
    for byte in content:
        digest = (digest ^ byte) * 0x100000001B3 % 2**64
    return digest


def _list_elements(page: bytes) -> list[tuple[bytes, bytes | int, bool]]:
    """Return each key, its value or child page, and whether the value is a bucket.

    bbolt writes keys and values without gaps, so a wrong count, offset or size shows.
    """
    _, flags, element_count, _ = PAGE_HEADER.unpack_from(page)
    if flags not in (BRANCH_FLAG, LEAF_FLAG):
        raise _MalformedError(f"a page has the flags {flags}")
    elements: list[tuple[bytes, bytes | int, bool]] = []
    data_offset = PAGE_HEADER.size + element_count * LEAF_ELEMENT.size
    for offset in range(PAGE_HEADER.size, data_offset, LEAF_ELEMENT.size):
        child_id, bucket_flag, value_size = 0, 0, 0
        if flags == BRANCH_FLAG:
            key_offset, key_size, child_id = BRANCH_ELEMENT.unpack_from(page, offset)
        else:
            bucket_flag, key_offset, key_size, value_size = LEAF_ELEMENT.unpack_from(page, offset)
        key_end = data_offset + key_size
        if (
            offset + key_offset != data_offset
            or key_end + value_size > len(page)
            or bucket_flag > 1
        ):
            raise _MalformedError(f"the {element_count} elements of a page do not fit together")
        value = child_id if flags == BRANCH_FLAG else page[key_end : key_end + value_size]
        elements.append((page[data_offset:key_end], value, bool(bucket_flag)))
        data_offset = key_end + value_size
    return elements


def _is_revision_valid(key: bytes, message: bytes) -> bool:
    """Check an entry of etcd's bucket `key`: a revision, and a protobuf message of its write."""
    if not (revision := _REVISION_PATTERN.fullmatch(key)) or message[0] != 0x0A:
        return False
    offset = sum(decode_varint(message, 1))
    if revision[2]:  # A deletion.
        return offset == len(message)
    if not (counters := _COUNTERS_PATTERN.match(message, offset)):
        return False
    if message.startswith(b"\x2a", offset := counters.end()):
        offset = sum(decode_varint(message, offset + 1))
    is_complete = offset <= len(message) and _LEASE_PATTERN.fullmatch(message, offset)
    return bool(is_complete) and decode_varint(counters[1], 0)[0] == int.from_bytes(revision[1])


class _BoltFile:
    """Raises _MalformedError, IndexError or struct.error if the file is malformed."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._page_size = self._read_meta(0)[1]
        self._transaction_id, _, root_id, page_count = self._read_latest_meta()
        self.root_id = root_id
        """0 if the file has no valid header, as before etcd has written one."""
        self.is_truncated = os.fstat(descriptor).st_size < page_count * self._page_size
        """bbolt writes its pages before the header that counts them."""
        self.page_id = 0
        """Of the page that was read last."""

    def is_outdated(self) -> bool:
        """Return whether etcd has committed since, after which it may reuse this tree's pages."""
        return self._read_latest_meta()[0] != self._transaction_id

    def _read_latest_meta(self) -> tuple[int, int, int, int]:
        return max(map(self._read_meta, (0, self._page_size)))

    def _read_meta(self, offset: int) -> tuple[int, int, int, int]:
        """Return the transaction ID (-1 if the page is torn), page size, root and page count."""
        content = os.pread(self._descriptor, _META.size, offset + PAGE_HEADER.size)
        fields = _META.unpack(content.ljust(_META.size))
        page_size, root_id, page_count, transaction_id, checksum = fields
        if checksum != compute_fnv1a(content[:-8]):
            return -1, os.sysconf("SC_PAGE_SIZE"), 0, 0
        return transaction_id, page_size, root_id, page_count

    def _read_page(self, page_id: int) -> bytes:
        self.page_id = page_id
        offset = min(page_id * self._page_size, os.fstat(self._descriptor).st_size)
        header = PAGE_HEADER.unpack(os.pread(self._descriptor, PAGE_HEADER.size, offset))
        if header[0] != page_id:
            raise _MalformedError(f"a page has the ID {header[0]}")
        size = min((1 + header[3]) * self._page_size, _MAX_PAGE_BYTES)
        return os.pread(self._descriptor, size, offset)

    def _walk_tree(
        self,
        page: bytes,
        start_key: bytes = b"",
        min_key: bytes = b"",
        key_limit: bytes | None = None,
        depth: int = 0,
    ) -> Iterator[tuple[bytes, bytes, bool]]:
        elements = _list_elements(page)
        if depth > _MAX_TREE_DEPTH or (depth and not elements):
            raise _MalformedError("a branch leads to no key")
        next_keys = [*(key for key, _, _ in elements[1:]), key_limit]
        for (key, value, is_bucket), next_key in zip(elements, next_keys, strict=False):
            if key < min_key or (next_key is not None and key >= next_key):
                raise _MalformedError("the keys are out of order")
            if next_key is not None and next_key <= start_key:
                continue
            if isinstance(value, int):
                child = self._read_page(value)
                yield from self._walk_tree(child, start_key, key, next_key, depth + 1)
            else:
                yield key, value, is_bucket

    def list_buckets(self) -> dict[bytes, bytes]:
        entries = self._walk_tree(self._read_page(self.root_id)) if self.root_id else ()
        return {name: bucket for name, bucket, is_bucket in entries if is_bucket}

    def walk_bucket(
        self, bucket: bytes, start_key: bytes = b""
    ) -> Iterator[tuple[bytes, bytes, bool]]:
        (root_id,) = BUCKET_HEADER.unpack_from(bucket)
        return self._walk_tree(
            self._read_page(root_id) if root_id else bucket[BUCKET_HEADER.size :], start_key
        )


def read_applied_index(path: Path) -> int:
    """Return `consistent_index`, or 0 if it is absent or the file is malformed."""
    try:
        with path.open("rb") as file:
            database = _BoltFile(file.fileno())
            entries = database.walk_bucket(database.list_buckets()[b"meta"])
            return int.from_bytes({key: value for key, value, _ in entries}[b"consistent_index"])
    except (FileNotFoundError, LookupError, struct.error, _MalformedError):
        return 0


def decode_row(revision: bytes, message: bytes) -> tuple[bytes, bytes, int]:
    """Return the key, the value and the revision of a row of the bucket `key`."""
    size, offset = decode_varint(message, 1)
    _, value = decode_message(message[offset + size :])
    return message[offset:][:size], value, int.from_bytes(revision[:8])


def list_live_entries(rows: Iterable[tuple[bytes, bytes]]) -> list[tuple[bytes, bytes, int]]:
    """Return each key's latest value and revision. `rows` are in the order of the file."""
    entries: dict[bytes, tuple[bytes, bytes, int]] = {}
    for revision, message in rows:
        entry = decode_row(revision, message)
        entries[entry[0]] = entry
        if revision[17:]:  # A deletion.
            del entries[entry[0]]
    return list(entries.values())


def read_entries(path: Path) -> list[tuple[bytes, bytes, int]]:
    """Return each key's latest value and revision. Nothing if the file is absent or malformed."""
    try:
        with path.open("rb") as file:
            database = _BoltFile(file.fileno())
            rows = database.walk_bucket(database.list_buckets()[b"key"])
            return list_live_entries((revision, message) for revision, message, _ in rows)
    except (FileNotFoundError, LookupError, struct.error, _MalformedError):
        return []


def read_buckets(path: Path, has_all_rows: bool = True) -> Buckets:
    """Return those of one transaction, or nothing if the file is absent or malformed.

    Without `has_all_rows`, the bucket `key` has only its last row, so a running etcd rarely commits
    during the read.
    """
    start_keys = {} if has_all_rows else {b"key": b"\xff"}
    with suppress(FileNotFoundError), path.open("rb") as file:
        while True:
            database, buckets, is_valid = _BoltFile(file.fileno()), Buckets(), False
            with suppress(LookupError, struct.error, _MalformedError):
                for name, header in database.list_buckets().items():
                    rows = database.walk_bucket(header, start_keys.get(name, b""))
                    buckets[name] = {key: value for key, value, _ in rows}
                is_complete = b"meta" in buckets and PLACEHOLDER_BUCKET not in buckets
                is_valid = is_complete and all(starmap(_is_revision_valid, buckets[b"key"].items()))
            if not database.is_outdated():
                return buckets if is_valid else {}
    return {}


def _check_buckets(database: _BoltFile, checked_keys: dict[bytes, bytes]) -> None:
    """Resume each bucket at its entry in `checked_keys`, and advance that entry."""
    buckets = database.list_buckets()
    if (b"key" in buckets) != (b"meta" in buckets):  # etcd creates them in one transaction.
        raise _MalformedError("a bucket is missing")
    if PLACEHOLDER_BUCKET in buckets:
        raise _MalformedError("its keys were discarded")
    for name, bucket in buckets.items():
        for key, value, is_bucket in database.walk_bucket(bucket, checked_keys.get(name, b"")):
            if name == b"key" and (is_bucket or not _is_revision_valid(key, value)):
                raise _MalformedError(f"the entry {key.hex()} is invalid")
            checked_keys[name] = key


def is_database_truncated(path: Path) -> bool:
    """Return whether the file is shorter than its header states. This reads only the header."""
    with path.open("rb") as file:
        return _BoltFile(file.fileno()).is_truncated


def find_structural_damage(path: Path) -> str | None:
    """Describe damage that hides or changes keys, or prevents snapshots, and fails no checksum.

    A running etcd reuses pages, so an error counts only if it has committed nothing since the
    root was read. Otherwise the walk resumes from the new root, which takes only a few pages.
    """
    checked_keys: dict[bytes, bytes] = {}
    try:
        with path.open("rb") as file:
            while True:
                database = _BoltFile(file.fileno())
                try:
                    _check_buckets(database, checked_keys)
                    break
                except (IndexError, struct.error, _MalformedError) as error:
                    if not database.is_outdated():
                        return f"the etcd database is malformed at page {database.page_id}: {error}"
    except FileNotFoundError:  # etcd builds it from its log, or reports that it cannot.
        return None
    if database.is_truncated:  # A leader sends the free pages too, and fails at the end.
        return "the etcd database is malformed: the file is shorter than its page count"
    return None
