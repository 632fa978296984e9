"""The coordinator's side of solving a round: assess it, then alternate solves and exact passes."""

import asyncio
import logging
import time
from collections.abc import Mapping, Sequence

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import (
    Assessment,
    LayerSolution,
    RoundOutcome,
    RoundPlan,
    assess_round,
    finish_round,
    partition_layers,
)
from layerfair.aggregation.passes.verification import RoundPasses
from layerfair.compute import messages
from layerfair.compute.assignment import list_layer_shapes
from layerfair.compute.gram_driver import GramMemory, Job
from layerfair.compute.tasks import merge_results
from layerfair.tensors.sketches import plan_sketch_widths, remove_sketches

logger = logging.getLogger(__name__)


async def solve_round(
    job: Job, grams: GramMemory, plan: RoundPlan, row_ids: Sequence[str], bit_counts: Sequence[int]
) -> tuple[RoundOutcome, messages.StepDescription]:
    """Solve every layer, and sum it until its quantized direction conflicts with no update."""
    widths, failure_count = plan_sketch_widths(grams.schema, bit_counts, len(row_ids)), 0
    while True:
        session = await grams.update_rows(job, row_ids, widths, len(row_ids), is_closed=True)
        assessment = await _assess_round(job, grams, plan, row_ids)
        inputs = messages.SolveInputs(tuple(row_ids), plan, assessment, tuple(bit_counts))
        passes = RoundPasses(plan.settings.max_history_share)
        payloads = await _run_passes(job, session, inputs, passes)
        if not passes.unsolved_indexes:
            if _update_frozen_indexes(grams, passes.solutions, len(row_ids)):
                continue
            outcome = finish_round(plan, assessment, passes.solutions)
            return outcome, messages.StepDescription(payloads, outcome.steps, outcome.state.version)
        names = [grams.schema.layers[index].name for index in sorted(passes.unsolved_indexes)]
        logger.warning("the sketches of %s gave no direction; using exact Gram matrices", names)
        failure_count += 1
        widths = remove_sketches(widths, passes.unsolved_indexes, failure_count)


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


async def _run_passes(
    job: Job, session: messages.GramSession, inputs: messages.SolveInputs, passes: RoundPasses
) -> dict[int, messages.Payload]:
    """Return the nonzero payloads of the verified direction, unless a layer is left unsolved."""

    async def plan_steps(path: str, stage_request: object | Mapping[int, object]) -> None:
        for response in await job.run_stage(path, stage_request):
            passes.add_steps(decode_json(messages.PlannedSteps, response).steps)

    payloads: dict[int, messages.Payload | None] = {}
    await plan_steps(messages.SOLVE_PATH, messages.SolveRequest(session, encode_json(inputs)))
    while passes.pending and not passes.unsolved_indexes:
        sums = messages.CombineRequest(
            job.job_id, job.owner_indexes, inputs.row_ids, passes.pending
        )
        responses = await job.run_stage(messages.COMBINE_PATH, sums)
        result = merge_results([decode_json(messages.CombineResult, body) for body in responses])
        payloads |= result.payloads
        if unfinished := passes.verify_steps(result.products):
            retries = {index: messages.ReplanRequest(session, []) for index in job.server_indexes}
            for measured in unfinished:
                retries[session.layer_owners[measured.layer_indexes[0]]].steps.append(measured)
            await plan_steps(messages.REPLAN_PATH, retries)
    return {index: payload for index, payload in payloads.items() if payload}
