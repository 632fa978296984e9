"""The migration survives a kill, and locks out the servers of earlier releases."""

import re
from contextlib import ExitStack, closing, suppress

import pytest
from support.cluster import edit_file, restart_server, wait_until
from support.commands import run_command
from support.injection import Injector, wait_until_healthy
from support.raw_api import RawApi
from support.released import extract_release, open_released_cluster
from support.released_checks import check_responses, check_training_continues, get_when_available

MISMATCH_BY_RELEASE = {
    "0.1.0": "the protocol version is 1 for server-3, but 5 for server-1",
    "0.2.0": "the requesting server has format_version 6; expected 2",
    "0.3.0": "the requesting server has format_version 6; expected 2 or 3",
    "0.4.0": "the requesting server has format_version 6; expected 2, 3 or 4",
    "0.5.0": "the requesting server has format_version 6; expected 2, 3, 4 or 5",
}


def check_server_is_locked_out(release, cluster, server_index):
    """Release 0.1.0 fails every request, and later ones exit."""
    if release == "0.1.0":
        for method, path in (("GET", "/v1/reports/42"), ("PUT", "/v1/admin/versions/42/pin")):
            status = RawApi(cluster.admin_kit, server_index).request(method, path).status
            assert status >= (500 if len(cluster.servers) > 1 else 400)
    else:
        wait_until(lambda: not cluster.servers[server_index].is_running())


@pytest.mark.parametrize("server_count", [1, 3])
def test_migration_that_is_killed_midway_loses_nothing(
    release, tmp_path, monkeypatch, server_count
):
    cluster, expected = open_released_cluster(release, tmp_path, server_count)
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


def test_released_single_server_refuses_migrated_data(release, tmp_path, release_environment):
    cluster, _ = open_released_cluster(release, tmp_path, 1)
    with cluster:
        (server,) = cluster.servers
        server.stop()
        server.start(release_environment)
        wait_until(lambda: "has format_version 6; expected" in server.log_path.read_text())
        assert not server.is_ready()
        check_server_is_locked_out(release, cluster, 0)


def test_servers_are_upgraded_one_at_a_time(release, tmp_path, release_environment):
    cluster, expected = open_released_cluster(release, tmp_path, 3)
    first, second, last = cluster.servers

    def send_change_to_first():
        with suppress(OSError):  # Its workers restart once if the model has been replaced.
            return RawApi(cluster.admin_kit).request("PUT", "/v1/admin/versions/42/pin")

    with closing(cluster):
        for server in cluster.servers:
            server.start(release_environment)
        cluster.wait_until_ready()
        first.stop()
        first.start()
        mismatch = MISMATCH_BY_RELEASE[release]
        wait_until(lambda: mismatch in first.log_path.read_text())
        assert not first.is_ready()
        assert wait_until(send_change_to_first).status == 503
        released = RawApi(cluster.admin_kit, 2)
        wait_until(lambda: released.request("GET", "/v1/status").status == 200)

        second.stop()
        second.start()
        for server in (first, second):
            server.wait_until_ready()
        status = RawApi(cluster.admin_kit).get_json("/v1/status")
        assert status["servers"][2]["state"] == "down"
        if release == "0.1.0":
            problem = {"code": "identity_mismatch", "detail": mismatch}
            assert status["servers"][2]["problems"] == [problem]
        assert not last.is_ready()
        check_server_is_locked_out(release, cluster, 2)

        last.stop()
        last.log_path.unlink()  # The released server has logged those errors.
        last.start()
        wait_until_healthy(cluster)
        check_responses(cluster, expected)
        check_training_continues(cluster, expected)
        last.stop()
        last.start(release_environment)
        wait_until(lambda: not last.is_running())
        assert re.search(r"has format_version \d; expected", last.log_path.read_text())


def test_data_of_the_first_release_opens_after_a_migration_by_the_second(tmp_path):
    cluster, expected = open_released_cluster("0.1.0", tmp_path, 1)
    (server,) = cluster.servers
    with closing(cluster):
        server.start(extract_release("0.2.0", tmp_path / "release"))
        server.wait_until_ready()
        restart_server(server)
        check_responses(cluster, expected)
        check_training_continues(cluster, expected)


def test_reports_stay_anonymous_if_a_file_that_the_migration_cannot_read_says_so(tmp_path):
    def set_named(document):
        document["rounds"]["report_visibility"] = "named"

    cluster, _ = open_released_cluster("0.2.0", tmp_path, 3)
    *edited, last = cluster.servers
    member = RawApi(cluster.member_kits["regular"])
    with closing(cluster), ExitStack() as stack:
        for server in edited:
            stack.enter_context(edit_file(server.config.directory / "layerfair.toml", set_named))
            run_command(None, "server", server.config.directory, "--confirm-disk")
            server.start()
        edited[0].wait_until_ready()
        assert get_when_available(member, "/v1/reports/42")["visibility"] == "anonymous"
        last.start()
        last.wait_until_ready()
        assert get_when_available(member, "/v1/reports/42")["visibility"] == "anonymous"
        assert "server-2: its layerfair.toml has" in run_command(cluster.admin_kit, "status")


def test_server_list_that_was_edited_before_the_upgrade_is_refused(tmp_path):
    cluster, _ = open_released_cluster("0.1.0", tmp_path, 3)
    with closing(cluster):
        path = cluster.servers[0].config.directory / "layerfair.toml"
        path.write_text(path.read_text().rpartition("[[servers]]")[0])
        assert "lacks server-3" in run_command(None, "server", path.parent, expected_code=1)
