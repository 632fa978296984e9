"""The margin for absent members covers those without the metric, and lasts until a release."""

import pytest

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import EvaluationSummary
from layerfair.aggregation.releases import (
    PairedEvaluation,
    ReleaseState,
    decide_candidate,
    release_winner,
)

MEMBER_IDS = [f"m{index}" for index in range(10)]
GROUP_IDS = MEMBER_IDS[7:]


def decide_gain(state, gain, absent_ids=(), one_class_ids=(), **options):
    def summarize(member_id, gain):
        if member_id in one_class_ids:
            return EvaluationSummary(0.5, 0.8, 1000, balanced_sample_count=0)
        return EvaluationSummary(0.5, 0.8, 1000, auc=0.8 - 0.01 * (member_id in GROUP_IDS) + gain)

    evaluations = {
        key: PairedEvaluation(summarize(key, gain), summarize(key, 0))
        for key in MEMBER_IDS
        if key not in absent_ids
    }
    options |= {"age": 9, "interval": 10, "has_release": True, "active_count": 10}
    decision, state = decide_candidate(state, evaluations, MEMBER_IDS, **options)
    return decision.outcome, decode_json(ReleaseState, encode_json(state))


@pytest.mark.parametrize("absent_ids", [GROUP_IDS, GROUP_IDS[:1]])
def test_absent_members_with_rows_of_one_class_delay_a_tiny_gain(absent_ids):
    outcomes, (_, state) = [], decide_gain(ReleaseState(), 1e-4, (), GROUP_IDS)
    for _ in range(4):
        outcome, state = decide_gain(state, 1e-4, absent_ids, GROUP_IDS)
        outcomes.append(outcome)
    assert outcomes == ["won"] * 2 + ["lost" if len(absent_ids) > 1 else "won"] * 2
    assert decide_gain(state, 1e-4, (), GROUP_IDS)[0] == "won"
    assert not decide_gain(state, 1e-4)[1].unscored_members
    for gain in (0.1, 0.002):  # A release restarts the margin.
        outcome, state = decide_gain(state, gain, absent_ids, GROUP_IDS)
        assert outcome == "won"


@pytest.mark.parametrize("one_class_ids", [(), GROUP_IDS])
@pytest.mark.parametrize("later_absences", [[], [GROUP_IDS] * 2, [(), *[GROUP_IDS] * 7]])
def test_late_approval_gives_the_state_of_an_automatic_release(one_class_ids, later_absences):
    def run_decisions(is_automatic):
        state = ReleaseState()
        steps = [(0, ()), *[(0, GROUP_IDS)] * 4, (0.1, GROUP_IDS)]
        for gain, absent_ids in steps + [(0, ids) for ids in later_absences]:
            _, state = decide_gain(
                state, gain, absent_ids, one_class_ids, is_automatic=is_automatic
            )
        return state

    assert run_decisions(False) != run_decisions(True) == release_winner(run_decisions(False))
