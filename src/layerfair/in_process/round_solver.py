"""Solve one round on rows in memory, in the stages that the servers run."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from layerfair import aggregation
from layerfair.aggregation import Assessment, LayerShape, PartitionGrams, RoundOutcome, RoundPlan
from layerfair.aggregation.grams import rescale_gram
from layerfair.aggregation.layers import list_frozen_indexes
from layerfair.aggregation.passes.planning import plan_steps, replan_step
from layerfair.aggregation.passes.verification import RoundPasses
from layerfair.in_process.encodings import Encodings
from layerfair.in_process.row_matrix import RowMatrix, Vector
from layerfair.protocol.encodings import STEP_BIT_COUNTS
from layerfair.tensors.sketches import plan_sketch_widths, remove_sketches


def solve_round(
    plan: RoundPlan, matrix: RowMatrix, encodings: Encodings
) -> tuple[RoundOutcome, Vector]:
    """Return the outcome and the quantized direction."""
    bit_count = STEP_BIT_COUNTS[encodings.step_encoding]
    bit_counts = matrix.schema.list_bit_counts(bit_count, encodings.min_quantized_size)
    widths, failure_count = plan_sketch_widths(matrix.schema, bit_counts, len(plan.rows)), 0
    while True:
        assessment, passes, direction = _run_passes(plan, matrix, encodings, bit_counts, widths)
        if not passes.unsolved_indexes:
            return aggregation.finish_round(plan, assessment, passes.solutions), direction
        failure_count += 1
        widths = remove_sketches(widths, passes.unsolved_indexes, failure_count)


def _run_passes(
    plan: RoundPlan,
    matrix: RowMatrix,
    encodings: Encodings,
    bit_counts: Sequence[int],
    sketch_widths: Sequence[int],
) -> tuple[Assessment, RoundPasses, Vector]:
    schema = matrix.schema
    shapes = [LayerShape(layer.name, layer.size, layer.is_buffer) for layer in schema.layers]
    grams, squared_norms = matrix.compute_grams(sketch_widths)
    summaries = (aggregation.summarize_layers(shapes, item) for item in (grams, squared_norms))
    assessment = aggregation.assess_round(plan, rescale_gram(*summaries))

    def select_grams(indexes: Sequence[int]) -> PartitionGrams:
        return replace(
            PartitionGrams.from_exact(indexes, shapes, grams),
            squared_norms={index: squared_norms[index] for index in indexes},
            sketched_indexes=frozenset(index for index in indexes if sketch_widths[index]),
        )

    passes = RoundPasses(plan.settings.max_history_share)
    direction = np.zeros(schema.coordinate_count, np.float32)
    frozen_indexes = list_frozen_indexes(plan, assessment, select_grams(range(len(shapes))))
    # A solve is many short NumPy calls, which threads made up to 15x slower.
    for indexes in aggregation.partition_layers(shapes, len(plan.rows), frozen_indexes):
        passes.add_steps(plan_steps(plan, assessment, select_grams(indexes), bit_counts))
    while passes.pending and not passes.unsolved_indexes:
        products = matrix.run_pass(passes.pending, direction, encodings.round_direction)
        for measured in passes.verify_steps(products):
            selected = select_grams(measured.layer_indexes)
            passes.add_steps(replan_step(plan, assessment, selected, measured))
    return assessment, passes, direction
