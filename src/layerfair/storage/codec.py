"""The checksummed record that wraps each chunk.

A checksum also covers the record's position, which exposes a misdirected write.
"""

from collections.abc import Iterable

from xxhash import xxh3_64_digest, xxh3_64_intdigest

from layerfair.storage.layout import CHECKSUM_BYTES, CODEC_HEADER_BYTES, Layout

Buffer = bytes | bytearray | memoryview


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


def encode_stripes(
    object_id: str, layout: Layout, stripes: range, content: Buffer, shard_indexes: Iterable[int]
) -> dict[int, bytes]:
    """Return each shard's records for `content`, which is the object's bytes in `stripes`."""
    view, shards = memoryview(content), {}
    for shard_index in shard_indexes:
        parts: list[Buffer] = []
        for position, stripe_index in enumerate(stripes):
            start = position * layout.stripe_size + shard_index * layout.chunk_size
            chunk: Buffer = view[start : start + layout.chunk_size]
            if len(chunk) < layout.chunk_size:
                chunk = bytes(chunk).ljust(layout.chunk_size, b"\0")
            parts += (compute_fragment_checksum(object_id, shard_index, stripe_index, chunk), chunk)
        shards[shard_index] = b"".join(parts)
    return shards
