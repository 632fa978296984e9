"""Revocations and version numbers only grow, through any chain of commands, moves and restores."""

import json
import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack, closing
from dataclasses import replace
from types import SimpleNamespace

import pytest
from support.backups import restore_cluster
from support.cluster import edit_file, start_cluster
from support.commands import add_credential, run_command
from support.known_issues import check_promise, mark_known_issue
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi
from support.released import extract_release

from layerfair.admin import access, backup, kits, restore
from layerfair.admin.kit_record import list_linked_kits, repair_links
from layerfair.admin.kits import fetch_member_list
from layerfair.admin.session import AdminSession
from layerfair.admin.settings import patch_settings
from layerfair.backup.manifest import open_backup
from layerfair.cli.backup import restore_backup
from layerfair.client import Transport
from layerfair.client.state import StateFile, get_state_directory, get_user_state_directory
from layerfair.cluster.provisioning import Deployment
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.protocol.kit import hash_credential, load_kit
from layerfair.tls.certificates import create_authority, read_serial


@pytest.fixture
def cluster(tmp_path):
    """Its rounds are so long that the time that a test takes adds few version numbers."""
    with start_cluster(tmp_path / "cluster", round_seconds=10**5) as cluster:
        yield cluster


def take_backup(cluster, directory):
    run_command(cluster.admin_kit, "backup", "create", directory)
    return open_backup(directory)


def provision(saved, source_directory, directory, last_version=None):
    plan = restore.RestorePlan(Deployment(source_directory), last_version=last_version)
    return restore.provision_restore(directory, saved, plan)


def list_holders(result):
    access_list = result.access.access_list
    member_ids = [member.member_id for member in access_list.members if not member.revoked_at]
    return sorted(member_ids + [credential.name for credential in access_list.credentials])


def test_interrupted_revocations_survive_a_restore(cluster, admin, tmp_path):
    class InterruptedSession(AdminSession):
        def apply(self, *arguments):
            super().apply(*arguments)
            raise UnavailableError("the response is lost")

    revoked = [RawApi(add_credential(cluster.admin_kit, "former", "administrator"))]
    revoked.append(RawApi(cluster.member_kits["member-001"]))
    take_backup(cluster, tmp_path / "backup")
    session = InterruptedSession(admin)
    with pytest.raises(UnavailableError):
        access.revoke_named_credential(session, "former")
    with pytest.raises(UnavailableError):
        access.revoke_member(session, fetch_member_list(session)["member-001"])
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored"):
        assert [api.request("GET", "/v1/status").status for api in revoked] == [401, 401]
        assert RawApi(cluster.member_kits["member-002"]).get_json("/v1/status")["member_count"] == 2


def test_interrupted_rotations_survive_a_restore(cluster, admin, tmp_path):
    class InterruptedSession(AdminSession):
        def apply(self, *arguments):
            super().apply(*arguments)
            raise UnavailableError("the response is lost")

    rotated = [RawApi(cluster.admin_kit), RawApi(cluster.member_kits["member-001"])]
    auditor_kit = add_credential(cluster.admin_kit, "auditor", "auditor")
    take_backup(cluster, tmp_path / "backup")
    run_command(auditor_kit, "member", "rotate", "member-002", expected_code=1)
    run_command(auditor_kit, "cluster", "rotate-admin", expected_code=1)
    session = InterruptedSession(admin)
    with pytest.raises(UnavailableError):
        kits.KitIssuer(session, cluster.directory / "members").rotate_credential("member-001")
    with pytest.raises(UnavailableError):
        kits.rotate_administrator_credential(session)
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        assert [api.request("GET", "/v1/status").status for api in rotated] == [401, 401]
        run_command(restored.admin_kit, "member", "add", "member-001")
        assert RawApi(auditor_kit).get_json("/v1/status")["member_count"] == 3


def test_refused_revocations_are_not_recorded(cluster, tmp_path):
    auditor_kit = add_credential(cluster.admin_kit, "auditor", "auditor")
    saved = take_backup(cluster, tmp_path / "backup")
    run_command(cluster.admin_kit, "credential", "revoke", "admin", expected_code=1)
    run_command(auditor_kit, "credential", "revoke", "admin", expected_code=1)
    run_command(auditor_kit, "member", "revoke", "member-001", expected_code=1)
    result = provision(saved, cluster.directory, tmp_path / "restored")
    assert list_holders(result) == ["admin", "auditor", *cluster.member_kits]


