"""The errors of Gram matrices and sketches do not reach the step."""

import numpy as np
import pytest
from support.aggregation import compute_cosines
from support.known_issues import check_promise, mark_known_issue
from support.member_rounds import run_round

from layerfair import Encodings, Evaluation, FairAggregator, MemberUpdate


@pytest.mark.slow
def test_cancelling_sign_compressed_updates_keep_the_cosine_bound():
    aggregator, generator = FairAggregator({"w": np.zeros(1000)}), np.random.default_rng(0)
    cosines = []
    for _ in range(600):  # Which rounds fail depends on the summation order of the BLAS kernel.
        values = generator.normal(generator.normal(0, generator.uniform(0, 3), 1000), 1, (3, 1000))
        deltas = np.float32(np.sign(values) * generator.uniform(0.005, 0.01))
        deltas[1] = -deltas[0]
        cosines.append(compute_cosines(deltas, run_round(aggregator, deltas)).min())
    assert min(cosines) >= -1e-6, f"the lowest cosine is {min(cosines):.3g}"


def aggregate_deltas(deltas_by_name, **options):
    """Return the result of a first round, whose weights are its step."""
    weights = {name: np.zeros(deltas.shape[1]) for name, deltas in deltas_by_name.items()}
    updates = [
        MemberUpdate(f"m{index}", dict(zip(weights, arrays, strict=True)), 0.5, 100)
        for index, arrays in enumerate(zip(*deltas_by_name.values(), strict=True))
    ]
    layers = {name: [name] for name in weights}
    return FairAggregator(weights, layers=layers, tied_names=(), **options).aggregate(updates)


@pytest.mark.parametrize("strategy", ["projected", "min-norm"])
@pytest.mark.parametrize("size", [2, 60])
def test_reported_min_cosine_is_that_of_the_step_if_updates_nearly_cancel(strategy, size):
    errors = []
    for generator in map(np.random.default_rng, range(30)):
        deltas = generator.standard_normal((2, size), np.float32)
        deltas[1] = 0.01 * deltas[1] - deltas[0]
        result = aggregate_deltas({"w": deltas}, strategy=strategy)
        if result.layers[0].status == "solved":
            cosine = compute_cosines(deltas, result.weights["w"]).min()
            errors.append(abs(result.layers[0].min_cosine - cosine))
    assert len(errors) > 15
    assert max(errors) < 5e-7


@pytest.mark.parametrize("strategy", ["projected", "min-norm"])
@pytest.mark.parametrize("scale", [1e-19, 1e-30, 1e-44])
def test_negligible_layer_of_an_update_is_zero(strategy, scale):
    first, second = 1 + 0.5 * np.random.default_rng(0).standard_normal((2, 3, 64))
    negligible, zero = (
        aggregate_deltas({"a": first * [[factor], [1], [1]], "b": second}, strategy=strategy)
        for factor in (-scale, 0)
    )
    assert negligible.weights["a"].any()
    assert negligible.layers == zero.layers
    np.testing.assert_equal(negligible.weights, zero.weights)


@pytest.mark.slow
def test_sketched_step_has_the_length_of_the_exact_step():
    size, lengths = 131_072, {}
    scales = np.float32(1e-3 / (1 + np.arange(size) / 20_000))
    for encoding in ("int8", "float32"):
        generator, encodings = np.random.default_rng(0), Encodings("float32", encoding)
        aggregator = FairAggregator({"w": np.zeros(size)}, encodings=encodings)
        rounds = (scales * generator.standard_normal((64, size), np.float32) for _ in range(6))
        lengths[encoding] = [np.linalg.norm(run_round(aggregator, deltas)) for deltas in rounds]
    error = np.abs(np.divide(lengths["int8"], lengths["float32"]) - 1).max()
    assert error < 0.005, f"the lengths differ by {error:.1%}"


