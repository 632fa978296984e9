"""Candidates, paired evaluations, releases and their reports, through the HTTP API."""

import json
from dataclasses import replace

import ml_dtypes
import numpy as np
import pytest
from support.cluster import wait_until
from support.commands import run_command
from support.raw_releases import (
    ReleaseDriver,
    download_weights,
    find_notice,
    put_pair,
    start_release_cluster,
)


def test_first_candidate_is_announced_with_the_version_that_it_equals(driver):
    member = driver.member
    assert member.request("GET", "/v1/release").problem == (404, "not_found")
    assert member.request("GET", "/v1/releases/latest").problem == (404, "report_not_found")
    notice = driver.open_candidate()
    assert (notice.digest, notice.release_number) == (driver.versions[2].digest, None)
    poll = member.request("GET", "/v1/model?after_version=2")
    assert (poll.status, poll.headers["Layerfair-Candidate"]) == (204, "1")
    assert put_pair(member, notice, 0.7, None).status == 204
    assert find_notice(member) is None
    assert driver.get_status(driver.members[1])["pending_candidate"] == vars(notice)
    for other in driver.members:
        assert put_pair(other, notice, 0.9, None).status == 204
    wait_until(lambda: driver.get_status()["current"])
    assert driver.fetch_release() == driver.versions[2]
    report = driver.admin.get_json("/v1/releases/1")
    assert [result["accuracy"] for result in report["members"].values()] == [0.7, 0.9, 0.9]
    assert put_pair(member, notice, 0.1, None).status == 204  # A retry after a lost response.
    assert driver.admin.get_json("/v1/releases/1") == report


def test_decision_does_not_wait_for_a_member_that_never_took_part(driver):
    driver.members.pop()
    assert driver.decide_candidate()["missing_member_ids"] == ["member-003"]
    assert driver.fetch_release() == driver.versions[2]


def test_only_a_winner_is_released(driver, cluster):
    first = driver.decide_candidate()
    lost = driver.decide_candidate(0.78, 0.8)
    assert (lost["outcome"], lost["release"]["digest"]) == ("lost", first["digest"])
    assert driver.fetch_release().digest == first["digest"]
    text = run_command(cluster.member_kits["member-001"], "status")
    assert f"2 (version 4) lost: {lost['reason']}" in run_command(cluster.admin_kit, "status")
    assert "2 (version 4) lost: the members' evaluations do not justify its release" in text
    assert "Your scores on it  accuracy 80.0%" in text

    won = driver.decide_candidate()
    assert driver.fetch_release().digest == won["digest"] != first["digest"]
    resumed = {"Range": "bytes=9-", "If-Match": f'"{first["digest"]}"'}
    assert driver.member.request("GET", "/v1/release", headers=resumed).status == 412
    listed = driver.member.get_json("/v1/releases")["releases"]
    assert [(entry["number"], entry["candidate_number"]) for entry in listed] == [(1, 1), (2, 3)]
    metrics = driver.admin.request("GET", "/metrics").body.decode()
    assert "layerfair_release_number 2.0" in metrics
    assert f'layerfair_last_candidate{{outcome="won",reason="{won["reason"]}"}} 3.0' in metrics


def test_invalid_evaluations_are_refused(driver, cluster):
    driver.decide_candidate()
    member, notice = driver.member, driver.open_candidate()
    for changes in ({"digest": "0" * 64}, {"release_digest": "0" * 64}, {"release_digest": None}):
        response = put_pair(member, replace(notice, **changes), 0.9, 0.8)
        assert response.problem == (422, "invalid_update")
    for body in ({}, {"candidate": 1}, {"loss": 1}):
        response = member.request("PUT", "/v1/candidates/2/evaluation", json.dumps(body).encode())
        assert response.problem == (422, "invalid_update")
    assert put_pair(member, replace(notice, number=3), 0.9, 0.8).problem == (404, "not_found")
    assert driver.get_status()["open_evaluation_count"] == 0

    candidate, _ = download_weights(member, "/v1/candidates/2/model")
    assert member.put_update("on-candidate", candidate).problem == (422, "invalid_update")
    run_command(cluster.admin_kit, "model", "release", 1)
    assert put_pair(member, notice, 0.9, 0.8).problem == (410, "evaluation_window_closed")
    assert member.request("GET", "/v1/candidates/2/model").status == 410
    assert member.get_json("/v1/candidates/2")["outcome"] == "withdrawn"


