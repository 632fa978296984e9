"""The rules on buffers and ties, in a model that release 0.3.0 imported."""

import json
import os
import subprocess
import sys

import numpy as np
import pytest
from support.commands import run_command
from support.members import EVALUATION
from support.released import extract_release

from layerfair import Client, FairAggregator, InvalidUpdateError, MemberUpdate
from layerfair._support.serialization import decode_json
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.cluster.provisioning import Deployment
from layerfair.tensors import ModelSchema
from layerfair.tensors.model_file import TIED_METADATA_KEY, write_model
from layerfair.tensors.schema_migration import split_buffer_layers
from layerfair.tensors.tiles import get_tiling

MATRIX = np.arange(6, dtype=np.float32).reshape(2, 3)
TIED_NAMES = ["a.weight", "b.weight"]
WEIGHTS = dict.fromkeys(TIED_NAMES, MATRIX) | {
    "constant.running_mean": np.ones(4, np.float32),
    "constant.indexes": np.arange(4),
    "norm.running_mean": np.ones(4, np.float32),
    "norm.num_batches_tracked": np.array(0),
}
DELTA = {name: np.full(a.shape, "constant" not in name, np.float32) for name, a in WEIGHTS.items()}
HARMFUL_DELTA = DELTA | {name: np.full(4, 9, np.float32) for name in WEIGHTS if "constant" in name}
LARGE_BUFFERS = {f"{name}.running_var": np.ones(300_000, np.float32) for name in ("x", "y")}
MEMBER_COUNT = 10


@pytest.fixture(scope="module")
def run_release(tmp_path_factory):
    environment = os.environ | extract_release("0.3.0", tmp_path_factory.mktemp("release"))
    return lambda *arguments: subprocess.run(
        [sys.executable, *map(str, arguments)], env=environment, check=True
    )


@pytest.fixture
def create_cluster(tmp_path, run_release):
    def provision_cluster(weights):
        metadata = {TIED_METADATA_KEY: json.dumps([TIED_NAMES])}
        write_model(weights, path := tmp_path / "initial.safetensors", metadata)
        reservations, directory = reserve_free_blocks(1), tmp_path / "cluster"
        options = [f"--server=127.0.0.1:{port}" for port in reservations]
        options += [f"--model={path}", f"--members={MEMBER_COUNT}", f"--directory={directory}"]
        run_release("-m", "layerfair.cli", "init", *options)
        return LocalCluster(Deployment(directory), reservations.values(), is_new=True)

    return provision_cluster


@pytest.fixture
def load_aggregator(tmp_path, run_release):
    def save_and_load(weights, tied_names=(TIED_NAMES,), round_count=0):
        program = f"""
import sys, layerfair, numpy, safetensors.numpy
weights = safetensors.numpy.load_file(sys.argv[1])
aggregator = layerfair.FairAggregator(weights, tied_names={tied_names})
delta = {{name: numpy.ones(array.shape, "float32") for name, array in weights.items()}}
for _ in range({round_count}):
    aggregator.aggregate([layerfair.MemberUpdate("m0", delta, 0.5, 100)])
aggregator.save(sys.argv[1])
"""
        write_model(weights, path := tmp_path / "weights")
        run_release("-c", program, path)
        return FairAggregator.load(path)

    return save_and_load


def aggregate_deltas(aggregator, first_delta, other_delta=DELTA):
    deltas = [first_delta, *[other_delta] * (MEMBER_COUNT - 1)]
    updates = [MemberUpdate(f"m{index}", delta, 0.5, 100) for index, delta in enumerate(deltas)]
    return aggregator.aggregate(updates).weights


def check_buffers(weights):
    for name in ("constant.running_mean", "constant.indexes"):
        np.testing.assert_array_equal(weights[name], WEIGHTS[name])
    np.testing.assert_allclose(weights["norm.running_mean"], 2, rtol=1e-6)
    assert weights["norm.num_batches_tracked"] == 1


def test_one_member_cannot_change_a_constant_buffer_of_a_saved_aggregator(load_aggregator):
    check_buffers(aggregate_deltas(load_aggregator(WEIGHTS), HARMFUL_DELTA))


def test_one_member_cannot_change_a_constant_buffer_of_a_deployment(create_cluster):
    with create_cluster(WEIGHTS) as cluster:
        settings = [f"min_updates={MEMBER_COUNT}", "round_seconds=0.1"]
        run_command(cluster.admin_kit, "cluster", "set", *settings)
        for index, kit_directory in enumerate(cluster.member_kits.values()):
            with Client(kit_directory) as client:
                delta = DELTA if index else HARMFUL_DELTA
                client.submit_delta(client.fetch_model(), delta, EVALUATION)
        with Client(kit_directory) as client:
            check_buffers(client.fetch_model(after_version=0, timeout=60).weights)


