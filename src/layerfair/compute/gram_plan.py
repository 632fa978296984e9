"""How a server divides its part of a Gram pass into tasks, and in which order it runs them.

The layers are computed in batches, each with some layers of every owner. The owners fetch and sum
one batch while the next is computed.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from layerfair.compute.growing_gram import count_new_entries
from layerfair.compute.messages import GramRequest
from layerfair.compute.row_objects import split_row_blocks
from layerfair.tensors import ModelSchema
from layerfair.tensors.tiles import Piece, Tiling, get_tiling

_MAX_BATCH_COUNT = 5
# With fewer entries for one owner, a batch's requests cost more than its overlap saves.
_MIN_BATCH_ENTRY_COUNT = 100_000
# With more bytes in a tile of the kept rows, exact tasks divide the rows as well as the tiles.
_MAX_BLOCK_BYTES = 20 << 20
# A sketched task holds this many columns of the new rows, and of one batch of kept rows.
_MAX_TASK_COLUMNS = 8192
# Costs are in columns of a sketch. An exact column is decoded, and multiplied in float64.
_TILE_COST = 512
_EXACT_COLUMN_COST = 2.5


@dataclass(frozen=True)
class Segment:
    """One layer's consecutive pieces in one tile. A `sketch_width` of 0 means exact."""

    layer_index: int
    pieces: tuple[Piece, ...]
    sketch_width: int

    @property
    def column_count(self) -> int:
        return sum(min(piece.size, self.sketch_width or piece.size) for piece in self.pieces)

    @property
    def cost(self) -> float:
        if not self.sketch_width:
            return _EXACT_COLUMN_COST * self.column_count
        return _TILE_COST + self.column_count


@dataclass(frozen=True)
class GramTask:
    """Its layers are either all sketched or all exact."""

    sketch_widths: dict[int, int]
    tile_indexes: list[int]
    kept_rows: slice
    has_new_pairs: bool


def list_segments(
    tiling: Tiling, tile_indexes: Sequence[int], sketch_widths: Mapping[int, int]
) -> list[Segment]:
    """Return those of the layers in `sketch_widths`, in the order of the tiles."""
    return [
        Segment(index, tuple(pieces), sketch_widths[index])
        for tile_index in tile_indexes
        for index, pieces in itertools.groupby(
            tiling.tiles[tile_index], lambda piece: piece.tensor.layer_index
        )
        if index in sketch_widths
    ]


def split_layer_batches(request: GramRequest) -> list[list[int]]:
    """Return the layer indexes of each batch. Every server gets the same result."""
    layers_by_owner = defaultdict(list)
    for index in request.layer_indexes:
        layers_by_owner[request.session.layer_owners[index]].append(index)
    layer_count = max(map(len, layers_by_owner.values()), default=0)
    entry_count = layer_count * count_new_entries(len(request.kept_indexes), len(request.row_ids))
    batch_count = max(1, min(_MAX_BATCH_COUNT, layer_count, entry_count // _MIN_BATCH_ENTRY_COUNT))
    batches: list[list[int]] = [[] for _ in range(batch_count)]
    for indexes in layers_by_owner.values():
        for position, index in enumerate(indexes):
            batches[position * batch_count // len(indexes)].append(index)
    return batches


def plan_gram_tasks(
    schema: ModelSchema, request: GramRequest, tile_indexes: Sequence[int], task_count: int
) -> list[list[GramTask]]:
    """Return each batch's tasks. None costs much more than 1 / `task_count` of the pass."""
    tiling, widths = get_tiling(schema), request.session.sketch_widths
    kept_ids = request.row_ids[: len(request.kept_indexes)]
    batches = split_layer_batches(request)
    if len(kept_ids) == len(request.row_ids):
        return [[] for _ in batches]
    segments = [list_segments(tiling, tile_indexes, {i: widths[i] for i in b}) for b in batches]
    max_cost = sum(segment.cost for segment in itertools.chain(*segments)) / task_count
    exact_blocks = split_row_blocks(schema, kept_ids, _MAX_BLOCK_BYTES)

    def plan_batch(batch: Sequence[Segment]) -> Iterator[GramTask]:
        exact = [segment for segment in batch if not segment.sketch_width]
        sketched = [segment for segment in batch if segment.sketch_width]
        runs = [
            *_split_runs(exact, max_cost * len(exact_blocks), math.inf),
            *_split_runs(sketched, max_cost, _MAX_TASK_COLUMNS),
        ]
        for run in sorted(runs, key=_sum_costs, reverse=True):
            block_count = max(1, round(_sum_costs(run) / max_cost))
            blocks = exact_blocks
            if run[0].sketch_width or block_count > len(blocks):
                stops = {len(kept_ids) * (i + 1) // block_count for i in range(block_count)}
                blocks = [slice(*pair) for pair in itertools.pairwise([0, *sorted(stops)])]
            for rows in blocks:
                if rows.stop > rows.start or rows == blocks[-1]:
                    yield GramTask(
                        {segment.layer_index: segment.sketch_width for segment in run},
                        sorted({segment.pieces[0].tile_index for segment in run}),
                        rows,
                        rows == blocks[-1],
                    )

    return [list(plan_batch(batch)) for batch in segments]


def _sum_costs(segments: Sequence[Segment]) -> float:
    return sum(segment.cost for segment in segments)


def _split_runs(
    segments: Sequence[Segment], max_cost: float, max_column_count: float
) -> list[list[Segment]]:
    """Never divide a tile, so that a task's layers and tiles identify its segments."""
    runs: list[list[Segment]] = []
    cost = column_count = 0.0
    for _, group in itertools.groupby(segments, lambda segment: segment.pieces[0].tile_index):
        tile = list(group)
        tile_cost, tile_column_count = _sum_costs(tile), sum(item.column_count for item in tile)
        cost, column_count = cost + tile_cost, column_count + tile_column_count
        if not runs or cost - tile_cost / 2 > max_cost or column_count > max_column_count:
            runs.append([])
            cost, column_count = tile_cost, tile_column_count
        runs[-1] += tile
    return runs
