"""Sets of integers as inclusive (first, last) ranges."""

from collections.abc import Iterable


def join_ranges(ranges: Iterable[tuple[int, int]]) -> tuple[tuple[int, int], ...]:
    """Return the fewest ascending, inclusive ranges that have exactly the numbers of `ranges`."""
    joined: list[tuple[int, int]] = []
    for first, last in sorted(ranges):
        if joined and first <= joined[-1][1] + 1:
            joined[-1] = (joined[-1][0], max(last, joined[-1][1]))
        elif first <= last:
            joined.append((first, last))
    return tuple(joined)


def subtract_ranges(
    ranges: Iterable[tuple[int, int]], removed: Iterable[range]
) -> tuple[tuple[int, int], ...]:
    """Return the ascending, inclusive `ranges` without the disjoint ranges of `removed`."""
    pending, result = sorted(filter(None, removed), key=lambda numbers: -numbers.start), []
    for first, last in ranges:
        start = first
        while pending and pending[-1].start <= last:
            result.append((start, pending[-1].start - 1))
            if (start := max(start, pending[-1].stop)) > last:
                break
            pending.pop()
        result.append((start, last))
    return tuple((first, last) for first, last in result if first <= last)
