"""Hash and erasure-code the beginning of a file while worker tasks still write the rest."""

import asyncio
import os
import uuid
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from layerfair._support.concurrency import gather_or_cancel
from layerfair.compute.worker import Worker, WorkerPool
from layerfair.errors import UnavailableError
from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import CHECKSUM_BYTES, ObjectReference, StoredModel
from layerfair.storage.model_cache import (
    BLOCK_BYTES,
    FileHasher,
    ModelCache,
    compute_block_checksums,
)
from layerfair.storage.network import ShardNetwork
from layerfair.storage.shards import ShardWrite


class PartialFile:
    """`starts` has, for each task that writes to `path`, the lowest offset that it writes."""

    def __init__(
        self, path: Path, reference: ObjectReference, starts: Mapping[asyncio.Task[Any], int]
    ) -> None:
        self.reference = reference
        self._path = path
        self._writes = sorted(starts.items(), key=lambda item: item[1])
        self._finished_count = 0
        self._hasher = FileHasher()
        # The offset and the checksums of the blocks that each batch has encoded.
        self._encoded_blocks: list[tuple[int, bytes]] = []

    async def hash_content(self) -> None:
        while (offset := self._hasher.offset) < self.reference.size:
            stop = await self._wait_for_prefix(offset + BLOCK_BYTES)
            if stop < self.reference.size:
                stop -= stop % BLOCK_BYTES
            await asyncio.to_thread(self._hasher.read_blocks, self._path, stop)

    async def store_shards(
        self, pool: WorkerPool, network: ShardNetwork, shard_indexes: frozenset[int]
    ) -> None:
        """The first batch creates a shard and the last seals it. The others run in parallel."""
        layout = network.get_layout(self.reference)
        batches, writer_id = layout.list_batches(), uuid.uuid4().hex

        async def store_batches(sequence: Iterable[range]) -> None:
            for stripes in sequence:
                start, stop = _expand_to_blocks(self.reference, *layout.get_byte_range(stripes))
                await self._wait_for_prefix(stop)
                checksums = await pool.run(
                    store_local_shards,
                    self._path,
                    self.reference,
                    shard_indexes,
                    writer_id,
                    stripes,
                )
                self._encoded_blocks.append((start, checksums))

        stride = max(1, pool.worker_count // 2)
        for phase in (batches[:1], batches[1:-1], batches[1:][-1:]):
            await gather_or_cancel(
                store_batches(phase[i::stride]) for i in range(len(phase[:stride]))
            )

    def move_to_cache(self, cache: ModelCache) -> StoredModel:
        """Call after `store_shards`, since another job may recycle and overwrite a cached file."""
        for start, checksums in self._encoded_blocks:
            offset = start // BLOCK_BYTES * CHECKSUM_BYTES
            if self._hasher.checksums[offset : offset + len(checksums)] != checksums:
                raise UnavailableError(f"{self._path} changed between its hash and its encoding")
        digest = cache.insert(self._path, self.reference.object_id, hasher=self._hasher)
        return StoredModel(self.reference, digest)

    async def _wait_for_prefix(self, min_size: int) -> int:
        """Return how many leading bytes are final, once those are `min_size` or the whole file."""
        while self._finished_count < len(self._writes):
            task, start = self._writes[self._finished_count]
            if task.done():
                task.result()
                self._finished_count += 1
            elif start < min(min_size, self.reference.size):
                await task
            else:
                return start
        return self.reference.size


def _expand_to_blocks(reference: ObjectReference, start: int, stop: int) -> tuple[int, int]:
    return start - start % BLOCK_BYTES, min(reference.size, stop + -stop % BLOCK_BYTES)


async def store_local_shards(
    worker: Worker,
    path: Path,
    reference: ObjectReference,
    shard_indexes: frozenset[int],
    writer_id: str,
    stripes: range,
) -> bytes:
    """Encode `stripes` of this server's shards, from an object whose content is in `path`.

    Return the checksums of the blocks that were read.
    """
    layout = worker.network.get_layout(reference)
    start, stop = layout.get_byte_range(stripes)
    offset, end = _expand_to_blocks(reference, start, stop)
    with path.open("rb", buffering=0) as file:
        blocks = memoryview(os.pread(file.fileno(), end - offset, offset))
    if len(blocks) != end - offset:
        raise OSError(f"{path} ends before byte {end}")
    content = blocks[start - offset : stop - offset]
    shards = encode_stripes(reference.object_id, layout, stripes, content, shard_indexes)
    for shard_index, records in shards.items():
        write = ShardWrite(reference, shard_index, writer_id, stripes.start)
        worker.network.local.append(write, records)
    return compute_block_checksums(blocks)
