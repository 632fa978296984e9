"""A deployment that starts from an exported model has the same schema and digest."""

import hashlib
from contextlib import closing

import numpy as np
from support.cluster import create_small_weights, start_cluster
from support.commands import run_command
from support.members import publish_next_version

from layerfair import Client
from layerfair.cluster.local import LocalCluster
from layerfair.tensors.model_file import TIED_METADATA_KEY, import_model, write_model


def test_exported_file_alone_gives_the_same_schema_and_digest(tmp_path):
    weights = create_small_weights() | {"input.scale": np.ones(16, np.float32)}
    options = {"layers": {"all": ["*.weight"]}, "buffers": ["input.*"]}
    with (
        start_cluster(tmp_path / "first", weights, round_seconds=0.05, **options) as first,
        Client(first.member_kits["member-001"]) as client,
    ):
        model = publish_next_version(client)
        run_command(first.admin_kit, "model", "export", "-o", tmp_path / "exported")
    path = (tmp_path / "exported").rename(tmp_path / "moved.safetensors")
    with closing(LocalCluster.create(tmp_path / "second", path, 1, ["a"])) as second:
        config = second.servers[0].config
    assert config.schema_path.read_bytes() == first.servers[0].config.schema_path.read_bytes()
    for model_path in (path, config.initial_model_path):
        assert hashlib.sha256(model_path.read_bytes()).hexdigest() == model.digest


def test_equal_tensors_that_were_not_tied_stay_in_their_own_layers(tmp_path):
    weights = dict.fromkeys(["a.weight", "b.weight", "c.weight"], np.arange(4, dtype=np.float32))
    write_model(weights, tmp_path / "initial", {TIED_METADATA_KEY: "[]"})
    import_model(tmp_path / "initial", tmp_path / "published", frozen=["c.*"])
    schema = import_model(tmp_path / "published", tmp_path / "imported")
    assert [layer.name for layer in schema.layers] == ["a", "b", "(frozen tensors)"]
