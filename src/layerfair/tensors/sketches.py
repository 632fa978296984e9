"""The linear map that shortens the rows of a large layer before their Gram matrix is computed.

It is a CountSketch of each piece: the values get pseudorandom signs, and value i is added to column
i mod width. Pieces share no column, so the matrix is a sum over tiles, on any number of servers.
Measurements: journal/sketched-hessian.md.
"""

import hashlib
from collections.abc import Collection, Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from layerfair.tensors.quantization import BIT_COUNTS
from layerfair.tensors.schema import Layer, ModelSchema
from layerfair.tensors.tiles import Piece, get_tiling

# With fewer rows, or a smaller ratio of size to width, the exact matrix costs less than the passes.
_MIN_ROW_COUNT = 64
_MIN_COMPRESSION = 4
# From this many rows on, the passes cost so little beside the products that half that ratio pays.
_MIN_LOW_COMPRESSION_ROW_COUNT = 256
# Products cost rows² x width and a pass rows x size, so more rows get more passes, not columns.
_MIN_LAYER_WIDTH = 32768
# This width usually saves the third pass, and with up to this many rows costs less than that pass.
_TWO_PASS_WIDTH = 110_000
_MAX_TWO_PASS_ROW_COUNT = 1024
_MIN_TWO_PASS_SIZE = 3 * _TWO_PASS_WIDTH
# For layers whose updates are concentrated in a few pieces.
_MIN_PIECE_WIDTH = 1024
_SIGN_COUNT = 1 << 17
_SIGN_STRIDE = 40503


def round_row_count(row_count: int) -> int:
    """Round up to a power of two, so that plans rarely change while updates arrive."""
    return 1 << max(0, row_count - 1).bit_length()


def plan_sketch_widths(
    schema: ModelSchema, bit_counts: Sequence[int], row_count: int
) -> tuple[int, ...]:
    """Return by layer the columns of each piece's sketch, or 0 for an exact Gram matrix.

    A layer whose step is not quantized has no margin that could absorb the sketch's error.
    """
    if row_count < _MIN_ROW_COUNT:
        return (0,) * len(schema.layers)
    min_compression = _MIN_COMPRESSION / (1 if row_count < _MIN_LOW_COMPRESSION_ROW_COUNT else 2)
    if row_count > _MAX_TWO_PASS_ROW_COUNT:
        min_compression = 1  # Even then, the products are float32 and need no read of the rows.
    piece_size = max((piece.size for piece in get_tiling(schema).pieces), default=0)

    def plan_width(layer: Layer, bit_count: int) -> int:
        if layer.size < min_compression * _MIN_LAYER_WIDTH or bit_count == BIT_COUNTS["float32"]:
            return 0
        has_two_passes = row_count <= _MAX_TWO_PASS_ROW_COUNT and layer.size >= _MIN_TWO_PASS_SIZE
        layer_width = _TWO_PASS_WIDTH if has_two_passes else _MIN_LAYER_WIDTH
        # An odd width spreads each column of a weight matrix over all columns of the sketch.
        return max(_MIN_PIECE_WIDTH, layer_width * piece_size // layer.size) | 1

    return tuple(map(plan_width, schema.layers, bit_counts))


def remove_sketches(
    widths: Sequence[int], layer_indexes: Collection[int], failure_count: int
) -> tuple[int, ...]:
    """Return the widths after the sketches of these layers failed. A second failure removes all."""
    return tuple(
        0 if failure_count > 1 or index in layer_indexes else width
        for index, width in enumerate(widths)
    )


@cache
def _get_sign_table() -> NDArray[np.float32]:
    content = hashlib.shake_128(b"layerfair sketch").digest(_SIGN_COUNT // 8)
    return 1 - 2 * np.unpackbits(np.frombuffer(content, np.uint8)).astype(np.float32)


def get_signs(piece: Piece) -> NDArray[np.float32]:
    start = piece.index * _SIGN_STRIDE % (_SIGN_COUNT // 2)
    return _get_sign_table()[start : start + piece.size]


def sketch_rows(
    rows: NDArray[np.float32], signs: NDArray[np.float32], width: int
) -> NDArray[np.float32]:
    """Return the sketches of `rows`, which have at least `width` columns."""
    stop = len(signs) - len(signs) % width
    segments = rows[:, :stop].reshape(len(rows), -1, width)
    sketches: NDArray[np.float32] = np.einsum(
        "rsc,sc->rc", segments, signs[:stop].reshape(-1, width)
    )
    sketches[:, : len(signs) - stop] += rows[:, stop:] * signs[stop:]
    return sketches
