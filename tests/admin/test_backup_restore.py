"""Backups of running clusters, restored into fresh deployments."""

import hashlib
import json
import shutil
from contextlib import ExitStack, closing

import numpy as np
import pytest
from support.backups import restore_cluster
from support.cluster import start_cluster, wait_until
from support.commands import read_json, run_command
from support.members import EVALUATION, create_large_weights, perturb_weights, publish_next_version

from layerfair import Client, Evaluation
from layerfair._support.serialization import encode_json
from layerfair.admin.backup import create_backup
from layerfair.admin.session import AdminSession
from layerfair.backup.manifest import complete_backup, open_backup
from layerfair.client import AuthenticationError, StaleUpdateError, Transport
from layerfair.coordinator.backup_holds import HOLD_SECONDS, Hold, HoldTimer
from layerfair.metadata import Entry, Range, Snapshot

FAST_ROUNDS = {"round_seconds": 0.05, "evaluation_timeout": 0}


def submit_update(cluster, member_number, seed):
    with Client(cluster.member_kits[f"member-00{member_number}"]) as client:
        model = client.fetch_model()
        evaluation = Evaluation(loss=member_number / (1 + seed), accuracy=0.8, sample_count=10)
        weights = perturb_weights(model, 10 * seed + member_number)
        return client.submit_update(model, weights, evaluation, update_id=f"update-{seed}")


def run_round(cluster, member_numbers, seed):
    """Return the version from the updates of two members, which is the cluster's min_updates."""
    receipt = [submit_update(cluster, number, seed) for number in member_numbers][-1]
    with Client(cluster.member_kits["member-001"]) as client:
        return client.fetch_model(after_version=receipt.round_number - 1, timeout=60)


@pytest.mark.parametrize(
    ("source_count", "restored_count", "has_pending_update"), [(3, 1, True), (1, 3, False)]
)
def test_restored_training_equals_uninterrupted_training(
    tmp_path, source_count, restored_count, has_pending_update
):
    """Without a pending update, nobody has evaluated the last round, so it is not committed."""

    def continue_training(cluster):
        run_round(cluster, [2] if has_pending_update else [1, 2], 4)
        run_round(cluster, [1, 2], 5)
        return run_round(cluster, [2, 3], 6)

    weights = create_large_weights(1_200_000)
    with start_cluster(
        tmp_path / "source", weights, source_count, member_count=4, min_updates=2, **FAST_ROUNDS
    ) as source:
        for seed, member_numbers in enumerate([[3, 4], [1, 3], [1, 2]], start=1):
            run_round(source, member_numbers, seed)
        if has_pending_update:
            submit_update(source, 1, 4)
        run_command(source.admin_kit, "backup", "create", tmp_path / "backup")
        expected = continue_training(source)

    with restore_cluster(
        source, tmp_path / "backup", tmp_path / "restored", server_count=restored_count
    ) as restored:
        model = continue_training(restored)
        assert model.version > expected.version
        for name, array in expected.weights.items():
            np.testing.assert_allclose(model.weights[name], array, atol=1e-5)
        with Client(restored.member_kits["member-001"]) as client:
            client.submit_evaluation(model, EVALUATION)
            report = wait_until(lambda: client.get_report(model.version))
            assert any(layer["history_share"] > 0 for layer in report["layers"])
            for update_id in ("update-2", "update-3", "update-4"):
                receipt = client.get_receipt(update_id)
                assert receipt.state == "committed"
                updates = client.get_report(receipt.round_number)["updates"]
                assert update_id in [update["update_id"] for update in updates]


