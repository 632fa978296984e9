"""Measure this server's health, which its heartbeats report: workers, metadata store and disk."""

import asyncio
import errno
import logging
import os
import statistics
import threading
import time
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace

from layerfair._support.memory import get_usable_memory_bytes
from layerfair._support.task_failures import TaskFailures
from layerfair._support.text import format_duration
from layerfair.errors import UnavailableError
from layerfair.processes.supervision import SupervisedWorker
from layerfair.protocol.status import ProblemCode, ServerProblem
from layerfair.rpc import ServerHealth
from layerfair.rpc.lag import get_limit
from layerfair.server.lag_monitor import SLOW_PROBLEMS, LagMonitor
from layerfair.server.node import Node
from layerfair.storage.maintenance import ShardMaintainer

logger = logging.getLogger(__name__)

_MAX_DISK_PROBE_SECONDS = 10.0
_DISK_PROBE_WRITE_COUNT = 3
_DISK_PROBE_SPACING_SECONDS = 0.1
_LATENCY_RESOLUTION_SECONDS = 0.01
_MIN_FAILING_DISK_SECONDS = 0.5
"""A slow disk that exceeds this is omitted at once, without further probes."""
# A frozen disk never yields a median, so one pending write has this multiple of the limit.
_PENDING_WRITE_RATIO = 10
_DISK_PROBE_CONTENT = bytes(512)
_DISK_FULL_ERRORS = (errno.ENOSPC, errno.EDQUOT)
_DISK_SLOW_DETAIL = "writes to the disk take far longer than on the other servers"
_NO_MAJORITY_DETAIL = "it reaches no majority of servers"
_SLOW_NETWORK_DETAIL = "its links to other servers are slow"
_DISK_FULL_DETAIL = "too little disk space is free to store updates"
WRITE_FAILED_DETAIL = "a write to the disk failed"
_SIZE_BIT_COUNT = 8


def _round_size(byte_count: int) -> int:
    """Round down by less than 1%."""
    shift = max(0, byte_count.bit_length() - _SIZE_BIT_COUNT)
    return byte_count >> shift << shift


