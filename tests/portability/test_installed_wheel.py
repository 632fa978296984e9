"""A short use of every dependency. scripts/test-portability repeats it in other environments."""

import subprocess
import sys

import numpy as np
from support import portable_member
from support.cluster import start_cluster
from support.commands import read_json, run_command
from support.members import create_large_weights

from layerfair import FairAggregator, MemberUpdate
from layerfair.client import Transport


def test_a_member_and_the_operator_use_three_servers(tmp_path):
    with start_cluster(
        tmp_path, create_large_weights(1_500_000), 3, round_seconds=0.1, step_encoding="int8"
    ) as cluster:
        command = [sys.executable, portable_member.__file__, cluster.member_kits["member-001"]]
        assert subprocess.check_output(command, text=True).split() == ["linux", "2"]
        assert read_json(cluster.admin_kit, "report", 1)["update_count"] == 1
        assert "server-3" in run_command(cluster.admin_kit, "status")
        assert "rotate" in run_command(None, "member", "--help")
        assert "Missing argument" in run_command(None, "member", "rotate", expected_code=2)
        with Transport(cluster.admin_kit, retry_timeout=10) as admin:
            assert b"layerfair_" in admin.request_bytes("GET", "/metrics")
            assert "/v1/model" in admin.request_json("GET", "/v1/openapi.json")["paths"]


def test_conflicting_updates_are_aggregated():
    deltas = np.array([[1, 0], [-0.9, 0.1], [1, 0.1]], np.float32)
    updates = [MemberUpdate(str(index), {"w": row}, 1.0, 10) for index, row in enumerate(deltas)]
    step = FairAggregator({"w": np.zeros(2, np.float32)}).aggregate(updates).weights["w"]
    assert step.any()
    assert (deltas @ step >= 0).all()
