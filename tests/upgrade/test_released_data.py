"""Everything that an earlier release stored opens whole, and training continues from it."""

import signal
import subprocess
import sys
from contextlib import ExitStack

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file
from support.backups import restore_cluster
from support.cluster import wait_until
from support.commands import run_command
from support.moves import finish_move, list_server_options, prepare_move
from support.raw_api import RawApi, connect_members
from support.released import extract_fixture, extract_release, open_released_cluster
from support.released_checks import (
    EVALUATION,
    LAST_VERSION,
    assert_contains,
    check_history_constrains_step,
    check_responses,
    check_training_continues,
    check_updates,
    get_when_available,
)

from layerfair import Client, FairAggregator, MemberUpdate
from layerfair._support.serialization import decode_json
from layerfair.archive.index import ArchiveIndex, prepare_index
from layerfair.backup.manifest import compute_file_digest
from layerfair.client.best_versions import load_best_version
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.config import load_server_config
from layerfair.protocol.kit import derive_directory_name
from layerfair.tensors import ModelSchema
from layerfair.tensors.model_file import map_weights


@pytest.mark.parametrize("server_count", [1, 3])
def test_local_cluster_resumes_a_released_deployment(release, tmp_path, server_count):
    cluster, expected = open_released_cluster(release, tmp_path, server_count)
    cluster.close()  # The command reserves the ports itself.
    command = [sys.executable, "-m", "layerfair.cli", "local-cluster", "--directory"]
    with subprocess.Popen([*command, cluster.directory]) as process:
        try:
            wait_until(lambda: (cluster.directory / "cluster.json").exists() or process.poll(), 180)
            check_responses(cluster, expected)
            check_training_continues(cluster, expected)
        finally:
            process.send_signal(signal.SIGTERM)
    assert process.returncode == 0


def test_released_backup_is_restored(release, tmp_path):
    source, expected = open_released_cluster(release, tmp_path, 3)
    source.close()
    with restore_cluster(source, tmp_path / "backup", tmp_path / "new", server_count=1) as cluster:
        administrator = RawApi(cluster.admin_kit)
        for number in range(1, LAST_VERSION + 1):
            path = f"/v1/reports/{number}"
            assert_contains(get_when_available(administrator, path), expected["responses"][path])
        finished = [u for u in expected["updates"] if u["base_version"] < LAST_VERSION]
        check_updates(cluster, finished, 0)
        member = RawApi(cluster.member_kits["regular"])
        base = member.fetch_model()
        assert base.digest == expected["responses"][f"/v1/reports/{LAST_VERSION}"]["digest"]
        administrator.request("PATCH", "/v1/admin/settings", b'{"paused": false}')
        member.put_evaluation(member.fetch_model(base.version), loss=EVALUATION.loss)
        report = administrator.wait_for_report(base.version + 1)
        assert [update["update_id"] for update in report["updates"]] == [f"update-{LAST_VERSION}"]
        assert not report["dropped_member_ids"]
        with Client(cluster.member_kits["regular"]) as client:
            check_history_constrains_step(client, administrator, client.fetch_model())


def test_export_of_a_released_deployment_keeps_its_schema_and_digest(tmp_path):
    cluster, expected = open_released_cluster("0.2.0", tmp_path, 1)
    path, digest = tmp_path / "exported", expected["responses"]["/v1/reports/42"]["digest"]
    with cluster:
        run_command(cluster.admin_kit, "model", "export", "-o", path)
        assert digest in run_command(cluster.admin_kit, "model", "replace", path)
    command = ["init", "--model", path, "--members=1", "--directory"]
    run_command(None, *command, tmp_path / "new")
    config = load_server_config(tmp_path / "new/servers/server-1")
    assert compute_file_digest(config.initial_model_path) == compute_file_digest(path) == digest
    schema = decode_json(ModelSchema, config.schema_path.read_bytes())
    assert schema.layers[schema.tensor_by_name["input.scale"].layer_index].is_buffer
    assert schema.tensor_by_name["input.projection"].is_frozen
    weights, header = map_weights(path)
    copied_weights, copied_header = map_weights(tmp_path / "exported.transformers.safetensors")
    assert "format" not in header.metadata
    assert copied_header.metadata == header.metadata | {"format": "pt"}
    np.testing.assert_equal(copied_weights, weights)

    path.write_bytes(path.read_bytes()[:-2] + bytes(2))
    error = run_command(None, *command, tmp_path / "other", expected_code=1)
    assert "exported.schema.json belongs to another model" in error


