"""The worker task that computes new rows of the Gram matrices over some tiles."""

from collections.abc import Mapping, Sequence

import numpy as np

from layerfair.aggregation import accumulate_gram
from layerfair.compute.piece_rows import Matrix, RowGroup, allocate_matrix
from layerfair.compute.tile_loader import TileLoader
from layerfair.compute.triangles import Triangle, pack_rows
from layerfair.compute.worker import Worker
from layerfair.tensors.sketches import get_signs
from layerfair.tensors.tiles import Piece

# Wider blocks amortize adding the product to the float64 sums. Narrower ones stay in the cache.
_MIN_COLUMNS = 1024
_MAX_COLUMNS = 4096
_MAX_BLOCK_VALUE_COUNT = 5 << 20


class GramRows:
    """Sums one layer's new Gram rows. Columns wait in `block` until it is full."""

    def __init__(self, block: Matrix, new_count: int, sketch_width: int) -> None:
        self._block, self._column_count = block, 0
        self._sketch_width = sketch_width
        self._entries = np.zeros((1 + len(block), new_count))
        self._squared_norms = np.zeros(len(block))

    def add_piece(self, piece: Piece, groups: Sequence[RowGroup]) -> None:
        if width := min(piece.size, self._sketch_width):
            column = self._reserve_columns(width)
            for group in groups:
                group.write_sketches(
                    get_signs(piece), width, self._squared_norms, self._block, column
                )
            return
        column_count = _get_column_count(len(self._block), self._entries.shape[1])
        for start in range(0, piece.size, column_count):
            stop = min(piece.size, start + column_count)
            column = self._reserve_columns(stop - start)
            for group in groups:
                group.decode_columns(start, stop, self._block, column)

    def flush_block(self) -> None:
        if self._column_count:
            accumulate_gram(self._entries[1:], self._block[:, : self._column_count])
        self._column_count = 0

    def pack_triangle(self) -> Triangle:
        self.flush_block()
        new_count = self._entries.shape[1]
        diagonal = self._entries[-new_count:].diagonal()
        self._entries[0] = self._squared_norms[-new_count:] if self._sketch_width else diagonal
        return pack_rows(self._entries.T)

    def _reserve_columns(self, count: int) -> int:
        if self._column_count + count > self._block.shape[1]:
            self.flush_block()
        self._column_count += count
        return self._column_count - count


def _get_column_count(row_count: int, new_count: int) -> int:
    count = min(_MAX_COLUMNS, 16 * new_count, _MAX_BLOCK_VALUE_COUNT // row_count)
    return max(1, count // _MIN_COLUMNS) * _MIN_COLUMNS if row_count > 128 else _MAX_COLUMNS


def allocate_block(row_count: int, new_count: int, max_sketch_width: int) -> Matrix:
    """Give each row an odd number of cache lines, so that rows use different cache sets."""
    column_count = max(_get_column_count(row_count, new_count), max_sketch_width)
    return allocate_matrix(row_count, 16 * (column_count // 16 + 1 | 1))


async def compute_gram_rows(
    worker: Worker,
    row_ids: Sequence[str],
    first_new_row: int,
    sketch_widths: Mapping[int, int],
    tile_indexes: Sequence[int],
) -> dict[int, Triangle]:
    """Return the packed rows from `first_new_row` on, for each layer in `sketch_widths`."""
    tiles, new_count = worker.tiling.tiles, len(row_ids) - first_new_row
    last_pieces = {piece.tensor.layer_index: piece for i in tile_indexes for piece in tiles[i]}
    max_width = max(sketch_widths.get(index, 0) for index in last_pieces)
    block = allocate_block(len(row_ids), new_count, max_width)
    grams: dict[int, GramRows] = {}
    triangles, current = {}, None
    with TileLoader(worker, row_ids, tile_indexes) as loader:
        async for piece, groups in loader.iterate_pieces(sketch_widths):
            if (index := piece.tensor.layer_index) not in grams:
                grams[index] = GramRows(block, new_count, sketch_widths[index])
            if current and current is not grams[index]:
                current.flush_block()
            current = grams[index]
            current.add_piece(piece, groups)
            if piece is last_pieces[index]:
                triangles[index], current = grams.pop(index).pack_triangle(), None
    return triangles
