"""No round continues an aborted version, even if its rollback is cancelled or restored."""

import pytest
from support.backups import restore_cluster
from support.cluster import start_cluster
from support.commands import run_command
from support.injection import Injector
from support.raw_api import connect_members


@pytest.fixture
def injector(tmp_path, monkeypatch):
    return Injector(tmp_path, monkeypatch)


@pytest.fixture
def cluster(tmp_path, injector):
    """Version 1 is committed, and nobody has scored version 2."""
    with start_cluster(tmp_path / "cluster", round_seconds=0.01, evaluation_timeout=0.1) as cluster:
        member = connect_members(cluster)[0]
        assert member.put_update("unscored", member.complete_round()).status == 200
        assert member.fetch_model(1).version == 2
        yield cluster


def abort_round(cluster, injector):
    """Request a rollback to version 0, and delay its publication."""
    injector.arm("before_publish", "delay")
    run_command(cluster.admin_kit, "model", "rollback", 0)
    injector.wait_for_fault(cluster, "before_publish", "delay")


def test_cancelled_rollback_restores_the_version_before_the_aborted_one(cluster, injector):
    abort_round(cluster, injector)
    run_command(cluster.admin_kit, "cluster", "reject-round", 3)
    injector.resume()
    member = connect_members(cluster)[0]
    assert member.fetch_model(2).digest == member.wait_for_report(1)["digest"]


@pytest.mark.parametrize("is_aborted_first", [False, True])
def test_version_that_a_backup_renumbers_is_aborted_under_both_numbers(
    cluster, injector, tmp_path, is_aborted_first
):
    member = connect_members(cluster)[0]
    if is_aborted_first:
        abort_round(cluster, injector)
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    injector.resume()
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        if not is_aborted_first:
            run_command(restored.admin_kit, "model", "rollback", 0)
        renumbered_version = member.get_json("/v1/status")["restores"][0][0]
        member.fetch_model(renumbered_version)
        assert member.wait_for_report(renumbered_version)["is_aborted"]
        assert member.get_json("/v1/updates/unscored")["state"] == "rejected"
        for version in (2, renumbered_version):
            refusal = run_command(restored.admin_kit, "model", "rollback", version, expected_code=1)
            assert "aborted" in refusal
