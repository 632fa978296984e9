"""An anonymous report discloses no row counts, and its fairness score can be recomputed."""

from dataclasses import replace
from fractions import Fraction

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.committed_rounds import create_round
from support.known_issues import check_promise, mark_known_issue

from layerfair.rounds.records import LastKnownScores
from layerfair.rounds.reports import build_report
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


def create_round_with_recalls(recalls, committed_count):
    committed = create_round(recalls, committed_count)
    evaluations = [
        replace(
            entry,
            balanced_accuracy=value,
            recall=value,
            precision=value,
            metrics={"auc": value, "val_Recall": value},
        )
        for entry, value in zip(committed.evaluations, recalls, strict=True)
    ]
    return replace(committed, evaluations=evaluations)


def list_numbers(value):
    if isinstance(value, dict):
        return [number for item in value.values() for number in list_numbers(item)]
    return [value] if isinstance(value, float) else []


def test_difference_of_two_revisions_does_not_give_the_late_members_scores():
    late_recall = 3210 / 4321
    committed = create_round_with_recalls([*np.linspace(0.5, 1, 100).tolist(), late_recall], 100)
    before, after = (
        np.array(list_numbers(anonymize_report(build_report(committed, {}, revision), "m0")))
        for revision in (1, 2)
    )
    assert np.abs(101 * after - 100 * before - late_recall).min() > 1e-4


@pytest.mark.parametrize("member_count", [1, 2, 3, 10, 11])
def test_statistics_of_few_members_do_not_give_one_members_recall(member_count):
    """With the exact accuracy, one member's recall and precision give its positive rows."""
    committed = create_round_with_recalls([0.9, *[7 / 13] * (member_count - 1)], member_count)
    report = anonymize_report(build_report(committed, {}), "m0")
    is_disclosed = member_count in (1, 11)
    for name in ("recall", "precision"):
        assert (name in report["scores"]) == is_disclosed
        assert (report[f"worst_decile_{name}"] is not None) == is_disclosed
    assert ("val_Recall" in report["metrics"]) == is_disclosed
    assert ("auc" in report["metrics"]) == (member_count != 2)
    assert "metric:auc" in format_csv(report, has_text_ids=False)
    assert report["headline"]["evaluated"]["worst_decile"] == (0.538 if member_count > 1 else 0.9)


@pytest.mark.parametrize("member_count", [2, 3, 10, 11, 600])
def test_no_figure_depends_on_other_members_unrounded_accuracies(member_count):
    def list_figures(other_accuracy):
        accuracies = [7 / 9, *[other_accuracy] * (member_count - 1)]
        report = build_report(create_round(accuracies, member_count), {})
        summary = anonymize_summary(report, {"accuracy": 7 / 9}, ())
        return list_numbers(anonymize_report(report, "m0")) + list_numbers(summary)

    assert list_figures(36 / 43) == list_figures(36 / 43 + 1e-8)


def test_accuracies_that_need_no_rounding_keep_their_exact_statistics():
    report = build_report(create_round([7 / 9, 0.837, 0.9], 3), {})
    for name in ("fairness_score", "fairness_angle", "mean_accuracy", "headline"):
        assert anonymize_report(report, "m0")[name] == report[name]
    # A summary lacks the individual accuracies, so it is always rounded.
    assert anonymize_summary(report, {"accuracy": 7 / 9}, ())["mean_accuracy"] == 0.838


def test_accuracies_whose_sums_look_rounded_are_still_rounded():
    report = build_report(create_round([0.9, 57 / 80, 1761 / 2000, 333 / 400, 363 / 400], 5), {})
    for form in (anonymize_report(report, "m0"), anonymize_summary(report, {"accuracy": 0.9}, ())):
        assert (form["worst_decile_accuracy"], form["mean_accuracy"]) == (0.712, 0.847)


def test_named_score_of_one_member_is_omitted_whatever_its_name():
    committed = create_round([0.9, 0.8, 0.7], 3)
    *others, last = committed.evaluations
    last = replace(last, metrics={"balanced_accuracy": 0.61237, "accuracy": 0.5})
    report = build_report(replace(committed, evaluations=(*others, last)), {})
    assert anonymize_report(report, "m0")["metrics"] == {}


@pytest.mark.parametrize(("absent_count", "is_disclosed"), [(0, True), (1, False), (11, False)])
def test_difference_of_groups_does_not_give_absent_members_recall(absent_count, is_disclosed):
    committed = create_round_with_recalls([0.9] * 12, 12)
    absent = {f"a{i}": LastKnownScores(4, 0.8, 9, 0.6, 0.3, 0.4) for i in range(absent_count)}
    commitment = replace(committed.record.commitment, last_known=absent)
    committed = replace(committed, record=replace(committed.record, commitment=commitment))
    recall = anonymize_report(build_report(committed, {}), "m0")["scores"]["recall"]
    assert recall["all_members"]["member_count"] == 12 + absent_count
    assert (recall["evaluated"] is not None) == is_disclosed


