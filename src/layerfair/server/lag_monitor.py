"""Pass the probes of this server's CPU and disk to `rpc.lag`, and measure its network traffic."""

import time
from collections import deque
from dataclasses import dataclass, field, replace

import psutil

from layerfair.processes.cpu_probe import CpuProbe, get_cpu_probe
from layerfair.protocol.status import ServerProblem
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.rpc.lag import (
    Lag,
    Probe,
    Resource,
    Traffic,
    classify_traffic,
    get_congestion_factor,
    is_starved,
    judge_probe,
)
from layerfair.rpc.timing import FAILURE_SECONDS, SETTLING_SECONDS

_SLOW_CPU = ServerProblem(
    code="slow_cpu", detail="it waits far longer for its CPU than the other servers"
)
SLOW_PROBLEMS: dict[Resource, ServerProblem] = {
    "cpu": _SLOW_CPU,
    "timer": _SLOW_CPU,
    "disk": ServerProblem(code="slow_disk", detail="its disk is far slower than the others'"),
    "link": ServerProblem(
        code="slow_link", detail="a link to or from it is far slower than others, or loses packets"
    ),
}


def _read_byte_counts() -> dict[tuple[str, str], int]:
    """Return the bytes moved so far, by network interface and direction."""
    return {
        (name, direction): getattr(counters, direction)
        for name, counters in psutil.net_io_counters(pernic=True, nowrap=False).items()
        for direction in ("bytes_sent", "bytes_recv")
    }


@dataclass
class LagMonitor:
    table: PeerTable
    cpu_probe: CpuProbe = field(default_factory=get_cpu_probe)
    _lags: dict[Resource, Lag] = field(
        default_factory=lambda: dict.fromkeys(("cpu", "timer", "disk"), Lag())
    )
    _byte_counts: deque[tuple[float, dict[tuple[str, str], int]]] = field(default_factory=deque)
    _traffic: Traffic = "low"
    _saturated_until: float = 0.0

    def record_probe(self, resource: Resource, seconds: float) -> None:
        reference = self.table.get_reference(resource)
        self._lags[resource] = judge_probe(
            self._lags[resource], resource, Probe(seconds), reference
        )

    def complete_report(self, report: ServerHealth) -> ServerHealth:
        for resource, seconds in self.cpu_probe.pop_results().items():
            self.record_probe(resource, seconds)
        is_starving = is_starved(self.table.get_reference("cpu"))
        # Frequent probes would take much of the CPU time that starved servers have.
        is_undecided = not is_starving and any(self._lags[r].is_undecided for r in ("cpu", "timer"))
        # The peers' probes are the reference, so they must be as recent as a suspect's.
        self.cpu_probe.is_urgent = is_undecided or any(
            self.table.get_health(index).is_cpu_undecided for index in self.table.list_up()
        )
        self._update_overload_factor(report.leader_index)
        return replace(
            report,
            probe_ranges=report.probe_ranges
            | {resource: lag.get_range(resource) for resource, lag in self._lags.items()},
            slow_resources=tuple(resource for resource, lag in self._lags.items() if lag.is_slow),
            is_metadata_slow=report.is_metadata_slow and not is_starving,
            is_cpu_undecided=is_undecided,
            traffic=self._measure_traffic(),
        )

    def _update_overload_factor(self, leader_index: int | None) -> None:
        table = self.table
        factor = table.extend_for_starvation(1)
        # Requests to a leader that has failed are lost, and must be repeated soon.
        has_leader = leader_index is not None and table.is_up(leader_index)
        if has_leader and any(table.get_health(i).traffic != "low" for i in table.list_up()):
            factor = max(factor, get_congestion_factor(table.get_reference("link")))
        table.overload_factor.value = factor

    def _measure_traffic(self) -> Traffic:
        """Count all traffic of the machine, since members and etcd share the peers' links."""
        now, counts = time.monotonic(), _read_byte_counts()
        self._byte_counts.append((now, counts))
        while now - self._byte_counts[0][0] >= SETTLING_SECONDS:
            counted_at, previous = self._byte_counts.popleft()
            increases = (counts[key] - previous[key] for key in counts.keys() & previous.keys())
            rate = max(increases, default=0) / (now - counted_at)
            self._traffic = classify_traffic(rate, self.table.get_reference("link"))
            if self._traffic == "saturated":
                self._saturated_until = now + FAILURE_SECONDS
        return "saturated" if now < self._saturated_until else self._traffic
