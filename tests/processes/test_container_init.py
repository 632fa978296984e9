"""A server that is the first process of a container."""

import os

import psutil
import pytest
from support.cluster import start_cluster, wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")
def test_the_monitor_reaps_orphaned_workers(tmp_path):
    cluster = start_cluster(tmp_path)
    (server,) = cluster.servers
    server.command = ["unshare", "--pid", "--fork", "--mount-proc", *server.command]
    with cluster:
        (monitor,) = psutil.Process(server.pid).children()
        (control,) = monitor.children()
        (fork_server,) = (child for child in control.children() if child.children())
        workers = fork_server.children()
        fork_server.kill()
        wait_until(lambda: all(worker.ppid() == monitor.pid for worker in workers))
        for worker in workers:
            worker.kill()
        wait_until(lambda: monitor.children() == [control], timeout=20)
        server.wait_until_ready()
