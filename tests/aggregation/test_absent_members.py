"""Absent members' influence fades, and loosens no limit on the live members."""

import numpy as np
import pytest
from support.aggregation import STRATEGIES, RoundRunner, compute_cosines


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


def test_history_in_the_momentum_does_not_turn_the_step_beyond_its_share():
    runner, live = RoundRunner([64]), np.pad([0.95, 0.312], (0, 62))
    runner.run_round([-np.eye(64)[0]] * 7)
    for _ in range(120):
        direction = runner.run_round([live] * 3, members=range(7, 10)).direction
    (cosine,) = compute_cosines([live], direction)
    assert 0.3 < np.sqrt(1 - cosine**2) <= 0.4 / 0.6


@pytest.mark.parametrize(("member_count", "live_count"), [(100, 90), (100, 15), (20, 20)])
def test_absent_members_and_zero_updates_do_not_lift_the_limit_on_influence(
    member_count, live_count
):
    runner, rows = RoundRunner([200]), np.eye(200)
    runner.run_round(rows[:member_count])
    for index in range(1, 30):
        runner.run_round(rows[:live_count], max(0.15, 0.7**index))
    deltas = rows[100 : 100 + live_count].copy()
    deltas[0], deltas[-1] = 2 * deltas[0], 0
    influences = runner.run_round(deltas, [5] + [0.15] * (live_count - 1)).direction[100:]
    assert influences[0] / influences[1:].max() == pytest.approx(2, rel=0.05)
