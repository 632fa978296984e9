"""The coordinator's side of a round's computation: run each stage on all available servers."""

import asyncio
import itertools
import math
import random
import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

from layerfair._support.concurrency import get_first_result
from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import (
    RoundOutcome,
    RoundPlan,
)
from layerfair.compute import messages
from layerfair.compute.gram_driver import GramMemory
from layerfair.compute.job_order import JobEpoch
from layerfair.compute.messages import StageFailure
from layerfair.compute.round_servers import RoundServers
from layerfair.compute.running_stages import detect_lost_stage
from layerfair.compute.step_driver import solve_round
from layerfair.errors import UnavailableError
from layerfair.rpc import HedgeTimeoutError, PeerClient, PeerError, gather_with_hedge
from layerfair.rpc.client import ResponseProgress
from layerfair.rpc.reports import Link
from layerfair.rpc.timing import HANG_SECONDS, SLOW_REQUEST_SECONDS, STAGE_HEDGE_SECONDS
from layerfair.storage.layout import StoredModel
from layerfair.storage.placement import is_durable, plan_placement
from layerfair.tensors.sketches import plan_sketch_widths

_RELEASE_TIMEOUT_SECONDS = 5.0
# One server may have all of their work, so the others' times predict nothing.
_UNHEDGED_PATHS = (messages.SOLVE_PATH,)
_job_numbers = itertools.count()
_pending_releases: set[object] = set()


