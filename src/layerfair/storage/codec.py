"""The erasure code, and the checksummed record that wraps each fragment.

The code cannot detect corruption itself, so no fragment is used before its checksum is verified.
A checksum also covers the record's position, which exposes a misdirected write.
"""

import ctypes
import itertools
from collections.abc import Iterable, Mapping, Sequence
from functools import cache, lru_cache
from typing import Any

import numpy as np
from pyeclib.ec_iface import ECDriver
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from layerfair.storage.isal import BACKEND_NAME, compute_fragments
from layerfair.storage.layout import CHECKSUM_BYTES, CODEC_HEADER_BYTES, RECORD_PREFIX_BYTES, Layout

Buffer = bytes | bytearray | memoryview


@cache
def _get_driver(data_count: int, parity_count: int) -> Any:
    # A Cauchy matrix decodes from any k fragments, and its rows do not depend on parity_count.
    return ECDriver(k=data_count, m=max(1, parity_count), ec_type=BACKEND_NAME)


def _select_driver(layout: Layout, shard_indexes: Iterable[int]) -> Any:
    fragment_count = max(layout.server_count, max(shard_indexes) + 1)
    return _get_driver(layout.data_count, fragment_count - layout.data_count)


def compute_checksum(
    object_id: str, shard_index: int, stripe_index: int, header: Buffer, payload: Buffer
) -> bytes:
    seed = xxh3_64_intdigest(object_id.encode(), shard_index << 48 | stripe_index)
    return xxh3_64_digest(payload, xxh3_64_intdigest(header, seed))


def compute_fragment_checksum(
    object_id: str, shard_index: int, stripe_index: int, fragment: Buffer
) -> bytes:
    view = memoryview(fragment)
    return compute_checksum(
        object_id, shard_index, stripe_index, view[:CODEC_HEADER_BYTES], view[CODEC_HEADER_BYTES:]
    )


def unwrap_record(
    object_id: str, shard_index: int, stripe_index: int, record: memoryview
) -> memoryview | None:
    """Return the record's fragment, or None if its checksum is wrong."""
    header, payload = record[CHECKSUM_BYTES:RECORD_PREFIX_BYTES], record[RECORD_PREFIX_BYTES:]
    checksum = compute_checksum(object_id, shard_index, stripe_index, header, payload)
    return record[CHECKSUM_BYTES:] if record[:CHECKSUM_BYTES] == checksum else None


@lru_cache(maxsize=256)
def _build_headers(driver: Any, stripe_size: int) -> list[bytes]:
    """Return pyeclib's header of each fragment, which does not depend on the stripe's content."""
    return [fragment[:CODEC_HEADER_BYTES] for fragment in driver.encode(bytes(stripe_size))]


def encode_stripes(
    object_id: str, layout: Layout, stripes: range, content: Buffer, shard_indexes: Iterable[int]
) -> dict[int, memoryview]:
    """Return each shard's records for `content`, which is the object's bytes in `stripes`."""
    chunk_size, record_size, stripe_size = layout.chunk_size, layout.record_size, layout.stripe_size
    arrays = {index: np.empty(len(stripes) * record_size, np.uint8) for index in shard_indexes}
    shards = [(index, array.data, array.ctypes.data) for index, array in arrays.items()]
    headers = _build_headers(_select_driver(layout, arrays), stripe_size)
    for batch_offset, stripe_index in enumerate(stripes):
        stripe = memoryview(content)[batch_offset * stripe_size :][:stripe_size]
        if len(stripe) < stripe_size:
            stripe = memoryview(bytes(stripe).ljust(stripe_size, b"\0"))
        record_start = batch_offset * record_size
        payload_start = record_start + RECORD_PREFIX_BYTES
        payload_range = slice(payload_start, payload_start + chunk_size)
        fragment_indexes = [layout.get_fragment_index(index, stripe_index) for index in arrays]
        parity_addresses = {}
        for (_, records, address), fragment_index in zip(shards, fragment_indexes, strict=True):
            if fragment_index < layout.data_count:
                records[payload_range] = stripe[fragment_index * chunk_size :][:chunk_size]
            else:
                parity_addresses[fragment_index] = address + payload_start
        if parity_addresses:
            start = np.frombuffer(stripe, np.uint8).ctypes.data
            chunk_addresses = dict(enumerate(range(start, start + stripe_size, chunk_size)))
            compute_fragments(chunk_size, chunk_addresses, parity_addresses)
        for (shard_index, records, _), fragment_index in zip(shards, fragment_indexes, strict=True):
            header, payload = headers[fragment_index], records[payload_range]
            checksum = compute_checksum(object_id, shard_index, stripe_index, header, payload)
            records[record_start:payload_start] = checksum + header
    return {shard_index: records for shard_index, records, _ in shards}


def recover_fragments(
    layout: Layout, stripe_index: int, available: Mapping[int, Buffer], shard_indexes: Sequence[int]
) -> list[Buffer]:
    """Return the stripe's fragments in `shard_indexes`, from those or any k others by shard."""
    fragments = dict(available)
    if missing := [shard_index for shard_index in shard_indexes if shard_index not in available]:
        headers = _build_headers(_select_driver(layout, missing), layout.stripe_size)
        size, sources, outputs = CODEC_HEADER_BYTES + layout.chunk_size, {}, {}
        for shard_index, fragment in itertools.islice(available.items(), layout.data_count):
            fragment_index = layout.get_fragment_index(shard_index, stripe_index)
            sources[fragment_index] = _get_payload_address(fragment, size)
        if len(sources) < layout.data_count:
            raise ValueError(f"decoding needs {layout.data_count} fragments, not {len(sources)}")
        for shard_index in dict.fromkeys(missing):
            fragment_index = layout.get_fragment_index(shard_index, stripe_index)
            fragment = fragments[shard_index] = bytearray(size)
            fragment[:CODEC_HEADER_BYTES] = headers[fragment_index]
            outputs[fragment_index] = _get_payload_address(fragment, size)
        compute_fragments(layout.chunk_size, sources, outputs)
    return [fragments[shard_index] for shard_index in shard_indexes]


def _get_payload_address(fragment: Buffer, size: int) -> int:
    if len(fragment) != size:
        raise ValueError(f"a fragment has {len(fragment)} bytes, expected {size}")
    try:  # This takes a fifth of NumPy's time, but needs a writable buffer.
        return ctypes.addressof(ctypes.c_char.from_buffer(fragment, CODEC_HEADER_BYTES))
    except TypeError:
        return int(np.frombuffer(fragment, np.uint8).ctypes.data) + CODEC_HEADER_BYTES
