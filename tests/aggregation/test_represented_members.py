"""Only overdue members without a similar present member shorten the step."""

import numpy as np
import pytest
from support.aggregation import RoundRunner

from layerfair.protocol.stand_in import StandInSummary

SIZE = 400
LIVE_COUNT = 21
OVERDUE_IDS = tuple(f"{index:04}" for index in range(LIVE_COUNT, 41))


@pytest.mark.parametrize(
    ("similar_count", "stand_in_count", "expected"),
    [(0, 0, 21 / 41), (10, 0, 21 / 31), (10, 10, 21 / 31), (20, 0, 1), (0, 20, 21 / 41)],
)
def test_member_with_a_similar_member_does_not_shorten_the_step(
    similar_count, stand_in_count, expected
):
    runner = RoundRunner([SIZE], max_step_ratio=1000, history_half_life=1e6)
    generator = np.random.default_rng(0)
    signal = generator.standard_normal(SIZE)

    def draw_deltas(member_count):
        return signal + generator.standard_normal((member_count, SIZE))

    # Each overdue member has priority 4, and has lost a third of its first loss.
    for losses in [3] + [[1] * LIVE_COUNT + [2] * len(OVERDUE_IDS)] * 70:
        runner.run_round(draw_deltas(LIVE_COUNT + len(OVERDUE_IDS)), losses)
    for _ in range(20):
        runner.run_round(draw_deltas(LIVE_COUNT))
    runner.run_round(
        draw_deltas(LIVE_COUNT),
        similar_member_ids=OVERDUE_IDS[:similar_count],
        stand_in=StandInSummary(runner.state.version, OVERDUE_IDS[::-1][:stand_in_count]),
        stand_in_delta=signal,
    )
    step = runner.state.step
    assert step.applied_size == pytest.approx(expected * step.base_size, rel=0.03)
