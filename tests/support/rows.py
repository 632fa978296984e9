"""Rows in the shard store of a single server."""

import numpy as np

from layerfair.compute.row_objects import create_row_reference
from layerfair.storage.codec import encode_stripes
from layerfair.storage.shards import ShardWrite
from layerfair.tensors.quantization import encode_values


def store_int4_row(worker, values):
    """Store `values`, which are in coordinate order, and return the row's ID."""
    tiling, layout = worker.tiling, worker.layout
    tiles = np.zeros((len(tiling.tiles), layout.chunk_size), np.uint8)
    for piece in tiling.pieces:
        part = values[piece.tensor.start :][piece.start : piece.stop]
        encoded = encode_values(part, piece.get_encoding("int4"))
        tiles[piece.tile_index, piece.get_byte_range("int4")] = encoded
    reference, stripes = create_row_reference("update", worker.schema, "int4"), range(len(tiles))
    shards = encode_stripes(reference.object_id, layout, stripes, tiles.ravel().data, [0])
    worker.network.local.append(ShardWrite(reference, 0, "writer", 0), shards[0])
    return reference.object_id
