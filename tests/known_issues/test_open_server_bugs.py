"""Open bugs of restores, upgrades and clocks. README.md lists them under "Known issues"."""

import json
import subprocess
import sys
from contextlib import ExitStack, closing

import psutil
from support.backups import restore_cluster
from support.cluster import copy_deployment, start_cluster
from support.commands import run_command
from support.known_issues import check_promise, mark_known_issue
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi, connect_members
from support.released import extract_release, open_released_cluster

from layerfair.admin.health import _find_pending_replacement, fetch_status
from layerfair.admin.session import open_session
from layerfair.cluster.local import LocalCluster, LocalServer
from layerfair.cluster.maintenance import replace_machine
from layerfair.tls.certificates import read_serial


@mark_known_issue("nothing tells a running deployment that its backup was restored")
def test_old_servers_acknowledge_no_update_after_a_restore(tmp_path):
    with start_cluster(tmp_path / "source") as source:
        member = connect_members(source)[0]  # Its kit has the old address.
        model = member.fetch_model()
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        with restore_cluster(source, tmp_path / "backup", tmp_path / "new", server_count=1):
            status = member.put_update("after-restore", model).status
    check_promise(status != 200, "the old server acknowledged an update")


@mark_known_issue("a restore cannot distinguish an absent server from a lost one")
def test_rehearsal_that_is_prepared_during_an_outage_receives_no_update(tmp_path):
    with start_cluster(tmp_path / "source") as source, ExitStack() as stack:
        member = connect_members(source)[0]  # It misses the move.
        finish_move(moved := prepare_move(stack, source, tmp_path / "moved", 1))
        run_command(moved.admin_kit, "backup", "create", tmp_path / "backup")
        moved.servers[0].stop()
        address, status = source.servers[0].config.address, None
        command = [sys.executable, "-m", "layerfair.cli", "backup", "restore", tmp_path / "backup"]
        command += ["--from", moved.directory, "--directory", tmp_path / "rehearsal"]
        command += ["--server", f"{address.host}:{address.base_port}"]
        if subprocess.run(command, capture_output=True).returncode == 0:
            moved.servers[0].start()
            moved.wait_until_ready()
            source.close()
            with LocalCluster.open(tmp_path / "rehearsal", is_new=True):
                status = member.put_update("in-rehearsal", member.fetch_model()).status
    check_promise(status != 200, "the rehearsal acknowledged an update")


@mark_known_issue("only commands record a revocation outside the servers")
def test_revocation_through_the_http_api_survives_a_restore(tmp_path):
    with start_cluster(tmp_path / "source") as source:
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        body = json.dumps({"member_id": "member-001"}).encode()
        assert (
            RawApi(source.admin_kit).request("POST", "/v1/admin/members/revoke", body).status < 300
        )
        assert connect_members(source)[0].request("GET", "/v1/status").status == 401
    with restore_cluster(source, tmp_path / "backup", tmp_path / "new", server_count=1) as restored:
        member = RawApi(restored.admin_kit)
        member.kit = connect_members(source)[0].kit
        status = member.request("GET", "/v1/status").status
    assert status in (200, 401)
    check_promise(status == 401, "the revoked credential is valid again")


@mark_known_issue("only commands record round_seconds outside the servers")
def test_restore_allows_for_very_short_rounds_that_were_set_through_the_http_api(tmp_path):
    with start_cluster(tmp_path / "source", round_seconds=600, evaluation_timeout=0) as source:
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        body = json.dumps({"round_seconds": 0.01}).encode()
        assert RawApi(source.admin_kit).request("PATCH", "/v1/admin/settings", body).status == 200
        member = connect_members(source)[0]
        last_version = [member.complete_round() for _ in range(140)][-1].version
    with restore_cluster(source, tmp_path / "backup", tmp_path / "new", server_count=1) as restored:
        version = connect_members(restored)[0].fetch_model().version
    check_promise(version > last_version, f"version {version} follows version {last_version}")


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


@mark_known_issue("only the servers and the newer directory know of that certificate")
def test_offline_replacement_from_an_older_copy_revokes_the_previous_machine(tmp_path):
    with closing(start_cluster(tmp_path / "stopped", server_count=3)) as cluster:
        copies = [copy_deployment(cluster, tmp_path / name) for name in ("current", "older")]
        for deployment in copies:
            arguments = ("server-3", "--directory", deployment.directory, "--timeout", 0)
            run_command(None, "cluster", "replace", *arguments)
    previous, latest = (deployment.load_server_configs()[2] for deployment in copies)
    serial = f"{read_serial(previous.identity_path):x}"
    check_promise(serial in latest.address.revoked_serials, f"certificate {serial} stays valid")


@mark_known_issue("the status does not distinguish two machines with one generation")
def test_wait_awaits_an_offline_replacement_from_an_older_copy(tmp_path):
    with start_cluster(tmp_path / "running", server_count=3) as cluster:
        current, older = (copy_deployment(cluster, tmp_path / name) for name in ("new", "old"))
        config = replace_machine(current, "server-3", None)
        cluster.servers[2].kill()
        cluster.servers.append(server := LocalServer(config, tmp_path / "new.log"))
        server.start()
        run_command(current.admin_kit, "cluster", "wait", "--timeout", 300)
        replace_machine(older, "server-3", None)
        with open_session(older.admin_kit, 120) as session:
            problem = _find_pending_replacement(session, fetch_status(session))
    check_promise(problem, "the machine that was never started counts as joined")
