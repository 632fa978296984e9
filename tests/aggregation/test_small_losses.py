"""Priorities once the losses are far below the first ones."""

import numpy as np
import pytest
from support.member_rounds import run_round

from layerfair import FairAggregator


def compute_priorities(losses):
    """Return each member's weight in the step relative to the last one's, after convergence."""
    aggregator, deltas = FairAggregator({"w": np.zeros(16)}), 0.01 * np.eye(10, 16)
    run_round(aggregator, deltas, 0.693)
    for _ in range(100):
        step = run_round(aggregator, deltas, losses)
    return step[:10] / step[9]


@pytest.mark.parametrize("median_loss", [0.005, 0.0005])
def test_worst_off_member_keeps_its_priority_after_convergence(median_loss):
    assert compute_priorities([5 * median_loss] + [median_loss] * 9)[0] > 12.5


def test_converged_members_do_not_compete_with_a_member_whose_loss_is_high():
    priorities = compute_priorities([0.5, 0.0025] + [0.0005] * 8)
    assert priorities[:2] == pytest.approx([25, 1.1], rel=0.05)


def test_losses_of_zero_give_equal_priorities():
    assert compute_priorities(0.0) == pytest.approx(np.ones(10), rel=1e-3)
