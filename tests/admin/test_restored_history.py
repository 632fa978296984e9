"""A restored deployment describes the versions and scores of its backup as the source did."""

import json
from contextlib import ExitStack

import pytest
from support.backups import rehearse_restore, restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import read_json, run_command
from support.raw_api import RawApi, connect_members

from layerfair.client import Transport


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
    # A rehearsal skips the fewest numbers, so that shifted ranges would land on old versions.
    with rehearse_restore(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        connect_members(restored)[0].complete_round()
        expected = [[2, 4], [last_version + 1, last_version + 99]]
        assert RawApi(restored.admin_kit).get_json("/v1/status")["discarded_versions"] == expected


def test_page_of_summaries_continues_after_the_skipped_numbers(cluster, tmp_path):
    def read_page(query):
        page = member.get_json(f"/v1/report-summaries?{query}")
        return [summary["round_number"] for summary in page["summaries"]], page.get("next_round")

    member = connect_members(cluster)[0]
    member.wait_for_report([member.complete_round() for _ in range(3)][-1].version)
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored"):
        member.wait_for_report(last := member.complete_round().version)
        assert read_page("first_round=4&limit=10") == ([last - 1, last], None)
        assert read_page("first_round=0&limit=3") == ([1, 2, 3], last - 1)
        assert read_page("first_round=3&limit=2") == ([3, last - 1], last)
        assert read_page("first_round=2&limit=0") == ([], 2)
        assert read_page(f"first_round={last + 1}") == read_page("limit=0") == ([], None)
        assert read_page("limit=4") == ([2, 3, last - 1, last], None)


def test_expired_good_versions_are_not_discarded_after_many_rollbacks(tmp_path):
    settings = {"round_seconds": 0.01, "evaluation_timeout": 0, "retained_versions": 2}
    with start_cluster(tmp_path / "source", **settings) as cluster:
        member, admin, expected = connect_members(cluster)[0], RawApi(cluster.admin_kit), []
        good = member.fetch_model()
        for _ in range(40):
            discarded = member.complete_round()
            body = json.dumps({"version": good.version}).encode()
            path = f"/v1/admin/rollback?request_id=to-{good.version}"
            assert admin.request("POST", path, body).status < 300
            member.put_evaluation(good := member.fetch_model(discarded.version))
            expected.append([discarded.version] * 2)
        member.wait_for_report(good.version)
        assert admin.get_json("/v1/status")["discarded_versions"] == expected
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        status = RawApi(restored.admin_kit).get_json("/v1/status")
        assert status["discarded_versions"][:-1] == expected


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


def test_uncommitted_round_keeps_the_last_known_scores(cluster, tmp_path):
    (member, absent, replaced), admin = connect_members(cluster), RawApi(cluster.admin_kit)
    replaced.put_evaluation(member.complete_round(), accuracy=0.99)
    run_command(cluster.admin_kit, "model", "replace", cluster.directory / "initial.safetensors")
    good = wait_until(lambda: (model := member.fetch_model()).version == 2 and model)
    absent.put_evaluation(good, accuracy=0.25)
    absent.put_evaluation(member.complete_round(), accuracy=0.75)
    run_command(cluster.admin_kit, "model", "rollback", good.version)
    member.put_evaluation(member.fetch_model(3))
    admin.wait_for_report(member.complete_round().version)
    member.put_update("last", model := member.fetch_model())
    member.fetch_model(model.version)  # Nobody evaluates it, so its round is not committed.
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored"):
        member.put_evaluation(member.fetch_model())
        members = admin.wait_for_report(member.complete_round().version)["members"]
    assert members["member-002"]["last_known_accuracy"] == 0.25
    assert members["member-003"].get("last_known_accuracy") is None


def test_restore_rejects_the_pending_update_of_a_member_that_was_added_again(cluster, tmp_path):
    revoked, other, _ = connect_members(cluster)
    run_command(cluster.admin_kit, "cluster", "pause")
    for member in (revoked, other):
        assert member.put_update("pending", member.fetch_model()).status == 200
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    for action in ("revoke", "add"):
        run_command(cluster.admin_kit, "member", action, "member-001")
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        version = other.fetch_model().version
        other.put_evaluation(other.fetch_model())
        run_command(restored.admin_kit, "cluster", "resume")
        other.put_evaluation(other.fetch_model(version))
        other.wait_for_report(version + 1)
        states = [api.get_receipt("pending")["state"] for api in connect_members(restored)[:2]]
    assert states == ["rejected", "committed"]


def test_export_of_a_replaced_model_restores_its_schema(cluster, tmp_path):
    kit, path = cluster.admin_kit, tmp_path / "exported.safetensors"
    options = ("--frozen=fc1.*", "--buffer=fc2.bias")
    run_command(kit, "model", "replace", cluster.directory / "initial.safetensors", *options)
    run_command(kit, "model", "export", 0, "-o", path)
    run_command(kit, "model", "replace", path)
    with Transport(kit) as admin:
        first, last = (admin.request_json("GET", f"/v1/admin/versions/{n}/schema") for n in (0, 2))
    assert last == first
    digests = [entry["digest"] for entry in read_json(kit, "model", "list")]
    assert digests[0] == digests[2] != digests[1]


@pytest.mark.parametrize("restore_count", [1, 2, 3])
def test_version_of_an_uncommitted_round_keeps_its_scores(cluster, tmp_path, restore_count):
    """A second restore renumbers the round again, and a third one finds it committed."""
    (member, absent, late), admin = connect_members(cluster), RawApi(cluster.admin_kit)
    absent.put_evaluation(member.complete_round(), accuracy=0.25)
    member.put_update("last", member.fetch_model())
    assert member.fetch_model(1).version == 2  # Nobody evaluates it, so it is not committed.
    run_command(cluster.admin_kit, "model", "pin", 2)
    run_command(cluster.admin_kit, "model", "release", 2)
    with ExitStack() as stack:
        for index in range(restore_count):
            run_command(cluster.admin_kit, "backup", "create", backup := tmp_path / f"b{index}")
            cluster.close()
            cluster = stack.enter_context(restore_cluster(cluster, backup, tmp_path / f"r{index}"))
            if index == min(1, restore_count - 1):
                assert admin.get_json("/v1/releases/latest")["evaluation_count"] == 0
                member.put_evaluation(model := member.fetch_model())
                admin.wait_for_report(model.version)
                late.put_evaluation(model, accuracy=0.5)
        assert admin.get_json("/v1/releases/latest")["evaluation_count"] == 2
        absent.put_evaluation(discarded := member.complete_round(), accuracy=0.75)
        run_command(cluster.admin_kit, "model", "release", discarded.version)
        run_command(cluster.admin_kit, "model", "rollback", 2)
        member.put_evaluation(model := member.fetch_model(discarded.version))
        members = admin.wait_for_report(model.version)["members"]
        assert [members[f"member-00{n}"]["last_known_accuracy"] for n in (2, 3)] == [0.25, 0.5]
        releases = [admin.get_json("/v1/releases/latest")]
        run_command(cluster.admin_kit, "model", "release", 2)
        releases.append(admin.get_json("/v1/releases/latest"))
        assert [(r["origin"], r["evaluation_count"]) for r in releases] == [
            ("rollback", 2),
            ("administrator", 2),
        ]
        versions = read_json(cluster.admin_kit, "model", "list")
        assert [v["evaluation_count"] for v in versions if v["version"] == 2] == [2]


def test_update_of_a_version_before_the_restore_is_stale_at_any_max_staleness(cluster, tmp_path):
    member, late, _ = connect_members(cluster)
    models = [member.complete_round() for _ in range(2)]
    run_command(cluster.admin_kit, "model", "rollback", 1)
    models.append(member.fetch_model(2))
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        run_command(restored.admin_kit, "cluster", "set", f"max_staleness={10**6}")
        responses = [late.put_update(f"base-{model.version}", model) for model in models]
        assert [response.json.get("code") for response in responses] == ["stale_update"] * 3
        assert late.put_update("fresh", late.fetch_model()).status == 200


def test_restore_rejects_a_pending_update_of_a_long_discarded_version(cluster, tmp_path):
    member, *late_members = connect_members(cluster)
    run_command(cluster.admin_kit, "cluster", "set", "max_staleness=144")
    models = [member.complete_round() for _ in range(2)]
    run_command(cluster.admin_kit, "model", "rollback", 1)
    member.fetch_model(2)
    for _ in range(100):
        member.complete_round()
    run_command(cluster.admin_kit, "cluster", "pause")
    for late, model in zip(late_members, models, strict=True):
        assert late.put_update("pending", model).status == 200
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.close()
    # A rehearsal skips the fewest numbers, so that a shifted base would land on an old version.
    with rehearse_restore(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        member, *late_members = connect_members(restored)
        member.put_evaluation(model := member.fetch_model())
        run_command(restored.admin_kit, "cluster", "resume")
        member.put_evaluation(member.fetch_model(model.version))
        member.wait_for_report(model.version + 1)
        states = [late.get_receipt("pending")["state"] for late in late_members]
    assert states == ["committed", "rejected"]


def test_recovered_version_is_not_discarded_after_many_rollbacks(tmp_path):
    with start_cluster(tmp_path, round_seconds=0.01, evaluation_timeout=0) as cluster:
        member, admin = connect_members(cluster)[0], RawApi(cluster.admin_kit)
        version = [member.complete_round() for _ in range(3)][-1].version
        for target in (1, 3, *range(5, 106)):
            body = json.dumps({"version": target}).encode()
            path = f"/v1/admin/rollback?request_id=to-{target}"
            assert admin.request("POST", path, body).status < 300
            version = member.fetch_model(version).version
        assert admin.get_json("/v1/status")["discarded_versions"] == [[4, 4]]


def test_undoing_a_rollback_after_a_restore_replaces_its_release(cluster, tmp_path):
    member = connect_members(cluster)[0]
    good = [member.complete_round() for _ in range(2)][-1]
    for arguments in (("pin", 2), ("release", 2), ("rollback", 1)):
        run_command(cluster.admin_kit, "model", *arguments)
    member.put_evaluation(member.fetch_model(2))
    member.wait_for_report(3)
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.close()
    with restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored") as restored:
        member.put_evaluation(model := member.fetch_model())
        run_command(restored.admin_kit, "model", "rollback", 2)
        member.fetch_model(model.version)
        assert member.get_json("/v1/releases/latest")["digest"] == good.digest
