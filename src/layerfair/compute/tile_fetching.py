"""Fetch the tiles that this server does not hold, and save them for later passes.

A row's saved tiles are records in one sparse file. A hole fails its checksum, and reads as absent.
Measurements: journal/lost-tiles.md.
"""

import itertools
import os
import shutil
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache

from layerfair._support.concurrency import gather_or_cancel
from layerfair.compute.row_objects import get_row_encoding
from layerfair.compute.worker import Worker
from layerfair.storage.codec import Buffer, compute_checksum
from layerfair.storage.layout import (
    CHECKSUM_BYTES,
    CODEC_HEADER_BYTES,
    RECORD_PREFIX_BYTES,
    Layout,
    ObjectReference,
)
from layerfair.storage.reader import FragmentRequest, Holders, ObjectReader, open_reader
from layerfair.storage.shards import merge_ranges
from layerfair.tensors.quantization import get_encoded_size

# From all sources together. All workers fetch at once, and more overflows a local network's queues.
MIN_BATCH_BYTES = 3 << 20
# Most rows lack the same tiles, so their plans are cached.
_PLAN_COUNT = 64
_EMPTY_CODEC_HEADER = bytes(CODEC_HEADER_BYTES)


def get_record_size(worker: Worker, row_id: str) -> int:
    return RECORD_PREFIX_BYTES + worker.tiling.tile_sizes[get_row_encoding(row_id) or "float32"]


def locate_saved_tile(layout: Layout, tile_index: int) -> int:
    """Return the index of its record. Each shard's tiles are adjacent, and so share pages."""
    shard_index, _, record_index = layout.locate_chunk(tile_index)
    return shard_index * layout.stripe_count + record_index


def can_save_tiles(worker: Worker, row_ids: Iterable[str], tile_count: int) -> bool:
    required_bytes = tile_count * sum(get_record_size(worker, row_id) for row_id in row_ids)
    return shutil.disk_usage(worker.scratch.tiles).free > 2 * worker.reserved_bytes + required_bytes


def save_tiles(worker: Worker, row_id: str, tiles: Mapping[int, Buffer]) -> None:
    size, header = get_record_size(worker, row_id), _EMPTY_CODEC_HEADER
    path, flags = f"{worker.scratch.tiles}/{row_id}", os.O_WRONLY | os.O_CREAT
    with suppress(OSError), open(os.open(path, flags, 0o600), "wb", buffering=0) as file:
        for record_index, run in _plan_saves(worker.layout, tuple(tiles)):
            parts: list[Buffer] = []
            for index, shard_index, stripe_index in run:
                checksum = compute_checksum(row_id, shard_index, stripe_index, header, tiles[index])
                parts += checksum + header, tiles[index]
            os.pwritev(file.fileno(), parts, record_index * size)


@lru_cache(maxsize=_PLAN_COUNT)
def _plan_saves(
    layout: Layout, tile_indexes: tuple[int, ...]
) -> list[tuple[int, list[tuple[int, int, int]]]]:
    """Return each run of adjacent records: its first index, and each tile, shard and stripe."""
    tiles = {locate_saved_tile(layout, i): (i, *layout.locate_chunk(i)[:2]) for i in tile_indexes}
    return [(span.start, [tiles[index] for index in span]) for span in merge_ranges(tiles, 1)]


async def list_holders(worker: Worker, row_ids: Sequence[str]) -> tuple[Holders, set[int]]:
    """A worker task. Return the rows' holders, and the servers that did not answer."""
    reader = await open_reader(worker.network, row_ids)
    return {key: reader.holders.get(key, []) for key in row_ids}, reader.unresponsive_servers


async def save_absent_tiles(
    worker: Worker,
    holders: Holders,
    unresponsive_servers: set[int],
    tile_indexes: Sequence[int],
    batch_bytes: int = MIN_BATCH_BYTES,
    may_save_stripes: bool = True,
) -> int:
    """A worker task. Save these tiles of the rows in `holders`, unless the disk is too full.

    Return the number of rows that were fetched from other servers, with no extra shard here.
    """
    layout, own_index, tiles_by_row = worker.layout, worker.network.server_index, {}
    can_save_stripes = may_save_stripes and can_save_tiles(
        worker, holders, len(_expand_to_stripes(layout, tile_indexes))
    )
    for row_id, pairs in holders.items():
        # An extra shard is deleted as soon as its home server has repaired it, so it is no source
        # for later passes.
        local_shards = {own_index} if (own_index, own_index) in pairs else set()
        absent = _list_absent_tiles(worker, row_id, local_shards, tile_indexes)
        # Decoding fetches whole stripes. Once two shards are lost, and while another could be, all
        # their tiles are saved, so that a further failure fetches no stripe again.
        shard_count = len({shard for _, shard in pairs if shard < layout.server_count})
        if can_save_stripes and layout.data_count < shard_count <= layout.server_count - 2:
            stripe_tiles = _expand_to_stripes(layout, absent)
            absent = _list_absent_tiles(worker, row_id, local_shards, stripe_tiles)
        tiles_by_row[row_id] = absent
    if not can_save_tiles(worker, holders, len(tile_indexes)):
        return 0
    reader = ObjectReader(worker.network, holders, unresponsive_servers)
    await fetch_tiles(
        worker, reader, tiles_by_row, lambda *row: save_tiles(worker, *row), batch_bytes
    )
    return sum(
        bool(tiles) and not any(server == own_index != shard for server, shard in holders[row_id])
        for row_id, tiles in tiles_by_row.items()
    )


