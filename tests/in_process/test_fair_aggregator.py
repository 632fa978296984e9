"""FairAggregator as its users call it, including malformed and unusual inputs."""

from dataclasses import replace

import ml_dtypes
import numpy as np
import pytest
from support.aggregation import STRATEGIES, compute_cosines

from layerfair import Evaluation, FairAggregator, MemberUpdate
from layerfair.aggregation import UpdateSummary
from layerfair.errors import ConfigurationError, InvalidModelError
from layerfair.tensors import flatten_delta

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
each_strategy = pytest.mark.parametrize("strategy", STRATEGIES)
SHAPES = {"a.weight": (6, 5), "a.bias": (2,), "b.weight": (40,)}


def create_weights(shapes=SHAPES):
    return {name: np.zeros(shape, np.float32) for name, shape in shapes.items()}


def create_updates(members, seed=0, shapes=SHAPES, loss=0.5):
    generator = np.random.default_rng(seed)
    return [
        MemberUpdate(
            f"member-{member}",
            {name: generator.standard_normal(shape, np.float32) for name, shape in shapes.items()},
            loss,
            sample_count=100,
        )
        for member in members
    ]


def replace_tensors(update, tensors):
    return replace(update, delta=update.delta | tensors)


def assert_equal_weights(actual, expected):
    assert actual.keys() == expected.keys()
    for name, array in expected.items():
        np.testing.assert_array_equal(actual[name], array, strict=True)


def run_rounds(aggregator, seeds, shapes=SHAPES, transform=lambda updates: updates):
    for seed in seeds:
        result = aggregator.aggregate(
            transform(create_updates(range(seed, seed + 6), seed, shapes))
        )
    return result


@each_strategy
def test_applied_step_conflicts_with_no_update(strategy):
    shapes = {"a.weight": (300, 250), "a.bias": (9,), "a.empty": (0,), "b.weight": (40,)}
    aggregator = FairAggregator(create_weights(shapes), strategy=strategy)
    for seed in range(3):
        base, updates = aggregator.weights, create_updates(range(seed, seed + 12), seed, shapes)
        result = aggregator.aggregate(updates)
        assert [len(layer.tensor_names) for layer in result.layers] == [3, 1]
        for layer in result.layers:
            vectors = [
                np.concatenate([tensors[name] for name in layer.tensor_names], axis=None)
                for tensors in (result.weights, base, *(update.delta for update in updates))
            ]
            cosines = compute_cosines(vectors[2:], vectors[0] - vectors[1])
            assert 0 < cosines.min() == pytest.approx(layer.min_cosine, abs=1e-5)
        assert any(layer.history_share > 0 for layer in result.layers) == (seed > 0)


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"a.bias": np.array([0, np.nan], np.float32)}, "'a.bias' changes by nan"),
        ({"a.bias": np.array([0, np.nan], ml_dtypes.bfloat16)}, "'a.bias' changes by nan"),
        ({"a.bias": np.array([np.nan, 0], ml_dtypes.bfloat16)}, "'a.bias' changes by nan"),
        ({"a.bias": np.array([-np.inf, 0], np.float16)}, "'a.bias' changes by -inf"),
        ({"a.bias": np.array([1e18, 0], np.float32)}, "'a.bias' changes by 1e+18"),
        ({"a.bias": np.array([1e300, 0])}, "'a.bias' changes by 1e+300"),
        ({"a.bias": np.zeros(1)}, "expected shape (2,), received (1,)"),
        ({"a.bias": np.array(["x", "y"])}, "'a.bias' has unsupported dtype"),
        ({"a.bias": np.zeros(2, complex)}, "'a.bias' has unsupported dtype"),
        ({"c.bias": np.zeros(2)}, "unexpected tensor: 'c.bias'"),
        ({"delta": {"a.bias": np.zeros(2)}}, "missing tensors: 'a.weight'"),
        ({"delta": None}, "delta must map"),
        ({"loss": "low"}, "loss must be"),
        ({"sample_count": -5}, "sample_count must be"),
        ({"base_version": 1}, "base_version must be"),
        ({"base_version": 0.0}, "base_version must be"),
        ({"member_id": ""}, "member_id must be"),
    ],
)
def test_invalid_update_is_rejected_and_the_round_continues(changes, expected_message):
    *valid, update = create_updates(range(4))
    is_tensor = "." in next(iter(changes))
    invalid = replace_tensors(update, changes) if is_tensor else replace(update, **changes)
    result = FairAggregator(create_weights()).aggregate([invalid, *valid])
    assert list(result.rejections) == [invalid.member_id]
    assert expected_message in result.rejections[invalid.member_id]
    assert_equal_weights(result.weights, FairAggregator(create_weights()).aggregate(valid).weights)


