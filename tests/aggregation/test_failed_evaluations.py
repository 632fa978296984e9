"""The regression guard restores a version on which most evaluations fail, whoever sends them."""

import numpy as np
import pytest

from layerfair import Evaluation, FairAggregator, MemberUpdate


def create_aggregator():
    return FairAggregator({"w": np.zeros(4, np.float32)})


def run_round(aggregator, members, failed_members=()):
    """Losses fall with training. Members whose evaluation fails send zeros."""
    updates, evaluations = [], {}
    for member in members:
        has_failed = member in failed_members
        loss = np.nan if has_failed else 1 / (1 + float(aggregator.weights["w"][0]))
        delta = {"w": np.full(4, 0.01 * (not has_failed))}
        updates.append(MemberUpdate(f"m{member}", delta, loss, 100))
        evaluations[f"m{member}"] = Evaluation(loss, None, 100)
    return aggregator.aggregate(updates, evaluations)


@pytest.mark.parametrize("failed_count", [2, 9])
def test_first_evaluations_that_fail_restore_the_initial_version(failed_count):
    aggregator = create_aggregator()
    run_round(aggregator, [99])
    result = run_round(aggregator, range(failed_count), range(failed_count))
    assert result.base_version == 0
    assert f"{failed_count} failed" in result.restore_reason
    assert aggregator.state.losses.keys() == {"m99"}


def test_one_new_member_that_always_fails_causes_no_restore():
    aggregator = create_aggregator()
    for _ in range(15):
        assert not run_round(aggregator, [99]).restore_reason
        assert not run_round(aggregator, [0], [0]).restore_reason


@pytest.mark.parametrize(
    ("failed_counts", "expected_version"),
    [([4, 7], 11), ([2, 3, 4, 5, 6], 11), ([1, 2, 3, 4, 5, 6], 12), ([4] * 20 + [7], 31)],
)
def test_failures_that_spread_over_versions_are_restored(failed_counts, expected_version):
    aggregator = create_aggregator()
    for failed_count in [0] * 12 + failed_counts[:-1]:
        assert not run_round(aggregator, range(10), range(failed_count)).restore_reason
    result = run_round(aggregator, range(10), range(failed_counts[-1]))
    assert result.restore_reason
    assert result.base_version == expected_version


def test_members_that_failed_on_the_good_version_too_cause_no_restore():
    aggregator = create_aggregator()
    for failed_count in (0, 0, 0, 2, 2):
        assert not run_round(aggregator, range(40), range(failed_count)).restore_reason
    assert aggregator.state.guard.last_good_version == 4
    assert not run_round(aggregator, range(3), range(2)).restore_reason


def test_failures_count_from_members_that_have_not_evaluated_since_a_rollback():
    aggregator, groups = create_aggregator(), np.arange(24).reshape(8, 3).tolist()
    for group in groups * 2:
        run_round(aggregator, group)
    restored_version = aggregator.aggregate([], restore_version=15).version
    run_round(aggregator, groups[0])
    assert run_round(aggregator, groups[1], groups[1]).base_version == restored_version


def test_majority_that_fails_on_any_weights_causes_one_restore():
    aggregator = create_aggregator()
    for _ in range(5):
        run_round(aggregator, range(4))
    results = [run_round(aggregator, range(10), range(4, 10)) for _ in range(30)]
    assert sum(result.restore_reason is not None for result in results) == 1
    assert run_round(aggregator, range(10), range(10)).base_version == results[-1].version - 1


def test_group_that_always_fails_and_never_evaluates_a_good_version_stops_causing_restores():
    aggregator, groups = create_aggregator(), np.arange(12).reshape(4, 3).tolist()
    results = [run_round(aggregator, group, groups[-1]) for group in groups * 15]
    assert not any(result.restore_reason for result in results[20:])
    assert aggregator.state.guard.last_good_version > 55


@pytest.mark.parametrize("absent_round_count", [3, 9, 15])
def test_members_that_failed_on_a_discarded_version_count_when_they_return(absent_round_count):
    aggregator = create_aggregator()
    for _ in range(3):
        run_round(aggregator, range(10))
    assert run_round(aggregator, range(10), range(10)).restore_reason
    for _ in range(absent_round_count):
        assert not run_round(aggregator, range(3)).restore_reason
    good_version = aggregator.state.guard.last_good_version
    result = run_round(aggregator, range(3, 10), range(3, 10))
    assert (bool(result.restore_reason), result.base_version) == (True, good_version)


def test_failures_in_late_updates_restore_without_an_evaluation_of_the_latest_version():
    aggregator = create_aggregator()
    for _ in range(3):
        run_round(aggregator, range(3))
    aggregator.aggregate([])
    delta = {"w": np.zeros(4)}
    updates = [MemberUpdate(f"m{member}", delta, np.nan, 100, 3) for member in range(3)]
    assert aggregator.aggregate(updates).base_version == 2
