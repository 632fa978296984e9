"""Limits how often a server publishes its position, which costs CPU time on every server.

The position on its own disk advances regardless. No acknowledged write relies on the peers' copies,
since `log_recorder` covers each one.
"""

import math
from dataclasses import dataclass

MAX_BURST_COUNT = 10


@dataclass
class PublicationSchedule:
    """Permits one publication per `interval`, and a burst that each quiet `interval` extends."""

    interval: float
    _token_count: int = MAX_BURST_COUNT
    _published_at: float = -math.inf
    _is_requested: bool = False
    _is_urgent: bool = False
    _is_deferred: bool = False

    def request_publication(self, is_urgent: bool) -> None:
        self._is_requested, self._is_urgent = True, self._is_urgent or is_urgent

    def start_publication(self, now: float) -> bool:
        """Return whether a requested publication may start now, and if so consume the request."""
        if not self._is_requested:
            return False
        if self._is_urgent:
            self._token_count = MAX_BURST_COUNT
        elif now - self._published_at >= self.interval:
            self._token_count = min(MAX_BURST_COUNT, self._token_count + (not self._is_deferred))
        elif self._token_count >= 1:
            self._token_count -= 1
        else:
            self._is_deferred = True
            return False
        self._published_at = now
        self._is_requested = self._is_urgent = self._is_deferred = False
        return True