def test_invalid_evaluation_is_reported_and_ignored():
    evaluations = {"member-0": Evaluation(9.0, 1.5, 10), "member-9": Evaluation(0.5, 0.9, 10)}
    result = FairAggregator(create_weights()).aggregate(create_updates(range(3)), evaluations)
    assert list(result.evaluation_rejections) == ["member-0"]
    assert "accuracy" in result.evaluation_rejections["member-0"]
    assert result.rejections == {}


def test_update_past_max_staleness_is_rejected():
    aggregator = FairAggregator(create_weights(), max_staleness=2)
    run_rounds(aggregator, range(3))
    updates = [replace(u, base_version=index) for index, u in enumerate(create_updates(range(2)))]
    assert list(aggregator.aggregate(updates).rejections) == ["member-0"]


def test_later_update_of_a_member_supersedes_the_earlier():
    earlier, later = create_updates([0, 0])
    result = FairAggregator(create_weights()).aggregate([earlier, later])
    assert result.rejections == {}
    assert "superseded" in result.ignored_updates[0]
    np.testing.assert_allclose(result.weights["b.weight"], later.delta["b.weight"], rtol=1e-6)


@pytest.mark.parametrize("invalid_index", [0, 1])
def test_member_whose_valid_update_was_applied_is_not_listed_as_rejected(invalid_index):
    updates = create_updates([0])
    expected = updates[0].delta["b.weight"]
    updates.insert(invalid_index, replace_tensors(updates[0], {"a.bias": np.full(2, np.nan)}))
    result = FairAggregator(create_weights()).aggregate(updates)
    assert result.rejections == {}
    assert list(result.ignored_updates) == [invalid_index]
    np.testing.assert_allclose(result.weights["b.weight"], expected, rtol=1e-6)


def test_round_without_updates_keeps_the_weights():
    aggregator = FairAggregator(create_weights())
    expected = run_rounds(aggregator, range(2)).weights
    result = aggregator.aggregate([])
    assert result.version == 3
    assert_equal_weights(result.weights, expected)
    assert run_rounds(aggregator, [3]).layers[0].history_share > 0


def test_tensor_order_memory_layout_and_byte_order_do_not_matter():
    def rearrange_updates(updates):
        for update in reversed(updates):
            delta = {
                "b.weight": np.repeat(update.delta["b.weight"], 2)[::2],
                "a.bias": update.delta["a.bias"].astype(">f8"),
                "a.weight": np.asfortranarray(update.delta["a.weight"]),
            }
            yield replace(update, delta=delta)

    reversed_weights = dict(reversed(create_weights().items()))
    actual = run_rounds(FairAggregator(reversed_weights), range(3), transform=rearrange_updates)
    assert_equal_weights(
        actual.weights, run_rounds(FairAggregator(create_weights()), range(3)).weights
    )


@each_strategy
@pytest.mark.parametrize("loss", [0.0, 0.5])
@pytest.mark.parametrize(
    ("member_count", "scale"),
    [(1, 0.0), (1, 1e-12), (1, 1e4), (5, 0.0), (5, 1e-12), (5, 1.0), (5, 1e14)],
)
def test_identical_updates_are_applied_as_they_are(strategy, member_count, loss, scale):
    delta = {name: scale * array for name, array in create_updates([0])[0].delta.items()}
    updates = [MemberUpdate(str(index), delta, loss, 10) for index in range(member_count)]
    result = FairAggregator(create_weights(), strategy=strategy).aggregate(updates)
    for name, expected in delta.items():
        np.testing.assert_allclose(result.weights[name], expected, rtol=1e-5)


