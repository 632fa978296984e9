"""An anonymous report is a function of the reader's entries and the published scores alone."""

import random
from fractions import Fraction
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.committed_rounds import (
    commit_evaluations,
    create_fraud_evaluation,
    create_round,
    store_evaluations,
)

from layerfair import Evaluation, FairAggregator, MemberUpdate
from layerfair.aggregation.releases import PairedEvaluation, ReleaseState, decide_candidate
from layerfair.rounds.releases.records import (
    Candidate,
    CandidateResults,
    EvaluationPair,
    Release,
    ReleaseResults,
)
from layerfair.rounds.releases.reports import CandidateReporter, Reader, ReleaseReporter
from layerfair.rounds.reports import build_report, summarize_round
from layerfair.rounds.visibility import anonymize_report, anonymize_summary
from layerfair.server.api.report_csv import format_csv


def check_other_accuracies(accuracies):
    report = build_report(create_round(accuracies, len(accuracies)), {})
    anonymous = anonymize_report(report, "m0")
    others = anonymous["other_accuracies"]
    assert others == pytest.approx(sorted(accuracies[1:]), abs=0.0005001)
    assert all(0 <= accuracy <= 1 for accuracy in others)
    values = np.array([accuracies[0], *others])
    jain_index = values.mean() ** 2 / np.square(values).mean() if values.any() else 1
    assert others == [round(accuracy, 3) for accuracy in others]
    if others == sorted(accuracies[1:]):
        assert anonymous["fairness_score"] == report["fairness_score"]
    assert jain_index == pytest.approx(anonymous["fairness_score"], abs=1e-13)
    assert jain_index == pytest.approx(np.cos(anonymous["fairness_angle"]) ** 2, abs=1e-13)
    return others


@settings(derandomize=True, deadline=None, database=None)
@given(st.lists(st.fractions(0, 1, max_denominator=10**6).map(float), min_size=1, max_size=40))
def test_other_accuracies_give_the_fairness_score(accuracies):
    check_other_accuracies(accuracies)
    check_other_accuracies(accuracies * 11)


@pytest.mark.parametrize("member_count", [2, 3, 10, 11, 40, 600])
@pytest.mark.parametrize("seed", range(5))
def test_other_accuracies_do_not_have_row_counts_as_denominators(member_count, seed):
    generator = np.random.default_rng(seed)
    row_counts = generator.choice([211, 1009, 7919, 104_729], member_count)
    others = check_other_accuracies((generator.binomial(row_counts, 0.9) / row_counts).tolist())
    denominators = {Fraction(value).limit_denominator(10**7).denominator for value in others}
    assert not denominators & set(row_counts)


def draw_evaluation(public, private, metric):
    """Draw the published scores and the state from `public`, and all else from `private`."""

    def draw_score():
        return public.randint(400, 999) / 1000 + private.uniform(-4e-4, 4e-4)

    state = public.choices(["evaluated", "unscored", "failed", "absent"], [16, 1, 1, 3])[0]
    names = ["auc", "average_precision", "recall_at_0.01", "val_recall", "accuracy", "f1"]
    metrics = {name: private.random() for name in private.sample(names, 3) if name != metric}
    matrix = [[private.randint(1, 10**4) for _ in range(2)] for _ in range(2)]
    evaluation = Evaluation(
        loss=None if state == "failed" else private.random(),
        accuracy=draw_score(),
        sample_count=private.randint(1, 10**5),
        confusion_matrix=None if metric == "balanced_accuracy" else private.choice([matrix, None]),
        metrics=metrics if state == "unscored" else metrics | {metric: draw_score()},
    )
    return None if state == "absent" else evaluation


def list_release_views(committed, earlier, reader):
    metric, last_known = committed.record.primary_metric, committed.record.commitment.last_known
    releases = {entry.member_id: entry for entry in store_evaluations(earlier, 4)}
    pairs = [
        EvaluationPair(e, releases[e.member_id])
        for e in committed.evaluations
        if e.member_id in releases
    ]
    summaries = {
        p.candidate.member_id: PairedEvaluation(p.candidate.summarize(), p.release.summarize())
        for p in pairs
    }
    options = {"age": 9, "interval": 2, "has_release": True, "active_count": len(pairs)}
    reason = decide_candidate(ReleaseState(), summaries, summaries, **options)[0].reason
    model = SimpleNamespace(digest="digest")
    release = Release(1, model, 4, 0.0, "comparison", reason)
    reporters = [
        ReleaseReporter(
            ReleaseResults(release, committed.evaluations, (), last_known, None, metric)
        )
    ]
    for outcome in ("won", "lost"):
        candidate = Candidate(2, model, 5, 0.0, 5, release, outcome=outcome, reason=reason)
        reporters.append(
            CandidateReporter(CandidateResults(candidate, pairs, (), last_known, {}, metric))
        )
    return [reporter.build_report(reader) for reporter in reporters]


