"""Fetch the tiles that this server does not hold, from the servers that do."""

import itertools
from collections.abc import Sequence

from layerfair.compute.row_objects import get_row_encoding
from layerfair.compute.worker import Worker
from layerfair.storage.codec import Buffer
from layerfair.storage.layout import CODEC_HEADER_BYTES, ObjectReference
from layerfair.storage.reader import FragmentRequest, ObjectReader
from layerfair.tensors.quantization import get_encoded_size


async def fetch_tiles(
    worker: Worker, reader: ObjectReader, row_tiles: Sequence[tuple[str, Sequence[int]]]
) -> list[list[Buffer]]:
    """Return the encoded tiles of each (row ID, ascending tile indexes) pair."""
    plans = [_plan_fetch(worker, row_id, tile_indexes) for row_id, tile_indexes in row_tiles]
    requests = [request for row_requests, _ in plans for request in row_requests]
    stripes, results = iter(await reader.read_fragments(requests)), []
    for row_requests, byte_ranges in plans:
        chunks: list[Buffer] = [
            memoryview(fragment)[CODEC_HEADER_BYTES:]
            for fragments in itertools.islice(stripes, len(row_requests))
            for fragment in fragments
        ]
        if byte_ranges:
            content, tile_size = b"".join(chunks), worker.tiling.tile_sizes["float32"]
            chunks = [content[byte_range].ljust(tile_size, b"\0") for byte_range in byte_ranges]
        results.append(chunks)
    return results


def _plan_fetch(
    worker: Worker, row_id: str, tile_indexes: Sequence[int]
) -> tuple[list[FragmentRequest], list[slice]]:
    """Return the requests and, for a row of format 1, each tile's bytes within their chunks."""
    tiling, chunk_indexes, byte_ranges = worker.tiling, tile_indexes, []
    if encoding := get_row_encoding(row_id):
        reference = ObjectReference(row_id, len(tiling.tiles) * tiling.tile_sizes[encoding])
    else:
        value_size = get_encoded_size(1, "float32")
        reference = ObjectReference(row_id, value_size * worker.schema.coordinate_count)
        tiles = [tiling.tiles[index] for index in tile_indexes]
        starts = [value_size * (tile[0].tensor.start + tile[0].start) for tile in tiles]
        stops = [value_size * (tile[-1].tensor.start + tile[-1].stop) for tile in tiles]
        chunk_size = worker.network.get_layout(reference).chunk_size
        chunk_indexes = range(starts[0] // chunk_size, -(-stops[-1] // chunk_size))
        offset = chunk_indexes[0] * chunk_size
        byte_ranges = [slice(a - offset, b - offset) for a, b in zip(starts, stops, strict=True)]
    layout = worker.layout
    stripes = itertools.groupby(chunk_indexes, lambda index: index // layout.data_count)
    requests = [
        FragmentRequest(reference, stripe_index, tuple(i % layout.server_count for i in indexes))
        for stripe_index, indexes in stripes
    ]
    return requests, byte_ranges
