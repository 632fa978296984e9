"""Decide whether a CPU, disk or link is slow, by comparing its probes with the other servers'.

Nothing here does I/O or reads a clock. The reference is what a majority of servers achieves, so a
condition that they share, such as distance or load, is no fault. See journal/slow-servers.md.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal, NamedTuple

Resource = Literal["cpu", "timer", "disk", "link"]
"""What a probe times: a computation, a timer's lateness, a synced write or a bulk transfer."""
Traffic = Literal["low", "busy", "saturated"]
"""A server's network traffic: little more than probes, more, or near the links' capacity."""

RESOLUTION_SECONDS: dict[Resource, float] = {
    "cpu": 0.008,
    "timer": 0.003,
    "disk": 0.01,
    "link": 0.018,
}
"""Shorter probes count as this long, since scheduling and delayed ACKs dominate them."""
LINK_PROBE_BYTES = 1 << 20
_MIN_PROBE_SECONDS = 0.004
_SLOW_RATIO = 3
_RECOVERED_RATIO = 2
# TCP needs about 8 round trips for a link probe, and several times as many after a loss.
_ROUND_TRIPS_PER_LINK_PROBE = 32
_MIN_BUSY_BYTES_PER_SECOND = 6e6  # Link probes alone cause nearly this much traffic.
_RECENT_COUNT = 3
_VERDICT_SCORE = 8
_MAX_RECOVERY_SCORE = 8 * _VERDICT_SCORE
_PROBATION_PROBE_COUNT = 300
# Generous bounds on the cost of one linearizable read.
_STATUS_REQUESTS_PER_READ = 20
_SYNCS_PER_READ = 8
_ROUND_TRIPS_PER_READ = 12
_READ_RESOLUTION_SECONDS = 0.125
# Up to these references, the timeouts of `timing.py` leave enough slack.
_UNSCALED_CPU_SECONDS = 0.025
_UNSCALED_LINK_SECONDS = 0.125
_MAX_TIMEOUT_FACTOR = 16


class ProbeRange(NamedTuple):
    """In seconds. The shortest recent probe shows the capacity, and the longest the noise."""

    shortest: float
    longest: float


@dataclass(frozen=True)
class Probe:
    seconds: float
    round_trip_seconds: float = 0.0
    """Of an idle link."""
    traffic: frozenset[Traffic] = frozenset()
    """The levels of a link's two ends when the probe ended. Any saturation meanwhile counts."""
    has_timed_out: bool = False


@dataclass(frozen=True)
class Lag:
    """What the probes of one CPU, disk or link have shown."""

    is_slow: bool = False
    is_stalled: bool = False
    """It is so slow that its latest probe timed out."""
    score: int = 0
    """Each slow probe adds 1 and each fast one subtracts 1. A verdict holds until this is 0."""
    recent_seconds: tuple[float, ...] = ()
    recovery_score: int = _VERDICT_SCORE
    """The score of a slow resource. It doubles if that becomes slow again during its probation."""
    probation_count: int = 0

    @property
    def is_undecided(self) -> bool:
        """Whether the next probes may change the verdict."""
        return self.score < self.recovery_score if self.is_slow else self.score > 0

    def get_range(self, resource: Resource) -> ProbeRange:
        """Return the shortest and longest recent probe, rounded so that reports rarely change."""
        recent = self.recent_seconds or (0,)
        bounds = max(min(recent), _MIN_PROBE_SECONDS), max(*recent, RESOLUTION_SECONDS[resource])
        return ProbeRange(*(2 ** (round(4 * math.log2(seconds)) / 4) for seconds in bounds))


def get_reference(ranges: Sequence[tuple[float, float]], required_count: int) -> ProbeRange:
    """Return the bounds that `required_count` of `ranges` meet, or all if there are fewer."""
    columns = zip(*ranges or [(0.0, 0.0)], strict=True)
    return ProbeRange(*(max(sorted(column)[:required_count]) for column in columns))


