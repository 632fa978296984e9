"""A library's checkpoint may differ from the state_dict of the library's current module."""

import ast

import pytest
from support.commands import run_command
from support.gradients import create_model
from support.torch_models import adapter, evaluate, torch, train

from layerfair import Client
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import InvalidModelError
from layerfair.tensors.model_file import map_weights, write_model

WEIGHTS = {name: tensor.numpy() for name, tensor in create_model().state_dict().items()}
# Like those in the files of all-MiniLM-L6-v2, distilgpt2 and t5-small.
OBSOLETE = {
    "0.position_ids": torch.arange(8)[None].numpy(),
    "attention.bias": torch.ones(1, 1, 128, 128).tril().numpy(),
    "relative_attention_bias.weight": torch.linspace(-1, 1, 32).numpy(),
}


def create_cluster(directory, weights):
    write_model(weights, path := directory / "model.safetensors", {"format": "pt"})
    rounds = RoundSettings(round_seconds=0.2, evaluation_timeout=0.2, release_interval=2)
    return LocalCluster.create(directory, path, 1, ["a"], rounds=rounds, cpu_count=2)


def test_the_option_that_the_error_names_ignores_obsolete_tensors(tmp_path):
    with create_cluster(tmp_path, WEIGHTS | OBSOLETE) as cluster:
        kit, model = cluster.member_kits["a"], create_model()
        with pytest.raises(InvalidModelError, match="save_initial_model") as error:
            adapter.run_member(kit, model, train, evaluate)
        options = {"local_tensors": ast.literal_eval(str(error.value).split("local_tensors=")[1])}
        adapter.run_member(kit, model, train, evaluate, round_count=3, keep_best_of=1, **options)
        run_command(cluster.admin_kit, "model", "release", 3)
        adapter.load_released_model(kit, released := create_model(), **options)
        adapter.load_best_model(kit, best := create_model())
        run_command(cluster.admin_kit, "model", "export", "-o", tmp_path / "export.safetensors")
    exported, header = map_weights(tmp_path / "export.safetensors")
    assert header.metadata["format"] == "pt"
    assert all((exported[name] == array).all() for name, array in OBSOLETE.items())
    assert evaluate(model).loss < evaluate(create_model()).loss
    assert evaluate(released) == evaluate(best) == evaluate(model)


def test_the_file_that_the_error_names_replaces_a_checkpoint_with_other_names(tmp_path):
    weights = {f"transformer.{name}": array for name, array in WEIGHTS.items()}
    with create_cluster(tmp_path, weights | OBSOLETE) as cluster:
        kit, model = cluster.member_kits["a"], create_model()
        with pytest.raises(InvalidModelError, match=r"save_initial_model instead$"):
            adapter.run_member(kit, model, train, evaluate)
        adapter.save_initial_model(model, path := tmp_path / "saved.safetensors")
        run_command(cluster.admin_kit, "model", "replace", path)
        with Client(kit) as client:
            client.fetch_model(after_version=0, timeout=60)
        adapter.run_member(kit, model, train, evaluate, round_count=1)
    assert evaluate(model).loss < evaluate(create_model()).loss
