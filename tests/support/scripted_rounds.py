"""Rounds that exercise the policy's bounds, to compare every way of running it.

Member i changes coordinate i of "w", so a step shows each member's weight. Some members that leave
also oppose one that stays.
"""

from dataclasses import dataclass

import numpy as np

from layerfair import Evaluation, FairAggregator, MemberUpdate
from layerfair.aggregation import AggregationSettings

MEMBER_COUNT = 24
MEAN_NAME = "n.running_mean"
POLICY_SETTINGS = {"history_half_life": 2}
INITIAL_WEIGHTS = {MEAN_NAME: np.zeros(2, np.float32), "w": np.zeros(MEMBER_COUNT + 1, np.float32)}
WORST_MEMBER, OPPOSED_MEMBER, FAULTY_MEMBER = 0, 6, 7
OPPONENTS = range(16, MEMBER_COUNT)


@dataclass(frozen=True)
class ScriptedRound:
    """`losses` has the attending members. A fault changes the last coordinate of "w"."""

    losses: dict[int, float]
    lateness: int = 0
    has_fault: bool = False
    restore_version: int | None = None

    def create_delta(self, member, base):
        change = np.zeros_like(base["w"])
        change[member] = 0.125
        change[OPPOSED_MEMBER] -= 0.125 * (member in OPPONENTS)
        change[-1] = 0.125 * (self.has_fault and member == FAULTY_MEMBER)
        return {MEAN_NAME: np.float32(member) - base[MEAN_NAME], "w": change}


def create_script(restore_round):
    """Most members leave, one that stays is far worse off, and a faulty update is discarded."""
    rounds = [
        ScriptedRound(dict.fromkeys(range(MEMBER_COUNT), 1.0) | dict.fromkeys(OPPONENTS, 0.15))
    ]
    rounds += [ScriptedRound(dict.fromkeys(range(7), 0.7**index)) for index in range(1, 6)]
    rounds += [ScriptedRound(dict.fromkeys(range(8), 0.15), has_fault=True), restore_round]
    return rounds + [ScriptedRound(dict.fromkeys(range(7), 0.15) | {WORST_MEMBER: 0.9})] * 6


def aggregate_script(script):
    """Return every version's weights."""
    aggregator = FairAggregator(INITIAL_WEIGHTS, settings=AggregationSettings(**POLICY_SETTINGS))
    versions = [aggregator.weights]
    for item in script:
        base_version = aggregator.version - item.lateness
        updates = [
            MemberUpdate(
                f"{member:02}",
                item.create_delta(member, versions[base_version]),
                loss,
                100,
                base_version,
            )
            for member, loss in item.losses.items()
        ]
        evaluations = {u.member_id: Evaluation(u.loss, None, 100) for u in updates}
        result = aggregator.aggregate(updates, evaluations, restore_version=item.restore_version)
        versions.append(result.weights)
    return versions


def check_versions(versions, script):
    """Check the versions of a script that begins with `create_script`."""
    weights = np.array([version["w"] for version in versions])
    assert weights[7, -1] > 0
    assert not weights[8:, -1].any(), "the discarded update returned"
    step = weights[14] - weights[13]
    assert 1 < step[WORST_MEMBER] / step[1] <= 1.501, "the influence limit does not hold"
    assert step[OPPOSED_MEMBER] > 0.3 * step[1], "history does not fade"
    for actual, expected in zip(versions, aggregate_script(script), strict=True):
        for name, array in expected.items():
            np.testing.assert_allclose(actual[name], array, rtol=1e-3, atol=1e-5, err_msg=name)
