"""A restored deployment describes the versions and scores of its backup as the source did."""

from support.backups import restore_cluster
from support.cluster import start_cluster
from support.commands import read_json, run_command
from support.raw_api import RawApi, connect_members


def test_old_rollback_does_not_mark_later_versions_as_discarded(cluster, tmp_path):
    member, admin = connect_members(cluster)[0], RawApi(cluster.admin_kit)
    for _ in range(4):
        member.complete_round()
    run_command(cluster.admin_kit, "model", "rollback", 1)
    member.fetch_model(4)
    last_version = [member.complete_round() for _ in range(99)][-1].version
    admin.wait_for_report(last_version)
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.close()
    options = ("--last-version", last_version)
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored", *options):
        member.complete_round()
        expected = [[2, 4], [last_version + 1, last_version + 99]]
        assert admin.get_json("/v1/status")["discarded_versions"] == expected


def test_backup_and_restore_can_be_repeated_after_an_object_was_lost(tmp_path):
    with start_cluster(tmp_path / "cluster", round_seconds=0.05) as cluster:
        (shard_path,) = cluster.servers[0].data_directory.rglob("sealed/model-*")
        for _ in range(2):
            connect_members(cluster)[0].complete_round()
        shard_path.unlink()
        assert "omitted" in run_command(cluster.admin_kit, "backup", "create", tmp_path / "first")
    with restore_cluster(cluster, tmp_path / "first", tmp_path / "restored") as restored:
        output = run_command(restored.admin_kit, "backup", "create", tmp_path / "second")
        assert f"omitted: {shard_path.stem}." in output
        assert read_json(restored.admin_kit, "status")["published_version"] > 100
