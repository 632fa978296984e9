"""Load one tile of many rows in their stored encodings."""

import errno
import itertools
import os
import resource
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import ExitStack
from dataclasses import replace
from typing import Self

import numpy as np
from numpy.typing import NDArray

from layerfair.compute.piece_rows import CompiledRowGroup, RowGroup
from layerfair.compute.row_objects import get_row_encoding
from layerfair.compute.tile_fetching import (
    can_save_tiles,
    fetch_tiles,
    locate_saved_tile,
    save_tiles,
)
from layerfair.compute.worker import Worker
from layerfair.storage.codec import Buffer, compute_checksum
from layerfair.storage.layout import CHECKSUM_BYTES, RECORD_PREFIX_BYTES
from layerfair.storage.reader import open_reader
from layerfair.tensors.quantization import Encoding
from layerfair.tensors.tiles import Piece

_NO_WAIT_FLAG: int = getattr(os, "RWF_NOWAIT", 0)
# A record, and its checksum, header and tile.
_Slot = tuple[memoryview, memoryview, memoryview, memoryview]


def _create_slot(record: memoryview) -> _Slot:
    """Slicing each record for each tile would take as long as its checksum."""
    header = record[CHECKSUM_BYTES:RECORD_PREFIX_BYTES]
    return record, record[:CHECKSUM_BYTES], header, record[RECORD_PREFIX_BYTES:]


