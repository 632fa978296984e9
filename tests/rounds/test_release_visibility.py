"""Two anonymous reports of the same weights must not differ by one member's score."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from layerfair.rounds.records import StoredEvaluation
from layerfair.rounds.releases.records import (
    Candidate,
    CandidateResults,
    EvaluationPair,
    Release,
    ReleaseResults,
)
from layerfair.rounds.releases.reports import CandidateReporter, Reader, ReleaseReporter

MODEL, STEP = SimpleNamespace(digest="digest"), object()
RELEASE = Release(1, MODEL, 2, 0.0, "comparison", "")
ANONYMOUS, NAMED = Reader("m0", is_anonymous=True), Reader("m0")
METRICS = {"auc": 0.7, "fraud_recall": 0.4}
EVALUATIONS = tuple(
    StoredEvaluation(f"m{index}", 2, 0.3, 0.9, 1000, 0.8, 0.3, 0.6, METRICS) for index in range(13)
)
PUBLIC_NAMES = {"accuracy", "balanced_accuracy"}
ALL_NAMES = {*PUBLIC_NAMES, "recall", "precision", *METRICS}


def list_score_names(summary):
    return {*summary["scores"], *summary["metrics"]}


def create_candidate_reporter(step):
    pairs = tuple(EvaluationPair(entry, entry) for entry in EVALUATIONS)
    return CandidateReporter(
        CandidateResults(Candidate(2, MODEL, 9, 0.0, 9, RELEASE, step), pairs, (), {})
    )


@pytest.mark.parametrize("is_single_version", [True, False])
def test_class_scores_of_the_same_weights_are_in_one_anonymous_report(is_single_version):
    candidate = create_candidate_reporter(None if is_single_version else STEP)
    expected_names = PUBLIC_NAMES if is_single_version else ALL_NAMES
    assert list_score_names(candidate.build_report(ANONYMOUS)["release"]) == PUBLIC_NAMES
    assert list_score_names(candidate.build_report(NAMED)["release"]) == ALL_NAMES
    release = replace(RELEASE, is_single_version=is_single_version)
    for reporter in (candidate, ReleaseReporter(ReleaseResults(release, EVALUATIONS, (), {}))):
        assert list_score_names(reporter.build_report(ANONYMOUS)) == expected_names
        assert list_score_names(reporter.build_report(NAMED)) == ALL_NAMES
        assert reporter.build_report(ANONYMOUS)["own_result"]["recall"] == 0.3


def test_difference_of_two_reports_is_no_named_score_of_one_member():
    release = ReleaseReporter(ReleaseResults(RELEASE, EVALUATIONS[:12], (), {}))
    summaries = (
        release.build_report(ANONYMOUS),
        create_candidate_reporter(STEP).build_report(ANONYMOUS)["release"],
    )
    counts = [s["metrics"]["auc"]["all_members"]["member_count"] for s in summaries if s["metrics"]]
    assert counts == [12]


@pytest.mark.parametrize("origin", ["administrator", "rollback", "backup"])
def test_release_that_is_recorded_after_its_source_has_no_class_scores(origin):
    release = replace(RELEASE, origin=origin, candidate_number=2)
    reporter = ReleaseReporter(ReleaseResults(release, EVALUATIONS, (), {}))
    assert list_score_names(reporter.build_report(ANONYMOUS)) == PUBLIC_NAMES
    assert list_score_names(reporter.build_report(NAMED)) == ALL_NAMES
