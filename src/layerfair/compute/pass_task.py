"""The worker task that runs a pass over some tiles. It holds one tile of many rows at a time."""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from typing import BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_hexdigest

from layerfair.aggregation.kernels import create_products
from layerfair.aggregation.passes.records import EXACT_BIT_COUNT, LayerSum
from layerfair.aggregation.records import FloatArray
from layerfair.compute.assembly import get_job_path, get_payload_offset
from layerfair.compute.messages import CombineResult, Payload
from layerfair.compute.piece_rows import Matrix, RowGroup, allocate_matrix
from layerfair.compute.row_objects import split_row_blocks
from layerfair.compute.saved_sums import add_saved_sums, save_sums
from layerfair.compute.tile_loader import TileLoader
from layerfair.compute.worker import Worker
from layerfair.tensors.step_file import PayloadEncoder
from layerfair.tensors.tiles import Piece

# With more bytes in a tile of all rows, a pass reads each block of rows but the last twice.
# It decides the order of additions, so for tied tensors it must be equal on all servers.
_MAX_BLOCK_BYTES = 96 << 20


class PassRows(NamedTuple):
    """The rows of a job, of which the first `live_count` are live updates."""

    job_id: str
    row_ids: Sequence[str]
    live_count: int


_Block = tuple[slice, TileLoader]


@contextmanager
def _open_blocks(worker: Worker, row_ids: Sequence[str]) -> Iterator[list[_Block]]:
    blocks = split_row_blocks(worker.schema, row_ids, _MAX_BLOCK_BYTES)
    with ExitStack() as stack:
        yield [(b, stack.enter_context(TileLoader(worker, row_ids[b], ()))) for b in blocks]


def _expand_coefficients(step: LayerSum, row_count: int) -> Matrix:
    if not step.increment:
        return step.coefficients
    coefficients = np.zeros((len(step.increment.coefficients), row_count), np.float32)
    coefficients[:, step.increment.row_indexes] = step.increment.coefficients
    return coefficients


def _slice_group(group: RowGroup, start: int, stop: int) -> RowGroup:
    rows = slice(start, stop)
    return replace(group, row_indexes=group.row_indexes[rows], records=group.records[rows])


@dataclass
class _Pass:
    worker: Worker
    rows: PassRows
    steps: Mapping[int, LayerSum]
    blocks: list[_Block]
    payload_file: BinaryIO
    sum_file: BinaryIO
    payloads: dict[int, Payload | None] = field(default_factory=dict)
    products: dict[int, FloatArray] = field(default_factory=dict)
    """By layer, with a column for every row."""

    async def combine_tiles(self, layer_indexes: Sequence[int], tile_indexes: list[int]) -> None:
        """Each of the tiles holds a part of these layers, and of no other in `steps`."""
        row_count = len(self.rows.row_ids)
        coefficients = {i: _expand_coefficients(self.steps[i], row_count) for i in layer_indexes}
        is_summed, is_measured = np.zeros((2, row_count), np.bool_)
        for index in layer_indexes:
            is_summed |= coefficients[index].any(axis=0)
            is_measured[self.steps[index].measured_rows] |= self.steps[index].measured_count > 0
        for rows, loader in self.blocks:
            selected = (
                np.flatnonzero(is_summed[rows]),
                np.flatnonzero((is_measured & ~is_summed)[rows]),
            )
            loader.select_tiles(tile_indexes, np.concatenate(selected))
        for tile_index in tile_indexes:
            tile = self.worker.tiling.tiles[tile_index]
            pieces = [piece for piece in tile if piece.tensor.layer_index in coefficients]
            sums = [
                allocate_matrix(len(coefficients[p.tensor.layer_index]), p.size) for p in pieces
            ]
            for rows, loader in self.blocks:
                await loader.load_tile(tile_index)
                live_count = self.rows.live_count - rows.start
                for piece, totals in zip(pieces, sums, strict=True):
                    weights = coefficients[piece.tensor.layer_index][:, rows]
                    for group in loader.list_groups(piece):
                        summed = _slice_group(
                            group, 0, int(is_summed[rows][group.row_indexes].sum())
                        )
                        _add_rows(summed, weights, live_count, totals)
            vectors = map(self._finish_sums, pieces, sums)
            await self._multiply_rows(
                tile_index, [item for item in zip(pieces, vectors, strict=True) if len(item[1])]
            )

    def _finish_sums(self, piece: Piece, sums: Matrix) -> Matrix:
        """Return the vectors to measure."""
        step = self.steps[piece.tensor.layer_index]
        if step.increment:
            add_saved_sums(self.sum_file, piece, step.increment.saved_weights, sums)
        save_sums(self.sum_file, piece, sums, step.saved_indexes)
        quantized = self._write_payload(piece, step, sums[-1]) if step.is_candidate else None
        vectors = allocate_matrix(step.measured_count, piece.size)
        vectors[:] = step.select_measured(sums, quantized)
        return vectors

    def _write_payload(
        self, piece: Piece, step: LayerSum, direction: NDArray[np.float32]
    ) -> NDArray[np.float32]:
        """Return the values that the payload decodes to."""
        bit_count = step.bit_count if piece.is_quantized else EXACT_BIT_COUNT
        encoder = PayloadEncoder(bit_count, step.max_scale)
        direction, self.payloads[piece.index] = encoder.append_values(direction), None
        if direction.any():
            content = encoder.build_payload()
            self.payload_file.seek(get_payload_offset(piece))
            self.payload_file.write(content)
            server_index, digest = self.worker.network.server_index, xxh3_128_hexdigest(content)
            self.payloads[piece.index] = Payload(server_index, bit_count, len(content), digest)
        return direction

    async def _multiply_rows(self, tile_index: int, measured: list[tuple[Piece, Matrix]]) -> None:
        for piece, vectors in measured:
            index, products = (
                piece.tensor.layer_index,
                create_products(vectors, len(self.rows.row_ids)),
            )
            self.products[index] = products + self.products.get(index, 0.0)
        for rows, loader in self.blocks[::-1]:
            if measured and loader is not self.blocks[-1][1]:
                await loader.load_tile(tile_index)
            for piece, vectors in measured:
                for group in loader.list_groups(piece):
                    group.add_products(
                        vectors, part := np.zeros((len(vectors), len(group.records)))
                    )
                    self.products[piece.tensor.layer_index][:, rows.start + group.row_indexes] += (
                        part
                    )

    def build_result(self) -> CombineResult:
        return CombineResult(
            self.payloads,
            {
                index: np.hstack([item[:, :-2][:, self.steps[index].measured_rows], item[:, -2:]])
                for index, item in self.products.items()
            },
        )


