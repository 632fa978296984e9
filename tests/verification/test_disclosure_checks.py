"""The checker rejects an anonymous report that has more than a member may read."""

from dataclasses import replace

import pytest
from support.committed_rounds import commit_evaluations, create_fraud_evaluation, create_round

from layerfair.rounds.reports import build_report
from layerfair.rounds.visibility import anonymize_report
from layerfair.verification.check_visibility import list_wrongly_rounded_fields


@pytest.mark.parametrize(
    "name", ["loss_summary", "headline", "mean_accuracy", "other_accuracies", "recall"]
)
def test_exact_or_omitted_field_is_a_violation(name):
    committed = create_round([0.9, 5 / 7, 8 / 9], 3)
    evaluations = tuple(replace(entry, recall=0.5) for entry in committed.evaluations)
    report = build_report(replace(committed, evaluations=evaluations), {})
    view = anonymize_report(report, "m0")
    assert list_wrongly_rounded_fields(view, report, "m0") == []
    if name == "recall":
        view["scores"][name] = report["scores"][name]
    else:
        view[name] = [5 / 7, 8 / 9] if name == "other_accuracies" else report[name]
    assert set(list_wrongly_rounded_fields(view, report, "m0")) - {"fairness_score"}


@pytest.mark.parametrize("primary_metric", ["auc", "average_precision", "balanced_accuracy"])
@pytest.mark.parametrize(
    "name", ["headline", "scores", "metrics", "fairness_score", "other_scores", "mean_recall"]
)
def test_unpublished_statistic_beside_the_primary_metric_is_a_violation(primary_metric, name):
    evaluations = [create_fraud_evaluation(n / 7, 8 / 9, auc=n / 7, f1=0.5) for n in (3, 4, 5, 6)]
    report = build_report(commit_evaluations(evaluations[:3], evaluations, primary_metric), {})
    view = anonymize_report(report, "m0")
    assert list_wrongly_rounded_fields(view, report, "m0") == []
    assert list_wrongly_rounded_fields(view | {name: report[name]}, report, "m0") == [name]
