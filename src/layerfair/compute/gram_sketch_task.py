"""The worker task that computes new rows of sketched Gram matrices over some tiles.

It sketches the new rows once, and multiplies them with one batch of kept rows at a time.
"""

import itertools
from collections.abc import Mapping, Sequence
from contextlib import closing

import numpy as np

from layerfair.aggregation.kernels import MAX_BLOCK_COLUMNS
from layerfair.aggregation.packed_matrix import Entries
from layerfair.aggregation.records import FloatArray
from layerfair.compute.gram_plan import Segment, list_segments
from layerfair.compute.gram_task import reserve_block
from layerfair.compute.growing_gram import narrow_entries
from layerfair.compute.piece_rows import Matrix
from layerfair.compute.saved_sketches import SavedSketches, SketchColumns, SketchSlots
from layerfair.compute.tile_loader import RowSubsets
from layerfair.compute.worker import Worker
from layerfair.tensors.sketches import get_signs

# A short batch stays in the cache. A long one amortizes BLAS's copy of the new rows.
_MIN_BATCH_ROWS = 128
_MAX_BATCH_ROWS = 512
_BATCH_ROWS_PER_NEW_ROW = 4


async def compute_sketched_rows(
    worker: Worker,
    kept_ids: Sequence[str],
    new_ids: Sequence[str],
    has_new_pairs: bool,
    sketch_widths: Mapping[int, int],
    tile_indexes: Sequence[int],
    slots: SketchSlots,
) -> dict[int, Entries]:
    """Return by layer this part of the vector that `GrowingGram.replace_rows` takes."""
    segments = list_segments(worker.tiling, tile_indexes, sketch_widths)
    starts, columns, column_count = {}, dict[int, slice](), 0
    for segment in sorted(segments, key=lambda segment: segment.layer_index):
        starts[segment.pieces[0].index] = column_count
        first = columns[i].start if (i := segment.layer_index) in columns else column_count
        columns[i] = slice(first, column_count := column_count + segment.column_count)

    async def write_sketches(
        row_ids: Sequence[str], rows: slice, out: Matrix, norms: Mapping[int, FloatArray]
    ) -> None:
        """With `norms`, which no saved sketch holds, every row is read."""
        row_slots = SketchSlots(
            slots.slots[rows], slots.should_save and (has_new_pairs or not norms)
        )
        kernels = worker.kernels
        saved = SavedSketches(worker, kernels, row_ids, row_slots) if kernels else None
        with closing(RowSubsets(worker, row_ids, tile_indexes)) as subsets:
            for segment in segments:
                first_index = segment.pieces[0].index
                target = SketchColumns(first_index, out, starts[first_index], segment.column_count)
                squared_norms = norms.get(segment.layer_index, np.zeros(0))
                await _write_segment(segment, target, squared_norms, saved, subsets)

    batch_length = min(_MAX_BATCH_ROWS, _BATCH_ROWS_PER_NEW_ROW * len(new_ids))
    batch_length = max(_MIN_BATCH_ROWS, batch_length)
    block = reserve_block(worker, len(new_ids) + min(batch_length, len(kept_ids)), column_count)
    new, buffer = np.split(block, [len(new_ids)])
    norms = {index: np.zeros(len(new)) for index in columns}
    await write_sketches(new_ids, slice(len(kept_ids), None), new, norms)
    parts: dict[int, list[Entries]] = {index: [] for index in columns}
    for start, stop in itertools.pairwise([*range(0, len(kept_ids), batch_length), len(kept_ids)]):
        batch = buffer[: stop - start]
        await write_sketches(kept_ids[start:stop], slice(start, stop), batch, {})
        for index, key in columns.items():
            parts[index].append(narrow_entries(_multiply_rows(batch[:, key], new[:, key]).ravel()))
    for index, key in columns.items() if has_new_pairs else ():
        pairs = _multiply_rows(new[:, key], new[:, key])[np.tri(len(new), dtype=np.bool_)]
        parts[index] += narrow_entries(pairs), narrow_entries(norms[index])
    return {index: np.concatenate(parts.pop(index)) for index in columns}


async def _write_segment(
    segment: Segment,
    target: SketchColumns,
    squared_norms: FloatArray,
    saved: SavedSketches | None,
    subsets: RowSubsets,
) -> None:
    rows, column = np.arange(len(target.block)), target.start
    if saved and not len(squared_norms) and not len(rows := saved.load_rows(target, rows)):
        return
    for piece in segment.pieces:
        signs, width = get_signs(piece), min(piece.size, segment.sketch_width)
        for group in await subsets.load_groups(rows, piece):
            group.write_sketches(signs, width, squared_norms, target.block, column)
        column += width
    if saved:
        saved.save_rows(target, rows)


def _multiply_rows(left: Matrix, right: Matrix) -> Entries:
    """Return `left @ right.T`. Each sum in float32 has at most `MAX_BLOCK_COLUMNS` terms."""
    total: Entries = left[:, :MAX_BLOCK_COLUMNS] @ right[:, :MAX_BLOCK_COLUMNS].T
    for start in range(MAX_BLOCK_COLUMNS, left.shape[1], MAX_BLOCK_COLUMNS):
        key = slice(start, start + MAX_BLOCK_COLUMNS)
        total = np.add(total, left[:, key] @ right[:, key].T, dtype=np.float64)
    return total
