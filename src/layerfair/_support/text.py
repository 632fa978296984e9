"""Format counts and durations for messages."""

from collections.abc import Iterable

_DURATION_UNITS = ((86400, "d", 3600, "h"), (3600, "h", 60, "min"), (60, "min", 1, "s"))


def format_count(count: int, noun: str) -> str:
    """Return "1 update" or "2 updates". `noun` must have a regular plural."""
    return f"{count} {noun}" if count == 1 else f"{count} {noun}s"


def format_ranges(ranges: Iterable[tuple[int, int]]) -> str:
    """Return "1 to 8, 12" for the inclusive ranges (1, 8) and (12, 12)."""
    return ", ".join(
        str(first) if first == last else f"{first} to {last}" for first, last in ranges
    )


def format_duration(seconds: float) -> str:
    """Round to at most two units: "45 s", "2 min 5 s", "10 min" or "1 d 2 h"."""
    for major_seconds, major_name, minor_seconds, minor_name in _DURATION_UNITS:
        major, minor = divmod(round(seconds / minor_seconds), major_seconds // minor_seconds)
        if major > 0:
            return f"{major} {major_name}" + (f" {minor} {minor_name}" if minor else "")
    return f"{max(0, round(seconds))} s"
