"""Deployment directories without links, and kits that can record nothing."""

import os
import shutil
from contextlib import ExitStack

import pytest
from support.cluster import copy_deployment, start_cluster, wait_until
from support.commands import run_command
from support.moves import finish_move, prepare_move

from layerfair.admin.restore import RestorePlan, provision_restore
from layerfair.backup.manifest import open_backup
from layerfair.cluster.local import LocalServer
from layerfair.cluster.maintenance import replace_machine
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.errors import ConfigurationError


def delete_links(kit_directory):
    """Leave the files that 0.3 wrote."""
    for name in ("origin", "record.json", "move/source-id"):
        (kit_directory / name).unlink(missing_ok=True)


def list_restored_members(source, tmp_path):
    plan = RestorePlan(Deployment(source.directory))
    result = provision_restore(tmp_path / "restored", open_backup(tmp_path / "backup"), plan)
    return [item.member_id for item in result.access.access_list.members if not item.revoked_at]


def test_revocations_with_the_old_and_a_copied_kit_survive_a_restore(tmp_path):
    with ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(tmp_path / "cluster"))
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        cluster.wait_until_ready()
        delete_links(cluster.admin_kit), delete_links(moved.admin_kit)
        run_command(moved.admin_kit, "backup", "create", tmp_path / "backup")
        run_command(cluster.admin_kit, "member", "revoke", "member-001")
        copied_kit = shutil.copytree(moved.admin_kit, tmp_path / "copy" / "admin")
        run_command(copied_kit, "member", "revoke", "member-002")
    assert list_restored_members(moved, tmp_path) == ["member-003"]


def test_revocation_with_a_kit_that_was_copied_before_the_upgrade_survives_a_restore(
    tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with start_cluster(tmp_path / "cluster") as cluster:
        delete_links(cluster.admin_kit)
        copied_kit = shutil.copytree(cluster.admin_kit, tmp_path / "copy" / "admin")
        options = ("--role", "administrator", "--output", tmp_path / "elsewhere")
        run_command(cluster.admin_kit, "credential", "add", "colleague", *options)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        run_command(copied_kit, "member", "revoke", "member-001")
        run_command(tmp_path / "elsewhere" / "colleague", "member", "revoke", "member-002")
    assert list_restored_members(cluster, tmp_path) == ["member-003"]


def test_restore_that_can_record_nothing_names_the_setting(tmp_path, monkeypatch):
    with start_cluster(tmp_path / "cluster") as cluster:
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    (tmp_path / "file").touch()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "file" / "state"))
    monkeypatch.setattr(os, "access", lambda path, _: path != cluster.admin_kit)  # Binds root too.
    with pytest.raises(ConfigurationError, match="set XDG_STATE_HOME"):
        list_restored_members(cluster, tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    assert list_restored_members(cluster, tmp_path) == list(cluster.member_kits)


def test_file_that_the_restore_of_0_3_reads_lists_a_replacement_that_has_joined(tmp_path):
    ((port, reservation),) = reserve_free_blocks(1).items()
    with reservation, start_cluster(tmp_path / "running", server_count=3) as cluster:
        deployment = copy_deployment(cluster, tmp_path / "operator")
        cluster.servers[2].kill()
        config = replace_machine(deployment, "server-3", f"127.0.0.1:{port}")
        cluster.servers.append(new := LocalServer(config, tmp_path / "new.log"))
        new.start()
        wait_until(new.is_ready, 180)
        run_command(deployment.admin_kit, "cluster", "wait", "--timeout", 300)
    assert {item.servers[2] for item in deployment.load_server_configs()} == {config.address}
