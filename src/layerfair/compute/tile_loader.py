"""Load one tile of many rows in their stored encodings."""

import itertools
import os
import shutil
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Container, Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

import numpy as np
from numpy.typing import NDArray

from layerfair._support.concurrency import gather_or_cancel
from layerfair.compute.piece_rows import CompiledRowGroup, RowGroup
from layerfair.compute.row_objects import get_row_encoding
from layerfair.compute.tile_fetching import fetch_tiles
from layerfair.compute.worker import Worker
from layerfair.storage.codec import Buffer, compute_checksum, unwrap_record
from layerfair.storage.layout import CODEC_HEADER_BYTES, RECORD_PREFIX_BYTES
from layerfair.storage.reader import ObjectReader, open_reader
from layerfair.tensors.quantization import Encoding
from layerfair.tensors.tiles import Piece

_FETCH_BATCH_BYTES = 512 * 1024
_EMPTY_CODEC_HEADER = bytes(CODEC_HEADER_BYTES)


class TileLoader:
    """Reads the tiles in `tile_indexes`. Fetched tiles are kept if there is room."""

    def __init__(self, worker: Worker, row_ids: Sequence[str], tile_indexes: Sequence[int]) -> None:
        self._worker = worker
        self._row_ids = row_ids
        self._tile_indexes = tile_indexes
        self._record_indexes: dict[int, list[int]] = defaultdict(list)  # By shard index.
        for shard_index, _, record_index in map(worker.layout.locate_chunk, tile_indexes):
            self._record_indexes[shard_index].append(record_index)
        self._encodings = [get_row_encoding(row_id) for row_id in row_ids]
        rows_by_encoding: dict[Encoding, list[int]] = defaultdict(list)
        for row, encoding in enumerate(self._encodings):
            rows_by_encoding[encoding or "float32"].append(row)
        self._tiles: dict[Encoding, tuple[NDArray[np.int64], NDArray[np.uint8]]] = {}
        self._records: dict[int, memoryview] = {}
        for encoding, rows in rows_by_encoding.items():
            record_size = RECORD_PREFIX_BYTES + worker.tiling.tile_sizes[encoding]
            records = np.empty((len(rows), record_size), np.uint8)
            self._records.update(zip(rows, (record.data for record in records), strict=True))
            self._tiles[encoding] = np.array(rows, np.int64), records
        # By source and row. A source is a shard index, or the directory of fetched tiles.
        self._descriptors: dict[int | Path, dict[int, int | None]] = defaultdict(dict)
        self._directory = worker.scratch.tiles
        self._reader: ObjectReader | None = None

    def __enter__(self) -> Self:
        # Opening all shards first lets the disk read them concurrently.
        for shard_index, row in itertools.product(self._record_indexes, self._records):
            self._get_descriptor(row, shard_index)
        return self

    def __exit__(self, *exception: object) -> None:
        for descriptors in self._descriptors.values():
            for descriptor in descriptors.values():
                if descriptor is not None:
                    os.close(descriptor)

    async def iterate_pieces(
        self, layer_indexes: Container[int]
    ) -> AsyncIterator[tuple[Piece, list[RowGroup]]]:
        """Yield each piece of these layers with its verified rows, valid until the next tile."""
        for index in self._tile_indexes:
            if absent_rows := self._read_tile(index):
                await self._fetch_rows(index, absent_rows)
            for piece in self._worker.tiling.tiles[index]:
                if piece.tensor.layer_index in layer_indexes:
                    yield piece, [self._create_group(piece, encoding) for encoding in self._tiles]

    async def fetch_absent_tiles(self) -> None:
        """Keep every tile that this server lacks on its disk, if there is room."""
        if self._has_room(self._records, len(self._tile_indexes)):
            tiles_by_row = defaultdict(list)
            for index in self._tile_indexes:
                for row in self._read_tile(index):
                    tiles_by_row[row].append(index)
            await self._fetch_tiles(tiles_by_row, is_saved=True)

    def _read_tile(self, index: int) -> list[int]:
        """Return the rows whose tile is not on this server."""
        shard_index, _, record_index = self._worker.layout.locate_chunk(index)
        absent_rows = self._read_records(index, shard_index, record_index, self._records)
        return self._read_records(
            index, self._directory, self._locate_saved_tile(index), absent_rows
        )

    def _create_group(self, piece: Piece, row_encoding: Encoding) -> RowGroup:
        rows, records = self._tiles[row_encoding]
        offset = RECORD_PREFIX_BYTES + piece.offsets[row_encoding]
        if (encoding := piece.get_encoding(row_encoding)) != "float32" and self._worker.kernels:
            return CompiledRowGroup(rows, records, offset, encoding, self._worker.kernels)
        return RowGroup(rows, records, offset, encoding)

    def _get_descriptor(self, row: int, source: int | Path) -> int | None:
        """Open the row's shard with this index, or its fetched tiles in this directory."""
        if row not in self._descriptors[source]:
            object_id, descriptor = self._row_ids[row], None
            with suppress(OSError):
                if isinstance(source, Path):
                    descriptor = os.open(source / object_id, os.O_RDWR | os.O_CREAT, 0o600)
                    # Readahead would fill the page cache with the zeros of the holes.
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
                elif self._encodings[row]:  # Shards of format 1 hold no tiles.
                    path = self._worker.network.local.get_path(object_id, source)
                    descriptor = os.open(path, os.O_RDONLY)
                    self._prefetch_records(descriptor, source, len(self._records[row]))
            self._descriptors[source][row] = descriptor
        return self._descriptors[source][row]

    def _prefetch_records(self, descriptor: int, shard_index: int, record_size: int) -> None:
        """Start reading the required range. The kernel's readahead would cache parity too."""
        indexes = self._record_indexes[shard_index]
        start, stop = indexes[0] * record_size, (indexes[-1] + 1) * record_size
        os.posix_fadvise(descriptor, start, stop - start, os.POSIX_FADV_WILLNEED)

    def _read_records(
        self, tile_index: int, source: int | Path, record_index: int, rows: Iterable[int]
    ) -> list[int]:
        """Return the rows whose record is absent from `source`, or corrupt. Mark such a shard."""
        shard_index, stripe_index, _ = self._worker.layout.locate_chunk(tile_index)
        descriptors, absent_rows = self._descriptors[source], []
        for row in rows:
            record, object_id = self._records[row], self._row_ids[row]
            descriptor = descriptors.get(row) or self._get_descriptor(row, source)
            if descriptor is not None:
                try:  # `suppress` would take a tenth of this loop's time.
                    os.preadv(descriptor, (record,), record_index * len(record))
                    if unwrap_record(object_id, shard_index, stripe_index, record):
                        continue
                except OSError:
                    pass
                if source == shard_index:
                    self._worker.network.local.mark_damaged(object_id, shard_index)
            absent_rows.append(row)
        return absent_rows

    def _has_room(self, rows: Iterable[int], tile_count: int) -> bool:
        required_bytes = tile_count * sum(len(self._records[row]) for row in rows)
        free_bytes = shutil.disk_usage(self._directory).free
        return free_bytes > 2 * self._worker.reserved_bytes + required_bytes

    async def _fetch_rows(self, tile_index: int, rows: Sequence[int]) -> None:
        """Load the tile and, to save round trips, fetch the later ones that these rows may lack."""
        indexes = [index for index in self._tile_indexes if index >= tile_index]
        has_room = self._has_room(rows, len(indexes))
        tiles_by_row = dict.fromkeys(rows, indexes if has_room else indexes[:1])
        await self._fetch_tiles(tiles_by_row, has_room, tile_index)

    async def _fetch_tiles(
        self, tiles_by_row: Mapping[int, list[int]], is_saved: bool, loaded_index: int | None = None
    ) -> None:
        worker, pending = self._worker, deque[tuple[int, list[int]]]()
        for row, indexes in tiles_by_row.items():
            stripes = itertools.groupby(indexes, lambda index: index // worker.layout.data_count)
            pending.extend((row, list(stripe)) for _, stripe in stripes)
        if not pending:
            return
        reader = self._reader = self._reader or await open_reader(worker.network, self._row_ids)

        async def fetch_pending() -> None:
            while pending:
                batch, byte_count = [], 0
                while pending and byte_count < _FETCH_BATCH_BYTES:
                    batch.append(pending.popleft())
                    byte_count += len(self._records[batch[-1][0]])
                results = await fetch_tiles(
                    worker, reader, [(self._row_ids[row], indexes) for row, indexes in batch]
                )
                for (row, indexes), tiles in zip(batch, results, strict=True):
                    if indexes[0] == loaded_index:
                        self._records[row][RECORD_PREFIX_BYTES:] = tiles[0]
                    if is_saved:
                        with suppress(OSError):
                            self._save_tiles(row, indexes, tiles)

        # Two batches at a time, so that one is transferred while the other is decoded.
        await gather_or_cancel(fetch_pending() for _ in range(2))

    def _locate_saved_tile(self, tile_index: int) -> int:
        """Return the index of its record. Each shard's tiles are adjacent, and so share pages."""
        layout = self._worker.layout
        shard_index, _, record_index = layout.locate_chunk(tile_index)
        return shard_index * layout.stripe_count + record_index

    def _save_tiles(self, row: int, indexes: Sequence[int], tiles: Sequence[Buffer]) -> None:
        """Write records into a sparse file. A hole fails its checksum, and so reads as absent."""
        object_id = self._row_ids[row]
        if (descriptor := self._get_descriptor(row, self._directory)) is None:
            return
        for index, tile in zip(indexes, tiles, strict=True):
            shard_index, stripe_index, _ = self._worker.layout.locate_chunk(index)
            parts = [_EMPTY_CODEC_HEADER, tile]
            checksum = compute_checksum(object_id, shard_index, stripe_index, *parts)
            offset = self._locate_saved_tile(index) * len(self._records[row])
            os.pwritev(descriptor, [checksum, *parts], offset)


async def fetch_absent_tiles(
    worker: Worker, row_ids: Sequence[str], tile_indexes: Sequence[int]
) -> None:
    """A worker task. With few rows and many tiles, the sources read long ranges of each shard."""
    with TileLoader(worker, row_ids, tile_indexes) as loader:
        await loader.fetch_absent_tiles()
