"""Training is restored from worse weights, but not from new data, with or without releases."""

import numpy as np
import pytest
from scipy.special import expit, log_softmax
from scipy.stats import rankdata
from sklearn.datasets import load_digits
from support.paired_rounds import run_paired_round

from layerfair import Evaluation, FairAggregator, MemberUpdate
from layerfair.aggregation import AggregationSettings

each_mode = pytest.mark.parametrize("is_paired", [False, True], ids=["unpaired", "paired"])


def draw_fraud_rows(generator, patterns, shares, row_count):
    labels = generator.random(row_count) < 0.015
    features = generator.standard_normal((row_count, patterns.shape[1]))
    features[labels] += generator.choice(patterns, labels.sum(), p=shares)
    return np.c_[features, np.ones(row_count)], labels


def evaluate_fraud_model(weights, features, labels):
    logits, positive_count = features @ weights, labels.sum()
    matrix = np.bincount(2 * labels + (logits > 0), minlength=4).reshape(2, 2)
    metrics = {}
    if positive_count:
        mean_rank = rankdata(logits)[labels].mean() - (positive_count + 1) / 2
        metrics["auc"] = mean_rank / (len(labels) - positive_count)
    loss = np.logaddexp(0, np.where(labels, -logits, logits)).mean()
    return Evaluation(loss, matrix.trace() / len(labels), len(labels), matrix, metrics)


@each_mode
@pytest.mark.parametrize("seed", range(2))
@pytest.mark.slow
def test_training_adapts_to_new_fraud_patterns_although_the_unweighted_loss_rises(is_paired, seed):
    generator = np.random.default_rng(seed)
    patterns = 1.3 * generator.standard_normal((7, 20))
    members = list(zip(generator.dirichlet([0.3] * 5, 18), [2000] * 3 + [200] * 15, strict=True))
    before, after = (
        [
            [draw_fraud_rows(generator, active, shares, size * count) for size in (4, 1)]
            for shares, count in members
        ]
        for active in (patterns[:5], patterns[[0, 1, 2, 5, 6]])
    )
    test_rows = draw_fraud_rows(generator, patterns[[0, 1, 2, 5, 6]], None, 40_000)

    def train_model(settings):
        aggregator = FairAggregator({"w": np.zeros(21, np.float32)}, settings=settings)

        def get_rows(index):
            return (before if aggregator.version < 40 else after)[index]

        def train(index, weights):
            features, labels = get_rows(index)[0]
            errors = (expit(features @ weights) - labels) * np.where(labels, 65, 1)
            return -0.3 * errors @ features / len(labels)

        def evaluate(index, weights):
            return evaluate_fraud_model(weights, *get_rows(index)[1])

        results = [
            run_paired_round(aggregator, range(18), train, evaluate, is_paired) for _ in range(140)
        ]
        assert sum(result.restore_reason is not None for result in results[40:]) <= 1
        deployed = aggregator.releases.current if is_paired else aggregator
        return evaluate_fraud_model(deployed.weights["w"], *test_rows).metrics["auc"]

    unguarded_auc = train_model(AggregationSettings(regression_loss_ratio=1e30))
    assert train_model(AggregationSettings()) > unguarded_auc - 0.02


def run_scripted_rounds(get_loss, round_count, is_paired, **options):
    """Yield the aggregator and each result. The only weight counts the rounds of training."""
    aggregator = FairAggregator({"w": np.zeros(1, np.float32)}, strategy="average", **options)
    for _ in range(round_count):
        result = run_paired_round(
            aggregator,
            range(5),
            lambda *_: np.ones(1),
            lambda _, weights: Evaluation(get_loss(weights[0]), None, 100),
            is_paired,
        )
        yield aggregator, result


@each_mode
@pytest.mark.parametrize("max_loss", [1.5, np.inf])
@pytest.mark.parametrize("growth", [1.05, 1.3])
def test_decline_from_an_early_minimum_is_restored(is_paired, growth, max_loss):
    def get_loss(progress):
        if progress < 6:
            return 2.3 * (0.2 / 2.3) ** (progress / 6)
        return min(max_loss, 0.2 * growth ** (progress - 6))

    options = {"release_interval": 1} if is_paired else {}
    for aggregator, result in run_scripted_rounds(get_loss, 40, is_paired, **options):
        if result.restore_reason:
            break
        if result.version > 6:
            assert get_loss(result.weights["w"][0]) <= 0.2 * 2 * growth
            assert not is_paired or aggregator.releases.current.version == 6
    assert result.weights["w"][0] == 6
    if is_paired:
        rounds = run_scripted_rounds(get_loss, 80, is_paired)
        releases = [aggregator.releases.current for aggregator, _ in rounds]
        assert {release.weights["w"][0] for release in releases[10:]} == {6}


