"""Find the individual processes of a running server."""

import os
from contextlib import suppress

import psutil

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
        return "control"
    if process.name().startswith("etcd"):
        return "etcd"
    if "resource_tracker" in " ".join(process.cmdline()):
        return "resource_tracker"
    connections = process.net_connections("all")
    if any(connection.status == psutil.CONN_LISTEN for connection in connections):
        return "http_worker"
    # Workers have the fork server's command line, but not its named Unix socket.
    is_fork_server = any(isinstance(c.laddr, str) and c.laddr for c in connections)
    return "fork_server" if is_fork_server else "compute_worker"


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
