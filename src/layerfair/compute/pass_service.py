"""One server's part in solving a round: it refines its own layers, and sums its tiles for all.

The owner of a layer requests that layer's passes itself. So coefficients and products take one
round trip for each pass, none goes through the coordinator, and the solves of one owner overlap the
passes of the others. Measurements: journal/passes-by-owners.md.
"""

import asyncio
import math
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import partition_layers
from layerfair.aggregation.passes.records import LayerStep
from layerfair.aggregation.passes.verification import RoundPasses
from layerfair.compute import messages, tasks
from layerfair.compute.assembly import get_job_path
from layerfair.compute.assignment import assign_chunks, list_layer_shapes, split_chunks, split_share
from layerfair.compute.driver import RoundJob
from layerfair.compute.gram_driver import GramMemory
from layerfair.compute.gram_service import GramService
from layerfair.compute.growing_gram import GrowingGram
from layerfair.compute.job_order import JobEpoch
from layerfair.compute.model_service import ModelService
from layerfair.compute.pass_task import PassRows, combine_tiles, merge_results
from layerfair.compute.row_objects import get_tile_layout
from layerfair.compute.worker import WorkerPool
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerClient
from layerfair.rpc.timing import HANG_SECONDS, STAGE_HEDGE_SECONDS
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema
from layerfair.tensors.tiles import get_tiling

# A solve holds the free variables' matrix and its factor, of up to half the rows, in float64.
_SOLVE_BYTES_PER_ENTRY = 4
_MAX_CONCURRENT_SOLVE_BYTES = 1024 << 20
# A pass can queue behind those of other owners, so its hedge time grows with the stage's duration.
_HEDGE_PER_ELAPSED_SECOND = 2
_MAX_BUSY_SECONDS = STAGE_HEDGE_SECONDS / 2
# A solve waits for a running task, and so do idle workers at the end of a pass. A task of this many
# records takes about 15 ms. Quantizing a tile takes as long as reading `_RECORDS_PER_TILE`.
_MIN_TASK_RECORDS = 1000
_RECORDS_PER_TILE = 64
_MAX_TASKS_PER_WORKER = 4