def measure_steps_with_late_updates(step_encoding):
    """Return the lengths of ten steps. Of 64 members, all but six are two rounds late."""
    size, generator, lengths = 131_072, np.random.default_rng(2), []
    scales = np.float32(1e-3 / (1 + np.arange(size) / 20_000))
    encodings = Encodings("float32", step_encoding)
    aggregator = FairAggregator({"w": np.zeros(size)}, encodings=encodings)
    for version in range(10):
        deltas = scales * generator.standard_normal((64, size), np.float32)
        updates = [
            MemberUpdate(f"m{index}", {"w": delta}, 0.5, 100, max(0, version - 2 * (index >= 6)))
            for index, delta in enumerate(deltas[:6] if version in (1, 2) else deltas)
        ]
        evaluations = {update.member_id: Evaluation(0.5, None, 100) for update in updates}
        previous = aggregator.weights["w"]
        result = aggregator.aggregate(updates, evaluations)
        assert not result.ignored_updates
        lengths.append(np.linalg.norm(result.weights["w"] - previous))
    return np.array(lengths)


def test_sketched_step_has_the_length_of_the_exact_step_with_late_updates():
    ratios = measure_steps_with_late_updates("int8") / measure_steps_with_late_updates("float32")
    error = np.abs(ratios - 1).max()
    assert error < 0.005, f"the lengths differ by {error:.1%}"


@pytest.mark.slow
def test_sketched_step_has_the_length_of_the_exact_step_with_correlated_updates():
    size, lengths = 131_072, {}
    for encoding in ("int8", "float32"):
        generator, encodings = np.random.default_rng(3), Encodings("float32", encoding)
        aggregator = FairAggregator({"w": np.zeros(size)}, encodings=encodings)
        trend, lengths[encoding] = generator.standard_normal(size, np.float32), []
        for _ in range(8):
            mean = 0.3 * (trend + generator.standard_normal(size, np.float32))
            deltas = 1e-3 * (mean + generator.standard_normal((64, size), np.float32))
            lengths[encoding].append(np.linalg.norm(run_round(aggregator, deltas)))
    error = np.abs(np.divide(lengths["int8"], lengths["float32"]) - 1).max()
    assert error < 0.005, f"the lengths differ by {error:.2%}"


def test_layer_that_only_late_updates_change_does_not_distort_the_step_size():
    size, lengths = 131_072, []
    for encoding in ("int8", "float32"):
        generator, weights = np.random.default_rng(1), dict.fromkeys(("a.w", "b.w"), np.zeros(size))
        aggregator = FairAggregator(weights, encodings=Encodings("float32", encoding))
        trend = generator.standard_normal((2, size), np.float32)
        for version, update_count in enumerate((64, 1, 64)):
            deltas = 1e-3 * (trend + generator.standard_normal((64, 2, size), np.float32))
            deltas[0, 1] = 0
            updates = [
                MemberUpdate(f"m{i}", {"a.w": a, "b.w": b}, 0.5, 100, max(0, version - (i > 0)))
                for i, (a, b) in enumerate(deltas[:update_count])
            ]
            evaluations = {update.member_id: Evaluation(0.5, None, 100) for update in updates}
            previous = aggregator.weights["a.w"]
            step = aggregator.aggregate(updates, evaluations).weights["a.w"] - previous
        lengths.append(np.linalg.norm(step))
    assert lengths[0] == pytest.approx(lengths[1], rel=0.005)


@mark_known_issue("squares of values under 1e-18 underflow in the float32 Gram kernels")
def test_step_does_not_conflict_with_a_tiny_update():
    def compute_lowest_cosine(scale):
        deltas = np.zeros((3, 64))
        deltas[:, :2] = [[-scale, scale], [1, 0], [1, 0.2]]
        step = aggregate_deltas({"w": deltas}).weights["w"]
        return compute_cosines(deltas / np.abs(deltas).max(axis=1, keepdims=True), step).min()

    assert compute_lowest_cosine(1e-10) >= -1e-6
    check_promise((cosine := compute_lowest_cosine(1e-19)) >= -1e-6, f"the cosine is {cosine:.2f}")