def test_old_kit_records_its_changes_in_the_moved_directory(cluster, tmp_path):
    with ExitStack() as stack:
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        cluster.wait_until_ready()
        saved = take_backup(moved, tmp_path / "backup")
        run_command(cluster.admin_kit, "member", "revoke", "member-001")
        run_command(cluster.admin_kit, "member", "add", "later")
    cluster.close()
    shutil.rmtree(cluster.directory)
    result = provision(saved, moved.directory, tmp_path / "restored")
    assert list_holders(result) == ["admin", "later", "member-002", "member-003"]


def test_revocations_with_any_linked_kit_survive_a_restore_from_any_directory(cluster, tmp_path):
    named_kit = add_credential(cluster.admin_kit, "alice", "administrator")
    saved = take_backup(cluster, tmp_path / "backup")
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        run_command(cluster.admin_kit, "member", "revoke", "member-001")
        run_command(named_kit, "member", "revoke", "member-002")
        run_command(restored.admin_kit, "member", "revoke", "member-003")
        run_command(restored.admin_kit, "cluster", "rotate-admin")
    result = provision(saved, restored.directory, tmp_path / "from-restored")
    assert list_holders(result) == ["admin", "alice"]
    result = provision(saved, cluster.directory, tmp_path / "from-original")
    assert list_holders(result) == ["alice", result.access.new_credential_name]


def test_revocation_with_a_copied_kit_survives_a_restore(cluster, tmp_path):
    copied_kit = shutil.copytree(cluster.admin_kit, tmp_path / "home" / "kit")
    saved = take_backup(cluster, tmp_path / "backup")
    run_command(copied_kit, "member", "revoke", "member-001")
    shutil.rmtree(copied_kit)
    result = provision(saved, cluster.directory, tmp_path / "restored")
    assert list_holders(result) == ["admin", "member-002", "member-003"]


def test_enrollment_and_rotation_with_a_copied_kit_survive_a_restore(cluster, tmp_path):
    copied_kit = shutil.copytree(cluster.admin_kit, tmp_path / "home" / "kit")
    saved = take_backup(cluster, tmp_path / "backup")
    run_command(copied_kit, "member", "add", "new")
    run_command(copied_kit, "member", "rotate", "member-001")
    result = provision(saved, cluster.directory, tmp_path / "restored")
    assert list_holders(result) == ["admin", "member-001", "member-002", "member-003", "new"]


def test_revocation_with_a_read_only_kit_survives_a_restore(cluster, admin, tmp_path, monkeypatch):
    saved, session = take_backup(cluster, tmp_path / "backup"), AdminSession(admin)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    contents = {path: path.read_bytes() for path in cluster.admin_kit.glob("*.json")}
    with monkeypatch.context() as context:  # Permission bits do not bind root.
        context.setattr(os, "access", lambda path, _: path != cluster.admin_kit)
        access.revoke_member(session, fetch_member_list(session)["member-001"])
        access.save_access_list(session)
    assert {path: path.read_bytes() for path in cluster.admin_kit.glob("*.json")} == contents
    result = provision(saved, cluster.directory, tmp_path / "restored")
    assert list_holders(result) == ["admin", "member-002", "member-003"]


def test_damaged_record_does_not_prevent_a_revocation(cluster):
    (cluster.admin_kit / "record.json").write_text("{")
    error = run_command(cluster.admin_kit, "member", "revoke", "member-001", expected_code=1)
    assert "is revoked, but that cannot be recorded" in error
    assert RawApi(cluster.member_kits["member-001"]).request("GET", "/v1/status").status == 401


