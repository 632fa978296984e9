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

    def list_excluded(self) -> frozenset[int]:
        return frozenset(i for i, until in self._excluded_until.items() if until > time.monotonic())

    def record_success(self, server_indexes: tuple[int, ...]) -> None:
        self._last_failed_servers = ()
        for index in server_indexes:
            del self._exclusion_counts[index]

    def record_failure(self, server_indexes: tuple[int, ...], error: StageError) -> None:
        """One server's death makes others fail too, so only a repeated failure excludes them."""
        if error.is_timeout or self._last_failed_servers == server_indexes:
            for index in error.server_indexes:
                factor = 2 ** min(self._exclusion_counts[index], _MAX_DOUBLING_COUNT)
                self._excluded_until[index] = time.monotonic() + factor * _FIRST_EXCLUSION_SECONDS
                self._exclusion_counts[index] += 1
        self._last_failed_servers = server_indexes
