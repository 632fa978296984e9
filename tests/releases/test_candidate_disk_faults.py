"""Faults of the disk on which the coordinator builds candidates."""

import os
import shutil

import numpy as np
import pytest
from support.cluster import wait_until
from support.injection import wait_until_healthy
from support.raw_releases import ReleaseDriver, download_weights, find_notice, start_release_cluster
from support.volumes import mount_volume

from layerfair.config import Limits
from layerfair.coordinator.version_average import VersionAverage, _write_range
from layerfair.errors import UnavailableError
from layerfair.storage.model_cache import CANDIDATE_KIND
from layerfair.storage.scratch import Scratch


def test_flipped_bit_in_the_average_reaches_no_candidate(cluster, driver):
    driver.decide_candidate()
    notice = driver.open_candidate()  # The average now includes the latest version.
    (path,) = Scratch(cluster.servers[0].data_directory).models.directory.glob("partial-*")
    values = np.memmap(path, np.uint32)
    index = np.abs(values.view(np.float32)).argmin()
    values[index] ^= 1 << 30
    assert abs(values.view(np.float32)[index]) > 1e20
    assert driver.decide_candidate()["number"] == notice.number
    notice = wait_until(lambda: driver.complete_round() and find_notice(driver.member))
    path = f"/v1/candidates/{notice.number}/model"
    weights = download_weights(driver.member, path)[0].weights
    assert max(np.abs(array).max() for array in weights.values()) < 10


def test_candidate_file_that_changes_before_its_hash_is_refused(tmp_path):
    (scratch := Scratch(tmp_path)).reset()
    (path := scratch.models.get_temporary_path()).touch()
    checksums = _write_range(path, 0, b"written")
    path.write_bytes(b"wrItten")
    with pytest.raises(UnavailableError, match="changed between its write and its hash"):
        VersionAverage(None, None, scratch.models)._insert_file(path, CANDIDATE_KIND, checksums)


def test_coordinator_without_space_for_a_candidate_gives_up_its_role(tmp_path):
    limits = Limits(reserved_disk_bytes=100 << 20)
    cluster = start_release_cluster(tmp_path, server_count=3, limits=limits)
    volumes = {
        name: mount_volume(server, tmp_path / name, "400M")
        for name, server in zip(("server-1", "server-2", "server-3"), cluster.servers, strict=True)
    }
    with cluster:
        wait_until_healthy(cluster)
        driver = ReleaseDriver(cluster)

        def get_coordinator():
            return driver.admin.request("GET", "/v1/status").json.get("coordinator")

        directory = volumes[full_name := wait_until(get_coordinator)].get_directory()
        with (directory / "filler").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - (80 << 20))
        wait_until(lambda: get_coordinator() not in (None, full_name))
        driver = ReleaseDriver(cluster, list(volumes).index(wait_until(get_coordinator)))
        assert [driver.decide_candidate()["number"] for _ in range(2)] == [1, 2]