@each_strategy
def test_update_whose_squares_underflow_counts_as_zero(strategy):
    updates = create_updates(range(3))
    results = [
        FairAggregator(create_weights(), strategy=strategy).aggregate(
            [replace_tensors(updates[0], {"b.weight": np.full(40, value)}), *updates[1:]]
        )
        for value in (1e-23, 0.0)
    ]
    assert results[0].weights["b.weight"].all()
    assert_equal_weights(results[0].weights, results[1].weights)


def test_batch_norm_buffers_are_averaged_and_keep_their_dtype():
    buffers = {"n.running_var": np.ones(3, np.float32), "n.num_batches_tracked": np.array(7)}
    aggregator = FairAggregator(create_weights() | buffers)
    variances = np.array([[0, 2, 0.5], [0, 4, 0.25], [0, 3, 0]], np.float32)
    for seed in range(4):
        base = aggregator.weights["n.running_var"]
        updates = [
            replace_tensors(
                update,
                {"n.running_var": row / (seed + 1) - base, "n.num_batches_tracked": np.array(4)},
            )
            for update, row in zip(
                create_updates(range(3), seed, loss=0.8**seed), variances, strict=True
            )
        ]
        result = aggregator.aggregate(updates)
        variance = result.weights["n.running_var"]
        np.testing.assert_allclose(variance, variances.mean(axis=0) / (seed + 1), atol=1e-6)
        assert (variance >= 0).all()
    assert result.step_size != 1
    np.testing.assert_array_equal(
        result.weights["n.num_batches_tracked"], np.array(23), strict=True
    )
    assert [layer.layer_names for layer in result.layers] == [("a",), ("b",)]


def test_one_member_cannot_dominate_a_buffer():
    updates = [
        MemberUpdate(str(index), {"n.running_mean": np.full(3, value)}, 0.5, 10)
        for index, value in enumerate([1, 1, 1, 1e12])
    ]
    result = FairAggregator({"n.running_mean": np.zeros(3)}).aggregate(updates)
    assert (result.weights["n.running_mean"] < 4).all()


@pytest.mark.parametrize("dtype", [np.float16, ml_dtypes.bfloat16, np.float64])
def test_dtype_is_kept_and_a_frozen_layer_is_bit_identical(dtype):
    weights = {name: array.astype(dtype) for name, array in create_updates([0], 9)[0].delta.items()}
    weights["b.weight"][0] = -0.0

    def freeze_layer(updates):
        for update in updates:
            delta = {name: array.astype(dtype) for name, array in update.delta.items()}
            yield replace(update, delta=delta | {"b.weight": np.zeros(40, dtype)})

    result = run_rounds(FairAggregator(weights), range(3), transform=freeze_layer)
    assert {array.dtype for array in result.weights.values()} == {np.dtype(dtype)}
    assert result.weights["b.weight"].tobytes() == weights["b.weight"].tobytes()
    assert (result.weights["a.weight"] != weights["a.weight"]).any()


def test_step_past_the_float16_range_stays_finite():
    update = MemberUpdate("a", {"w": np.full(2, 1e5)}, 0.5, 10)
    result = FairAggregator({"w": np.zeros(2, np.float16)}).aggregate([update])
    np.testing.assert_array_equal(result.weights["w"], np.finfo(np.float16).max)


def test_tied_tensors_stay_bit_identical():
    shapes = {"a.weight": (9001,), "a.bias": (3,), "b.weight": (50,), "c.weight": (9001,)}
    weights = create_updates([0], 9, shapes)[0].delta
    weights["c.weight"] = weights["a.weight"]

    def tie_tensors(updates):
        return [replace_tensors(u, {"c.weight": u.delta["a.weight"]}) for u in updates]

    result = run_rounds(FairAggregator(weights), range(3), shapes, tie_tensors)
    np.testing.assert_array_equal(result.weights["a.weight"], result.weights["c.weight"])
    assert (result.weights["a.weight"] != weights["a.weight"]).any()


def test_layers_can_be_regrouped():
    result = run_rounds(FairAggregator(create_weights(), layers={"model": ["*"]}), [0])
    assert [set(layer.tensor_names) for layer in result.layers] == [set(SHAPES)]


