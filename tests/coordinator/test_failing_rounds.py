"""A closed round whose computation fails on every server."""

import json

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import read_json, run_command
from support.injection import Injector, wait_until_healthy
from support.members import perturb_weights
from support.raw_api import RawApi, connect_members

from layerfair import Client, Evaluation

POINT = "after_compute_gram"
REJECTION_REASON = "an administrator rejected the round"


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
        wait_until(lambda: member.get_json("/v1/status")["failed_attempt_count"] >= 20)
        injector.arm(POINT, action := f"fail_always.{cluster.servers[2].pid}")
        injector.disarm(POINT, "fail_always")
        assert member.put_evaluation(member.fetch_model(0)).status == 204
        assert "on 2 server" in wait_until(lambda: list_log_messages(cluster, "published vers"))[-1]
        assert list_log_messages(cluster, "server-3 is excluded from rounds")
        readmission_count = len(list_log_messages(cluster, "server-3 is readmitted"))
        injector.disarm(POINT, action)

        def is_computed_by_all_servers():
            member.complete_round()
            return "on 3 server" in list_log_messages(cluster, "published version")[-1]

        wait_until(is_computed_by_all_servers, timeout=30)
        assert len(list_log_messages(cluster, "server-3 is readmitted")) > readmission_count
        assert len(list_log_messages(cluster, "is now the coordinator")) > 1


def test_administrator_rejects_a_round_whose_computation_always_fails(tmp_path, injector):
    with start_cluster(tmp_path, round_seconds=0.05) as cluster:
        kit, (member, other, _) = cluster.admin_kit, connect_members(cluster)
        model = other.complete_round()
        injector.arm(POINT, "fail_always")
        assert member.put_update("a", member.fetch_model()).status == 200
        wait_until(lambda: "has failed" in member.get_json("/v1/status")["waiting_reason"])
        assert "injected" not in member.get_json("/v1/status")["waiting_reason"]
        status = run_command(kit, "status")
        assert "injected failure" in status
        assert "layerfair cluster reject-round 2" in status
        for number, cause in ((1, "is already published"), (3, "has not closed")):
            assert cause in run_command(kit, "cluster", "reject-round", number, expected_code=1)

        run_command(kit, "cluster", "reject-round", 2)
        republished = member.fetch_model(1)
        assert (republished.version, republished.digest) == (2, model.digest)
        member.put_evaluation(republished)
        report, receipt = RawApi(kit).wait_for_report(2), member.get_receipt("a")
        assert (receipt["state"], receipt["reason"]) == ("rejected", REJECTION_REASON)
        assert [update["reason"] for update in report["rejected_updates"]] == [REJECTION_REASON]
        assert report["removed_member_ids"] == [member.member_id]
        (entry,) = read_json(kit, "audit")
        assert entry["action"] == "round.reject"
        assert entry["details"] == {"round_number": 2, "update_count": 1}

        # The next round fails too, so the absent member's stored update may be the cause.
        assert member.put_update("b", republished).status == 200
        wait_until(lambda: member.get_json("/v1/status")["open_round"] == 4)
        run_command(kit, "cluster", "reject-round", 3)
        member.put_evaluation(member.fetch_model(2))
        report = RawApi(kit).wait_for_report(3)
        assert report["removed_member_ids"] == [member.member_id, other.member_id]
        injector.disarm(POINT, "fail_always")
        assert member.complete_round().digest != model.digest


def test_rejection_overrides_an_attempt_that_is_about_to_publish(tmp_path, injector):
    with start_cluster(tmp_path, round_seconds=0.05) as cluster:
        member = connect_members(cluster)[0]
        injector.arm("before_publish", "delay")
        assert member.put_update("a", model := member.fetch_model()).status == 200
        injector.wait_for_fault(cluster, "before_publish", "delay")
        assert RawApi(cluster.admin_kit).request("POST", "/v1/admin/rounds/1/reject").status == 204
        injector.resume()
        assert member.fetch_model(0).digest == model.digest
        assert member.get_receipt("a")["reason"] == REJECTION_REASON


def test_broken_version_after_a_rejected_round_is_restored(tmp_path, injector):
    with (
        start_cluster(tmp_path, round_seconds=0.05) as cluster,
        Client(cluster.member_kits["member-001"]) as client,
    ):

        def submit_update(model, loss):
            client.submit_update(model, perturb_weights(model), Evaluation(loss, 0.5, 100))

        submit_update(good := client.fetch_model(), 0.2)
        model = client.fetch_model(0, timeout=30)
        injector.arm(POINT, "fail_always")
        submit_update(model, 0.2)
        wait_until(lambda: client.get_status()["open_round"] == 3)
        run_command(cluster.admin_kit, "cluster", "reject-round", 2)
        model = client.fetch_model(1, timeout=30)
        injector.disarm(POINT, "fail_always")
        submit_update(model, 5)
        assert client.fetch_model(2, timeout=30).digest == good.digest
