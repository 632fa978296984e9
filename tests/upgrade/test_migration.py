"""The migration from format 1 survives a kill, and locks out the servers of release 0.1.0."""

from contextlib import closing

import pytest
from support.cluster import wait_until
from support.commands import run_command
from support.injection import Injector, wait_until_healthy
from support.raw_api import RawApi
from support.released import open_released_cluster
from support.released_checks import check_responses, check_training_continues


@pytest.mark.parametrize("server_count", [1, 3])
def test_migration_that_is_killed_midway_loses_nothing(tmp_path, monkeypatch, server_count):
    cluster, expected = open_released_cluster(tmp_path, server_count)
    injector = Injector(tmp_path, monkeypatch)
    with closing(cluster):
        for point in ("before_store_identity", "after_store_identity"):
            injector.arm(point, "crash")
            for server in cluster.servers:
                server.start()
            injector.wait_for_fault(cluster, point, "crash")
            for server in cluster.servers:
                server.kill()
        cluster.start()
        check_responses(cluster, expected)
        check_training_continues(cluster, expected)


def test_released_single_server_refuses_migrated_data(tmp_path, release_environment):
    cluster, _ = open_released_cluster(tmp_path, 1)
    with cluster:
        (server,) = cluster.servers
        server.stop()
        server.start(release_environment)
        wait_until(lambda: "has format_version 3; expected 1" in server.log_path.read_text())
        assert not server.is_ready()
        assert RawApi(cluster.admin_kit).request("PUT", "/v1/admin/versions/42/pin").status >= 400


def test_servers_are_upgraded_one_at_a_time(tmp_path, release_environment):
    cluster, expected = open_released_cluster(tmp_path, 3)
    first, second, last = cluster.servers
    with closing(cluster):
        for server in cluster.servers:
            server.start(release_environment)
        cluster.wait_until_ready()
        first.stop()
        first.start()
        mismatch = "the protocol version is 1 for server-3, but 3 for server-1"
        wait_until(lambda: mismatch in first.log_path.read_text())
        assert not first.is_ready()
        released = RawApi(cluster.admin_kit, 2)
        wait_until(lambda: released.request("GET", "/v1/status").status == 200)

        second.stop()
        second.start()
        for server in (first, second):
            server.wait_until_ready()
        status = RawApi(cluster.admin_kit).get_json("/v1/status")
        assert status["servers"][2]["problems"] == [
            {"code": "identity_mismatch", "detail": mismatch}
        ]
        assert not last.is_ready()
        for method, path in (("GET", "/v1/reports/42"), ("PUT", "/v1/admin/versions/42/pin")):
            assert released.request(method, path).status >= 500

        last.stop()
        last.log_path.unlink()  # The released server has logged those errors.
        last.start()
        wait_until_healthy(cluster)
        check_responses(cluster, expected)
        check_training_continues(cluster, expected)
        last.stop()
        last.start(release_environment)
        wait_until(lambda: not last.is_running())
        assert "has format_version 2; expected 1" in last.log_path.read_text()


def test_server_list_that_was_edited_before_the_upgrade_is_refused(tmp_path):
    cluster, _ = open_released_cluster(tmp_path, 3)
    with closing(cluster):
        path = cluster.servers[0].config.directory / "layerfair.toml"
        path.write_text(path.read_text().rpartition("[[servers]]")[0])
        assert "lacks server-3" in run_command(None, "server", path.parent, expected_code=1)
