"""What was known at a given time, from the responses that members had received by then."""

import bisect
import itertools
from collections.abc import Iterable, Iterator

from layerfair.verification.history import Event, History


class Watermark:
    """The running maximum of (time, value) observations."""

    def __init__(self, observations: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(observations)
        self._times = [time for time, _ in ordered]
        self._maxima = list(itertools.accumulate((value for _, value in ordered), max, initial=-1))

    def get_value_before(self, time: float) -> int:
        """Return the highest value observed before `time`, or -1."""
        return self._maxima[bisect.bisect_left(self._times, time)]


def iterate_published_versions(history: History) -> Iterator[tuple[Event, int, str]]:
    """Yield (event, version, digest) for every response that names a published version."""
    for kind, status, key in (
        ("model", 200, "version"),
        ("resume", 206, "version"),
        ("report", 200, "version"),
        ("status", 200, "published_version"),
    ):
        for event in history.select_events(kind, status):
            yield event, event.response[key], event.response["digest"]


def bound_newest_version(history: History, known_version: int) -> int:
    """Return the highest version that can exist while members know of `known_version`.

    A version is published only after a member has received the one before it, and a server may
    also count the closed round. A rollback publishes up to two versions without that wait.
    """
    for number, report in history.final_reports.items():
        if report["restore_version"] is not None and 0 < number - 1 - known_version <= 2:
            known_version = number - 1
    return known_version + 2


def build_published_watermark(history: History) -> Watermark:
    return Watermark((e.end, version) for e, version, _ in iterate_published_versions(history))


def build_committed_watermark(history: History) -> Watermark:
    # A version is published only after the round before it is committed.
    observations = [(e.end, version - 1) for e, version, _ in iterate_published_versions(history)]
    for kind, key in (("report", "round_number"), ("status", "committed_version")):
        observations += [(e.end, e.response[key]) for e in history.select_events(kind, 200)]
    return Watermark(observations)
