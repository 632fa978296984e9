"""The checker accepts the servers' reports for every combination of the workload's evaluations."""

import json
import random
from dataclasses import replace
from types import SimpleNamespace

import pytest
from support.committed_rounds import (
    commit_evaluations,
    create_fraud_evaluation,
    create_round,
    store_evaluations,
)

from layerfair import Evaluation
from layerfair._support.serialization import encode_json
from layerfair.protocol.evaluation import validate_evaluation
from layerfair.rounds.anonymous_reports import AnonymousReports
from layerfair.rounds.evaluations import reduce_evaluation
from layerfair.rounds.last_known import apply_evaluations, select_needed_scores
from layerfair.rounds.member_cache import MemberCache
from layerfair.rounds.records import Commitment, CommittedRound
from layerfair.rounds.releases.records import (
    Candidate,
    CandidateResults,
    EvaluationPair,
    Release,
    ReleaseResults,
)
from layerfair.rounds.releases.reports import CandidateReporter, Reader, ReleaseReporter
from layerfair.rounds.reports import build_report, extend_revision, select_revision
from layerfair.rounds.visibility import anonymize_report
from layerfair.verification.check_scores import list_wrong_scores
from layerfair.verification.check_visibility import list_wrongly_rounded_fields
from layerfair.verification.content import create_evaluation, draw_extreme_values

PRIMARY_METRICS = ["auc", "average_precision", "recall_at_0.01", "balanced_accuracy", "accuracy"]
VERSION_COUNT = 5
CONFUSION_MATRIX_SHARE = 0.3
SHARED_CACHE = MemberCache()


def draw_evaluation(generator, member_id, version, extreme_share):
    model = SimpleNamespace(digest=str(generator.random()), version=version)
    fields = create_evaluation(member_id, model)
    del fields["digest"]
    if generator.random() < extreme_share:
        fields |= draw_extreme_values(generator)
        if fields["accuracy"] is not None and generator.random() < CONFUSION_MATRIX_SHARE:
            matrix = generator.choice([[[9, 1], [0, 0]], [[9, 1], [2, 5]]])
            fields |= {"confusion_matrix": matrix, "metrics": None}
    return reduce_evaluation(member_id, version, validate_evaluation(Evaluation(**fields)))


def iterate_round_reports(version, member_ids, evaluations, last_known, primary_metric):
    """Yield two revisions. The last of `evaluations` arrives after the commit or the abort."""
    commit_count = len(evaluations) - 1
    needed = select_needed_scores(last_known, member_ids, evaluations[:commit_count])
    record = replace(
        create_round([], 0, version).record,
        commitment=Commitment(3, commit_count, needed, has_merged_scores=True),
        primary_metric=primary_metric,
    )
    for revision in (1, 2):
        report = build_report(CommittedRound(record, evaluations), {}, revision)
        assert (
            build_report(CommittedRound(record, evaluations), {}, revision, SHARED_CACHE) == report
        )
        yield report, anonymize_report(report, "m0")
    assert_incremental_reports_match(record, member_ids, evaluations, last_known)


def assert_incremental_reports_match(record, member_ids, evaluations, last_known):
    """Add the evaluations one at a time to a commit without any, which omits a revoked member."""
    known = {key: last_known.get(key) for key in member_ids}
    revoked = {key: scores for key in member_ids[-1:] if (scores := known.pop(key))}
    commitment = Commitment(3, 0, known, has_merged_scores=True, revoked_scores=revoked)
    record = replace(record, commitment=commitment)
    selected = select_revision(CommittedRound(record, ()), None, MemberCache())
    for count in range(1, len(evaluations) + 1):
        committed = CommittedRound(record, evaluations[:count])
        anonymous = AnonymousReports(selected := extend_revision(selected, committed), {})
        report = build_report(committed, {})
        for member_id in ("m0", member_ids[-1], evaluations[count - 1].member_id):
            assert anonymous.build_report(member_id) == anonymize_report(report, member_id)


