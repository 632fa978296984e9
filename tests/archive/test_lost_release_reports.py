"""The records of releases and candidates are large values, and no server can read them."""

from support.backups import restore_cluster
from support.cluster import wait_until
from support.commands import run_command
from support.injection import Injector, wait_until_healthy
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi
from support.raw_releases import ReleaseDriver, start_release_cluster

from layerfair.rounds import keys

_PREFIXES = (keys.RELEASE_RESULTS, keys.CANDIDATE_RESULTS, keys.DECISION_STATE)


def destroy_release_records(cluster):
    """Return the keys whose objects were damaged."""
    (server,), damaged_keys = cluster.servers, set()
    server.kill()  # This also empties the cache of values.
    for owner in read_metadata(cluster).list("value-owner/"):
        if (key := owner.value.decode()).startswith(_PREFIXES):
            object_id = keys.parse_last_part(owner.key)
            for path in server.data_directory.glob(f"shards-v1/sealed/{object_id}.*"):
                path.write_bytes(bytes(path.stat().st_size))
                damaged_keys.add(key)
    server.start()
    server.wait_until_ready()
    return damaged_keys


def test_backups_and_releases_continue_without_their_records(tmp_path, monkeypatch):
    Injector(tmp_path, monkeypatch, constants={"storage.large_values.MAX_VALUE_BYTES": 1000})
    with start_release_cluster(tmp_path, member_count=20) as cluster:
        driver = ReleaseDriver(cluster)
        driver.decide_candidate(0.7, 0.6)
        driver.decide_candidate(0.7, 0.6)
        run_command(cluster.admin_kit, "cluster", "set", "release_approval=manual")
        recommended = driver.decide_candidate(0.7, 0.6)
        release, number = driver.fetch_release(), driver.get_status()["current"]["number"]
        assert keys.DECISION_STATE in destroy_release_records(cluster)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup", "--timeout", 60)

        report = driver.admin.get_json("/v1/releases/latest")
        assert (report["number"], report["digest"]) == (number, release.digest)
        assert (report["evaluation_count"], report["headline"]) == (0, None)
        assert "evaluations were lost" in report["reason"]
        assert driver.get_status()["current"]["headline"] is None
        for path in (f"/v1/releases/{number - 1}", "/v1/candidates/1"):
            assert driver.admin.request("GET", path).problem == (404, "report_not_found")
        run_command(cluster.admin_kit, "model", "release", "--candidate", recommended["number"])
        assert driver.fetch_release().digest == recommended["digest"]
        assert driver.decide_candidate(0.7, 0.6)["evaluation_count"] == 20
        wait_until_healthy(cluster)
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "new") as restored:
        assert ReleaseDriver(restored).fetch_release().digest == release.digest


def test_released_version_regains_the_evaluations_of_its_round(tmp_path, monkeypatch):
    Injector(tmp_path, monkeypatch, constants={"storage.large_values.MAX_VALUE_BYTES": 1000})
    with start_release_cluster(tmp_path, member_count=20, release_interval=100) as cluster:
        ReleaseDriver(cluster).complete_round()
        run_command(cluster.admin_kit, "model", "release", 1)
        admin = RawApi(cluster.admin_kit)
        expected = admin.get_json("/v1/releases/latest")
        damaged_key = keys.build_key(keys.RELEASE_RESULTS, expected["number"])
        assert damaged_key in destroy_release_records(cluster)
        wait_until(lambda: admin.request("GET", "/v1/status").status == 200)
        report = admin.get_json("/v1/releases/latest")
        assert (report["members"], report["headline"]) == (
            expected["members"],
            expected["headline"],
        )
