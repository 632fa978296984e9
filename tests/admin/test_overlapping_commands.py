"""Commands that overlap each take effect, or are refused before they change anything."""

import json
import subprocess
import sys
from contextlib import ExitStack

import pytest
from support.commands import add_credential, read_json, run_command
from support.raw_api import RawApi

from layerfair._support import files
from layerfair.admin import kits
from layerfair.admin.access import save_access_list
from layerfair.admin.backup import create_backup
from layerfair.admin.session import AdminSession


def test_second_backup_into_one_directory_is_refused(cluster, admin, tmp_path):
    directory, errors = tmp_path / "backup", []

    def run_second_command(*_):
        arguments = ("backup", "create", directory)
        errors.append(run_command(cluster.admin_kit, *arguments, expected_code=1))

    create_backup(AdminSession(admin), directory, run_second_command)
    assert "another `layerfair backup create` is writing" in errors[0]
    assert "intact" in run_command(None, "backup", "verify", directory)
    assert {path.name for path in directory.iterdir()} == {"SHA256SUMS", "backup.json", "objects"}


@pytest.mark.parametrize(
    ("arguments", "kit_name", "entry_count"),
    [
        ("cluster rotate-admin", "admin", 2),
        ("member rotate member-001", "members/member-001", 2),
        ("credential add alice --role auditor", "credentials/alice", 1),
    ],
)
def test_commands_that_write_one_kit_run_in_turn(cluster, admin, arguments, kit_name, entry_count):
    command = [
        sys.executable,
        "-m",
        "layerfair.cli",
        *arguments.split(),
        "--kit",
        cluster.admin_kit,
    ]
    directory, processes = cluster.directory / kit_name, []

    class OverlappedSession(AdminSession):
        def apply(self, *arguments):
            process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
            processes.append(stack.enter_context(process))
            process.stderr.readline()  # It has ended, or says that it waits.
            return super().apply(*arguments)

    session = OverlappedSession(admin)
    with ExitStack() as stack:
        if kit_name == "admin":
            kits.rotate_administrator_credential(session)
        elif kit_name == "credentials/alice":
            kits.issue_named_kit(session, "alice", "auditor", directory)
        else:
            kits.KitIssuer(session, directory.parent).rotate_credential("member-001")
        assert processes[0].wait() == 0, processes[0].stderr.read()
    assert RawApi(directory).request("GET", "/v1/status").status == 200
    assert len(read_json(cluster.admin_kit, "audit")) == entry_count


def test_delayed_command_does_not_save_an_older_access_list(cluster, admin):
    class DelayedSession(AdminSession):
        def get(self, path):
            response = super().get(path)
            if path.endswith("credentials"):
                run_command(cluster.admin_kit, "member", "revoke", "member-001")
                run_command(cluster.admin_kit, "member", "add", "later")
            return response

    save_access_list(DelayedSession(admin))
    members = json.loads((cluster.admin_kit / "roster.json").read_text())["members"]
    enrolled_ids = [member["member_id"] for member in members if member["revoked_at"] is None]
    assert enrolled_ids == ["later", "member-002", "member-003"]


def test_parallel_commands_for_different_members_all_succeed(cluster):
    actions = [("add", f"new-{number}") for number in range(4)]
    actions += [("revoke", "member-001"), ("revoke", "member-002"), ("rotate", "member-003")]
    command = [sys.executable, "-m", "layerfair.cli", "member"]
    processes = [subprocess.Popen([*command, *a, "--kit", cluster.admin_kit]) for a in actions]
    assert [process.wait() for process in processes] == [0] * len(actions)
    for action, member_id in actions:
        response = RawApi(cluster.directory / "members" / member_id).request("GET", "/v1/status")
        assert response.status == (401 if action == "revoke" else 200)
    saved = json.loads((cluster.admin_kit / "roster.json").read_text())
    assert saved["audit_entry_count"] == len(actions)


def test_new_kit_is_durable_before_its_pending_credential_is_deleted(cluster, admin, monkeypatch):
    issuer = kits.KitIssuer(AdminSession(admin), cluster.directory / "members")
    directory, synced_inodes = issuer.get_kit_directory("rural"), set()

    def record_sync(descriptor):
        if (directory.parent / ".rural.pending").exists():
            synced_inodes.add(files.os.fstat(descriptor).st_ino)

    monkeypatch.setattr(files, "sync_descriptor", record_sync)
    issuer.add_members(["rural"])
    paths = [*directory.iterdir(), directory, directory.parent]
    assert [path for path in paths if path.stat().st_ino not in synced_inodes] == []


@pytest.mark.parametrize("rename_count", [0, 1, 4])
def test_restore_that_is_killed_between_renames_can_be_repeated(cluster, tmp_path, rename_count):
    program = f"""
import itertools, os, runpy
counter, rename = itertools.count(), os.rename
os.rename = lambda *paths: os._exit(9) if next(counter) == {rename_count} else rename(*paths)
runpy.run_module("layerfair.cli", run_name="__main__")
"""
    add_credential(cluster.admin_kit, "monitor", "auditor")
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.servers[0].stop()
    (directory := tmp_path / "restored").mkdir()
    (directory / "notes.txt").touch()
    arguments = ("backup", "restore", tmp_path / "backup", "--from", cluster.directory)
    arguments += ("--directory", directory)
    assert subprocess.run([sys.executable, "-c", program, *arguments]).returncode == 9
    run_command(None, *arguments)
    names = {path.name for path in directory.iterdir()}
    assert names == {"admin", "authority", "credentials", "members", "notes.txt", "servers"}
    assert "already exists" in run_command(None, *arguments, expected_code=1)
