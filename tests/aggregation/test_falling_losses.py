"""One member's falling loss excuses only a bounded rise of the others' losses."""

import numpy as np
import pytest

from layerfair import FairAggregator, MemberUpdate


def count_rounds_until_restore(own_losses, other_losses):
    aggregator = FairAggregator({"w": np.zeros(4, np.float32)})
    for own, other in zip(own_losses, other_losses, strict=True):
        updates = [
            MemberUpdate(f"m{index}", {"w": np.ones(4)}, other if index else own, 100)
            for index in range(10)
        ]
        if aggregator.aggregate(updates).restore_reason:
            return aggregator.version
    return None


@pytest.mark.parametrize(
    "own_losses",
    [
        2.0 ** np.arange(60, 0, -1),
        1.2 ** np.arange(120, 60, -1),
        np.tile(0.2 ** np.arange(-9, 1), 6),
    ],
    ids=["halving", "slow", "sawtooth"],
)
def test_loss_that_keeps_falling_does_not_excuse_a_lasting_decline(own_losses):
    other_losses = 0.2 * 1.05 ** np.abs(np.arange(60) - 12)
    assert count_rounds_until_restore(own_losses, other_losses) in range(13, 45)


def test_member_whose_data_shifts_repeatedly_excuses_each_rise():
    own_losses = [0.3] * 10 + [5, 2, 1, 0.5, 0.4, 0.3, 0.3, 0.3, 0.3, 0.3] * 4
    other_losses = [*np.linspace(0.7, 0.2, 10), *[0.2, 0.42, *np.linspace(0.41, 0.2, 8)] * 4]
    assert count_rounds_until_restore(own_losses, other_losses) is None
