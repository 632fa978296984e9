"""Refuse a delayed request of an earlier job, which would discard the running job's state."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple

from layerfair.errors import UnavailableError


class JobEpoch(NamedTuple):
    term_revision: int
    job_number: int


_INITIAL_EPOCH = JobEpoch(0, 0)


@dataclass
class JobOrder:
    read_term_revision: Callable[[], Awaitable[int]]
    _latest: JobEpoch = _INITIAL_EPOCH

    async def admit_stage(self, epoch: JobEpoch) -> None:
        """Raise UnavailableError if a later job has sent this server a request."""
        latest = self._latest
        # Revisions decrease only when the metadata is recovered from a server that lagged.
        if (
            epoch.term_revision < latest.term_revision
            and await self.read_term_revision() == epoch.term_revision
            and self._latest == latest
        ):
            self._latest = epoch
        if epoch < self._latest:
            raise UnavailableError(f"{epoch} was superseded by {self._latest}")
        self._latest = epoch
