"""Equal tensors that could be tied or be copies are refused until the model declares which."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from layerfair import FairAggregator, MemberUpdate
from layerfair.errors import InvalidModelError
from layerfair.tensors.model_file import import_model

MATRIX = np.arange(4, dtype=np.float32).reshape(2, 2)


def create_weights(bias=(0, 0)):
    arrays = {"weight": MATRIX, "bias": np.float32(bias)}
    return {f"{index}.{name}": array.copy() for index in (0, 1) for name, array in arrays.items()}


def count_layers(weights, **options):
    return len(FairAggregator(weights, **options).schema.layers)


@pytest.mark.parametrize(
    ("weights", "layers"),
    [
        (create_weights((1, 2)), None),
        ({"0.weight": MATRIX, "1.weight": MATRIX.copy()}, None),
        ({"embedding.weight": MATRIX, "head.weight": MATRIX.copy()}, None),
        (create_weights(), None),
        (create_weights((1, 2)) | {"embedding.weight": MATRIX.copy()}, None),
        (create_weights((1, 2)) | {"head.weight": -MATRIX}, {"last": ["1.*", "head.*"]}),
    ],
    ids=[
        "copied blocks",
        "single tensors",
        "different modules",
        "zero biases",
        "an equal tensor outside the copies",
        "unequal layers",
    ],
)
def test_an_ambiguous_tie_is_refused(tmp_path, weights, layers):
    with pytest.raises(InvalidModelError, match="could be tied or be separate copies"):
        FairAggregator(weights, layers=layers)
    save_file(weights, tmp_path / "source")
    with pytest.raises(InvalidModelError, match="could be tied or be separate copies"):
        import_model(tmp_path / "source", tmp_path / "model", layers)


def test_a_declaration_or_shared_memory_resolves_it():
    weights = create_weights()
    assert count_layers(weights, tied_names=[]) == 2
    assert count_layers(weights, tied_names=[["0.weight", "1.weight"]]) == 1
    assert count_layers(weights, layers={"both": ["*"]}) == 1
    assert count_layers(weights | {"1.weight": weights["0.weight"]}) == 1


@pytest.mark.parametrize(("tied", "layer_count"), [("[]", 2), ('[["0.weight", "1.weight"]]', 1)])
def test_a_published_file_keeps_the_declaration(tmp_path, tied, layer_count):
    save_file(create_weights(), tmp_path / "source", {"layerfair.tied": tied})
    schema = import_model(tmp_path / "source", tmp_path / "model")
    assert len(schema.layers) == layer_count
    assert import_model(tmp_path / "model", tmp_path / "again").layers == schema.layers


def test_a_saved_aggregator_keeps_the_declaration(tmp_path):
    FairAggregator(create_weights(), tied_names=[]).save(tmp_path / "state")
    assert len(FairAggregator.load(tmp_path / "state").schema.layers) == 2


def test_equal_copies_in_one_layer_train_separately_after_loading(tmp_path):
    FairAggregator(create_weights(), layers={"both": ["*"]}, tied_names=[]).save(tmp_path / "state")
    update = MemberUpdate("m", create_weights() | {"1.weight": -MATRIX}, 0.5, 100)
    assert not FairAggregator.load(tmp_path / "state").aggregate([update]).rejections
