"""The coordinator's side of solving a round: assess it, and let the layers' owners solve it."""

import asyncio
import logging
import time
from collections.abc import Sequence
from typing import Protocol

from layerfair._support.serialization import decode_json
from layerfair.aggregation import (
    Assessment,
    LayerSolution,
    RoundOutcome,
    RoundPlan,
    assess_round,
    finish_round,
    partition_layers,
)
from layerfair.aggregation.layers import trim_solve_inputs
from layerfair.compute import messages
from layerfair.compute.assignment import list_layer_shapes
from layerfair.compute.gram_driver import GramMemory, Job
from layerfair.compute.job_order import JobEpoch
from layerfair.tensors.sketches import plan_sketch_widths, remove_sketches

logger = logging.getLogger(__name__)


class OrderedJob(Job, Protocol):
    """What the layers' owners need to send requests as a part of this job."""

    epoch: JobEpoch
    timeout_factor: int


async def solve_round(
    job: OrderedJob,
    grams: GramMemory,
    plan: RoundPlan,
    row_ids: Sequence[str],
    bit_counts: Sequence[int],
) -> tuple[RoundOutcome, messages.StepDescription]:
    """Solve every layer, and sum it until its quantized direction conflicts with no update."""
    widths, failure_count = plan_sketch_widths(grams.schema, bit_counts, len(row_ids)), 0
    while True:
        session = await grams.update_rows(job, row_ids, widths, len(row_ids), is_closed=True)
        assessment = await _assess_round(job, grams, plan, row_ids)
        inputs = messages.SolveInputs(*trim_solve_inputs(plan, assessment), tuple(bit_counts))
        request = messages.SolveRequest(
            job_id=job.job_id,
            session=session,
            server_indexes=job.server_indexes,
            owner_indexes=job.owner_indexes,
            epoch=job.epoch,
            timeout_factor=job.timeout_factor,
            row_ids=tuple(row_ids),
            live_count=len(plan.updates),
            max_history_share=plan.settings.max_history_share,
            inputs=inputs.encode_compressed(),
        )
        result = await _request_solves(job, request)
        if not result.unsolved_indexes:
            solutions = [result.solutions[index] for index in range(len(grams.schema.layers))]
            if _update_frozen_indexes(grams, solutions, len(row_ids)):
                continue
            outcome = finish_round(plan, assessment, solutions)
            version = outcome.state.version
            return outcome, messages.StepDescription(result.payloads, outcome.steps, version)
        names = [grams.schema.layers[index].name for index in result.unsolved_indexes]
        logger.warning("the sketches of %s gave no direction; using exact Gram matrices", names)
        failure_count += 1
        widths = remove_sketches(widths, result.unsolved_indexes, failure_count)


def _update_frozen_indexes(
    grams: GramMemory, solutions: Sequence[LayerSolution], row_count: int
) -> bool:
    """Return whether the round must be solved again, because small layers had other neighbours.

    Layers are assigned to servers before it is known which of them are frozen.
    """
    layers = list_layer_shapes(grams.schema)
    reports = {index: item.report for index, item in enumerate(solutions) if item.report}
    frozen = tuple(index for index, report in reports.items() if report.status == "frozen")
    needs_neighbour = any(
        layers[index].size < row_count and (report.status == "blocked" or report.layer_names[1:])
        for index, report in reports.items()
    )
    used = partition_layers(layers, row_count, grams.frozen_indexes)
    if not needs_neighbour or used == partition_layers(layers, row_count, frozen):
        return False
    grams.frozen_indexes = frozen
    return True


async def _assess_round(
    job: Job, grams: GramMemory, plan: RoundPlan, row_ids: Sequence[str]
) -> Assessment:
    started_at = time.monotonic()
    assessment = await asyncio.to_thread(lambda: assess_round(plan, grams.get_summary(row_ids)))
    job.timings["assess"] = job.timings.get("assess", 0.0) + time.monotonic() - started_at
    return assessment


async def _request_solves(job: Job, request: messages.SolveRequest) -> messages.SolveResult:
    """Join the owners' results. The passes and replans of the slowest one count as stages."""
    responses = await job.run_stage(messages.SOLVE_PATH, request)
    results = [decode_json(messages.SolveResult, response) for response in responses]
    timings = max((result.timings for result in results), key=lambda item: sum(item.values()))
    for stage in timings.keys() - {"solve"}:
        job.timings[stage] = job.timings.get(stage, 0.0) + timings[stage]
        job.timings["solve"] = max(0.0, job.timings["solve"] - timings[stage])
    return messages.SolveResult(
        {index: item for result in results for index, item in result.solutions.items()},
        tuple(sorted(index for result in results for index in result.unsolved_indexes)),
        dict(sorted(item for result in results for item in result.payloads.items())),
        timings,
    )
