"""Close a round that lacks updates when the regression guard would discard the published version.

Members cannot train on a broken version, so its round might never reach `min_updates`.
"""

import asyncio
import time
from dataclasses import dataclass

from layerfair.coordinator.closed_round import plan_closed_round
from layerfair.coordinator.fenced_term import Term
from layerfair.coordinator.round_reader import RoundReader
from layerfair.metadata import Snapshot
from layerfair.rounds import keys, transitions
from layerfair.rounds.records import Update, list_records
from layerfair.rounds.schedule import RoundState

# Without a failed evaluation, members can probably still train, and get this long to do so.
_OVERDUE_SECONDS = 10.0
# A check reads every member, and every evaluation of the version.
_MIN_INTERVAL_SECONDS = 1.0
_ENTRIES_PER_SECOND = 500


@dataclass
class GuardCheck:
    term: Term
    reader: RoundReader
    _checked_inputs: tuple[int, int, int, bool] | None = None
    _next_check_at: float = 0.0

    async def close_round_if_regressed(
        self, state: RoundState, state_snapshot: Snapshot, open_seconds: float
    ) -> None:
        """Call this when the schedule says to wait. `state_snapshot` gave `state`."""
        overdue_seconds = open_seconds - state.settings.round_seconds
        is_overdue = overdue_seconds >= _OVERDUE_SECONDS
        inputs = (state.published.version, state.evaluation_count, state.update_count, is_overdue)
        if (
            overdue_seconds < 0
            or state.settings.paused
            or state.committed_version < state.published.version
            or inputs == self._checked_inputs
            or time.monotonic() < self._next_check_at
        ):
            return
        # Only a restore needs a new read, which could delay a regular close.
        admissions = keys.build_range(keys.ADMISSIONS, state.open_round.number)
        ranges = [*transitions.list_close_ranges(state), admissions]
        details = await self.reader.read_inputs(state_snapshot, ranges)
        if not await self._would_restore(state, details, is_overdue):
            self._checked_inputs = inputs
        else:
            details = await self.reader.metadata.read(*ranges)
            if await self._would_restore(state, details, is_overdue):
                await self.term.commit(
                    transitions.close_round(
                        state, state_snapshot, details, time.time(), is_closed_by_guard=True
                    )
                )
        interval = max(_MIN_INTERVAL_SECONDS, len(details.list("")) / _ENTRIES_PER_SECOND)
        self._next_check_at = time.monotonic() + interval

    async def _would_restore(self, state: RoundState, details: Snapshot, is_overdue: bool) -> bool:
        record = transitions.freeze_inputs(state, details, time.time())
        if not is_overdue and all(entry.loss is not None for entry in record.evaluations.values()):
            return False
        checkpoint = await self.term.load_checkpoint(state.published)
        # The losses in late updates can outvote the evaluations.
        updates = list_records(details, keys.build_prefix(keys.ADMISSIONS, record.number), Update)
        plan = await asyncio.to_thread(plan_closed_round, record, checkpoint, updates)
        return plan.restore_reason is not None