def test_splitting_buffers_keeps_the_layout_of_stored_updates(create_cluster):
    def list_pieces(schema):
        pieces = get_tiling(schema).pieces
        return [(p.tensor.name, p.start, p.stop, p.tile_index, p.offsets) for p in pieces]

    (cluster := create_cluster(WEIGHTS | LARGE_BUFFERS)).close()
    stored = decode_json(ModelSchema, cluster.servers[0].config.schema_path.read_bytes())
    schema = split_buffer_layers(stored)
    assert len(schema.layers) == len(stored.layers) + 4
    assert list_pieces(schema) == list_pieces(stored)
    assert split_buffer_layers(schema) == schema


UNTIED_DELTA = DELTA | {"b.weight": 2 * DELTA["b.weight"]}


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_one_member_cannot_untie_trained_weights(load_aggregator, tmp_path, is_reloaded):
    trained = aggregate_deltas(aggregator := load_aggregator(WEIGHTS), DELTA)
    if is_reloaded:
        aggregator.save(tmp_path / "saved")
        aggregator = FairAggregator.load(tmp_path / "saved")
    weights = aggregate_deltas(aggregator, UNTIED_DELTA)
    np.testing.assert_array_equal(*map(weights.get, TIED_NAMES))
    assert (weights["a.weight"] != trained["a.weight"]).all()


def test_one_member_cannot_untie_weights_that_were_trained_before_the_upgrade(load_aggregator):
    weights = aggregate_deltas(load_aggregator(WEIGHTS, round_count=1), UNTIED_DELTA)
    np.testing.assert_array_equal(*map(weights.get, TIED_NAMES))


UNTRAINED_DELTA = DELTA | dict.fromkeys(TIED_NAMES, np.zeros_like(MATRIX))


@pytest.mark.parametrize("round_count", [0, 1])
def test_equal_copies_that_were_never_trained_can_separate(load_aggregator, round_count):
    aggregator = load_aggregator(WEIGHTS, tied_names=None)
    for _ in range(round_count):
        aggregate_deltas(aggregator, UNTRAINED_DELTA, UNTRAINED_DELTA)
    result = aggregator.aggregate([MemberUpdate("m", UNTIED_DELTA, 0.5, 100)])
    assert not result.rejections
    assert (result.weights["a.weight"] != result.weights["b.weight"]).all()


def train_round(cluster, client, delta):
    run_command(cluster.admin_kit, "cluster", "set", "min_updates=1", "round_seconds=0.1")
    client.submit_delta(base := client.fetch_model(), delta, EVALUATION)
    client.submit_evaluation(model := client.fetch_model(base.version, timeout=60), EVALUATION)
    return model


def test_untrained_copies_of_a_deployment_can_separate(create_cluster):
    with create_cluster(WEIGHTS) as cluster, Client(cluster.member_kits["member-001"]) as client:
        train_round(cluster, client, UNTRAINED_DELTA)
        weights = train_round(cluster, client, UNTIED_DELTA).weights
        assert (weights["a.weight"] != weights["b.weight"]).all()


def test_tensors_of_one_layer_that_already_differ_train_separately(load_aggregator):
    aggregator = load_aggregator(WEIGHTS | {"b.weight": -MATRIX})
    assert not aggregator.aggregate([MemberUpdate("m", UNTIED_DELTA, 0.5, 100)]).rejections


def test_one_member_cannot_untie_the_weights_of_a_deployment(create_cluster, tmp_path):
    with create_cluster(WEIGHTS) as cluster, Client(cluster.member_kits["member-001"]) as client:
        model = train_round(cluster, client, DELTA)
        run_command(cluster.admin_kit, "cluster", "pause")
        for _ in range(2):
            with pytest.raises(InvalidUpdateError, match=r"are tied.*separate copies.*replace"):
                client.submit_delta(model, UNTIED_DELTA, EVALUATION)
            cluster.servers[0].kill()
            cluster.start()
        assert client.submit_delta(client.fetch_model(), DELTA, EVALUATION).state == "pending"
        write_model(WEIGHTS, path := tmp_path / "copies.safetensors", {TIED_METADATA_KEY: "[]"})
        run_command(cluster.admin_kit, "model", "replace", path)
        model = client.fetch_model(after_version=1, timeout=60)
        assert client.submit_delta(model, UNTIED_DELTA, EVALUATION).state == "pending"


def test_one_member_cannot_change_a_large_constant_buffer(load_aggregator):
    delta = DELTA | LARGE_BUFFERS
    other_delta = delta | {"y.running_var": np.zeros(300_000, np.float32)}
    weights = aggregate_deltas(load_aggregator(WEIGHTS | LARGE_BUFFERS), delta, other_delta)
    assert (weights["y.running_var"] == 1).all()
    np.testing.assert_allclose(weights["x.running_var"], 2, rtol=1e-6)
