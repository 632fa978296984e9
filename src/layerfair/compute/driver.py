"""The coordinator's side of a round's computation: run each stage on all available servers."""

import asyncio
import itertools
import logging
import math
import random
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
import safetensors.numpy

from layerfair._support.serialization import decode_json, encode_json
from layerfair._support.text import format_count
from layerfair.aggregation import (
    RoundOutcome,
    RoundPlan,
    assess_round,
    finish_round,
)
from layerfair.aggregation.step_rounding import LayerStep, StepRounding
from layerfair.compute import messages
from layerfair.compute.job_order import JobEpoch
from layerfair.compute.tasks import merge_results
from layerfair.compute.triangles import (
    GrowingTriangle,
    build_entry_mask,
    get_triangle_size,
    unpack_triangle,
)
from layerfair.errors import UnavailableError
from layerfair.rpc import HedgeTimeoutError, PeerClient, PeerError, gather_with_hedge
from layerfair.rpc.reports import Link
from layerfair.rpc.timing import SLOW_REQUEST_SECONDS, STAGE_HEDGE_SECONDS
from layerfair.storage.layout import StoredModel
from layerfair.storage.placement import is_durable, plan_placement

logger = logging.getLogger(__name__)

_RELEASE_TIMEOUT_SECONDS = 5.0
# A pass's new entries, for one layer and for all, bound the memory of workers and of partial sums.
_MAX_PASS_LAYER_ENTRIES = get_triangle_size(2048)
_MAX_PASS_ENTRIES = 100_000_000
_job_numbers = itertools.count()
_pending_releases: set[object] = set()


class StageError(UnavailableError):
    """`errors` has the failures of the requests that `coordinator_index` sent, by server index."""

    def __init__(self, path: str, coordinator_index: int, errors: dict[int, Exception]) -> None:
        super().__init__(f"{path} failed: {'; '.join(map(str, errors.values()))}")
        self.failed_links: set[Link] = set()
        self.timed_out_links: set[Link] = set()
        self.lost_object_ids: set[str] = set()
        for index, error in errors.items():
            status, body = (error.status, error.body) if isinstance(error, PeerError) else (0, "")
            links = {(coordinator_index, index)}
            if status in (messages.SOURCE_FAILED_STATUS, messages.SOURCE_TIMEOUT_STATUS):
                links = {(index, int(source)) for source in body.partition(" ")[0].split(",")}
            self.failed_links |= links
            if status == messages.SOURCE_TIMEOUT_STATUS or isinstance(error, HedgeTimeoutError):
                self.timed_out_links |= links
            if status == messages.OBJECT_LOST_STATUS:
                self.lost_object_ids.add(body)


@dataclass
class GramMemory:
    """The coordinator's record of the rows whose Gram entries the servers hold."""

    layer_count: int
    session: messages.GramSession | None = None
    row_ids: tuple[str, ...] = ()
    summary: GrowingTriangle = field(default_factory=GrowingTriangle)
    """The Gram matrix of these rows over all trainable layers."""


