"""The versions from which a version descends, after restores and rollbacks."""

from collections.abc import Iterable


def list_ancestor_ranges(
    version: int, discarded_versions: Iterable[tuple[int, int]], restores: Iterable[tuple[int, int]]
) -> list[range]:
    """Return `version` and its ancestors, newest first. The arguments are fields of the status."""
    # Joined ranges hide a rollback to a discarded version, but `restores` has none before 0.4.
    parents = {last + 1: first - 1 for first, last in discarded_versions} | dict(restores)
    ranges, last_version = [], version
    for first_version, restored_version in sorted(parents.items(), reverse=True):
        if first_version <= last_version:
            ranges.append(range(first_version, last_version + 1))
            last_version = restored_version
    return [*ranges, range(last_version + 1)]
