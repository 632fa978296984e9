"""Find the individual processes of a running server."""

import os
from contextlib import suppress
from pathlib import Path

import psutil

_TCP_LISTEN_STATE = "0A"
PROCESS_KINDS = (
    "control",
    "http_worker",
    "compute_worker",
    "etcd",
    "fork_server",
    "resource_tracker",
)


def get_process_kind(server, process):
    if process.pid == server.pid:
        return "monitor"
    if process.ppid() == server.pid:
        return "control"
    if process.name().startswith("etcd"):
        return "etcd"
    if "resource_tracker" in " ".join(process.cmdline()):
        return "resource_tracker"
    if psutil.Process(process.ppid()).ppid() == server.pid:
        return "fork_server"
    return "http_worker" if is_listening(process) else "compute_worker"


def is_listening(process):
    """Unlike psutil's `net_connections`, this sees into the process's network namespace."""
    directory = Path("/proc", str(process.pid))
    rows = [line.split() for line in (directory / "net/tcp").read_text().splitlines()]
    listeners = {f"socket:[{row[9]}]" for row in rows if row[3] == _TCP_LISTEN_STATE}
    return any(path.resolve().name in listeners for path in (directory / "fd").iterdir())


def list_processes(server, kind):
    processes = []
    for pid in psutil.pids():
        with suppress(OSError, psutil.Error):
            if os.getpgid(pid) == server.pid:
                process = psutil.Process(pid)
                if get_process_kind(server, process) == kind and not has_exited(process):
                    processes.append(process)
    return processes


def has_exited(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True