def test_each_restore_continues_above_all_earlier_ones(cluster, tmp_path):
    newer = take_backup(cluster, tmp_path / "backup")
    older = replace(newer, manifest=replace(newer.manifest, created_at=time.time() - 10**8))
    versions = [provision(older, cluster.directory, tmp_path / "0").first_version]
    assert versions[0] > 2000
    for index, (source_directory, last_version) in enumerate(
        [(tmp_path / "0", None), (cluster.directory, None), (tmp_path / "1", 5)], start=1
    ):
        result = provision(newer, source_directory, tmp_path / str(index), last_version)
        assert result.first_version >= versions[-1] + 100
        versions.append(result.first_version)


def test_restore_continues_above_one_that_left_no_record(cluster, tmp_path):
    saved = take_backup(cluster, tmp_path / "backup")
    first = provision(saved, cluster.directory, tmp_path / "first", last_version=5000)
    (first.deployment.admin_kit / "record.json").unlink(missing_ok=True)
    second = provision(saved, first.deployment.directory, tmp_path / "second")
    assert second.first_version >= first.first_version + 100


def test_restore_allows_for_rounds_that_were_shortened_after_the_backup(
    cluster, tmp_path, monkeypatch
):
    saved = take_backup(cluster, tmp_path / "backup")
    run_command(cluster.admin_kit, "cluster", "set", "round_seconds=1")
    monkeypatch.setattr(restore, "time", SimpleNamespace(time=lambda: time.time() + 1000))
    assert provision(saved, cluster.directory, tmp_path / "restored").first_version > 2100


def test_restore_allows_for_any_rounds_that_a_kit_on_another_machine_can_set(
    cluster, admin, tmp_path, monkeypatch
):
    local_kit = add_credential(cluster.admin_kit, "oncall", "administrator")
    remote_kit = shutil.copytree(local_kit, tmp_path / "remote" / "home" / "oncall")
    saved = take_backup(cluster, tmp_path / "backup")
    with monkeypatch.context() as context:
        context.setenv("XDG_STATE_HOME", str(tmp_path / "remote" / "state"))
        run_command(remote_kit, "cluster", "set", "round_seconds=30")
        error = run_command(remote_kit, "cluster", "set", "round_seconds=29", expected_code=1)
    assert "linked to no deployment directory" in error
    assert admin.get_status()["settings"]["round_seconds"] == 30
    monkeypatch.setattr(restore, "time", SimpleNamespace(time=lambda: time.time() + 30 * 1000))
    assert provision(saved, cluster.directory, tmp_path / "restored").first_version > 1100
    run_command(local_kit, "cluster", "set", "round_seconds=1")
    run_command(remote_kit, "cluster", "set", "round_seconds=2")


def test_restore_allows_for_shortened_rounds_if_the_reply_was_lost(
    cluster, admin, tmp_path, monkeypatch
):
    class InterruptedSession(AdminSession):
        def apply(self, *arguments):
            super().apply(*arguments)
            raise UnavailableError("the reply was lost")

    saved = take_backup(cluster, tmp_path / "backup")
    with pytest.raises(UnavailableError, match="the reply was lost"):
        patch_settings(InterruptedSession(admin), {"round_seconds": 1})
    monkeypatch.setattr(restore, "time", SimpleNamespace(time=lambda: time.time() + 1000))
    assert provision(saved, cluster.directory, tmp_path / "restored").first_version > 2100


def test_restore_allows_for_a_server_clock_that_was_ahead(cluster, admin, tmp_path, monkeypatch):
    offset = -(10**8)  # Of the operator's clock.
    clock = SimpleNamespace(time=lambda: time.time() + offset, sleep=time.sleep)
    for module in (backup, restore):
        monkeypatch.setattr(module, "time", clock)
    backup.create_backup(AdminSession(admin), tmp_path / "backup", lambda *_: None)
    saved = open_backup(tmp_path / "backup")
    offset -= 10**4
    with pytest.raises(ConfigurationError, match=r"in the future.*--last-version"):
        provision(saved, cluster.directory, tmp_path / "refused")
    assert not (tmp_path / "refused").exists()
    offset += 10**4 + 500 * 10**5
    assert provision(saved, cluster.directory, tmp_path / "restored").first_version > 1100


