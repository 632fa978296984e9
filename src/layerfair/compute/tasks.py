"""The worker tasks that solve layers."""

from collections.abc import Mapping, Sequence
from functools import lru_cache

from layerfair.aggregation import PartitionGrams
from layerfair.aggregation.packed_matrix import multiply_strips
from layerfair.aggregation.passes.planning import plan_steps, replan_step
from layerfair.aggregation.passes.records import (
    LayerStep,
    MeasuredStep,
)
from layerfair.compute.growing_gram import GrowingGram
from layerfair.compute.messages import SolveInputs, SolveRequest
from layerfair.compute.worker import Worker

Solve = tuple[Sequence[int], MeasuredStep | None]
"""The indexes of a partition, or those of a measured step and that step."""


@lru_cache(maxsize=1)
def _decode_solve_inputs(encoded: str) -> SolveInputs:
    return SolveInputs.decode_compressed(encoded)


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
