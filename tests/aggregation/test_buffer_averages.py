"""Each buffer is a convex combination of its initial value and the members' values."""

import json
from dataclasses import replace
from itertools import count

import numpy as np
import pytest
from pydantic import TypeAdapter
from support.known_issues import check_promise, mark_known_issue

from layerfair import FairAggregator, MemberUpdate
from layerfair.aggregation import AggregatorState
from layerfair.aggregation.records import HistoryState
from layerfair.backup.renumbering import shift_state
from layerfair.tensors.gradients import Delta

NAME = "n.running_mean"


def create_aggregator(**options):
    return FairAggregator({name: np.zeros(4, np.float32) for name in (NAME, "n.weight")}, **options)


def create_update(member, change, base_version=None):
    delta = {NAME: np.full(4, change, np.float32), "n.weight": np.full(4, 0.01, np.float32)}
    return MemberUpdate(f"m{member}", delta, 0.5, 100, base_version)


def run_round(aggregator, members, value):
    change = value - aggregator.weights[NAME][0]
    return aggregator.aggregate([create_update(member, change) for member in members])


@pytest.mark.parametrize("strategy", ["projected", "min-norm", "average"])
@pytest.mark.parametrize("latenesses", [[1], [2], [5], [0, 1, 2, 3, 4]])
def test_late_updates_keep_a_buffer_between_the_members_values(strategy, latenesses):
    aggregator, generator = create_aggregator(strategy=strategy), np.random.default_rng(0)
    means = [0.0]
    for version in range(60):
        updates, center = [], 1 if version < 30 else 5
        for member in generator.choice(6, generator.integers(1, 4), replace=False):
            base_version = max(0, version - int(generator.choice(latenesses)))
            change = center + generator.uniform(-0.1, 0.1) - means[base_version]
            updates.append(create_update(member, change, base_version))
        means.append(aggregator.aggregate(updates).weights[NAME][0])
    assert 0 <= min(means) <= max(means[:31]) <= 1.1001
    assert 4.8999 <= means[-1] <= max(means) <= 5.1001


@pytest.mark.parametrize("group_count", [2, 3, 4])
def test_groups_that_upload_in_turn_all_contribute_to_a_buffer(group_count):
    aggregator, means, contributors = create_aggregator(), [0.0], set()
    for version in range(60):
        group, base_version = version % group_count, max(0, version - group_count + 1)
        change = 0.3 * (10 * (group + 1) - means[base_version])
        updates = [create_update(3 * group + index, change, base_version) for index in range(3)]
        means.append(aggregator.aggregate(updates).weights[NAME][0])
        if version >= 30 and means[-1] != means[-2]:
            contributors.add(group)
    assert contributors == set(range(group_count))


def test_punctual_minority_does_not_exclude_a_late_majority_from_a_buffer():
    aggregator, means = create_aggregator(), [0.0]
    for version in range(20):
        base_version = max(0, version - 1)
        updates = [
            create_update(index, 8 - means[base_version], base_version) for index in range(3)
        ]
        updates.append(create_update(3, 4 - means[-1]))
        means.append(aggregator.aggregate(updates).weights[NAME][0])
    assert means[-3:] == pytest.approx([7, 7, 7], abs=0.5)


def test_update_from_before_a_rollback_is_not_added_to_other_buffer_values():
    aggregator = create_aggregator()
    run_round(aggregator, range(3), 1)
    run_round(aggregator, range(3), 9)
    aggregator.aggregate([], restore_version=1)
    late = [create_update(member, 1, base_version=0) for member in range(3)]
    assert aggregator.aggregate(late).weights[NAME][0] == 1
    assert run_round(aggregator, range(3), 2).weights[NAME][0] == pytest.approx(2)


def test_state_of_format_3_keeps_its_buffer_norm_and_accepts_no_late_buffer():
    aggregator = create_aggregator(initial_version=5)
    fields = {
        "format_version": 3,
        "version": 5,
        "last_good_version": 5,
        "update_norms": {f"m{member}": 0.02 for member in range(20)},
        "buffer_norms": {layer.name: 0.2 for layer in aggregator.schema.layers if layer.is_buffer},
    }
    aggregator.state = TypeAdapter(AggregatorState).validate_json(json.dumps(fields))
    assert not aggregator.aggregate([create_update(0, 0.1, base_version=4)]).weights[NAME].any()
    assert run_round(aggregator, [1], 50).weights[NAME][0] == pytest.approx(1)


