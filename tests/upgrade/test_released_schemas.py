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
    program = f"""
import sys, layerfair, safetensors.numpy
weights = safetensors.numpy.load_file(sys.argv[1])
layerfair.FairAggregator(weights, tied_names={[TIED_NAMES]}).save(sys.argv[1])
"""

    def save_and_load(weights):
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


def test_one_member_cannot_untie_weights(load_aggregator):
    weights = aggregate_deltas(load_aggregator(WEIGHTS), UNTIED_DELTA)
    np.testing.assert_array_equal(*map(weights.get, TIED_NAMES))
    assert (weights["a.weight"] != MATRIX).all()


def test_tensors_of_one_layer_that_already_differ_train_separately(load_aggregator):
    aggregator = load_aggregator(WEIGHTS | {"b.weight": -MATRIX})
    assert not aggregator.aggregate([MemberUpdate("m", UNTIED_DELTA, 0.5, 100)]).rejections


def test_one_member_cannot_untie_the_weights_of_a_deployment(create_cluster, tmp_path):
    with create_cluster(WEIGHTS) as cluster, Client(cluster.member_kits["member-001"]) as client:
        with pytest.raises(InvalidUpdateError, match=r"are tied.*separate copies.*replace"):
            client.submit_delta(client.fetch_model(), UNTIED_DELTA, EVALUATION)
        assert client.submit_delta(client.fetch_model(), DELTA, EVALUATION).state == "pending"
        write_model(WEIGHTS, path := tmp_path / "copies.safetensors", {TIED_METADATA_KEY: "[]"})
        run_command(cluster.admin_kit, "model", "replace", path)
        model = client.fetch_model(after_version=0, timeout=60)
        assert client.submit_delta(model, UNTIED_DELTA, EVALUATION).state == "pending"


def test_one_member_cannot_change_a_large_constant_buffer(load_aggregator):
    delta = DELTA | LARGE_BUFFERS
    other_delta = delta | {"y.running_var": np.zeros(300_000, np.float32)}
    weights = aggregate_deltas(load_aggregator(WEIGHTS | LARGE_BUFFERS), delta, other_delta)
    assert (weights["y.running_var"] == 1).all()
    np.testing.assert_allclose(weights["x.running_var"], 2, rtol=1e-6)
