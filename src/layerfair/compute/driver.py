"""The coordinator's side of a round's computation: run each stage on all available servers."""

import asyncio
import logging
import random
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
import safetensors.numpy

from layerfair.aggregation import (
    LayerSolution,
    RoundOutcome,
    RoundPlan,
    assess_round,
    finish_round,
)
from layerfair.compute import messages
from layerfair.errors import UnavailableError
from layerfair.peers import HedgeTimeoutError, PeerClient, PeerError, gather_with_hedge
from layerfair.serialization import decode_json, encode_json
from layerfair.storage.layout import ObjectReference
from layerfair.storage.model_cache import StoredModel
from layerfair.storage.placement import is_durable, plan_placement

logger = logging.getLogger(__name__)
_MAX_VERIFICATION_COUNT = 6
_MIN_HEDGE_SECONDS = 15.0
_STAGE_TIMEOUT_SECONDS = 3600.0
_RELEASE_TIMEOUT_SECONDS = 5.0
_pending_releases: set[object] = set()


class StageError(UnavailableError):
    def __init__(self, path: str, errors: dict[int, Exception]) -> None:
        super().__init__(f"{path} failed: {'; '.join(map(str, errors.values()))}")
        self.server_indexes = set(errors)
        self.lost_object_ids = {
            error.body
            for error in errors.values()
            if isinstance(error, PeerError) and error.status == messages.OBJECT_LOST_STATUS
        }
        self.is_timeout = any(isinstance(error, HedgeTimeoutError) for error in errors.values())


@dataclass
class GramMemory:
    """The coordinator's record of the rows whose Gram entries the servers hold."""

    session: messages.Session | None = None
    row_ids: tuple[str, ...] = ()


