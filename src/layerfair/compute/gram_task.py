"""The worker task that computes new rows of the Gram matrices over some tiles."""

import itertools
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import closing

import numpy as np

from layerfair.aggregation import accumulate_gram
from layerfair.aggregation.kernels import MAX_BLOCK_COLUMNS, widen_block
from layerfair.aggregation.packed_matrix import Entries
from layerfair.compute.growing_gram import narrow_entries
from layerfair.compute.piece_rows import Matrix, RowGroup
from layerfair.compute.saved_sketches import Indexes, SavedSketches, SketchColumns, SketchSlots
from layerfair.compute.tile_loader import RowSubsets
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
            self._write_sketches(piece, groups, self._reserve_columns(width))
            return
        column_count = _get_column_count(len(self._block), self._entries.shape[1])
        for start in range(0, piece.size, column_count):
            stop = min(piece.size, start + column_count)
            column = self._reserve_columns(stop - start)
            for group in groups:
                group.decode_columns(start, stop, self._block, column)

    async def add_sketches(
        self,
        pieces: Sequence[Piece],
        saved: SavedSketches,
        load_groups: Callable[[Indexes, Piece], Awaitable[list[RowGroup]]],
    ) -> None:
        """Like `add_piece` for pieces of one tile, but load only rows without saved sketches."""
        width = _count_columns(pieces, self._sketch_width)
        columns = SketchColumns(pieces[0].index, self._block, self._reserve_columns(width), width)
        kept, new = np.split(np.arange(len(self._block)), [-self._entries.shape[1]])
        absent, column = saved.load_rows(columns, kept), columns.start
        rows = np.concatenate([absent, new])
        for piece in pieces:
            self._write_sketches(piece, await load_groups(rows, piece), column)
            column += min(piece.size, self._sketch_width)
        # Of the tasks that share the new rows, only the one with their pairs saves them.
        saved.save_rows(columns, rows if len(self._squared_norms) else absent)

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

    def _write_sketches(self, piece: Piece, groups: Sequence[RowGroup], column: int) -> None:
        signs, width = get_signs(piece), min(piece.size, self._sketch_width)
        for group in groups:
            group.write_sketches(signs, width, self._squared_norms, self._block, column)

    def _reserve_columns(self, count: int) -> int:
        if self._column_count + count > self._block.shape[1]:
            self.flush_block()
        self._column_count += count
        return self._column_count - count


def _count_columns(pieces: Sequence[Piece], sketch_width: int) -> int:
    return sum(min(piece.size, sketch_width) for piece in pieces)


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
    slots: SketchSlots,
) -> dict[int, Entries]:
    """Return `GramRows.pack_entries` for each layer in `sketch_widths`."""
    tiles, row_ids = worker.tiling.tiles, [*kept_ids, *new_ids]
    runs = [
        (index, list(pieces))
        for tile_index in tile_indexes
        for index, pieces in itertools.groupby(tiles[tile_index], lambda p: p.tensor.layer_index)
        if index in sketch_widths
    ]
    last_runs = dict(runs)
    max_width = max((_count_columns(pieces, sketch_widths[i]) for i, pieces in runs), default=0)
    value_count = len(row_ids) * get_block_width(len(row_ids), len(new_ids), max_width)
    memory = worker.reserve_buffer("columns", get_encoded_size(value_count, "float32"))
    block, all_rows = memory.view(np.float32).reshape(len(row_ids), -1), np.arange(len(row_ids))
    # A tile with a piece of an exact layer is loaded for all rows anyway.
    exact_tiles = {pieces[0].tile_index for index, pieces in runs if not sketch_widths[index]}
    saved = worker.kernels and SavedSketches(worker, worker.kernels, row_ids, slots)
    grams: dict[int, GramRows] = {}
    entries, current = {}, None
    with closing(RowSubsets(worker, row_ids, tile_indexes)) as subsets:
        for index, pieces in runs:
            if index not in grams:
                grams[index] = GramRows(block, len(new_ids), sketch_widths[index], has_new_pairs)
            if current and current is not grams[index]:
                current.flush_block()
            current = grams[index]
            if saved and pieces[0].tile_index not in exact_tiles:
                await current.add_sketches(pieces, saved, subsets.load_groups)
            else:
                for piece in pieces:
                    current.add_piece(piece, await subsets.load_groups(all_rows, piece))
            if pieces is last_runs[index]:
                entries[index], current = grams.pop(index).pack_entries(), None
    return entries
