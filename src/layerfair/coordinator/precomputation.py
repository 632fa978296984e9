"""Compute Gram entries while the round is open, so that few remain at its close."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from layerfair._support.serialization import decode_json
from layerfair._support.text import format_count
from layerfair.aggregation import RoundInputs, plan_round
from layerfair.compute.driver import RoundJob
from layerfair.coordinator.closed_round import build_settings, list_row_ids, summarize_updates
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.pass_schedule import PassSchedule
from layerfair.errors import UnavailableError
from layerfair.metadata import MetadataStore, Snapshot
from layerfair.protocol.encodings import STEP_BIT_COUNTS
from layerfair.rounds import keys
from layerfair.rounds.records import Update
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.stand_ins import RESULT_RANGE, find_newest_row

logger = logging.getLogger(__name__)

_MIN_PRODUCTS = 2e10
# Near the close, passes follow each other faster than the coordinator reads the round's state.
_FOLLOW_SECONDS = 5.0
_POLL_SECONDS = 0.1


@dataclass
class _RoundProgress:
    number: int
    schedule: PassSchedule
    updates: dict[bytes, Update] = field(default_factory=dict)
    """The latest pass's admissions by their encoding, so that each is decoded once."""


async def _precompute_rows(
    term: Term, job: RoundJob, state: RoundState, snapshot: Snapshot, progress: _RoundProgress
) -> None:
    """Have the servers cache the Gram entries that the round would need if it closed now."""
    entries, known = (
        snapshot.list(keys.build_prefix(keys.ADMISSIONS, progress.number)),
        progress.updates,
    )
    progress.updates = {
        e.value: known.get(e.value) or decode_json(Update, e.value) for e in entries
    }
    updates, stand_in = list(progress.updates.values()), find_newest_row(snapshot)
    checkpoint = await term.load_checkpoint(state.published)
    settings = build_settings(state.settings.strategy, state.settings.get_policy_settings())
    inputs = RoundInputs(
        summarize_updates(updates), stand_in=stand_in.summary if stand_in else None
    )
    plan = plan_round(settings, checkpoint.state, inputs)
    if row_ids := list_row_ids(plan, updates, checkpoint, state.published, stand_in):
        bit_counts = term.schema.list_bit_counts(STEP_BIT_COUNTS[state.settings.step_encoding])
        await job.update_grams(row_ids, bit_counts, max(len(row_ids), state.settings.min_updates))


