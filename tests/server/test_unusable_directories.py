"""A server recreates the directories of its caches, and reports one that it cannot write."""

import shutil
import subprocess

import pytest
from support.cluster import start_cluster, wait_until
from support.injection import wait_until_healthy
from support.raw_api import connect_members
from support.volumes import mount_volume

FAST_ROUNDS = {"round_seconds": 0.05, "evaluation_timeout": 0}


def test_rounds_continue_after_the_caches_are_deleted(tmp_path):
    with start_cluster(tmp_path, **FAST_ROUNDS) as cluster:
        member, directory = connect_members(cluster)[0], cluster.servers[0].data_directory
        model = member.complete_round()
        for name in ("scratch", "shards-v1/incoming", "shards-v1/damaged"):
            (directory / name).rename(tmp_path / "deleted")
            shutil.rmtree(tmp_path / "deleted", ignore_errors=True)
        wait_until(lambda: member.put_update("next", model).status == 200)
        assert member.fetch_model(after_version=1).version == 2
        wait_until_healthy(cluster)


def test_server_that_cannot_write_shards_does_not_claim_to_accept_updates(tmp_path):
    cluster = start_cluster(tmp_path / "cluster", **FAST_ROUNDS)
    (server,) = cluster.servers
    mount_volume(server, tmp_path / "image", size="1G")
    directory = server.data_directory / "shards-v1"
    with cluster:
        member = connect_members(cluster)[0]
        model, enter = member.fetch_model(), ["nsenter", "--mount", f"--target={server.pid}"]
        if subprocess.run([*enter, "mount", "--bind", "-o", "ro", directory, directory]).returncode:
            pytest.skip("cannot mount in the server's namespace")
        wait_until(lambda: not member.get_json("/v1/status")["is_accepting_updates"])
        status, response = member.get_json("/v1/status"), member.put_update("first", model)
        assert "writes to the disk fail on server-1" in status["waiting_reason"]
        assert "disk_failing" in [problem["code"] for problem in status["servers"][0]["problems"]]
        assert "Read-only file system" in response.json["detail"]
        assert str(directory) not in response.json["detail"]
        wait_until(lambda: not subprocess.run([*enter, "umount", directory]).returncode)
        wait_until_healthy(cluster)
        assert member.put_update("first", model).status == 200
