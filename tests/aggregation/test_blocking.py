"""A few members cannot block training, and a compatible minority keeps its constraint."""

from unittest.mock import Mock

import numpy as np
import pytest
from scipy.special import expit
from support.aggregation import RoundRunner, compute_cosines

from layerfair import FairAggregator, MemberUpdate
from layerfair.aggregation.policies import blocking

MEMBER_COUNT, ROW_COUNT = 40, 400


def train_regression(feature_count, angle):
    """Return each member's accuracy and every result. Member 0's labels differ by `angle`."""
    features = np.random.default_rng(0).normal(size=(MEMBER_COUNT, ROW_COUNT, feature_count))
    signs = np.sign(features[:, :, 0])
    signs[0] = np.sign(features[0, :, :2] @ [np.cos(angle), np.sin(angle)])
    features *= signs[:, :, None]
    aggregator, results = FairAggregator({"weight": np.zeros(feature_count, np.float32)}), []
    for _ in range(40):
        margins = features @ aggregator.weights["weight"]
        deltas = 0.5 * (expit(-margins)[:, :, None] * features).mean(axis=1)
        losses = np.logaddexp(0, -margins).mean(axis=1)
        updates = [
            MemberUpdate(str(index), {"weight": deltas[index]}, losses[index], ROW_COUNT)
            for index in range(MEMBER_COUNT)
        ]
        results.append(aggregator.aggregate(updates))
    return (margins > 0).mean(axis=1), results


@pytest.mark.parametrize("feature_count", [20, 100])
def test_member_with_inverted_labels_is_relaxed_and_is_no_outlier(feature_count):
    expected, _ = train_regression(feature_count, 0)
    actual, results = train_regression(feature_count, np.pi)
    assert actual[1:].mean() > expected[1:].mean() - 0.02
    assert all("0" in result.layers[0].relaxed_member_ids for result in results[5:20])
    assert not any(result.outlier_member_ids for result in results)


@pytest.mark.parametrize("feature_count", [20, 100])
def test_lone_member_with_compatible_labels_keeps_its_constraint(feature_count):
    accuracies, results = train_regression(feature_count, np.pi / 2)
    assert not any("0" in result.layers[0].relaxed_member_ids for result in results)
    assert accuracies[0] > 0.6


def test_relaxed_member_keeps_its_priority_in_the_target():
    deltas = np.array([[-1, 0.05]] + [[1, 0]] * 9)
    record = RoundRunner([2]).run_round(deltas, [1.0] + [0.5] * 9)
    assert record.outcome.layers[0].relaxed_member_ids == ("0000",)
    np.testing.assert_allclose(record.direction, np.average(deltas, 0, [4] + [1] * 9), rtol=0.01)


def test_member_that_blocks_one_layer_is_relaxed_in_that_layer_from_the_next_round():
    runner, generator = RoundRunner([400, 100]), np.random.default_rng(0)
    for index in range(4):
        deltas = generator.normal(1, 0.5, (MEMBER_COUNT, 500))
        deltas[0, 400:] = -deltas[1:, 400:].mean(axis=0)
        record = runner.run_round(deltas)
        first, second = record.outcome.layers
        assert (second.status == "blocked") == (index == 0)
    assert (first.relaxed_member_ids, second.relaxed_member_ids) == ((), ("0000",))
    assert compute_cosines(deltas[1:, 400:], record.direction[400:]).min() > 0.5


def test_limit_on_relaxed_members_spans_the_layers():
    runner, generator = RoundRunner([100] * 4), np.random.default_rng(0)
    for _ in range(3):
        deltas = generator.normal(1, 0.5, (MEMBER_COUNT, 4, 100))
        for index in range(4):
            deltas[index, index] = -np.delete(deltas[:, index], index, axis=0).mean(axis=0)
        layers = runner.run_round(deltas.reshape(MEMBER_COUNT, -1)).outcome.layers
    assert len({member_id for layer in layers for member_id in layer.relaxed_member_ids}) == 2


def test_negated_mean_of_unequal_updates_is_relaxed_whatever_loss_it_claims():
    runner, generator = RoundRunner([400]), np.random.default_rng(0)
    deltas = generator.normal(size=(MEMBER_COUNT, 400)) * generator.lognormal(0, 1, (40, 1))
    runner.run_round(deltas, 1.0)
    deltas[0] = -deltas[1:].mean(axis=0)
    (layer,) = runner.run_round(deltas, [0.8] + [0.3] * 39).outcome.layers
    assert (layer.status, layer.relaxed_member_ids) == ("solved", ("0000",))


@pytest.mark.parametrize(("rate", "expected"), [(1.01, 1), (0.99, 16)])
def test_member_whose_loss_rises_along_its_own_updates_loses_its_priority(rate, expected):
    runner = RoundRunner([5])
    for index in range(-10, 1):
        record = runner.run_round(np.eye(5), [2 * rate**index] + [0.5] * 4)
    assert record.assessment.priorities[0] == pytest.approx(expected, rel=0.2)


@pytest.mark.parametrize("colluder_count", [0, 1, 12])
def test_few_of_a_thousand_rows_are_flagged_only_if_they_block(monkeypatch, colluder_count):
    generator = np.random.default_rng(0)
    rows = generator.standard_normal((1000, 900))
    rows[:colluder_count] -= 15 / np.sqrt(max(1, colluder_count))
    rows[colluder_count:] += 1
    if not colluder_count:  # A large minority restricts the progress as much.
        rows[:300] *= -1
    rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    monkeypatch.setattr(blocking, "solve_box_qp", solve := Mock(wraps=blocking.solve_box_qp))
    is_blocking, progress = blocking.detect_blocking_rows(rows @ rows.T, np.ones(1000, bool), 50)
    assert blocking.CANCELLED_PROGRESS < progress < blocking.BLOCKED_PROGRESS
    assert is_blocking.any() == bool(colluder_count)
    assert not is_blocking[colluder_count:].any()
    assert solve.call_count <= 2 + colluder_count
