"""When a Gram pass is due in an open round. Measurements: journal/gram-pipeline.md.

A pass multiplies every row, however few are new, so it waits for a batch. As the close approaches
the batches shrink geometrically, which leaves few rows for the last pass and adds few passes.
"""

import math
from dataclasses import dataclass

_BATCH_ROWS = 192
# The share of the remaining time, or of the missing updates, after which the next pass starts.
_PROGRESS_SHARE = 2 / 3
# A pass's fixed cost is about that of this many new rows.
_FIXED_COST_ROWS = 100
# These add less to the last pass than a wait for another one would, whose close is unpredictable.
_MAX_LAST_ROWS = 24
_NEAR_CLOSE_SECONDS = 30.0
# From the read of a round's admissions to its close, between sites.
_CLOSE_SECONDS = 0.3
# The interval between passes in a round that is about to close but stays open, as in a pause.
_OVERDUE_SECONDS = 10.0


@dataclass(frozen=True)
class PassSchedule:
    """Describes a round's latest pass. Before its first pass, `started_at` is when it opened."""

    started_at: float
    update_count: int = 0
    fixed_seconds: float = 0.0
    """The estimated duration of a pass without new rows."""
    update_rate: float = 0.0
    """Updates per second, between that pass and the one before it."""

    def record_pass(self, update_count: int, started_at: float, now: float) -> "PassSchedule":
        new_count = max(0, update_count - self.update_count)
        fixed_seconds = (now - started_at) / (1 + new_count / _FIXED_COST_ROWS)
        rate = new_count / max(1e-3, started_at - self.started_at)
        return PassSchedule(started_at, update_count, fixed_seconds, rate)

    def is_update_expected(self, update_count: int, min_updates: int) -> bool:
        """Return whether one will probably be admitted while the close is being committed.

        If updates still arrived that fast, `update_count` would have passed `min_updates`.
        """
        return update_count > min_updates and self.update_rate * _CLOSE_SECONDS > 1

    def count_required_updates(self, now: float, deadline: float, min_updates: int) -> int:
        """Return how many new updates make a pass due. The round's timer expires at `deadline`."""
        elapsed, remaining = now - self.started_at, deadline - now
        missing_count = min_updates - self.update_count
        if remaining <= 0 and missing_count <= 0:
            return 1 if min(elapsed, -remaining) >= _OVERDUE_SECONDS else _BATCH_ROWS
        if remaining <= 0 and missing_count <= _MAX_LAST_ROWS and elapsed < _OVERDUE_SECONDS:
            return _BATCH_ROWS
        duration = self.fixed_seconds * (1 + self.update_rate * elapsed / _FIXED_COST_ROWS)
        close_seconds = remaining
        if missing_count > 0:
            count_seconds = missing_count / self.update_rate if self.update_rate else math.inf
            close_seconds = max(remaining, count_seconds - elapsed)
        if -self.fixed_seconds < close_seconds < self.fixed_seconds:
            return _BATCH_ROWS  # The pass would delay the last one.
        if 0 < close_seconds <= duration:
            return 1  # The pass ends at about the close.
        has_progress = elapsed >= _PROGRESS_SHARE * (elapsed + remaining)
        if remaining > _NEAR_CLOSE_SECONDS + 3 * duration or not has_progress:
            return _BATCH_ROWS
        return max(1, min(_BATCH_ROWS, int(_PROGRESS_SHARE * missing_count)))
