"""The worker tasks that solve layers and run passes. A pass holds one tile of many rows."""

from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_hexdigest

from layerfair._support.serialization import decode_json
from layerfair.aggregation import PartitionGrams
from layerfair.aggregation.kernels import create_products
from layerfair.aggregation.packed_matrix import multiply_strips
from layerfair.aggregation.passes.planning import plan_steps, replan_step
from layerfair.aggregation.passes.records import (
    EXACT_BIT_COUNT,
    LayerStep,
    LayerSum,
    MeasuredStep,
)
from layerfair.compute.assembly import get_job_path, get_payload_offset
from layerfair.compute.growing_gram import GrowingGram
from layerfair.compute.messages import CombineResult, Payload, SolveInputs, SolveRequest
from layerfair.compute.piece_rows import multiply_rows, sum_rows
from layerfair.compute.row_objects import split_row_blocks
from layerfair.compute.tile_loader import TileLoader
from layerfair.compute.worker import Worker
from layerfair.tensors.step_file import PayloadEncoder
from layerfair.tensors.tiles import Piece

# With more bytes in a tile of all rows, a pass reads each block of rows but the last twice.
# It decides the order of additions, so for tied tensors it must be equal on all servers.
_MAX_BLOCK_BYTES = 96 << 20


Solve = tuple[Sequence[int], MeasuredStep | None]
"""The indexes of a partition, or those of a measured step and that step."""


class PassRows(NamedTuple):
    """The rows of a job, of which the first `live_count` are live updates."""

    job_id: str
    row_ids: Sequence[str]
    live_count: int


async def return_immediately(worker: Worker) -> None:
    """The caller learns that a worker was free."""


@lru_cache(maxsize=1)
def _decode_solve_inputs(encoded: bytes) -> SolveInputs:
    return decode_json(SolveInputs, encoded)


async def solve_partitions(
    worker: Worker,
    request: SolveRequest,
    partitions: Sequence[tuple[Mapping[int, GrowingGram], MeasuredStep | None]],
) -> dict[int, LayerStep | None]:
    """Plan the first pass of each partition's layers, or the one after its measured step."""
    inputs = _decode_solve_inputs(request.inputs)
    steps: dict[int, LayerStep | None] = {}
    for matrices, measured in partitions:
        grams = _select_grams(worker, request, request.row_ids, matrices)
        if measured:
            steps |= replan_step(inputs.plan, inputs.assessment, grams, measured)
        else:
            steps |= plan_steps(inputs.plan, inputs.assessment, grams, inputs.bit_counts)
    return steps


def _select_grams(
    worker: Worker,
    request: SolveRequest,
    row_ids: Sequence[str],
    matrices: Mapping[int, GrowingGram],
) -> PartitionGrams:
    kernel = worker.kernels.multiply_strips if worker.kernels else multiply_strips
    return PartitionGrams(
        {index: worker.layer_shapes[index] for index in matrices},
        {index: gram.get_squared_norms(row_ids) for index, gram in matrices.items()},
        lambda index: matrices[index].get_matrix(row_ids, kernel),
        frozenset(index for index in matrices if request.session.sketch_widths[index]),
    )


async def combine_tiles(
    worker: Worker,
    pass_rows: PassRows,
    steps: Mapping[int, LayerSum],
    tile_indexes: Sequence[int],
) -> CombineResult:
    """Sum and measure the pieces of the layers in `steps`, and write the candidates' payloads."""
    job_id, row_ids, _ = pass_rows
    payloads: dict[int, Payload | None] = {}
    products: dict[int, NDArray[np.float64]] = {}

    def write_payload(
        piece: Piece, step: LayerSum, direction: NDArray[np.float32]
    ) -> NDArray[np.float32]:
        """Return the values that the payload decodes to."""
        bit_count = step.bit_count if piece.is_quantized else EXACT_BIT_COUNT
        encoder = PayloadEncoder(bit_count, step.max_scale)
        direction, payloads[piece.index] = encoder.append_values(direction), None
        if direction.any():
            content = encoder.build_payload()
            file.seek(get_payload_offset(piece))
            file.write(content)
            server_index, digest = worker.network.server_index, xxh3_128_hexdigest(content)
            payloads[piece.index] = Payload(server_index, bit_count, len(content), digest)
        return direction

    async def combine_tile(tile_index: int) -> None:
        pieces = [p for p in worker.tiling.tiles[tile_index] if p.tensor.layer_index in steps]
        sums: dict[int, NDArray[np.float32]] = {}
        for rows, loader in zip(blocks, loaders, strict=True):
            await loader.load_tile(tile_index)
            for piece in pieces:
                coefficients = steps[piece.tensor.layer_index].coefficients[:, rows]
                part = sum_rows(loader.list_groups(piece), coefficients, piece.size)
                sums[piece.index] = sums[piece.index] + part if rows.start else part
        measured = []
        for piece in pieces:
            step, totals = steps[index := piece.tensor.layer_index], sums[piece.index]
            quantized = write_payload(piece, step, totals[-1]) if step.is_candidate else None
            if step.measured_count:
                measured.append((piece, vectors := step.select_measured(totals, quantized)))
                products[index] = create_products(vectors, len(row_ids)) + products.get(index, 0.0)
        for rows, loader in zip(blocks[::-1], loaders[::-1], strict=True):
            if measured and loader is not loaders[-1]:
                await loader.load_tile(tile_index)
            for piece, vectors in measured:
                groups = loader.list_groups(piece)
                products[piece.tensor.layer_index][:, rows] += multiply_rows(groups, vectors)

    blocks = split_row_blocks(worker.schema, row_ids, _MAX_BLOCK_BYTES)
    with ExitStack() as stack, get_job_path(worker.scratch, job_id, "payloads").open("r+b") as file:
        loaders = [
            stack.enter_context(TileLoader(worker, row_ids[b], tile_indexes)) for b in blocks
        ]
        for tile_index in tile_indexes:
            await combine_tile(tile_index)
    return CombineResult(payloads, products)


def merge_results(results: Sequence[CombineResult]) -> CombineResult:
    """Join the results for disjoint tiles, summing their products in order."""
    products: dict[int, NDArray[np.float64]] = {}
    for result in results:
        for index, values in result.products.items():
            products[index] = np.add(values, products.get(index, 0.0))
    payloads = {index: payload for result in results for index, payload in result.payloads.items()}
    return CombineResult(payloads, products)
