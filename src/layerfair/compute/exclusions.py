"""Leave servers that answer heartbeats but make stages fail out of rounds, for a limited time."""

import logging
import time
from collections import Counter
from dataclasses import dataclass, field

from layerfair.compute.driver import StageError

logger = logging.getLogger(__name__)

_FIRST_EXCLUSION_SECONDS = 4.0
_MAX_DOUBLING_COUNT = 4
_UNTIL_SUCCESS = float("inf")


@dataclass
class Exclusions:
    """An exclusion's time starts at the next successful round, and doubles only with such rounds.

    Failed attempts never lengthen it: while all of them fail, they prove nothing about a server.
    Nor does it expire before that round, or servers that fail in turn could block every attempt.
    """

    server_names: list[str]
    _expiry_times: dict[int, float] = field(default_factory=dict)
    """By server index, in order of exclusion."""
    _doubling_counts: Counter[int] = field(default_factory=Counter)
    _failure_counts: Counter[int] = field(default_factory=Counter)
    """The failures since the last success in which each server was involved."""

    def list_excluded(self) -> list[int]:
        """Return the excluded servers, the most recently excluded first."""
        return list(reversed(self._expiry_times))

    def readmit_expired(self) -> None:
        for index, expiry_time in list(self._expiry_times.items()):
            if expiry_time <= time.monotonic():
                self._readmit(index)

    def record_success(self, server_indexes: tuple[int, ...]) -> None:
        self._failure_counts.clear()
        for index in server_indexes:
            del self._doubling_counts[index]
            if index in self._expiry_times:
                self._readmit(index)
        for index, expiry_time in self._expiry_times.items():
            if expiry_time == _UNTIL_SUCCESS:
                factor = 2 ** min(self._doubling_counts[index], _MAX_DOUBLING_COUNT)
                self._expiry_times[index] = time.monotonic() + factor * _FIRST_EXCLUSION_SECONDS
                self._doubling_counts[index] += 1

    def record_failure(self, error: StageError) -> None:
        """Exclude the servers that timed out and, from the second failure on, the likely causes.

        A failed fetch involves both of its ends, and the faulty one is involved in every failure.
        """
        is_repeated = bool(self._failure_counts)
        self._failure_counts.update(error.suspect_indexes)
        max_count = max(self._failure_counts[index] for index in error.suspect_indexes)
        suspects = [i for i in error.suspect_indexes if self._failure_counts[i] == max_count]
        for index in error.timed_out_indexes:
            self._exclude(index, error)
        if is_repeated:
            for index in [i for i in suspects if i in error.source_indexes] or suspects[:1]:
                self._exclude(index, error)

    def _exclude(self, index: int, error: StageError) -> None:
        if self._expiry_times.pop(index, None) is None:
            logger.warning("%s is excluded from rounds: %s", self.server_names[index], error)
        self._expiry_times[index] = _UNTIL_SUCCESS

    def _readmit(self, index: int) -> None:
        del self._expiry_times[index]
        logger.info("%s is readmitted to rounds", self.server_names[index])
