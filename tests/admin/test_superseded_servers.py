"""No rehearsal or superseded server acknowledges an update, or accepts a revoked credential."""

import base64
import errno
import json
import socket
from contextlib import ExitStack, closing
from dataclasses import replace

import pytest
from support.backups import rehearse_restore, restore_cluster
from support.cluster import (
    copy_deployment,
    create_small_weights,
    restart_server,
    start_cluster,
    wait_until,
)
from support.commands import add_credential, read_json, run_command
from support.moves import finish_move, list_server_options, prepare_move
from support.proxies import ConnectProxy
from support.raw_api import RawApi, connect_members
from support.released import extract_release

from layerfair._support.serialization import encode_json
from layerfair.admin import restore
from layerfair.backup.manifest import open_backup
from layerfair.backup.seal_order import SealOrder
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import load_kit
from layerfair.supervisor.activation import has_metadata
from layerfair.tensors.model_file import write_model
from layerfair.tls.certificates import create_authority, load_authority
from layerfair.tls.signatures import sign_message


def get_status_code(cluster, kit_directory, server_index=0):
    """Present the kit's credential to `cluster`, as a proxy that terminates TLS would."""
    api = RawApi(cluster.admin_kit, server_index)
    api.kit = load_kit(kit_directory)
    return api.request("GET", "/v1/status").status


def revoke_through_api(cluster, member_id, credential_name=None):
    api, body = RawApi(cluster.admin_kit), json.dumps({"member_id": member_id}).encode()
    assert api.request("POST", "/v1/admin/members/revoke", body).status == 204
    if credential_name:
        assert api.request("DELETE", f"/v1/admin/credentials/{credential_name}").status == 204


def restore_elsewhere(source, tmp_path, name, *options):
    paths = (tmp_path / "backup", tmp_path / name)
    return restore_cluster(source, *paths, *options, server_count=1, restores_access=False)


def test_restore_seals_running_servers_and_takes_their_final_access_list(cluster, tmp_path):
    former, kept = (add_credential(cluster.admin_kit, n, "auditor") for n in ("former", "kept"))
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    revoke_through_api(cluster, "member-001", "former")
    arguments = (tmp_path / "backup", "--from", cluster.directory, "--directory", tmp_path / "new")
    assert "--seal-running" in run_command(None, "backup", "restore", *arguments, expected_code=1)
    sealed_backup = ("backup", "create", tmp_path / "final", "--sealed", cluster.directory)
    assert "not sealed" in run_command(None, *sealed_backup, expected_code=1)
    model = (member := connect_members(cluster)[1]).complete_round()

    with restore_elsewhere(cluster, tmp_path, "new", "--seal-running") as restored:
        kits = (former, *cluster.member_kits.values(), kept, cluster.admin_kit)
        assert [get_status_code(restored, kit) for kit in kits] == [401, 401, 200, 200, 200, 200]
    for attempt_index in range(2):
        responses = [member.put_update("after-restore", model), member.put_evaluation(model)]
        paths = ("/v1/model", "/v1/status", "/v1/updates/based-on-0", "/v1/release", "/readyz")
        responses += [member.request("GET", path) for path in paths]
        responses.append(RawApi(cluster.admin_kit).request("PUT", "/v1/admin/backups/test"))
        assert [response.status for response in responses] == [503] * 8
        assert all(restored.servers[0].url in response.json["detail"] for response in responses)
        cluster.servers[0].kill()
        cluster.servers[0].start()
        run_command(None, *sealed_backup)
        assert open_backup(tmp_path / "final").manifest.published_version == model.version
        (tmp_path / "final").rename(tmp_path / f"final-{attempt_index}")


