"""Open limits of releases."""

import numpy as np
from support.known_issues import check_promise, mark_known_issue
from support.paired_rounds import run_paired_round

from layerfair import Evaluation, FairAggregator
from layerfair.aggregation import EvaluationSummary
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


@mark_known_issue("a member's first loss counts as the initial model's, whatever its version")
def test_first_release_is_no_worse_than_an_initial_model_that_few_members_evaluated():
    aggregator, generator = FairAggregator({"w": np.zeros(1)}), np.random.default_rng(0)

    def evaluate(_, weights):
        return Evaluation(1.5 if weights.any() else 0.5, None, 5000)

    while aggregator.releases.current is None and aggregator.version < 50:
        member_indexes = generator.choice(100, 10, replace=False)
        run_paired_round(aggregator, member_indexes, lambda *_: np.ones(1), evaluate)
    release = aggregator.releases.current
    check_promise(not release.weights["w"].any(), f"version {release.version} triples the loss")
