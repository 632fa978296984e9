"""The stored objects that are rows of the Gram matrices: updates and directions.

In format 2, each chunk of such an object is one tile, and the object's ID names its encoding. In
format 1, the object is one float32 vector and its ID names no encoding.
"""

import itertools
from collections.abc import Sequence

import numpy as np

from layerfair.storage.layout import Layout, ObjectReference, create_reference, get_layout
from layerfair.tensors import ModelSchema
from layerfair.tensors.quantization import BIT_COUNTS, Encoding
from layerfair.tensors.tiles import get_tiling

_ENCODINGS: dict[str, Encoding] = {name: name for name in BIT_COUNTS}


def get_tile_layout(schema: ModelSchema, server_count: int, encoding: Encoding = "int4") -> Layout:
    """Return the layout of rows in `encoding`. Only its byte sizes depend on the encoding."""
    return get_layout(
        get_row_size(schema, encoding), server_count, get_tiling(schema).tile_sizes[encoding]
    )


def get_row_size(schema: ModelSchema, encoding: Encoding) -> int:
    """Return the bytes of a row, padding included."""
    tiling = get_tiling(schema)
    return len(tiling.tiles) * tiling.tile_sizes[encoding]


def create_row_reference(kind: str, schema: ModelSchema, encoding: Encoding) -> ObjectReference:
    tile_size = get_tiling(schema).tile_sizes[encoding]
    return create_reference(f"{kind}-{encoding}", get_row_size(schema, encoding), tile_size)


def get_row_encoding(object_id: str) -> Encoding | None:
    """Return None for an object of format 1."""
    return _ENCODINGS.get(object_id.split("-", 2)[1])


def split_row_blocks(schema: ModelSchema, row_ids: Sequence[str], max_bytes: int) -> list[slice]:
    """Return at least one block of rows. A tile of each takes up to about `max_bytes`."""
    sizes = get_tiling(schema).tile_sizes
    stops = np.cumsum([0, *(sizes[get_row_encoding(row_id) or "float32"] for row_id in row_ids)])
    block_count = max(1, -(-stops[-1] // max_bytes))
    boundaries = np.searchsorted(stops, np.linspace(0, stops[-1], block_count + 1)[1:])
    return list(itertools.starmap(slice, itertools.pairwise([0, *np.unique(boundaries).tolist()])))
