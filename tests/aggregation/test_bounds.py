"""Steps and buffers stay near the members' own updates, whatever a few members send."""

from dataclasses import replace

import numpy as np
import pytest
from support.aggregation import STRATEGIES

from layerfair import FairAggregator, MemberUpdate
from layerfair.aggregation import AggregationSettings

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
each_history_age = pytest.mark.parametrize("max_history_age", [0, 800])
SIZE = 100


def create_aggregator(**settings):
    weights = {name: np.zeros(SIZE, np.float32) for name in ("n.weight", "n.running_mean")}
    return FairAggregator(weights, settings=AggregationSettings(**settings))


def create_update(member, weight=0.01, running_mean=0.0):
    noise = 1 + 0.1 * np.random.default_rng(member).standard_normal(SIZE)
    delta = {"n.weight": weight * noise, "n.running_mean": running_mean * noise}
    return MemberUpdate(f"m{member}", delta, 0.5, 100)


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_step_stays_within_the_limit_while_updates_keep_agreeing(strategy):
    aggregator = create_aggregator(strategy=strategy)
    updates = [create_update(member) for member in range(10)]
    for _ in range(40):
        base = aggregator.weights["n.weight"]
        step = aggregator.aggregate(updates).weights["n.weight"] - base
        assert 0 < np.linalg.norm(step) < 5.2 * np.linalg.norm(updates[0].delta["n.weight"])


@each_history_age
@pytest.mark.parametrize("running_mean", [0.0, 0.01])
@pytest.mark.parametrize("members", [[0], [99], [0, 1]])
def test_members_alone_in_a_round_are_bounded_by_earlier_rounds(
    members, running_mean, max_history_age
):
    aggregator = create_aggregator(max_history_age=max_history_age)
    aggregator.aggregate([create_update(member, 0.01, running_mean) for member in range(20)])
    for _ in range(20):
        base = aggregator.weights
        result = aggregator.aggregate([create_update(member, 5e14, 5e14) for member in members])
        assert not result.rejections
        for name, array in result.weights.items():
            assert np.abs(array - base[name]).max() < 0.2


@pytest.mark.parametrize(("extreme_count", "zero_count"), [(1, 0), (1, 1), (1, 19), (2, 38)])
def test_extreme_update_is_ignored_before_any_norm_is_known(extreme_count, zero_count):
    aggregator = create_aggregator()
    updates = [create_update(member, 5e14, 5e14) for member in range(extreme_count)]
    updates += [create_update(extreme_count + index, 0.0) for index in range(zero_count)]
    for _ in range(3):
        result = aggregator.aggregate(updates)
        assert not result.rejections
        assert not any(array.any() for array in result.weights.values())
    expected = create_update(99)
    actual = aggregator.aggregate([expected]).weights["n.weight"]
    assert actual.mean() == pytest.approx(expected.delta["n.weight"].mean(), rel=0.7)


def test_update_of_the_only_member_is_bounded_by_its_earlier_updates():
    aggregator = create_aggregator()
    aggregator.aggregate([create_update(0)])
    assert aggregator.aggregate([create_update(0, 5e14)]).weights["n.weight"].max() < 1


def test_limit_follows_a_lasting_increase_of_every_norm():
    aggregator = create_aggregator()
    aggregator.aggregate([create_update(member, 1e-4) for member in range(5)])
    for _ in range(8):
        result = aggregator.aggregate([create_update(member, 1.0) for member in range(5)])
    assert result.weights["n.weight"].min() > 1


def test_tiny_first_update_does_not_limit_the_members_that_join_later():
    aggregator = create_aggregator()
    aggregator.aggregate([create_update(0, 1e-15)])
    result = aggregator.aggregate([create_update(member, 1.0) for member in range(1, 5)])
    assert result.weights["n.weight"].min() > 0.5


@pytest.mark.parametrize("running_mean", [0.0, 0.01])
@pytest.mark.parametrize("member_count", [2, 3, 40])
def test_extreme_buffer_is_bounded_and_its_member_named(member_count, running_mean):
    updates = [create_update(member, 0.01, running_mean) for member in range(1, member_count)]
    result = create_aggregator().aggregate([create_update(0, 0.01, 5e14), *updates])
    assert np.abs(result.weights["n.running_mean"]).max() <= 10 * running_mean
    assert result.outlier_member_ids == ("m0",)


