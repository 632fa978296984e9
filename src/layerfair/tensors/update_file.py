"""Read any tiles of an uploaded update, while the rest of its file is still arriving."""

import json
import os
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.errors import InvalidUpdateError
from layerfair.protocol.encodings import (
    ALIASES_METADATA_KEY,
    ENCODING_METADATA_KEY,
    LOCAL_METADATA_KEY,
)
from layerfair.protocol.update_direction import DIRECTION_METADATA_KEY, parse_update_direction
from layerfair.tensors.deltas import (
    check_delta_layout,
    check_delta_values,
    check_tied_changes,
    copy_delta_values,
)
from layerfair.tensors.header import Header, TensorLocation
from layerfair.tensors.quantization import (
    BIT_COUNTS,
    BLOCK_SIZE,
    Encoding,
    count_blocks,
    decode_extreme_blocks,
    get_encoded_size,
)
from layerfair.tensors.schema import ModelSchema
from layerfair.tensors.tiles import Piece, Tiling, get_tiling

_CHECK_VALUE_COUNT = 1 << 19
_HEADER_BYTES_PER_TENSOR = 512
_METADATA_BYTES = 64 * 1024
_MAX_ITEM_BYTES = 8


def get_max_header_size(schema: ModelSchema) -> int:
    # An escaped character takes up to 12 bytes in JSON.
    return _METADATA_BYTES + sum(
        _HEADER_BYTES_PER_TENSOR + 12 * len(t.name) for t in schema.tensors
    )


def get_max_file_size(schema: ModelSchema) -> int:
    return get_max_header_size(schema) + _MAX_ITEM_BYTES * schema.coordinate_count


def get_quantized_shape(value_count: int, encoding: Encoding) -> tuple[int, int]:
    """Return the shape of the U8 tensor that holds a quantized tensor's blocks."""
    return count_blocks(value_count), get_encoded_size(BLOCK_SIZE, encoding)


def _parse_encoding(header: Header) -> Encoding:
    text = header.metadata.get(ENCODING_METADATA_KEY, "float32")
    for encoding in BIT_COUNTS:
        if text == encoding:
            return encoding
    raise InvalidUpdateError(
        f"metadata {ENCODING_METADATA_KEY!r} must be one of {', '.join(BIT_COUNTS)}, "
        f"received {text!r:.80}"
    )


def _resolve_aliases(header: Header) -> dict[str, TensorLocation]:
    text = header.metadata.get(ALIASES_METADATA_KEY, "{}")
    try:
        aliases = {name: header.locations[target] for name, target in json.loads(text).items()}
    except (ValueError, TypeError, AttributeError, KeyError, RecursionError):
        raise InvalidUpdateError(
            f"metadata {ALIASES_METADATA_KEY!r} must be a JSON object whose values name tensors "
            f"of the file, received {text!r:.200}"
        ) from None
    return aliases | header.locations


def _parse_local_names(header: Header) -> set[str]:
    text = header.metadata.get(LOCAL_METADATA_KEY, "[]")
    with suppress(ValueError, RecursionError):
        if isinstance(names := json.loads(text), list) and all(isinstance(n, str) for n in names):
            return set(names)
    raise InvalidUpdateError(
        f"metadata {LOCAL_METADATA_KEY!r} must be a JSON array of names, received {text!r:.200}"
    )


@lru_cache(maxsize=1024)
def _merge_pieces(tiling: Tiling, encoding: Encoding, tile_indexes: range) -> tuple[Piece, ...]:
    """Return the tiles' pieces, joining those of one tensor that no padding separates."""
    merged: list[Piece] = []
    previous_stop = None
    for piece in (piece for index in tile_indexes for piece in tiling.tiles[index]):
        tile_start = piece.tile_index * tiling.tile_sizes[encoding]
        byte_range = piece.get_byte_range(encoding)
        if piece.start and tile_start + byte_range.start == previous_stop:
            merged[-1] = replace(merged[-1], stop=piece.stop)
        else:
            merged.append(piece)
        previous_stop = tile_start + byte_range.stop
    return tuple(merged)


