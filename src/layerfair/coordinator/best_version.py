"""Identify the best version for retention, which never lets it expire."""

from collections.abc import Sequence
from dataclasses import dataclass

from layerfair.archive.lookup import RoundLookup
from layerfair.rounds.ranking import find_best_version


@dataclass
class BestVersionCache:
    """Reads the reports only when the list of retained versions has changed."""

    lookup: RoundLookup
    _versions: Sequence[int] = ()
    _best_version: int | None = None

    async def find_best_version(self, retained_versions: Sequence[int]) -> int | None:
        if retained_versions != self._versions:
            summaries = await self.lookup.find_summaries(retained_versions)
            self._versions, self._best_version = retained_versions, find_best_version(summaries)
        return self._best_version
