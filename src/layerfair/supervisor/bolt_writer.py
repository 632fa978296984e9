"""Writes a new file in bbolt's format, which `bolt_file` reads."""

import os
import struct
from collections.abc import Mapping, Sequence
from typing import BinaryIO

from layerfair.supervisor.bolt_file import (
    BRANCH_ELEMENT,
    BRANCH_FLAG,
    BUCKET_HEADER,
    LEAF_ELEMENT,
    LEAF_FLAG,
    PAGE_HEADER,
    Buckets,
    compute_fnv1a,
)

# Magic number, version, page size, root, free list, page count, transaction ID.
_META = struct.Struct("<III4xQ8xQQQ")
_MAGIC_NUMBER, _FORMAT_VERSION, _META_FLAG, _META_PAGE_COUNT = 0xED0CDAED, 2, 4, 2
_NO_FREE_LIST = 2**64 - 1
_PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
_MIN_ELEMENT_COUNT = 2  # bbolt cannot rebalance a branch with one child.

_Element = tuple[bytes, bytes | int]
"""A key, and its value or child page."""


def _split_into_pages(elements: Sequence[_Element]) -> list[list[_Element]]:
    pages: list[list[_Element]] = [[]]
    page_bytes = PAGE_HEADER.size
    for index, (key, value) in enumerate(elements):
        size = LEAF_ELEMENT.size + len(key) + (len(value) if isinstance(value, bytes) else 0)
        can_split = min(len(pages[-1]), len(elements) - index) >= _MIN_ELEMENT_COUNT
        if can_split and page_bytes + size > _PAGE_BYTES:
            pages.append([])
            page_bytes = PAGE_HEADER.size
        pages[-1].append((key, value))
        page_bytes += size
    return pages


def _append_page(file: BinaryIO, elements: Sequence[_Element], has_buckets: bool) -> int:
    """Return the page's ID."""
    headers, data, flags = bytearray(), bytearray(), LEAF_FLAG
    for index, (key, value) in enumerate(elements):
        key_offset = (len(elements) - index) * LEAF_ELEMENT.size + len(data)
        data += key
        if isinstance(value, int):
            headers += BRANCH_ELEMENT.pack(key_offset, len(key), value)
            flags = BRANCH_FLAG
        else:
            headers += LEAF_ELEMENT.pack(has_buckets, key_offset, len(key), len(value))
            data += value
    page_id = file.tell() // _PAGE_BYTES
    overflow_count = (PAGE_HEADER.size + len(headers) + len(data) - 1) // _PAGE_BYTES
    page = PAGE_HEADER.pack(page_id, flags, len(elements), overflow_count) + headers + data
    file.write(page.ljust((1 + overflow_count) * _PAGE_BYTES, b"\0"))
    return page_id


def _append_tree(file: BinaryIO, values: Mapping[bytes, bytes], has_buckets: bool = False) -> int:
    """Return the ID of the root page."""
    pages = _split_into_pages(sorted(values.items()))
    while len(pages) > 1:
        children = [(page[0][0], _append_page(file, page, has_buckets)) for page in pages]
        pages = _split_into_pages(children)
    return _append_page(file, pages[0], has_buckets)


def write_buckets(file: BinaryIO, buckets: Buckets) -> None:
    """`file` must be empty."""
    file.seek(_META_PAGE_COUNT * _PAGE_BYTES)
    roots = {name: BUCKET_HEADER.pack(_append_tree(file, rows)) for name, rows in buckets.items()}
    root_id = _append_tree(file, roots, has_buckets=True)
    page_count = file.tell() // _PAGE_BYTES
    for page_id in range(_META_PAGE_COUNT):
        meta = _META.pack(
            _MAGIC_NUMBER, _FORMAT_VERSION, _PAGE_BYTES, root_id, _NO_FREE_LIST, page_count, page_id
        )
        file.seek(page_id * _PAGE_BYTES)
        file.write(PAGE_HEADER.pack(page_id, _META_FLAG, 0, 0) + meta)
        file.write(compute_fnv1a(meta).to_bytes(8, "little"))
