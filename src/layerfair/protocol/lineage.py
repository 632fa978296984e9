"""The versions from which each version descends, after restores and model replacements.

Restoring a backup skips billions of version numbers, so sets of versions are always ranges.
"""

from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from operator import itemgetter
from typing import Literal, NamedTuple, Self

from layerfair._support.ranges import join_ranges, subtract_ranges

# "restore": a round republished earlier weights, for a rollback, the guard or a declining model.
# "unknown": a "restore" or a "backup", from a source that does not distinguish them.
Cause = Literal["restore", "backup", "replacement", "unknown"]
VersionPairs = tuple[tuple[int, int], ...]


class LineageEntry(NamedTuple):
    """`version` has the weights of `restored_version`, which is None for a replacement."""

    version: int
    restored_version: int | None
    cause: Cause


@dataclass(frozen=True)
class Lineage:
    """A version without an entry continues its predecessor. `entries` is in ascending order."""

    entries: tuple[LineageEntry, ...] = ()

    @classmethod
    def from_ranges(
        cls, discarded_versions: Iterable[tuple[int, int]], restores: Iterable[tuple[int, int]] = ()
    ) -> Self:
        """Convert those two fields of the status, or of a record from before release 0.5."""
        # Joined ranges hide a rollback to a discarded version, but `restores` has none before 0.4.
        parents = {last + 1: first - 1 for first, last in discarded_versions} | dict(restores)
        return cls(tuple(LineageEntry(*pair, "unknown") for pair in sorted(parents.items())))

    def add_entries(self, *entries: LineageEntry) -> Self:
        """Return a lineage with `entries`, each in place of any entry of the same version."""
        by_version = {entry.version: entry for entry in (*self.entries, *entries)}
        return type(self)(tuple(sorted(by_version.values())))

    @cached_property
    def restores(self) -> VersionPairs:
        """(version, restored version) of every entry but the replacements, oldest first."""
        return tuple((version, parent) for version, parent, _ in self.entries if parent is not None)

    @cached_property
    def schema_version(self) -> int:
        """The first version of the current model."""
        return self._find_latest_version("replacement")

    @property
    def restart_version(self) -> int:
        """The latest version whose round restored earlier weights or replaced the model, or 0."""
        return self._find_latest_version("restore", "replacement")

    @property
    def last_discarded_versions(self) -> range:
        """The versions that the latest restore discarded."""
        version, restored_version = self.restores[-1] if self.restores else (0, -1)
        return range(restored_version + 1, version)

    def list_ancestor_ranges(self, version: int) -> list[range]:
        """Return `version` and its ancestors, newest first. Each range starts at an entry or 0."""
        ranges, last_version = [], version
        for entry in reversed(self.entries):
            if entry.version <= last_version:
                ranges.append(range(entry.version, last_version + 1))
                if entry.restored_version is None:
                    return ranges
                last_version = entry.restored_version
        return [*ranges, range(last_version + 1)]

    def is_ancestor(self, ancestor: int, version: int) -> bool:
        """Return whether `version` is `ancestor`, or descends from it."""
        return any(
            item.start <= ancestor < item.stop for item in self.list_ancestor_ranges(version)
        )

    def is_discarded(self, version: int) -> bool:
        """Return whether any entry has discarded `version`.

        A later rollback can make it an ancestor again, but does not recover its stored updates.
        """
        ranges = self._discarded_ranges
        index = bisect_right(ranges, version, key=itemgetter(0))
        return version < self.schema_version or (index > 0 and version <= ranges[index - 1][1])

    def list_discarded_ranges(self, latest_version: int) -> VersionPairs:
        """Return the current model's discarded versions that are not ancestors of the latest."""
        return subtract_ranges(self._discarded_ranges, self.list_ancestor_ranges(latest_version))

    @cached_property
    def _discarded_ranges(self) -> VersionPairs:
        return join_ranges(
            (restored_version + 1, version - 1)
            for version, restored_version in self.restores
            if version > self.schema_version
        )

    def _find_latest_version(self, *causes: Cause) -> int:
        return next((entry.version for entry in reversed(self.entries) if entry.cause in causes), 0)