def test_earlier_release_reads_the_access_list(cluster, tmp_path):
    add_credential(cluster.admin_kit, "prometheus", "metrics")
    script = """
import pathlib, sys
from layerfair._support.serialization import decode_json
from layerfair.admin.restore import _MemberList
content = pathlib.Path(sys.argv[1]).read_bytes()
print(len(decode_json(_MemberList, content, is_partial=True).members))
"""
    environment = os.environ | extract_release("0.2.0", tmp_path / "release")
    command = [sys.executable, "-c", script, cluster.admin_kit / "roster.json"]
    assert subprocess.check_output(command, env=environment) == b"3\n"


def test_restore_revokes_the_certificates_of_an_abandoned_move_and_a_rehearsal(cluster, tmp_path):
    with ExitStack() as stack:
        unused_configs = [prepare_move(stack, cluster, tmp_path / "moved", 1).servers[0].config]
    run_command(cluster.admin_kit, "move", "abandon")
    saved = take_backup(cluster, tmp_path / "backup")
    rehearsal = provision(saved, cluster.directory, tmp_path / "rehearsal").deployment
    unused_configs += rehearsal.load_server_configs()
    serials = {f"{read_serial(config.identity_path):x}" for config in unused_configs}
    for name in ("moved", "rehearsal"):
        shutil.rmtree(tmp_path / name)
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        assert serials < set(RawApi(restored.admin_kit).get_json("/v1/status")["revoked_serials"])


@pytest.mark.parametrize("history", ["abandoned", "abandoned_without_record", "finished"])
def test_rehearsal_is_refused_at_an_address_that_members_may_have(cluster, tmp_path, history):
    take_backup(cluster, backup_directory := tmp_path / "before-move")
    with ExitStack() as stack:
        moved = prepare_move(stack, cluster, tmp_path / "moved", 1)
        if history == "finished":
            finish_move(moved)
            production, former = moved, cluster
        else:
            run_command(cluster.admin_kit, "move", "abandon")
            production, former = cluster, moved
        address = former.servers[0].config.address
        former.servers[0].stop()
        shutil.rmtree(former.admin_kit)
        if history != "abandoned":
            take_backup(production, backup_directory := tmp_path / "after-move")
        if history == "abandoned_without_record":
            (production.admin_kit / "record.json").unlink()
        arguments = ("backup", "restore", backup_directory, "--from", production.directory)
        arguments += ("--directory", tmp_path / "new")
        arguments += ("--server", f"{address.host}:{address.base_port}")
        assert address.url in run_command(None, *arguments, expected_code=1)
        assert not (tmp_path / "new").exists()
        production.servers[0].stop()
        run_command(None, *arguments)


def test_rehearsal_from_the_directory_before_a_move_is_refused_at_its_address(cluster, tmp_path):
    saved = take_backup(cluster, tmp_path / "backup")
    with ExitStack() as stack:
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        moved.wait_until_ready()
        cluster.close()
        with pytest.raises(ConfigurationError, match=f"{moved.servers[0].url} still runs"):
            provision(saved, cluster.directory, tmp_path / "new")
    provision(saved, cluster.directory, tmp_path / "new")


def test_rehearsal_can_be_repeated_at_the_same_address(cluster, tmp_path):
    take_backup(cluster, tmp_path / "backup")
    arguments = ("backup", "restore", tmp_path / "backup", "--from", cluster.directory)
    for name in ("first", "second"):
        run_command(None, *arguments, "--directory", tmp_path / name, "--server", "spare.example")


def test_kits_keep_a_reverse_proxy_through_rotation_and_restore(cluster, tmp_path):
    proxy_url, (proxied, mixed, direct) = "https://proxy.example/1", cluster.member_kits.values()
    certificates = (proxied / "ca.pem").read_bytes()
    certificates += create_authority(tmp_path / "proxy").certificate_pem
    (proxied / "ca.pem").write_bytes(certificates)
    settings = json.loads((proxied / "kit.json").read_text())
    settings |= {"server_urls": [proxy_url], "trust_system_certificates": True}
    (proxied / "kit.json").write_text(json.dumps(settings))
    run_command(cluster.admin_kit, "member", "rotate", "member-001")
    take_backup(cluster, tmp_path / "backup")
    arguments = (cluster, tmp_path / "backup", tmp_path / "restored")
    with (
        edit_file(mixed / "kit.json", lambda settings: settings["server_urls"].append(proxy_url)),
        closing(restore_cluster(*arguments, server_count=1)) as restored,
    ):
        proxied, mixed, direct = map(load_kit, restored.member_kits.values())
    assert (proxied.server_urls, proxied.trust_system_certificates) == ((proxy_url,), True)
    assert proxied.ca_path.read_bytes() == certificates
    assert mixed.server_urls == (restored.servers[0].url, proxy_url)
    assert direct.server_urls == (restored.servers[0].url,)