def get_limit(
    resource: Resource,
    reference: ProbeRange,
    round_trip_seconds: float = 0.0,
    is_slow: bool = False,
) -> float:
    """Return the duration above which a probe counts as slow."""
    ratio = _RECOVERED_RATIO if is_slow else _SLOW_RATIO
    return max(
        ratio * max(reference.longest, RESOLUTION_SECONDS[resource]),
        _ROUND_TRIPS_PER_LINK_PROBE * round_trip_seconds,
    )


def judge_probe(lag: Lag, resource: Resource, probe: Probe, reference: ProbeRange) -> Lag:
    """Return `lag` after `probe`. `reference` is what a majority of servers achieves."""
    lag = replace(lag, recent_seconds=(*lag.recent_seconds, probe.seconds)[-_RECENT_COUNT:])
    is_long = probe.seconds > get_limit(resource, reference, probe.round_trip_seconds, lag.is_slow)
    if not is_long:
        score = max(0, lag.score - 1)
        return replace(
            lag,
            is_slow=lag.is_slow and score > 0,
            is_stalled=False,
            score=score,
            probation_count=max(0, lag.probation_count - 1),
        )
    if "saturated" in probe.traffic:
        return lag
    # Between two busy servers, the traffic may fill a bottleneck that they share with others.
    lag = replace(lag, is_stalled=probe.has_timed_out and probe.traffic != {"busy"})
    if lag.is_slow or not (lag.is_stalled or lag.score + 1 >= _VERDICT_SCORE):
        return replace(lag, score=min(lag.score + 1, lag.recovery_score))
    # A resource can be slow only under the load that its verdict takes away.
    score = min(2 * lag.recovery_score, _MAX_RECOVERY_SCORE)
    score = score if lag.probation_count else _VERDICT_SCORE
    return replace(
        lag, is_slow=True, score=score, recovery_score=score, probation_count=_PROBATION_PROBE_COUNT
    )


def classify_traffic(bytes_per_second: float, link: ProbeRange) -> Traffic:
    """Compare a server's traffic with the capacity that the reference of the links shows."""
    if bytes_per_second < _MIN_BUSY_BYTES_PER_SECOND:
        return "low"
    capacity = LINK_PROBE_BYTES / max(link.shortest, _MIN_PROBE_SECONDS)
    return "saturated" if bytes_per_second > capacity / _SLOW_RATIO else "busy"


def estimate_read_seconds(
    status_seconds: float, disk_seconds: float, round_trip_seconds: float
) -> float:
    """Return the duration of a metadata read that busy CPUs, busy disks and distance explain."""
    return (
        _STATUS_REQUESTS_PER_READ * status_seconds
        + _SYNCS_PER_READ * disk_seconds
        + _ROUND_TRIPS_PER_READ * round_trip_seconds
    )


def round_read_seconds(seconds: float) -> float:
    """Round the duration of a metadata read, so that reports rarely change."""
    return float(2 ** (round(2 * math.log2(max(seconds, _READ_RESOLUTION_SECONDS))) / 2))


def is_read_slower(seconds: float, peer_seconds: Sequence[float], majority_count: int) -> bool:
    """Return whether a metadata read took far longer than the reads of `majority_count` peers."""
    return seconds >= _SLOW_RATIO * max(sorted(peer_seconds)[:majority_count], default=0)


def get_transfer_factor(link: ProbeRange) -> float:
    """Return by how much to extend the timeouts of transfers, given the links' reference."""
    return min(max(1, link.shortest / _UNSCALED_LINK_SECONDS), _MAX_TIMEOUT_FACTOR)


def get_starvation_factor(cpu: ProbeRange) -> float:
    """Return by how much to extend every timeout, even of heartbeats, given the CPUs' reference."""
    return min(max(1, cpu.shortest / _UNSCALED_CPU_SECONDS), _MAX_TIMEOUT_FACTOR)


def is_starved(cpu: ProbeRange) -> bool:
    """Return whether most servers lack so much CPU time that slow reads show nothing else."""
    return get_starvation_factor(cpu) >= _RECOVERED_RATIO


def get_congestion_factor(link: ProbeRange) -> float:
    """Return by how much to extend the timeouts of small requests while links carry traffic."""
    return min(max(1, link.longest / _UNSCALED_LINK_SECONDS), _MAX_TIMEOUT_FACTOR)