def test_caller_may_overwrite_every_array_after_a_call():
    weights = create_weights()
    aggregator, reference = FairAggregator(weights), FairAggregator(create_weights())
    arrays = list(weights.values())
    for seed in range(3):
        for array in arrays:
            array.fill(np.nan)
        updates = create_updates(range(seed, seed + 6), seed)
        result = aggregator.aggregate(updates)
        assert_equal_weights(result.weights, run_rounds(reference, [seed]).weights)
        arrays = [a for d in (result.weights, *(u.delta for u in updates)) for a in d.values()]


@pytest.mark.parametrize("options", [{"thread_count": 3}, {"copy_updates": False}])
def test_performance_options_do_not_change_the_result(options):
    shapes = {"a.weight": (140_000,), "a.bias": (3,), "b.weight": (50,)}
    expected = run_rounds(FairAggregator(create_weights(shapes), thread_count=1), range(3), shapes)
    actual = run_rounds(FairAggregator(create_weights(shapes), **options), range(3), shapes)
    assert_equal_weights(actual.weights, expected.weights)


def test_matrix_entry_equals_the_mapping_entry():
    aggregator, reference = FairAggregator(create_weights()), FairAggregator(create_weights())
    matrix = np.empty((6, 72), np.float32)
    for seed in range(3):
        updates = create_updates(range(seed, seed + 6), seed)
        matrix[:] = [flatten_delta(aggregator.schema, update.delta) for update in updates]
        matrix[2, -1] = updates[2].delta["b.weight"][-1] = np.nan
        summaries = [UpdateSummary(update.member_id, 0.5, 100, seed) for update in updates]
        actual, expected = (
            aggregator.aggregate_matrix(summaries, matrix),
            reference.aggregate(updates),
        )
        assert_equal_weights(actual.weights, expected.weights)
        assert actual.rejections == expected.rejections != {}


def test_regression_guard_republishes_the_last_good_weights():
    aggregator = FairAggregator(create_weights(), retained_version_count=1)
    good_weights = run_rounds(aggregator, range(2)).weights
    run_rounds(aggregator, [2])
    evaluations = {f"member-{index}": Evaluation(50.0, 0.5, 100) for index in range(8)}
    result = aggregator.aggregate(create_updates(range(3), loss=50.0), evaluations)
    assert (result.version, result.base_version, len(result.rejections)) == (4, 2, 3)
    assert_equal_weights(result.weights, good_weights)


def test_restore_is_a_new_version_with_earlier_weights():
    aggregator = FairAggregator(create_weights(), retained_version_count=3)
    expected = run_rounds(aggregator, [0]).weights
    run_rounds(aggregator, [1, 2])
    with pytest.raises(ValueError, match="restore_version=0 is not retained"):
        aggregator.aggregate([], restore_version=0)
    result = aggregator.aggregate([], restore_version=1)
    assert result.version == 4
    assert_equal_weights(result.weights, expected)
    assert run_rounds(aggregator, [3]).rejections == {}


@each_strategy
@pytest.mark.parametrize("copy_updates", [True, False])
def test_loaded_checkpoint_continues_identically(strategy, copy_updates, tmp_path):
    aggregator = FairAggregator(
        create_weights(), strategy=strategy, layers={"model": ["*"]}, copy_updates=copy_updates
    )
    run_rounds(aggregator, range(3))
    aggregator.save(tmp_path / "checkpoint")
    actual = run_rounds(FairAggregator.load(tmp_path / "checkpoint"), [3, 4])
    expected = run_rounds(aggregator, [3, 4])
    assert_equal_weights(actual.weights, expected.weights)
    assert actual.layers == expected.layers


def test_truncated_checkpoint_is_refused(tmp_path):
    path = tmp_path / "checkpoint"
    FairAggregator(create_weights()).save(path)
    path.write_bytes(path.read_bytes()[:-4])
    with pytest.raises(InvalidModelError, match="cannot load aggregator checkpoint"):
        FairAggregator.load(path)


@pytest.mark.parametrize("options", [{"max_staleness": -1}, {"thread_count": 0}, {"strategy": "x"}])
def test_invalid_option_is_named(options):
    with pytest.raises(ConfigurationError, match=next(iter(options))):
        FairAggregator(create_weights(), **options)
