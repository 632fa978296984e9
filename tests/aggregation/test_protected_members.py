"""A worse-off member stays a constraint exactly as long as training has not harmed it."""

import numpy as np
import pytest
from scipy.special import expit
from support.known_issues import check_promise, mark_known_issue
from support.tiny_scenario import simulate_tiny_scenario

from layerfair import FairAggregator, MemberUpdate


def run_round(aggregator, deltas, losses, first_member=0):
    updates = [
        MemberUpdate(f"m{index}", {"w": delta}, float(loss), 100)
        for index, (delta, loss) in enumerate(zip(deltas, losses, strict=True))
    ]
    return aggregator.aggregate(updates[first_member:]).layers[0]


HIGH_FIRST_LOSS = mark_known_issue("from losses far above chance, the objectives look compatible")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("member_count", "size", "join_round"),
    [(10, 32, 0), (19, 32, 0), (19, 32, 3), pytest.param(19, 256, 0, marks=HIGH_FIRST_LOSS)],
)
def test_member_with_inverted_labels_does_not_block_a_logistic_model(
    member_count, size, seed, join_round
):
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((member_count, 2000, size), np.float32)
    labels = features @ generator.standard_normal(size) > 0
    labels[0] ^= True
    aggregator = FairAggregator({"w": 0.1 * generator.standard_normal(size, np.float32)})
    statuses = []
    for index in range(60):
        logits = features @ aggregator.weights["w"]
        losses = (np.logaddexp(0, logits) - labels * logits).mean(axis=1)
        deltas = 0.3 / 2000 * ((labels - expit(logits))[:, None] @ features)[:, 0]
        statuses.append(run_round(aggregator, deltas, losses, index < join_round).status)
    blocked_count, accuracy = statuses.count("blocked"), ((logits > 0) == labels)[1:].mean()
    check_promise(
        blocked_count <= 10 and accuracy > 0.93,
        f"{blocked_count} of 60 rounds are blocked, and the accuracy is {accuracy:.0%}",
    )


def run_opposed_member(irreducible_loss=0, curvature=1):
    """Return honest member 0's final loss over its first. Assert that no round relaxes it."""
    optima, is_opposed = np.zeros((10, 64)), np.arange(10) == 0
    optima[1:, 0], optima[0, :2] = 1, (-(0.5**0.5), 0.5**0.5)
    optima[1:, 2:] = 0.01 * np.random.default_rng(0).standard_normal((9, 62))
    curvatures = np.where(is_opposed, curvature, 1)
    aggregator = FairAggregator({"w": np.zeros(64, np.float32)})
    for _ in range(30):
        residuals = optima - aggregator.weights["w"]
        losses = curvatures * (residuals**2).sum(axis=1) + irreducible_loss * is_opposed
        deltas = 0.05 * curvatures[:, None] * residuals
        assert not run_round(aggregator, deltas, losses).relaxed_member_ids
    return losses[0] / (curvature + irreducible_loss)


@pytest.mark.parametrize("irreducible_loss", [0, 0.5, 3])
def test_member_with_a_high_first_loss_is_not_relaxed_before_it_is_harmed(irreducible_loss):
    assert run_opposed_member(irreducible_loss) < 1.1


def test_member_with_a_high_first_loss_keeps_a_gain_as_large_as_the_median_gain():
    assert run_opposed_member(curvature=3) < 0.75


@pytest.mark.parametrize("loss_scale", [1, 3, 10])
def test_scaled_losses_do_not_protect_a_member_that_gains_from_steps_that_it_opposes(loss_scale):
    deltas = 0.01 * np.eye(40, 64, 2)
    deltas[1:, 0], deltas[0, :2] = 1, (-0.9, 0.4)
    aggregator, scales = FairAggregator({"w": np.zeros(64, np.float32)}), [loss_scale] + [1] * 39
    for index in range(10):
        layer = run_round(aggregator, deltas, np.multiply(scales, max(0.85, 0.97**index)))
    assert layer.relaxed_member_ids == ("m0",)


def test_member_that_negates_its_updates_and_triples_its_losses_is_named():
    result = simulate_tiny_scenario(9100, scale=-10, loss_scale=3)
    assert result.outlier_member_ids == ("member-006",)
    assert result.final_release.mean > 0.75