def test_released_aggregator_file_is_loaded(release, tmp_path):
    extract_fixture(release, "aggregator", tmp_path)
    aggregator = FairAggregator.load(tmp_path / "aggregator.safetensors")
    base = load_file(tmp_path / "version-6.safetensors")
    np.testing.assert_equal(aggregator.weights, base)
    assert aggregator.settings == FairAggregator(base).settings
    assert {loss.good_loss is None for loss in aggregator.state.losses.values()} == {False}
    delta = {name: np.full(array.shape, 0.01, np.float32) for name, array in base.items()}
    result = aggregator.aggregate([MemberUpdate("regular", delta, 0.1, 100)])
    assert result.version == 7
    assert np.mean(result.weights["fc1.weight"] - base["fc1.weight"]) > 0.002
    opposed = MemberUpdate("regular", {name: -array for name, array in delta.items()}, 0.1, 100)
    result = FairAggregator.load(tmp_path / "aggregator.safetensors").aggregate([opposed])
    assert all(layer.history_share > 0 for layer in result.layers)
    restored = aggregator.aggregate([], restore_version=5)
    np.testing.assert_equal(restored.weights, load_file(tmp_path / "version-5.safetensors"))


@pytest.mark.slow
def test_released_best_version_is_loaded(tmp_path):
    extract_fixture("0.2.0", "servers-1", tmp_path)
    best = load_best_version(tmp_path / "deployment/members" / derive_directory_name("Tromsø/2"))
    assert (best.version, best.weights["embedding.weight"].shape) == (LAST_VERSION, (64, 64))


def test_released_archive_index_answers_receipts_and_reports_without_a_rebuild(release, tmp_path):
    extract_fixture(release, "servers-1", tmp_path)
    (path,) = tmp_path.rglob("archive-index-v1.sqlite")
    prepare_index(path.parent)
    index = ArchiveIndex(path.parent)
    assert index.get_round(index.get_watermark()).record.commitment
    assert index.find_outcome("regular", "update-1").receipt.state == "committed"
    ((summary, own_results),) = index.list_summaries(range(1, 2), "regular")
    assert summary["version"] == 1
    assert own_results["own_accuracy"] is not None


def test_model_that_init_now_refuses_is_restored_and_moved(tmp_path, monkeypatch):
    """Its equal tensors could be tied or be copies, which the stored schema has already decided."""
    generator = np.random.default_rng(0)
    shared = generator.standard_normal((64, 32), np.float32)
    weights = dict.fromkeys(("embeddings.0.weight", "embeddings.1.weight", "output.weight"), shared)
    weights["output.bias"] = generator.standard_normal(64, np.float32)
    save_file(weights, path := tmp_path / "initial.safetensors")
    reservations = reserve_free_blocks(1)
    command = ["init", "--model", path, "--members=1", *list_server_options(reservations)]
    error = run_command(None, *command, "--directory", tmp_path / "refused", expected_code=1)
    assert "could be tied" in error
    with monkeypatch.context() as context:
        context.setenv("PYTHONPATH", extract_release("0.3.0", tmp_path / "old")["PYTHONPATH"])
        run_command(None, *command, "--directory", tmp_path / "deployment")
    cluster = LocalCluster(Deployment(tmp_path / "deployment"), reservations.values(), is_new=True)
    with ExitStack() as stack:
        stack.enter_context(cluster)
        digest = connect_members(cluster)[0].fetch_model().digest
        run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
        finish_move(moved := prepare_move(stack, cluster, tmp_path / "moved", 1))
        assert connect_members(moved)[0].fetch_model().digest == digest
    with restore_cluster(moved, tmp_path / "backup", tmp_path / "new", server_count=1) as restored:
        assert connect_members(restored)[0].fetch_model().digest == digest
