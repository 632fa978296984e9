"""Cut the values of a model's non-frozen tensors into tiles, the units of storage and compute.

A tile covers the same values in every encoding and on any number of servers. A stored update is
its tiles in order, each padded with zeros to the size of the largest. The tiling is therefore part
of the stored format, and so are the constants here.
"""

from collections import Counter
from dataclasses import dataclass
from functools import cached_property, lru_cache

from layerfair.tensors.quantization import BIT_COUNTS, BLOCK_SIZE, Encoding, get_encoded_size
from layerfair.tensors.schema import ModelSchema, TensorSpec

_MAX_TILE_BLOCKS = 512
_MIN_TILE_BLOCKS = 32
# A small model is still spread over the servers.
_MIN_TILE_COUNT = 16
_ALIGNMENT_BYTES = 64
_INT4_BLOCK_BYTES = get_encoded_size(BLOCK_SIZE, "int4")
_MIN_ALIGNED_SIZE = 8 * _MAX_TILE_BLOCKS * BLOCK_SIZE
# A buffer layer named "PARENT -> OWN" is tiled as a part of PARENT, from which it was split.
SUBLAYER_SEPARATOR = " -> "


@dataclass(frozen=True)
class Piece:
    """Values [start, stop) of one flattened tensor. `index` counts the pieces of all tiles."""

    index: int
    tensor: TensorSpec
    start: int
    stop: int
    is_quantized: bool
    tile_index: int
    offsets: dict[Encoding, int]
    """The piece's first byte within its tile, by the encoding of the row."""

    @property
    def size(self) -> int:
        return self.stop - self.start

    def get_encoding(self, update_encoding: Encoding) -> Encoding:
        return update_encoding if self.is_quantized else "float32"

    def get_byte_range(self, update_encoding: Encoding) -> slice:
        """Return the piece's bytes within its tile."""
        start = self.offsets[update_encoding]
        return slice(start, start + get_encoded_size(self.size, self.get_encoding(update_encoding)))


Tile = tuple[Piece, ...]


@dataclass(frozen=True, eq=False)
class Tiling:
    tiles: tuple[Tile, ...]

    @cached_property
    def pieces(self) -> tuple[Piece, ...]:
        return tuple(piece for tile in self.tiles for piece in tile)

    @cached_property
    def tile_sizes(self) -> dict[Encoding, int]:
        """The bytes of every tile, with padding, by encoding."""
        sizes = {}
        for encoding in BIT_COUNTS:
            stops = (piece.get_byte_range(encoding).stop for piece in self.pieces)
            sizes[encoding] = -(-max(stops, default=1) // _ALIGNMENT_BYTES) * _ALIGNMENT_BYTES
        return sizes


def find_aligned_names(schema: ModelSchema) -> set[str]:
    """Large tensors that may be tied are cut alike, so that a step holds their pieces once."""
    tensors = [t for t in schema.tensors if t.size >= _MIN_ALIGNED_SIZE and not t.is_frozen]
    keys = {
        t.name: (schema.layers[t.layer_index].name.partition(SUBLAYER_SEPARATOR)[0], t.shape)
        if schema.layers[t.layer_index].is_buffer
        else (t.layer_index, t.shape)
        for t in tensors
    }
    key_counts = Counter(keys.values())
    return {name for name, key in keys.items() if key_counts[key] > 1}


@lru_cache(maxsize=4)
def get_tiling(schema: ModelSchema) -> Tiling:
    """Fill the tiles in coordinate order, up to one size in the int4 encoding."""
    tensors = [tensor for tensor in schema.tensors if not tensor.is_frozen]
    encodings: list[Encoding] = ["int4" if schema.is_quantized(t) else "float32" for t in tensors]
    total_bytes = sum(map(get_encoded_size, (tensor.size for tensor in tensors), encodings))
    block_count = -(-total_bytes // (_MIN_TILE_COUNT * _INT4_BLOCK_BYTES))
    capacity = _INT4_BLOCK_BYTES * min(_MAX_TILE_BLOCKS, max(_MIN_TILE_BLOCKS, block_count))
    aligned_names = find_aligned_names(schema)
    tiles: list[list[Piece]] = []
    free_bytes = piece_count = 0
    for tensor, encoding in zip(tensors, encodings, strict=True):
        if tensor.name in aligned_names:
            free_bytes = 0
        start, block_bytes = 0, get_encoded_size(BLOCK_SIZE, encoding)
        while start < tensor.size:
            if free_bytes < block_bytes:
                tiles.append([])
                free_bytes = capacity
            stop = min(tensor.size, start + free_bytes // block_bytes * BLOCK_SIZE)
            tile, is_quantized = tiles[-1], encoding != "float32"
            offsets = {e: tile[-1].get_byte_range(e).stop if tile else 0 for e in BIT_COUNTS}
            tile.append(
                Piece(piece_count, tensor, start, stop, is_quantized, len(tiles) - 1, offsets)
            )
            free_bytes -= get_encoded_size(stop - start, encoding)
            start, piece_count = stop, piece_count + 1
    return Tiling(tuple(map(tuple, tiles)) or ((),))
