"""Transformers 4 loads a safetensors file only if it has no metadata, or names its format."""

import numpy as np
import pytest

from layerfair.tensors.model_file import (
    import_model,
    map_weights,
    save_transformers_copy,
    write_model,
)

WEIGHTS = {f"{index}.weight": index + np.arange(4, dtype=np.float32) for index in range(3)}


@pytest.mark.parametrize(
    ("metadata", "options"),
    [
        ({"format": "pt"}, {}),
        ({"layerfair.frozen": '["0.weight"]'}, {}),
        (None, {"frozen": ["0.*"]}),
        (None, {"buffers": ["0.*"]}),
        (None, {"layers": {"all": ["*"]}}),
    ],
)
def test_a_published_file_with_metadata_names_its_format(tmp_path, metadata, options):
    write_model(WEIGHTS, tmp_path / "source", metadata)
    import_model(tmp_path / "source", tmp_path / "published", **options)
    assert map_weights(tmp_path / "published")[1].metadata.get("format") == "pt"
    import_model(tmp_path / "published", tmp_path / "again")
    assert (tmp_path / "again").read_bytes() == (tmp_path / "published").read_bytes()


@pytest.mark.parametrize("metadata", [None, {"format": "pt", "layerfair.frozen": "[]"}])
def test_an_export_that_transformers_accepts_removes_an_earlier_copy(tmp_path, metadata):
    write_model(WEIGHTS, path := tmp_path / "export", {"layerfair.frozen": '["0.weight"]'})
    assert map_weights(save_transformers_copy(path))[1].metadata["format"] == "pt"
    write_model(WEIGHTS, path, metadata)
    assert save_transformers_copy(path) is None
    assert list(tmp_path.iterdir()) == [path]
