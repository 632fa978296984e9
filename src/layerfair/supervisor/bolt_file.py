"""Reads from etcd's database file, in bbolt's format, the last log index that it has applied."""

import os
import struct
from pathlib import Path

_PAGE_HEADER = struct.Struct("<8xHHI")  # Flags, element count, overflow page count.
_META = struct.Struct("<8xI4xQ24xQQ")  # Page size, root page, transaction ID, checksum.
_BRANCH_ELEMENT = struct.Struct("<IIQ")  # Key offset, key size, child page.
_LEAF_ELEMENT = struct.Struct("<4xIII")  # Key offset, key size, value size.
_BUCKET_HEADER = struct.Struct("<Q8x")  # The root page, or 0 if that page follows inline.
_BRANCH_FLAG = 1
_MAX_TREE_DEPTH = 8
_MAX_PAGE_BYTES = 2**24


def _compute_fnv1a(content: bytes) -> int:
    digest = 0xCBF29CE484222325
    for byte in content:
        digest = (digest ^ byte) * 0x100000001B3 % 2**64
    return digest


class _BoltFile:
    """Raises LookupError or struct.error if the file is malformed."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._page_size = self._read_meta(0)[1]
        self.root_page = self.read_page(max(map(self._read_meta, (0, self._page_size)))[2])

    def _read_meta(self, offset: int) -> tuple[int, int, int]:
        """Return the transaction ID, or -1 if the page is torn, the page size and the root."""
        content = os.pread(self._descriptor, _META.size, offset + _PAGE_HEADER.size)
        page_size, root_id, transaction_id, checksum = _META.unpack(content)
        if checksum != _compute_fnv1a(content[:-8]):
            return -1, os.sysconf("SC_PAGE_SIZE"), 0
        return transaction_id, page_size, root_id

    def read_page(self, page_id: int) -> bytes:
        offset = min(page_id * self._page_size, os.fstat(self._descriptor).st_size)
        header = _PAGE_HEADER.unpack(os.pread(self._descriptor, _PAGE_HEADER.size, offset))
        size = min((1 + header[2]) * self._page_size, _MAX_PAGE_BYTES)
        return os.pread(self._descriptor, size, offset)

    def find_value(self, page: bytes, key: bytes) -> bytes:
        for _ in range(_MAX_TREE_DEPTH):
            flags, element_count, _ = _PAGE_HEADER.unpack_from(page)
            element = _BRANCH_ELEMENT if flags == _BRANCH_FLAG else _LEAF_ELEMENT
            child_ids = []
            for index in range(element_count):
                offset = _PAGE_HEADER.size + index * element.size
                key_offset, key_size, value = element.unpack_from(page, offset)
                key_end = offset + key_offset + key_size
                if flags != _BRANCH_FLAG and page[key_end - key_size : key_end] == key:
                    return page[key_end : key_end + value]
                if flags == _BRANCH_FLAG and page[key_end - key_size : key_end] <= key:
                    child_ids.append(value)
            page = self.read_page(child_ids[-1])
        raise KeyError(key)


def read_applied_index(path: Path) -> int:
    """Return `consistent_index`, or 0 if it is absent. etcd reports a malformed file itself."""
    try:
        with path.open("rb") as file:
            database = _BoltFile(file.fileno())
            bucket = database.find_value(database.root_page, b"meta")
            (root_id,) = _BUCKET_HEADER.unpack_from(bucket)
            page = database.read_page(root_id) if root_id else bucket[_BUCKET_HEADER.size :]
            return int.from_bytes(database.find_value(page, b"consistent_index"), "big")
    except (FileNotFoundError, LookupError, struct.error):
        return 0
