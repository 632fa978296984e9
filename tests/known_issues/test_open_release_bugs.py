"""Open limits of releases."""

import numpy as np
from support.aggregation import RoundRunner
from support.known_issues import check_promise, mark_known_issue

from layerfair.aggregation import EvaluationSummary
from layerfair.aggregation.candidate_schedule import CandidateSchedule, choose_candidate_version
from layerfair.aggregation.releases import PairedEvaluation, ReleaseState, decide_candidate


@mark_known_issue("one member's clear loss delays a release by only three candidates")
def test_candidate_that_ruins_one_member_never_wins():
    pairs = {
        member_id: PairedEvaluation(
            EvaluationSummary(0.5, accuracy, 1000), EvaluationSummary(0.5, 0.9, 1000)
        )
        for member_id, accuracy in zip("abcde", [0.2, *[0.902] * 4], strict=True)
    }
    state, outcomes = ReleaseState(), []
    for _ in range(4):
        decision, state = decide_candidate(
            state, pairs, list(pairs), age=9, interval=10, has_release=True, active_count=5
        )
        outcomes.append(decision.outcome)
    check_promise("won" not in outcomes, outcomes)


@mark_known_issue("without a release, the guard's good version is proposed however often it loses")
def test_replaced_model_with_rising_loss_and_accuracy_gets_a_trained_candidate():
    def list_candidate_versions(loss_factor):
        runner, schedule, versions = RoundRunner([16]), CandidateSchedule(), []
        for version in range(50):
            summary = EvaluationSummary(0.5 * loss_factor**version, 0.65 + 0.005 * version, 10_000)
            evaluations = {f"{index:04}": summary for index in range(3)}
            runner.run_round(0.01 * np.eye(3, 16), summary.loss, evaluations=evaluations)
            if choice := choose_candidate_version(schedule, runner.state, 10, has_release=False):
                candidate_version, schedule = choice
                versions.append(candidate_version)
        return versions

    assert max(list_candidate_versions(0.99)) == 50
    versions = list_candidate_versions(1.01)
    check_promise(max(versions) > 0, versions)
