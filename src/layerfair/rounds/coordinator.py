"""Drive the rounds during one term. Clocks decide when a transition is tried, never its safety."""

import asyncio
import logging
import time
from dataclasses import dataclass, field

from layerfair.compute.driver import GramMemory, RoundJob, StageError, create_job
from layerfair.compute.exclusions import Exclusions
from layerfair.concurrency import gather_or_cancel, repeat_forever, wait_for_first
from layerfair.errors import UnavailableError
from layerfair.metadata import Snapshot
from layerfair.rounds import keys, transitions
from layerfair.rounds.archiving import archive_rounds
from layerfair.rounds.bootstrap import bootstrap_deployment
from layerfair.rounds.context import Term
from layerfair.rounds.publication import precompute_open_round, publish_closed_round
from layerfair.rounds.retention import IntentCollector, expire_versions, release_objects
from layerfair.rounds.schedule import RoundState, decide_action
from layerfair.rounds.state import read_round_state

logger = logging.getLogger(__name__)

_MIN_WAIT_SECONDS = 0.02
_MAX_WAIT_SECONDS = 0.5
_RETRY_SECONDS = 0.1
_MAINTENANCE_SECONDS = 1.0
_FAILURE_DETECTION_SECONDS = 0.3
# A precomputation reads every row, so it waits for a batch of new ones or for a pause in arrivals.
_PRECOMPUTE_BATCH_ROWS = 32
_PRECOMPUTE_IDLE_SECONDS = 10.0
_PRECOMPUTE_MIN_PRODUCTS = 2e10


@dataclass
class _Stopwatch:
    """The age of an event from another server's clock, immune to later clock changes."""

    event_time: float | None = None
    started_at: float = 0.0

    def get_age(self, event_time: float) -> float:
        if event_time != self.event_time:
            self.event_time = event_time
            self.started_at = time.monotonic() - max(0.0, time.time() - event_time)
        return time.monotonic() - self.started_at


@dataclass
class _Precomputation:
    task: asyncio.Task[None] | None = None
    round_number: int = 0
    update_count: int = 0
    finished_at: float = 0.0
    duration: float = 0.0


