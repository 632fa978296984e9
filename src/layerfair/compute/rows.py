"""Load one chunk of many rows into a block, from local shards or by decoding."""

import os
from collections.abc import Sequence
from contextlib import suppress
from typing import Self

import numpy as np
from numpy.typing import NDArray

from layerfair.compute.assignment import COORDINATE_BYTES
from layerfair.compute.worker import Worker
from layerfair.concurrency import gather_or_cancel
from layerfair.storage.codec import Buffer, compute_checksum, compute_fragment_checksum
from layerfair.storage.layout import (
    CHECKSUM_BYTES,
    CODEC_HEADER_BYTES,
    RECORD_PREFIX_BYTES,
    ObjectReference,
)
from layerfair.storage.reader import FragmentRequest, ObjectReader, open_reader

_DECODE_BATCH_ROWS = 16
# With a stride of exactly 64 KiB, every row would compete for the same cache sets.
_ROW_PADDING_COLUMNS = 16


class RowLoader:
    """Reads the chunks in `chunk_indexes`. Decoded chunks are kept on disk if there is room."""

    def __init__(
        self, worker: Worker, row_ids: Sequence[str], chunk_indexes: Sequence[int]
    ) -> None:
        self._worker = worker
        self._layout = worker.layout
        self._row_ids = row_ids
        self._chunk_indexes = chunk_indexes
        self._descriptors: dict[tuple[int, int | None], int | None] = {}
        self._prefix = memoryview(bytearray(RECORD_PREFIX_BYTES))
        self._reader: ObjectReader | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        for descriptor in self._descriptors.values():
            if descriptor is not None:
                os.close(descriptor)

    def allocate_block(self, row_count: int) -> NDArray[np.float32]:
        column_count = self._layout.chunk_size // COORDINATE_BYTES
        block = np.empty((row_count, column_count + _ROW_PADDING_COLUMNS), np.float32)
        return block[:, :column_count]

    async def load(self, chunk_index: int, rows: Sequence[int], block: NDArray[np.float32]) -> None:
        """Fill `block[i]` with the verified chunk of row `rows[i]`."""
        absent = [
            (row, destination)
            for row, destination in zip(rows, block, strict=False)
            if not self._read_local(chunk_index, row, destination.data)
        ]
        if absent and self._reader is None:
            self._reader = await open_reader(self._worker.network, self._row_ids)
        starts = range(0, len(absent), _DECODE_BATCH_ROWS)
        batches = [absent[start : start + _DECODE_BATCH_ROWS] for start in starts]
        # Two batches at a time, so that one is transferred while the other is decoded.
        await gather_or_cancel(self._decode_batches(chunk_index, batches) for _ in range(2))

    def _get_descriptor(self, row: int, shard_index: int | None) -> int | None:
        """Open a shard of the row, or with `shard_index` None its file of decoded chunks."""
        if (row, shard_index) not in self._descriptors:
            object_id = self._row_ids[row]
            path = (
                self._worker.scratch.decoded / object_id
                if shard_index is None
                else self._worker.network.local.get_path(object_id, shard_index)
            )
            try:
                self._descriptors[row, shard_index] = os.open(path, os.O_RDONLY)
            except OSError:
                self._descriptors[row, shard_index] = None
        return self._descriptors[row, shard_index]

    def _read_local(self, chunk_index: int, row: int, payload: memoryview) -> bool:
        layout, prefix, object_id = self._layout, self._prefix, self._row_ids[row]
        shard_index, stripe_index = (
            chunk_index % layout.server_count,
            chunk_index // layout.data_count,
        )
        for source, record_index in ((shard_index, stripe_index), (None, chunk_index)):
            if (descriptor := self._get_descriptor(row, source)) is None:
                continue
            with suppress(OSError):
                os.preadv(descriptor, [prefix, payload], record_index * layout.record_size)
                if prefix[:CHECKSUM_BYTES] == compute_checksum(
                    object_id, shard_index, stripe_index, prefix[CHECKSUM_BYTES:], payload
                ):
                    return True
            if source is not None:
                self._worker.network.local.mark_damaged(object_id, shard_index)
        return False

    async def _decode_batches(
        self, chunk_index: int, batches: list[list[tuple[int, NDArray[np.float32]]]]
    ) -> None:
        layout, network = self._layout, self._worker.network
        stripe_index = chunk_index // layout.data_count
        while batches and self._reader:
            batch = batches.pop()
            # The margin leaves the uploads' reserve untouched.
            has_room = network.local.get_free_bytes() > 2 * self._worker.reserved_bytes
            chunks = [chunk_index] + [
                index
                for index in self._chunk_indexes
                if has_room and index > chunk_index and index // layout.data_count == stripe_index
            ]
            shard_indexes = tuple(index % layout.server_count for index in chunks)
            references = [ObjectReference(self._row_ids[row], layout.size) for row, _ in batch]
            results = await self._reader.read_fragments(
                [
                    FragmentRequest(reference, stripe_index, shard_indexes)
                    for reference in references
                ]
            )
            for (row, destination), fragments in zip(batch, results, strict=True):
                destination[:] = np.frombuffer(fragments[0], np.float32, offset=CODEC_HEADER_BYTES)
                if has_room:
                    with suppress(OSError):
                        self._save_decoded(row, chunks, fragments)

    def _save_decoded(self, row: int, chunks: Sequence[int], fragments: Sequence[Buffer]) -> None:
        """Write records into a sparse file. A hole fails its checksum, and so reads as absent."""
        layout, object_id = self._layout, self._row_ids[row]
        descriptor = os.open(
            self._worker.scratch.decoded / object_id, os.O_RDWR | os.O_CREAT, 0o600
        )
        if (previous := self._descriptors.get((row, None))) is not None:
            os.close(previous)
        self._descriptors[row, None] = descriptor
        for index, fragment in zip(chunks, fragments, strict=True):
            checksum = compute_fragment_checksum(
                object_id, index % layout.server_count, index // layout.data_count, fragment
            )
            os.pwritev(descriptor, [checksum, fragment], index * layout.record_size)
