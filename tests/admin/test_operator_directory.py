"""What the operator's directory holds after a backup or a restore."""

import json
import shutil
from contextlib import closing

import pytest
from support.backups import restore_cluster
from support.cluster import start_cluster
from support.commands import run_command
from support.models import add_model, connect_to_model
from support.raw_api import RawApi
from support.released import extract_release, open_released_cluster

from layerfair.admin.access import save_access_list
from layerfair.admin.backup import create_backup
from layerfair.admin.loaded_backups import delete_loaded_backups
from layerfair.admin.restored_access import choose_access
from layerfair.admin.session import open_session
from layerfair.backup.access_list import get_access_list
from layerfair.backup.manifest import open_backup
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


def test_roster_that_an_earlier_release_truncated_is_replaced(cluster, tmp_path):
    add_model(cluster, "ach", "--member", "member-001")
    with open_session(cluster.admin_kit, 60) as session:
        roster = save_access_list(session)
    roster |= {"published_version": 500, "members": roster["members"][:1]}
    (path := cluster.admin_kit / "roster.json").write_text(json.dumps(roster))
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    assert len(json.loads(path.read_text())["members"]) == 3
    path.write_text(json.dumps(roster))
    backup_list = get_access_list(open_backup(tmp_path / "backup").manifest.build_snapshot())
    access = choose_access(load_kit(cluster.admin_kit), backup_list, ())
    assert [member.revoked_at for member in access.access_list.members] == [None] * 3


def test_commands_work_before_the_servers_are_upgraded(tmp_path):
    cluster, _ = open_released_cluster("0.5.0", tmp_path, 1)
    with closing(cluster):
        cluster.servers[0].start(extract_release("0.5.0", tmp_path / "release"))
        cluster.wait_until_ready()
        run_command(cluster.admin_kit, "member", "rotate", "regular")
        run_command(cluster.admin_kit, "cluster", "rotate-admin")
        add_model(cluster, "second")
        assert RawApi(cluster.member_kits["regular"]).request("GET", "/v1/status").status == 200
