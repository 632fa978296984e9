"""The worker task that computes new rows of the Gram matrices over some tiles."""

from collections.abc import Mapping, Sequence

import numpy as np

from layerfair.aggregation import accumulate_gram
from layerfair.aggregation.kernels import MAX_BLOCK_COLUMNS, widen_block
from layerfair.aggregation.packed_matrix import Entries
from layerfair.compute.growing_gram import narrow_entries
from layerfair.compute.piece_rows import Matrix, RowGroup
from layerfair.compute.tile_loader import TileLoader
from layerfair.compute.worker import Worker
from layerfair.tensors.quantization import get_encoded_size
from layerfair.tensors.sketches import get_signs
from layerfair.tensors.tiles import Piece

# Wider blocks amortize adding the product to the float64 sums. Narrower ones stay in the cache.
_MIN_COLUMNS = 1024
_MAX_COLUMNS = 4096
_MAX_BLOCK_VALUE_COUNT = 5 << 20


class GramRows:
    """Sums one layer's products of all rows with the last `new_count`, which are the new ones.

    Columns wait in `block` until it is full. Without `has_new_pairs`, only kept rows are summed.
    """

    def __init__(
        self, block: Matrix, new_count: int, sketch_width: int, has_new_pairs: bool = True
    ) -> None:
        self._block, self._column_count = block, 0
        self._sketch_width = sketch_width
        self._entries = np.zeros((len(block) - new_count * (not has_new_pairs), new_count))
        self._squared_norms = np.zeros(new_count * has_new_pairs)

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
        block, self._column_count = self._block[:, : self._column_count], 0
        for start in range(0, block.shape[1], MAX_BLOCK_COLUMNS):
            columns = block[:, start : start + MAX_BLOCK_COLUMNS]
            values = widen_block(columns, is_sketch=bool(self._sketch_width))
            if len(self._entries) == len(block):
                accumulate_gram(self._entries, values)
            else:
                self._entries += values[: len(self._entries)] @ values[len(self._entries) :].T

    def pack_entries(self) -> Entries:
        """Return this part of the vector that `GrowingGram.replace_rows` takes."""
        self.flush_block()
        new_count = self._entries.shape[1]
        kept, new = np.split(self._entries, [len(self._block) - new_count])
        parts = [kept.ravel()]
        if len(new):
            norms = self._squared_norms if self._sketch_width else new.diagonal()
            parts += new[np.tri(new_count, dtype=np.bool_)], norms
        return narrow_entries(np.concatenate(parts))

    def _reserve_columns(self, count: int) -> int:
        if self._column_count + count > self._block.shape[1]:
            self.flush_block()
        self._column_count += count
        return self._column_count - count


def _get_column_count(row_count: int, new_count: int) -> int:
    count = min(_MAX_COLUMNS, 16 * new_count, _MAX_BLOCK_VALUE_COUNT // row_count)
    return max(1, count // _MIN_COLUMNS) * _MIN_COLUMNS if row_count > 128 else _MAX_COLUMNS


def get_block_width(row_count: int, new_count: int, max_sketch_width: int) -> int:
    """Give each row an odd number of cache lines, so that rows use different cache sets."""
    column_count = max(_get_column_count(row_count, new_count), max_sketch_width)
    return 16 * (column_count // 16 + 1 | 1)


async def compute_gram_rows(
    worker: Worker,
    kept_ids: Sequence[str],
    new_ids: Sequence[str],
    has_new_pairs: bool,
    sketch_widths: Mapping[int, int],
    tile_indexes: Sequence[int],
) -> dict[int, Entries]:
    """Return `GramRows.pack_entries` for each layer in `sketch_widths`."""
    tiles, row_ids = worker.tiling.tiles, [*kept_ids, *new_ids]
    last_pieces = {piece.tensor.layer_index: piece for i in tile_indexes for piece in tiles[i]}
    max_width = max(sketch_widths.get(index, 0) for index in last_pieces)
    value_count = len(row_ids) * get_block_width(len(row_ids), len(new_ids), max_width)
    memory = worker.reserve_buffer("columns", get_encoded_size(value_count, "float32"))
    block = memory.view(np.float32).reshape(len(row_ids), -1)
    grams: dict[int, GramRows] = {}
    entries, current = {}, None
    with TileLoader(worker, row_ids, tile_indexes) as loader:
        for tile_index in tile_indexes:
            await loader.load_tile(tile_index)
            for piece in (p for p in tiles[tile_index] if p.tensor.layer_index in sketch_widths):
                if (index := piece.tensor.layer_index) not in grams:
                    grams[index] = GramRows(
                        block, len(new_ids), sketch_widths[index], has_new_pairs
                    )
                if current and current is not grams[index]:
                    current.flush_block()
                current = grams[index]
                current.add_piece(piece, loader.list_groups(piece))
                if piece is last_pieces[index]:
                    entries[index], current = grams.pop(index).pack_entries(), None
    return entries
