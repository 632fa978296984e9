"""The stored objects that are rows of the Gram matrices: updates and directions.

In format 2, each chunk of such an object is one tile, and the object's ID names its encoding. In
format 1, the object is one float32 vector and its ID names no encoding.
"""

from layerfair.storage.layout import Layout, ObjectReference, create_reference, get_layout
from layerfair.tensors import ModelSchema
from layerfair.tensors.quantization import BIT_COUNTS, Encoding
from layerfair.tensors.tiles import get_tiling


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
    return next((name for name in BIT_COUNTS if f"-{name}-" in object_id), None)
