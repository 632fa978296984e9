"""A real server that is stopped for most of the time is omitted, named and readmitted."""

import os
import signal
import time

from faults.injectors import repeat_in_background
from support.cluster import start_cluster, wait_until

from layerfair.client import Transport


def test_throttled_coordinator_loses_its_roles_and_members_until_it_recovers(tmp_path):
    with start_cluster(tmp_path, server_count=3) as cluster, Transport(cluster.admin_kit) as admin:
        pool = admin.pool
        name = wait_until(lambda: admin.get_status()["coordinator"])
        (server,) = (item for item in cluster.servers if item.config.address.name == name)
        pool.urls.sort(key=lambda url: url != server.url)

        def throttle_server():
            os.killpg(server.pid, signal.SIGSTOP)
            time.sleep(0.4)
            os.killpg(server.pid, signal.SIGCONT)

        def get_state():
            status = admin.get_status()
            entry = status["servers"][server.config.server_index]
            codes = [problem["code"] for problem in entry.get("problems", ())]
            return entry["state"], "slow_cpu" in codes, status["coordinator"] == name

        def is_avoided_as_slow():
            admin.get_status(first_url=server.url)
            return server.url in pool._slow_at and pool.get_preferred_url() != server.url

        with repeat_in_background(throttle_server):
            wait_until(lambda: get_state() == ("degraded", True, False), timeout=120)
            wait_until(is_avoided_as_slow, timeout=60)
        wait_until(lambda: get_state()[:2] == ("healthy", False), timeout=120)
        wait_until(lambda: pool.get_preferred_url() == server.url, timeout=60)
