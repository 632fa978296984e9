"""The releases of `FairAggregator`."""

import ml_dtypes
import numpy as np
import pytest
from support.paired_rounds import run_paired_round

from layerfair import Encodings, Evaluation, FairAggregator, MemberUpdate
from layerfair.errors import ConfigurationError

ATTENDANCES = [(1, 1), (2, 2), (3, 3), (10, 1), (40, 40), (600, 30)]


@pytest.mark.parametrize("growth", [1.01, 1.1, 3.0])
@pytest.mark.parametrize(
    ("best_progress", "options", "member_count", "live_count"),
    [(6, options, *counts) for options in ({}, {"release_interval": 1}) for counts in ATTENDANCES]
    + [(progress, {}, 3, 3) for progress in (9, 10, 11, 16, 23, 30)],
)
def test_decline_leaves_the_release_with_the_lowest_losses(
    best_progress, options, member_count, live_count, growth
):
    generator = np.random.default_rng(0)
    difficulties = generator.uniform(0.5, 2, member_count)
    aggregator = FairAggregator(
        {"w": np.zeros(1)}, strategy="average", retained_version_count=2, **options
    )

    def get_level(weights):
        return 0.9 ** min(weights[0], best_progress) * growth ** max(0, weights[0] - best_progress)

    def evaluate(index, weights):
        return Evaluation(get_level(weights) * difficulties[index], None, 100)

    levels, members = [], range(member_count)
    for _ in range(54 + best_progress):
        run_paired_round(aggregator, members, lambda *_: np.ones(1), evaluate)
        members = generator.choice(member_count, live_count, replace=False)
        if release := aggregator.releases.current:
            levels.append(get_level(release.weights["w"]))
    assert levels == sorted(levels, reverse=True)
    # With one report per round, a quorum takes three rounds.
    delay = 2 if live_count == 1 < member_count else 0
    assert levels[-1] <= max(get_level([best_progress - delay]), 1.03 * get_level([best_progress]))


@pytest.mark.parametrize(
    "evaluate",
    [
        lambda _, weights: Evaluation(0.2 * 1.01 ** weights[0], None, 100),
        lambda _, weights: Evaluation(0.3 if weights[0] else 0.2, None, 100),
        lambda _, w: Evaluation(0.99 ** w[0], 0.9, 100, metrics={"auc": 0.9 * 0.999 ** w[0]}),
    ],
    ids=["rising-loss", "higher-loss", "falling-auc"],
)
def test_pretrained_model_that_training_makes_worse_is_the_only_release(evaluate):
    aggregator = FairAggregator({"w": np.zeros(1)})
    for _ in range(45):
        run_paired_round(aggregator, range(5), lambda *_: np.ones(1), evaluate)
    release = aggregator.releases.current
    assert (release.number, release.weights["w"][0]) == (1, 0)


@pytest.mark.parametrize("period", [2, 3, 4, 5])
def test_frequent_restores_do_not_prevent_releases(period):
    aggregator = FairAggregator({"w": np.zeros(2)}, strategy="average")

    def train(*_):
        """Return progress in the first weight, and break the model through the second."""
        return np.array([1.0, aggregator.version % period == 1])

    def evaluate(_, weights):
        return Evaluation(np.nan if weights[1] else 0.95 ** weights[0], None, 100)

    # One member leaves, so every decision waits for several rounds.
    results = [run_paired_round(aggregator, range(n), train, evaluate) for n in [6] + [5] * 65]
    assert sum(result.restore_reason is not None for result in results) >= 60 // period
    progress, damage = aggregator.releases.current.weights["w"]
    assert progress >= results[55].weights["w"][0] - 1
    assert damage == 0


