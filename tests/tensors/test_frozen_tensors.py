import json

import numpy as np
import pytest
from support.commands import run_command
from support.members import EVALUATION

from layerfair import Client, FairAggregator, InvalidUpdateError, MemberUpdate
from layerfair.aggregation import UpdateSummary
from layerfair.client import Model
from layerfair.cluster.local import LocalCluster
from layerfair.cluster.provisioning import Deployment
from layerfair.config import RoundSettings
from layerfair.errors import InvalidModelError
from layerfair.tensors import build_schema, compute_delta
from layerfair.tensors.model_file import (
    get_frozen_names,
    get_model_header,
    map_weights,
    write_model,
)

FROZEN_NAMES = {"base.weight", "mask", "placeholder"}
FROZEN_PATTERNS = ["base.w*", "placeholder"]


def create_weights():
    return {
        "base.weight": np.array([1, -0.0, 3], np.float32),
        "base.adapter": np.array([4, 5], np.float32),
        "mask": np.triu(np.full((3, 3), -np.inf, np.float16), 1),
        "placeholder": np.array(np.nan, np.float32),
    }


def train(weights, name="base.adapter"):
    return {**weights, name: weights[name] + 1}


def check_only_the_adapter_changed(weights):
    initial = create_weights()
    assert {n for n in initial if weights[n].tobytes() == initial[n].tobytes()} == FROZEN_NAMES


def test_the_aggregator_keeps_frozen_tensors_and_rejects_their_changes(tmp_path):
    base = create_weights()
    FairAggregator(base, frozen=FROZEN_PATTERNS).save(tmp_path / "checkpoint")
    aggregator = FairAggregator.load(tmp_path / "checkpoint")
    result = aggregator.aggregate(
        MemberUpdate(member_id, {n: compute_delta(n, trained[n], base[n]) for n in base}, 1, 1)
        for member_id, trained in (("a", train(base)), ("b", train(base, "base.weight")))
    )
    check_only_the_adapter_changed(result.weights)
    assert list(result.rejections) == ["b"]
    assert "'base.weight' is declared frozen" in result.rejections["b"]
    deltas = np.ones((1, aggregator.schema.coordinate_count), np.float32)
    result = aggregator.aggregate_matrix([UpdateSummary("b", 1, 1, 1)], deltas)
    assert "'base.weight' is declared frozen" in result.rejections["b"]


def test_servers_keep_frozen_tensors_and_refuse_their_changes(tmp_path):
    path = tmp_path / "initial.safetensors"
    write_model(create_weights(), path, {"layerfair.frozen": json.dumps(FROZEN_PATTERNS)})
    rounds = RoundSettings(round_seconds=0.2)
    with (
        LocalCluster.create(tmp_path, path, 1, ["a"], rounds=rounds, cpu_count=2) as cluster,
        Client(cluster.member_kits["a"]) as client,
    ):
        model = client.fetch_model()
        # Without frozen_names, the client leaves the check to the server.
        unchecked = Model(model.version, model.digest, model.published_weights)
        with pytest.raises(InvalidUpdateError, match=r"'base\.weight' is declared frozen"):
            client.submit_update(unchecked, train(model.weights, "base.weight"), EVALUATION)
        client.submit_update(model, train(model.weights), EVALUATION)
        published = client.fetch_model(after_version=0, timeout=60)
    check_only_the_adapter_changed(published.weights)
    assert model.frozen_names == published.frozen_names == FROZEN_NAMES


def test_a_model_without_frozen_tensors_is_published_without_metadata():
    schema = build_schema({"weight": np.ones(2, np.float32)})
    assert b"__metadata__" not in get_model_header(schema).encoded


def test_freezing_one_name_of_a_tied_tensor_freezes_all_of_them():
    weights = dict.fromkeys("abc", np.ones(2, np.float32))
    schema = build_schema(weights, tied_names=[["a", "b"]], frozen=["a"])
    assert [tensor.is_frozen for tensor in schema.tensors] == [True, True, False]


@pytest.mark.parametrize(
    ("name", "value", "arguments", "message"),
    [
        ("weight", -np.inf, {}, "'weight' holds the non-finite value -inf"),
        ("scale", np.nan, {"buffers": ["scale"]}, "'scale' holds the non-finite value nan"),
        ("running_var", np.inf, {"frozen": ["running_var"]}, "'running_var' holds the non-finite"),
        ("weight", 1, {"frozen": ["*"]}, "every tensor of the model is frozen"),
        ("weight", 1, {"frozen": ["wieght"]}, "'wieght' matches no tensor"),
    ],
)
def test_diverged_models_and_invalid_declarations_are_refused(name, value, arguments, message):
    weights = {name: np.array([1, value], np.float32), "bias": np.ones(2, np.float32)}
    with pytest.raises(InvalidModelError, match=message):
        build_schema(weights, **arguments)


def test_init_adds_its_frozen_patterns_to_those_of_the_file(tmp_path):
    path, directory = tmp_path / "initial.safetensors", tmp_path / "deployment"
    write_model(create_weights(), path, {"layerfair.frozen": '["placeholder"]'})
    run_command(
        None,
        "init",
        "--model",
        path,
        "--members",
        "1",
        "--directory",
        directory,
        "--frozen",
        "base.w*",
    )
    config = Deployment(directory).load_server_configs()[0]
    assert get_frozen_names(map_weights(config.initial_model_path)[1]) == FROZEN_NAMES