@dataclass
class HealthMonitor:
    """Each probe runs in a loop of its own, so that one that hangs does not delay the others."""

    node: Node
    maintainer: ShardMaintainer
    workers: Mapping[ProblemCode, Sequence[SupervisedWorker]]
    update_bytes: int
    """The size of the largest update. The disk counts as full when none would fit."""
    task_failures: TaskFailures = field(default_factory=TaskFailures)
    _details: dict[ProblemCode, str] = field(default_factory=dict)
    _disk_latency_seconds: float = 0.0
    _free_disk_bytes: int = 0
    _available_disk_bytes: int = 0
    """Includes the spare files, which are deleted once their space is needed."""
    _directory_error: OSError | None = None
    _memory_bytes: int = field(default_factory=get_usable_memory_bytes)
    _metadata_bytes: int = 0
    _is_metadata_responding: bool = False
    _has_been_ready: bool = False
    # The default executor's queue would count as disk latency.
    _disk_executor: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(1))

    def __post_init__(self) -> None:
        self._lags = LagMonitor(self.node.table)

    async def probe_disk(self) -> None:
        probe = asyncio.create_task(self._measure_disk_latency())
        try:
            await asyncio.wait([probe], timeout=_MAX_DISK_PROBE_SECONDS)
        except asyncio.CancelledError:
            probe.cancel()  # `asyncio.wait` leaves it running.
            raise
        if not probe.done():
            duration = format_duration(_MAX_DISK_PROBE_SECONDS)
            self._set_problem("disk_failing", f"writes to the disk take more than {duration}")
            await asyncio.gather(probe, return_exceptions=True)
            return
        is_full, failure = False, None
        try:
            self._disk_latency_seconds = await probe
            if self._directory_error:
                raise self._directory_error
            self._lags.record_probe("disk", self._disk_latency_seconds)
            # A failing disk gets faster once it is avoided, so it must recover fully.
            min_seconds = 0 if "disk_failing" in self._details else _MIN_FAILING_DISK_SECONDS
            if self._is_disk_slower_than(min_seconds):
                failure = _DISK_SLOW_DETAIL
        except OSError as error:
            is_full = error.errno in _DISK_FULL_ERRORS
            failure = None if is_full else f"{WRITE_FAILED_DETAIL}: {error.strerror}"
        required_bytes = self.node.reserved_bytes + self.update_bytes
        is_full |= not failure and self._free_disk_bytes < required_bytes
        self._set_problem("disk_failing", failure)
        detail = f"{_DISK_FULL_DETAIL}, which needs {required_bytes} bytes"
        self._set_problem("disk_full", detail if is_full else None)

    async def probe_directories(self) -> None:
        """Recreate deleted caches, and keep the error if shards or uploads cannot be created."""
        try:
            await asyncio.to_thread(self.node.scratch.probe_directories)
            await asyncio.to_thread(self.node.network.local.probe_directories)
        except OSError as error:
            self._directory_error = error
        else:
            self._directory_error = None

    async def probe_metadata(self) -> None:
        try:
            self._metadata_bytes, alarms = await asyncio.gather(
                self.node.metadata.get_size_bytes(), self.node.metadata.list_alarms()
            )
            self._is_metadata_responding = True
        except UnavailableError:
            alarms, self._is_metadata_responding = [], False
        detail = f"etcd has raised the alarm {', '.join(alarms)}"
        self._set_problem("metadata_alarm", detail if alarms else None)

    def complete_report(self, report: ServerHealth) -> ServerHealth:
        """Add this server's own health to `report`, whose `is_ready` covers only the metadata."""
        table, own_index = self.node.table, self.node.config.server_index
        for code, workers in self.workers.items():
            descriptions = (worker.describe_problem() for worker in workers)
            self._set_problem(code, next(filter(None, descriptions), None))
        outage = None if report.is_ready else self._describe_metadata_outage(report)
        self._set_problem("metadata_unavailable", outage)
        report = replace(
            self._lags.complete_report(report),
            is_complete=self.maintainer.is_complete,
            missing_shard_count=self.maintainer.missing_shard_count,
            has_unverified_shards=self.maintainer.has_unverified_shards,
            # Figures are rounded, since every peer must decode a report that has changed.
            memory_bytes=self._memory_bytes,
            reserved_disk_bytes=self.node.config.limits.reserved_disk_bytes,
            free_disk_bytes=_round_size(self._available_disk_bytes // 2**20 * 2**20),
            metadata_bytes=_round_size(self._metadata_bytes),
            disk_latency_seconds=round(self._disk_latency_seconds, 2),
            problems=self._list_problems(),
            worker_restart_count=sum(
                worker.restart_count for workers in self.workers.values() for worker in workers
            ),
            has_stalled_workers=any(
                any(worker.is_unresponsive() for worker in workers)
                or all(worker.is_restart_overdue() for worker in workers)
                for workers in self.workers.values()
            ),
        )
        roles = table.get_roles(own_index, report)
        has_majority = bool(roles.storage_indexes)
        self._set_problem("no_majority", None if has_majority else _NO_MAJORITY_DETAIL)
        self._set_problem("slow_network", _SLOW_NETWORK_DETAIL if roles.is_congested else None)
        problems = {SLOW_PROBLEMS[resource] for resource in report.slow_resources}
        if own_index in roles.straggler_indexes and not problems:
            problems.add(SLOW_PROBLEMS["link"])
        for problem in SLOW_PROBLEMS.values():
            self._set_problem(problem.code, problem.detail if problem in problems else None)
        is_ready = report.is_ready and roles.can_serve_members
        self._has_been_ready |= is_ready
        if not is_ready:  # Every task fails then, and another problem names the cause.
            self.task_failures.clear_failures()
        condition = table.metadata_condition
        metadata_problems = (condition.problem if report.is_ready else "", condition.memory_problem)
        failures = filter(None, [*metadata_problems, *self.task_failures.list_descriptions()])
        self._set_problem("maintenance_failing", "; ".join(failures) or None)
        return replace(
            table.get_reports(own_index, report)[own_index],
            is_ready=is_ready,
            problems=self._list_problems(),
            ranks=roles.ranks,
        )

    def _list_problems(self) -> tuple[ServerProblem, ...]:
        return tuple(ServerProblem(code=code, detail=text) for code, text in self._details.items())

    def _describe_metadata_outage(self, report: ServerHealth) -> str:
        condition = self.node.table.metadata_condition
        if condition.problem:
            return condition.problem
        if self.node.table.server_count == 1:
            return "the metadata database is not ready"
        if not self._is_metadata_responding:
            return "etcd does not respond"
        if report.leader_index is not None and condition.is_blocked:
            return (
                "etcd is catching up, or too few servers answer on supervisor_port, "
                "etcd_client_port or etcd_peer_port to compare its database"
            )
        if report.leader_index is not None and condition.failing_port_name:
            return f"too few servers confirm its reads on their {condition.failing_port_name}"
        return "etcd confirms no reads, because it has no leader or is catching up"

    def _is_disk_slower_than(self, min_seconds: float) -> bool:
        """Return whether the latency exceeds `min_seconds`, and far exceeds the other servers'."""
        table, own_index = self.node.table, self.node.config.server_index
        reference = table.get_reference("disk", set(table.list_up()) - {own_index})
        limit = max(min_seconds, get_limit("disk", reference))
        return reference.longest > 0 and self._disk_latency_seconds > limit

    async def _measure_disk_latency(self) -> float:
        """Return the median duration of a few synced writes, in seconds.

        A slow disk is reported as soon as a lower bound of that median shows it.
        """
        durations = [0.0] * _DISK_PROBE_WRITE_COUNT
        finished: list[float] = []

        def write_unless_decided() -> float:
            if 2 * len(finished) > len(durations) and max(finished) < _LATENCY_RESOLUTION_SECONDS:
                return max(finished)  # No further write could raise the median above this.
            finished.append(self._write_disk_probe())
            return finished[-1]

        # A stalled disk can block the event loop, which would start each write between two stalls.
        writes = [self._disk_executor.submit(write_unless_decided) for _ in durations]
        for index, write in enumerate(writes):
            if not write.done():
                await asyncio.sleep(2 * _DISK_PROBE_SPACING_SECONDS)
            while not write.done():
                durations[index] += _DISK_PROBE_SPACING_SECONDS
                latency = max(statistics.median(durations), durations[index] / _PENDING_WRITE_RATIO)
                if latency > self._disk_latency_seconds:
                    self._disk_latency_seconds = latency
                    if self._is_disk_slower_than(_MIN_FAILING_DISK_SECONDS):
                        self._set_problem("disk_failing", _DISK_SLOW_DETAIL)
                await asyncio.sleep(_DISK_PROBE_SPACING_SECONDS)
            durations[index] = write.result()
        return statistics.median(durations)

    def _write_disk_probe(self) -> float:
        """Wait for the spacing, then return the duration of one synced write, in seconds."""
        threading.Event().wait(_DISK_PROBE_SPACING_SECONDS)  # libfaketime breaks time.sleep.
        spare_bytes = self.node.network.local.spare_files.count_bytes()
        started_at = time.monotonic()
        self._free_disk_bytes = self.node.network.local.get_free_bytes()
        self._available_disk_bytes = self._free_disk_bytes + spare_bytes
        descriptor = os.open(self.node.scratch.root / "disk-probe", os.O_WRONLY | os.O_CREAT, 0o600)
        with open(descriptor, "wb", buffering=0) as file:
            file.write(_DISK_PROBE_CONTENT)
            os.fdatasync(descriptor)
        return time.monotonic() - started_at

    def _set_problem(self, code: ProblemCode, detail: str | None) -> None:
        """Add the problem, or remove it if `detail` is None, and log the change."""
        if detail == self._details.get(code):
            return
        is_expected = not self._has_been_ready and code in ("metadata_unavailable", "no_majority")
        if detail is None:
            level, message = logging.INFO, f"resolved: {self._details.pop(code)}"
        else:
            self._details[code] = detail
            level, message = logging.WARNING, f"this server is degraded: {detail}"
        logger.log(logging.DEBUG if is_expected else level, "%s", message)
