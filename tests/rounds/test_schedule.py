import itertools
from dataclasses import replace

import pytest

from layerfair.rounds.records import LiveSettings, OpenRound, Published
from layerfair.rounds.schedule import RoundState, decide_action


def create_state(
    is_committed=True,
    is_closed=False,
    update_count=2,
    evaluation_count=1,
    have_participants_evaluated=False,
    paused=False,
    rollback_version=None,
    restoring_version=None,
):
    return RoundState(
        settings=LiveSettings(round_seconds=10, evaluation_timeout=5, min_updates=2, paused=paused),
        open_round=OpenRound(8 + is_closed, opened_at=0, restoring_version=restoring_version),
        published=Published(7, model=None, published_at=0, participant_count=3),
        committed_version=6 + is_committed,
        update_count=update_count,
        evaluation_count=evaluation_count,
        have_participants_evaluated=have_participants_evaluated,
        rollback_version=rollback_version,
    )


@pytest.mark.parametrize(
    ("fields", "seconds", "action", "reason"),
    [
        ({}, 9, "wait", "closes in 1 s"),
        ({}, -86386, "wait", "closes in 1 d"),
        ({}, 10, "close", "round 8"),
        ({"update_count": 1}, 99, "wait", "1 of the 2 updates that"),
        ({"is_committed": False}, 4, "wait", "3 participants (1 evaluation so far)"),
        ({"paused": True}, 99, "wait", "paused"),
        ({"paused": True, "update_count": 0, "rollback_version": 3}, 0, "close", "version 3"),
        ({"paused": True, "is_closed": True}, 0, "publish", "round 8"),
        ({"is_committed": False}, 4, "wait", "commits in 1 s"),
        ({"is_committed": False}, 5, "commit", "round 7"),
        ({"is_committed": False, "have_participants_evaluated": True}, 0, "commit", "round 7"),
        ({"is_committed": False, "evaluation_count": 0}, 10, "close", "round 8"),
        (
            {"is_committed": False, "evaluation_count": 0, "is_closed": True},
            99,
            "wait",
            "no member",
        ),
    ],
)
def test_decision_and_its_reason(fields, seconds, action, reason):
    decision = decide_action(create_state(**fields), seconds, seconds)
    assert decision.action == action
    assert reason in decision.reason


@pytest.mark.parametrize("evaluation_count", [0, 1])
@pytest.mark.parametrize(
    ("fields", "action"),
    [
        ({"rollback_version": 3}, "commit"),
        ({"rollback_version": 0, "is_closed": True}, "commit"),
        ({"restoring_version": 0, "is_closed": True}, "commit"),
        ({"restoring_version": 3}, "wait"),  # That rollback is the published version.
    ],
)
def test_rollback_waits_only_briefly_for_a_first_evaluation(fields, action, evaluation_count):
    state = create_state(is_committed=False, evaluation_count=evaluation_count, **fields)
    state = replace(state, settings=LiveSettings(evaluation_timeout=600))
    assert decide_action(state, 0, 0 if evaluation_count else 10).action == action
    assert evaluation_count or decide_action(state, 0, 9).action != "commit"


def test_no_state_allows_a_transition_out_of_order():
    flags = (False, True)
    for *values, open_seconds, published_seconds in itertools.product(
        flags, flags, (0, 2), (0, 1), flags, flags, (None, 3), (-99, 0, 99), (-99, 0, 99)
    ):
        state = create_state(*values)
        is_committed, is_closed = values[:2]
        is_allowed = {
            "close": not is_closed,
            "publish": is_closed and is_committed,
            "commit": not is_committed and (state.evaluation_count > 0 or state.rollback_version),
            "wait": not (is_closed and is_committed),
        }
        assert is_allowed[decide_action(state, open_seconds, published_seconds).action], state


def test_versions_before_a_replacement_share_one_timeout():
    state = create_state(is_committed=False, is_closed=True, evaluation_count=0)
    published = replace(state.published, published_at=104)
    state = replace(state, published=published, replacement_version=8, replacement_requested_at=100)
    assert [decide_action(state, 0, age).action for age in (0.5, 1)] == ["wait", "commit"]