@dataclass
class RoundJob:
    """One attempt, on the servers that were available when it was created.

    Jobs that share `grams` must not overlap.
    """

    control: PeerClient
    grams: GramMemory
    server_indexes: tuple[int, ...]
    owner_indexes: tuple[int, ...]
    epoch: JobEpoch
    job_id: str = field(default_factory=lambda: uuid.uuid4().hex)
    timings: dict[str, float] = field(default_factory=dict)

    async def update_grams(
        self, row_ids: Sequence[str], member_count: int = 0
    ) -> messages.GramSession:
        """Compute only the entries that earlier passes did not. Rows are immutable objects.

        A session that runs out of rows starts over, so a new one has room for `member_count` more.
        """
        if self.grams.session is None:
            await self._resume_session()
        session, cached_ids = self.grams.session, self.grams.row_ids
        own_index = self.control.server_index
        if (
            session is None
            or not session.is_usable(self.server_indexes, own_index)
            or session.max_row_count < len(row_ids)
        ):
            max_row_count = len(row_ids) + max(len(row_ids), member_count)
            # The coordinator keeps no layers, so that its successor can resume the session.
            others = tuple(index for index in self.server_indexes if index != own_index)
            session = messages.GramSession(uuid.uuid4().hex, others or (own_index,), max_row_count)
            cached_ids, self.grams.summary = (), GrowingTriangle(session.max_row_count)
        required_ids = set(row_ids)
        kept = tuple(i for i, row_id in enumerate(cached_ids) if row_id in required_ids)
        ordered_ids = tuple(dict.fromkeys([*(cached_ids[i] for i in kept), *row_ids]))
        for row_count in split_passes(len(kept), len(ordered_ids), self.grams.layer_count):
            self.grams.session = None  # If the pass fails, what each server holds is unknown.
            pass_ids = ordered_ids[:row_count]
            request = messages.GramRequest(session, pass_ids, kept, self.owner_indexes)
            await self._run_stage(messages.GRAM_PATH, request)
            responses = await self._run_stage(messages.REDUCE_PATH, messages.ReduceRequest(session))
            await asyncio.to_thread(_extend_summary, self.grams.summary, request, responses)
            self.grams.session, self.grams.row_ids = session, pass_ids
            kept = tuple(range(row_count))
        return session

    async def _resume_session(self) -> None:
        """Adopt the session of an earlier coordinator or a failed pass, if its servers agree."""
        request = messages.ResumeRequest(
            uuid.uuid4().hex, self.server_indexes, self.control.server_index
        )
        responses = await self._run_stage(messages.RESUME_PATH, request)
        encoded = {
            index: tensors["request"].tobytes()
            for index, response in zip(self.server_indexes, responses, strict=True)
            if (tensors := safetensors.numpy.load(response))
        }
        if len(set(encoded.values())) != 1:
            return
        resumed = decode_json(messages.GramRequest, next(iter(encoded.values())))
        if encoded.keys() == set(resumed.session.server_indexes):
            summary = GrowingTriangle(resumed.session.max_row_count)
            await asyncio.to_thread(_extend_summary, summary, resumed, responses)
            self.grams.session, self.grams.row_ids = resumed.session, resumed.row_ids
            self.grams.summary = summary
            logger.info("resumed Gram matrices of %s", format_count(len(resumed.row_ids), "row"))

    async def compute_step(
        self, plan: RoundPlan, row_ids: Sequence[str], bit_counts: Sequence[int]
    ) -> tuple[RoundOutcome, messages.StepDescription]:
        """Solve every layer, and sum it until its quantized direction conflicts with no update."""
        session, summary = await self.update_grams(row_ids), self.grams.summary.entries
        started_at = time.monotonic()
        index_by_id = {row_id: index for index, row_id in enumerate(self.grams.row_ids)}
        order = tuple(index_by_id[row_id] for row_id in row_ids)
        assessment = await asyncio.to_thread(
            lambda: assess_round(plan, unpack_triangle(summary, order))
        )
        self.timings["assess"] = time.monotonic() - started_at
        planned: dict[int, LayerStep] = {}
        request = messages.SolveRequest(session, order, plan, assessment, tuple(bit_counts))
        for response in await self._run_stage(messages.SOLVE_PATH, request):
            planned |= decode_json(dict[int, LayerStep], response)
        rounding = StepRounding(planned)
        payloads: dict[int, messages.Payload | None] = {}
        while rounding.pending:
            result = await self._combine_rows(row_ids, rounding.pending)
            payloads |= result.payloads
            if failed := rounding.verify_steps(result.products):
                retry = messages.ReplanRequest(session, order, plan.rows, failed)
                for response in await self._run_stage(messages.REPLAN_PATH, retry):
                    rounding.retry_steps(decode_json(dict[int, LayerStep], response))
        outcome = finish_round(plan, assessment, rounding.solutions)
        changed = {index: payload for index, payload in payloads.items() if payload}
        return outcome, messages.StepDescription(changed, outcome.steps, outcome.state.version)

    async def _combine_rows(
        self, row_ids: Sequence[str], steps: dict[int, LayerStep]
    ) -> messages.CombineResult:
        sums = {
            index: messages.LayerSum(
                step.coefficients.astype(np.float32),
                step.bit_count,
                step.max_scale,
                step.is_verified,
            )
            for index, step in steps.items()
        }
        request = messages.CombineRequest(self.job_id, self.owner_indexes, tuple(row_ids), sums)
        responses = await self._run_stage(messages.COMBINE_PATH, request)
        return merge_results([decode_json(messages.CombineResult, body) for body in responses])

    async def store_model(
        self, base: StoredModel, step: messages.StepDescription, objects: messages.RoundObjects
    ) -> messages.AssembleResult:
        """Return the digests of the next model and its step once `objects` are durable."""
        server_count = self.control.table.server_count
        placement = plan_placement(
            self.server_indexes, server_count, {}, random.randrange(server_count)
        )
        request = messages.AssembleRequest(self.job_id, base, step, objects, placement)
        results = set(await self._run_stage(messages.ASSEMBLE_PATH, request))
        if len(results) != 1:
            raise UnavailableError(f"the servers assembled different models: {results}")
        if not is_durable(placement, server_count):
            raise UnavailableError(f"placement {placement} of {objects} is not durable")
        return decode_json(messages.AssembleResult, results.pop())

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
        source_timeouts: dict[int, Exception] = {}

        async def request_stage(index: int) -> bytes:
            try:
                return await self.control.request(
                    index, path, body, self.epoch._asdict(), messages.STAGE_TIMEOUT_SECONDS
                )
            except PeerError as error:
                if error.status == messages.SOURCE_TIMEOUT_STATUS:
                    # The other responses show whether this server is unreachable too.
                    source_timeouts[index] = error
                    await asyncio.sleep(SLOW_REQUEST_SECONDS)
                raise

        responses, errors = await gather_with_hedge(
            table,
            {index: request_stage(index) for index in self.server_indexes},
            required_count=table.majority_count,
            min_hedge_seconds=STAGE_HEDGE_SECONDS,
            stop_on_error=True,
        )
        if errors:
            raise StageError(path, self.control.server_index, errors | source_timeouts)
        stage = path.rpartition("/")[2]
        self.timings[stage] = self.timings.get(stage, 0.0) + time.monotonic() - started_at
        return [responses[index] for index in self.server_indexes]