class TileLoader:
    """Reads these tiles of distinct rows. All loaders of a worker share one buffer."""

    def __init__(self, worker: Worker, row_ids: Sequence[str], tile_indexes: Sequence[int]) -> None:
        worker.retained.close()  # Its loaders may hold all the descriptors that this one may use.
        self._worker = worker
        self._row_ids = row_ids
        self._tile_indexes = tile_indexes
        self._encodings = [get_row_encoding(row_id) for row_id in row_ids]
        names = [encoding or "float32" for encoding in self._encodings]
        self._stored_encodings = np.array(names, str)
        counts: Counter[Encoding] = Counter(names)
        sizes = {
            encoding: count * (RECORD_PREFIX_BYTES + worker.tiling.tile_sizes[encoding])
            for encoding, count in counts.items()
        }
        memory = worker.reserve_buffer("tiles", sum(sizes.values()))
        self._buffers: dict[Encoding, tuple[NDArray[np.uint8], list[_Slot]]] = {}
        for encoding, count in counts.items():
            records = memory[: sizes[encoding]].reshape(count, -1)
            self._buffers[encoding] = records, [_create_slot(record.data) for record in records]
            memory = memory[records.size :]
        self._tiles: dict[Encoding, tuple[NDArray[np.int64], NDArray[np.uint8]]] = {}
        self._slots: dict[int, _Slot] = {}  # By selected row.
        self._is_prefetched = False
        # By source and row. A source is a shard index, or the directory of saved tiles.
        self._descriptors: dict[int | str, dict[int, int | None]] = defaultdict(dict)
        # Further files are opened for each read. The other half is for connections.
        self._spare_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2

    def __enter__(self) -> Self:
        self.select_tiles(self._tile_indexes, np.arange(len(self._row_ids)))
        return self

    def __exit__(self, *exception: object) -> None:
        self._close_rows(range(len(self._row_ids)))

    def select_tiles(self, tile_indexes: Sequence[int], rows: NDArray[np.int64]) -> None:
        """From now on load these tiles of only these rows, which the groups list in this order."""
        self._tile_indexes, self._tiles, self._slots = tile_indexes, {}, {}
        for encoding, (records, slots) in self._buffers.items():
            if len(selected := rows[self._stored_encodings[rows] == encoding]):
                self._tiles[encoding] = selected, records[: len(selected)]
                self._slots.update(zip(selected.tolist(), slots, strict=False))
        self._is_prefetched = False

    async def load_tile(self, index: int) -> None:
        """Read and verify the tile of the selected rows. This overwrites any other loader's."""
        worker = self._worker
        shard_index, _, record_index = worker.layout.locate_chunk(index)
        rows = self._read_records(index, shard_index, record_index, self._slots)
        directory = str(worker.scratch.tiles)
        saved_index = locate_saved_tile(worker.layout, index)
        if rows := self._read_records(index, directory, saved_index, rows):
            await self._fetch_rows(index, rows)
            # The saved tiles may be in a new file now, and a missing shard may have been repaired.
            self._close_rows(rows)

    def list_groups(self, piece: Piece) -> list[RowGroup]:
        """Return the rows of a piece of the loaded tile."""
        groups: list[RowGroup] = []
        for row_encoding, (rows, records) in self._tiles.items():
            offset = RECORD_PREFIX_BYTES + piece.offsets[row_encoding]
            encoding, kernels = piece.get_encoding(row_encoding), self._worker.kernels
            if encoding != "float32" and kernels:
                groups.append(CompiledRowGroup(rows, records, offset, encoding, kernels))
            else:
                groups.append(RowGroup(rows, records, offset, encoding))
        return groups

    def _get_descriptor(self, row: int, source: int | str) -> int | None:
        """Open the row's shard with this index, or its saved tiles in this directory."""
        if row not in self._descriptors[source]:
            object_id, descriptor = self._row_ids[row], None
            try:  # `suppress` would take a tenth of the time, here and in `_read_records`.
                if isinstance(source, str):
                    descriptor = os.open(f"{source}/{object_id}", os.O_RDONLY | os.O_CREAT, 0o600)
                    # Readahead would fill the page cache with the zeros of the holes.
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
                elif self._encodings[row]:  # Shards of format 1 hold no tiles.
                    path = self._worker.network.local.get_path(object_id, source)
                    descriptor = os.open(path, os.O_RDONLY)
            except OSError as error:
                if error.errno in (errno.EMFILE, errno.ENFILE):  # The file may well be intact.
                    raise
            self._descriptors[source][row] = descriptor
            self._spare_descriptor_count -= descriptor is not None
        return self._descriptors[source][row]

    def _close_file(self, row: int, source: int | str) -> None:
        if (descriptor := self._descriptors[source].pop(row, None)) is not None:
            os.close(descriptor)
            self._spare_descriptor_count += 1

    def _close_rows(self, rows: Iterable[int]) -> None:
        for row, source in itertools.product(rows, self._descriptors):
            self._close_file(row, source)

    def _prefetch_records(self) -> None:
        """Start reading all rows concurrently. The kernel's readahead would cache parity too."""
        self._is_prefetched, record_indexes = True, defaultdict(list)  # By shard index.
        for shard_index, _, index in map(self._worker.layout.locate_chunk, self._tile_indexes):
            record_indexes[shard_index].append(index)
        for (shard_index, indexes), row in itertools.product(record_indexes.items(), self._slots):
            if self._spare_descriptor_count > 0:
                self._get_descriptor(row, shard_index)
            if (descriptor := self._descriptors[shard_index].get(row)) is not None:
                size = len(self._slots[row][0])
                start, stop = indexes[0] * size, (indexes[-1] + 1) * size
                try:
                    os.posix_fadvise(descriptor, start, stop - start, os.POSIX_FADV_WILLNEED)
                except OSError:
                    continue  # Reading the record reports any defect.

    def _read_cached_record(self, descriptor: int, record: memoryview, offset: int) -> bool:
        """Return False, and prefetch all records, unless this one is known to be in the cache.

        Prefetching a cached record takes half as long as reading it.
        """
        try:
            if _NO_WAIT_FLAG and os.preadv(descriptor, (record,), offset, _NO_WAIT_FLAG) == len(
                record
            ):
                return True
        except OSError:
            pass
        self._prefetch_records()
        return False

    def _read_records(
        self, tile_index: int, source: int | str, record_index: int, rows: Iterable[int]
    ) -> list[int]:
        """Return the rows whose record is absent from `source`, or corrupt. Mark such a shard."""
        shard_index, stripe_index, _ = self._worker.layout.locate_chunk(tile_index)
        descriptors, absent_rows = self._descriptors[source], []
        for row in rows:
            (record, checksum, header, tile), object_id = self._slots[row], self._row_ids[row]
            descriptor = descriptors.get(row) or self._get_descriptor(row, source)
            if descriptor is not None:
                try:
                    offset = record_index * len(record)
                    if self._is_prefetched or not self._read_cached_record(
                        descriptor, record, offset
                    ):
                        os.preadv(descriptor, (record,), offset)
                    if checksum == compute_checksum(
                        object_id, shard_index, stripe_index, header, tile
                    ):
                        continue
                except OSError:
                    pass
                finally:
                    if self._spare_descriptor_count < 0:
                        self._close_file(row, source)
                if source == shard_index:
                    self._worker.network.local.mark_damaged(object_id, shard_index)
            absent_rows.append(row)
        return absent_rows

    async def _fetch_rows(self, tile_index: int, rows: Sequence[int]) -> None:
        """Load the tile and, to save round trips, save the later ones that these rows may lack."""
        worker, records = self._worker, {self._row_ids[row]: self._slots[row][0] for row in rows}
        indexes = [index for index in self._tile_indexes if index >= tile_index]
        is_saved = can_save_tiles(worker, records, len(indexes))

        def receive_tiles(row_id: str, tiles: dict[int, Buffer]) -> None:
            if tile_index in tiles:
                records[row_id][RECORD_PREFIX_BYTES:] = tiles[tile_index]
            if is_saved:
                save_tiles(worker, row_id, tiles)

        tiles_by_row = dict.fromkeys(records, indexes if is_saved else indexes[:1])
        reader = await open_reader(worker.network, records)
        await fetch_tiles(worker, reader, tiles_by_row, receive_tiles)


class RowSubsets:
    """Loads ascending tiles for changing subsets of the rows. Only the latest subset stays open."""

    def __init__(self, worker: Worker, row_ids: Sequence[str], tile_indexes: Sequence[int]) -> None:
        self._worker = worker
        self._row_ids = row_ids
        self._tile_indexes = tile_indexes
        self._stack = ExitStack()
        self._loader: TileLoader | None = None
        self._rows = np.empty(0, np.int64)
        self._loaded_index: int | None = None

    async def load_groups(self, rows: NDArray[np.int64], piece: Piece) -> list[RowGroup]:
        """Return the piece of `rows`, with the row indexes of `row_ids`."""
        if not (self._loader and np.array_equal(rows, self._rows)):
            self._stack.close()
            tile_indexes = [index for index in self._tile_indexes if index >= piece.tile_index]
            loader = TileLoader(self._worker, [self._row_ids[row] for row in rows], tile_indexes)
            self._loader, self._rows = self._stack.enter_context(loader), rows
            self._loaded_index = None
        if self._loaded_index != piece.tile_index:
            await self._loader.load_tile(piece.tile_index)
            self._loaded_index = piece.tile_index
        groups = self._loader.list_groups(piece)
        return [replace(group, row_indexes=rows[group.row_indexes]) for group in groups]

    def close(self) -> None:
        self._stack.close()
