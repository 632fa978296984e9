"""A command that root runs leaves the operator's kit usable by its owner."""

import os

import pytest
from support.cluster import start_cluster
from support.commands import run_command

OPERATOR_ID = 12345


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_files_that_a_backup_and_a_revocation_add_belong_to_the_kits_owner(tmp_path):
    with start_cluster(tmp_path / "cluster") as cluster:
        kit = cluster.admin_kit
        for path in (kit, *kit.iterdir()):
            os.chown(path, OPERATOR_ID, OPERATOR_ID)
        run_command(kit, "backup", "create", tmp_path / "backup")
        run_command(kit, "member", "revoke", "member-001")
    owners = {path.name: path.stat().st_uid for path in kit.iterdir() if path.is_file()}
    assert {"roster.json", "record.json"} <= owners.keys()
    assert owners == dict.fromkeys(owners, OPERATOR_ID)
