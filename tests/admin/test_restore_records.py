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
from support.backups import rehearse_restore, restore_cluster
from support.cluster import edit_file, start_cluster
from support.commands import add_credential, run_command
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi
from support.released import extract_release

from layerfair.admin import access, backup, kits, restore
from layerfair.admin.kit_record import list_linked_kits, repair_links
from layerfair.admin.kits import fetch_member_list
from layerfair.admin.session import AdminSession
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
    """Restore as if no old server could be reached."""
    plan = restore.RestorePlan(Deployment(source_directory), last_version=last_version)
    with pytest.MonkeyPatch.context() as context:
        context.setattr(restore, "check_no_server_ready", lambda *_: None)
        return restore.provision_restore(directory, saved, plan)


def supersede_cluster(*arguments):
    return restore_cluster(*arguments, "--seal-running", server_count=1, restores_access=False)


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
    with restore_cluster(
        cluster, tmp_path / "backup", tmp_path / "restored", restores_access=False
    ) as restored:
        assert [api.request("GET", "/v1/status").status for api in rotated] == [401, 401]
        run_command(restored.admin_kit, "member", "add", "member-001")
        auditor_kit = restored.directory / "credentials" / "auditor"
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
    restored = restore_cluster(cluster, saved.directory, tmp_path / "restored", "--seal-running")
    cluster.servers[0].stop()
    with restored:
        run_command(cluster.admin_kit, "member", "revoke", "member-001")
        run_command(named_kit, "member", "revoke", "member-002")
        run_command(restored.admin_kit, "member", "revoke", "member-003")
        run_command(restored.admin_kit, "cluster", "rotate-admin")
    result = provision(saved, restored.directory, tmp_path / "from-restored")
    assert list_holders(result) == ["admin", "alice"]
    result = provision(saved, cluster.directory, tmp_path / "from-original")
    assert list_holders(result) == ["admin", "alice"]
    rotated_hash = hash_credential(load_kit(cluster.admin_kit).credential)
    assert rotated_hash in result.access.access_list.retired_hashes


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
    saved = take_backup(cluster, tmp_path / "backup")
    mark = {"version": 10**10, "time": time.time(), "round_seconds": 600}  # As 0.4 wrote it.
    (cluster.admin_kit / "record.json").write_text(json.dumps({"version_marks": [mark]}))
    versions = [mark["version"]]
    for index, source_directory in enumerate([cluster.directory, tmp_path / "0"] * 2):
        with pytest.raises(ConfigurationError, match=f"version {versions[-1]} is dated"):
            provision(saved, source_directory, tmp_path / str(index))
        result = provision(saved, source_directory, tmp_path / str(index), last_version=5)
        assert result.first_version >= versions[-1] + 100
        versions.append(result.first_version)


def test_restore_allows_for_a_server_clock_that_was_ahead(cluster, admin, tmp_path, monkeypatch):
    offset = -(10**5)  # Of the operator's clock.
    clock = SimpleNamespace(time=lambda: time.time() + offset, sleep=time.sleep)
    for module in (backup, restore):
        monkeypatch.setattr(module, "time", clock)
    backup.create_backup(AdminSession(admin), tmp_path / "backup", lambda *_: None)
    saved = open_backup(tmp_path / "backup")
    offset -= 10**4
    with pytest.raises(ConfigurationError, match=r"in the future.*--last-version"):
        provision(saved, cluster.directory, tmp_path / "refused")
    assert not (tmp_path / "refused").exists()
    offset += 10**4
    assert provision(saved, cluster.directory, tmp_path / "restored").first_version > 10**7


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


def test_restore_revokes_the_certificates_of_an_abandoned_move_and_restore(cluster, tmp_path):
    with ExitStack() as stack:
        unused_configs = [prepare_move(stack, cluster, tmp_path / "moved", 1).servers[0].config]
    run_command(cluster.admin_kit, "move", "abandon")
    saved = take_backup(cluster, tmp_path / "backup")
    unused = provision(saved, cluster.directory, tmp_path / "unused").deployment
    unused_configs += unused.load_server_configs()
    serials = {f"{read_serial(config.identity_path):x}" for config in unused_configs}
    for name in ("moved", "unused"):
        shutil.rmtree(tmp_path / name)
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        assert serials < set(RawApi(restored.admin_kit).get_json("/v1/status")["revoked_serials"])


