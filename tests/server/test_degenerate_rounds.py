import json

import ml_dtypes
import numpy as np
import pytest
from support.cluster import create_small_weights, start_cluster
from support.raw_api import assert_no_unexpected_errors, connect_members

MEMBER_COUNT = 4
SETTINGS = {
    "round_seconds": 0.01,
    "evaluation_timeout": 0,
    "member_count": MEMBER_COUNT,
    "report_visibility": "named",
}


def create_mixed_weights():
    generator = np.random.default_rng(0)
    return create_small_weights() | {
        "half.weight": generator.standard_normal(40).astype(np.float16),
        "brain.weight": generator.standard_normal(40).astype(ml_dtypes.bfloat16),
        "double.weight": generator.standard_normal(40),
        "frozen.weight": np.array([-0.0, 1e-45, 3e38, 1, 2, 3], np.float32),
        "norm.running_mean": np.zeros(5, np.float32),
        "norm.running_var": np.ones(5, np.float32),
        "norm.num_batches_tracked": np.array(5, np.int64),
        "norm.mask": np.array([True, False]),
    }


def refuse_constant(name):
    raise AssertionError(f"the report holds {name}")


def run_round(members, model, deltas, evaluations):
    """Return the next model, after checking what must hold for any accepted input."""
    for member, delta, evaluation in zip(members, deltas, evaluations, strict=True):
        delta = delta | {"frozen.weight": np.zeros(6, np.float32)}
        response = member.put_update(f"u{model.version}", model, delta, **evaluation)
        assert response.status == 200, response
    result = members[0].fetch_model(model.version)
    for member, evaluation in zip(members, evaluations, strict=True):
        assert member.put_evaluation(result, **evaluation).status == 204
    members[0].wait_for_report(result.version)
    body = members[0].request("GET", f"/v1/reports/{result.version}").body
    report = json.loads(body, parse_constant=refuse_constant)
    assert len(report["updates"]) + len(report["rejected_updates"]) == len(members)
    assert all((layer["min_cosine"] or 0) >= -1e-6 for layer in report["layers"])
    for name, array in create_mixed_weights().items():
        published = result.weights[name]
        assert (published.dtype, published.shape) == (array.dtype, array.shape)
        assert np.isfinite(published.astype(np.float64)).all()
    assert result.weights["frozen.weight"].tobytes() == model.weights["frozen.weight"].tobytes()
    assert (result.weights["norm.running_var"] >= 0).all()
    return result


def fill_delta(model, value):
    return {name: np.full(array.shape, value, np.float32) for name, array in model.weights.items()}


@pytest.mark.parametrize("member_count", [1, MEMBER_COUNT])
def test_zero_and_identical_updates_give_the_exact_step(tmp_path, member_count):
    weights = create_mixed_weights()
    with start_cluster(tmp_path, weights, min_updates=member_count, **SETTINGS) as cluster:
        members = connect_members(cluster)[:member_count]
        initial = members[0].fetch_model()
        evaluations = [{"loss": 0, "accuracy": 0, "sample_count": 1}] * member_count
        model = run_round(members, initial, [fill_delta(initial, 0)] * member_count, evaluations)
        assert model.digest == initial.digest
        assert members[0].wait_for_report(1)["fairness_score"] == 1

        delta = model.create_delta() | {
            "fc2.weight": np.zeros((4, 32), np.float32),
            "fc2.bias": np.zeros(4, np.float32),
            "norm.running_mean": np.full(5, 0.5, np.float32),
            "norm.running_var": np.array([-3, -1, -0.5, 0, 2], np.float32),
            "norm.num_batches_tracked": np.array(4, np.int64),
        }
        stepped = run_round(members, model, [delta] * member_count, evaluations).weights
        assert stepped["fc2.weight"].tobytes() == weights["fc2.weight"].tobytes()
        np.testing.assert_allclose(stepped["norm.running_mean"], 0.5, 1e-6)
        np.testing.assert_allclose(stepped["norm.running_var"][2:], [0.5, 1, 3], 1e-6)
        assert stepped["norm.num_batches_tracked"] == 9
        change = (stepped["fc1.weight"] - weights["fc1.weight"]).ravel()
        assert np.corrcoef(change, delta["fc1.weight"].ravel())[0, 1] > 0.9999
        assert_no_unexpected_errors(cluster)


@pytest.mark.parametrize("strategy", ["projected", "min-norm"])
def test_extreme_accepted_input_never_stops_the_rounds(tmp_path, strategy):
    generator = np.random.default_rng(0)
    scales = [0, 1e-45, 1e-23, 1e-18, 1e-3, 1, 1e15]
    with start_cluster(
        tmp_path, create_mixed_weights(), min_updates=MEMBER_COUNT, strategy=strategy, **SETTINGS
    ) as cluster:
        members = connect_members(cluster)
        model = members[0].fetch_model()
        for round_index in range(36):
            deltas = [
                {
                    name: np.array(
                        generator.choice(scales) * generator.choice([-0.999, 0.999], array.shape),
                        np.float32,
                    )
                    for name, array in model.weights.items()
                }
                for _ in members
            ]
            if round_index % 3 == 1:
                deltas[1] = {name: np.asarray(-array) for name, array in deltas[0].items()}
            if round_index % 3 == 2:
                deltas = [fill_delta(model, 0.999 * generator.choice(scales))] * MEMBER_COUNT
            evaluations = [
                {
                    "loss": generator.choice([0, 5e-324, 1e-300, 1e-23, 1, 1e30]),
                    "accuracy": generator.choice([0, 5e-324, 1e-200, 1]),
                    "sample_count": int(generator.choice([0, 1, 10**12])),
                    "confusion_matrix": generator.choice([0, 10**12], (2, 2)).tolist(),
                }
                for _ in members
            ]
            model = run_round(members, model, deltas, evaluations)
        assert_no_unexpected_errors(cluster)