def test_earlier_release_reads_a_backup_of_its_servers(cluster, admin, tmp_path):
    class EarlierSource(backup.SnapshotSource):
        def take_snapshot(self):
            return replace(super().take_snapshot(), format_version=2, servers=())

    with pytest.MonkeyPatch.context() as context:
        context.setattr(backup, "SnapshotSource", EarlierSource)
        backup.create_backup(AdminSession(admin), tmp_path / "backup", lambda *_: None)
    environment = os.environ | extract_release("0.2.0", tmp_path / "release")
    command = [sys.executable, "-m", "layerfair.cli", "backup", "verify", tmp_path / "backup"]
    assert b"intact" in subprocess.check_output(command, env=environment)


@pytest.mark.parametrize("backup_index", [0, 1, 2])
def test_administrator_rotation_with_a_copied_kit_survives_a_restore(
    cluster, tmp_path, backup_index
):
    backups = [take_backup(cluster, tmp_path / "0")]
    run_command(cluster.admin_kit, "cluster", "rotate-admin")
    backups.append(take_backup(cluster, tmp_path / "1"))
    copied_kit = shutil.copytree(cluster.admin_kit, tmp_path / "home" / "kit")
    run_command(copied_kit, "cluster", "rotate-admin")
    if backup_index == 2:
        run_command(copied_kit, "backup", "create", tmp_path / "2")
        backups.append(open_backup(tmp_path / "2"))
    result = provision(backups[backup_index], cluster.directory, tmp_path / "restored")
    directories = (copied_kit, result.deployment.admin_kit)
    assert {item.credential_hash for item in result.access.access_list.credentials} == {
        hash_credential(load_kit(kit).credential) for kit in directories
    }


def list_restore_arguments(cluster, tmp_path, name, host, base_port):
    arguments = ("backup", "restore", tmp_path / "backup", "--from", cluster.directory)
    return (*arguments, "--directory", tmp_path / name, "--server", f"{host}:{base_port}")


@pytest.mark.parametrize("variant", ["loopback_alias", "paused_server"])
def test_rehearsal_check_finds_an_alias_and_a_paused_server(cluster, tmp_path, variant):
    take_backup(cluster, tmp_path / "backup")
    with ExitStack() as stack:
        address = prepare_move(stack, cluster, tmp_path / "moved", 1).servers[0].config.address
        run_command(cluster.admin_kit, "move", "abandon")
        if variant == "paused_server":
            cluster.servers[0].pause()
            stack.callback(cluster.servers[0].resume)
        host = "localhost" if variant == "loopback_alias" else address.host
        arguments = list_restore_arguments(cluster, tmp_path, "new", host, address.base_port)
        assert address.url in run_command(None, *arguments, expected_code=1)


def test_rehearsal_is_refused_at_the_address_of_an_earlier_restore(cluster, tmp_path):
    take_backup(cluster, saved := tmp_path / "backup")
    cluster.servers[0].stop()
    with restore_cluster(cluster, saved, tmp_path / "first", server_count=1) as first:
        address = first.servers[0].config.address
    shutil.rmtree(first.directory)
    with restore_cluster(cluster, saved, tmp_path / "second", server_count=1) as second:
        arguments = list_restore_arguments(second, tmp_path, "new", address.host, address.base_port)
        assert address.url in run_command(None, *arguments, expected_code=1)


