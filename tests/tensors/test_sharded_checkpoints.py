"""`layerfair init` reads a sharded checkpoint through its index, and refuses a lone shard."""

import json

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file
from support.cluster import create_small_weights
from support.commands import run_command

from layerfair.errors import InvalidModelError
from layerfair.tensors.model_file import import_model

SHARD_NAMES = ("model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors")
WEIGHTS = create_small_weights()


def write_checkpoint(directory, shard_names=SHARD_NAMES, **index_changes):
    weight_map = {name: shard_names[name.startswith("fc2")] for name in WEIGHTS}
    for shard_name in shard_names:
        shard = {name: array for name, array in WEIGHTS.items() if weight_map[name] == shard_name}
        save_file(shard, directory / shard_name, {"format": "pt"})
    path = directory / "model.safetensors.index.json"
    path.write_text(json.dumps({"metadata": {}, "weight_map": weight_map | index_changes}))
    return path


def test_init_reads_every_shard_of_the_index(tmp_path):
    options = ["--members=1", "--server=localhost", f"--directory={tmp_path / 'deployment'}"]
    run_command(None, "init", "--model", write_checkpoint(tmp_path), *options)
    imported = load_file(tmp_path / "deployment/servers/server-1/initial.safetensors")
    np.testing.assert_equal(imported, WEIGHTS)


@pytest.mark.parametrize("shard_names", [SHARD_NAMES, ("a.safetensors", "b.safetensors")])
def test_lone_shard_is_refused(tmp_path, shard_names):
    index_path = write_checkpoint(tmp_path, shard_names)
    if shard_names == SHARD_NAMES:
        index_path.unlink()
    with pytest.raises(InvalidModelError, match=f"one shard.*{index_path.name}"):
        import_model(tmp_path / shard_names[0], tmp_path / "imported")


def test_only_shard_is_the_whole_model(tmp_path):
    name = "model-00001-of-00001.safetensors"
    write_checkpoint(tmp_path, (name, name))
    assert import_model(tmp_path / name, tmp_path / "imported").tensor_by_name.keys() == set(
        WEIGHTS
    )


@pytest.mark.parametrize(
    ("index_changes", "message"),
    [
        ({"head": SHARD_NAMES[0]}, "lacks tensor 'head'"),
        ({"head": "absent.safetensors"}, "absent.safetensors"),
        ({"fc1.bias": SHARD_NAMES[1]}, "has the unlisted tensor 'fc1.bias'"),
        ({"head": 1}, "weight_map"),
    ],
)
def test_index_that_differs_from_its_shards_is_refused(tmp_path, index_changes, message):
    with pytest.raises(InvalidModelError, match=message):
        import_model(write_checkpoint(tmp_path, **index_changes), tmp_path / "imported")
