"""Restores in combination with erasures, rotations and retired models."""

import json

from support.backups import restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import read_json, run_command
from support.models import add_model, connect_to_model
from support.raw_api import RawApi

from layerfair.admin.restored_access import choose_access
from layerfair.backup.access_list import AccessList, ModelAccess
from layerfair.protocol.kit import load_kit
from layerfair.rounds.records import Member


def list_member_ids(cluster):
    return [member["member_id"] for member in read_json(cluster.admin_kit, "member", "list")]


def test_erasure_after_a_rotation_and_a_restore_is_repeated(tmp_path):
    with start_cluster(tmp_path / "source") as source:
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        run_command(source.admin_kit, "member", "rotate", "member-003")
    with restore_cluster(source, tmp_path / "backup", tmp_path / "first", server_count=1) as first:
        run_command(first.admin_kit, "member", "erase", "member-003", "--yes")
    with restore_cluster(first, tmp_path / "backup", tmp_path / "last", server_count=1) as last:
        assert list_member_ids(last) == ["member-001", "member-002"]
        assert len(read_json(last.admin_kit, "member", "erasures")) == 1


def test_restore_names_unlisted_members_and_enrolls_no_id_that_is_being_erased(tmp_path):
    kit = load_kit((cluster := start_cluster(tmp_path)).admin_kit)
    cluster.close()
    backup_list = AccessList(1, 1, 1, (Member("unlisted", "a", 0), Member("stayer", "b", 0)))
    roster = {"format_version": 1, "published_version": 2, "audit_entry_count": 5}
    roster["members"] = [vars(Member("stayer", "b", 0)), vars(Member("erasing", "c", 1))]
    roster["models"] = [vars(ModelAccess("ach", False, ("erasing", "stayer")))]
    (kit.directory / "roster.json").write_text(json.dumps(roster))
    access = choose_access(kit, backup_list, (), {"erasing"})
    assert (access.unlisted_member_ids, access.omitted_member_ids) == (("unlisted",), ("erasing",))
    assert [member.member_id for member in access.access_list.members] == ["stayer"]
    assert access.access_list.models[0].member_ids == ("stayer",)
    assert "c" in access.access_list.retired_hashes


def test_restore_does_not_retire_a_later_model_of_the_same_name(tmp_path):
    with start_cluster(tmp_path / "source") as source:
        run_command(source.admin_kit, "backup", "create", tmp_path / "early")
        add_model(source, "ach")
        run_command(source.admin_kit, "models", "retire", "ach")
    with restore_cluster(source, tmp_path / "early", tmp_path / "first", server_count=1) as first:
        add_model(first, "ach")
        roster = (source.admin_kit / "roster.json").read_bytes()
        run_command(first.admin_kit, "backup", "create", tmp_path / "late")
    assert json.loads(roster)["models"][0]["is_retired"]
    with restore_cluster(source, tmp_path / "late", tmp_path / "last", server_count=1) as last:
        assert connect_to_model(last, "ach")[0].request("GET", "/v1/model").status == 200


def test_restore_keeps_the_report_revisions_of_a_retired_model(tmp_path):
    def read_revisions(cluster):
        administrator = RawApi(cluster.admin_kit)
        paths = (f"/v1/models/ach/reports/1?revision={number}" for number in (1, 2, 3))
        return [administrator.get_json(path) for path in paths]

    with start_cluster(tmp_path / "source", round_seconds=0.05, evaluation_timeout=0) as source:
        add_model(source, "ach")
        *late_members, first_member = connect_to_model(source, "ach")
        first_member.wait_for_report(first_member.complete_round().version)
        for member, accuracy in zip(reversed(late_members), (0.25, 0.5), strict=True):
            member.put_evaluation(member.fetch_model(), accuracy=accuracy)
        run_command(source.admin_kit, "models", "retire", "ach")
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        expected = read_revisions(source)
    with restore_cluster(source, tmp_path / "backup", tmp_path / "new", server_count=1) as restored:
        wait_until(lambda: RawApi(restored.admin_kit).request("GET", "/v1/status").status == 200)
        assert read_revisions(restored) == expected
