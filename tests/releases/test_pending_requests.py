"""A confirmed revocation, rollback or replacement takes effect once, whatever overlaps it."""

import json
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import create_small_weights, wait_until
from support.commands import run_command
from support.injection import Injector
from support.raw_api import RawApi
from support.raw_releases import ReleaseDriver, find_notice, put_pair, start_release_cluster

from layerfair.tensors.model_file import write_model


@pytest.fixture
def injector(tmp_path, monkeypatch):
    return Injector(tmp_path, monkeypatch)


@pytest.fixture
def cluster(tmp_path, injector):
    with start_release_cluster(tmp_path) as cluster:
        yield cluster


def post_request(driver, path, **body):
    path = f"/v1/admin/{path}?request_id={uuid.uuid4().hex}"
    return driver.admin.request("POST", path, json.dumps(body).encode())


def send_replacement(driver, tmp_path):
    write_model(create_small_weights(), path := tmp_path / "new.safetensors")
    return driver.admin.request("PUT", "/v1/admin/model?request_id=new", path.read_bytes())


def evaluate_version(driver, version):
    driver.member.put_evaluation(driver.member.fetch_model(version - 1))
    return driver.admin.wait_for_report(version)


@pytest.mark.parametrize("has_new_update", [False, True])
def test_update_and_history_stay_discarded_if_the_id_is_added_again(
    driver, cluster, has_new_update
):
    kit, member = cluster.admin_kit, driver.members[1]
    model = member.complete_round()
    run_command(kit, "cluster", "pause")
    member.put_update("leaked", model)
    run_command(kit, "member", "revoke", member.member_id)
    run_command(kit, "member", "add", member.member_id)
    assert driver.admin.get_json("/v1/status")["update_count"] == 0
    member = RawApi(cluster.member_kits[member.member_id])
    if has_new_update:
        member.put_update("new", model)
    driver.member.put_update("other", model)
    assert driver.admin.get_json("/v1/status")["update_count"] == 1 + has_new_update
    run_command(kit, "cluster", "resume")
    report = evaluate_version(driver, 2)
    assert [u["update_id"] for u in report["updates"]] == ["other", *["new"] * has_new_update]
    assert member.get_receipt("leaked")["state"] == "rejected"
    assert max(layer["history_share"] for layer in report["layers"]) == 0


def test_revocation_rejects_an_update_of_the_round_that_is_being_computed(
    driver, cluster, injector
):
    member, model = driver.members[1], driver.member.fetch_model()
    injector.arm("before_publish", "delay")
    member.put_update("leaked", model)
    injector.wait_for_fault(cluster, "before_publish", "delay")
    assert post_request(driver, "members/revoke", member_id=member.member_id).status == 204
    injector.resume()
    report = evaluate_version(driver, 1)
    assert (report["updates"], report["digest"]) == ([], model.digest)


def test_cancelled_rollback_keeps_the_release(driver, cluster, injector):
    release = driver.decide_candidate()
    injector.arm("before_publish", "delay")
    assert post_request(driver, "rollback", version=0).status == 204
    injector.wait_for_fault(cluster, "before_publish", "delay")
    assert post_request(driver, "rounds/3/reject").status == 204
    injector.resume()
    assert driver.member.fetch_model(2).digest == driver.fetch_release().digest == release["digest"]


def test_rollback_that_undoes_another_replaces_its_release(driver, cluster):
    release = driver.decide_candidate()
    for version, latest in ((1, 2), (2, 3)):
        run_command(cluster.admin_kit, "model", "rollback", version)
        driver.member.fetch_model(latest)
    assert driver.fetch_release().digest == release["digest"]


def test_pending_rollback_refuses_another(driver, cluster, injector):
    model = driver.complete_round()
    injector.arm("before_declare_model", "delay")
    driver.member.put_update("due", model)
    injector.wait_for_fault(cluster, "before_declare_model", "delay")
    assert post_request(driver, "rollback", version=1).status == 204
    second = post_request(driver, "rollback", version=0)
    injector.resume()
    assert driver.member.fetch_model(2).digest == model.digest
    assert second.problem == (409, "conflict")