def test_restore_finds_and_seals_running_servers_through_https_proxy(
    cluster, tmp_path, monkeypatch
):
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    arguments = (tmp_path / "backup", "--from", cluster.directory, "--directory", tmp_path / "new")
    authorization = "Basic " + base64.b64encode(b"user:p@ss").decode()
    with ConnectProxy([cluster.servers[0].url], authorization) as proxy:
        for name in ("https_proxy", "no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv("HTTPS_PROXY", proxy.url.replace("https://", "http://user:p%40ss@"))
        assert "still runs" in run_command(None, "backup", "restore", *arguments, expected_code=1)
        assert (probe_bytes := proxy.uploaded_bytes) > 0
        run_command(None, "backup", "restore", *arguments, "--seal-running")
        assert proxy.uploaded_bytes > probe_bytes
    monkeypatch.delenv("HTTPS_PROXY")
    assert get_status_code(cluster, cluster.admin_kit) == 503


def test_restore_finds_and_seals_running_servers_that_https_proxy_cannot_reach(
    cluster, tmp_path, monkeypatch
):
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    arguments = (tmp_path / "backup", "--from", cluster.directory, "--directory", tmp_path / "new")
    with socket.socket() as refusing_socket, monkeypatch.context() as patch:
        refusing_socket.bind(("127.0.0.1", 0))
        for name in ("https_proxy", "no_proxy", "NO_PROXY"):
            patch.delenv(name, raising=False)
        patch.setenv("HTTPS_PROXY", f"http://127.0.0.1:{refusing_socket.getsockname()[1]}")
        assert "still runs" in run_command(None, "backup", "restore", *arguments, expected_code=1)
        run_command(None, "backup", "restore", *arguments, "--seal-running")
    assert get_status_code(cluster, cluster.admin_kit) == 503


def test_restore_that_fails_leaves_the_running_servers_unsealed(cluster, tmp_path, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    add_credential(cluster.admin_kit, "auditor", "auditor")
    run_command(cluster.admin_kit, "backup", "create", saved := tmp_path / "backup")
    plan = restore.RestorePlan(Deployment(cluster.directory), seals_running=True)
    for name in ("copy_kits", "write_renumbered_backup", "link_successor"):
        with monkeypatch.context() as context:
            context.setattr(restore, name, fail_write)
            with pytest.raises(ConfigurationError, match="No space left"):
                restore.provision_restore(tmp_path / "new", open_backup(saved), plan)
        assert get_status_code(cluster, cluster.admin_kit) == 200, name
    (tmp_path / "new/credentials/other").mkdir(parents=True)
    with pytest.raises(ConfigurationError, match="credentials already exists"):
        restore.provision_restore(tmp_path / "new", open_backup(saved), plan)
    assert connect_members(cluster)[0].complete_round().version == 1


def test_restore_that_fails_after_the_seal_can_be_repeated(cluster, tmp_path, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.EIO, "Input/output error")

    run_command(cluster.admin_kit, "backup", "create", saved := tmp_path / "backup")
    plan = restore.RestorePlan(Deployment(cluster.directory), seals_running=True)
    monkeypatch.setattr(restore, "extend_record", fail_write)
    with pytest.raises(ConfigurationError, match=r"already sealed.*Run this command again"):
        restore.provision_restore(tmp_path / "new", open_backup(saved), plan)
    arguments = (cluster, saved, tmp_path / "new", "--seal-running")
    with restore_cluster(*arguments, server_count=1) as restored:
        connect_members(restored)[0].complete_round()


def test_lost_site_is_sealed_when_it_returns_even_after_a_move(tmp_path):
    with start_cluster(tmp_path / "source", server_count=3) as source, ExitStack() as stack:
        kit = source.member_kits["member-001"]
        model = RawApi(kit).fetch_model()
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        for server in source.servers:
            server.kill()
        restored = stack.enter_context(restore_elsewhere(source, tmp_path, "new"))
        finish_move(moved := prepare_move(stack, restored, tmp_path / "moved", 1))
        restored.servers[0].stop()
        for server in source.servers[1:]:
            run_command(None, "server", server.config.directory, "--confirm-disk")
            server.start()
        wait_until(lambda: "runs, and is sealed" in moved.servers[0].log_path.read_text())
        for index in (1, 2):
            member = RawApi(kit, index)
            wait_until(lambda api=member: b"sealed" in api.request("GET", "/readyz").body)
            assert member.put_update("after-restore", model).problem == (503, "unavailable")
        assert get_status_code(moved, kit) == 503  # The move keeps the suspension too.
        run_command(moved.admin_kit, "member", "confirm")
        assert get_status_code(moved, kit) == 200


def test_restore_without_the_final_access_list_fails_closed(cluster, tmp_path):
    former = add_credential(cluster.admin_kit, "former", "administrator")
    revoked, member, _ = connect_members(cluster)
    run_command(cluster.admin_kit, "cluster", "pause")
    for api in (revoked, member):
        assert api.put_update("pending", api.fetch_model()).status == 200
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    revoke_through_api(cluster, "member-001", "former")
    cluster.close()
    paths = (tmp_path / "backup", tmp_path / "new")
    with restore_cluster(cluster, *paths, restores_access=False) as restored:
        kits = (former, cluster.admin_kit, *cluster.member_kits.values())
        assert [get_status_code(restored, kit) for kit in kits] == [401, 401, 503, 503, 503]
        assert get_status_code(restored, restored.directory / "credentials" / "former") == 200
        run_command(restored.admin_kit, "cluster", "resume")
        assert "layerfair member confirm" in run_command(restored.admin_kit, "status")
        status = read_json(restored.admin_kit, "status")
        assert status["open_round"] == status["published_version"] + 1
        run_command(restored.admin_kit, "member", "revoke", "member-001")
        run_command(restored.admin_kit, "member", "confirm")
        assert [get_status_code(restored, kit) for kit in kits] == [401, 401, 401, 200, 200]
        member.put_evaluation(model := member.fetch_model(status["published_version"]))
        report = RawApi(restored.admin_kit).wait_for_report(model.version)
        assert report["update_count"] == 1


def test_list_of_a_deployment_before_an_earlier_restore_is_not_final(cluster, tmp_path):
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.servers[0].stop()
    with restore_elsewhere(cluster, tmp_path, "first") as first:
        revoke_through_api(first, "member-001")
    restart_server(cluster.servers[0])
    with restore_elsewhere(cluster, tmp_path, "second", "--seal-running") as second:
        kit = cluster.member_kits["member-001"]
        assert [get_status_code(target, kit) for target in (cluster, second)] == [503, 503]


def test_machine_with_a_revoked_certificate_is_sealed_but_supplies_no_access_list(
    cluster, tmp_path
):
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.servers[0].stop()
    with closing(restore_elsewhere(cluster, tmp_path, "first")) as first:
        restart_server(cluster.servers[0])
        revoke_through_api(cluster, "member-001")
        with restore_elsewhere(first, tmp_path, "second", "--seal-running") as second:
            assert read_json(second.admin_kit, "status")["member_count"] == 3
            wait_until(lambda: get_status_code(cluster, cluster.admin_kit) == 503)


def test_restore_is_refused_while_a_release_without_the_seal_runs(tmp_path, monkeypatch):
    environment, ports = extract_release("0.4.0", tmp_path / "release"), reserve_free_blocks(1)
    write_model(create_small_weights(), model_path := tmp_path / "initial.safetensors")
    with monkeypatch.context() as context:
        context.setenv("PYTHONPATH", environment["PYTHONPATH"])
        options = ("--model", model_path, "--members=1", *list_server_options(ports))
        run_command(None, "init", *options, "--directory", tmp_path / "old")
    with closing(LocalCluster(Deployment(tmp_path / "old"), ports.values())) as cluster:
        cluster.servers[0].start(environment)
        cluster.wait_until_ready()
        run_command(cluster.admin_kit, "backup", "create", saved := tmp_path / "new-backup")
        arguments = ("--from", cluster.directory, "--directory", tmp_path / "new", "--seal-running")
        error = run_command(None, "backup", "restore", saved, *arguments, expected_code=1)
    assert "cannot be sealed" in error
    assert not any((tmp_path / "new").iterdir())


def test_only_a_signed_order_of_a_later_restore_seals(cluster, tmp_path):
    def send_order(first_version, authority, **changes):
        order = SealOrder("other", first_version, (), (), 0)
        order = replace(order, signature=sign_message(authority, order.encode_message()), **changes)
        return admin.request("PUT", "/seal", encode_json(order))

    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    authority = load_authority(cluster.directory / "authority")
    with restore_elsewhere(cluster, tmp_path, "new", "--seal-running") as restored:
        version = (admin := RawApi(restored.admin_kit)).get_json("/v1/status")["published_version"]
        assert admin.request("PUT", "/seal", b"{}").problem == (400, "invalid_request")
        assert send_order(version + 1, create_authority(tmp_path / "other")).status == 403
        assert send_order(version + 1, authority, deployment_id="changed").status == 403
        for first_version in (version - 1, version):
            assert send_order(first_version, authority).json["access_list"] is None
        assert admin.request("GET", "/v1/status").status == 200
        assert send_order(version + 1, authority).json["is_final"]
        assert admin.request("GET", "/v1/status").status == 503


def test_rehearsal_shares_nothing_with_its_source(cluster, tmp_path):
    def read_source_files():
        return {path: path.is_file() and path.read_bytes() for path in source.directory.rglob("*")}

    auditor = add_credential(cluster.admin_kit, "auditor", "auditor")
    model = connect_members(cluster)[0].complete_round()
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.servers[0].stop()  # An outage, during which the rehearsal takes the members' address.
    source = copy_deployment(cluster, tmp_path / "source")
    files, port = read_source_files(), cluster.servers[0].config.address.base_port
    with rehearse_restore(source, tmp_path / "backup", tmp_path / "test", port) as rehearsal:
        kits = (cluster.admin_kit, auditor, *cluster.member_kits.values())
        assert {get_status_code(rehearsal, kit) for kit in kits} == {401}
        assert (rehearsal.admin_kit / "ca.pem").read_bytes() not in files.values()
        member = connect_members(rehearsal)[0]
        assert member.fetch_model().digest == model.digest
        member.wait_for_report(member.complete_round().version)
        run_command(rehearsal.admin_kit, "member", "revoke", "member-001")
    assert read_source_files() == files

    (rehearsal.directory / "authority/ca-key.pem").replace(
        source.authority_directory / "ca-key.pem"
    )
    arguments = (tmp_path / "backup", "--from", source.directory, "--directory", tmp_path / "other")
    arguments += ("--server", f"127.0.0.1:{port}")
    assert "not the key" in run_command(None, "backup", "rehearse", *arguments, expected_code=1)


def test_activation_of_a_restore_is_refused_once_the_old_deployment_runs_again(cluster, tmp_path):
    """Up to 0.4, this was a rehearsal that had been prepared during an outage."""
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.servers[0].stop()
    with closing(restore_elsewhere(cluster, tmp_path, "new")) as restored:
        restart_server(cluster.servers[0])
        restored.servers[0].start()
        arguments = ("cluster", "activate", "--directory", restored.directory)
        error = run_command(None, *arguments, expected_code=1)
        assert f"{cluster.servers[0].url} still runs" in error
        with pytest.raises(ConfigurationError, match="still runs"):
            restored.wait_until_ready()
        cluster.servers[0].pause()
        try:
            assert "still runs" in run_command(None, *arguments, expected_code=1)
        finally:
            cluster.servers[0].resume()
        assert not has_metadata(restored.servers[0].config)
        assert connect_members(cluster)[0].complete_round().version == 1
        run_command(None, *arguments, "--seal-running")
        wait_until(lambda: get_status_code(cluster, cluster.admin_kit) == 503)
        run_command(None, *arguments)


def test_backup_of_a_sealed_site_replaces_the_restore_that_sealed_it(cluster, tmp_path):
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    model = (member := connect_members(cluster)[0]).complete_round()
    with restore_elsewhere(cluster, tmp_path, "first", "--seal-running") as first:
        first_version = connect_members(first)[0].complete_round().version
        run_command(None, "backup", "create", tmp_path / "final", "--sealed", cluster.directory)
        with rehearse_restore(cluster, tmp_path / "final", tmp_path / "test") as rehearsal:
            connect_members(rehearsal)[0].complete_round()
        second = restore_cluster(cluster, tmp_path / "final", tmp_path / "second", "--seal-running")
        cluster.servers[0].stop()
        with second:  # At the address to which `first` sends its order.
            restored_model = member.fetch_model()
            assert restored_model.digest == model.digest
            assert member.complete_round().version > restored_model.version > first_version
            assert get_status_code(first, first.admin_kit) == 503


def test_suspension_in_a_backup_reaches_no_rehearsal_or_final_restore(cluster, tmp_path):
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.servers[0].stop()
    with restore_elsewhere(cluster, tmp_path, "first") as first:
        run_command(first.admin_kit, "backup", "create", saved := tmp_path / "suspended")
        run_command(first.admin_kit, "member", "confirm")
        with rehearse_restore(first, saved, tmp_path / "test") as rehearsal:
            assert get_status_code(rehearsal, rehearsal.member_kits["member-001"]) == 200
        arguments = (first, saved, tmp_path / "second", "--seal-running")
        with restore_cluster(*arguments, server_count=1, restores_access=False) as second:
            assert get_status_code(second, second.member_kits["member-001"]) == 200
