"""Record on which links this server's attempts at a round failed, which its reports then name."""

import itertools
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field

from layerfair._support.timeouts import extend_timeout
from layerfair.compute.driver import StageError
from layerfair.rpc.backoff import Backoff
from layerfair.rpc.reports import Link
from layerfair.rpc.timing import HANG_SECONDS, NO_PROGRESS_SECONDS

_MAX_TIMEOUT_FACTOR = 512  # The stages' own timeout applies from here on.
_MIN_TERM_SECONDS = (0, 60, 240, 600)  # By the number of earlier resignations.


@dataclass
class AttemptHistory:
    """Covers the faults that no probe finds. It outlasts a term. `now` is a monotonic time.

    A link's backoff starts only when the series of failures ends. While every attempt fails, that
    proves nothing about a link, and links that fail in turn must not return in turn.
    """

    server_index: int
    hang_seconds: float = HANG_SECONDS
    timeout_factor: int = 1
    """Doubles with each stage of a round that times out, so that a slow one can finish."""
    _first_failure_at: float | None = None
    _suspect_links: set[Link] = field(default_factory=set)
    _failed_links: set[Link] = field(default_factory=set)
    _backoffs: dict[Link, Backoff] = field(default_factory=lambda: defaultdict(Backoff))

    @property
    def hang_timeout(self) -> float:
        """It must outlast a step's requests to the metadata store, whose timeouts grow too."""
        return extend_timeout(self.hang_seconds)

    @property
    def has_failed(self) -> bool:
        """Whether a series of failures is in progress."""
        return self._first_failure_at is not None or bool(self._failed_links)

    def list_failed_links(self, now: float) -> tuple[Link, ...]:
        active_links = {link for link, backoff in self._backoffs.items() if backoff.is_active(now)}
        return tuple(sorted(active_links | self._failed_links))

    def record_failure(self, error: Exception, now: float) -> None:
        """Avoid the links that timed out and, from the second failure on, those that failed."""
        if isinstance(error, StageError):
            if error.lost_object_ids:
                return  # No link is at fault, and this term must go on to confirm the loss.
            if error.timed_out_links:
                self.timeout_factor = min(2 * self.timeout_factor, _MAX_TIMEOUT_FACTOR)
            is_repeated = bool(self._suspect_links)
            self._suspect_links |= error.failed_links
            self._failed_links |= self._suspect_links if is_repeated else error.timed_out_links
        if self._first_failure_at is None:
            self._first_failure_at = now
        elif now - self._first_failure_at >= extend_timeout(NO_PROGRESS_SECONDS):
            self._failed_links.add((self.server_index, self.server_index))

    def record_hang(self) -> None:
        """Resign. The timeout doubles, so that a step that is merely slow can finish."""
        self._failed_links.add((self.server_index, self.server_index))
        self.hang_seconds *= 2

    def end_series(self, now: float, successful_indexes: Collection[int] = ()) -> None:
        """Start the backoffs, after an attempt on `successful_indexes` or at the end of a term."""
        for link in self._failed_links:
            self._backoffs[link].record_failure(now)
        if successful_indexes:
            self.timeout_factor = 1
        for source, target in itertools.product(successful_indexes, repeat=2):
            self._backoffs.pop((source, target), None)
        self._suspect_links, self._failed_links, self._first_failure_at = set(), set(), None


@dataclass
class ResignationSchedule:
    """Spaces a server's resignations for one model, since each election delays the other models.

    If the model has published nothing since the last one, the cause is probably not this server.
    """

    _version: int = -1
    _resignation_count: int = 0
    _term_started_at: float = 0.0

    def start_term(self, now: float) -> None:
        self._term_started_at = now

    def record_resignation(self, version: int) -> None:
        self._version, self._resignation_count = version, self._count_resignations(version) + 1

    def is_due(self, version: int, now: float) -> bool:
        """`version` is the model's latest one."""
        index = min(self._count_resignations(version), len(_MIN_TERM_SECONDS) - 1)
        return now - self._term_started_at >= _MIN_TERM_SECONDS[index]

    def _count_resignations(self, version: int) -> int:
        return self._resignation_count if version == self._version else 0
