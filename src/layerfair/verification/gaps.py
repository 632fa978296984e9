"""The longest time without the acknowledgement of a new update, during each fault."""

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
    """

    fault: Fault
    seconds: float
    survivor_seconds: float


def measure_gaps(history: History) -> tuple[float, list[FaultGap]]:
    """Return the longest gap of the whole run, and that of each fault."""
    times_by_url: dict[str | None, list[float]] = defaultdict(list)
    for trace in build_update_traces(history).values():
        if upload := next((event for event in trace.uploads if event.status == 200), None):
            bisect.insort(times_by_url[upload.server_url], upload.end)
    all_times = sorted(itertools.chain(*times_by_url.values()))
    gaps = []
    for fault in history.faults:
        survivor_urls = set(history.header["server_urls"]) - set(fault.failed_urls)
        survivor_gaps = [_find_longest_gap(times_by_url[url], fault) for url in survivor_urls]
        longest_gap = _find_longest_gap(all_times, fault)
        gaps.append(FaultGap(fault, longest_gap, max(survivor_gaps, default=longest_gap)))
    return max((b - a for a, b in itertools.pairwise(all_times)), default=0.0), gaps


def _find_longest_gap(times: list[float], fault: Fault) -> float:
    first, last = bisect.bisect_left(times, fault.start), bisect.bisect_left(times, fault.end)
    points = [fault.start, *times[first:last], fault.end]
    return max(later - earlier for earlier, later in itertools.pairwise(points))
