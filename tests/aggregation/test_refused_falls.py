"""A member's clear fall on a lost candidate counts for later ones while that member is absent."""

from dataclasses import replace

import pytest

from layerfair._support.serialization import decode_json, encode_json
from layerfair.aggregation import EvaluationSummary
from layerfair.aggregation.release_lifecycle import (
    CandidateDiscarded,
    ReleaseAdded,
    ReleaseLifecycle,
    RolledBack,
    advance_releases,
    drop_discarded_falls,
)
from layerfair.aggregation.releases import PairedEvaluation, ReleaseState, decide_candidate
from layerfair.protocol.lineage import Lineage, LineageEntry

MEMBER_IDS = [f"m{index:02}" for index in range(60)]
GROUP_IDS = tuple(MEMBER_IDS[:10])


def decide_scores(state, group_auc, other_auc=0.83, group_ids=GROUP_IDS, **options):
    """The release gives the group 0.9, and the others 0.75. Without `group_auc`, it is absent."""
    evaluations = {
        key: PairedEvaluation(*(EvaluationSummary(0.5, 0.99, 20_000, None, x, 800) for x in aucs))
        for key in MEMBER_IDS
        if None not in (aucs := (group_auc, 0.9) if key in group_ids else (other_auc, 0.75))
    }
    options |= {"age": 9, "interval": 10, "has_release": True, "active_count": 60}
    decision, state = decide_candidate(state, evaluations, MEMBER_IDS, **options)
    return decision, decode_json(ReleaseState, encode_json(state))


@pytest.mark.parametrize("is_automatic", [True, False])
def test_absent_group_delays_three_candidates_and_is_then_listed(is_automatic):
    decision, state = decide_scores(ReleaseState(), 0.6)
    assert decision.outcome == "lost"
    for _ in range(3):
        decision, state = decide_scores(state, None)
        assert decision.outcome == "lost"
        assert "absent" in decision.reason
    decision, state = decide_scores(state, None, is_automatic=is_automatic)
    assert (decision.outcome, decision.harmed_member_ids) == ("won", GROUP_IDS)
    assert bool(state.refused_falls) != is_automatic
    assert decide_scores(state, 0.9)[0].harmed_member_ids == ()


def test_fall_is_kept_although_most_members_lose_a_little():
    _, state = decide_scores(ReleaseState(), 0.6, 0.749)
    decision, _ = decide_scores(state, None)
    assert (decision.outcome, tuple(state.refused_falls)) == ("lost", GROUP_IDS)


def test_single_absent_member_is_listed_without_a_further_delay():
    decision, state = decide_scores(ReleaseState(), 0.3, 0.751, GROUP_IDS[:1])
    assert decision.outcome == "lost"
    decision, _ = decide_scores(state, None, 0.8, GROUP_IDS[:1])
    assert (decision.outcome, decision.harmed_member_ids) == ("won", GROUP_IDS[:1])


@pytest.mark.parametrize("scores", [[(0.6, 0.83), (0.9, 0.74)], [(0.6, 0.5)]])
def test_fall_that_has_ended_or_that_most_members_shared_delays_nothing(scores):
    state = ReleaseState()
    for aucs in scores:
        decision, state = decide_scores(state, *aucs)
        assert decision.outcome == "lost"
    decision, _ = decide_scores(state, None)
    assert (decision.outcome, decision.harmed_member_ids) == ("won", ())


@pytest.mark.parametrize("event", [CandidateDiscarded(), ReleaseAdded(5), RolledBack()])
def test_fall_outlasts_an_event_that_neither_lists_it_nor_discards_its_training(event):
    _, state = advance_releases(ReleaseLifecycle(), decide_scores(ReleaseState(), 0.6)[1], event)
    assert decide_scores(state, None)[0].outcome == "lost"


def test_fall_ends_with_a_release_that_lists_it():
    _, state = decide_scores(ReleaseState(), 0.6)
    state = replace(state, falls=state.refused_falls)
    _, state = advance_releases(ReleaseLifecycle(), state, ReleaseAdded(5))
    decision, _ = decide_scores(state, None)
    assert (decision.outcome, decision.harmed_member_ids) == ("won", GROUP_IDS)


@pytest.mark.parametrize(
    ("restored_version", "expected_outcome"),
    [(None, "won"), (5, "won"), (10, "won"), (11, "lost"), (19, "lost"), (22, "lost")],
)
def test_fall_ends_once_all_training_since_the_release_is_discarded(
    restored_version, expected_outcome
):
    cause = "replacement" if restored_version is None else "restore"
    lineage = Lineage((LineageEntry(25, restored_version, cause),))
    versions = {"release_version": 10, "candidate_version": 20, "latest_version": 35}
    state = drop_discarded_falls(decide_scores(ReleaseState(), 0.6)[1], lineage, **versions)
    decision, _ = decide_scores(state, None)
    assert (decision.outcome, decision.harmed_member_ids) == (expected_outcome, ())