def test_restore_reads_unrecorded_revocations_from_running_servers(cluster, tmp_path):
    revoked_kits = [add_credential(cluster.admin_kit, "former", "auditor")]
    revoked_kits.append(cluster.member_kits["member-001"])
    take_backup(cluster, saved := tmp_path / "backup")
    api, body = RawApi(cluster.admin_kit), json.dumps({"member_id": "member-001"}).encode()
    assert api.request("POST", "/v1/admin/members/revoke", body).status < 300
    assert api.request("DELETE", "/v1/admin/credentials/former").status < 300
    with restore_cluster(cluster, saved, tmp_path / "new", server_count=1) as restored:
        api, statuses = RawApi(restored.admin_kit), []
        for directory in (*revoked_kits, cluster.member_kits["member-002"]):
            api.kit = load_kit(directory)
            statuses.append(api.request("GET", "/v1/status").status)
    assert statuses == [401, 401, 200]


def test_restore_does_not_revive_the_kit_that_running_servers_refuse(cluster, tmp_path):
    api = RawApi(add_credential(cluster.admin_kit, "alice", "administrator"))
    take_backup(cluster, saved := tmp_path / "backup")
    assert api.request("DELETE", "/v1/admin/credentials/admin").status < 300
    with restore_cluster(cluster, saved, tmp_path / "new", server_count=1) as restored:
        api = RawApi(restored.admin_kit)
        assert api.request("GET", "/v1/status").status == 200
        api.kit = load_kit(cluster.admin_kit)
        assert api.request("GET", "/v1/status").status == 401


def test_rehearsal_is_refused_at_the_old_address_after_the_moved_directory_is_renamed(
    cluster, tmp_path
):
    saved = take_backup(cluster, tmp_path / "backup")
    with ExitStack() as stack:
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        moved.wait_until_ready()
        cluster.close()
        moved.admin_kit.rename(tmp_path / "renamed")
        with pytest.raises(ConfigurationError, match=f"{moved.servers[0].url} still runs"):
            provision(saved, cluster.directory, tmp_path / "new")


