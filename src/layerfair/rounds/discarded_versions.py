"""The versions that restores have discarded, which members must not deploy."""

from collections.abc import Iterable

MAX_RANGE_COUNT = 32


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> tuple[tuple[int, int], ...]:
    """Return at most MAX_RANGE_COUNT ascending, inclusive ranges that cover all of `ranges`.

    Beyond that count, the first range also covers the versions between the oldest ones.
    """
    merged: list[tuple[int, int]] = []
    for first, last in sorted(ranges):
        if merged and first <= merged[-1][1] + 1:
            merged[-1] = (merged[-1][0], max(last, merged[-1][1]))
        elif first <= last:
            merged.append((first, last))
    while len(merged) > MAX_RANGE_COUNT:
        merged[:2] = [(merged[0][0], merged[1][1])]
    return tuple(merged)