def test_a_declined_restore_is_not_applied_once_the_losses_fall_again():
    aggregator = FairAggregator({"w": np.zeros(1)}, strategy="average")

    def evaluate(_, weights):
        """The loss rises from a weight of 6 to one of 21, and falls elsewhere."""
        rise_count = np.clip(weights[0] - 6, 0, 15)
        return Evaluation(0.9 ** (weights[0] - rise_count) * 1.1**rise_count, None, 100)

    has_requested_restore = False
    for _ in range(60):
        previous_weight = aggregator.weights["w"][0]
        result = run_paired_round(aggregator, range(5), lambda *_: np.ones(1), evaluate)
        decision = aggregator.releases.last_decision
        has_requested_restore |= bool(decision and decision.should_restore)
        assert previous_weight <= 22 or result.restore_reason is None
    assert has_requested_restore
    assert aggregator.weights["w"][0] > 30


def run_quadratic_round(aggregator):
    """Run a round in which half of eight members move noisily toward weights of 1."""
    generator = np.random.default_rng(aggregator.version)
    return run_paired_round(
        aggregator,
        generator.choice(8, 4, replace=False),
        lambda _, weights: 0.1 * (1 - weights) + generator.normal(0, 0.05, len(weights)),
        lambda _, weights: Evaluation(np.mean((weights - 1) ** 2), None, 100),
    )


def test_release_averages_the_noise_of_the_versions():
    aggregator = FairAggregator({"w": np.zeros(2000, np.float32)}, strategy="average")
    for _ in range(100):
        run_quadratic_round(aggregator)
    assert aggregator.releases.current.weights["w"].std() < 0.9 * aggregator.weights["w"].std()


def test_saved_aggregator_continues_with_the_same_releases(tmp_path):
    original, loaded = (
        FairAggregator({"w": np.zeros(2000, np.float32)}, encodings=Encodings(), release_interval=4)
        for _ in range(2)
    )
    for _ in range(20):
        loaded.save(tmp_path / "state")
        loaded = FairAggregator.load(tmp_path / "state")
        run_quadratic_round(original)
        run_quadratic_round(loaded)
        assert loaded.releases.record == original.releases.record
    assert loaded.releases.current.number > 2
    np.testing.assert_equal(vars(loaded.releases.current), vars(original.releases.current))


def test_rollback_replaces_a_release_of_discarded_versions():
    aggregator = FairAggregator({"w": np.zeros(2000, np.float32)}, release_interval=2)
    results = [run_quadratic_round(aggregator) for _ in range(8)]
    number = aggregator.releases.current.number
    aggregator.aggregate([], restore_version=1)
    assert aggregator.releases.current.number == number + 1
    np.testing.assert_equal(aggregator.releases.current.weights, results[0].weights)


def test_undoing_a_rollback_replaces_the_release_that_it_made(tmp_path):
    aggregator = FairAggregator({"w": np.zeros(2000, np.float32)}, release_interval=2)
    results = [run_quadratic_round(aggregator) for _ in range(8)]
    aggregator.aggregate([], restore_version=1)
    aggregator.save(tmp_path / "saved")
    aggregator = FairAggregator.load(tmp_path / "saved")
    aggregator.aggregate([], restore_version=7)
    np.testing.assert_equal(aggregator.releases.current.weights, results[6].weights)


def test_releases_stall_without_paired_evaluations():
    aggregator = FairAggregator({"w": np.zeros(2)}, release_interval=2)
    for _ in range(10):  # Three intervals follow the first candidate, which is version 2.
        assert aggregator.releases.has_stalled == (aggregator.version > 8)
        aggregator.aggregate([MemberUpdate("a", {"w": np.ones(2)}, 1.0, 10)])
    assert aggregator.releases.current is None
    assert aggregator.releases.last_decision.outcome == "undecided"


def run_constant_round(aggregator):
    aggregator.aggregate([MemberUpdate("a", {"w": np.ones(2)}, 1.0, 10)])


def run_until_stalled(aggregator):
    while not aggregator.releases.has_stalled:
        run_constant_round(aggregator)
    return aggregator.version


@pytest.fixture
def late_release_aggregator():
    """Version 5 is a candidate, and becomes the release when version 8 is the latest."""
    aggregator = FairAggregator({"w": np.zeros(2)}, release_interval=5)
    for _ in range(8):
        run_constant_round(aggregator)
    aggregator.releases.submit_evaluations({"a": Evaluation(1.0, None, 10)})
    assert aggregator.releases.current.version == 5
    return aggregator


