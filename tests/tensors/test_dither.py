"""Steps below half an ulp of a 16-bit model accumulate."""

import ml_dtypes
import numpy as np
import pytest
from support.cluster import start_cluster
from support.compact import Member
from support.members import EVALUATION

from layerfair import FairAggregator, MemberUpdate
from layerfair.aggregation import AggregationSettings

DTYPES = [np.float16, ml_dtypes.bfloat16]


def create_aggregator(weights):
    return FairAggregator(weights, settings=AggregationSettings(strategy="average"))


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("ulp_fraction", [0.3, -0.05, 0.004])
def test_a_constant_step_moves_every_value_as_far_as_in_float32(dtype, ulp_fraction):
    ulp, round_count = float(ml_dtypes.finfo(dtype).eps), 100
    aggregator = create_aggregator({"a.weight": np.full(2000, 1.5, dtype)})
    delta = {"a.weight": np.full(2000, ulp_fraction * ulp, np.float32)}
    for version in range(round_count):
        result = aggregator.aggregate([MemberUpdate("a", delta, 1.0, 10, version)])
    distances = (result.weights["a.weight"].astype(np.float64) - 1.5) / ulp
    assert distances.mean() == pytest.approx(round_count * ulp_fraction, rel=0.02)
    assert np.abs(distances - round_count * ulp_fraction).max() < 3


@pytest.mark.parametrize("dtype", DTYPES)
def test_a_sum_that_the_dtype_holds_is_exact_and_any_other_is_a_neighbour(dtype):
    values = np.arange(1, 0x5000, dtype=np.uint16).view(dtype).astype(np.float32)
    lower, upper = values[:-1], values[1:]
    delta = {"a.exact": -values, "a.between": (lower + upper) / 2}
    aggregator = create_aggregator({name: np.zeros(len(delta[name]), dtype) for name in delta})
    weights = aggregator.aggregate([MemberUpdate("a", delta, 1.0, 10, 0)]).weights
    assert (weights["a.exact"] == -values).all()
    assert ((weights["a.between"] == lower) | (weights["a.between"] == upper)).all()
    assert (weights["a.between"] == upper).mean() == pytest.approx(0.5, abs=0.01)


def test_a_server_accumulates_small_steps_and_keeps_tied_tensors_equal(tmp_path):
    ulp, round_count = 2.0**-7, 10
    weights = {name: np.full(50_000, 1.5, ml_dtypes.bfloat16) for name in ("a.first", "a.tied")}
    settings = {"strategy": "average", "round_seconds": 0.01, "evaluation_timeout": 0}
    with start_cluster(tmp_path, weights, **settings) as cluster:
        member = Member(cluster, 1, "float32")
        model, _ = member.fetch_model()
        for _ in range(round_count):
            trained = {k: v.astype(np.float32) + 0.2 * ulp for k, v in model.weights.items()}
            member.client.submit_update(model, trained, EVALUATION)
            model, downloaded_fraction = member.fetch_model(model.version)
            assert downloaded_fraction < 0.5
    distances = (model.weights["a.first"].astype(np.float64) - 1.5) / ulp
    assert distances.mean() == pytest.approx(0.2 * round_count, rel=0.02)
    assert model.weights["a.first"].tobytes() == model.weights["a.tied"].tobytes()
