"""The erasure code, and the checksummed record that wraps each fragment.

The code cannot detect corruption itself, so no fragment is used before its checksum is verified.
A checksum also covers the record's position, which exposes a misdirected write.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from typing import Any

from pyeclib.ec_iface import ECDriver
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from layerfair.storage.layout import CHECKSUM_BYTES, CODEC_HEADER_BYTES, Layout

Buffer = bytes | bytearray | memoryview


@cache
def _get_driver(data_count: int, parity_count: int) -> Any:
    # A Cauchy matrix decodes from any k fragments, and its rows do not depend on parity_count.
    return ECDriver(k=data_count, m=max(1, parity_count), ec_type="isa_l_rs_cauchy")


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


def encode_stripes(
    object_id: str, layout: Layout, stripes: range, content: Buffer, shard_indexes: Iterable[int]
) -> dict[int, bytes]:
    """Return each shard's records for `content`, which is the object's bytes in `stripes`."""
    parts: dict[int, list[bytes]] = {shard_index: [] for shard_index in shard_indexes}
    driver = _select_driver(layout, parts)
    view = memoryview(content)
    for batch_offset, stripe_index in enumerate(stripes):
        stripe = view[batch_offset * layout.stripe_size : (batch_offset + 1) * layout.stripe_size]
        fragments = driver.encode(bytes(stripe).ljust(layout.stripe_size, b"\0"))
        for shard_index, shard_parts in parts.items():
            fragment = fragments[layout.get_fragment_index(shard_index, stripe_index)]
            checksum = compute_fragment_checksum(object_id, shard_index, stripe_index, fragment)
            shard_parts += (checksum, fragment)
    return {shard_index: b"".join(shard_parts) for shard_index, shard_parts in parts.items()}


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
