"""The metadata operations per member, each of which costs CPU time on every server."""

import json
import os
import statistics
from collections import Counter
from pathlib import Path

from support.cluster import start_cluster
from support.raw_api import RawApi, connect_members, read_response

HOOKS_DIRECTORY = Path(__file__).parents[1] / "support" / "counting_hooks"
MAX_OPERATION_COUNTS = {
    "download": 2,
    "upload": 3,
    "evaluation": 2,
    "status": 1,
    "report": 3,
    "poll": 2,
}


def test_each_request_of_a_member_needs_few_metadata_operations(tmp_path, monkeypatch):
    """The median member counts, since the first also fills caches and starts tasks."""
    monkeypatch.setenv("PYTHONPATH", str(HOOKS_DIRECTORY), os.pathsep)
    monkeypatch.setenv("LAYERFAIR_TEST_OPERATIONS", str(path := tmp_path / "operations"))
    with start_cluster(tmp_path, member_count=6, min_updates=6, http_worker_count=1) as cluster:
        members = connect_members(cluster)

        def send_request(name, member, method, path, body=b""):
            headers = {"Test-Label": f"{name} {member.member_id}"}
            assert member.request(method, path, body, headers).status in (200, 204)

        model = members[0].fetch_model()
        for member in members:
            member.get_json("/v1/status")
            headers = {"Test-Label": f"upload {member.member_id}"}
            assert member.put_update("update", model, headers=headers).status == 200
        evaluation = json.dumps(members[0].fetch_model(0).create_evaluation()).encode()
        for member in members:
            send_request("download", member, "GET", "/v1/model")
            send_request("evaluation", member, "PUT", "/v1/evaluations/1", evaluation)
        members[0].wait_for_report(1)
        for member in members:
            send_request("status", member, "GET", "/v1/status")
            send_request("report", member, "GET", "/v1/reports/1")
        model = members[0].fetch_model()
        polls = [
            member.start_request(
                "GET",
                "/v1/model?after_version=1&wait=60",
                headers={"Test-Label": f"poll {member.member_id}"},
            )
            for member in members
        ]
        for member in members:
            assert member.put_update("second", model).status == 200
        for poll in polls:
            with poll:
                assert read_response(poll).headers["Layerfair-Version"] == "2"
        admin = RawApi(cluster.admin_kit)
        assert admin.request("GET", "/v1/model", headers={"Test-Label": "export"}).status == 200
        assert admin.get_json("/v1/admin/audit")["entries"][-1]["action"] == "model.export"
    counts = Counter(path.read_text().splitlines())
    for name, limit in MAX_OPERATION_COUNTS.items():
        median = statistics.median(counts[f"{name} {member.member_id}"] for member in members)
        assert 1 <= median <= limit, (name, counts)
    assert 1 <= counts["export"] <= 3  # Authentication, selection, and one commit for both records.