def test_members_continue_with_their_kits_and_never_see_an_older_version(tmp_path):
    source = start_cluster(tmp_path / "source", **FAST_ROUNDS)
    admin_kit, kits = source.admin_kit, source.member_kits
    with source, Client(kits["member-001"]) as client, Transport(admin_kit) as admin:
        models = [publish_next_version(client) for _ in range(42)]  # Some rounds are archived.
        wait_until(lambda: client.get_report(42))
        for member_id in ("member-003", "member-002"):  # The revisions are not in key order.
            with Client(kits[member_id]) as late:
                late.submit_evaluation(models[-1], EVALUATION)
        paths = ["/v1/reports/1", *(f"/v1/reports/42?revision={n}" for n in (1, 2, 3))]
        reports = [admin.request_json("GET", path) for path in paths]
        run_command(admin_kit, "backup", "create", tmp_path / "backup")
        lost_model = [publish_next_version(client) for _ in range(3)][-1]
        run_command(admin_kit, "member", "revoke", "member-002")
        run_command(admin_kit, "member", "rotate", "member-003")
        run_command(admin_kit, "cluster", "rotate-admin")

    with ExitStack() as stack:
        restored = restore_cluster(source, tmp_path / "backup", tmp_path / "restored")
        stack.enter_context(restored)
        client = stack.enter_context(Client(kits["member-001"]))
        admin = stack.enter_context(Transport(admin_kit))
        model = client.fetch_model(after_version=lost_model.version, timeout=60)
        assert model.digest == models[-1].digest
        assert wait_until(lambda: client.get_report(model.version))["restored_version"] == 42
        assert [admin.request_json("GET", path) for path in paths] == reports
        assert client.get_report(lost_model.version) is None
        with pytest.raises(StaleUpdateError):
            client.submit_update(lost_model, perturb_weights(lost_model), EVALUATION)
        with Client(kits["member-002"]) as revoked, pytest.raises(AuthenticationError):
            revoked.fetch_model()
        with Client(kits["member-003"]) as rotated:
            assert rotated.fetch_model().version == model.version

        last_version = [publish_next_version(client) for _ in range(42)][-1].version
        wait_until(lambda: client.get_report(last_version))
        summaries = admin.request_json("GET", "/v1/report-summaries?first_round=1")["summaries"]
        assert [entry["version"] for entry in summaries][:42] == list(range(1, 43))
        assert client.get_report(model.version + 1)["update_count"] == 1
        run_command(admin_kit, "model", "export", 1, "-o", tmp_path / "first")
        assert hashlib.sha256((tmp_path / "first").read_bytes()).hexdigest() == models[0].digest
        actions = [entry["action"] for entry in read_json(admin_kit, "audit")]
        assert actions == [
            "backup.start",
            "backup.restore",
            "member.confirm",
            "administrator.rotate",
            "model.export",
        ]
        assert not (restored.servers[0].config.directory / "restore").exists()


def test_interrupted_load_resumes_with_a_closed_round(cluster, admin, tmp_path):
    with Client(cluster.member_kits["member-001"]) as client:
        base = client.fetch_model()
        for number in (1, 2):  # Nobody evaluates version 1, so round 2 stays closed.
            client.submit_update(base, perturb_weights(base), EVALUATION, update_id=str(number))
            wait_until(lambda number=number: admin.get_status()["open_round"] == number + 1)
        digest = client.fetch_model(after_version=0, timeout=60).digest
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    cluster.close()
    with closing(restore_cluster(cluster, tmp_path / "backup", tmp_path / "restored")) as restored:
        server = restored.servers[0]
        path = next((server.config.directory / "restore").rglob("update-*"))
        path.rename(tmp_path / "removed")
        server.start()
        run_command(None, "cluster", "activate", "--directory", restored.directory)
        wait_until(lambda: f"{path} is missing" in server.log_path.read_text())
        assert not server.is_ready()
        server.kill()
        (tmp_path / "removed").rename(path)
        restored.start()
        with Client(cluster.member_kits["member-001"]) as client:
            model = client.fetch_model()
            assert model.digest == digest
            client.submit_evaluation(model, EVALUATION)
            following = client.fetch_model(after_version=model.version, timeout=60)
            client.submit_evaluation(following, EVALUATION)
            wait_until(lambda: client.get_report(following.version))
            receipts = [client.get_receipt(update_id) for update_id in "12"]
    assert [(entry.state, entry.round_number) for entry in receipts] == [
        ("committed", model.version),
        ("committed", following.version),
    ]


def test_backup_before_the_first_round_restores_twice(cluster, tmp_path):
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup-0")
    cluster.close()
    for index in (1, 2):
        backup_directory = tmp_path / f"backup-{index - 1}"
        options = ("--last-version", 10**10 * index)
        cluster = restore_cluster(cluster, backup_directory, tmp_path / str(index), *options)
        with cluster, Client(cluster.member_kits["member-001"]) as client:
            assert client.fetch_model().version == 10**10 * index + 100
            run_command(cluster.admin_kit, "backup", "create", tmp_path / f"backup-{index}")
            assert publish_next_version(client).version == 10**10 * index + 101