def iterate_release_reports(version, member_ids, evaluations, last_known, primary_metric):
    model = SimpleNamespace(digest="digest")
    last_known = select_needed_scores(last_known, member_ids, evaluations)
    release = Release(1, model, version, 0.0, "comparison", "reason")
    candidate = Candidate(2, model, version, 0.0, version, release, outcome="won", reason="reason")
    pairs = [EvaluationPair(entry, entry) for entry in evaluations]
    for reporter in (
        ReleaseReporter(ReleaseResults(release, evaluations, (), last_known, None, primary_metric)),
        CandidateReporter(CandidateResults(candidate, pairs, (), last_known, {}, primary_metric)),
    ):
        yield reporter.build_report(Reader()), reporter.build_report(Reader("m0", True))


def iterate_reports(seed, primary_metric):
    """Yield the whole report and the anonymous one of "m0", for consecutive versions."""
    generator, last_known = random.Random(f"{seed} {primary_metric}"), {}
    member_ids = [f"m{index}" for index in range(generator.choice([1, 2, 3, 4, 6, 12]))]
    for version in range(1, VERSION_COUNT + 1):
        extreme_share = generator.choice([0, 0.3, 0.7, 1])
        evaluations = tuple(
            draw_evaluation(generator, member_id, version, extreme_share)
            for member_id in generator.sample(member_ids, generator.randint(1, len(member_ids)))
        )
        for iterate in (iterate_round_reports, iterate_release_reports):
            yield from iterate(version, member_ids, evaluations, last_known, primary_metric)
        last_known = apply_evaluations(last_known, evaluations)


@pytest.mark.parametrize("primary_metric", PRIMARY_METRICS)
def test_checker_accepts_random_reports(primary_metric):
    for seed in range(25):
        for report, view in json.loads(encode_json(list(iterate_reports(seed, primary_metric)))):
            assert list_wrong_scores(report) == [], seed
            assert list_wrongly_rounded_fields(view, report, "m0") == [], seed


def test_named_score_of_a_failed_member_must_be_its_rounded_last_known_value():
    """docs/reports.md: a failed member counts as 0 only in `headline` and `scores`."""
    earlier = [Evaluation(0.5, 0.9, 100, metrics={"auc": auc}) for auc in (0.9, 0.8, 5 / 7)]
    current = [*earlier[:2], Evaluation(None, None, 100)]
    report = build_report(commit_evaluations(current, earlier), {})
    view = anonymize_report(report, "m0")
    group = view["metrics"]["auc"]["all_members"]
    assert (group["lowest_decile"], view["headline"]["all_members"]["worst_decile"]) == (0.714, 0)
    assert list_wrongly_rounded_fields(view, report, "m0") == []
    for wrong_score in (0.0, 5 / 7):
        group |= {"lowest_decile": wrong_score, "mean": (0.9 + 0.8 + wrong_score) / 3}
        assert list_wrongly_rounded_fields(view, report, "m0") == ["metrics"]


def test_failed_evaluation_does_not_become_the_version_of_a_last_known_loss():
    """The checker compares `last_known_accuracy` with the evaluation of `last_known_version`."""
    last_known = apply_evaluations({}, store_evaluations([None, Evaluation(0.5, None, 100)], 2))
    failures = store_evaluations([None, Evaluation(None, 0.7, 100)], 3)
    last_known = apply_evaluations(last_known, failures)
    evaluations = store_evaluations([Evaluation(0.5, 0.9, 100)], 4)
    *_, (report, _) = iterate_round_reports(4, ["m0", "m1"], evaluations, last_known, "auc")
    assert report["members"]["m1"] == {
        "accuracy": None,
        "last_known_version": 2,
        "last_known_accuracy": None,
        "has_last_evaluation_failed": True,
    }


def test_checker_omits_a_balanced_accuracy_that_a_release_evaluation_replaced():
    earlier = store_evaluations([create_fraud_evaluation(0.5)] * 3, 1)
    evaluations = store_evaluations([Evaluation(0.5, 0.9, 100)], 2)
    for report, view in iterate_release_reports(
        2, ["m0", "m1", "m2"], evaluations, apply_evaluations({}, earlier), "balanced_accuracy"
    ):
        assert report["headline"]["all_members"]["member_count"] == 2
        assert list_wrong_scores(report) == list_wrongly_rounded_fields(view, report, "m0") == []