@each_mode
@pytest.mark.slow
def test_member_that_joins_with_new_classes_causes_no_restore(is_paired):
    digits = load_digits()
    features, targets = np.c_[digits.data / 16, np.ones(len(digits.data))], digits.target
    owners = np.where(targets >= 8, 4, np.arange(len(targets)) % 4)
    rows = [(features[owners == index], targets[owners == index]) for index in range(5)]
    aggregator = FairAggregator({"w": np.zeros((65, 10), np.float32)}, strategy="average")

    def train(index, base):
        (inputs, labels), weights = rows[index], base
        for _ in range(10):
            errors = np.exp(log_softmax(inputs @ weights, 1)) - np.eye(10)[labels]
            weights = weights - inputs.T @ errors / len(labels) * 0.98**aggregator.version
        return weights - base

    def evaluate(index, weights):
        inputs, labels = rows[index]
        scores = log_softmax(inputs @ weights, 1)
        loss = -scores[np.arange(len(labels)), labels].mean()
        return Evaluation(loss, np.mean(scores.argmax(1) == labels), len(labels))

    for member_count in [4] * 60 + [5] * 80:
        result = run_paired_round(aggregator, range(member_count), train, evaluate, is_paired)
        assert not result.restore_reason
    deployed = aggregator.releases.current if is_paired else aggregator
    assert evaluate(4, deployed.weights["w"]).accuracy > 0.8


@each_mode
def test_broken_version_after_a_rejected_round_is_restored(is_paired):
    *_, (aggregator, _) = run_scripted_rounds(lambda progress: 0.95**progress, 12, is_paired)
    member_ids = [f"m{index}" for index in range(5)]
    aggregator.aggregate([], removed_member_ids=member_ids, dropped_member_ids=member_ids)
    assert not aggregator.state.stored_member_ids

    def evaluate(_, weights):
        return Evaluation(14 if weights[0] >= 12 else 0.95 ** weights[0], None, 100)

    # A paired evaluation takes one more round.
    for _ in range(1 + is_paired):
        result = run_paired_round(aggregator, range(5), lambda *_: np.ones(1), evaluate, is_paired)
    assert result.base_version == 11


def run_rounds_with_jump(is_paired, has_data_changed, round_count):
    """Return the rounds' results. Every loss jumps at version 15, because of data or weights."""
    aggregator, results = FairAggregator({"w": np.zeros(50, np.float32)}), []

    def evaluate(_, weights):
        is_high = len(results) >= 15 and (
            has_data_changed or weights[0] > results[13].weights["w"][0]
        )
        return Evaluation(5 if is_high else 0.95 ** weights[0], None, 100)

    for _ in range(round_count):
        result = run_paired_round(aggregator, range(5), lambda *_: np.ones(50), evaluate, is_paired)
        results.append(result)
    return results


@pytest.mark.parametrize(
    ("is_paired", "has_data_changed"), [(False, False), (False, True), (True, False)]
)
def test_restore_shortens_the_step_only_if_the_restored_weights_are_better(
    is_paired, has_data_changed
):
    *_, before, restored, after = run_rounds_with_jump(is_paired, has_data_changed, 17 + is_paired)
    assert restored.base_version == 14
    assert (after.step_size >= 0.99 * before.step_size) == has_data_changed


def test_doubling_after_a_long_step_is_restored_without_waiting_for_a_candidate():
    *_, (aggregator, _) = run_scripted_rounds(lambda progress: 0.95**progress, 12, True)

    def evaluate(_, weights):
        return Evaluation(2 if weights[0] > 12 else 0.95 ** weights[0], None, 100)

    for _ in range(2):
        result = run_paired_round(aggregator, range(5), lambda *_: np.full(1, 3.0), evaluate)
    assert result.base_version == 12


def test_shift_of_all_data_causes_no_restore_with_paired_evaluations():
    assert not any(result.restore_reason for result in run_rounds_with_jump(True, True, 50))


@each_mode
def test_training_passes_an_early_minimum_of_a_loss_that_it_does_not_minimize(is_paired):
    def get_loss(progress):
        return np.interp(progress, [0, 1, 2, 3, 4, 12, 200], [2, 0.6, 0.3, 0.5, 0.7, 0.9, 0.8])

    results = [result for _, result in run_scripted_rounds(get_loss, 100, is_paired)]
    assert sum(result.restore_reason is not None for result in results) <= 2 + is_paired
    assert results[-1].weights["w"][0] > 90


def test_too_few_updates_are_rejected_and_keep_the_history():
    aggregator = FairAggregator({"w": np.zeros(4, np.float32)})
    updates = [MemberUpdate(key, {"w": np.ones(4, np.float32)}, 1.0, 10) for key in "abc"]
    weights = aggregator.aggregate(updates).weights["w"].copy()
    aggregator.settings = AggregationSettings(min_applied_updates=3)
    result = aggregator.aggregate(updates[:2])
    assert set(result.rejections) == {"a", "b"}
    np.testing.assert_array_equal(result.weights["w"], weights)
    assert set(aggregator.state.stored_member_ids) == {"a", "b", "c"}
    assert not aggregator.aggregate(updates).rejections
