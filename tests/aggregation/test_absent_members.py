"""Absent members' influence fades, and loosens no limit on the live members."""

import numpy as np
import pytest
from support.aggregation import STRATEGIES, RoundRunner


@pytest.mark.parametrize("strategy", STRATEGIES)
@pytest.mark.parametrize("absent_count", [1, 20, 140])
def test_history_share_halves_with_each_half_life(strategy, absent_count):
    runner = RoundRunner([64], strategy=strategy, history_half_life=3, momentum=0)
    noise = 0.01 * np.random.default_rng(0).standard_normal((absent_count + 60, 64))
    deltas = noise + np.eye(64)[0]
    deltas[60:, :2] = -1, 0.5
    runner.run_round(deltas)
    shares = [runner.run_round(deltas[:60]).outcome.layers[0].history_share for _ in range(28)]
    assert shares[3] > 0.1
    assert shares[27] < 0.03
    assert shares[27] == pytest.approx(shares[24] / 2, rel=0.1)