def list_views(member_count, metric, public_seed, private_seed):
    """Return everything that m0 can read, and then the administrator's report."""
    public, private = random.Random(public_seed), random.Random(private_seed)
    own = create_fraud_evaluation(3 / 7, 0.9, **{metric: 5 / 7})
    earlier, current = (
        # With two constant evaluations, most members always report `metric`.
        [own, own, *(draw_evaluation(public, private, metric) for _ in range(member_count - 2))]
        for _ in range(2)
    )
    committed = commit_evaluations(current, earlier, metric, late_count=1)
    reports = [anonymize_report(build_report(committed, {}, number), "m0") for number in (1, 2)]
    assert reports[1]["headline"]["metric"] == metric
    return [
        *reports,
        *(format_csv(report, has_text_ids=False) for report in reports),
        anonymize_summary(summarize_round(committed)),
        *list_release_views(committed, earlier, Reader("m0", is_anonymous=True)),
        build_report(committed, {}),
    ]


@pytest.mark.parametrize("member_count", [3, 6, 12, 60])
@pytest.mark.parametrize(
    "metric", ["auc", "average_precision", "recall_at_0.02", "balanced_accuracy", "accuracy"]
)
def test_unpublished_values_of_other_members_change_nothing(member_count, metric):
    """Those are confusion matrices, losses, named scores, row counts and further digits."""
    changed_count = 0
    for seed in range(10):
        first, second = (list_views(member_count, metric, seed, 100 * seed + i) for i in (1, 2))
        assert first[:-1] == second[:-1]
        changed_count += first[-1] != second[-1]
    assert changed_count >= 9


@pytest.mark.parametrize("primary_metric", ["auc", "average_precision", "accuracy", None])
def test_balanced_accuracy_is_not_published_as_a_substitute(primary_metric):
    """With rare positives, recall = 2 * balanced accuracy - accuracy."""
    evaluations = [create_fraud_evaluation(recall, 0.98) for recall in np.linspace(0.9, 0.3, 20)]
    report = build_report(commit_evaluations(evaluations, (), primary_metric), {})
    anonymous = anonymize_report(report, "m0")
    assert anonymous["headline"]["metric"] == anonymous["fairness_metric"] == "accuracy"
    assert (anonymous["scores"].keys(), anonymous["mean_balanced_accuracy"]) == ({"accuracy"}, None)
    assert anonymous["members"]["m0"]["balanced_accuracy"] == pytest.approx(0.94)


def test_restore_reason_does_not_count_the_losses_that_rose():
    def find_restore_reason(harmed_count):
        aggregator = FairAggregator({"w": np.zeros(1)}, strategy="average")
        for version in range(20):
            losses = {f"m{i}": 50.0 if version > 3 and i < harmed_count else 0.5 for i in range(9)}
            result = aggregator.aggregate(
                [MemberUpdate(key, {"w": np.ones(1)}, loss, 100) for key, loss in losses.items()],
                {key: Evaluation(loss, 0.9, 100) for key, loss in losses.items()},
            )
            if result.restore_reason:
                return result.restore_reason
        pytest.fail("the guard restored no version")

    assert find_restore_reason(8) == find_restore_reason(9)


@pytest.mark.parametrize("name", ["x;=1+1;", 'x;"@SUM(1)', "x; -1"])
def test_metric_name_starts_no_formula_where_semicolons_separate_cells(name):
    evaluations = [create_fraud_evaluation(0.5, 0.9, **{name: 0.5})] * 3
    report = build_report(commit_evaluations(evaluations, evaluations, name), {})
    header = format_csv(report, has_text_ids=False).splitlines()[0]
    assert "metric:x;" in header
    assert not any(cell.lstrip('" ').startswith(tuple("=+-@")) for cell in header.split(";"))
