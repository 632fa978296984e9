"""A deployment from before releases keeps its best version, and gets a first release."""

import numpy as np
import pytest
from support.backups import restore_cluster
from support.cluster import wait_until
from support.commands import run_command
from support.raw_api import RawApi
from support.raw_releases import ReleaseDriver
from support.released import extract_release, open_released_cluster
from support.released_checks import LAST_VERSION, get_when_available


def resume_training(cluster):
    driver = ReleaseDriver(cluster)
    driver.member = RawApi(cluster.member_kits["regular"])
    driver.members = [member for member in driver.members if member.member_id != "revoked"]
    driver.create_delta = lambda model: {
        name: np.asarray(delta * (name == "fc1.weight"))
        for name, delta in model.create_delta().items()
    }
    get_when_available(driver.admin, "/v1/status")
    run_command(cluster.admin_kit, "cluster", "resume")
    driver.member.put_evaluation(driver.member.fetch_model(LAST_VERSION))
    return driver


def test_upgraded_deployment_makes_releases(release, tmp_path):
    with open_released_cluster(release, tmp_path, 1)[0] as cluster:
        driver = resume_training(cluster)
        assert not driver.get_status()["is_stalled"]
        # From 0.4.0 on, the data has an open candidate, which the upgrade keeps.
        expected_version = LAST_VERSION if release >= "0.4.0" else LAST_VERSION + 1
        assert driver.decide_candidate()["version"] == expected_version
        first = driver.fetch_release()
        assert driver.decide_candidate()["digest"] == driver.fetch_release(first).digest


def test_best_version_that_retention_kept_is_pinned(tmp_path):
    def list_versions(cluster):
        versions = get_when_available(RawApi(cluster.admin_kit), "/v1/admin/versions")["versions"]
        return {entry["version"]: entry["is_pinned"] for entry in versions}

    cluster = open_released_cluster("0.2.0", tmp_path, 1)[0]
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", extract_release("0.2.0", tmp_path / "source")["PYTHONPATH"])
        with cluster:
            driver = resume_training(cluster)
            driver.complete_round(accuracy=0)
            listed = driver.admin.get_json("/v1/admin/versions")["versions"]
            best = next(entry["version"] for entry in listed if entry["is_best"])
            wait_until(lambda: driver.complete_round(0) and best + 1 not in list_versions(cluster))
            assert list_versions(cluster)[best] is False
            run_command(cluster.admin_kit, "backup", "create", tmp_path / "old-backup")
    with cluster.open(cluster.directory) as upgraded:
        assert list_versions(upgraded)[best] is True
    with restore_cluster(cluster, tmp_path / "old-backup", tmp_path / "restored") as restored:
        assert list_versions(restored)[best] is True
