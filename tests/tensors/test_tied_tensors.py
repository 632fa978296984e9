"""An update that would separate tensors that were declared tied is refused."""

import json

import numpy as np
import pytest
from support.members import EVALUATION

from layerfair import Client, FairAggregator, MemberUpdate
from layerfair.aggregation import UpdateSummary
from layerfair.cluster.local import LocalCluster
from layerfair.config import RoundSettings
from layerfair.errors import InvalidModelError, InvalidUpdateError
from layerfair.tensors.model_file import TIED_METADATA_KEY, import_model, write_model

TIED_NAMES = [["a.weight", "b.weight"], ["a.running_mean", "b.running_mean"]]


def create_weights(seed=0):
    generator = np.random.default_rng(seed)
    matrix, vector = (generator.standard_normal(shape, np.float32) for shape in ((40, 40), 3))
    weights = dict.fromkeys(TIED_NAMES[0], matrix) | dict.fromkeys(TIED_NAMES[1], vector)
    return weights | {"c.empty": np.zeros(0, np.int64)}


def separate_tensor(weights, name):
    array = weights[name].copy()
    array.flat[-1] += 5
    return weights | {name: array}


@pytest.mark.parametrize("name", ["b.weight", "a.running_mean"])
def test_aggregator_rejects_an_update_that_separates_tied_tensors(name, tmp_path):
    FairAggregator(create_weights(), tied_names=TIED_NAMES).save(tmp_path / "aggregator")
    aggregator = FairAggregator.load(tmp_path / "aggregator")
    deltas = {"tied": create_weights(1), "untied": separate_tensor(create_weights(2), name)}
    rows = [np.concatenate([d[key].ravel() for key in sorted(d)]) for d in deltas.values()]
    summaries = [UpdateSummary(key, 0.5, 100, 1) for key in deltas]
    for result in (
        aggregator.aggregate(MemberUpdate(key, delta, 0.5, 100) for key, delta in deltas.items()),
        aggregator.aggregate_matrix(summaries, np.float32(rows)),
    ):
        assert result.rejections.keys() == {"untied"}
        assert f"{name!r}" in result.rejections["untied"]
        assert all(np.array_equal(*map(result.weights.get, group)) for group in TIED_NAMES)


def test_tensors_that_are_only_equal_or_transposed_may_change_differently():
    matrix, delta = create_weights()["a.weight"], create_weights(1)["a.weight"]
    update = MemberUpdate("m", {"a": delta, "b": delta.T}, 0.5, 100)
    for first, second, tied_names in [
        (matrix, matrix, None),
        (matrix, matrix.T, [["a", "b"]]),
        (0 * matrix, 0 * matrix, [["a", "b"]]),
    ]:
        aggregator = FairAggregator({"a": first, "b": second}, tied_names=tied_names)
        assert not aggregator.aggregate([update]).rejections


@pytest.mark.parametrize("layers", [None, {"all": ["*.weight"]}])
def test_published_model_keeps_its_ties_and_digest_when_it_is_imported(layers, tmp_path):
    write_model(create_weights(), tmp_path / "saved", {TIED_METADATA_KEY: json.dumps(TIED_NAMES)})
    first = import_model(tmp_path / "saved", tmp_path / "first", layers)
    second = import_model(tmp_path / "first", tmp_path / "second")
    assert first == second
    assert sorted(map(list, second.tied_pairs)) == sorted(TIED_NAMES)
    assert (tmp_path / "first").read_bytes() == (tmp_path / "second").read_bytes()


def test_server_refuses_an_update_that_separates_tied_tensors(tmp_path):
    write_model(create_weights(), tmp_path / "saved", {TIED_METADATA_KEY: json.dumps(TIED_NAMES)})
    settings = {"cpu_count": 2, "rounds": RoundSettings(round_seconds=0.1)}
    with LocalCluster.create(tmp_path / "c", tmp_path / "saved", 1, ["m"], **settings) as cluster:
        for dtype in ("float32", "bfloat16", "int4"):
            with Client(cluster.member_kits["m"], upload_dtype=dtype) as client:
                model = client.fetch_model(timeout=60)
                trained = create_weights(model.version + 1)
                for name in ("b.weight", "a.running_mean"):
                    with pytest.raises(InvalidUpdateError, match="are tied in this model"):
                        client.submit_update(model, separate_tensor(trained, name), EVALUATION)
                client.submit_update(model, trained, EVALUATION)
                weights = client.fetch_model(model.version, 60).weights
                for first, second in TIED_NAMES:
                    assert weights[first].tobytes() == weights[second].tobytes()
                    assert (weights[first] != model.weights[first]).any()


@pytest.mark.parametrize(
    ("name", "is_transposed", "message"),
    [("b.weight", True, "not in the same order"), ("b.running_mean", False, "are buffers")],
)
def test_tie_that_steps_would_separate_is_refused_at_import(name, is_transposed, message, tmp_path):
    matrix = create_weights()["a.weight"]
    weights = {"a.weight": matrix, name: matrix.T if is_transposed else matrix}
    write_model(weights, tmp_path / "saved", {TIED_METADATA_KEY: json.dumps([list(weights)])})
    with pytest.raises(InvalidModelError, match=message):
        import_model(tmp_path / "saved", tmp_path / "imported")
