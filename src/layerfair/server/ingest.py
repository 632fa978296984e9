"""An upload's pipeline: receive, validate and hash, erasure-code and store, then admit (P1)."""

import asyncio
import time
from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import dataclass, field, replace

from blake3 import blake3
from xxhash import xxh3_64_intdigest

from layerfair._support.concurrency import PrioritySemaphore
from layerfair._support.sockets import unlock_receive_buffer
from layerfair.compute.row_objects import create_row_reference, get_tile_layout
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Snapshot
from layerfair.protocol.receipts import Receipt
from layerfair.rounds.content_digest import finish_content_hash, start_content_hash
from layerfair.server.admission import Submission, admit_update
from layerfair.server.model_context import ModelContext
from layerfair.server.node import Node
from layerfair.server.spool import Spool, evict_partial_uploads
from layerfair.storage.catalog import declare_intent
from layerfair.storage.writer import ObjectWriter
from layerfair.tensors import ModelSchema
from layerfair.tensors.header import (
    LENGTH_PREFIX_BYTES,
    SafetensorsError,
    get_header_size,
    parse_header,
)
from layerfair.tensors.update_file import UpdateFile, get_max_header_size

# A slow upload is only received until its end is near, so that its intent does not expire.
_PROBE_BYTES = 4 << 20
_MAX_STREAMING_SECONDS = 200.0
# A queued upload is read a little this often. A sender whose window stays closed backs off
# exponentially, and would resume long after its turn has come.
_QUEUED_READ_INTERVAL_SECONDS = 2.0
_FLOAT32_BYTES = 4


async def ensure_disk_space(node: Node, size: int) -> None:
    """Evict abandoned uploads if necessary, and raise unless `size` bytes then fit."""
    if node.network.local.get_free_bytes() >= 2 * node.reserved_bytes + size:
        return
    await asyncio.to_thread(evict_partial_uploads, node.scratch.uploads, node.reserved_bytes)
    if node.network.local.get_free_bytes() < node.reserved_bytes + size:
        raise RequestError(
            "insufficient_storage",
            f"{node.config.address.name} is out of disk space: an upload must leave "
            f"{node.reserved_bytes} bytes free",
        )


async def open_update_file(schema: ModelSchema, spool: Spool) -> UpdateFile:
    """Check the header against the model and the body's size first."""
    prefix = await spool.read_prefix(LENGTH_PREFIX_BYTES)
    header_size = get_header_size(prefix, min(spool.total_size, get_max_header_size(schema)))
    header = parse_header(await spool.read_prefix(header_size))
    update_file = UpdateFile(schema, header, spool.descriptor)
    if header.file_size != spool.total_size:
        raise SafetensorsError(
            f"the safetensors header describes {header.file_size} bytes, "
            f"received {spool.total_size}"
        )
    return update_file


@dataclass
class UpdateStream:
    """Receives an update, and passes it on as validated tiles.

    The upload with the fewest bytes left goes first. In a burst, uploads then finish one after
    another at full speed, instead of all at the end with their last bytes in socket buffers.
    """

    submission: Submission
    spool: Spool
    file: UpdateFile
    slots: PrioritySemaphore
    _checksums: dict[int, int] = field(default_factory=dict)

    async def process_batches(
        self, context: ModelContext, writer: ObjectWriter | None = None
    ) -> str:
        """Pass every batch to `writer`, if there is one, and return the content digest."""
        layout = get_tile_layout(
            context.schema, context.node.table.server_count, self.file.encoding
        )
        spool, content_hash = self.spool, start_content_hash(self.submission.base)
        batches = [
            range(start // self.file.tile_size, stop // self.file.tile_size)
            for start, stop in map(layout.get_byte_range, layout.list_batches())
        ]
        for index, tiles in enumerate(batches):
            await spool.receive_until(self.file.get_required_size(tiles))
            with unlock_receive_buffer(spool.connection):
                async with self._acquire_slot(context.schema, tiles):
                    content = await asyncio.to_thread(self._read_tiles, tiles, content_hash)
                    while writer and (next_index := writer.select_next_batch()) <= index:
                        await writer.write_batch(
                            next_index,
                            content
                            if next_index == index
                            else await asyncio.to_thread(self._read_tiles, batches[next_index]),
                        )
                    del content
        await spool.receive_until(spool.total_size)
        if self.file.has_constrained_tensors:
            await asyncio.to_thread(self.file.check_constrained_tensors)
        await spool.verify_content()
        return finish_content_hash(content_hash)

    def _acquire_slot(self, schema: ModelSchema, tiles: range) -> AbstractAsyncContextManager[None]:
        # A member that has sent its last byte waits for the receipt, so its upload goes on.
        if tiles.start and self.spool.received_size == self.spool.total_size:
            return nullcontext()
        # By progress alone, a small model's upload would wait for a large model's whole burst.
        priority = _FLOAT32_BYTES * schema.coordinate_count - tiles.stop * self.file.tile_size
        return self.slots.acquire(
            priority, self.spool.receive_buffered, _QUEUED_READ_INTERVAL_SECONDS
        )

    def _read_tiles(self, tiles: range, content_hash: blake3 | None = None) -> memoryview:
        """Return validated bytes of the stored object, from the part that has been received."""
        content, parts = self.file.read_tiles(tiles)
        # Shards of two passes that encode different bytes would decode to garbage.
        checksum = xxh3_64_intdigest(content)
        if self._checksums.setdefault(tiles.start, checksum) != checksum:
            # A RequestError also discards the file, so that no retry resumes from it.
            raise RequestError("unavailable", f"the received file changed near tile {tiles.start}")
        if content_hash:
            for part in parts:
                content_hash.update(part)
        return content


async def ingest_update(
    context: ModelContext,
    submission: Submission,
    snapshot: Snapshot,
    spool: Spool,
    stream: UpdateStream,
    is_resumed: bool,
) -> Receipt:
    submission = replace(
        submission,
        update_direction=stream.file.direction,
        local_buffer_indexes=stream.file.local_buffer_indexes,
    )

    async def store_and_admit() -> Receipt:
        reference = create_row_reference("update", context.schema, stream.file.encoding)
        async with declare_intent(context.node.metadata, reference) as intent:
            writer = ObjectWriter(context.node.network, reference, context.node.reserved_bytes)
            digest = await stream.process_batches(context, writer)
            receipt = await admit_update(context.lookup, submission, snapshot, digest, intent)
        if receipt is None:
            raise UnavailableError("storing the update took too long and was aborted")
        return receipt

    spool.reserved_bytes = context.node.reserved_bytes
    if not is_resumed:
        await _receive_while_slow(spool)
        started_at = time.monotonic()
        try:
            return await store_and_admit()
        except UnavailableError:
            if time.monotonic() - started_at < _MAX_STREAMING_SECONDS:
                raise
    await spool.receive_until(spool.total_size)
    return await store_and_admit()


async def _receive_while_slow(spool: Spool) -> None:
    """Return once the rest of the body would, at its latest rate, arrive in time."""
    while True:
        started_at = time.monotonic()
        await spool.receive_until(spool.received_size + _PROBE_BYTES)
        remaining_probes = (spool.total_size - spool.received_size) / _PROBE_BYTES
        if (time.monotonic() - started_at) * remaining_probes < _MAX_STREAMING_SECONDS:
            return