@dataclass
class Coordinator:
    term: Term
    _is_bootstrapped: bool = False
    _open_age: _Stopwatch = field(default_factory=_Stopwatch)
    _published_age: _Stopwatch = field(default_factory=_Stopwatch)
    _precomputation: _Precomputation = field(default_factory=_Precomputation)
    _grams: GramMemory = field(default_factory=GramMemory)
    _exclusions: Exclusions = field(default_factory=Exclusions)

    async def run(self) -> None:
        collector = IntentCollector(self.term)

        async def release_storage() -> None:
            await expire_versions(self.term)
            await release_objects(self.term)
            await collector.abort_abandoned_intents()

        async def archive_metadata() -> None:
            await archive_rounds(self.term)

        try:
            await gather_or_cancel(
                [
                    repeat_forever(self._advance_rounds, _RETRY_SECONDS),
                    repeat_forever(release_storage, _MAINTENANCE_SECONDS),
                    repeat_forever(archive_metadata, _MAINTENANCE_SECONDS),
                ]
            )
        finally:
            if self._precomputation.task:
                self._precomputation.task.cancel()

    async def _advance_rounds(self) -> None:
        term = self.term
        if not self._is_bootstrapped:
            await bootstrap_deployment(term)
        while True:
            state, basis = await read_round_state(term.metadata, term.config.rounds)
            self._is_bootstrapped = True
            open_seconds = self._open_age.get_age(state.open_round.opened_at)
            published_seconds = self._published_age.get_age(state.published.published_at)
            match decide_action(state, open_seconds, published_seconds).action:
                case "close":
                    details = await term.metadata.read(*transitions.list_close_ranges(state))
                    await term.commit(transitions.close_round(state, basis, details, time.time()))
                case "commit":
                    details = await term.metadata.read(*transitions.list_commit_ranges(state))
                    await term.commit(transitions.commit_round(state, basis, details, time.time()))
                case "publish":
                    await self._publish(state, basis)
                case "wait":
                    await self._start_precomputation(state, open_seconds)
                    await self._wait_for_progress(state, basis, open_seconds, published_seconds)

    async def _wait_for_progress(
        self, state: RoundState, basis: Snapshot, open_seconds: float, published_seconds: float
    ) -> None:
        """Return when a timer expires, or when a key changes that the next transition awaits."""
        prefixes, settings = [keys.SETTINGS, keys.ROLLBACK], state.settings
        timers = [_MAX_WAIT_SECONDS, settings.round_seconds - open_seconds]
        if open_seconds >= settings.round_seconds:
            prefixes.append(keys.ADMISSIONS)
        if state.committed_version < state.published.version:
            prefixes.append(keys.EVALUATIONS)
            timers.append(settings.evaluation_timeout - published_seconds)
        timeout = min(seconds for seconds in timers if seconds > 0)
        waits = (self.term.metadata.wait_for_change(p, basis.revision, timeout) for p in prefixes)
        await asyncio.gather(wait_for_first(waits), asyncio.sleep(_MIN_WAIT_SECONDS))

    def _create_job(self) -> RoundJob:
        return create_job(self.term.control, self._grams, self._exclusions.list_excluded())

    async def _publish(self, state: RoundState, basis: Snapshot) -> None:
        started_at = time.monotonic()
        if self._precomputation.task:
            await asyncio.wait([self._precomputation.task])
        job = self._create_job()
        job.timings["precompute"] = time.monotonic() - started_at
        self.term.is_publishing = True
        try:
            await publish_closed_round(self.term, job, state, basis)
            self._exclusions.record_success(job.server_indexes)
            self.term.loss_counts.clear()
        except StageError as error:
            if error.lost_object_ids:
                self.term.loss_counts.update(error.lost_object_ids)
            else:
                self._exclusions.record_failure(job.server_indexes, error)
            await asyncio.sleep(_FAILURE_DETECTION_SECONDS)
            raise
        finally:
            self.term.is_publishing = False
            job.release()

    async def _start_precomputation(self, state: RoundState, open_seconds: float) -> None:
        last = self._precomputation
        if state.has_closed_round or (last.task and not last.task.done()):
            return
        is_same_round = last.round_number == state.open_round.number
        new_count = state.update_count - (last.update_count if is_same_round else 0)
        is_idle = time.monotonic() - last.finished_at > _PRECOMPUTE_IDLE_SECONDS
        # A pass that is still running at the close delays it.
        remaining_seconds = state.settings.round_seconds - open_seconds
        is_close_imminent = (
            not state.settings.paused
            and remaining_seconds < last.duration
            and state.settings.min_updates - state.update_count < _PRECOMPUTE_BATCH_ROWS
            and (remaining_seconds > 0 or not is_idle)
        )
        if is_close_imminent or new_count < (1 if is_idle else _PRECOMPUTE_BATCH_ROWS):
            return
        checkpoint = await self.term.load_checkpoint(state.published)
        row_count = state.update_count + len(checkpoint.history)
        if row_count**2 * self.term.schema.coordinate_count >= _PRECOMPUTE_MIN_PRODUCTS:
            last.round_number, last.update_count = state.open_round.number, state.update_count
            last.task = asyncio.create_task(self._precompute(state))

    async def _precompute(self, state: RoundState) -> None:
        started_at, last = time.monotonic(), self._precomputation
        try:
            await precompute_open_round(self.term, self._create_job(), state)
            logger.info("precomputed the Gram entries of %d update(s)", state.update_count)
        except UnavailableError as error:
            logger.warning("the Gram entries will be computed later: %s", error)
        last.finished_at = time.monotonic()
        last.duration = last.finished_at - started_at