def _expand_to_stripes(layout: Layout, tile_indexes: Sequence[int]) -> list[int]:
    starts = sorted({index - index % layout.data_count for index in tile_indexes})
    return [i for start in starts for i in range(layout.chunk_count)[start:][: layout.data_count]]


def _list_absent_tiles(
    worker: Worker, row_id: str, local_shards: set[int], tile_indexes: Sequence[int]
) -> Sequence[int]:
    """Omit the tiles in `local_shards` and the saved ones. Only `TileLoader` verifies those."""
    if get_row_encoding(row_id):
        server_count = worker.layout.server_count
        tile_indexes = [index for index in tile_indexes if index % server_count not in local_shards]
    with suppress(OSError), (worker.scratch.tiles / row_id).open("rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        size = get_record_size(worker, row_id)
        offsets = {index: locate_saved_tile(worker.layout, index) * size for index in tile_indexes}
        return [i for i in offsets if not any(os.pread(file.fileno(), CHECKSUM_BYTES, offsets[i]))]
    return tile_indexes


async def fetch_tiles(
    worker: Worker,
    reader: ObjectReader,
    tiles_by_row: Mapping[str, Sequence[int]],
    receive_tiles: Callable[[str, dict[int, Buffer]], None],
    batch_bytes: int = MIN_BATCH_BYTES,
) -> None:
    """Pass each row's tiles to `receive_tiles`, in one or more calls. Indexes must be ascending."""
    data_count, pending = worker.layout.data_count, deque[tuple[str, tuple[int, ...], int]]()
    for row_id, indexes in tiles_by_row.items():
        stripe_bytes = data_count * get_record_size(worker, row_id)
        # A row of format 1 is fetched as one range of bytes, which must have no long gap.
        length = max(1, batch_bytes // stripe_bytes) if get_row_encoding(row_id) else 1
        for run, stripe_count in _split_stripes(tuple(indexes), data_count, length):
            pending.append((row_id, run, stripe_count * stripe_bytes))

    async def fetch_pending() -> None:
        while pending:
            batch = [pending.popleft()]
            remaining_bytes = batch_bytes - batch[0][2]
            while pending and (remaining_bytes := remaining_bytes - pending[0][2]) >= 0:
                batch.append(pending.popleft())
            plans = [_plan_fetch(worker, row_id, indexes) for row_id, indexes, _ in batch]
            results = await reader.read_fragments([request for request, _ in plans])
            for (row_id, indexes, _), (_, spans), fragments in zip(
                batch, plans, results, strict=True
            ):
                tiles: list[Buffer] = [memoryview(item)[CODEC_HEADER_BYTES:] for item in fragments]
                if spans:
                    content, tile_size = b"".join(tiles), worker.tiling.tile_sizes["float32"]
                    tiles = [content[span].ljust(tile_size, b"\0") for span in spans]
                receive_tiles(row_id, dict(zip(indexes, tiles, strict=True)))

    # Two batches at a time, so that one is transferred while the other is decoded.
    await gather_or_cancel(fetch_pending() for _ in range(2))


@lru_cache(maxsize=_PLAN_COUNT)
def _split_stripes(
    tile_indexes: tuple[int, ...], data_count: int, max_stripe_count: int
) -> list[tuple[tuple[int, ...], int]]:
    """Return runs of tiles, each with its number of stripes."""
    groups = itertools.groupby(tile_indexes, lambda index: index // data_count)
    stripes = [list(group) for _, group in groups]
    runs = (stripes[i : i + max_stripe_count] for i in range(0, len(stripes), max_stripe_count))
    return [(tuple(itertools.chain(*run)), len(run)) for run in runs]


def _plan_fetch(
    worker: Worker, row_id: str, tile_indexes: tuple[int, ...]
) -> tuple[FragmentRequest, list[slice]]:
    """Return the request and, for a row of format 1, each tile's bytes within its chunks."""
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
        chunk_indexes = tuple(range(starts[0] // chunk_size, -(-stops[-1] // chunk_size)))
        offset = chunk_indexes[0] * chunk_size
        byte_ranges = [slice(a - offset, b - offset) for a, b in zip(starts, stops, strict=True)]
    return FragmentRequest(reference, _group_shards(worker.layout, chunk_indexes)), byte_ranges


@lru_cache(maxsize=_PLAN_COUNT)
def _group_shards(layout: Layout, chunk_indexes: tuple[int, ...]) -> dict[int, tuple[int, ...]]:
    """Return the chunks' shards by stripe."""
    shards_by_stripe: dict[int, tuple[int, ...]] = defaultdict(tuple)
    for shard_index, stripe_index, _ in map(layout.locate_chunk, chunk_indexes):
        shards_by_stripe[stripe_index] += (shard_index,)
    return dict(shards_by_stripe)