def test_stall_is_measured_from_the_decision_as_on_the_servers(late_release_aggregator):
    assert run_until_stalled(late_release_aggregator) == 8 + 3 * 5 + 1


def test_stall_is_measured_from_the_release_of_a_rollback(late_release_aggregator):
    for _ in range(4):
        run_constant_round(late_release_aggregator)
    late_release_aggregator.aggregate([], restore_version=1)
    assert run_until_stalled(late_release_aggregator) == 12 + 3 * 5 + 1


def test_no_candidate_opens_until_training_has_returned_to_the_release():
    aggregator = FairAggregator({"w": np.zeros(2)}, release_interval=1)
    good, bad = {"a": Evaluation(1.0, 0.9, 1000)}, {"a": Evaluation(3.0, 0.5, 1000)}
    for candidate, release in [(good, None), (bad, good), (bad, good)]:
        run_constant_round(aggregator)
        aggregator.releases.submit_evaluations(candidate, release)
    assert "release 1" in aggregator.aggregate([]).restore_reason
    assert aggregator.releases.candidate is None
    run_constant_round(aggregator)
    assert aggregator.releases.candidate


def test_candidate_keeps_dtypes_and_constant_tensors():
    weights = {
        "w": np.zeros(2048, ml_dtypes.bfloat16),
        "mask": np.array([0, -np.inf], np.float32),
        "norm.num_batches_tracked": np.array(0),
    }
    aggregator = FairAggregator(weights, release_interval=2)
    delta = {"w": np.ones(2048), "mask": np.zeros(2), "norm.num_batches_tracked": np.array(1)}
    for version in range(1, 5):
        aggregator.aggregate([MemberUpdate("a", delta, 1.0, 10)])
        if version == 2:
            aggregator.releases.submit_evaluations({"a": Evaluation(1.0, None, 10)})
    candidate = aggregator.releases.candidate.weights
    assert all(candidate[name].dtype == array.dtype for name, array in weights.items())
    assert candidate["mask"].tobytes() == weights["mask"].tobytes()
    assert candidate["norm.num_batches_tracked"] == 4
    assert (
        aggregator.releases.current.weights["w"][0] < candidate["w"][0] < aggregator.weights["w"][0]
    )


def test_invalid_paired_evaluations_are_refused():
    with pytest.raises(ConfigurationError, match="release_interval"):
        FairAggregator({"w": np.zeros(2)}, release_interval=0)
    aggregator, valid = FairAggregator({"w": np.zeros(2)}, release_interval=1), Evaluation(1, 1, 9)
    with pytest.raises(ValueError, match="no candidate"):
        aggregator.releases.submit_evaluations({"a": valid})
    aggregator.aggregate([MemberUpdate("a", {"w": np.ones(2)}, 1.0, 10)])
    assert "accuracy" in aggregator.releases.submit_evaluations({"a": Evaluation(1, 7, 9)})["a"]
    aggregator.releases.submit_evaluations({"a": valid})
    aggregator.aggregate([MemberUpdate("a", {"w": np.ones(2)}, 1.0, 10)])
    with pytest.raises(ValueError, match="only one has 'a'"):
        aggregator.releases.submit_evaluations({"a": valid})


def test_update_of_a_discarded_version_is_rejected_after_many_restores():
    aggregator = FairAggregator({"w": np.zeros(1)}, max_staleness=50)
    for _ in range(2):
        aggregator.aggregate([MemberUpdate("a", {"w": np.ones(1)}, 0.5, 100)])
    for version in (1, *range(3, 15)):
        aggregator.aggregate([], restore_version=version)
    result = aggregator.aggregate([MemberUpdate("b", {"w": np.ones(1)}, 0.5, 100, base_version=2)])
    assert "was discarded" in result.rejections["b"]