def test_rehearsal_revokes_no_server_for_kits_that_share_its_state(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    directory = get_state_directory(load_kit(cluster.admin_kit), get_user_state_directory())
    with StateFile(directory).edit(120) as state:  # As a read-only kit leaves it after a move.
        state["revoked_serials"] = ["1"]
    take_backup(cluster, saved := tmp_path / "backup")
    with restore_cluster(cluster, saved, tmp_path / "rehearsal", server_count=1) as rehearsal:
        run_command(rehearsal.admin_kit, "cluster", "wait")
        with Transport(rehearsal.admin_kit) as transport:
            serial = read_serial(cluster.servers[0].config.identity_path)
            assert transport.pool.revoked_serials == {"1", f"{serial:x}"}
    run_command(cluster.admin_kit, "member", "revoke", "member-001")


def test_restore_from_a_read_only_kit_uses_the_list_of_running_servers(
    cluster, tmp_path, monkeypatch
):
    add_credential(cluster.admin_kit, "former", "administrator")
    take_backup(cluster, tmp_path / "backup")
    assert RawApi(cluster.admin_kit).request("DELETE", "/v1/admin/credentials/former").status < 300
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with monkeypatch.context() as context:  # Permission bits do not bind root.
        context.setattr(os, "access", lambda path, _: path != cluster.admin_kit)
        restore_backup(tmp_path / "backup", tmp_path / "new", cluster.directory)
    access_list = json.loads((tmp_path / "new" / "admin" / "roster.json").read_text())
    assert [credential["name"] for credential in access_list["credentials"]] == ["admin"]


def test_revocation_in_a_relocated_directory_reaches_its_predecessor(cluster, tmp_path):
    saved = take_backup(cluster, tmp_path / "backup")
    with ExitStack() as stack:
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        (directory := tmp_path / "other" / "production").joinpath("servers").mkdir(parents=True)
        run_command(moved.admin_kit.rename(directory / "admin"), "member", "revoke", "member-001")
    cluster.close()
    assert "member-001" not in list_holders(provision(saved, cluster.directory, tmp_path / "new"))


@pytest.mark.parametrize("name", ["admin", "alice"])
def test_restore_from_the_directory_before_a_move_uses_the_running_list(cluster, tmp_path, name):
    add_credential(cluster.admin_kit, "alice", "administrator")
    run_command(cluster.admin_kit, "cluster", "rotate-admin")
    take_backup(cluster, saved := tmp_path / "backup")
    with ExitStack() as stack:
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        cluster.close()
        directories = {"admin": moved.admin_kit, "alice": moved.directory / "credentials" / "alice"}
        revoked_kit, api = load_kit(directories.pop(name)), RawApi(*directories.values())
        assert api.request("DELETE", f"/v1/admin/credentials/{name}").status < 300
        with restore_cluster(cluster, saved, tmp_path / "new", server_count=1) as restored:
            api = RawApi(restored.admin_kit)
            api.kit = revoked_kit
            assert api.request("GET", "/v1/status").status == 401


def test_last_version_whose_release_numbers_overflow_is_refused(cluster, tmp_path):
    take_backup(cluster, tmp_path / "backup")
    arguments = ("backup", "restore", tmp_path / "backup", "--from", cluster.directory)
    arguments += ("--directory", tmp_path / "new", "--last-version", 10**11)
    run_command(None, *arguments, expected_code=2)


def test_restore_ignores_the_access_list_of_a_moved_rehearsal(cluster, tmp_path):
    take_backup(cluster, saved := tmp_path / "backup")
    with ExitStack() as stack:
        rehearsal = restore_cluster(cluster, saved, tmp_path / "drill", server_count=1)
        finish_move(prepare_move(stack, stack.enter_context(rehearsal), tmp_path / "moved", 1))
        rehearsal.close()
        run_command(cluster.admin_kit, "member", "add", "later")
        cluster.close()
        restore_backup(saved, tmp_path / "new", cluster.directory, ["127.0.0.2"])
    assert '"later"' in (tmp_path / "new" / "admin" / "roster.json").read_text()


def test_running_rehearsal_does_not_hide_the_access_list_of_a_move(cluster, tmp_path):
    add_credential(cluster.admin_kit, "former", "administrator")
    take_backup(cluster, saved := tmp_path / "backup")
    with restore_cluster(cluster, saved, tmp_path / "drill", server_count=1), ExitStack() as stack:
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        cluster.close()
        api = RawApi(moved.admin_kit)
        assert api.request("DELETE", "/v1/admin/credentials/former").status < 300
        restore_backup(saved, tmp_path / "new", cluster.directory, ["127.0.0.2"])
    assert '"former"' not in (tmp_path / "new" / "admin" / "roster.json").read_text()


@pytest.mark.parametrize("reused_path", ["predecessor", "successor"])
def test_reused_path_does_not_make_production_succeed_a_rehearsal(cluster, tmp_path, reused_path):
    saved, reused = take_backup(cluster, tmp_path / "backup"), tmp_path / "reused"
    if reused_path == "predecessor":
        provision(saved, cluster.directory, reused)
        provision(saved, reused, tmp_path / "production")
        shutil.rmtree(reused)
        provision(saved, tmp_path / "production", rehearsal := reused)
        repair_links(load_kit((tmp_path / "production").rename(tmp_path / "renamed") / "admin"))
    else:
        provision(saved, cluster.directory, rehearsal := tmp_path / "rehearsal")
        provision(saved, rehearsal, reused)
        shutil.rmtree(reused)
        provision(saved, cluster.directory, reused)
    kit = load_kit(rehearsal / "admin")
    assert list_linked_kits(kit, includes_predecessors=False) == [kit]  # These get its access list.


@mark_known_issue("a deleted predecessor cannot be told from a renamed one")
def test_reused_path_links_no_rehearsal_after_the_source_is_deleted(cluster, tmp_path):
    saved, reused = take_backup(cluster, tmp_path / "backup"), tmp_path / "reused"
    provision(saved, cluster.directory, source := tmp_path / "source")
    provision(saved, source, rehearsal := tmp_path / "rehearsal")
    provision(saved, rehearsal, reused)
    shutil.rmtree(reused)
    provision(saved, source, reused)
    shutil.rmtree(source)
    kit = load_kit(rehearsal / "admin")
    check_promise(
        list_linked_kits(kit, includes_predecessors=False) == [kit],
        "the running deployment's kit gets the rehearsal's access list",
    )
