"""A retirement that a restore repeats rejects the backup's uncommitted updates (P1)."""

import pytest
from support.backups import restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.models import add_model, connect_to_model
from support.raw_releases import find_notice, put_pair


def release_average(members, published):
    notice = wait_until(lambda: find_notice(members[0]))
    assert notice.digest != published.digest
    for member in members:
        assert put_pair(member, notice, 0.9, 0.6).status == 204
    wait_until(lambda: members[0].get_json("/v1/releases/latest")["digest"] == notice.digest)


@pytest.mark.parametrize("is_average", [False, True], ids=["version", "average"])
def test_restore_serves_no_release_whose_updates_its_retirement_rejects(tmp_path, is_average):
    with start_cluster(tmp_path / "source", round_seconds=0.1) as source:
        admin, options = source.admin_kit, ("--model", "ended")
        settings = ("--set", "evaluation_timeout=3600", "--set", "release_interval=2")
        add_model(source, "ended", *settings)
        member = (members := connect_to_model(source, "ended"))[0]
        run_command(admin, "model", "release", 0, *options)
        initial, committed = member.fetch_model(), member.complete_round()
        member.wait_for_report(1)
        assert member.put_update("uncommitted", committed).status == 200
        published = member.fetch_model(1)
        if is_average:
            release_average(members, published)
        else:
            run_command(admin, "model", "release", 2, *options)
        run_command(admin, "backup", "create", tmp_path / "backup")
        run_command(admin, "model", "release", 1, *options)
        run_command(admin, "models", "retire", "ended")
        source.servers[0].kill()

        with restore_cluster(source, tmp_path / "backup", tmp_path / "restored") as restored:
            member = connect_to_model(source, "ended")[0]
            assert member.get_receipt("uncommitted")["state"] == "rejected"
            releases = member.get_json("/v1/retained-releases")["releases"]
            assert [release["digest"] for release in releases] == [initial.digest]
            assert member.request("GET", "/v1/releases/1/model").body == initial.content
            assert member.request("GET", "/v1/release").status == 404
            assert member.get_json("/v1/status")["releases"]["current"] is None
            run_command(restored.admin_kit, "models", "add", "successor", "--from", "ended")
            assert connect_to_model(source, "successor")[0].fetch_model().digest == committed.digest
            run_command(restored.admin_kit, "backup", "create", tmp_path / "second-backup")


def test_restore_repeats_a_retirement_on_a_backup_with_an_aborted_release(tmp_path):
    with start_cluster(tmp_path / "source", round_seconds=0.1, evaluation_timeout=0.1) as source:
        admin, options = source.admin_kit, ("--model", "ended")
        add_model(source, "ended", "--set", "release_approval=manual")
        member = connect_to_model(source, "ended")[0]
        run_command(admin, "model", "release", 0, *options)
        initial, committed = member.fetch_model(), member.complete_round()
        assert member.put_update("aborted", committed, committed.create_delta(1)).status == 200
        member.fetch_model(1)
        run_command(admin, "model", "release", 2, *options)
        run_command(admin, "model", "rollback", 1, *options)
        member.fetch_model(2)
        run_command(admin, "backup", "create", tmp_path / "backup")
        run_command(admin, "model", "release", 1, *options)
        run_command(admin, "models", "retire", "ended")
        source.servers[0].kill()

        with restore_cluster(source, tmp_path / "backup", tmp_path / "restored") as restored:
            member = connect_to_model(source, "ended")[0]
            assert member.get_receipt("aborted")["state"] == "rejected"
            releases = member.get_json("/v1/retained-releases")["releases"]
            assert [release["digest"] for release in releases] == [initial.digest]
            assert member.request("GET", "/v1/release").status == 404
            run_command(restored.admin_kit, "models", "add", "successor", "--from", "ended")
            assert connect_to_model(source, "successor")[0].fetch_model().digest == committed.digest
            run_command(restored.admin_kit, "backup", "create", tmp_path / "second-backup")
