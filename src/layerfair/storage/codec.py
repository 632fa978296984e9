"""The erasure code, and the checksummed record that wraps each fragment.

The code cannot detect corruption itself, so no fragment is used before its checksum is verified.
A checksum also covers the record's position, which exposes a misdirected write.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cache, lru_cache
from typing import Any

import numpy as np
from pyeclib.ec_iface import ECDriver
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from layerfair.storage.isal import BACKEND_NAME, compute_parity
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
    fragment = record[CHECKSUM_BYTES:]
    checksum = compute_fragment_checksum(object_id, shard_index, stripe_index, fragment)
    return fragment if record[:CHECKSUM_BYTES] == checksum else None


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
            compute_parity(
                chunk_size, range(start, start + stripe_size, chunk_size), parity_addresses
            )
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
        driver = _select_driver(layout, [*available, *missing])
        sources = [bytes(fragment) for fragment in available.values()]
        for shard_index in missing:
            fragment_index = layout.get_fragment_index(shard_index, stripe_index)
            fragments[shard_index] = driver.reconstruct(sources, [fragment_index])[0]
    return [fragments[shard_index] for shard_index in shard_indexes]
