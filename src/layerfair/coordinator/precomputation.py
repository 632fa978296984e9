"""Decide when to compute Gram entries while the round is open, so that few remain at its close."""

import asyncio
import heapq
import logging
import time
from collections.abc import Callable
from dataclasses import dataclass

from layerfair._support.text import format_count
from layerfair.aggregation import RoundInputs, plan_round
from layerfair.compute.driver import RoundJob
from layerfair.coordinator.closed_round import build_settings, list_row_ids, summarize_updates
from layerfair.coordinator.fenced_term import Term
from layerfair.errors import UnavailableError
from layerfair.protocol.encodings import STEP_BIT_COUNTS
from layerfair.rounds import keys
from layerfair.rounds.records import Update, list_records
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.stand_ins import RESULT_RANGE, find_newest_row

logger = logging.getLogger(__name__)

# A pass reads every row, so it waits for a batch of new ones or for a pause in arrivals.
_BATCH_ROWS = 96
_IDLE_SECONDS = 10.0
# Reading the rows costs about as much as this many new ones.
_READ_COST_ROWS = 100
# So passes are larger until the close is near.
_EARLY_BATCH_ROWS = 192
# The last pass is timed to end at the close. It may start this early, since checks are periodic.
_LAST_PASS_WINDOW_SECONDS = 0.5
_LAST_BATCH_ROWS = 16
_NEAR_CLOSE_SECONDS = 30.0
_MIN_PRODUCTS = 2e10


async def _precompute_open_round(term: Term, job: RoundJob, state: RoundState) -> None:
    """Have the servers cache the Gram entries that the open round would need if it closed now."""
    admissions = keys.build_range(keys.ADMISSIONS, state.open_round.number)
    snapshot = await term.metadata.read(admissions, RESULT_RANGE)
    updates = list_records(snapshot, admissions.key, Update)
    checkpoint = await term.load_checkpoint(state.published)
    settings = build_settings(state.settings.strategy, state.settings.get_policy_settings())
    stand_in = find_newest_row(snapshot)
    inputs = RoundInputs(
        summarize_updates(updates), stand_in=stand_in.summary if stand_in else None
    )
    plan = plan_round(settings, checkpoint.state, inputs)
    # The updates that the round still awaits probably replace the most recent stored rows.
    absent_ids = [row.member_id for row in plan.rows if row.kind == "stored" and row.member_id]
    returning_ids = heapq.nlargest(
        state.settings.min_updates - len(updates),
        absent_ids,
        key=lambda member_id: checkpoint.state.history.updates[member_id].base_version,
    )
    deferred_ids = {checkpoint.history[member_id].object_id for member_id in returning_ids}
    row_ids = list_row_ids(plan, updates, checkpoint, state.published, stand_in)
    if row_ids := [row_id for row_id in row_ids if row_id not in deferred_ids]:
        bit_counts = term.schema.list_bit_counts(STEP_BIT_COUNTS[state.settings.step_encoding])
        row_count = max(len(plan.rows), state.settings.min_updates)
        await job.update_grams(row_ids, bit_counts, row_count)


@dataclass
class Precomputer:
    """Runs one pass at a time in the background. The private fields describe the latest pass."""

    term: Term
    create_job: Callable[[], RoundJob]
    _task: asyncio.Task[None] | None = None
    _round_number: int = 0
    _update_count: int = 0
    _new_count: int = 0
    _finished_at: float = 0.0
    _duration: float = 0.0

    async def start_pass_if_due(self, state: RoundState, open_seconds: float) -> None:
        if not self._is_pass_due(state, open_seconds):
            return
        checkpoint = await self.term.load_checkpoint(state.published)
        row_count = state.update_count + len(checkpoint.history)
        if row_count**2 * self.term.schema.coordinate_count >= _MIN_PRODUCTS:
            self._new_count = self._count_new_updates(state)
            self._round_number, self._update_count = state.open_round.number, state.update_count
            self._task = asyncio.create_task(self._run_pass(state))

    async def wait_for_pass(self) -> None:
        if self._task:
            await asyncio.wait([self._task])

    def cancel_pass(self) -> None:
        if self._task:
            self._task.cancel()

    def _count_new_updates(self, state: RoundState) -> int:
        is_same_round = self._round_number == state.open_round.number
        return state.update_count - (self._update_count if is_same_round else 0)

    def _estimate_duration(self, new_count: int) -> float:
        return self._duration * (_READ_COST_ROWS + new_count) / (_READ_COST_ROWS + self._new_count)

    def _is_pass_due(self, state: RoundState, open_seconds: float) -> bool:
        new_count, settings = self._count_new_updates(state), state.settings
        if state.has_closed_round or new_count <= 0 or (self._task and not self._task.done()):
            return False
        idle_seconds = time.monotonic() - self._finished_at
        remaining_seconds = settings.round_seconds - open_seconds
        missing_count = settings.min_updates - state.update_count
        if (
            remaining_seconds > _NEAR_CLOSE_SECONDS + 3 * self._duration
            or missing_count > _EARLY_BATCH_ROWS
        ):
            return new_count >= _EARLY_BATCH_ROWS
        seconds_per_update = min(open_seconds, idle_seconds + self._duration) / new_count
        close_seconds = max(remaining_seconds, missing_count * seconds_per_update)
        read_seconds = self._estimate_duration(0)
        last_start = self._estimate_duration(new_count) + _LAST_PASS_WINDOW_SECONDS
        if settings.paused or not self._duration or close_seconds > last_start + read_seconds:
            return new_count >= (1 if idle_seconds > _IDLE_SECONDS else _BATCH_ROWS)
        # A pass that has not even repaid its reading by the close delays it.
        return read_seconds < close_seconds <= last_start and new_count >= _LAST_BATCH_ROWS

    async def _run_pass(self, state: RoundState) -> None:
        started_at = time.monotonic()
        try:
            await _precompute_open_round(self.term, self.create_job(), state)
            logger.info(
                "precomputed the Gram entries of %s", format_count(state.update_count, "update")
            )
        except UnavailableError as error:
            logger.warning("the Gram entries will be computed later: %s", error)
        self._finished_at = time.monotonic()
        self._duration = self._finished_at - started_at
