"""How an object is cut into stripes, fragments and shards.

A stripe is k consecutive chunks of the object. Its fragments 0 to k - 1 are those chunks, and the
rest are parity. A shard is a file with one fragment of every stripe, so any k distinct shards
recover the object. Shard i < N is at home on server i, and rotates through the fragment indexes
such that chunk c lies in shard c mod N. Shards from N on are extra parity for degraded writes.
In a shard's file the chunks precede the parity, so that the parity can leave the page cache.
"""

import uuid
from dataclasses import dataclass
from functools import lru_cache

from layerfair._support.quorum import get_majority_count

MAX_CHUNK_BYTES = 64 * 1024
_CHUNK_ALIGNMENT_BYTES = 256
CHECKSUM_BYTES = 8
CODEC_HEADER_BYTES = 80
RECORD_PREFIX_BYTES = CHECKSUM_BYTES + CODEC_HEADER_BYTES
_BATCH_BYTES = 4 << 20


@dataclass(frozen=True)
class ObjectReference:
    object_id: str
    size: int

    def get_layout(self, server_count: int) -> "Layout":
        """Return the object's layout on `server_count` servers.

        An ID is KIND-CHUNK_SIZE-UUID, or KIND-UUID if the chunk size follows from `size`.
        """
        text = self.object_id.rpartition("-")[0].rpartition("-")[2]
        return get_layout(self.size, server_count, int(text) if text.isdecimal() else None)


@dataclass(frozen=True)
class StoredModel:
    """A model or step file, and its SHA-256 digest."""

    reference: ObjectReference
    digest: str


def create_reference(kind: str, size: int, chunk_size: int | None = None) -> ObjectReference:
    """Return a reference with a new ID, so that two write attempts never share a shard."""
    prefix = kind if chunk_size is None else f"{kind}-{chunk_size}"
    return ObjectReference(f"{prefix}-{uuid.uuid4().hex}", size)


@dataclass(frozen=True)
class Layout:
    size: int
    server_count: int
    data_count: int
    stripe_count: int
    chunk_size: int

    @property
    def stripe_size(self) -> int:
        return self.data_count * self.chunk_size

    @property
    def record_size(self) -> int:
        return RECORD_PREFIX_BYTES + self.chunk_size

    @property
    def chunk_count(self) -> int:
        """The number of chunks that hold more than padding."""
        return -(-self.size // self.chunk_size)

    def get_fragment_index(self, shard_index: int, stripe_index: int) -> int:
        if shard_index >= self.server_count:
            return shard_index
        return (shard_index - stripe_index * self.data_count) % self.server_count

    def get_parity_offset(self, shard_index: int) -> int:
        return self._count_chunks(shard_index, self.stripe_count) * self.record_size

    def get_record_offset(self, shard_index: int, stripe_index: int) -> int:
        chunk_count = self._count_chunks(shard_index, stripe_index)
        if self.get_fragment_index(shard_index, stripe_index) < self.data_count:
            return chunk_count * self.record_size
        return self.get_parity_offset(shard_index) + (stripe_index - chunk_count) * self.record_size

    def _count_chunks(self, shard_index: int, stripe_count: int) -> int:
        if shard_index >= self.server_count:
            return 0
        return len(range(shard_index, stripe_count * self.data_count, self.server_count))

    def locate_chunk(self, chunk_index: int) -> tuple[int, int, int]:
        """Return the chunk's shard, its stripe, and the index of its record in the shard's file."""
        record_index, shard_index = divmod(chunk_index, self.server_count)
        return shard_index, chunk_index // self.data_count, record_index

    def list_data_shards(self, stripe_index: int) -> tuple[int, ...]:
        """Return the shards that hold the stripe's chunks, in the chunks' order."""
        first_chunk = stripe_index * self.data_count
        return tuple((first_chunk + i) % self.server_count for i in range(self.data_count))

    def get_byte_range(self, stripes: range) -> tuple[int, int]:
        return stripes.start * self.stripe_size, min(self.size, stripes.stop * self.stripe_size)

    def list_batches(self) -> list[range]:
        """Split the stripes into runs of similar length, each transferred in one request."""
        length = -(-self.stripe_count // max(1, round(self.size / _BATCH_BYTES)))
        starts = range(0, self.stripe_count, length)
        return [range(start, min(start + length, self.stripe_count)) for start in starts]


@lru_cache(maxsize=256)
def get_layout(size: int, server_count: int, chunk_size: int | None = None) -> Layout:
    data_count = get_majority_count(server_count)
    if chunk_size is not None:
        stripe_count = -(-size // (data_count * chunk_size))
        return Layout(size, server_count, data_count, stripe_count, chunk_size)
    stripe_count = max(1, -(-size // (data_count * MAX_CHUNK_BYTES)))
    unit_count = max(1, -(-size // (stripe_count * data_count * _CHUNK_ALIGNMENT_BYTES)))
    return Layout(size, server_count, data_count, stripe_count, unit_count * _CHUNK_ALIGNMENT_BYTES)