@dataclass
class RoundJob:
    """One attempt, on the servers that were available when it was created.

    Jobs that share `grams` must not overlap.
    """

    control: PeerClient
    grams: GramMemory
    server_indexes: tuple[int, ...]
    owner_indexes: tuple[int, ...]
    job_id: str = field(default_factory=lambda: uuid.uuid4().hex)
    timings: dict[str, float] = field(default_factory=dict)
    is_sketched: bool = True

    async def update_grams(
        self, row_ids: Sequence[str], is_final: bool = False
    ) -> tuple[messages.Session, list[bytes]]:
        """Compute only the entries that earlier passes did not. Rows are immutable objects."""
        session, cached_ids = self.grams.session, self.grams.row_ids
        if (
            session is None
            or session.server_indexes != self.server_indexes
            or session.max_row_count < len(row_ids)
        ):
            session = messages.Session(uuid.uuid4().hex, self.server_indexes, 2 * len(row_ids))
            cached_ids = ()
        required_ids = set(row_ids)
        kept = tuple(i for i, row_id in enumerate(cached_ids) if row_id in required_ids)
        ordered_ids = tuple(dict.fromkeys([*(cached_ids[i] for i in kept), *row_ids]))
        position_by_id = {row_id: position for position, row_id in enumerate(ordered_ids)}
        final_order = tuple(position_by_id[row_id] for row_id in row_ids) if is_final else None
        self.grams.session = None  # If the pass fails, what each server holds is unknown.
        request = messages.GramRequest(session, ordered_ids, kept, self.owner_indexes)
        await self._run_stage(
            messages.SKETCH_PATH if self.is_sketched else messages.GRAM_PATH, request
        )
        summaries = await self._run_stage(
            messages.SKETCH_REDUCE_PATH if self.is_sketched else messages.REDUCE_PATH,
            messages.ReduceRequest(session, final_order),
        )
        self.grams.session, self.grams.row_ids = session, ordered_ids
        return session, summaries

    async def solve(
        self, plan: RoundPlan, row_ids: Sequence[str]
    ) -> tuple[RoundOutcome, list[LayerSolution]]:
        if self.is_sketched:
            if row_ids and (result := await self._solve_once(plan, row_ids)):
                return result
            logger.warning("the round is solved from exact Gram matrices")
            self.is_sketched, self.grams = False, GramMemory()
        result = await self._solve_once(plan, row_ids)
        assert result is not None
        return result

    async def _solve_once(
        self, plan: RoundPlan, row_ids: Sequence[str]
    ) -> tuple[RoundOutcome, list[LayerSolution]] | None:
        session, responses = await self.update_grams(row_ids, is_final=True)
        started_at = time.monotonic()
        summary = sum(safetensors.numpy.load(response).get("summary", 0) for response in responses)
        assessment = await asyncio.to_thread(assess_round, plan, np.asarray(summary, np.float64))
        self.timings["assess"] = time.monotonic() - started_at
        solution_by_layer: dict[int, LayerSolution] = {}
        request = messages.SolveRequest(session, plan, assessment)
        for response in await self._run_stage(
            messages.SKETCH_SOLVE_PATH if self.is_sketched else messages.SOLVE_PATH, request
        ):
            solution_by_layer |= decode_json(dict[int, LayerSolution], response)
        if self.is_sketched and not await self._verify_layers(session, row_ids, solution_by_layer):
            return None
        solutions = [solution_by_layer[index] for index in range(len(solution_by_layer))]
        return finish_round(plan, assessment, solutions), solutions

    async def _verify_layers(
        self, session: messages.Session, row_ids: Sequence[str], solutions: dict[int, LayerSolution]
    ) -> bool:
        """Correct `solutions` in place until each passes its exact check, or return False."""
        pending = dict(solutions)
        for attempt in range(1, _MAX_VERIFICATION_COUNT + 1):
            coefficients = {index: solution.coefficients for index, solution in pending.items()}
            responses = await self._run_stage(
                messages.MEASURE_PATH,
                messages.MeasureRequest(
                    self.job_id, self.owner_indexes, tuple(row_ids), coefficients
                ),
            )
            products = np.asarray(
                sum(safetensors.numpy.load(r).get("products", 0) for r in responses)
            )
            request = messages.CheckRequest(
                session, pending, {i: products[i].tolist() for i in pending}
            )
            verdicts: dict[int, messages.Verdict] = {}
            for response in await self._run_stage(messages.CHECK_PATH, request):
                verdicts |= decode_json(dict[int, messages.Verdict], response)
            for index, verdict in verdicts.items():
                if verdict.solution is None:
                    return False
                solutions[index] = verdict.solution
            pending = {i: solutions[i] for i, v in verdicts.items() if not v.is_verified}
            logger.info(
                "verification %d: %d of %d layer(s) failed, lowest cosine %.2e",
                attempt,
                len(pending),
                len(verdicts),
                min((verdict.min_cosine for verdict in verdicts.values()), default=0),
            )
            if not pending:
                return True
        return False

    async def store_model(
        self,
        base: StoredModel,
        row_ids: Sequence[str],
        outcome: RoundOutcome,
        solutions: Sequence[LayerSolution],
        model: ObjectReference,
        direction: ObjectReference,
    ) -> str:
        """Return the next model's digest once it and its direction are durable."""
        if not self.is_sketched:
            coefficients = tuple(solution.coefficients for solution in solutions)
            await self._run_stage(
                messages.COMBINE_PATH,
                messages.CombineRequest(
                    self.job_id, self.owner_indexes, tuple(row_ids), coefficients
                ),
            )
        server_count = self.control.table.server_count
        placement = plan_placement(
            self.server_indexes, server_count, {}, random.randrange(server_count)
        )
        request = messages.AssembleRequest(
            self.job_id, self.owner_indexes, base, outcome.steps, model, direction, placement
        )
        digests = set(await self._run_stage(messages.ASSEMBLE_PATH, request))
        if len(digests) != 1:
            raise UnavailableError(f"the servers assembled different models: {digests}")
        if not is_durable(placement, server_count):
            raise UnavailableError(f"placement {placement} of {model.object_id} is not durable")
        return digests.pop().decode()

    def release(self) -> None:
        """Free the job's files in the background. A missed server does so later."""
        body = encode_json(messages.JobRequest(self.job_id))
        calls = (
            self.control.request(index, messages.RELEASE_PATH, body, None, _RELEASE_TIMEOUT_SECONDS)
            for index in self.server_indexes
        )
        releases = asyncio.gather(*calls, return_exceptions=True)
        _pending_releases.add(releases)
        releases.add_done_callback(_pending_releases.discard)

    async def _run_stage(self, path: str, request: object) -> list[bytes]:
        """Return the responses in server order, which keeps sums over them reproducible."""
        started_at, body, table = time.monotonic(), encode_json(request), self.control.table
        responses, errors = await gather_with_hedge(
            table,
            {
                index: self.control.request(index, path, body, None, _STAGE_TIMEOUT_SECONDS)
                for index in self.server_indexes
            },
            required_count=table.majority_count,
            min_hedge_seconds=_MIN_HEDGE_SECONDS,
            stop_on_error=True,
        )
        if errors:
            raise StageError(path, errors)
        stage = path.rpartition("/")[2]
        self.timings[stage] = self.timings.get(stage, 0) + time.monotonic() - started_at
        return [responses[index] for index in self.server_indexes]


def create_job(control: PeerClient, grams: GramMemory, excluded: frozenset[int]) -> RoundJob:
    """Use every server that is up, without those in `excluded` if a majority remains."""
    table = control.table
    servers = [index for index in table.list_up() if index not in excluded]
    if len(servers) < table.majority_count:
        servers = table.list_up()
    if len(servers) < table.majority_count:
        raise UnavailableError(
            f"{len(servers)} server(s) are up, {table.majority_count} are required"
        )
    owners = [index for index in servers if table.get_health(index).is_complete]
    if len(owners) < table.majority_count:
        owners = servers
    return RoundJob(control, grams, tuple(servers), tuple(owners))