@dataclass
class PassService:
    schema: ModelSchema
    scratch: Scratch
    control: PeerClient
    pool: WorkerPool
    grams: GramService
    models: ModelService
    _request: messages.SolveRequest | None = None
    _solve_count: int = 0
    """The solve tasks that are running, or are in the pool's queue."""
    _next_change: asyncio.Event = field(default_factory=asyncio.Event)

    def __post_init__(self) -> None:
        self._layout = get_tile_layout(self.schema, self.control.table.server_count)
        self._layers = list_layer_shapes(self.schema)
        # The pool's queue is FIFO, so this limit lets a solve precede the waiting passes.
        self._pass_slots = asyncio.Semaphore(self.pool.worker_count)

    async def solve_layers(self, request: messages.SolveRequest) -> bytes:
        """Solve this server's layers, and sum them until they conflict with no update.

        Any other job is abandoned.
        """

        async def refine_layers(matrices: Mapping[int, GrowingGram]) -> messages.SolveResult:
            get_job_path(self.scratch, request.job_id, "payloads").touch()
            get_job_path(self.scratch, request.job_id, "sums").touch()
            self._request = request
            self._notify_change()
            refinement = asyncio.ensure_future(self._refine_layers(request, matrices))
            await gather_or_cancel([refinement, self.models.delete_other_jobs(request.job_id)])
            return refinement.result()

        return encode_json(await self.grams.lend_matrices(request.session, refine_layers))

    async def combine_rows(self, request: messages.CombineRequest) -> bytes:
        """Compute this server's pieces of the requested layers.

        The response is empty if solves keep every worker busy, which is no sign of a slow server.
        """
        job_id = request.job_id
        # An owner can finish its solves before the coordinator's request arrives here.
        await self._wait_until(lambda: self._has_job(job_id), HANG_SECONDS * request.timeout_factor)
        job, tiles = self._get_request(job_id), get_tiling(self.schema).tiles
        worker_count = self.pool.worker_count
        if not await self._wait_until(lambda: self._solve_count < worker_count, _MAX_BUSY_SECONDS):
            return b""
        rows = PassRows(job.job_id, job.row_ids, job.live_count)

        async def combine_run(run: Sequence[int]) -> messages.CombineResult:
            layer_indexes = {piece.tensor.layer_index for index in run for piece in tiles[index]}
            steps = {index: request.steps[index] for index in layer_indexes & request.steps.keys()}
            async with self._pass_slots:
                self._get_request(request.job_id)
                if not run:
                    return messages.CombineResult({}, {})
                return await self.pool.run(combine_tiles, rows, steps, run)

        share = assign_chunks(self._layout, request.owner_indexes)[self.control.server_index]
        whole = split_share(self.schema, self._layout, share, request.steps, 1)
        chunks = [index for run in whole for index in run]
        task_count = len(chunks) * (len(job.row_ids) + _RECORDS_PER_TILE) // _MIN_TASK_RECORDS
        task_count = max(1, min(task_count, _MAX_TASKS_PER_WORKER * worker_count))
        runs = split_chunks(self._layout, chunks, task_count)
        # The hedge compares the servers' times, so one without a tile waits in its queue too.
        results = await gather_or_cancel(map(combine_run, runs or [[]]))
        return encode_json(merge_results(results))

    def _notify_change(self) -> None:
        self._next_change.set()
        self._next_change = asyncio.Event()

    async def _wait_until(self, condition: Callable[[], bool], timeout: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while not condition():
                    await self._next_change.wait()
        return condition()

    def _has_job(self, job_id: str) -> bool:
        return self._request is not None and self._request.job_id == job_id

    def _get_request(self, job_id: str) -> messages.SolveRequest:
        if not (self._request and self._has_job(job_id)):
            raise UnavailableError(f"job {job_id} was replaced, or the server has restarted")
        return self._request

    async def _refine_layers(
        self, request: messages.SolveRequest, matrices: Mapping[int, GrowingGram]
    ) -> messages.SolveResult:
        started_at, passes = time.monotonic(), RoundPasses(request.max_history_share)
        job = RoundJob(
            self.control,
            GramMemory(self.schema),
            request.server_indexes,
            request.owner_indexes,
            JobEpoch(*request.epoch),
            request.timeout_factor,
            request.job_id,
        )

        async def plan_steps(stage: str, solves: Sequence[tasks.Solve]) -> None:
            stage_started_at = time.monotonic()
            passes.add_steps(await self._run_solves(request, matrices, solves))
            job.timings[stage] = job.timings.get(stage, 0.0) + time.monotonic() - stage_started_at

        row_count, frozen_indexes = len(request.row_ids), request.session.frozen_indexes
        partitions = partition_layers(self._layers, row_count, frozen_indexes)
        if solves := [(indexes, None) for indexes in partitions if indexes.start in matrices]:
            await plan_steps("solve", solves)
        payloads: dict[int, messages.Payload | None] = {}
        while passes.pending and not passes.unsolved_indexes:
            hedge_seconds = _HEDGE_PER_ELAPSED_SECOND * (time.monotonic() - started_at)
            job.timeout_factor = max(
                job.timeout_factor, math.ceil(hedge_seconds / STAGE_HEDGE_SECONDS)
            )
            steps = {i: item.drop_unused_coefficients() for i, item in passes.pending.items()}
            sums = messages.CombineRequest(job.job_id, steps, job.owner_indexes, job.timeout_factor)
            responses = await job.run_stage(messages.COMBINE_PATH, sums)
            result = merge_results(
                [decode_json(messages.CombineResult, body) for body in responses]
            )
            payloads |= result.payloads
            if unfinished := passes.verify_steps(result.products):
                await plan_steps("replan", [(step.layer_indexes, step) for step in unfinished])
        return messages.SolveResult(
            {
                index: replace(step.solution, coefficients=(), sketched_parts=None)
                for index, step in passes.steps.items()
            },
            tuple(sorted(passes.unsolved_indexes)),
            {index: payload for index, payload in payloads.items() if payload},
            job.timings,
        )

    async def _run_solves(
        self,
        request: messages.SolveRequest,
        matrices: Mapping[int, GrowingGram],
        solves: Sequence[tasks.Solve],
    ) -> dict[int, LayerStep | None]:
        """Run as many solves at a time as the memory limit allows."""
        solve_bytes = _SOLVE_BYTES_PER_ENTRY * max(1, len(request.row_ids)) ** 2
        semaphore = asyncio.Semaphore(max(1, _MAX_CONCURRENT_SOLVE_BYTES // solve_bytes))
        # Every task carries the request, whose size is proportional to the number of layers.
        batch_count = min(len(solves), self.pool.task_count)

        async def run_batch(first_index: int) -> dict[int, LayerStep | None]:
            partitions = [
                ({index: matrices[index] for index in indexes}, measured)
                for indexes, measured in solves[first_index::batch_count]
            ]
            async with semaphore:
                self._solve_count += 1
                try:
                    return await self.pool.run(tasks.solve_partitions, request, partitions)
                finally:
                    self._solve_count -= 1
                    self._notify_change()

        results = await gather_or_cancel(map(run_batch, range(batch_count)))
        return {index: step for result in results for index, step in result.items()}
