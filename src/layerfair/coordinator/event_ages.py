"""The ages of the open round and of the published version, independent of the wall clocks.

Servers repeat them in their reports, so a new coordinator continues its predecessor's timers.
"""

import time
from collections.abc import Iterable
from dataclasses import dataclass, field

from layerfair.rpc.reports import ModelProgress

# A changed report wakes every server. A successor's timers are late by at most this much.
_REPORTED_RESOLUTION_SECONDS = 5.0


@dataclass
class Stopwatch:
    """The age of the latest of consecutively numbered events."""

    _number: int = -1
    _started_at: float = 0.0

    def measure_age(self, number: int, event_time: float) -> float:
        """`event_time` is a wall time, which counts only if no report has had this event."""
        if number != self._number:
            self._start(number, max(0.0, time.time() - event_time))
        return time.monotonic() - self._started_at

    def adopt_report(self, number: int, age: float) -> None:
        if number > self._number:
            self._start(number, age)

    def build_report(self) -> tuple[int, float]:
        """The ages of all models change at the same moments, so that they share a heartbeat."""
        reported_at = (
            time.monotonic() // _REPORTED_RESOLUTION_SECONDS * _REPORTED_RESOLUTION_SECONDS
        )
        return self._number, max(0.0, reported_at - self._started_at) if self._number >= 0 else 0.0

    def _start(self, number: int, age: float) -> None:
        self._number, self._started_at = number, time.monotonic() - age


@dataclass(frozen=True)
class EventAges:
    open_round: Stopwatch = field(default_factory=Stopwatch)
    published: Stopwatch = field(default_factory=Stopwatch)

    def adopt_reports(self, reports: Iterable[ModelProgress]) -> None:
        for report in reports:
            self.open_round.adopt_report(*report.round_age)
            self.published.adopt_report(*report.version_age)