@pytest.mark.parametrize("member_count", [1, 2, 5, 40])
def test_first_candidate_that_is_worse_than_the_initial_model_is_not_released(member_count):
    aggregator = FairAggregator({"w": np.zeros(1)}, strategy="average")

    def evaluate(_, weights):
        """Version 10, the first candidate, overshoots."""
        return Evaluation(1.5 if round(weights[0]) == 10 else 0.99 ** weights[0], None, 100)

    while aggregator.releases.current is None and aggregator.version < 13:
        run_paired_round(aggregator, range(member_count), lambda *_: np.ones(1), evaluate)
    assert aggregator.releases.current.version == 9


@pytest.mark.parametrize(("member_count", "present_count"), [(100, 10), (20, 5), (20, 2)])
@pytest.mark.parametrize("seed", range(3))
def test_first_release_is_no_worse_than_an_initial_model_that_few_members_evaluated(
    member_count, present_count, seed
):
    aggregator, generator = FairAggregator({"w": np.zeros(1)}), np.random.default_rng(seed)

    def evaluate(_, weights):
        return Evaluation(1.5 if weights.any() else 0.5, None, 5000)

    while aggregator.releases.current is None and aggregator.version < 50:
        member_indexes = generator.choice(member_count, present_count, replace=False)
        run_paired_round(aggregator, member_indexes, lambda *_: np.ones(1), evaluate)
    assert not aggregator.releases.current.weights["w"].any()


def test_high_loss_of_a_lone_first_member_does_not_excuse_a_worse_first_release():
    aggregator = FairAggregator({"w": np.zeros(1)}, strategy="average")
    generator, member_indexes = np.random.default_rng(0), [0]

    def evaluate(index, weights):
        return Evaluation((0.4 if index else 1.5) * (1.5 if weights[0] > 1 else 1), None, 5000)

    while aggregator.releases.current is None and aggregator.version < 50:
        run_paired_round(aggregator, member_indexes, lambda *_: np.ones(1), evaluate)
        member_indexes = generator.choice(20, 6, replace=False)
    assert aggregator.releases.current.weights["w"][0] <= 1


def test_one_member_cannot_delay_the_first_release_with_a_high_loss():
    aggregator = FairAggregator({"w": np.zeros(1)}, strategy="average")

    def evaluate(index, weights):
        return Evaluation(
            1e3 if round(weights[0]) == 10 and not index else 0.9 ** weights[0], None, 100
        )

    for _ in range(11):
        run_paired_round(aggregator, range(3), lambda *_: np.ones(1), evaluate)
    assert aggregator.releases.current.version == 10


@pytest.mark.parametrize("declining_count", [1, 10])
def test_lasting_decline_of_most_members_returns_to_the_release_repeatedly(declining_count):
    aggregator = FairAggregator({"w": np.zeros(1)}, strategy="average")

    def evaluate(index, weights):
        rise = 0.002 * max(0, weights[0] - 10) * (index < declining_count)
        return Evaluation(0.2 + 0.9 ** min(weights[0], 10) + rise, None, 100)

    results = [
        run_paired_round(aggregator, range(10), lambda *_: np.ones(1), evaluate) for _ in range(600)
    ]
    reasons = [result.restore_reason for result in results if result.restore_reason]
    if declining_count == 1:
        assert not reasons
    else:
        assert sum("worse than release" in reason for reason in reasons) >= 3
        assert max(result.weights["w"][0] for result in results) < 200


def test_release_follows_training_after_a_shift_and_then_returns_to_the_interval():
    aggregator, generator = FairAggregator({"w": np.zeros(1)}), np.random.default_rng(0)
    numbers, lags = [], []

    def get_error(weights):
        return weights - (1.0 if aggregator.version < 40 else 4.0)

    for round_number in range(1, 121):
        run_paired_round(
            aggregator,
            generator.choice(20, 10, replace=False),
            lambda _, weights: np.clip(-0.3 * get_error(weights), -0.1, 0.1),
            lambda _, weights: Evaluation(0.1 + get_error(weights)[0] ** 2, None, 100),
        )
        if 44 <= round_number <= 50:
            lags.append(aggregator.version - aggregator.releases.current.version)
        numbers.append(aggregator.releases.record.opened_version)
    assert max(lags) <= 2
    assert len(set(numbers[80:])) <= 5