def test_objects_are_held_while_rounds_pass_and_a_server_fails(tmp_path):
    settings = FAST_ROUNDS | {"retained_versions": 1}
    with (
        start_cluster(
            tmp_path / "source", create_large_weights(1_200_000), 3, **settings
        ) as source,
        Client(source.member_kits["member-001"]) as client,
        Transport(source.admin_kit) as admin,
    ):

        def list_stored_models():
            return {path.stem for path in source.servers[0].data_directory.rglob("model-*.0")}

        model = publish_next_version(client)
        manifest = admin.request_json("PUT", "/v1/admin/backups/test")
        held_ids = {entry["object_id"] for entry in manifest["objects"]}
        newer_ids = set()
        for _ in range(4):
            publish_next_version(client)
            newer_ids |= list_stored_models() - held_ids
        wait_until(lambda: newer_ids - list_stored_models())  # Collection has run since.
        source.servers[1].kill()
        digests = set()
        for reference in manifest["objects"]:
            path = f"/v1/admin/backups/test/objects/{reference['object_id']}"
            content = admin.request_bytes("GET", path)
            assert len(content) == reference["size"]
            offset = len(content) * 9 // 10
            assert admin.request_bytes("GET", path, query={"offset": offset}) == content[offset:]
            digests.add(hashlib.sha256(content).hexdigest())
        assert model.digest in digests
        admin.request_json("DELETE", "/v1/admin/backups/test")
        wait_until(lambda: not held_ids & list_stored_models())


@pytest.mark.parametrize("expires_at", [0, 2e9, 1e12])
def test_abandoned_hold_expires_whatever_the_clock_of_its_server_is(expires_at):
    def evaluate_holds(renewal_revision, time):
        entries = [
            Entry("hold/old", encode_json(Hold(9, expires_at)), 1),
            Entry("hold/new", encode_json(Hold(5, expires_at)), renewal_revision),
        ]
        return timer.evaluate_holds(Snapshot(1, {Range("hold/", is_prefix=True): entries}), time)

    timer = HoldTimer()
    assert evaluate_holds(2, 50) == (9, [])
    assert evaluate_holds(3, 49 + HOLD_SECONDS) == (9, [])
    assert evaluate_holds(3, 51 + HOLD_SECONDS) == (5, ["hold/old"])


def test_interrupted_backup_resumes_and_damage_is_named(cluster, admin, tmp_path):
    def interrupt(*_):
        raise KeyboardInterrupt

    directory, kit = tmp_path / "backup", cluster.admin_kit
    with Client(cluster.member_kits["member-001"]) as client:
        publish_next_version(client)
    with pytest.raises(KeyboardInterrupt):
        create_backup(AdminSession(admin), directory, interrupt)
    assert "not a complete backup" in run_command(
        kit, "backup", "verify", directory, expected_code=1
    )
    run_command(kit, "backup", "create", directory)
    assert "intact" in run_command(kit, "backup", "verify", directory)
    assert "already holds" in run_command(kit, "backup", "create", directory, expected_code=1)
    assert "not empty" in run_command(kit, "backup", "create", tmp_path, expected_code=1)

    def get_restore_error(backup_directory, source=cluster):
        arguments = (backup_directory, "--from", source.directory, "--directory", tmp_path / "new")
        message = run_command(None, "backup", "restore", *arguments, expected_code=1)
        assert not (tmp_path / "new").exists()
        return message

    with closing(start_cluster(tmp_path / "other")) as other:
        assert "another deployment" in get_restore_error(directory, other)
    newer = shutil.copytree(directory, tmp_path / "newer")
    complete_backup(newer, json.dumps({"format_version": 7}).encode(), {})
    assert "format_version 7" in get_restore_error(newer)
    backup = open_backup(directory)
    path = backup.get_verified_path(backup.manifest.objects[-1])
    path.write_bytes(path.read_bytes()[:-1])
    assert f"{path} has SHA-256" in get_restore_error(directory)
    path.unlink()
    assert f"{path} is missing" in get_restore_error(directory)


def test_resumed_backup_reuses_only_intact_objects(cluster, admin, tmp_path):
    def interrupt_at_the_end(processed_bytes, total_bytes):
        if processed_bytes == total_bytes:
            raise KeyboardInterrupt

    with Client(cluster.member_kits["member-001"]) as client:
        publish_next_version(client)
    with pytest.raises(KeyboardInterrupt):
        create_backup(AdminSession(admin), tmp_path / "backup", interrupt_at_the_end)
    damaged, intact = (tmp_path / "backup").glob("objects/model-*")
    content, modified_at = damaged.read_bytes(), intact.stat().st_mtime_ns
    damaged.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    assert (damaged.read_bytes(), intact.stat().st_mtime_ns) == (content, modified_at)