@dataclass
class Precomputer:
    """Runs one pass at a time in the background, for the round after the published one."""

    term: Term
    metadata: MetadataStore
    """The term's store, but it transfers only the admissions that are new."""
    create_job: Callable[[], RoundJob]
    _progress: _RoundProgress | None = None
    _task: asyncio.Task[None] | None = None
    _final_task: asyncio.Task[None] | None = None
    _running_task: asyncio.Task[None] | None = None
    """The task whose pass has started. Cancelling it would lose the servers' session."""
    _state: RoundState | None = None
    """None once `_task` may start no further pass."""
    _deadline: float = 0.0
    _error: UnavailableError | None = None
    """Why the latest pass failed."""

    async def start_pass_if_due(self, state: RoundState, open_seconds: float) -> None:
        if state.has_closed_round or (self._final_task and not self._final_task.done()):
            return
        self._state = state
        self._deadline = time.monotonic() + state.settings.round_seconds - open_seconds
        if self._running_task or (self._task and not self._task.done()):
            return
        progress = self._get_progress(state, open_seconds)
        new_count = state.update_count - progress.schedule.update_count
        if new_count >= self._count_required(state, progress) and await self._is_worthwhile(state):
            self._task = asyncio.create_task(self._run_passes(state, progress))

    def start_final_pass(self, state: RoundState, snapshot: Snapshot) -> None:
        """Compute the admissions in `snapshot` while the round is closed, read and planned."""
        self.stop_passes()
        self._cancel_unless_running(self._final_task)
        progress, earlier_task = self._get_progress(state, 0), self._running_task
        if state.rollback_version is not None:
            return  # The round will apply no update.
        if progress.schedule.is_update_expected(state.update_count, state.settings.min_updates):
            return  # It would need another pass, which this one would delay.

        async def run_final_pass(job: RoundJob) -> None:
            if earlier_task:
                await asyncio.wait([earlier_task])
            # After a failure, `job` may include the server that failed.
            if not (earlier_task and self._error) and await self._is_worthwhile(state):
                await self._run_pass(job, state, snapshot, progress)

        with suppress(UnavailableError):  # The round's own job reports it.
            self._final_task = asyncio.create_task(run_final_pass(self.create_job()))

    def stop_passes(self) -> None:
        """Create no further job. The servers refuse a job once a later one has reached them."""
        self._state = None
        self._cancel_unless_running(self._task)

    async def wait_for_pass(self) -> None:
        """End all passes. Raise UnavailableError if a running one fails."""
        self.stop_passes()
        self._cancel_unless_running(self._final_task)
        if task := self._running_task:
            try:
                await asyncio.wait([task])
            finally:
                task.cancel()  # An abandoned attempt's successor has other servers.
            if self._error:  # The caller's job has the same servers.
                raise self._error

    def cancel_pass(self) -> None:
        for task in filter(None, (self._task, self._final_task, self._running_task)):
            task.cancel()

    def _cancel_unless_running(self, task: asyncio.Task[None] | None) -> None:
        if task and task is not self._running_task:
            task.cancel()

    def _get_progress(self, state: RoundState, open_seconds: float) -> _RoundProgress:
        if not self._progress or self._progress.number != state.open_round.number:
            schedule = PassSchedule(time.monotonic() - open_seconds)
            self._progress = _RoundProgress(state.open_round.number, schedule)
        return self._progress

    def _count_required(self, state: RoundState, progress: _RoundProgress) -> int:
        now, min_updates = time.monotonic(), state.settings.min_updates
        return progress.schedule.count_required_updates(now, self._deadline, min_updates)

    async def _is_worthwhile(self, state: RoundState) -> bool:
        checkpoint = await self.term.load_checkpoint(state.published)
        row_count = state.update_count + len(checkpoint.history)
        return row_count**2 * self.term.schema.coordinate_count >= _MIN_PRODUCTS

    async def _run_passes(self, state: RoundState, progress: _RoundProgress) -> None:
        admissions = keys.build_range(keys.ADMISSIONS, progress.number)
        with suppress(UnavailableError):  # The round loop reports an outage.
            while True:
                snapshot = await self.metadata.read(admissions, RESULT_RANGE)
                await self._run_pass(self.create_job(), state, snapshot, progress)
                if self._error or not await self._wait_until_due(progress, snapshot.revision):
                    return
                state = self._state or state

    async def _wait_until_due(self, progress: _RoundProgress, revision: int) -> bool:
        """Return False if no pass becomes due soon. `start_pass_if_due` then takes over."""
        prefix = keys.build_prefix(keys.ADMISSIONS, progress.number)
        stop_at = time.monotonic() + _FOLLOW_SECONDS
        while self._state and progress is self._progress and time.monotonic() < stop_at:
            count = self._count_required(self._state, progress)
            if await self.metadata.wait_for_change(prefix, revision, _POLL_SECONDS, count):
                return True
        return False

    async def _run_pass(
        self, job: RoundJob, state: RoundState, snapshot: Snapshot, progress: _RoundProgress
    ) -> None:
        started_at, self._running_task, self._error = time.monotonic(), asyncio.current_task(), None
        count = len(snapshot.list(keys.build_prefix(keys.ADMISSIONS, progress.number)))
        try:
            await _precompute_rows(self.term, job, state, snapshot, progress)
            logger.info("precomputed the Gram entries of %s", format_count(count, "update"))
        except UnavailableError as error:
            logger.warning("the Gram entries will be computed later: %s", error)
            self._error = error
        finally:
            self._running_task = None
            progress.schedule = progress.schedule.record_pass(count, started_at, time.monotonic())