@pytest.mark.parametrize(("evaluator_count", "is_disclosed"), [(1, False), (2, False), (11, True)])
def test_difference_of_two_rounds_does_not_give_a_few_members_scores(evaluator_count, is_disclosed):
    """The absent members' scores are also in the previous report."""
    committed = create_round_with_recalls([0.9] * evaluator_count, evaluator_count)
    absent = {f"a{i}": LastKnownScores(4, 0.8, 9, 0.6, 0.3, 0.4, {"auc": 0.5}) for i in range(12)}
    commitment = replace(committed.record.commitment, last_known=absent)
    committed = replace(committed, record=replace(committed.record, commitment=commitment))
    report = anonymize_report(build_report(committed, {}), "m0")
    assert ("recall" in report["scores"]) == ("auc" in report["metrics"]) == is_disclosed
    assert report["scores"]["accuracy"]["all_members"]["member_count"] == 12 + evaluator_count


def test_a_late_reader_does_not_take_the_only_other_score_for_its_own():
    report = anonymize_report(build_report(create_round_with_recalls([0.3, 0.9], 1), {}), "m1")
    assert (report["scores"].keys(), report["metrics"]) == ({"accuracy", "balanced_accuracy"}, {})


def test_a_version_with_earlier_weights_has_no_class_scores():
    committed = create_round_with_recalls([0.9] * 12, 12)
    assert "recall" in anonymize_report(build_report(committed, {}), "m0")["scores"]
    publication = replace(committed.record.publication, updates=(), restored_version=1)
    committed = replace(committed, record=replace(committed.record, publication=publication))
    report = anonymize_report(build_report(committed, {}), "m0")
    assert (report["scores"].keys(), report["metrics"]) == ({"accuracy", "balanced_accuracy"}, {})
    assert report["mean_recall"] is None


@pytest.mark.parametrize(("initial_count", "expected_counts"), [(12, [12, 23]), (2, [11, 22])])
def test_late_evaluations_enter_class_scores_only_in_groups(initial_count, expected_counts):
    committed = create_round_with_recalls(np.linspace(0.3, 0.9, 30).tolist(), initial_count)
    counts = {"recall": set(), "auc": set()}
    for revision in range(1, 32 - initial_count):
        report = build_report(committed, {}, revision)
        for form in (anonymize_report(report, "other"), anonymize_summary(report, {}, ())):
            assert (
                form["scores"]["accuracy"]["evaluated"]["member_count"]
                == report["evaluation_count"]
            )
            assert form["delayed_statistics"] is None
            for name, groups in (form["scores"] | form["metrics"]).items():
                counts.get(name, set()).add(groups["all_members"]["member_count"])
    assert sorted(counts["recall"]) == expected_counts
    assert set(np.diff(sorted(counts["auc"]))) == {3}


@pytest.mark.parametrize("member_count", [5, 6, 7, 8])
def test_mean_minus_the_five_largest_does_not_give_the_smallest_members_score(member_count):
    report = build_report(create_round_with_recalls([0.9] * member_count, member_count), {})
    for statistics in anonymize_report(report, "m0")["metrics"]["auc"].values():
        assert statistics["mean"] == 0.9
        assert statistics["largest_members"] == (None if member_count in (6, 7) else 0.9)
    assert report["metrics"]["auc"]["all_members"]["largest_members"] == 0.9


@pytest.mark.parametrize("omitted_field", ["metrics", "recall"])
@pytest.mark.parametrize(("omitted_count", "is_disclosed"), [(0, True), (1, False), (11, True)])
def test_named_recall_minus_recall_does_not_give_a_members_recall(
    omitted_field, omitted_count, is_disclosed
):
    committed = create_round_with_recalls([0.9] * 24, 24)
    evaluations = [
        replace(entry, **{omitted_field: None}) if index < omitted_count else entry
        for index, entry in enumerate(committed.evaluations)
    ]
    report = anonymize_report(build_report(replace(committed, evaluations=evaluations), {}), "m23")
    assert "recall" in report["scores"]
    assert ("val_Recall" in report["metrics"]) == is_disclosed


@mark_known_issue("a late group can change only one of the five largest members")
def test_largest_members_of_two_revisions_do_not_give_a_late_members_recall():
    recalls = np.linspace(0.9, 0.3, 23).tolist()
    committed = create_round_with_recalls(recalls, 12)
    # The last member is the largest, and displaces the fifth largest, which is the reader.
    sample_counts = [*range(1000, 978, -1), 2000]
    evaluations = [
        replace(evaluation, sample_count=sample_count)
        for evaluation, sample_count in zip(committed.evaluations, sample_counts, strict=True)
    ]
    committed, reader = replace(committed, evaluations=evaluations), evaluations[4]
    first, last = (
        anonymize_report(build_report(committed, {}, revision), reader.member_id)["scores"][
            "recall"
        ]["all_members"]["largest_members"]
        for revision in (1, 12)
    )
    derived_recall = reader.recall + 5 * (last - first)
    check_promise(
        abs(derived_recall - evaluations[-1].recall) > 0.01,
        f"the reader derives the late member's recall of {derived_recall:.2f}",
    )
