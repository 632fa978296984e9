"""Archive segments and other objects that no server can read."""

import zlib
from dataclasses import replace

import numpy as np
import pytest
from support.backups import restore_cluster
from support.cluster import restart_server, start_cluster, wait_until
from support.commands import run_command
from support.metadata_cluster import read_metadata
from support.raw_api import connect_members
from support.raw_releases import ReleaseDriver, start_release_cluster

from layerfair._support.serialization import encode_json
from layerfair.archive.frames import find_intact_frames, join_frames
from layerfair.archive.release_lookup import RECENT_REPORT_COUNT, get_release_archive
from layerfair.backup.manifest import complete_backup, open_backup
from layerfair.rounds.records import get_archive

FAST_ROUNDS = {"round_seconds": 0.05, "evaluation_timeout": 0}


def flip_bits(cluster, pattern):
    for server in cluster.servers:
        paths = list(server.data_directory.glob(f"shards-v1/sealed/{pattern}"))
        assert paths
        for path in paths:
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)


def archive_until(cluster, member, last_round):
    while member.complete_round().version < last_round + 33:
        pass
    wait_until(lambda: get_archive(read_metadata(cluster)).watermark == last_round)
    member.wait_for_report(last_round)


@pytest.mark.parametrize(("server_count", "is_index_lost"), [(1, False), (1, True), (3, True)])
def test_archiving_and_backups_continue(tmp_path, server_count, is_index_lost):
    with start_cluster(tmp_path / "source", None, server_count, **FAST_ROUNDS) as cluster:
        member = connect_members(cluster)[0]
        archive_until(cluster, member, 8)
        report = member.get_json("/v1/reports/3")
        flip_bits(cluster, "archive-*")
        if is_index_lost:
            for server in cluster.servers:
                server.kill()
                for path in server.data_directory.glob("archive-index-*"):
                    path.unlink()
            cluster.start()
        arguments = ("backup", "create", tmp_path / "backup", "--timeout", 30)
        outputs = [run_command(cluster.admin_kit, *a) for a in (arguments, ["status"])]
        assert ["rounds 1 to 8 are lost" in output for output in outputs] == [is_index_lost] * 2
        assert any("rounds 1 to 8 was damaged" in s.log_path.read_text() for s in cluster.servers)
        run_command(cluster.admin_kit, "cluster", "wait", "--timeout", 60)
        archive_until(cluster, member, 16)

    with restore_cluster(
        cluster, tmp_path / "backup", tmp_path / "new", server_count=1
    ) as restored:
        member = connect_members(restored)[0]
        member.wait_for_report(9)
        response = member.request("GET", "/v1/reports/3")
        if is_index_lost:
            assert response.problem == (404, "report_not_found")
            assert "is lost" in response.json["detail"]
        else:
            assert response.json == report
            assert member.get_receipt("based-on-2")["state"] == "committed"


def test_backup_that_omits_a_lost_segment_can_be_restored(tmp_path):
    with start_cluster(tmp_path / "source", **FAST_ROUNDS) as cluster:
        archive_until(cluster, connect_members(cluster)[0], 8)
        run_command(cluster.admin_kit, "backup", "create", directory := tmp_path / "backup")
    # `backup create` omits a lost segment if the source cannot rebuild it, as with a full disk.
    backup = open_backup(directory)
    objects = tuple(r for r in backup.manifest.objects if not r.object_id.startswith("archive"))
    manifest = replace(backup.manifest, objects=objects)
    complete_backup(directory, encode_json(manifest), dict(list(backup.digests.items())[1:]))
    with restore_cluster(cluster, directory, tmp_path / "new") as restored:
        member = connect_members(restored)[0]
        model = member.fetch_model()
        wait_until(lambda: member.put_update("new", model).status == 200, timeout=30)
        assert member.get_json("/v1/status")["lost_rounds"] == [[1, 8]]


def test_frames_outside_a_lost_stripe_are_recovered():
    generator = np.random.default_rng(0)
    contents = {number: zlib.compress(generator.bytes(100_000)) for number in range(9, 17)}
    segment = bytearray(join_frames(contents))
    segment[250_000:315_536] = bytes(65_536)
    expected = {number: contents[number] for number in (9, 10, 13, 14, 15, 16)}
    assert find_intact_frames(bytes(segment), range(9, 17)) == expected


def test_backup_names_and_omits_a_lost_version(tmp_path):
    with start_cluster(tmp_path / "source", **FAST_ROUNDS) as cluster:
        (path,) = cluster.servers[0].data_directory.glob("shards-v1/sealed/model-*")
        model = connect_members(cluster)[0].complete_round()
        flip_bits(cluster, path.name)
        arguments = ("backup", "create", "--timeout", 30)
        assert path.stem in run_command(cluster.admin_kit, *arguments, tmp_path / "backup")
        flip_bits(cluster, "checkpoint-*")
        error = run_command(cluster.admin_kit, *arguments, tmp_path / "failed", expected_code=1)
        assert "the latest version cannot be copied" in error
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "new") as restored:
        assert connect_members(restored)[0].fetch_model().digest == model.digest


def test_archiving_of_releases_continues(tmp_path):
    def read_archive():
        return get_release_archive(read_metadata(cluster))

    with start_release_cluster(tmp_path, release_interval=1) as cluster:
        driver = ReleaseDriver(cluster)
        for _ in range(RECENT_REPORT_COUNT + 3):
            driver.decide_candidate()
        (segment,) = wait_until(lambda: read_archive().segments)
        flip_bits(cluster, f"{segment.reference.object_id}.*")
        driver.decide_candidate()
        wait_until(lambda: read_archive().watermark == 2)
        assert read_archive().lost_rounds == ((1, 1),)
        assert "archive of releases 1 was damaged" in cluster.servers[0].log_path.read_text()
        assert driver.admin.get_json("/v1/releases/2")["number"] == 2


def test_lost_release_is_a_health_problem_until_an_administrator_releases_another(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        driver = ReleaseDriver(cluster)
        driver.decide_candidate()
        driver.decide_candidate()
        flip_bits(cluster, "candidate-*")
        restart_server(cluster.servers[0])
        driver.complete_round()
        version = driver.complete_round().version

        def list_problems():
            return driver.admin.get_json("/v1/status")["servers"][0]["problems"]

        (problem,) = wait_until(list_problems, timeout=30)
        assert problem["detail"] == "building candidates keeps failing (ObjectLostError)"
        run_command(cluster.admin_kit, "model", "release", version)
        assert driver.decide_candidate()["outcome"] == "won"
        wait_until(lambda: not list_problems())
