"""The backoff after which anything that failed, a server or a link, is tried again."""

import ctypes

from layerfair.rpc.timing import FIRST_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS

_RESET_SECONDS = MAX_BACKOFF_SECONDS / 2


class Backoff(ctypes.Structure):
    """A structure, so that it can be stored in shared memory. `now` is a monotonic time."""

    _fields_ = (("_delay", ctypes.c_double), ("_expires_at", ctypes.c_double))
    _delay: float
    _expires_at: float

    def is_active(self, now: float) -> bool:
        return now < self._expires_at

    def record_failure(self, now: float) -> None:
        """Start a delay unless one is active. It doubles if the previous one ended recently."""
        if not self.is_active(now):
            previous_delay = self._delay if now < self._expires_at + _RESET_SECONDS else 0.0
            self._delay = min(max(2 * previous_delay, FIRST_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)
            self._expires_at = now + self._delay
