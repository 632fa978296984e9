"""Load one chunk of many rows into a block, from local shards or by decoding."""

import itertools
import os
from collections.abc import Sequence
from contextlib import suppress
from typing import Self

import numpy as np
from numpy.typing import NDArray

from layerfair._support.concurrency import gather_or_cancel
from layerfair.compute.assignment import COORDINATE_BYTES
from layerfair.compute.worker import Worker
from layerfair.storage.codec import Buffer, compute_checksum, compute_fragment_checksum
from layerfair.storage.layout import (
    CHECKSUM_BYTES,
    CODEC_HEADER_BYTES,
    RECORD_PREFIX_BYTES,
    ObjectReference,
)
from layerfair.storage.reader import FragmentRequest, ObjectReader, open_reader

_DECODE_BATCH_STRIPES = 8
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

    async def load_chunk(
        self, chunk_index: int, rows: Sequence[int], block: NDArray[np.float32]
    ) -> None:
        """Fill `block[i]` with the verified chunk of row `rows[i]`."""
        absent = [
            (row, destination)
            for row, destination in zip(rows, block, strict=False)
            if not self._try_read_local(chunk_index, row, destination.data)
        ]
        if absent:
            await self._restore_rows(chunk_index, dict(absent))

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

    def _try_read_local(self, chunk_index: int, row: int, payload: memoryview) -> bool:
        """Fill `payload` and return whether it is verified. Marks a corrupt shard for repair."""
        layout, prefix, object_id = self._layout, self._prefix, self._row_ids[row]
        shard_index = chunk_index % layout.server_count
        stripe_index = chunk_index // layout.data_count
        # Chunks come first in a shard's file, in order.
        positions = ((shard_index, chunk_index // layout.server_count), (None, chunk_index))
        for source, record_index in positions:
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

    async def _restore_rows(
        self, chunk_index: int, destinations: dict[int, NDArray[np.float32]]
    ) -> None:
        """Fetch the chunk and, to save round trips, the later ones that these rows will lack."""
        layout, network = self._layout, self._worker.network
        reader = self._reader = self._reader or await open_reader(network, self._row_ids)
        later_chunks = [index for index in self._chunk_indexes if index > chunk_index]
        # The margin leaves the uploads' reserve untouched.
        required_bytes = len(destinations) * (len(later_chunks) + 1) * layout.record_size
        has_room = network.local.get_free_bytes() > 2 * self._worker.reserved_bytes + required_bytes
        chunks_by_stripe = {
            stripe_index: list(chunks)
            for stripe_index, chunks in itertools.groupby(
                [chunk_index, *(later_chunks if has_room else ())],
                lambda index: index // layout.data_count,
            )
        }
        pending = list(itertools.product(destinations, chunks_by_stripe))

        async def restore_pending() -> None:
            while batch := pending[-_DECODE_BATCH_STRIPES:]:
                del pending[-_DECODE_BATCH_STRIPES:]
                requests = [
                    FragmentRequest(
                        ObjectReference(self._row_ids[row], layout.size),
                        stripe_index,
                        tuple(
                            index % layout.server_count for index in chunks_by_stripe[stripe_index]
                        ),
                    )
                    for row, stripe_index in batch
                ]
                results = await reader.read_fragments(requests)
                for (row, stripe_index), fragments in zip(batch, results, strict=True):
                    chunks = chunks_by_stripe[stripe_index]
                    if chunks[0] == chunk_index:
                        values = np.frombuffer(fragments[0], np.float32, offset=CODEC_HEADER_BYTES)
                        destinations[row][:] = values
                    if has_room:
                        with suppress(OSError):
                            self._save_decoded(row, chunks, fragments)

        # Two batches at a time, so that one is transferred while the other is decoded.
        await gather_or_cancel(restore_pending() for _ in range(2))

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
