"""The operator's releases, and which model `layerfair model export --best` chooses."""

import hashlib
import json

import numpy as np
from support.cluster import create_small_weights, wait_until
from support.commands import read_json, run_command

from layerfair.tensors.model_file import write_model


def export_best(cluster):
    path = cluster.directory / "best.safetensors"
    run_command(cluster.admin_kit, "model", "export", "--best", "--force", "-o", path)
    return hashlib.sha256(path.read_bytes()).hexdigest()


def test_best_model_after_a_shift_is_the_release_for_the_new_data(driver, cluster):
    driver.complete_round(accuracy=0.99)
    driver.decide_candidate(0.97)
    # The data has become harder, so every later score is lower.
    recovered = driver.decide_candidate(0.8, 0.6)
    assert export_best(cluster) == recovered["digest"]


def test_best_model_is_a_recent_version_once_releases_have_stalled(driver, cluster):
    driver.complete_round(accuracy=0.99)
    release = driver.decide_candidate(0.82)
    for _ in range(20):
        driver.complete_round(0.8)
    assert driver.get_status()["is_stalled"]
    assert export_best(cluster) == release["digest"]
    models = [driver.complete_round(0.85 if index == 1 else 0.8) for index in range(3)]
    assert export_best(cluster) == models[1].digest
    status = driver.get_status()
    assert (status["is_stalled"], status["last_candidate"]["outcome"]) == (True, "undecided")
    missing_ids = driver.admin.get_json("/v1/candidates/latest")["missing_member_ids"]
    assert missing_ids == list(cluster.member_kits)
    assert "Releases stalled" in run_command(cluster.admin_kit, "status")
    assert b"layerfair_releases_stalled 1.0" in driver.admin.request("GET", "/metrics").body

    run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
    assert export_best(cluster) == driver.versions[2].digest


def test_rollback_replaces_a_release_of_discarded_versions(driver, cluster):
    driver.decide_candidate()
    kept = driver.decide_candidate()
    driver.open_candidate()
    run_command(cluster.admin_kit, "model", "rollback", 5)
    status = driver.get_status()
    assert status["last_candidate"]["outcome"] == "withdrawn"
    assert status["current"]["digest"] == kept["digest"]
    driver.member.fetch_model(6)

    run_command(cluster.admin_kit, "model", "rollback", 3)
    assert export_best(cluster) == driver.fetch_release().digest == driver.versions[3].digest
    report = driver.admin.get_json("/v1/releases/latest")
    assert (report["number"], report["origin"], report["evaluation_count"]) == (3, "rollback", 3)
    driver.member.fetch_model(7)
    assert driver.decide_candidate()["release_number"] == 3


def test_pinned_version_that_a_rollback_discarded_is_not_the_best(driver, cluster):
    kit = cluster.admin_kit
    driver.complete_round()
    driver.complete_round(accuracy=0.99)
    run_command(kit, "model", "pin", 2)
    run_command(kit, "model", "rollback", 1)
    driver.member.fetch_model(2)
    run_command(kit, "cluster", "set", "retained_versions=2")

    def has_rollback_expired():
        driver.complete_round()
        versions = driver.admin.get_json("/v1/admin/versions")["versions"]
        return 3 not in [entry["version"] for entry in versions]

    wait_until(has_rollback_expired)
    expected, _ = driver.complete_round(accuracy=0.85), driver.complete_round()
    assert export_best(cluster) == expected.digest


def test_members_download_the_version_that_the_operator_approves(driver, cluster):
    kit = cluster.admin_kit
    run_command(kit, "cluster", "set", "release_approval=manual")
    assert driver.decide_candidate()["outcome"] == "won"
    assert driver.get_status()["current"] is None
    assert "Version 1 is release 1" in run_command(kit, "model", "release", 1)
    assert "has not been published" in run_command(kit, "model", "release", 9, expected_code=1)
    assert [entry["release_number"] for entry in read_json(kit, "model", "list")] == [None, 1, None]
    assert "an administrator released version 1" in run_command(kit, "model", "list")
    report = driver.admin.get_json("/v1/releases/1")
    assert report["members"] == driver.admin.get_json("/v1/reports/1")["members"]

    winner = driver.decide_candidate()
    driver.decide_candidate(0.7, 0.8)
    assert driver.fetch_release() == driver.versions[1]
    assert "model release --candidate 2" in run_command(kit, "status")
    refusal = run_command(kit, "model", "release", "--candidate", 3, expected_code=1)
    assert "candidate 2 does" in refusal
    body = json.dumps({"candidate": 2}).encode()
    for _ in range(2):
        response = driver.admin.request("POST", "/v1/admin/releases?request_id=once", body)
        assert response.json == {"number": 2, "version": 4, "digest": winner["digest"]}
    assert driver.fetch_release(driver.versions[1]).digest == winner["digest"]


def test_release_of_a_replaced_model_stays_until_the_new_model_has_one(driver, cluster, tmp_path):
    driver.decide_candidate()
    old = driver.decide_candidate()
    driver.open_candidate()
    path = tmp_path / "new.safetensors"
    write_model(create_small_weights(), path)
    run_command(cluster.admin_kit, "model", "replace", path, "--frozen", "fc1.bias")
    driver.create_delta = lambda model: model.create_delta() | {"fc1.bias": np.zeros(32, "f4")}
    wait_for_schema(driver)
    # With the same tensors, the new model has to win. Its training is never restored to the old.
    for _ in range(4):
        assert driver.decide_candidate(0.3, 0.9)["release_number"] == 2
    assert driver.admin.get_json("/v1/candidates/3")["outcome"] == "withdrawn"
    assert old["digest"] not in [model.digest for model in driver.versions.values()]

    write_model({"other.weight": np.ones((3, 3), np.float32)}, path)
    run_command(cluster.admin_kit, "model", "replace", path)
    driver.create_delta = lambda model: model.create_delta()
    wait_for_schema(driver)
    assert driver.fetch_release().digest == old["digest"]
    assert driver.decide_candidate()["release_number"] is None
    assert list(driver.fetch_release().weights) == ["other.weight"]


def wait_for_schema(driver):
    def is_model_served():
        try:
            return driver.member.request("GET", "/v1/model").status == 200
        except OSError:  # The workers restart.
            return False

    wait_until(is_model_served)
    wait_until(lambda: driver.get_status()["open_candidate"] is None)
