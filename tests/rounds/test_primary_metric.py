"""One metric gives a report's headline, fairness score and behind list."""

from types import SimpleNamespace

import numpy as np
import pytest
from support.committed_rounds import commit_evaluations, create_fraud_evaluation, store_evaluations

from layerfair import Evaluation
from layerfair.cli.report_tables import print_candidate_report, print_round_report
from layerfair.client.ranking_scores import compute_ranking_score
from layerfair.rounds.evaluations import reduce_evaluation
from layerfair.rounds.last_known import complete_evaluation, convert_evaluation
from layerfair.rounds.releases.records import Candidate, CandidateResults, EvaluationPair, Release
from layerfair.rounds.releases.reports import CandidateReporter, Reader
from layerfair.rounds.reports import build_report
from layerfair.rounds.score_table import compute_score_interval
from layerfair.rounds.visibility import anonymize_report
from layerfair.verification.check_scores import list_wrong_scores

GOOD, CHANCE = create_fraud_evaluation(auc=0.92), create_fraud_evaluation(auc=0.5)
RANKED = create_fraud_evaluation(auc=0.9, average_precision=0.3, **{"recall_at_0.01": 0.4})
MATRIX_ONLY = create_fraud_evaluation(0.6, 0.9)
ONE_CLASS = create_fraud_evaluation(specificity=0.66, positive_count=0)
ACCURACY_ONLY, LOSS_ONLY = Evaluation(0.5, 0.99, 1000), Evaluation(0.5, None, 1000)


def create_report(*arguments, **options):
    return build_report(commit_evaluations(*arguments, **options), {})


def test_members_at_chance_are_behind_although_no_row_is_flagged(capsys):
    report = create_report([CHANCE] * 3 + [GOOD] * 9)
    assert report["behind_member_ids"] == ["m0", "m1", "m2"]
    values = np.array([0.5] * 3 + [0.92] * 9)
    for form in (report, anonymous := anonymize_report(report, "m0")):
        assert form["headline"]["metric"] == form["fairness_metric"] == "auc"
        assert form["headline"]["all_members"]["worst_decile"] == 0.5
        assert form["fairness_score"] == pytest.approx(values.mean() ** 2 / np.mean(values**2))
        assert form["members"]["m0"]["accuracy"] == 0.99
    assert anonymous["behind_member_ids"] == ["m0"]
    assert anonymous["other_scores"] == values[1:].tolist()
    print_round_report(anonymous, None)
    output = capsys.readouterr().out
    assert "AUC of the worst 10%, absent members included: 50.0%\nGap to the mean: 31.5" in output


@pytest.mark.parametrize(
    ("primary_metric", "evaluations", "earlier", "expected_metric", "expected_count"),
    [
        ("auc", [GOOD], [], "auc", 1),
        ("accuracy", [GOOD] * 3, [], "accuracy", 3),
        ("balanced_accuracy", [GOOD, GOOD, ACCURACY_ONLY], [], "balanced_accuracy", 2),
        ("average_precision", [RANKED, RANKED, GOOD], [], "average_precision", 2),
        ("recall_at_0.01", [RANKED] * 3, [], "recall_at_0.01", 3),
        # Members that do not send the primary metric get a substitute.
        ("recall_at_0.02", [RANKED] * 3, [], "auc", 3),
        ("auc", [MATRIX_ONLY] * 3, [], "balanced_accuracy", 3),
        ("auc", [create_fraud_evaluation(auc=92)] * 3, [], "balanced_accuracy", 3),
        ("auc", [ACCURACY_ONLY] * 3, [], "accuracy", 3),
        ("auc", [ACCURACY_ONLY] * 2, [GOOD] * 9, "accuracy", 9),
        ("auc", [ACCURACY_ONLY], [GOOD], "accuracy", 1),
        # One member neither selects a metric nor removes it.
        ("auc", [GOOD, ACCURACY_ONLY], [], "accuracy", 2),
        ("auc", [GOOD], [ACCURACY_ONLY] * 9, "accuracy", 9),
        ("auc", [GOOD] + [ONE_CLASS] * 5, [], "accuracy", 6),
        ("auc", [ACCURACY_ONLY], [GOOD] * 9, "auc", 9),
        ("auc", [ACCURACY_ONLY, GOOD], [GOOD] * 2, "auc", 2),
        ("auc", [GOOD] * 2 + [ONE_CLASS] * 5, [], "auc", 2),
    ],
)
def test_headline_has_the_first_metric_that_most_members_report(
    primary_metric, evaluations, earlier, expected_metric, expected_count
):
    report = create_report(evaluations, earlier, primary_metric)
    assert report["primary_metric"] == primary_metric
    assert report["headline"]["metric"] == expected_metric
    assert report["headline"]["all_members"]["member_count"] == expected_count
    assert report["fairness_score"] is not None
    for form in (report, anonymize_report(report, "m0")):
        print_round_report(form, None)


def test_regression_has_a_loss_summary_and_no_headline():
    report = create_report([LOSS_ONLY] * 3)
    assert (report["headline"], report["fairness_metric"]) == (None, "loss")
    assert report["loss_summary"]["all_members"]["mean"] == 0.5


def test_last_known_auc_keeps_the_interval_of_its_own_rows():
    uncertain = create_fraud_evaluation(positive_count=5, auc=0.8)
    report = create_report([GOOD] * 3 + [ACCURACY_ONLY], [GOOD] * 3 + [uncertain])
    assert report["behind_member_ids"] == []