def split_passes(kept_count: int, row_count: int, layer_count: int) -> list[int]:
    """Return the number of rows after each pass. There is at least one pass."""
    max_entry_count = min(_MAX_PASS_LAYER_ENTRIES, _MAX_PASS_ENTRIES // max(1, layer_count))
    counts: list[int] = []
    while not counts or kept_count < row_count:
        max_size = get_triangle_size(kept_count) + max_entry_count
        kept_count = min(row_count, max(kept_count + 1, (math.isqrt(8 * max_size + 1) - 1) // 2))
        counts.append(kept_count)
    return counts


def _extend_summary(
    summary: GrowingTriangle, request: messages.GramRequest, responses: Sequence[bytes]
) -> None:
    new_rows = np.zeros(request.new_entry_count)
    for response in responses:
        new_rows += safetensors.numpy.load(response).get("summary", 0)
    summary.replace_rows(build_entry_mask(request.kept_indexes), new_rows)


def create_job(control: PeerClient, grams: GramMemory, term_revision: int) -> RoundJob:
    table = control.table
    if not (servers := list(control.get_roles().participant_indexes)):
        raise UnavailableError(
            f"this server reaches {len(table.list_up())} of {table.server_count} servers, "
            f"and is not among {table.majority_count} that all reach each other"
        )
    owners = [index for index in servers if table.get_health(index).is_complete]
    if len(owners) < table.majority_count:
        owners = servers
    return RoundJob(
        control, grams, tuple(servers), tuple(owners), JobEpoch(term_revision, next(_job_numbers))
    )
