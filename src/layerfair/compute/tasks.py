"""The worker tasks that solve layers and run passes. A pass holds one tile of every row."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_hexdigest

from layerfair._support.serialization import decode_json
from layerfair.aggregation import LayerShape, PartitionGrams
from layerfair.aggregation.passes.planning import plan_steps, replan_step
from layerfair.aggregation.passes.records import (
    EXACT_BIT_COUNT,
    LayerStep,
    LayerSum,
    MeasuredStep,
)
from layerfair.compute.assembly import get_job_path, get_payload_offset
from layerfair.compute.messages import CombineResult, Payload, SolveRequest
from layerfair.compute.piece_rows import multiply_rows, sum_rows
from layerfair.compute.tile_loader import TileLoader
from layerfair.compute.triangles import Triangle, get_squared_norms, unpack_triangle
from layerfair.compute.worker import Worker
from layerfair.tensors.step_file import PayloadEncoder
from layerfair.tensors.tiles import Piece


@dataclass(frozen=True)
class Partition:
    """Layers and their Gram matrices by index. `row_order` finds the plan's rows in those."""

    layers: dict[int, LayerShape]
    triangles: dict[int, Triangle]
    row_order: list[int]


@lru_cache(maxsize=1)
def _decode_solve_request(encoded: bytes) -> SolveRequest:
    return decode_json(SolveRequest, encoded)


async def solve_partition(
    worker: Worker, partition: Partition, encoded_request: bytes, measured: MeasuredStep | None
) -> dict[int, LayerStep | None]:
    """Plan the first pass, or the one after `measured`. All tasks share one encoded request."""
    request = _decode_solve_request(encoded_request)
    triangles, order = partition.triangles, partition.row_order
    grams = PartitionGrams(
        partition.layers,
        {index: get_squared_norms(triangle, order) for index, triangle in triangles.items()},
        lambda index: unpack_triangle(triangles[index], order),
        frozenset(index for index in triangles if request.session.sketch_widths[index]),
    )
    if measured:
        return replan_step(request.plan, request.assessment, grams, measured)
    return plan_steps(request.plan, request.assessment, grams, request.bit_counts)


async def combine_tiles(
    worker: Worker,
    job_id: str,
    row_ids: Sequence[str],
    steps: Mapping[int, LayerSum],
    tile_indexes: Sequence[int],
) -> CombineResult:
    """Sum and measure the pieces of the layers in `steps`, and write the candidates' payloads."""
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

    with (
        TileLoader(worker, row_ids, tile_indexes) as loader,
        get_job_path(worker.scratch, job_id, "payloads").open("r+b") as file,
    ):
        async for piece, groups in loader.iterate_pieces(steps):
            step = steps[index := piece.tensor.layer_index]
            sums = sum_rows(groups, step.coefficients, piece.size)
            quantized = write_payload(piece, step, sums[-1]) if step.is_candidate else None
            if step.measured_count:
                vectors = step.select_measured(sums, quantized)
                products[index] = multiply_rows(groups, vectors) + products.get(index, 0.0)
    return CombineResult(payloads, products)


def merge_results(results: Sequence[CombineResult]) -> CombineResult:
    """Join the results for disjoint tiles, summing their products in order."""
    products: dict[int, NDArray[np.float64]] = {}
    for result in results:
        for index, values in result.products.items():
            products[index] = np.add(values, products.get(index, 0.0))
    payloads = {index: payload for result in results for index, payload in result.payloads.items()}
    return CombineResult(payloads, products)