def test_restore_from_the_directory_before_a_move_finds_the_running_servers(cluster, tmp_path):
    saved = take_backup(cluster, tmp_path / "backup")
    with ExitStack() as stack:
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        moved.wait_until_ready()
        cluster.close()
        with pytest.raises(ConfigurationError, match=f"{moved.servers[0].url} still runs"):
            restore_backup(saved.directory, tmp_path / "new", cluster.directory)
    provision(saved, cluster.directory, tmp_path / "new")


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
    arguments = (cluster, tmp_path / "backup", tmp_path / "restored", "--seal-running")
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
    plan = restore.RestorePlan(Deployment(cluster.directory), seals_running=True)
    result = restore.provision_restore(tmp_path / "restored", backups[backup_index], plan)
    directories = (copied_kit, result.deployment.admin_kit)
    assert {item.credential_hash for item in result.access.access_list.credentials} == {
        hash_credential(load_kit(kit).credential) for kit in directories
    }


def test_restore_does_not_revive_the_kit_that_running_servers_refuse(cluster, tmp_path):
    api = RawApi(add_credential(cluster.admin_kit, "alice", "administrator"))
    take_backup(cluster, saved := tmp_path / "backup")
    assert api.request("DELETE", "/v1/admin/credentials/admin").status < 300
    with supersede_cluster(cluster, saved, tmp_path / "new") as restored:
        api = RawApi(restored.admin_kit)
        assert api.request("GET", "/v1/status").status == 200
        api.kit = load_kit(cluster.admin_kit)
        assert api.request("GET", "/v1/status").status == 401


def test_restore_finds_the_running_servers_of_a_renamed_directory(cluster, tmp_path):
    saved = take_backup(cluster, tmp_path / "backup")
    with ExitStack() as stack:
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        moved.wait_until_ready()
        cluster.close()
        moved.admin_kit.rename(tmp_path / "renamed")
        with pytest.raises(ConfigurationError, match=f"{moved.servers[0].url} still runs"):
            restore_backup(saved.directory, tmp_path / "new", cluster.directory)


def test_rehearsal_revokes_no_server_for_kits_that_share_its_state(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    directory = get_state_directory(load_kit(cluster.admin_kit), get_user_state_directory())
    with StateFile(directory).edit(120) as state:  # As a read-only kit leaves it after a move.
        state["revoked_serials"] = ["1"]
    take_backup(cluster, saved := tmp_path / "backup")
    with rehearse_restore(cluster, saved, tmp_path / "rehearsal") as rehearsal:
        run_command(rehearsal.admin_kit, "cluster", "wait")
        with Transport(rehearsal.admin_kit) as transport:
            assert not transport.pool.revoked_serials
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
        restore_backup(tmp_path / "backup", tmp_path / "new", cluster.directory, seals_running=True)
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
        with supersede_cluster(cluster, saved, tmp_path / "new") as restored:
            api = RawApi(restored.admin_kit)
            api.kit = revoked_kit
            assert api.request("GET", "/v1/status").status == 401


def test_restore_ignores_the_access_list_of_a_moved_rehearsal(cluster, tmp_path):
    take_backup(cluster, saved := tmp_path / "backup")
    with ExitStack() as stack:
        rehearsal = rehearse_restore(cluster, saved, tmp_path / "drill")
        finish_move(prepare_move(stack, stack.enter_context(rehearsal), tmp_path / "moved", 1))
        rehearsal.close()
        run_command(cluster.admin_kit, "member", "add", "later")
        cluster.close()
        restore_backup(saved, tmp_path / "new", cluster.directory)
    assert '"later"' in (tmp_path / "new" / "admin" / "roster.json").read_text()


def test_running_rehearsal_does_not_hide_the_access_list_of_a_move(cluster, tmp_path):
    add_credential(cluster.admin_kit, "former", "administrator")
    take_backup(cluster, saved := tmp_path / "backup")
    with rehearse_restore(cluster, saved, tmp_path / "drill"), ExitStack() as stack:
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        cluster.close()
        api = RawApi(moved.admin_kit)
        assert api.request("DELETE", "/v1/admin/credentials/former").status < 300
        restore_backup(saved, tmp_path / "new", cluster.directory, seals_running=True)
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


def test_reused_path_links_no_rehearsal_after_the_source_is_deleted(cluster, tmp_path):
    saved, reused = take_backup(cluster, tmp_path / "backup"), tmp_path / "reused"
    provision(saved, cluster.directory, source := tmp_path / "source")
    provision(saved, source, rehearsal := tmp_path / "rehearsal")
    provision(saved, rehearsal, reused)
    shutil.rmtree(reused)
    provision(saved, source, reused)
    shutil.rmtree(source)
    kit = load_kit(rehearsal / "admin")
    assert list_linked_kits(kit, includes_predecessors=False) == [kit]
