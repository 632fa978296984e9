"""Open bugs of restores, upgrades and clocks. README.md lists them under "Known issues"."""

from contextlib import closing
from pathlib import Path

import psutil
from support.cluster import start_cluster, wait_until
from support.commands import read_json, run_command
from support.known_issues import check_promise, mark_known_issue
from support.models import add_model
from support.raw_api import RawApi
from support.released import extract_release, open_released_cluster


@mark_known_issue("0.1.0 does not handle a newer format, and cannot be changed")
def test_last_server_of_the_first_release_answers_503(tmp_path):
    cluster, _ = open_released_cluster("0.1.0", tmp_path, 3)
    environment, (*upgraded, last) = extract_release("0.1.0", tmp_path / "old"), cluster.servers
    with closing(cluster):
        for server in cluster.servers:
            server.start(environment)
        cluster.wait_until_ready()
        for server in upgraded:
            server.stop()
            server.start()
        for server in upgraded:
            server.wait_until_ready()
        administrator = RawApi(cluster.admin_kit, last.config.server_index)
        statuses = {administrator.request("GET", "/v1/model").status for _ in range(20)}
    check_promise(statuses == {503}, f"the old server answered {statuses}")


@mark_known_issue("an HTTP worker of 0.3.0 reads migrated values until its server has exited")
def test_last_server_of_the_previous_release_answers_503_before_it_exits(tmp_path):
    cluster, _ = open_released_cluster("0.3.0", tmp_path, 3)
    environment, (*upgraded, last) = extract_release("0.3.0", tmp_path / "old"), cluster.servers
    with closing(cluster):
        for server in cluster.servers:
            server.start(environment)
        cluster.wait_until_ready()
        # The control process would exit on seeing the new format, and its parent restart it.
        processes = [parent := psutil.Process(last.pid), *parent.children()]
        for process in processes:
            process.suspend()
        for server in upgraded:
            server.stop()
            run_command(None, "server", server.config.directory, "--confirm-disk")
            server.start()
        for server in upgraded:
            server.wait_until_ready()
        administrator = RawApi(cluster.admin_kit, last.config.server_index)
        statuses = {administrator.request("GET", "/v1/model").status for _ in range(20)}
        for process in processes:
            process.resume()
    assert statuses <= {500, 503}
    check_promise(statuses == {503}, f"the old server answered {statuses}")


@mark_known_issue("etcd deletes a file of its log only once later ones are full")
def test_erased_id_is_in_no_file_of_the_metadata(tmp_path):
    with start_cluster(tmp_path, server_count=3) as cluster:
        run_command(cluster.admin_kit, "member", "erase", "member-003", "--yes")
        wait_until(lambda: read_json(cluster.admin_kit, "member", "erasures")[0]["finished_at"])
    paths = filter(Path.is_file, tmp_path.glob("servers/*/data/metadata/**/*"))
    names = {path.name for path in paths if b"member-003" in path.read_bytes()}
    check_promise(not names, f"{names} have the ID")


@mark_known_issue("the model `default` has no record that could list its members or retire it")
def test_default_model_can_be_restricted_and_retired_like_any_other(tmp_path):
    with start_cluster(tmp_path) as cluster:
        add_model(cluster, "successor")
        admin, path = RawApi(cluster.admin_kit), "/v1/admin/models/default"
        statuses = {
            admin.request("PUT", f"{path}/members", b'{"member_ids": ["member-001"]}').status,
            admin.request("POST", f"{path}/retire").status,
        }
    assert statuses <= {204, 409}
    check_promise(statuses == {204}, f"the requests got {statuses}")
