"""What the operator's directory holds after a backup or a restore."""

import json
import shutil

import pytest
from support.backups import restore_cluster
from support.cluster import start_cluster
from support.commands import run_command
from support.models import add_model, connect_to_model

from layerfair.admin.backup import create_backup
from layerfair.admin.loaded_backups import delete_loaded_backups
from layerfair.admin.session import open_session
from layerfair.protocol.kit import load_kit


def test_session_of_a_named_model_records_every_member(tmp_path):
    with start_cluster(tmp_path / "source", round_seconds=0.05) as cluster:
        add_model(cluster, "ach", "--member", "member-001")
        connect_to_model(cluster, "ach")[0].complete_round()
        with open_session(cluster.admin_kit, 60, model_name="ach") as session:
            create_backup(session, tmp_path / "backup", lambda *_: None)
        roster = json.loads((cluster.admin_kit / "roster.json").read_text())
    assert [member["member_id"] for member in roster["members"]] == list(cluster.member_kits)
    assert roster["published_version"] == 0


@pytest.mark.parametrize("command", [("cluster", "wait"), ("member", "confirm")])
def test_operator_copy_of_a_restored_backup_is_deleted_once_it_is_loaded(tmp_path, command):
    with start_cluster(tmp_path / "source") as source:
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
    restored = restore_cluster(
        source, tmp_path / "backup", tmp_path / "host", restores_access=False
    )
    directory = shutil.copytree(restored.directory, tmp_path / "operator")
    delete_loaded_backups(load_kit(directory / "admin"), 0)  # As if the source still answered.
    assert list((directory / "servers/server-1/restore/objects").iterdir())
    with restored:
        run_command(directory / "admin", *command)
    assert not (directory / "servers/server-1/restore").exists()
