"""Garbage collection, repair, backups, restores and moves cover every model."""

import json
from contextlib import ExitStack

import pytest
from support.backups import restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import read_json, run_command
from support.injection import Injector
from support.members import EVALUATION, publish_next_version
from support.models import add_model, connect_to_model
from support.moves import finish_move, prepare_move
from support.raw_api import RawApi, read_response

from layerfair import Client
from layerfair.archive.index import ArchiveIndex, get_index_directory


def train_model(cluster, model_name, member_id="member-001"):
    with Client(cluster.member_kits[member_id], model_name=model_name) as client:
        model = publish_next_version(client)
        wait_until(lambda: client.get_report(model.version))
        return model


def count_stored_models(server):
    return len(
        {path.name.partition(".")[0] for path in server.data_directory.glob("shards-v1/**/model-*")}
    )


def test_collection_and_repair_keep_exactly_the_objects_of_all_models(tmp_path):
    with start_cluster(tmp_path, server_count=3, round_seconds=0.1, retained_versions=1) as cluster:
        add_model(cluster, "second")
        train_model(cluster, "second", "member-002")
        for _ in range(4):
            latest = {name: train_model(cluster, name) for name in ("second", "default")}

        def are_expired_versions_deleted():
            lists = (read_json(cluster.admin_kit, "model", "list", "--model", n) for n in latest)
            return count_stored_models(cluster.servers[0]) == sum(map(len, lists)) < 8

        wait_until(are_expired_versions_deleted, timeout=120)
        wiped, lost, _ = cluster.servers
        wiped.kill()
        wiped.wipe()
        wiped.start()
        run_command(cluster.admin_kit, "cluster", "wait")
        lost.kill()
        for name, model in latest.items():
            assert train_model(cluster, name).version == model.version + 1


def test_restore_continues_every_model_above_all_versions_that_members_hold(tmp_path):
    with start_cluster(tmp_path / "source", round_seconds=0.1) as source:
        add_model(source, "second", "--member", "member-001", "--member", "member-002")
        add_model(source, "retired")
        train_model(source, "retired")
        run_command(source.admin_kit, "models", "retire", "retired")
        saved = train_model(source, "second")
        run_command(source.admin_kit, "cluster", "pause", "--model", "second")
        for member in connect_to_model(source, "second")[:2]:
            assert member.put_update("pending", member.fetch_model()).status == 200
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        run_command(source.admin_kit, "member", "revoke", "member-002")
        add_model(source, "later")
        lost = train_model(source, "later")
        for server in source.servers:
            server.kill()
        with restore_cluster(source, tmp_path / "backup", tmp_path / "restored") as restored:
            member, _, outsider = connect_to_model(source, "second")
            model = member.fetch_model()
            assert model.digest == saved.digest
            assert model.version > saved.version
            assert outsider.request("GET", "/v1/model").status == 403
            member.put_evaluation(model)
            run_command(restored.admin_kit, "cluster", "resume", "--model", "second")
            member.put_evaluation(member.fetch_model(model.version))
            member.wait_for_report(model.version + 1)
            report = read_json(restored.admin_kit, "report", "--model", "second")
            assert [(u["member_id"], u["update_id"]) for u in report["updates"]] == [
                ("member-001", "pending")
            ]
            assert (
                read_json(restored.admin_kit, "report", "--model", "retired")["round_number"] == 1
            )
            add_model(restored, "later")
            assert train_model(source, "later").version > lost.version + 1


def test_move_carries_every_model_and_its_pending_updates(tmp_path):
    with ExitStack() as stack:
        source = stack.enter_context(start_cluster(tmp_path / "source", round_seconds=0.1))
        add_model(source, "second")
        train_model(source, "second")
        run_command(source.admin_kit, "cluster", "pause", "--model", "second")
        member = connect_to_model(source, "second")[1]
        assert member.put_update("pending", member.fetch_model()).status == 200
        target = prepare_move(stack, source, tmp_path / "target", 1)
        finish_move(target)
        run_command(target.admin_kit, "cluster", "resume", "--model", "second")
        with Client(member.kit.directory, model_name="second") as client:
            client.submit_evaluation(client.fetch_model(1, timeout=60), EVALUATION)
        wait_until(lambda: member.get_receipt("pending")["state"] == "committed")


def test_each_model_has_its_own_archive_also_after_a_disk_is_lost(tmp_path, monkeypatch):
    constants = {"EVALUATION_WINDOW_ROUNDS": 1, "_BATCH_ROUNDS": 2}
    constants = {f"coordinator.archiving.{name}": value for name, value in constants.items()}
    Injector(tmp_path, monkeypatch, constants=constants)
    with start_cluster(tmp_path, server_count=3, round_seconds=0.05, max_staleness=0) as cluster:
        add_model(cluster, "second")
        digests = {}
        for name in ("second", "default"):
            member = connect_to_model(cluster, name)[0]
            digests[name] = member.complete_round(f"first-of-{name}").digest
            for _ in range(3):
                member.complete_round()
            index = ArchiveIndex(get_index_directory(cluster.servers[0].data_directory, name))
            wait_until(index.get_watermark)
        run_command(cluster.admin_kit, "models", "retire", "second")
        cluster.servers[0].kill()
        cluster.servers[0].wipe()
        cluster.servers[0].start()
        run_command(cluster.admin_kit, "cluster", "wait")
        for name, other_name in (("second", "default"), ("default", "second")):
            member = connect_to_model(cluster, name)[0]
            assert member.wait_for_report(1)["digest"] == digests[name]
            assert member.get_receipt(f"first-of-{name}")["state"] == "committed"
            assert member.get_receipt(f"first-of-{other_name}") is None


@pytest.mark.parametrize(
    "command", [("erase", "--yes"), ("add",)], ids=["erased", "enrolled_again"]
)
def test_copy_omits_the_update_of_a_member_that_is_revoked_meanwhile(
    tmp_path, monkeypatch, command
):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path, round_seconds=0.1) as cluster:
        for member_id in ("member-002", "member-001"):
            train_model(cluster, "default", member_id)
        options = {"source": {"model_name": "default", "includes_history": True}}
        headers = {"Layerfair-Model-Options": json.dumps(options)}
        request = ("PUT", "/v1/admin/models/copy?request_id=addition", b"", headers)
        administrator = RawApi(cluster.admin_kit)
        injector.arm("before_declare_update", "delay")
        with administrator.start_request(*request) as connection:
            injector.wait_for_fault(cluster, "before_declare_update", "delay")
            run_command(cluster.admin_kit, "member", "revoke", "member-002")
            run_command(cluster.admin_kit, "member", *command, "member-002")
            injector.resume()
            response = read_response(connection)
        assert response.status == 503, response.body
        assert "a member was revoked" in response.json["detail"]
        assert administrator.request(*request).json["copied_update_count"] == 1
