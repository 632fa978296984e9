"""The longest times without an acknowledged update or a new version, during each fault."""

import bisect
import itertools
from collections import defaultdict
from dataclasses import dataclass

from layerfair.verification.history import Fault, History
from layerfair.verification.updates import build_update_traces


@dataclass(frozen=True)
class FaultGap:
    """`seconds` counts acknowledgements from any server.

    `survivor_seconds` is the worst gap of any single server that the fault did not hit.
    `stall_seconds` is the longest time outside the fault's outage in which no update was
    acknowledged, or in which no member received a new version that applies an update.
    """

    fault: Fault
    seconds: float
    survivor_seconds: float
    stall_seconds: float


def measure_gaps(history: History) -> tuple[float, list[FaultGap]]:
    """Return the longest gap of the whole run, and that of each fault."""
    times_by_url: dict[str | None, list[float]] = defaultdict(list)
    for trace in build_update_traces(history).values():
        if upload := next((event for event in trace.uploads if event.status == 200), None):
            bisect.insort(times_by_url[upload.server_url], upload.end)
    all_times = sorted(itertools.chain(*times_by_url.values()))
    version_times, gaps = _list_version_times(history), []
    for fault in history.faults:
        survivor_urls = set(history.header["server_urls"]) - set(fault.failed_urls)
        interval = (fault.start, fault.end)
        survivor_gaps = [_find_longest_gap(times_by_url[url], *interval) for url in survivor_urls]
        longest_gap = _find_longest_gap(all_times, *interval)
        outage_start, outage_end = fault.outage_interval or (fault.end, fault.end)
        stall = max(
            _find_longest_gap(times, start, end)
            for times in (all_times, version_times)
            for start, end in ((fault.start, outage_start), (outage_end, fault.end))
        )
        gaps.append(FaultGap(fault, longest_gap, max(survivor_gaps, default=longest_gap), stall))
    return max((b - a for a, b in itertools.pairwise(all_times)), default=0.0), gaps


def _list_version_times(history: History) -> list[float]:
    """Return, in order, when a member first received each version that applies an update."""
    times: dict[int, float] = {}
    for event in history.select_events("model", 200):
        if history.final_reports.get(event.response["version"], {}).get("updates") != []:
            times.setdefault(event.response["version"], event.end)
    return list(times.values())


def _find_longest_gap(times: list[float], start: float, end: float) -> float:
    points = [start, *times[bisect.bisect_left(times, start) : bisect.bisect_left(times, end)], end]
    return max(later - earlier for earlier, later in itertools.pairwise(points))