def test_buffer_that_only_a_minority_changes_is_averaged_and_names_nobody():
    updates = [create_update(member, 0.01, float(member < 10)) for member in range(40)]
    result = create_aggregator().aggregate(updates)
    assert result.weights["n.running_mean"].mean() == pytest.approx(0.25, abs=0.01)
    assert result.outlier_member_ids == ()


@pytest.mark.parametrize(("counter_member", "expected"), [(0, ("m0", "m9")), (1, ("m9",))])
def test_limit_on_buffer_outliers_spans_the_layers_and_relaxes_nobody(counter_member, expected):
    counters = {"n.num_batches_tracked": np.zeros(1, np.int64)}
    deltas = [counters | create_update(i, -10 if i == 9 else 0.01).delta for i in range(10)]
    deltas[0]["n.running_mean"] += 5e14
    deltas[counter_member]["n.num_batches_tracked"] = np.array([10**14])
    updates = [MemberUpdate(f"m{index}", delta, 0.5, 100) for index, delta in enumerate(deltas)]
    result = FairAggregator(create_aggregator().weights | counters).aggregate(updates)
    assert result.outlier_member_ids == expected
    assert result.layers[0].relaxed_member_ids == ("m9",)
    assert [name for name, array in result.weights.items() if array.any()] == ["n.weight"]


@pytest.mark.parametrize("member_count", [2, 20])
@pytest.mark.parametrize(("weight", "is_reverted"), [(0.1, False), (1000, True)])
def test_lone_first_update_is_reverted_once_other_members_show_it_to_be_extreme(
    weight, is_reverted, member_count
):
    aggregator = create_aggregator()
    aggregator.aggregate([create_update(0, weight)])
    updates = [create_update(member) for member in range(1, member_count)]
    results = [aggregator.aggregate(updates) for _ in range(5)]
    assert sum(result.restore_reason is not None for result in results) == is_reverted
    assert 0 < results[-1].weights["n.weight"].max() < 1


@each_history_age
@pytest.mark.parametrize("member_count", [4, 40])
def test_members_that_left_after_tiny_updates_stop_limiting_the_step(member_count, max_history_age):
    aggregator = create_aggregator(max_history_age=max_history_age)
    aggregator.aggregate([create_update(member, 1e-7) for member in range(member_count)])
    updates = [create_update(member) for member in range(member_count // 2)]
    *_, base, last = (aggregator.aggregate(updates).weights["n.weight"] for _ in range(25))
    assert (last - base).mean() > 0.005


@pytest.mark.parametrize("early_count", [1, 2])
def test_long_updates_of_a_few_first_members_do_not_raise_later_bounds(early_count):
    aggregator = create_aggregator(max_history_age=0)
    aggregator.aggregate([create_update(member, 1000) for member in range(early_count)])
    for _ in range(5):
        aggregator.aggregate([create_update(member) for member in range(40)])
    base = aggregator.weights["n.weight"]
    result = aggregator.aggregate([create_update(0, 1000)])
    assert 0 < np.abs(result.weights["n.weight"] - base).max() < 0.2


def test_norm_of_an_outlier_does_not_raise_the_step_limit():
    aggregator = create_aggregator()
    honest_updates = [create_update(member) for member in range(10)]
    for _ in range(10):
        base = aggregator.weights["n.weight"]
        result = aggregator.aggregate([*honest_updates, create_update(10, -10.0)])
    assert result.outlier_member_ids == ("m10",)
    max_norm = max(np.linalg.norm(update.delta["n.weight"]) for update in honest_updates)
    step_norm = np.linalg.norm(result.weights["n.weight"] - base)
    assert step_norm <= AggregationSettings.max_step_ratio * max_norm


@pytest.mark.parametrize(("member_count", "remaining_count"), [(9, 3), (40, 5), (40, 19)])
def test_minority_that_remains_cannot_raise_the_step_limit(member_count, remaining_count):
    aggregator = create_aggregator()
    aggregator.aggregate([create_update(member) for member in range(member_count)])
    max_length = 3 * 10 * 1.1 * np.linalg.norm(create_update(0).delta["n.weight"])
    for round_index in range(30):
        base = aggregator.weights["n.weight"]
        # A falling loss makes each version a good one, which lets the peak norm rise.
        updates = [
            replace(create_update(member, 1e4), loss=0.5 * 0.9**round_index)
            for member in range(remaining_count)
        ]
        step = aggregator.aggregate(updates).weights["n.weight"] - base
        assert 0 < np.linalg.norm(step) < max_length
