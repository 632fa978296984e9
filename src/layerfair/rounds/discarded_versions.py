"""The versions that restores have discarded, which members must not deploy."""

from collections.abc import Collection, Iterable
from itertools import pairwise

MAX_RANGE_COUNT = 32


def join_ranges(ranges: Iterable[tuple[int, int]]) -> tuple[tuple[int, int], ...]:
    """Return the fewest ascending, inclusive ranges that have exactly the numbers of `ranges`."""
    joined: list[tuple[int, int]] = []
    for first, last in sorted(ranges):
        if joined and first <= joined[-1][1] + 1:
            joined[-1] = (joined[-1][0], max(last, joined[-1][1]))
        elif first <= last:
            joined.append((first, last))
    return tuple(joined)


def merge_ranges(
    ranges: Iterable[tuple[int, int]], retained_versions: Collection[int] = ()
) -> tuple[tuple[int, int], ...]:
    """Like `join_ranges`, but cover the gaps between the oldest ranges beyond MAX_RANGE_COUNT.

    A gap that has one of `retained_versions` stays.
    """
    joined = join_ranges(ranges)
    gaps = [(left[1] + 1, right[0] - 1) for left, right in pairwise(joined)]
    covered = (
        (first, last)
        for first, last in gaps[: max(0, len(joined) - MAX_RANGE_COUNT)]
        if not any(first <= version <= last for version in retained_versions)
    )
    return join_ranges((*joined, *covered))
