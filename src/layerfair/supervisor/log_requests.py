"""Decodes the requests in Raft entries, to find the entry that has written a revision."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from layerfair.supervisor.bolt_file import Rows, decode_row
from layerfair.supervisor.raft_log import decode_message, decode_varint, encode_integers

# Field numbers of etcd's InternalRaftRequest. The first three are consecutive in RequestOp too.
_PUT_FIELD, _DELETE_FIELD, _TRANSACTION_FIELD = 4, 5, 6
_COMPACTION_FIELD, _ALARM_FIELD, _HEADER_FIELD = 7, 10, 100
_OPERATION_FIELD_OFFSET = 2
_BRANCH_FIELDS = (2, 3)  # Of TxnRequest.
_ACTIVATE_ACTION, _DEACTIVATE_ACTION = 1, 2


def _decode_bytes_fields(message: bytes) -> Iterator[tuple[int, bytes]]:
    offset = 0
    while offset < len(message):
        tag, offset = decode_varint(message, offset)
        size, offset = decode_varint(message, offset)
        if tag & 7 == 2:
            yield tag >> 3, message[offset : (offset := offset + size)]


def _decode_request(entry: bytes) -> dict[int, bytes]:
    """Return no field for a change of the members, or a request of etcd's version 2."""
    fields = dict(_decode_bytes_fields(decode_message(entry)[1]))
    return fields if _HEADER_FIELD in fields else {}


def is_membership_change(entry: bytes) -> bool:
    return bool(decode_message(entry)[0].get(1))


def apply_alarms(alarms: Rows, entries: Sequence[bytes]) -> Rows:
    """Return the bucket `alarm` after `entries`. It decides whether a put succeeds."""
    alarms = dict(alarms)
    for entry in entries:
        fields, _ = decode_message(_decode_request(entry).get(_ALARM_FIELD, b""))
        key = encode_integers(fields.get(2, 0), fields.get(3, 0))
        if fields.get(1) == _ACTIVATE_ACTION:
            alarms[key] = b""
        elif fields.get(1) == _DEACTIVATE_ACTION:
            alarms.pop(key, None)
    return alarms


@dataclass(frozen=True)
class _Deletion:
    start_key: bytes
    end_key: bytes

    def has_key(self, key: bytes) -> bool:
        is_before_end = key < self.end_key or self.end_key == b"\0"
        return key == self.start_key or (self.start_key < key and is_before_end)


class _RequestIndex:
    """The offsets in `entries` of each put, deletion and compaction, whether it took effect."""

    def __init__(self, entries: Sequence[bytes]) -> None:
        self._puts: dict[tuple[bytes, bytes], set[int]] = defaultdict(set)
        self._deletions: dict[_Deletion, set[int]] = defaultdict(set)
        self.first_compactions: dict[int, int] = {}
        """By revision."""
        for offset, entry in enumerate(entries):
            for field, message in _decode_request(entry).items():
                self._add_request(offset, field, message)

    def _add_request(self, offset: int, field: int, message: bytes) -> None:
        if field in (_PUT_FIELD, _DELETE_FIELD):
            fields = dict(_decode_bytes_fields(message))
            pair = fields.get(1, b""), fields.get(2, b"")
            offsets = self._puts[pair] if field == _PUT_FIELD else self._deletions[_Deletion(*pair)]
            offsets.add(offset)
        elif field == _TRANSACTION_FIELD:
            for branch, operation in _decode_bytes_fields(message):
                for kind, request in _decode_bytes_fields(operation):
                    if branch in _BRANCH_FIELDS:
                        self._add_request(offset, kind + _OPERATION_FIELD_OFFSET, request)
        elif field == _COMPACTION_FIELD:
            self.first_compactions.setdefault(decode_message(message)[0].get(1, 0), offset)

    def find_writers(self, row_key: bytes, message: bytes) -> set[int]:
        """Return the offsets of all entries that may have written a row of the bucket `key`."""
        key, value, _ = decode_row(row_key, message)
        if not row_key[17:]:  # No deletion.
            return self._puts.get((key, value), set())
        return set().union(*(v for item, v in self._deletions.items() if item.has_key(key)))


def find_revisions(
    entries: Sequence[bytes], rows: Rows, compaction_revision: int
) -> Iterator[tuple[int, int]]:
    """Yield offsets in `entries`, each with the exact revision after that entry, latest first.

    `rows` are those of a file that has applied a compaction at `compaction_revision`. `entries`
    must include every entry that this file has applied since it had an earlier revision.
    """
    requests, next_writers = _RequestIndex(entries), {len(entries)}
    for row_key in sorted(rows, reverse=True):
        if (revision := int.from_bytes(row_key[:8])) < compaction_revision:
            break
        writers = requests.find_writers(row_key, rows[row_key])
        if len(writers) == 1:
            yield min(writers), revision
        if revision > compaction_revision:
            next_writers = writers
    # A compaction follows the write of its revision, and this one precedes the next write.
    offset = requests.first_compactions.get(compaction_revision)
    if offset is not None and offset < min(next_writers, default=0):
        yield offset, compaction_revision
