"""Decide when to compute Gram entries while the round is open, so that few remain at its close."""

import asyncio
import logging
import time
from collections.abc import Callable
from dataclasses import dataclass

from layerfair._support.text import format_count
from layerfair.compute.driver import RoundJob
from layerfair.coordinator.publication import precompute_open_round
from layerfair.coordinator.term import Term
from layerfair.errors import UnavailableError
from layerfair.rounds.schedule import RoundState

logger = logging.getLogger(__name__)

# A pass reads every row, so it waits for a batch of new ones or for a pause in arrivals.
_BATCH_ROWS = 32
_IDLE_SECONDS = 10.0
# Decoding the rows costs as much as 50 new ones, so passes are larger until the close is near.
_EARLY_BATCH_ROWS = 96
_NEAR_CLOSE_SECONDS = 30.0
_MIN_PRODUCTS = 2e10


@dataclass
class Precomputer:
    """Runs one pass at a time in the background. The private fields describe the latest pass."""

    term: Term
    create_job: Callable[[], RoundJob]
    _task: asyncio.Task[None] | None = None
    _round_number: int = 0
    _update_count: int = 0
    _finished_at: float = 0.0
    _duration: float = 0.0

    async def start_pass_if_due(self, state: RoundState, open_seconds: float) -> None:
        if not self._is_pass_due(state, open_seconds):
            return
        checkpoint = await self.term.load_checkpoint(state.published)
        row_count = state.update_count + len(checkpoint.history)
        if row_count**2 * self.term.schema.coordinate_count >= _MIN_PRODUCTS:
            self._round_number, self._update_count = state.open_round.number, state.update_count
            self._task = asyncio.create_task(self._run_pass(state))

    async def wait_for_pass(self) -> None:
        if self._task:
            await asyncio.wait([self._task])

    def cancel_pass(self) -> None:
        if self._task:
            self._task.cancel()

    def _is_pass_due(self, state: RoundState, open_seconds: float) -> bool:
        if state.has_closed_round or (self._task and not self._task.done()):
            return False
        is_same_round = self._round_number == state.open_round.number
        new_count = state.update_count - (self._update_count if is_same_round else 0)
        is_idle = time.monotonic() - self._finished_at > _IDLE_SECONDS
        remaining_seconds = state.settings.round_seconds - open_seconds
        missing_count = state.settings.min_updates - state.update_count
        if (
            remaining_seconds > _NEAR_CLOSE_SECONDS + 3 * self._duration
            or missing_count > _EARLY_BATCH_ROWS
        ):
            return new_count >= _EARLY_BATCH_ROWS
        # A pass that is still running at the close delays it.
        is_close_imminent = (
            not state.settings.paused
            and remaining_seconds < self._duration
            and missing_count < _BATCH_ROWS
            and (remaining_seconds > 0 or not is_idle)
        )
        return not is_close_imminent and new_count >= (1 if is_idle else _BATCH_ROWS)

    async def _run_pass(self, state: RoundState) -> None:
        started_at = time.monotonic()
        try:
            await precompute_open_round(self.term, self.create_job(), state)
            logger.info(
                "precomputed the Gram entries of %s", format_count(state.update_count, "update")
            )
        except UnavailableError as error:
            logger.warning("the Gram entries will be computed later: %s", error)
        self._finished_at = time.monotonic()
        self._duration = self._finished_at - started_at
