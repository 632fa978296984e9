"""The worker task that computes new rows of exact Gram matrices over some tiles."""

from collections.abc import Collection, Sequence
from contextlib import closing

import numpy as np

from layerfair.aggregation import accumulate_gram
from layerfair.aggregation.kernels import widen_block
from layerfair.aggregation.packed_matrix import Entries
from layerfair.compute.gram_plan import list_segments
from layerfair.compute.growing_gram import narrow_entries
from layerfair.compute.piece_rows import Matrix, RowGroup
from layerfair.compute.tile_loader import RowSubsets
from layerfair.compute.worker import Worker
from layerfair.tensors.quantization import get_encoded_size
from layerfair.tensors.tiles import Piece

# Wider blocks amortize adding the product to the float64 sums. Narrower ones stay in the cache.
_MIN_COLUMNS = 1024
_MAX_COLUMNS = 4096
_MAX_BLOCK_VALUE_COUNT = 5 << 20


class _GramRows:
    """Sums one layer's products of all rows with the last `new_count`, which are the new ones.

    Columns wait in `block` until it is full. Without `has_new_pairs`, only kept rows are summed.
    """

    def __init__(self, block: Matrix, new_count: int, has_new_pairs: bool) -> None:
        self._block, self._column_count = block, 0
        self._entries = np.zeros((len(block) - new_count * (not has_new_pairs), new_count))

    def add_piece(self, piece: Piece, groups: Sequence[RowGroup]) -> None:
        column_count = _get_column_count(len(self._block), self._entries.shape[1])
        for start in range(0, piece.size, column_count):
            stop = min(piece.size, start + column_count)
            if self._column_count + stop - start > self._block.shape[1]:
                self.flush_block()
            for group in groups:
                group.decode_columns(start, stop, self._block, self._column_count)
            self._column_count += stop - start

    def flush_block(self) -> None:
        block, self._column_count = self._block[:, : self._column_count], 0
        values = widen_block(block, is_sketch=False)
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
            parts += new[np.tri(new_count, dtype=np.bool_)], new.diagonal()
        return narrow_entries(np.concatenate(parts))


def _get_column_count(row_count: int, new_count: int) -> int:
    count = min(_MAX_COLUMNS, 16 * new_count, _MAX_BLOCK_VALUE_COUNT // row_count)
    return max(1, count // _MIN_COLUMNS) * _MIN_COLUMNS if row_count > 128 else _MAX_COLUMNS


def reserve_block(worker: Worker, row_count: int, min_column_count: int) -> Matrix:
    """Give each row an odd number of cache lines, so that rows use different cache sets."""
    value_count = row_count * 16 * (min_column_count // 16 + 1 | 1)
    memory = worker.reserve_buffer("columns", get_encoded_size(value_count, "float32"))
    return memory.view(np.float32).reshape(row_count, -1)


async def compute_exact_rows(
    worker: Worker,
    kept_ids: Sequence[str],
    new_ids: Sequence[str],
    has_new_pairs: bool,
    layer_indexes: Collection[int],
    tile_indexes: Sequence[int],
) -> dict[int, Entries]:
    """Return `_GramRows.pack_entries` for each of these layers that the tiles hold."""
    row_ids = [*kept_ids, *new_ids]
    segments = list_segments(worker.tiling, tile_indexes, dict.fromkeys(layer_indexes, 0))
    last_segments = {segment.layer_index: segment for segment in segments}
    block = reserve_block(worker, len(row_ids), _get_column_count(len(row_ids), len(new_ids)))
    grams: dict[int, _GramRows] = {}
    entries, current, all_rows = {}, None, np.arange(len(row_ids))
    with closing(RowSubsets(worker, row_ids, tile_indexes)) as subsets:
        for segment in segments:
            if (index := segment.layer_index) not in grams:
                grams[index] = _GramRows(block, len(new_ids), has_new_pairs)
            if current and current is not grams[index]:
                current.flush_block()
            current = grams[index]
            for piece in segment.pieces:
                current.add_piece(piece, await subsets.load_groups(all_rows, piece))
            if segment is last_segments[index]:
                entries[index], current = grams.pop(index).pack_entries(), None
    return entries
