"""No restore reuses or lowers a version number, whatever its directory has recorded."""

import json

import pytest
from support.backups import restore_cluster
from support.cluster import copy_deployment, edit_file, start_cluster
from support.commands import run_command
from support.raw_api import RawApi, connect_members

from layerfair import Client
from layerfair.admin.version_estimate import MAX_LAST_VERSION, choose_first_version
from layerfair.errors import ConfigurationError
from layerfair.tls.certificates import AUTHORITY_VALIDITY_DAYS

INPUTS = {"authority_start_time": 1000, "backup_time": 2000, "now": 3000, "known_version": 50}


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, 200_100),
        ({"now": 2000}, 100_100),  # A clock that is behind by the backup's whole age.
        ({"last_version": 60}, 200_100),
        ({"last_version": 500_000}, 500_100),
        ({"known_version": 200_100}, 200_200),
        ({"known_version": 900_000, "last_version": 60}, 900_100),
        ({"now": 0, "last_version": 60}, 160),
        ({"now": 1000 + AUTHORITY_VALIDITY_DAYS * 86400}, 94_608_000_100),
    ],
)
def test_first_version_exceeds_the_clock_and_every_known_version(changes, expected):
    assert choose_first_version(**INPUTS | changes) == expected


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"now": 1900}, "in the future.*--last-version"),
        ({"known_version": 201_000}, "in the future.*--last-version"),
        ({"last_version": 10**11}, "the limit is"),
        ({"now": 10**10}, "the limit is"),
    ],
)
def test_wrong_clock_and_overflow_are_refused(changes, message):
    with pytest.raises(ConfigurationError, match=message):
        choose_first_version(**INPUTS | changes)


@pytest.mark.parametrize("last_version", [MAX_LAST_VERSION + 1, 10**11])
def test_restore_refuses_an_overflow_before_it_seals_or_writes(cluster, tmp_path, last_version):
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    arguments = ("backup", "restore", tmp_path / "backup", "--from", cluster.directory)
    arguments += ("--directory", tmp_path / "new", "--seal-running", "--last-version", last_version)
    assert f"the limit is {MAX_LAST_VERSION}" in run_command(None, *arguments, expected_code=1)
    assert not (tmp_path / "new").exists()
    assert connect_members(cluster)[0].complete_round().version == 1


def test_unlinked_restores_follow_short_rounds_that_were_set_through_the_http_api(tmp_path):
    def run_short_rounds():
        body = json.dumps({"round_seconds": 0.001}).encode()
        assert RawApi(source.admin_kit).request("PATCH", "/v1/admin/settings", body).status == 200
        return [member.complete_round() for _ in range(140)][-1].version

    with start_cluster(tmp_path / "source", round_seconds=600, evaluation_timeout=0) as source:
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        member = connect_members(source)[0]
        last_version = run_short_rounds()
    for name in ("first", "second"):
        copy = copy_deployment(source, tmp_path / f"{name}-copy")
        (copy.admin_kit / "origin").unlink()  # It is on another machine.
        with restore_cluster(copy, tmp_path / "backup", tmp_path / name):
            assert member.fetch_model().version > last_version
            last_version = run_short_rounds()


def test_deployment_works_at_the_highest_version(cluster, tmp_path):
    (member := connect_members(cluster)[0]).complete_round()
    run_command(kit := cluster.admin_kit, "model", "release", 1)
    run_command(kit, "backup", "create", tmp_path / "backup")
    cluster.close()
    options = ("--last-version", MAX_LAST_VERSION)
    with (
        restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored", *options),
        Client(member.kit.directory) as client,
    ):
        member.wait_for_report(version := member.complete_round().version)
        assert client.fetch_model().version == version == MAX_LAST_VERSION + 101
        run_command(kit, "model", "release", version)
        assert client.fetch_release().number == 10 * (version - 1) + 2
        run_command(kit, "model", "rollback", 1)
        member.put_evaluation(member.fetch_model(version))
        assert member.wait_for_report(version + 1)["restored_version"] == 1
        for arguments in (["status"], ["model", "list"], ["report"]):
            assert str(version + 1) in run_command(kit, *arguments)
        assert f"version {version + 1}" in run_command(kit, "backup", "create", tmp_path / "later")


def test_restore_exceeds_a_version_that_only_the_saved_access_list_has(cluster, tmp_path):
    def run_restore(source_directory, name, last_version):
        arguments = ("--from", source_directory, "--directory", tmp_path / name)
        arguments += ("--last-version", last_version)
        return run_command(None, "backup", "restore", tmp_path / "backup", *arguments)

    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.servers[0].stop()
    with edit_file(
        cluster.admin_kit / "roster.json", lambda saved: saved.update(published_version=10**10)
    ):
        assert f"as version {10**10 + 100}" in run_restore(cluster.directory, "first", 0)
    # The next restore has only the directory of the first, without its record.
    cluster.admin_kit.rename(tmp_path / "lost")
    (tmp_path / "first" / "admin" / "record.json").unlink()
    assert f"as version {10**10 + 200}" in run_restore(tmp_path / "first", "second", 0)
