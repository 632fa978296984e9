"""A worse-off member stays a constraint exactly as long as training has not harmed it."""

import numpy as np
import pytest
from scipy.special import expit

from layerfair import FairAggregator, MemberUpdate


def run_round(aggregator, deltas, losses, first_member=0):
    updates = [
        MemberUpdate(f"m{index}", {"w": delta}, float(loss), 100)
        for index, (delta, loss) in enumerate(zip(deltas, losses, strict=True))
    ]
    return aggregator.aggregate(updates[first_member:]).layers[0]


HIGH_FIRST_LOSS = pytest.mark.xfail(
    strict=True, reason="from losses far above chance, the objectives look compatible"
)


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
    assert statuses.count("blocked") <= 10
    assert ((logits > 0) == labels)[1:].mean() > 0.93


@pytest.mark.parametrize("irreducible_loss", [0, 0.5, 3])
def test_member_with_a_high_first_loss_is_not_relaxed_before_it_is_harmed(irreducible_loss):
    optima = np.zeros((10, 64))
    optima[1:, 0], optima[0, :2] = 1, (-(0.5**0.5), 0.5**0.5)
    optima[1:, 2:] = 0.01 * np.random.default_rng(0).standard_normal((9, 62))
    aggregator = FairAggregator({"w": np.zeros(64, np.float32)})
    for _ in range(30):
        residuals = optima - aggregator.weights["w"]
        losses = (residuals**2).sum(axis=1) + irreducible_loss * (np.arange(10) == 0)
        assert not run_round(aggregator, 0.05 * residuals, losses).relaxed_member_ids
    assert losses[0] < 1.1 * (1 + irreducible_loss)
