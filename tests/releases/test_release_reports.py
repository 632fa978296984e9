"""A release's report covers absent members, and the evaluations of a released version."""

import pytest
import safetensors.numpy
from support.backups import restore_cluster
from support.cluster import wait_until
from support.commands import run_command
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi
from support.raw_releases import ReleaseDriver, put_pair, start_release_cluster

from layerfair.rounds.records import get_archive


def test_headline_has_the_last_known_scores_of_absent_members(driver):
    absent = driver.members.pop()
    absent.put_evaluation(absent.fetch_model(), accuracy=0.3)
    notice = driver.open_candidate()
    for member in driver.members:
        assert put_pair(member, notice, 0.95, None).status == 204
    wait_until(lambda: driver.complete_round() and driver.get_status()["current"])
    for path in ("/v1/releases/1", "/v1/candidates/1"):
        report = driver.admin.get_json(path)
        groups = [report["headline"][name] for name in ("all_members", "evaluated")]
        assert [(g["member_count"], g["worst_decile"]) for g in groups] == [(3, 0.3), (2, 0.95)]
        assert report["last_known_members"][absent.member_id]["last_known_accuracy"] == 0.3
        assert driver.member.get_json(path)["last_known_members"] == {}


def get_worst_decile(report):
    return report["headline"]["all_members"]["worst_decile"]


@pytest.mark.parametrize("event", ["decision", "rollback", "replace", "release", "backup"])
def test_report_has_late_scores_of_ancestors_and_none_of_later_versions(tmp_path, event):
    with start_release_cluster(tmp_path, release_interval=4) as cluster:
        driver, kit = ReleaseDriver(cluster), cluster.admin_kit
        absent = driver.members.pop()
        notice = driver.open_candidate()
        assert absent.put_evaluation(driver.versions[2], accuracy=0.3).status == 204
        assert absent.put_evaluation(driver.complete_round(), accuracy=0.9).status == 204
        assert put_pair(driver.member, notice, 0.95, None).status == 204
        if event == "decision":
            assert put_pair(driver.members[1], notice, 0.95, None).status == 204
            wait_until(lambda: driver.complete_round() and driver.get_status()["current"])
            assert get_worst_decile(driver.admin.get_json("/v1/releases/1")) == 0.3
        elif event == "replace":
            path = tmp_path / "replacement.safetensors"
            safetensors.numpy.save_file(driver.versions[1].weights, path)
            run_command(kit, "model", "replace", path)
        elif event == "backup":
            run_command(kit, "backup", "create", tmp_path / "backup")
        else:
            run_command(kit, "model", event, 1)
        if event != "backup":
            assert get_worst_decile(driver.admin.get_json("/v1/candidates/1")) == 0.3
            return
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "b", server_count=1) as restored:
        assert get_worst_decile(RawApi(restored.admin_kit).get_json("/v1/candidates/1")) == 0.3


@pytest.mark.parametrize("source", ["metadata", "archive", "backup"])
def test_candidate_and_its_release_have_the_scores_of_their_versions(
    driver, cluster, tmp_path, source
):
    absent = driver.members.pop()
    release_version = driver.decide_candidate()["version"]
    notice = driver.open_candidate()
    run_command(cluster.admin_kit, "cluster", "set", "release_interval=100")
    for version, accuracy in ((release_version - 1, 0.3), (release_version + 1, 0.5)):
        assert absent.put_evaluation(driver.versions[version], accuracy=accuracy).status == 204
    assert absent.put_evaluation(driver.complete_round(), accuracy=0.7).status == 204
    while source != "metadata" and not get_archive(read_metadata(cluster)).watermark:
        driver.complete_round()
    assert put_pair(driver.member, notice, 0.95, 0.9).status == 204
    if source == "backup":
        run_command(cluster.admin_kit, "backup", "create", path := tmp_path / "backup")
        cluster.servers[0].stop()
        with restore_cluster(cluster, path, tmp_path / "restored", server_count=1) as restored:
            report = RawApi(restored.admin_kit).get_json("/v1/candidates/2")
    else:
        run_command(cluster.admin_kit, "model", "release", 1)
        report = driver.admin.get_json("/v1/candidates/2")
    assert (get_worst_decile(report), get_worst_decile(report["release"])) == (0.5, 0.3)


def test_released_version_gains_its_later_evaluations_and_keeps_them(driver, cluster):
    initial = driver.member.fetch_model()
    for member in driver.members:
        member.put_evaluation(initial, accuracy=0.6)
    run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
    driver.member.put_update("first", initial)
    model = driver.member.fetch_model(0)
    run_command(cluster.admin_kit, "model", "release", 1)
    assert driver.get_status()["current"]["headline"] is None
    for count, member in enumerate(driver.members, 1):
        member.put_evaluation(model, accuracy=0.7)
        headline = driver.get_status()["current"]["headline"]
        assert headline["evaluated"]["member_count"] == count
        assert headline["all_members"]["member_count"] == 3

    while driver.complete_round().version < 40:
        pass
    wait_until(lambda: get_archive(read_metadata(cluster)).watermark)
    run_command(cluster.admin_kit, "model", "release", 0)
    for number, accuracy in ((1, 0.7), (2, 0.6)):
        members = driver.admin.get_json(f"/v1/releases/{number}")["members"]
        assert [entry["accuracy"] for entry in members.values()] == [accuracy] * 3