@pytest.mark.parametrize(("member_count", "live_count"), [(10, 1), (10, 2), (100, 8)])
@pytest.mark.parametrize("first_value", [0, 1e-6])
def test_buffer_follows_members_that_attend_in_small_groups(member_count, live_count, first_value):
    aggregator = create_aggregator()
    run_round(aggregator, range(member_count), first_value)
    for start in range(0, 6 * live_count, live_count):
        result = run_round(aggregator, np.arange(start, start + live_count) % member_count, 1)
    assert result.weights[NAME][0] == pytest.approx(1)


def test_large_change_is_applied_once_a_second_member_confirms_it():
    aggregator = create_aggregator()
    assert not run_round(aggregator, [0], 9e12).weights[NAME].any()
    result = run_round(aggregator, [1], 9e12)
    assert result.weights[NAME][0] == pytest.approx(9e12)
    assert not result.outlier_member_ids


@pytest.mark.parametrize("name", ["n.scale", "n.indexes", "constant.running_mean"])
def test_one_member_cannot_change_a_constant_buffer_beside_buffers_that_all_change(name):
    weights = {key: np.ones(4, np.float32) for key in (NAME, "n.scale", "constant.running_mean")}
    weights |= {"n.indexes": np.arange(4), "n.num_batches_tracked": np.array(0)}
    delta = {key: np.zeros(array.shape) for key, array in weights.items()}
    delta |= {NAME: np.full(4, 10.0), "n.num_batches_tracked": np.array(100)}
    deltas = [delta | {name: np.full(4, 90.0)}, *[delta] * 39]
    updates = [MemberUpdate(f"m{index}", item, 0.5, 100) for index, item in enumerate(deltas)]
    result = FairAggregator(weights, buffers=["n.scale"]).aggregate(updates)
    np.testing.assert_array_equal(result.weights[name], weights[name])
    assert result.weights[NAME] == pytest.approx([11] * 4)
    assert result.weights["n.num_batches_tracked"] == 100


def test_late_update_is_still_recognized_after_a_backup_is_renumbered():
    aggregator = create_aggregator()
    run_round(aggregator, range(3), 1)
    restored = FairAggregator(aggregator.weights, initial_version=101)
    restored.state = replace(shift_state(aggregator.state, 100), history=HistoryState())
    assert restored.aggregate([create_update(0, 1, base_version=100)]).weights[NAME][0] == 1


def run_job(aggregator, groups):
    """All members train from the latest version, and each group of means uploads in one round."""
    base_version, base, members = aggregator.version, aggregator.weights[NAME][0], count()
    for means in groups:
        aggregator.aggregate(
            [create_update(next(members), 0.3 * (mean - base), base_version) for mean in means]
        )


@pytest.mark.parametrize("strategy", ["projected", "average"])
@pytest.mark.parametrize(
    "groups",
    [
        [[10], [0], [10]],
        [[0] * 3, [0] * 3, [10] * 3],
        [[0], [10] * 4],
        [[10] * 8, [0]],
        [[2], [9, 7, 8], [1, 1], [4], [10]],
        [[mean] for mean in range(14)],
    ],
)
def test_members_that_start_together_have_equal_weights_in_any_round(strategy, groups):
    aggregator = create_aggregator(strategy=strategy, max_staleness=20)
    for _ in range(25):
        run_job(aggregator, groups)
    assert aggregator.weights[NAME][0] == pytest.approx(np.concatenate(groups).mean(), abs=0.01)


@pytest.mark.parametrize("lateness", [1, 2, 6])
@pytest.mark.parametrize(
    "late_count",
    [5, 9, pytest.param(2, marks=mark_known_issue("no share is left for a late minority"))],
)
def test_punctual_and_late_members_have_equal_weights_in_a_buffer(lateness, late_count):
    aggregator, means = create_aggregator(strategy="average"), [0.0]
    for version in range(80):
        base_version = max(0, version - lateness)
        change = 1 - means[base_version]
        updates = [create_update(index, change, base_version) for index in range(late_count)]
        updates += [create_update(index, -means[-1]) for index in range(late_count, 10)]
        means.append(aggregator.aggregate(updates).weights[NAME][0])
    check_promise(abs(means[-1] - late_count / 10) < 0.01, f"late members have weight {means[-1]}")


