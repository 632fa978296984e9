"""Keep servers that answer heartbeats but fail their stages out of the computation for a while."""

import time
from collections import Counter
from dataclasses import dataclass, field

from layerfair.compute.driver import StageError

_FIRST_EXCLUSION_SECONDS = 4.0
_MAX_DOUBLING_COUNT = 8


@dataclass
class Exclusions:
    _last_failed_servers: tuple[int, ...] = ()
    _exclusion_counts: Counter[int] = field(default_factory=Counter)
    _excluded_until: dict[int, float] = field(default_factory=dict)
    _excluded_since_success: set[int] = field(default_factory=set)
    """These do not expire, or servers that fail in turn could block every attempt."""

    def list_excluded(self) -> list[int]:
        """Return the excluded servers, the most recently excluded first."""
        now = time.monotonic()
        return [
            index
            for index, until in reversed(self._excluded_until.items())
            if until > now or index in self._excluded_since_success
        ]

    def record_success(self, server_indexes: tuple[int, ...]) -> None:
        self._last_failed_servers = ()
        self._excluded_since_success.clear()
        for index in server_indexes:
            del self._exclusion_counts[index]

    def record_failure(self, server_indexes: tuple[int, ...], error: StageError) -> None:
        """One server's death makes others fail too, so only a repeated failure excludes them."""
        if error.is_timeout:
            for index in error.server_indexes:
                self._exclude(index)
        elif self._last_failed_servers and error.silent_indexes:
            # A server with a stalling disk goes down and up, so no two attempts are alike.
            for index in error.silent_indexes:
                self._exclude(index)
        elif self._last_failed_servers == server_indexes:
            # Both ends of a broken link fail, and leaving out either one is enough.
            self._exclude(min(error.server_indexes, key=self._exclusion_counts.__getitem__))
        self._last_failed_servers = server_indexes

    def _exclude(self, index: int) -> None:
        factor = 2 ** min(self._exclusion_counts[index], _MAX_DOUBLING_COUNT)
        self._excluded_until.pop(index, None)
        self._excluded_until[index] = time.monotonic() + factor * _FIRST_EXCLUSION_SECONDS
        self._exclusion_counts[index] += 1
        self._excluded_since_success.add(index)
