"""Releases outlive retention, failures and restores from a backup, in bounded space."""

from support.backups import restore_cluster
from support.cluster import wait_until
from support.commands import run_command
from support.raw_api import RawApi
from support.raw_releases import ReleaseDriver, download_weights, put_pair, start_release_cluster

from layerfair.client import Transport


def test_release_and_open_candidate_survive_the_loss_of_the_coordinator(tmp_path):
    with start_release_cluster(tmp_path, server_count=3) as cluster:
        driver = ReleaseDriver(cluster)
        driver.decide_candidate()
        driver.decide_candidate()
        release, notice = driver.fetch_release(), driver.open_candidate()
        assert put_pair(driver.members[2], notice, 0.95, 0.8).status == 204
        index = int(driver.admin.get_json("/v1/status")["coordinator"].rpartition("-")[2]) - 1
        cluster.servers[index].kill()

        driver = ReleaseDriver(cluster, (index + 1) % 3)
        wait_until(lambda: driver.member.request("GET", "/v1/release").status == 200)
        assert driver.fetch_release() == release
        candidate, _ = download_weights(driver.member, "/v1/candidates/3/model", release)
        assert driver.decide_candidate()["members"]["member-003"]["accuracy"] == 0.95
        assert driver.fetch_release() == candidate
        assert driver.decide_candidate()["number"] == 4
        assert driver.get_status()["current"]["number"] == 4


def test_restored_backup_reuses_no_number(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        driver = ReleaseDriver(cluster)
        driver.decide_candidate()
        driver.decide_candidate()
        saved, report = driver.fetch_release(), driver.admin.get_json("/v1/releases/2")
        put_pair(driver.member, driver.open_candidate(), 0.9, 0.8)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        run_command(cluster.admin_kit, "model", "release", 1)
        lost_candidate = driver.decide_candidate()["number"]
        lost_release = driver.get_status()["current"]["number"]

    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        driver = ReleaseDriver(restored)
        assert driver.fetch_release() == saved
        assert driver.admin.get_json("/v1/releases/2") == report
        reissued = driver.admin.get_json("/v1/releases/latest")
        assert reissued["number"] > lost_release
        assert (reissued["origin"], reissued["members"]) == ("backup", report["members"])
        assert driver.admin.request("GET", f"/v1/releases/{lost_release}").status == 404
        assert not driver.get_status()["is_stalled"]
        winner = driver.decide_candidate()
        assert winner["number"] > lost_candidate
        assert driver.fetch_release(saved).digest == winner["digest"]


def test_restored_status_has_the_latest_own_evaluation_of_the_release(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        driver = ReleaseDriver(cluster)
        driver.decide_candidate()
        assert driver.decide_candidate(0.54, 0.55)["outcome"] == "lost"
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        driver = ReleaseDriver(restored)
        assert driver.get_status(driver.member)["current"]["own_result"]["accuracy"] == 0.55


def test_old_releases_keep_only_their_reports(driver, cluster):
    settings = ("release_interval=1", "retained_versions=1", "retained_releases=1")
    run_command(cluster.admin_kit, "cluster", "set", *settings)
    digests = [driver.decide_candidate()["digest"] for _ in range(26)]

    def count_stored():
        manifest = driver.admin.request("PUT", "/v1/admin/backups/count").json
        driver.admin.request("DELETE", "/v1/admin/backups/count")
        shards = cluster.servers[0].log_path.parents[1].rglob("sealed/**/candidate-*")
        return sum("-results/" in key for key, *_ in manifest["entries"]), len(list(shards))

    wait_until(lambda: count_stored() == (44, 1), interval=0.5)
    reports = [driver.admin.get_json(f"/v1/releases/{number}") for number in range(1, 27)]
    assert [report["digest"] for report in reports] == digests
    assert {report["evaluation_count"] for report in reports} == {3}
    assert len(driver.admin.get_json("/v1/candidates")["candidates"]) == 20
    assert driver.fetch_release().digest == digests[-1]


def test_restored_backup_skips_more_manual_releases_than_versions(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        admin = RawApi(cluster.admin_kit)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        with Transport(cluster.admin_kit) as transport:
            for _ in range(110):
                lost = transport.request_json("POST", "/v1/admin/releases", body={"version": 0})
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "new", "--last-version", 0):
        run_command(cluster.admin_kit, "model", "release", 0)
        assert admin.get_json("/v1/releases/latest")["number"] > lost["number"] >= 110


def test_newer_backup_reuses_no_candidate_number_of_a_restored_older_one(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "older")
        run_command(cluster.admin_kit, "cluster", "set", "release_interval=1000")
        driver = ReleaseDriver(cluster)
        version = [driver.member.complete_round() for _ in range(110)][-1].version
        run_command(cluster.admin_kit, "cluster", "set", "release_interval=2")
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "newer")
    numbers = []
    for name in ("older", "newer"):
        paths = (tmp_path / name, tmp_path / f"restored-{name}")
        with restore_cluster(cluster, *paths, "--last-version", version):
            numbers.append(driver.open_candidate().number)
            version = driver.member.fetch_model().version
    assert numbers[0] < numbers[1]
