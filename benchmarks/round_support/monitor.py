"""Samples the CPU and memory of a local server, and optionally kills it when a round closes."""

import os
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from layerfair.client import Transport
from layerfair.cluster.local import LocalServer
from round_support.errors import BenchmarkError
from round_support.records import append_record

_SAMPLE_SECONDS = 0.5
# Frequent polls would load the servers, so the interval shrinks only as the close approaches.
_POLL_SECONDS_PER_AWAITED_UPDATE = 0.01
_MAX_POLL_SECONDS = 2.0
_RESTART_POLL_SECONDS = 0.1


@dataclass(frozen=True)
class KillPlan:
    """Kills `server_names`, and `count` consecutive servers starting at the coordinator.

    The kills start `delay_seconds` after the close. Those of the consecutive servers are evenly
    spaced over `seconds`.
    """

    round_number: int
    count: int
    delay_seconds: float
    seconds: float
    server_names: tuple[str, ...]
    kit_directory: Path


def check_group_leader(pid: int) -> None:
    if os.getpgid(pid) != pid:
        raise BenchmarkError(f"pid {pid} does not lead a process group; start it with setsid")


def _iterate_group(group_id: int) -> Iterator[psutil.Process]:
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            if os.getpgid(pid) == group_id:
                yield psutil.Process(pid)


def _read_memory_bytes(pid: int) -> int:
    """Return the proportional set size, without file-backed pages."""
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return 1024 * sum(
        int(line.split()[1]) for line in lines if line.startswith(("Pss_Anon:", "Pss_Shmem:"))
    )


def _is_stand_in_worker(pid: int) -> bool:
    """No other process of a server loads PyTorch."""
    return b"libtorch_cpu" in Path(f"/proc/{pid}/maps").read_bytes()


def sample_usage(
    name: str,
    group_id: int,
    output_path: Path,
    stop_event: threading.Event,
    has_stand_ins: bool = False,
) -> None:
    """Append a record every half second, until `stop_event` is set or the group has exited."""
    cpu_seconds_by_pid = {}  # Keeps the processes that have exited.
    is_last_sample, worker_pids = False, set()
    while not is_last_sample:
        is_last_sample, memory_by_pid = stop_event.is_set(), {}
        for process in _iterate_group(group_id):
            with suppress(OSError, psutil.Error):
                cpu_seconds_by_pid[process.pid] = sum(process.cpu_times()[:2])
                memory_by_pid[process.pid] = _read_memory_bytes(process.pid)
                if has_stand_ins and _is_stand_in_worker(process.pid):
                    worker_pids.add(process.pid)
        if not (memory_bytes := sum(memory_by_pid.values())):
            return
        worker_usage = {
            "worker_cpu_seconds": round(sum(cpu_seconds_by_pid[pid] for pid in worker_pids), 2),
            "worker_memory_bytes": sum(memory_by_pid.get(pid, 0) for pid in worker_pids),
        }
        append_record(
            output_path,
            "usage",
            server=name,
            time=time.time(),
            cpu_seconds=round(sum(cpu_seconds_by_pid.values()), 2),
            memory_bytes=memory_bytes,
            **(worker_usage if has_stand_ins else {}),
        )
        stop_event.wait(_SAMPLE_SECONDS)


def kill_at_close(plan: KillPlan, group_ids: dict[str, int], output_path: Path) -> None:
    """Wait for the close, then send SIGKILL to the planned servers that are in `group_ids`."""
    coordinator = None
    with Transport(plan.kit_directory) as transport:
        # The last coordinator before the close counts, so that no machine kills its successor.
        while (status := transport.get_status())["open_round"] <= plan.round_number:
            coordinator = status["coordinator"] or coordinator
            awaited_count = max(2, status["settings"]["min_updates"] - status["update_count"])
            time.sleep(min(_MAX_POLL_SECONDS, awaited_count * _POLL_SECONDS_PER_AWAITED_UPDATE))
    start_time = time.monotonic() + plan.delay_seconds
    if coordinator is None:
        raise BenchmarkError(f"round {plan.round_number} closed before a coordinator was observed")
    names = [server["name"] for server in status["servers"]]
    consecutive = (2 * names)[names.index(coordinator) :][: plan.count]
    delays = dict.fromkeys(plan.server_names, 0.0) | {
        name: plan.seconds * index / max(1, plan.count - 1)
        for index, name in enumerate(consecutive)
    }
    for name in sorted(delays.keys() & group_ids.keys(), key=delays.get):
        time.sleep(max(0.0, start_time + delays[name] - time.monotonic()))
        os.killpg(group_ids[name], signal.SIGKILL)
        append_record(
            output_path,
            "kill",
            round_number=plan.round_number,
            server=name,
            is_coordinator=name == coordinator,
            time=time.time(),
        )


@contextmanager
def restart_killed_servers(
    servers: list[LocalServer], delay_seconds: float, round_number: int, output_path: Path
) -> Iterator[None]:
    """Restart each server once, `delay_seconds` after its exit. Its usage is no longer sampled."""
    stop_event = threading.Event()

    def restart_server(server: LocalServer) -> None:
        while server.is_running() and not stop_event.wait(_RESTART_POLL_SECONDS):
            pass
        if not stop_event.wait(delay_seconds):
            server.start()
            server.wait_until_ready()
            name = server.config.address.name
            append_record(
                output_path, "restart", round_number=round_number, server=name, time=time.time()
            )

    with ThreadPoolExecutor(len(servers)) as executor:
        results = executor.map(restart_server, servers)
        try:
            yield
        finally:
            stop_event.set()
        list(results)