def _add_rows(group: RowGroup, coefficients: Matrix, live_count: int, sums: Matrix) -> None:
    """Add the live rows and then the others, since most means omit one kind.

    A row whose coefficient is zero changes no bit, so tied tensors get equal sums in any tile.
    """
    boundary = int(np.searchsorted(group.row_indexes, live_count))
    for start, stop in itertools.pairwise((0, boundary, len(group.records))):
        part = _slice_group(group, start, stop)
        weights = coefficients.take(part.row_indexes, axis=1)
        if (is_used := weights.any(axis=1)).any():
            totals = allocate_matrix(int(is_used.sum()), sums.shape[1])
            part.add_weighted_rows(weights[is_used], totals)
            sums[is_used] += totals


async def combine_tiles(
    worker: Worker, rows: PassRows, steps: Mapping[int, LayerSum], tile_indexes: Sequence[int]
) -> CombineResult:
    """Sum and measure the pieces of the layers in `steps`, and write the candidates' payloads."""

    def list_layers(tile_index: int) -> list[int]:
        return sorted(
            {p.tensor.layer_index for p in worker.tiling.tiles[tile_index]} & steps.keys()
        )

    # Opening the rows takes nearly as long as a pass over one tile, so the next task reuses them.
    blocks = worker.retained.open_resource(rows.job_id, lambda: _open_blocks(worker, rows.row_ids))
    with (
        get_job_path(worker.scratch, rows.job_id, "payloads").open("r+b") as payload_file,
        get_job_path(worker.scratch, rows.job_id, "sums").open("r+b") as sum_file,
    ):
        current = _Pass(worker, rows, steps, blocks, payload_file, sum_file)
        for layer_indexes, tiles in itertools.groupby(tile_indexes, list_layers):
            await current.combine_tiles(layer_indexes, list(tiles))
    return current.build_result()


def merge_results(results: Sequence[CombineResult]) -> CombineResult:
    """Join the results for disjoint tiles, summing their products in order."""
    products: dict[int, FloatArray] = {}
    for result in results:
        for index, values in result.products.items():
            products[index] = np.add(values, products.get(index, 0.0))
    payloads = {index: payload for result in results for index, payload in result.payloads.items()}
    return CombineResult(payloads, products)