def test_round_with_only_losses_has_their_fairness_score(capsys):
    print_round_report(report := create_report([Evaluation(n, None, 9) for n in (1, 2, 3)]), None)
    assert report["fairness_score"] == pytest.approx(36 / (3 * 14))
    assert "fairness score 0.8571 (loss)" in capsys.readouterr().out


@pytest.mark.parametrize("earlier", [[], [GOOD] * 3])
@pytest.mark.parametrize("row_counts", [(1000, 1000), (0, 1000), (0, 0)])
def test_round_without_a_scored_evaluation_has_the_fairness_score_zero(earlier, row_counts, capsys):
    evaluations = [Evaluation(None, None, row_count) for row_count in row_counts]
    report = create_report(evaluations, earlier)
    for form in (report, anonymize_report(report, "m0")):
        assert (form["fairness_score"], form["headline"]) == (0, None)
        print_round_report(form, None)
        assert "fairness score 0, because no evaluation has a score" in capsys.readouterr().out
    assert list_wrong_scores(report) == []
    assert list_wrong_scores(report | {"fairness_score": None})
    assert create_report(evaluations, earlier, None)["fairness_score"] is None


@pytest.mark.parametrize("earlier", [[], [GOOD] * 4])
def test_member_with_rows_of_one_class_is_behind_by_its_accuracy(earlier, capsys):
    report = create_report([GOOD] * 3 + [ONE_CLASS], earlier)
    assert report["headline"]["all_members"]["worst_decile"] == 0.92
    assert report["behind_member_ids"] == ["m3"]
    assert anonymize_report(report, "m3")["behind_member_ids"] == ["m3"]
    print_round_report(report, 1)
    (row,) = (line for line in capsys.readouterr().out.splitlines() if line.startswith("m3"))
    assert "accuracy 65.3% to 66.7%" in row
    assert "behind" in row


@pytest.mark.parametrize("reader", [Reader(), Reader("m0", is_anonymous=True)])
def test_candidate_and_its_release_have_one_metric(reader, capsys):
    model = SimpleNamespace(digest="digest")
    candidate = Candidate(2, model, 5, 0.0, 5, Release(1, model, 4, 0.0, "comparison", ""))
    evaluations = [GOOD, CHANCE, ACCURACY_ONLY], [RANKED, RANKED, ACCURACY_ONLY]
    pairs = tuple(map(EvaluationPair, *(store_evaluations(group, 5) for group in evaluations)))
    results = CandidateResults(candidate, pairs, (), {}, {}, "average_precision")
    print_candidate_report(CandidateReporter(results).build_report(reader), None)
    assert [line for line in capsys.readouterr().out.splitlines() if "Headline" in line] == [
        "Headline: AUC of the 2 members with a known score: worst 10% 50.0%, mean 71.0%",
        "Headline: AUC of the 2 members with a known score: worst 10% 90.0%, mean 90.0%",
    ]


def measure_coverage(metric, positive_count, separation):
    """Return the share of 400 samples whose interval contains the mean score of all samples."""
    generator, labels = np.random.default_rng(0), np.arange(100 * positive_count) < positive_count
    scores = []
    for _ in range(400):
        column = generator.standard_normal(len(labels)) + separation * labels
        scores.append(compute_ranking_score(metric, np.c_[-column, column], labels.astype(int)))
    evaluations = [
        create_fraud_evaluation(0, 1, positive_count, len(labels), **{metric: s}) for s in scores
    ]
    intervals = [compute_score_interval(metric, e) for e in store_evaluations(evaluations, 1)]
    return np.mean([low <= np.mean(scores) <= high for low, high in intervals])


@pytest.mark.parametrize("metric", ["auc", "average_precision", "recall_at_0.02"])
@pytest.mark.parametrize("positive_count", [10, 50])
@pytest.mark.parametrize("separation", [0, 2])
def test_interval_of_a_ranking_score_covers_its_mean(metric, positive_count, separation):
    assert measure_coverage(metric, positive_count, separation) > 0.92  # 95% less 3 standard errors


def test_headline_names_absent_members_that_lack_a_new_metric(capsys):
    report = create_report([RANKED] * 6 + [ONE_CLASS], [RANKED] * 6 + [ONE_CLASS], "recall_at_0.01")
    assert "omitted" not in report["headline"]
    earlier = [GOOD] * 6 + [ONE_CLASS] + [CHANCE] * 3
    report = create_report([RANKED] * 6 + [ONE_CLASS], earlier, "recall_at_0.01")
    assert report["headline"]["omitted"] == {"member_count": 3, "worst_decile_auc": 0.5}
    assert "omitted" not in anonymize_report(report, "m0")["headline"]
    print_round_report(report, None)
    output = capsys.readouterr().out
    assert "omit 3 members that last evaluated without this metric" in output
    assert "omit 1 member with no recall" in output


def test_last_known_recall_keeps_the_version_that_measured_it():
    older, newer = (
        convert_evaluation(reduce_evaluation("m0", version, evaluation))
        for version, evaluation in ((1, GOOD), (3, ONE_CLASS))
    )
    merged = complete_evaluation(older, reduce_evaluation("m0", 3, ONE_CLASS))
    assert (newer.recall, merged.recall) == (None, older.recall)
    assert (merged.version, merged.get_score_version("recall")) == (3, 1)