class UpdateFile:
    """An upload whose header matches the model. Frozen tensors may be omitted."""

    def __init__(self, schema: ModelSchema, header: Header, descriptor: int) -> None:
        self.encoding = _parse_encoding(header)
        self.direction = parse_update_direction(
            header.metadata.get(DIRECTION_METADATA_KEY, "weights"),
            f"metadata {DIRECTION_METADATA_KEY!r}",
        )
        self.local_buffer_indexes = schema.find_local_buffers(_parse_local_names(header))
        self._tiling = get_tiling(schema)
        self.tile_size = self._tiling.tile_sizes[self.encoding]
        self._schema, self._descriptor = schema, descriptor
        self._locations = _resolve_aliases(header)
        tensors = [t for t in schema.tensors if not t.is_frozen or t.name in self._locations]
        self._frozen_tensors = [tensor for tensor in tensors if tensor.is_frozen]
        quantized_shapes = {
            tensor.name: get_quantized_shape(tensor.size, self.encoding)
            for tensor in tensors
            if self.encoding != "float32" and schema.is_quantized(tensor)
        }
        check_delta_layout(
            {tensor.name: quantized_shapes.get(tensor.name, tensor.shape) for tensor in tensors},
            {name: location.shape for name, location in self._locations.items()},
        )
        for name in quantized_shapes:
            if (code := self._locations[name].dtype_code) != "U8":
                raise InvalidUpdateError(f"quantized tensor {name!r}: expected U8, received {code}")

    def get_required_size(self, tile_indexes: range) -> int:
        """Return how much of the file must exist before these tiles can be read."""
        return max((self._locate(p).stop for p in self._list_pieces(tile_indexes)), default=0)

    def read_tiles(self, tile_indexes: range) -> tuple[memoryview, list[memoryview]]:
        """Return the validated tiles, and their parts other than padding.

        Quantized tensors keep their bytes, and all others become float32.
        """
        tiles, parts = np.zeros(len(tile_indexes) * self.tile_size, np.uint8), []
        for piece in self._list_pieces(tile_indexes):
            tile_start = (piece.tile_index - tile_indexes.start) * self.tile_size
            part = tiles[tile_start:][piece.get_byte_range(self.encoding)]
            name, offset = piece.tensor.name, self._locate(piece).start
            if (encoding := piece.get_encoding(self.encoding)) != "float32":
                self._read_into(part, offset)
                check_delta_values(name, decode_extreme_blocks(part, encoding))
            elif (dtype := self._locations[name].dtype) == np.float32:
                check_delta_values(name, self._read_into(part, offset).view(np.float32))
            else:
                values = self._read_into(np.empty(piece.size, dtype), offset)
                copy_delta_values(piece.tensor, values, part.view(np.float32))
            parts.append(part.data)
        return tiles.data, parts

    @property
    def has_constrained_tensors(self) -> bool:
        return bool(self._frozen_tensors or self._schema.tied_pairs)

    def check_constrained_tensors(self) -> None:
        """Raise InvalidUpdateError if the complete file changes a frozen tensor or breaks a tie."""
        for tensor in self._frozen_tensors:
            for values in self._iterate_values(self._locations[tensor.name]):
                check_delta_values(tensor.name, values, is_frozen=True)
        check_tied_changes(self._schema, self._are_equal)

    def _are_equal(self, *names: str) -> bool:
        first, second = (self._locations[name] for name in names)
        return first == second or all(
            map(np.array_equal, self._iterate_values(first), self._iterate_values(second))
        )

    def _iterate_values(self, location: TensorLocation) -> Iterator[NDArray[Any]]:
        size = _CHECK_VALUE_COUNT * location.dtype.itemsize
        for start in range(location.start, location.stop, size):
            content = np.empty(min(size, location.stop - start), np.uint8)
            yield self._read_into(content, start).view(location.dtype)

    def _list_pieces(self, tile_indexes: range) -> tuple[Piece, ...]:
        return _merge_pieces(self._tiling, self.encoding, tile_indexes)

    def _locate(self, piece: Piece) -> range:
        """Return the piece's bytes in the file."""
        location, encoding = self._locations[piece.tensor.name], piece.get_encoding(self.encoding)
        if encoding == "float32":
            start, stop = (count * location.dtype.itemsize for count in (piece.start, piece.stop))
        else:
            start, stop = (get_encoded_size(count, encoding) for count in (piece.start, piece.stop))
        return range(location.start + start, location.start + stop)

    def _read_into(self, array: NDArray[Any], offset: int) -> NDArray[Any]:
        count = os.preadv(self._descriptor, [array.view(np.uint8).data], offset)
        if count != array.nbytes:
            raise OSError(f"read {count} bytes of the upload at {offset}, expected {array.nbytes}")
        return array
