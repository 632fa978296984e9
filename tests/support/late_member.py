"""A member that joins a converged model, with a high loss and a long update."""

import numpy as np
from support.member_rounds import run_round

from layerfair import FairAggregator

LATE_AXIS = 0


def build_deltas():
    """Return 39 short updates, and a long one along `LATE_AXIS` that all of them oppose."""
    deltas = 0.001 * np.eye(40, 64, 1)
    deltas[:39, LATE_AXIS], deltas[39] = -0.0002, np.eye(64)[LATE_AXIS]
    return deltas


def create_aggregator_after_join(late_losses):
    """Train 39 members for 10 rounds, then all 40 for one round per entry of `late_losses`."""
    aggregator, deltas = FairAggregator({"w": np.zeros(64)}), build_deltas()
    for index in range(10):
        run_round(aggregator, max(1, 1000 / 10**index) * deltas[:39], max(0.01, 0.1**index))
    for loss in late_losses:
        run_round(aggregator, deltas, [0.01] * 39 + [loss])
    return aggregator


def measure_late_member_progress(aggregator, late_loss):
    """Return the step along `LATE_AXIS` in the last of 20 more rounds with constant losses."""
    steps = [run_round(aggregator, build_deltas(), [0.01] * 39 + [late_loss]) for _ in range(20)]
    return steps[-1][LATE_AXIS]
