"""The regression guard receives the evaluations that arrive after the next round has closed."""

import json
import math
from contextlib import ExitStack

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.injection import Injector
from support.members import EVALUATION, perturb_weights
from support.raw_api import RawApi, connect_members

from layerfair import Client, Evaluation

TIMEOUT_SECONDS = 60


@pytest.fixture
def cluster(tmp_path):
    settings = {"round_seconds": 0.1, "evaluation_timeout": 1000, "min_updates": 3}
    with start_cluster(tmp_path, **settings) as cluster:
        yield cluster


@pytest.mark.parametrize("loss", [math.nan, 1e30])
def test_guard_restores_a_version_that_is_evaluated_after_the_next_round_closed(cluster, loss):
    with ExitStack() as stack:
        clients = [stack.enter_context(Client(kit)) for kit in cluster.member_kits.values()]
        administrator = stack.enter_context(Client(cluster.admin_kit))
        good = clients[0].fetch_model()
        for open_round in (2, 3):
            for client in clients:
                client.submit_update(good, perturb_weights(good), EVALUATION, f"u{open_round}")
            wait_until(lambda number=open_round: clients[0].get_status()["open_round"] == number)
        broken = clients[0].fetch_model(good.version, TIMEOUT_SECONDS)
        for client in clients:
            client.submit_evaluation(broken, Evaluation(loss, None, 100))
        restored = clients[0].fetch_model(broken.version, TIMEOUT_SECONDS)
        assert restored.digest == good.digest
        clients[0].submit_evaluation(restored, EVALUATION)
        report = wait_until(lambda: administrator.get_report(restored.version))
        assert report["evaluations"].keys() == cluster.member_kits.keys()


def test_round_that_the_guard_closes_early_aggregates_no_update(tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch)
    settings = {"round_seconds": 0.01, "evaluation_timeout": 0, "min_updates": 7}
    with start_cluster(tmp_path, member_count=7, **settings) as cluster:
        members = connect_members(cluster)
        good = members[0].fetch_model()
        for member in members:
            assert member.put_update("first", good).status == 200
        model = members[0].fetch_model(good.version)
        assert members[0].put_update("alone", model).status == 200
        injector.arm("before_close", "delay")
        for member in members[1:3]:
            assert member.put_evaluation(model, loss=None, accuracy=None).status == 204
        injector.wait_for_fault(cluster, "before_close", "delay")
        for member in members[3:]:
            assert member.put_evaluation(model).status == 204
        injector.resume()
        assert members[0].put_evaluation(members[0].fetch_model(model.version)).status == 204
        report = RawApi(cluster.admin_kit).wait_for_report(2)
    assert (report["update_count"], report["restored_version"]) == (0, 0)


@pytest.mark.parametrize("change", ["late_updates", "revocations"])
def test_early_close_aggregates_no_update_if_its_reason_disappears(tmp_path, monkeypatch, change):
    injector = Injector(tmp_path, monkeypatch)
    settings = {"round_seconds": 0.01, "evaluation_timeout": 0, "min_updates": 7}
    with start_cluster(tmp_path, member_count=7, **settings) as cluster:
        members = connect_members(cluster)
        good = members[0].fetch_model()
        for member in members:
            assert member.put_update("first", good).status == 200
        model = members[0].fetch_model(good.version)
        assert members[0].put_update("alone", model).status == 200
        injector.arm("before_close", "delay")
        for member in members[1:3]:
            assert member.put_evaluation(model, loss=None, accuracy=None).status == 204
        injector.wait_for_fault(cluster, "before_close", "delay")
        if change == "late_updates":
            for member in members[3:]:
                assert member.put_update("late", model).status == 200
        else:
            for member_id in ("member-002", "member-003"):
                # Starting two commands can outlast the coordinator's timeout for the delayed step.
                body = json.dumps({"member_id": member_id}).encode()
                path = "/v1/admin/members/revoke"
                assert RawApi(cluster.admin_kit).request("POST", path, body).status == 204
        injector.resume()
        assert members[0].put_evaluation(members[0].fetch_model(model.version)).status == 204
        report = RawApi(cluster.admin_kit).wait_for_report(2)
        receipt = members[0].get_json("/v1/updates/alone")
    assert (report["update_count"], receipt["state"]) == (0, "rejected")


def test_round_after_a_rollback_closes_and_aggregates_no_fewer_than_min_updates(cluster):
    members, admin = connect_members(cluster), RawApi(cluster.admin_kit)

    def evaluate_next_version(version):
        model = members[0].fetch_model(version)
        for member in members:
            assert member.put_evaluation(model).status == 204
        return model

    initial = members[0].fetch_model()
    for member in members:
        assert member.put_update("first", initial).status == 200
    discarded = evaluate_next_version(0)
    run_command(cluster.admin_kit, "model", "rollback", "0")
    restored = evaluate_next_version(1)
    for member, base in zip(members, (discarded, discarded, restored), strict=True):
        assert member.put_update("second", base).status == 200
    unchanged = evaluate_next_version(2)  # Members with a round_count wait for this version.
    assert (admin.wait_for_report(3)["update_count"], unchanged.digest) == (0, restored.digest)
    assert "min_updates" in members[2].get_json("/v1/updates/second")["reason"]
    report = admin.wait_for_report(3)  # A removal would delete the member's stored update.
    assert report["removed_member_ids"] == []
    assert report["policy_settings"]["min_applied_updates"] == 3
    for member in members:
        assert member.put_update("third", unchanged).status == 200
    evaluate_next_version(3)
    assert admin.wait_for_report(4)["update_count"] == 3
