"""Garbage collection, repair, backups, restores and moves cover every model."""

import json
from contextlib import ExitStack

import numpy as np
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
from layerfair.backup.manifest import open_backup
from layerfair.rounds.stand_ins import get_references
from layerfair.tensors.reference_file import build_reference, encode_reference, name_rows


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


@pytest.mark.parametrize("is_sealed", [False, True], ids=["recorded_in_kit", "sealed_servers"])
def test_restore_repeats_later_removals_and_retirements(tmp_path, is_sealed):
    with start_cluster(tmp_path / "source", round_seconds=0.1) as source:
        admin = source.admin_kit
        for name in ("narrowed", "ended"):
            add_model(source, name, "--set", "release_approval=manual")
            saved = train_model(source, name)
            run_command(admin, "model", "release", saved.version, "--model", name)
            run_command(admin, "cluster", "pause", "--model", name)
            for member in connect_to_model(source, name)[:2]:
                assert member.put_update("pending", member.fetch_model()).status == 200
        run_command(admin, "backup", "create", tmp_path / "backup")
        run_command(admin, "model", "release", 0, "--model", "ended")
        if is_sealed:  # The HTTP API records nothing in the kit.
            body = json.dumps({"member_ids": ["member-001"]}).encode()
            api = RawApi(admin)
            assert api.request("PUT", "/v1/admin/models/narrowed/members", body).status == 204
            assert api.request("POST", "/v1/admin/models/ended/retire").status == 204
        else:
            run_command(admin, "models", "retire", "ended")
            run_command(admin, "models", "members", "narrowed", "--member", "member-001")
            source.servers[0].kill()
        options = ["--seal-running"] if is_sealed else []
        restored = restore_cluster(source, tmp_path / "backup", tmp_path / "restored", *options)
        if is_sealed:
            source.servers[0].kill()
        with restored:
            kept, removed, _ = connect_to_model(source, "narrowed")
            assert removed.request("GET", "/v1/model").problem == (403, "forbidden")
            assert removed.get_receipt("pending")["state"] == "rejected"
            kept.put_evaluation(model := kept.fetch_model())
            run_command(restored.admin_kit, "cluster", "resume", "--model", "narrowed")
            kept.put_evaluation(kept.fetch_model(model.version))
            kept.wait_for_report(model.version + 1)
            report = read_json(restored.admin_kit, "report", "--model", "narrowed")
            assert [update["member_id"] for update in report["updates"]] == ["member-001"]

            member = connect_to_model(source, "ended")[0]
            assert member.request("GET", "/v1/model").problem == (410, "model_retired")
            assert member.get_receipt("pending")["state"] == "rejected"
            assert member.wait_for_report(saved.version)["digest"] == saved.digest
            assert member.get_json("/v1/reports/latest")["digest"] == saved.digest
            assert not member.get_json("/v1/status")["is_accepting_updates"]
            release = member.get_json("/v1/releases/latest")
            assert (release["digest"], release["number"] > 2) == (saved.digest, True)
            run_command(restored.admin_kit, "models", "add", "successor", "--from", "ended")
            run_command(restored.admin_kit, "backup", "create", tmp_path / "second-backup")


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
    constants = {"EVALUATION_WINDOW_ROUNDS": 1, "BATCH_ROUNDS": 2}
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


def test_reference_of_a_member_that_is_removed_during_its_upload_is_not_stored(
    tmp_path, monkeypatch
):
    injector = Injector(tmp_path, monkeypatch)
    rows = np.random.default_rng(0).standard_normal((200, 24), np.float32)
    content = encode_reference(build_reference(name_rows(rows), "logits"))
    with start_cluster(tmp_path) as cluster:
        add_model(cluster, "second")
        kept, removed, _ = connect_to_model(cluster, "second")
        assert kept.request("PUT", "/v1/reference", content).status == 204
        injector.arm("before_declare_reference", "delay")
        with removed.start_request("PUT", "/v1/reference", content) as connection:
            injector.wait_for_fault(cluster, "before_declare_reference", "delay")
            run_command(cluster.admin_kit, "models", "members", "second", "--member", "member-001")
            injector.resume()
            read_response(connection)
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    snapshot = open_backup(tmp_path / "backup").manifest.build_model_snapshots()["second"]
    assert list(get_references(snapshot)) == ["member-001"]


def test_model_is_reloaded_after_a_failure_of_its_background_tasks(tmp_path, monkeypatch):
    injector = Injector(tmp_path, monkeypatch)
    with start_cluster(tmp_path, round_seconds=0.1) as cluster:
        injector.arm("before_supervise_workers", "fail")
        add_model(cluster, "second")
        server = injector.wait_for_fault(cluster, "before_supervise_workers", "fail")
        assert connect_to_model(cluster, "second")[0].complete_round().version == 1
        log = server.log_path.read_text()
        assert "reloading model 'second', whose tasks failed" in log
        assert "injected failure at before_supervise_workers" in log