def test_one_late_member_of_forty_does_not_delay_a_buffer():
    aggregator = create_aggregator()
    for version in range(20):
        updates = [
            create_update(index, version - aggregator.weights[NAME][0]) for index in range(39)
        ]
        result = aggregator.aggregate([*updates, create_update(39, 0, max(0, version - 6))])
    assert result.weights[NAME][0] == pytest.approx(19)


def test_buffer_follows_punctual_members_at_once_after_late_updates_end():
    aggregator = create_aggregator()
    for _ in range(3):
        run_job(aggregator, [[1], [2], [3]])
    for _ in range(15):
        run_round(aggregator, range(3), 2)
    assert run_round(aggregator, range(3), 3).weights[NAME][0] == pytest.approx(3)


@pytest.mark.parametrize("seed", range(20))
def test_no_member_has_a_negative_weight_in_a_buffer(seed):
    """Each update's value is another unit vector, so the buffer holds the updates' weights."""
    generator, size = np.random.default_rng(seed), 400
    weights = {NAME: np.eye(size)[0], "n.weight": np.zeros(1)}
    aggregator = FairAggregator(weights, strategy="average", max_staleness=15)
    versions, values = [weights[NAME]], iter(np.eye(size)[1:])
    max_lateness, late_share = generator.integers(1, 16), generator.random()
    for version in range(60):
        updates = []
        for member in range(generator.integers(0, 6)):
            lateness = generator.integers(1, max_lateness + 1) * (generator.random() < late_share)
            base_version = max(0, version - int(lateness))
            delta = {NAME: next(values) - versions[base_version], "n.weight": np.ones(1)}
            updates.append(MemberUpdate(f"m{member}", delta, 0.5, 100, base_version))
        restore_version = version // 2 if version and generator.random() < 0.03 else None
        result = aggregator.aggregate(updates, restore_version=restore_version)
        versions.append(result.weights[NAME])
    assert np.min(versions) >= -1e-6
    assert np.sum(versions, axis=1) == pytest.approx(1, abs=1e-5)
    assert versions[-1][0] < 0.5


def test_only_member_can_set_a_variance_above_1e12():
    name = "n.running_var"
    aggregator = FairAggregator({name: np.ones(1), "n.weight": np.ones(1)})
    for _ in range(10):
        delta = {name: 9e12 - aggregator.weights[name], "n.weight": np.ones(1)}
        assert not aggregator.aggregate([MemberUpdate("m0", delta, 0.5, 100)]).rejections
    assert aggregator.weights[name][0] == pytest.approx(9e12)


def test_one_member_cannot_change_a_constant_batch_counter():
    constant, changing = "a.num_batches_tracked", "b.num_batches_tracked"
    weights = {constant: np.array(0), changing: np.array(0), "w": np.zeros(1)}
    delta = {constant: np.array(0), changing: np.array(100), "w": np.ones(1)}
    deltas = [delta | {constant: np.array(900)}, *[delta] * 39]
    updates = [MemberUpdate(f"m{index}", item, 0.5, 100) for index, item in enumerate(deltas)]
    result = FairAggregator(weights).aggregate(updates).weights
    assert (result[changing], result[constant]) == (100, 0)


@pytest.mark.parametrize("strategy", ["projected", "average"])
@pytest.mark.parametrize(
    ("member_count", "sharing_count"), [(2, 1), (10, 1), (10, 2), (40, 2), (40, 39), (3, 0)]
)
def test_members_with_local_statistics_do_not_count_in_the_shared_ones(
    strategy, member_count, sharing_count
):
    aggregator = create_aggregator(strategy=strategy)
    local_updates = [
        replace(update, delta=Delta({"n.weight": update.delta["n.weight"]}, local_names=[NAME]))
        for update in (create_update(member, 0) for member in range(sharing_count, member_count))
    ]
    aggregator.aggregate(local_updates)
    for value in (5, 7):
        change = value - aggregator.weights[NAME][0]
        updates = [create_update(member, change) for member in range(sharing_count)]
        result = aggregator.aggregate(updates + local_updates)
        assert result.weights[NAME][0] == pytest.approx(value if sharing_count else 0)
        assert not result.outlier_member_ids


def test_local_head_does_not_let_one_member_change_constant_statistics():
    aggregator = create_aggregator()
    delta = Delta({NAME: np.zeros(4)}, local_names=["n.weight"])
    updates = [MemberUpdate(f"m{member}", delta, 0.5, 100) for member in range(1, 10)]
    assert not aggregator.aggregate([create_update(0, 5), *updates]).weights[NAME].any()
