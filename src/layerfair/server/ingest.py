"""Stream an upload through validation and erasure coding, then admit it."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from xxhash import xxh3_64_intdigest

from layerfair._support.concurrency import PrioritySemaphore
from layerfair.compute.row_objects import create_row_reference, get_tile_layout
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import Snapshot
from layerfair.protocol.receipts import Receipt
from layerfair.rounds.content_digest import finish_content_hash, start_content_hash
from layerfair.server.admission import Submission, admit_update
from layerfair.server.node import Node
from layerfair.server.spool import Spool
from layerfair.storage.catalog import declare_intent
from layerfair.storage.writer import write_object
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
_TRICKLE_SECONDS = 2.0
# What socket buffers can hold between a member's last byte and the spool.
_BUFFERED_BYTES = 6 << 20


async def open_update_file(node: Node, spool: Spool) -> UpdateFile:
    """Check the header against the model and the body's size first."""
    prefix = await spool.read_prefix(LENGTH_PREFIX_BYTES)
    header_size = get_header_size(prefix, min(spool.total_size, get_max_header_size(node.schema)))
    header = parse_header(await spool.read_prefix(header_size))
    update_file = UpdateFile(node.schema, header, spool.descriptor)
    if header.file_size != spool.total_size:
        raise SafetensorsError(
            f"the safetensors header describes {header.file_size} bytes, "
            f"received {spool.total_size}"
        )
    return update_file


class UpdateStream:
    """The update as validated tiles, hashed the first time that they are read.

    The upload with the fewest bytes left goes first. In a burst, uploads then finish one after
    another at full speed, instead of all at the end with their last bytes in socket buffers.
    """

    def __init__(
        self, submission: Submission, spool: Spool, file: UpdateFile, slots: PrioritySemaphore
    ) -> None:
        self._spool = spool
        self.file = file
        self._slots = slots
        self._hash = start_content_hash(submission.base)
        self._hashed_size = 0
        self._checksums: dict[int, int] = {}

    @asynccontextmanager
    async def read_range(self, start: int, stop: int) -> AsyncIterator[memoryview]:
        tile_indexes = range(start // self.file.tile_size, stop // self.file.tile_size)

        def read_and_hash() -> memoryview:
            content, parts = self.file.read_tiles(tile_indexes)
            # Shards of two passes that encode different bytes would decode to garbage.
            checksum = xxh3_64_intdigest(content)
            if self._checksums.setdefault(start, checksum) != checksum:
                # A RequestError also discards the file, so that no retry resumes from it.
                raise RequestError("unavailable", f"the received file changed near byte {start}")
            if start == self._hashed_size:
                self._hash.update(b"".join(parts))
                self._hashed_size = stop
            return content

        # After a server's failure, the uploads whose members already wait catch up first.
        is_nearly_received = self._spool.total_size - self._spool.received_size < _BUFFERED_BYTES
        if start < self._hashed_size and is_nearly_received:
            yield await asyncio.to_thread(read_and_hash)
            return
        await self._spool.receive_until(self.file.get_required_size(tile_indexes))
        if start and self._spool.received_size == self._spool.total_size:
            yield await asyncio.to_thread(read_and_hash)  # The member waits for this last batch.
            return
        async with self._slots.acquire(
            -max(stop, self._hashed_size), self._spool.receive_buffered, _TRICKLE_SECONDS
        ):
            yield await asyncio.to_thread(read_and_hash)

    async def compute_digest(self, node: Node) -> str:
        """The digest covers values, base version and evaluation, but not tensor order or dtype."""
        layout = get_tile_layout(node.schema, node.table.server_count, self.file.encoding)
        for start, stop in map(layout.get_byte_range, layout.list_batches()):
            if start == self._hashed_size < stop:
                async with self.read_range(start, stop):
                    pass
        await self._spool.receive_until(self._spool.total_size)
        await asyncio.to_thread(self.file.check_frozen_tensors)
        return finish_content_hash(self._hash)


async def ingest_update(
    node: Node,
    submission: Submission,
    snapshot: Snapshot,
    spool: Spool,
    stream: UpdateStream,
    is_resumed: bool,
) -> Receipt:
    async def store_and_admit() -> Receipt:
        reference = create_row_reference("update", node.schema, stream.file.encoding)
        async with declare_intent(node.metadata, reference) as intent:
            await write_object(node.network, reference, stream.read_range, node.reserved_bytes)
            digest = await stream.compute_digest(node)
            receipt = await admit_update(node.ledger, submission, snapshot, digest, intent)
        if receipt is None:
            raise UnavailableError("storing the update took too long and was aborted")
        return receipt

    spool.reserved_bytes = node.reserved_bytes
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
