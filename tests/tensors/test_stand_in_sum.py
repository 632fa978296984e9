"""One pass over the members gives the update of the definition, which needs two."""

import itertools

import numpy as np
import pytest

from layerfair.protocol.stand_in import StandInRequest
from layerfair.tensors.reference_file import Reference
from layerfair.tensors.stand_in import compute_stand_in
from layerfair.tensors.stand_in_sum import GradientSum, compute_norm


def compute_expected_delta(gradients, divergences, weights, outlier_count):
    norms = np.linalg.norm(gradients, axis=1)
    lengths = divergences / norms
    lengths = np.minimum(lengths, 2 * np.sort(lengths)[-1 - min(outlier_count, len(norms) // 2)])
    total = (weights * lengths / norms) @ gradients
    return -4 * (weights @ lengths**2) * total / (total @ total) if total.any() else total


def compute_deltas(lengths, outlier_count=1, gradient_scale=1.0):
    """Return the actual and the expected delta, and the number of forward passes."""
    generator, member_indexes = np.random.default_rng(0), []
    gradients = generator.normal(0, gradient_scale, (len(lengths), 50)).astype("f4").astype("f8")
    errors = np.sqrt(2 * np.array(lengths) * np.linalg.norm(gradients, axis=1))
    weights = generator.uniform(0.5, 1, len(lengths))

    def run_forward(inputs):
        member_indexes.append(index := int(inputs["x"][0]))
        return np.full(128, errors[index]), lambda _: {"weight": gradients[index].reshape(5, 10).T}

    member_ids = [f"{index:03d}" for index in range(len(lengths))]
    references = {key: Reference({"x": np.full(16, int(key))}, "values") for key in member_ids}
    request = StandInRequest(0, dict(zip(member_ids, weights, strict=True)), (), outlier_count)
    targets = dict.fromkeys(member_ids, np.zeros(128, np.float32))
    delta = compute_stand_in(request, references, targets, run_forward).delta["weight"].T.ravel()
    expected = compute_expected_delta(gradients, errors**2 / 2, weights, outlier_count)
    return delta, expected, len(member_indexes)


def assert_equal_within_rounding(actual, expected):
    assert np.linalg.norm(actual - expected) <= 5e-6 * np.linalg.norm(expected)


@pytest.mark.parametrize("outlier_count", [1, 2])
@pytest.mark.parametrize(
    "lengths", [(1, 1.5, 1.2, 5), (1, 1.5, 20, 30), (1, 1.5, 1e6, 1e18), (0, 0, 0, 1), (0, 1, 2, 9)]
)
def test_limit_on_the_lengths_holds_in_every_order(lengths, outlier_count):
    for ordered in itertools.permutations(np.array(lengths) * 1e-12):
        assert_equal_within_rounding(*compute_deltas(ordered, outlier_count)[:2])


@pytest.mark.parametrize("gradient_scale", [1e-30, 1e-20, 1e20, 1e30])
def test_gradients_may_have_any_magnitude(gradient_scale):
    assert_equal_within_rounding(*compute_deltas([1, 9, 2, 1.5], 1, gradient_scale)[:2])


def test_only_members_whose_limit_changes_are_differentiated_again():
    assert compute_deltas(np.linspace(1, 1.9, 100), 5)[2] == 100
    actual, expected, pass_count = compute_deltas(np.random.default_rng(0).lognormal(0, 1, 200), 10)
    assert_equal_within_rounding(actual, expected)
    assert 200 < pass_count < 220


@pytest.mark.parametrize("scale", [0, 1e-40, 1e-22, 1, 1e18, 1e37])
def test_norm_matches_float64(scale):
    values = np.random.default_rng(0).normal(0, scale, 200_001).astype(np.float32)
    expected = np.linalg.norm(values.astype(np.float64))
    gradients = {"a": values[:-1], "b": values[-1:].reshape(()), "c": values[:0]}
    assert compute_norm(gradients) == pytest.approx(expected, rel=2e-6, abs=0)


def test_tensor_that_only_some_members_use_is_summed():
    total, ones = GradientSum(), np.ones(3, np.float32)
    total.add_gradients({"a": ones}, 1.0)
    total.add_gradients({"a": ones, "b": ones}, 100.0)
    sums = [total.scale * total.values[name] for name in "ab"]
    np.testing.assert_allclose(sums, [101 * ones, 100 * ones], rtol=1e-6)