def test_member_reads_nothing_of_another_member(driver, cluster):
    driver.decide_candidate()
    named = driver.decide_candidate()
    other = named["members"]["member-002"]
    paths = ["releases", "releases/2", "candidates", "candidates/2", "status"]
    for path in paths:
        text = driver.member.request("GET", f"/v1/{path}").body.decode()
        secrets = [other["accuracy"], other["loss"], named["headline"]["evaluated"]["mean"]]
        assert [value for value in ["member-002", *secrets] if str(value) in text] == []
    report = driver.member.get_json("/v1/candidates/2")
    assert report["other_accuracies"] == [0.91, 0.921]
    assert report["loss_summary"] is report["release"]["loss_summary"] is None
    assert report["release"]["own_result"] == named["release_members"]["member-001"]
    run_command(cluster.admin_kit, "cluster", "set", "report_visibility=named")
    assert driver.member.get_json("/v1/candidates/2")["members"] == named["members"]


def test_candidate_is_a_compact_step_to_the_average_for_every_kind_of_tensor(tmp_path):
    generator = np.random.default_rng(0)
    tied = generator.standard_normal((600, 512), np.float32)
    weights = {
        "embedding.weight": tied,
        "head.weight": tied.copy(),
        "half.weight": 0.01 * generator.standard_normal((64, 64), np.float32),
        "frozen.weight": generator.standard_normal((64, 64), np.float32),
        "norm.running_var": np.ones(8, np.float32),
        "norm.num_batches_tracked": np.array(7, np.int64),
        "mask": np.array([0, -np.inf, 0.1], np.float64),
    }
    weights["half.weight"] = weights["half.weight"].astype(ml_dtypes.bfloat16)

    def create_delta(model):
        delta = model.create_delta(model.version)
        del delta["frozen.weight"]
        return delta | {
            "head.weight": delta["embedding.weight"].copy(),
            "norm.num_batches_tracked": np.array(3, np.float32),
            "mask": np.zeros(3, np.float32),
        }

    options = {"frozen": ["frozen.*"], "buffers": ["mask"], "release_interval": 4}
    with start_release_cluster(tmp_path, weights, **options) as cluster:
        driver = ReleaseDriver(cluster)
        driver.create_delta = create_delta
        driver.decide_candidate()
        first = driver.fetch_release()
        driver.open_candidate()
        candidate, response = download_weights(driver.member, "/v1/candidates/2/model", first)
        assert candidate == download_weights(driver.member, "/v1/candidates/2/model")[0]
        assert len(response.body) < tied.nbytes * 6 / 32  # The tied tensors are sent once.

        values, latest = candidate.weights, driver.versions[8].weights
        assert values["head.weight"].tobytes() == values["embedding.weight"].tobytes()
        for name in ("frozen.weight", "mask", "norm.num_batches_tracked"):
            assert values[name].tobytes() == latest[name].tobytes()
        for name in ("head.weight", "half.weight", "norm.running_var"):
            changes = [
                (model.weights[name].astype("f8") - first.weights[name].astype("f8")).ravel()
                for model in (*(driver.versions[v] for v in range(5, 9)), candidate)
            ]
            matrix, change = np.array(changes[:-1]).T, changes[-1]
            shares = np.linalg.lstsq(matrix, change)[0]
            assert np.linalg.norm(matrix @ shares - change) < 0.06 * np.linalg.norm(change)
            assert -0.01 < shares.min() <= shares.max() < 0.9, shares

        # A member that missed releases receives their steps, from the latest model that it holds.
        driver.decide_candidate()
        driver.decide_candidate()
        sizes = [
            len(download_weights(driver.member, "/v1/release", *held)[1].body)
            for held in ([first], [first, candidate])
        ]
        assert sizes[0] == sizes[1] + len(response.body) == pytest.approx(2 * sizes[1], rel=0.1)


def test_training_that_stays_clearly_worse_is_restored_from_the_release(driver):
    driver.decide_candidate()
    release = driver.decide_candidate()
    for _ in range(5):
        assert driver.decide_candidate(0.3, 0.9)["outcome"] == "lost"
        if (model := driver.complete_round()).digest == release["digest"]:
            break
    report = driver.admin.get_json(f"/v1/reports/{model.version}")
    assert report["digest"] == release["digest"]
    assert report["restore_release"] == {"number": 2, "version": release["version"]}
    assert (report["restored_release"], report["rejected_update_count"]) == (2, 1)
    assert driver.complete_round().digest != release["digest"]
    assert driver.decide_candidate()["outcome"] == "won"
