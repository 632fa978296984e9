"""Inject faults at named steps inside real servers, with no hook in the product.

injector = Injector(tmp_path, monkeypatch)  # Before the cluster starts.
injector.arm("after_publish", "crash")
server = injector.wait_for_fault(cluster, "after_publish", "crash")

The points are in `server_hooks/fault_points.py`. The actions are "crash" (SIGKILL of the process
group), "fail" (UnavailableError), and before a transaction "pause" (the process) or "delay" (the
transaction only), both until `resume`, or "hang" (its coroutine, for ever).
After a stage that reads updates, and at "before_index",
"fail_always" fails until `disarm`, and "fail_always.PID" does so on one server.
"""

import json
import os
import sys
from collections import defaultdict
from pathlib import Path

import pytest
from support.cluster import wait_until
from support.raw_api import RawApi

from layerfair.verification import check_history, load_history

FAULT_TIMEOUT_SECONDS = 120


class Injector:
    def __init__(self, directory, monkeypatch, bug_name="", constants=None):
        """`constants` overrides module constants, such as "server.spool._EXPIRY_SECONDS"."""
        if sys.platform != "linux":
            pytest.skip("the hooks read /proc")
        self.directory = directory / "control"
        self.directory.mkdir()
        monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "server_hooks"), os.pathsep)
        monkeypatch.setenv("LAYERFAIR_TEST_CONTROL", str(self.directory))
        monkeypatch.setenv("LAYERFAIR_TEST_BUG", bug_name)
        monkeypatch.setenv("LAYERFAIR_TEST_CONSTANTS", json.dumps(constants or {}))

    def arm(self, point, action):
        (self.directory / f"{point}.{action}").touch()

    def disarm(self, point, action):
        (self.directory / f"{point}.{action}").unlink()

    def delay_working_servers(self, point, seconds):
        """Delay a stage's response on each server that has had work in it."""
        (self.directory / f"{point}.slow").write_text(str(seconds))

    def count_repeated_faults(self, point):
        return (self.directory / f"{point}.fail_always").stat().st_size

    def wait_for_fault(self, cluster, point, action):
        """Return the server on which the fault fired."""
        pattern = f"{point}.{action}.fired.*"
        try:
            (path,) = wait_until(lambda: list(self.directory.glob(pattern)), FAULT_TIMEOUT_SECONDS)
        except TimeoutError:
            pytest.fail(f"the fault {point}.{action} did not fire")
        path.unlink()
        (server,) = (server for server in cluster.servers if f".{server.pid}" == path.suffix)
        return server

    def resume(self):
        (self.directory / "resume").touch()

    def wait_for_delivery(self):
        """Wait until the transaction of a paused process has been applied or refused."""
        wait_until((self.directory / "delivered").exists)

    def set_isolated(self, server, is_isolated):
        path = self.directory / f"isolated.{server.pid}"
        path.touch() if is_isolated else path.unlink()

    def discard_unsynced_data(self, server):
        """Kill the server, and undo the writes and renames of shards that it had not synced."""
        server.kill()
        synced = defaultdict(int)
        for line in (self.directory / "syncs").read_text().split("\n")[:-1]:
            key, extent = json.loads(line)
            synced[key] = max(synced[key], extent)
        directory = server.data_directory / "shards-v1" / "sealed"
        directory_synced_at = synced[f"sealed {directory.stat().st_ino}"]
        for path in directory.iterdir():
            status = path.stat()
            synced_size = synced[f"{path.name.partition('.')[0]} {status.st_ino}"]
            if status.st_ctime_ns > directory_synced_at:
                path.unlink()
            elif synced_size < status.st_size:
                os.truncate(path, synced_size)


def wait_until_healthy(cluster):
    cluster.wait_until_ready()
    administrator = RawApi(cluster.admin_kit)

    def is_healthy():
        servers = administrator.request("GET", "/v1/status").json.get("servers")
        return servers and all(server["state"] == "healthy" for server in servers)

    wait_until(is_healthy, FAULT_TIMEOUT_SECONDS)


def check_directory(history_directory):
    return check_history(load_history(history_directory))
