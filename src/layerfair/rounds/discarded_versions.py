"""The versions that restores have discarded, which members must not deploy."""

from collections.abc import Iterable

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


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> tuple[tuple[int, int], ...]:
    """Like `join_ranges`, but cover the gaps between the oldest ranges beyond MAX_RANGE_COUNT."""
    joined = join_ranges(ranges)
    kept = joined[-MAX_RANGE_COUNT:]
    return ((joined[0][0], kept[0][1]), *kept[1:]) if kept else ()