class StageError(UnavailableError):
    """`errors` has the failures of the requests that `coordinator_index` sent, by server index."""

    def __init__(self, path: str, coordinator_index: int, errors: dict[int, Exception]) -> None:
        descriptions = {index: str(error) for index, error in errors.items()}
        self.failed_links: set[Link] = set()
        self.timed_out_links: set[Link] = set()
        self.lost_object_ids: set[str] = set()
        for index, error in errors.items():
            status, body = (error.status, error.body) if isinstance(error, PeerError) else (0, "")
            if status == messages.STAGE_FAILED_STATUS:
                failure = decode_json(StageFailure, body.encode())
                self._add_failure(coordinator_index, failure, index)
                descriptions[index] = f"on server-{index + 1}, {failure.message}"
                continue
            links = {(coordinator_index, index)}
            if status in (messages.SOURCE_FAILED_STATUS, messages.SOURCE_TIMEOUT_STATUS):
                links = {(index, int(source)) for source in body.partition(" ")[0].split(",")}
            self.failed_links |= links
            if status == messages.SOURCE_TIMEOUT_STATUS or isinstance(error, HedgeTimeoutError):
                self.timed_out_links |= links
            if status == messages.OBJECT_LOST_STATUS:
                self.lost_object_ids.add(body)
        super().__init__(f"{path} failed: {'; '.join(descriptions.values())}")

    def encode_failure(self) -> str:
        links = self.failed_links, self.timed_out_links
        return encode_json(StageFailure(str(self), *links, self.lost_object_ids)).decode()

    def _add_failure(self, coordinator_index: int, failure: StageFailure, owner_index: int) -> None:
        """An owner's request to itself or to the coordinator counts as the coordinator's."""
        own_links = {
            (owner_index, target): (coordinator_index, target)
            for target in (owner_index, coordinator_index)
        }
        self.failed_links |= {own_links.get(link, link) for link in failure.failed_links}
        self.timed_out_links |= {own_links.get(link, link) for link in failure.timed_out_links}
        self.lost_object_ids |= failure.lost_object_ids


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
    timeout_factor: int = 1
    job_id: str = field(default_factory=lambda: uuid.uuid4().hex)
    timings: dict[str, float] = field(default_factory=dict)
    round_servers: RoundServers = field(default_factory=RoundServers)
    returned_indexes: tuple[int, ...] = ()
    """The servers that returned during the round. They compute nothing, but build the model."""

    async def update_grams(
        self, row_ids: Sequence[str], bit_counts: Sequence[int], expected_row_count: int
    ) -> None:
        """Compute these rows of the Gram matrices of a round with `expected_row_count` rows."""
        self._record_servers(row_ids)
        widths = plan_sketch_widths(self.grams.schema, bit_counts, expected_row_count)
        await self.grams.update_rows(self, row_ids, widths, expected_row_count)

    async def compute_step(
        self, plan: RoundPlan, row_ids: Sequence[str], bit_counts: Sequence[int]
    ) -> tuple[RoundOutcome, messages.StepDescription]:
        self._record_servers(row_ids)
        return await solve_round(self, self.grams, plan, row_ids, bit_counts)

    def _record_servers(self, row_ids: Sequence[str]) -> None:
        schema = self.grams.schema
        self.round_servers.record_job(schema, row_ids, self.server_indexes, self.owner_indexes)

    def add_repaired_owners(self) -> None:
        """Give a returned server its tiles back. A job's passes can take a minute."""
        get_health = self.control.table.get_health
        self.owner_indexes = tuple(
            index
            for index in self.server_indexes
            if index in self.owner_indexes or get_health(index).is_complete
        )

    def list_ineligible(self) -> list[int]:
        """Return the servers for which this job should no longer wait."""
        if not (roles := self.control.get_roles()).participant_indexes:
            return []
        eligible = self.round_servers.list_eligible(self.control.table, roles)
        return [index for index in self.server_indexes if index not in eligible]

    def list_assemblers(self) -> tuple[int, ...]:
        """Return the servers that build the model. Omitting one moves no state."""
        participants = set(self.control.get_roles().participant_indexes)
        indexes = sorted(participants.intersection(self.server_indexes + self.returned_indexes))
        has_majority = len(indexes) >= self.control.table.majority_count
        return tuple(indexes) if has_majority else self.server_indexes

    async def store_model(
        self, base: StoredModel, step: messages.StepDescription, objects: messages.RoundObjects
    ) -> messages.AssembleResult:
        """Return the digests of the next model and its step once `objects` are durable."""
        server_count = self.control.table.server_count
        job = replace(self, server_indexes=self.list_assemblers())
        placement = plan_placement(
            job.server_indexes, server_count, {}, random.randrange(server_count)
        )
        request = messages.AssembleRequest(self.job_id, base, step, objects, placement)
        results = set(await job.run_stage(messages.ASSEMBLE_PATH, request))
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
            for index in self.server_indexes + self.returned_indexes
        )
        releases = asyncio.gather(*calls, return_exceptions=True)
        _pending_releases.add(releases)
        releases.add_done_callback(_pending_releases.discard)

    async def run_stage(self, path: str, request: object | Mapping[int, object]) -> list[bytes]:
        """Send `request` to every server, or a mapping's value to the server with its key.

        Return the responses in server order, which keeps sums over them reproducible.
        """
        started_at, table = time.monotonic(), self.control.table
        if isinstance(request, Mapping):
            bodies = {index: encode_json(item) for index, item in request.items()}
        else:
            bodies = dict.fromkeys(self.server_indexes, encode_json(request))
        source_timeouts: dict[int, Exception] = {}
        has_retried = asyncio.Event()

        async def request_stage(index: int) -> bytes:
            query, progress = self.epoch._asdict(), ResponseProgress()
            response = self.control.request(
                index, path, bodies[index], query, messages.STAGE_TIMEOUT_SECONDS, progress
            )
            timeout = HANG_SECONDS * self.timeout_factor
            try:
                return await get_first_result(
                    [response, detect_lost_stage(table, index, self.epoch, path, progress, timeout)]
                )
            except PeerError as error:
                if error.status == messages.SOURCE_TIMEOUT_STATUS:
                    # The other responses show whether this server is unreachable too.
                    source_timeouts[index] = error
                    await asyncio.sleep(SLOW_REQUEST_SECONDS)
                raise

        async def retry_while_busy(index: int) -> bytes:
            """A busy server has neither finished the pass nor been slow in it."""
            while not (response := await request_stage(index)) and path == messages.COMBINE_PATH:
                has_retried.set()
            return response

        hedge_seconds = math.inf if path in _UNHEDGED_PATHS else STAGE_HEDGE_SECONDS
        responses, errors = await gather_with_hedge(
            table,
            {index: retry_while_busy(index) for index in self.server_indexes},
            required_count=table.majority_count,
            min_hedge_seconds=hedge_seconds * self.timeout_factor,
            stop_on_error=True,
            has_retried=has_retried,
        )
        if errors:
            self.grams.session = None  # A server may have restarted.
            self.round_servers.clear_record()
            raise StageError(path, self.control.server_index, errors | source_timeouts)
        stage = path.rpartition("/")[2]
        self.timings[stage] = self.timings.get(stage, 0.0) + time.monotonic() - started_at
        return [responses[index] for index in self.server_indexes]


def create_job(
    control: PeerClient,
    grams: GramMemory,
    round_servers: RoundServers,
    term_revision: int,
    timeout_factor: int,
) -> RoundJob:
    table = control.table
    if not (roles := control.get_roles()).participant_indexes:
        raise UnavailableError(
            f"this server reaches {len(table.list_up())} of {table.server_count} servers, "
            f"and is not among {table.majority_count} that all reach each other"
        )
    servers, owners = round_servers.select_servers(table, roles, control.server_index)
    returned = tuple(index for index in roles.participant_indexes if index not in servers)
    epoch = JobEpoch(term_revision, next(_job_numbers))
    return RoundJob(
        control,
        grams,
        servers,
        owners,
        epoch,
        timeout_factor,
        round_servers=round_servers,
        returned_indexes=returned,
    )