def test_no_candidate_opens_after_a_rollback_was_confirmed(driver, cluster, injector):
    model = driver.complete_round()
    injector.arm("before_declare_model", "delay")
    driver.member.put_update("due", model)
    injector.wait_for_fault(cluster, "before_declare_model", "delay")
    assert post_request(driver, "rollback", version=1).status == 204
    injector.resume()
    driver.member.fetch_model(2)
    status = driver.get_status()
    assert 2 not in [(status[n] or {}).get("version") for n in ("open_candidate", "last_candidate")]


def test_replacement_withdraws_the_candidate_and_cannot_be_rejected(driver, cluster, tmp_path):
    run_command(cluster.admin_kit, "cluster", "set", "evaluation_timeout=600")
    notice = driver.open_candidate()
    driver.member.put_update("unevaluated", driver.versions[2])
    driver.member.fetch_model(2)
    assert send_replacement(driver, tmp_path).json["new_version"] == 4
    assert put_pair(driver.member, notice, 0.9, None).problem[1] == "evaluation_window_closed"
    wait_until(lambda: driver.admin.get_json("/v1/status")["open_round"] == 5)
    assert post_request(driver, "rounds/4/reject").problem == (409, "conflict")


def test_replacement_succeeds_if_the_best_version_expires_first(
    driver, cluster, injector, tmp_path
):
    run_command(cluster.admin_kit, "cluster", "set", "retained_versions=2")
    driver.complete_round(accuracy=0.99, loss=0.4)
    injector.arm("before_request_replacement", "delay")
    with ThreadPoolExecutor() as executor:
        response = executor.submit(send_replacement, driver, tmp_path)
        injector.wait_for_fault(cluster, "before_request_replacement", "delay")
        for loss in (0.3, 0.2, 0.1):
            driver.complete_round(loss=loss)
        wait_until(
            lambda: driver.admin.get_json("/v1/admin/versions")["versions"][0]["version"] > 1
        )
        injector.resume()
        assert response.result().status == 200


def test_restore_that_manual_approval_dropped_is_requested_again(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        driver = ReleaseDriver(cluster)
        driver.decide_candidate()
        run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
        for _ in range(2):
            driver.decide_candidate(0.3, 0.9)
        run_command(cluster.admin_kit, "cluster", "set", "release_approval=automatic")
        driver.decide_candidate(0.3, 0.9)
        version = driver.complete_round().version
        assert driver.admin.get_json(f"/v1/reports/{version}")["restored_release"] == 1


def test_training_never_returns_to_the_release_of_an_aborted_round(driver, cluster):
    kit, base = cluster.admin_kit, driver.complete_round()
    run_command(kit, "cluster", "set", "release_approval=manual", "evaluation_timeout=1")
    assert driver.member.put_update("unscored", base, driver.create_delta(base)).status == 200
    aborted = driver.member.fetch_model(base.version)
    run_command(kit, "model", "release", aborted.version)
    run_command(kit, "model", "rollback", base.version)
    driver.member.fetch_model(aborted.version)
    run_command(kit, "cluster", "set", "release_approval=automatic")
    for _ in range(3):
        # After a rollback, a candidate can be an earlier version, which the driver cannot schedule.
        wait_until(lambda: driver.complete_round() and find_notice(driver.member))
        assert driver.decide_candidate(0.3, 0.9)["outcome"] == "lost"
    driver.complete_round()
    assert driver.get_status()["current"]["digest"] == aborted.digest
    assert aborted.digest not in {model.digest for model in driver.versions.values()}


def test_winner_of_a_replaced_model_cannot_be_approved(driver, cluster, tmp_path):
    run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
    driver.decide_candidate()
    write_model(create_small_weights(), path := tmp_path / "new.safetensors")
    run_command(cluster.admin_kit, "model", "replace", path)
    refusal = run_command(cluster.admin_kit, "model", "release", "--candidate", 1, expected_code=1)
    assert "does not await approval" in refusal
