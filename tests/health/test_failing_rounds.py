"""A closed round whose computation fails on every server."""

import json

import pytest
from support.cluster import start_cluster, wait_until
from support.injection import Injector, wait_until_healthy
from support.raw_api import connect_members

POINT = "after_compute_gram"


@pytest.fixture
def injector(tmp_path, monkeypatch):
    return Injector(tmp_path, monkeypatch)


def list_log_messages(cluster, text):
    lines = (line for s in cluster.servers for line in s.log_path.read_text().splitlines())
    return [json.loads(line)["message"] for line in sorted(lines) if text in line]


def test_servers_are_readmitted_after_many_failed_attempts(tmp_path, injector):
    with start_cluster(tmp_path, server_count=3, round_seconds=0.05) as cluster:
        wait_until_healthy(cluster)
        member = connect_members(cluster)[0]
        injector.arm(POINT, "fail_always")
        assert member.put_update("a", member.fetch_model()).status == 200
        wait_until(lambda: injector.count_repeated_faults(POINT) >= 60)
        injector.disarm(POINT, "fail_always")
        assert member.put_evaluation(member.fetch_model(0)).status == 204

        def is_computed_by_all_servers():
            member.complete_round()
            return "on 3 server" in list_log_messages(cluster, "published version")[-1]

        wait_until(is_computed_by_all_servers, timeout=30)
        excluded_name = list_log_messages(cluster, "is excluded from rounds")[-1].split()[0]
        assert list_log_messages(cluster, f"{excluded_name} is readmitted")
