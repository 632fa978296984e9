"""The work that runs in worker processes. Memory use is one block, whatever the model's size."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_hexdigest

from layerfair._support.serialization import decode_json
from layerfair.aggregation import (
    LayerShape,
    accumulate_gram,
    combine_rows,
    solve_layers,
)
from layerfair.aggregation.kernels import MAX_BLOCK_COLUMNS
from layerfair.aggregation.step_rounding import (
    EXACT_BIT_COUNT,
    LayerStep,
    accumulate_products,
    plan_steps,
    replan_steps,
)
from layerfair.compute.assembly import get_job_path, get_payload_offset
from layerfair.compute.messages import (
    CombineResult,
    LayerSum,
    Payload,
    ReplanRequest,
    SolveRequest,
)
from layerfair.compute.tile_loader import TileLoader
from layerfair.compute.triangles import Triangle, UnpackedMatrices, pack_rows
from layerfair.compute.worker import Worker
from layerfair.tensors.quantization import BLOCK_SIZE
from layerfair.tensors.step_file import PayloadEncoder
from layerfair.tensors.tiles import Piece

# Values decoded at a time. The weighted sum reads each block twice, from the processor's cache.
_COMBINE_VALUE_COUNT = 1 << 19
# A larger block would be mapped and unmapped by the allocator each time.
_MAX_GRAM_VALUE_COUNT = 4_000_000


async def compute_gram_rows(
    worker: Worker, row_ids: Sequence[str], first_new_row: int, tile_indexes: Sequence[int]
) -> dict[int, Triangle]:
    """Return by layer the packed Gram rows from `first_new_row` on, summed over these tiles."""
    tiles, row_count = worker.tiling.tiles, len(row_ids)
    last_pieces = {piece.tensor.layer_index: piece for i in tile_indexes for piece in tiles[i]}
    shape = (row_count, row_count - first_new_row)
    grams: dict[int, NDArray[np.float64]] = defaultdict(lambda: np.zeros(shape))
    column_count = _get_gram_column_count(*shape)
    triangles = {}
    with TileLoader(worker, row_ids, tile_indexes) as loader:
        for tile_index in tile_indexes:
            await loader.load_tile(tile_index)
            for piece in tiles[tile_index]:
                layer_index = piece.tensor.layer_index
                for block in loader.iterate_blocks(piece, column_count):
                    accumulate_gram(grams[layer_index], block)
                if piece is last_pieces[layer_index]:
                    triangles[layer_index] = pack_rows(grams.pop(layer_index).T)
    return triangles


def _get_column_count(row_count: int) -> int:
    block_count = max(1, _COMBINE_VALUE_COUNT // (row_count * BLOCK_SIZE))
    return min(MAX_BLOCK_COLUMNS, block_count * BLOCK_SIZE)


def _get_gram_column_count(row_count: int, new_count: int) -> int:
    """Return a block width: narrow if decoding dominates, wide if accumulating products does."""
    block_count = min(max(8, new_count // 8), 64, _MAX_GRAM_VALUE_COUNT // (row_count * BLOCK_SIZE))
    return max(block_count * BLOCK_SIZE, _get_column_count(row_count))


@dataclass(frozen=True)
class Partition:
    """One range of `partition_layers`, with the shape and the Gram matrix of each layer."""

    layer_indexes: range
    layers: list[LayerShape]
    triangles: list[Triangle]


@lru_cache(maxsize=1)
def _decode_solve_request(encoded: bytes) -> SolveRequest:
    return decode_json(SolveRequest, encoded)


async def solve_partition(
    worker: Worker, partition: Partition, encoded_request: bytes
) -> dict[int, LayerStep]:
    """Return the first attempt by layer. The request is encoded once for all partitions."""
    request, indexes = _decode_solve_request(encoded_request), partition.layer_indexes
    grams = UnpackedMatrices(partition.triangles, request.row_order)
    solutions = solve_layers(request.plan, request.assessment, partition.layers, grams)
    layers, bit_counts = dict(enumerate(partition.layers)), request.bit_counts[indexes.start :]
    steps = plan_steps(request.plan.rows, dict(enumerate(solutions)), layers, grams, bit_counts)
    return {indexes[offset]: step for offset, step in steps.items()}


async def replan_partition(
    worker: Worker, partition: Partition, request: ReplanRequest
) -> dict[int, LayerStep]:
    indexes = partition.layer_indexes
    failed = {offset: request.steps[i] for offset, i in enumerate(indexes) if i in request.steps}
    grams = UnpackedMatrices(partition.triangles, request.row_order)
    steps = replan_steps(request.rows, failed, dict(enumerate(partition.layers)), grams)
    return {indexes[offset]: step for offset, step in steps.items()}


async def combine_tiles(
    worker: Worker,
    job_id: str,
    row_ids: Sequence[str],
    steps: Mapping[int, LayerSum],
    tile_indexes: Sequence[int],
) -> CombineResult:
    """Sum, quantize and measure the pieces of the layers in `steps`, and write their payloads."""
    payloads: dict[int, Payload | None] = {}
    products: dict[int, NDArray[np.float64]] = defaultdict(lambda: np.zeros(len(row_ids) + 1))
    column_count = _get_column_count(len(row_ids))

    def combine_piece(piece: Piece, step: LayerSum) -> Payload | None:
        bit_count = step.bit_count if piece.is_quantized else EXACT_BIT_COUNT
        encoder, is_zero = PayloadEncoder(bit_count, step.max_scale), True
        for block in loader.iterate_blocks(piece, column_count):
            direction = encoder.append_values(combine_rows(step.coefficients, block))
            is_zero = is_zero and not direction.any()
            if not step.is_verified:
                accumulate_products(products[piece.tensor.layer_index], block, direction)
        if is_zero:
            return None
        content = encoder.build_payload()
        file.seek(get_payload_offset(piece))
        file.write(content)
        digest = xxh3_128_hexdigest(content)
        return Payload(worker.network.server_index, bit_count, len(content), digest)

    with (
        TileLoader(worker, row_ids, tile_indexes) as loader,
        get_job_path(worker.scratch, job_id, "payloads").open("r+b") as file,
    ):
        for tile_index in tile_indexes:
            await loader.load_tile(tile_index)
            for piece in worker.tiling.tiles[tile_index]:
                if step := steps.get(piece.tensor.layer_index):
                    payloads[piece.index] = combine_piece(piece, step)
    return CombineResult(payloads, dict(products))


def merge_results(results: Sequence[CombineResult]) -> CombineResult:
    """Join the results for disjoint tiles, summing their products in order."""
    products: dict[int, NDArray[np.float64]] = {}
    for result in results:
        for index, values in result.products.items():
            products[index] = np.add(values, products.get(index, 0.0))
    payloads = {index: payload for result in results for index, payload in result.payloads.items()}
    return CombineResult(payloads, products)
