"""How an object is cut into stripes, fragments and shards.

A stripe is N consecutive chunks of the object. Shard i is a file with chunk i of every stripe, so
chunk c lies in shard c mod N. Each shard is stored on f + 1 servers. There is no parity.
"""

import uuid
from dataclasses import dataclass
from functools import lru_cache

MAX_CHUNK_BYTES = 64 * 1024
_CHUNK_ALIGNMENT_BYTES = 256
CHECKSUM_BYTES = 8
CODEC_HEADER_BYTES = 0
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


def get_copy_count(server_count: int) -> int:
    """Return f + 1, where f is a largest minority."""
    return (server_count + 1) // 2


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

    def get_record_offset(self, stripe_index: int) -> int:
        return stripe_index * self.record_size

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
    data_count = server_count
    if chunk_size is not None:
        stripe_count = -(-size // (data_count * chunk_size))
        return Layout(size, server_count, data_count, stripe_count, chunk_size)
    stripe_count = max(1, -(-size // (data_count * MAX_CHUNK_BYTES)))
    unit_count = max(1, -(-size // (stripe_count * data_count * _CHUNK_ALIGNMENT_BYTES)))
    return Layout(size, server_count, data_count, stripe_count, unit_count * _CHUNK_ALIGNMENT_BYTES)
