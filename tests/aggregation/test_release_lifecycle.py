"""The events of `advance_releases`, and the candidates that follow from them."""

import numpy as np
import pytest
from support.aggregation import RoundRunner

from layerfair.aggregation import EvaluationSummary
from layerfair.aggregation.candidate_schedule import choose_candidate_version
from layerfair.aggregation.release_lifecycle import (
    CandidateDecided,
    CandidateDiscarded,
    ReleaseAdded,
    ReleaseLifecycle,
    RestoreCancelled,
    RolledBack,
    advance_releases,
)
from layerfair.aggregation.releases import ReleaseDecision, ReleaseState


@pytest.mark.parametrize(
    ("loss_factor", "outcome", "delay_field", "expected_versions"),
    [
        (0.99, "lost", None, [10, 20, 30]),
        (1.01, "lost", None, [0, 20, 30]),
        (1.01, "undecided", None, [0, 0, 0]),
        (1.01, "lost", "delayed_count", [0, 0, 0]),
        (1.01, "lost", "harm_delay_count", [0, 0, 0]),
    ],
)
def test_replaced_model_proposes_its_good_version_only_until_it_loses(
    loss_factor, outcome, delay_field, expected_versions
):
    runner, lifecycle, state, versions = RoundRunner([16]), ReleaseLifecycle(), ReleaseState(), []
    for version in range(30):
        summary = EvaluationSummary(0.5 * loss_factor**version, 0.65 + 0.005 * version, 10_000)
        evaluations = {f"{index:04}": summary for index in range(3)}
        runner.run_round(0.01 * np.eye(3, 16), summary.loss, evaluations=evaluations)
        if choice := choose_candidate_version(
            lifecycle.schedule, runner.state, 10, has_release=False
        ):
            candidate_version, schedule = choice
            versions.append(candidate_version)
            lifecycle = lifecycle.record_candidate(version + 1, schedule)
            next_state = ReleaseState(**{delay_field: len(versions)} if delay_field else {})
            decision = ReleaseDecision(outcome, "")
            event = CandidateDecided(decision, next_state, candidate_version, version + 1, None)
            lifecycle, state = advance_releases(lifecycle, state, event)
    assert versions == expected_versions


def request_restore(restore_round):
    decision = ReleaseDecision("lost", "", should_restore=True)
    state = ReleaseState(decline_count=2, has_restored=True)
    event = CandidateDecided(decision, state, 20, 23, restore_round)
    return advance_releases(ReleaseLifecycle(decided_version=13), ReleaseState(), event)


def test_restore_that_no_round_may_make_leaves_the_decline_to_the_guard():
    lifecycle, state = request_restore(None)
    assert (lifecycle.restore_round, state.has_restored) == (None, False)
    assert not lifecycle.has_paired_evaluations(23, 10)
    lifecycle, _ = advance_releases(lifecycle, state, CandidateDiscarded())
    assert lifecycle.has_paired_evaluations(23, 10)


@pytest.mark.parametrize(
    ("event", "decided_version", "is_decline_confirmed"),
    [(RestoreCancelled(), 23, True), (RolledBack(), 23, False), (ReleaseAdded(24), 24, False)],
)
def test_administrator_ends_a_requested_restore(event, decided_version, is_decline_confirmed):
    lifecycle, state = request_restore(25)
    assert [lifecycle.allows_candidate(version) for version in (25, 26)] == [False, True]
    lifecycle, state = advance_releases(lifecycle, state, event)
    assert not state.has_restored
    assert lifecycle == ReleaseLifecycle(
        decided_version=decided_version, is_decline_confirmed=is_decline_confirmed
    )
