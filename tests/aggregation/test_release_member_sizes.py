"""Seeded alliances in which five members hold 60% of the rows, and 1% of the rows are fraud."""

from dataclasses import replace
from statistics import NormalDist

import numpy as np
import pytest
from support.known_issues import check_promise, mark_known_issue

from layerfair import Evaluation
from layerfair.aggregation.fairness_score import summarize_evaluation
from layerfair.aggregation.paired_comparison import MemberScore
from layerfair.aggregation.releases import PairedEvaluation, ReleaseState, decide_candidate

METRICS = ["auc", "average_precision", "recall_at_0.01", "balanced_accuracy", "accuracy"]
SEEDS = range(10)
LARGE_COUNT = 5
# The correlation of the two models' errors on one row.
CORRELATION = 0.8


class Alliance:
    """Each score is a mean over sampled fraud rows. The small and the tiny members come last."""

    def __init__(self, seed, member_count, small_share, tiny_share):
        self.has_matrices = True
        self.generator = generator = np.random.default_rng(seed)
        self.member_ids = [f"m{index}" for index in range(member_count)]
        counts = [round(share * member_count) for share in (small_share, tiny_share)]
        ranks = np.arange(member_count)[::-1]
        self.is_tiny = ranks < counts[1]
        self.is_small = ~self.is_tiny & (ranks < sum(counts))
        self.fraud_counts = generator.integers(200, 400, member_count)
        self.fraud_counts[self.is_small] = generator.integers(10, 30, counts[0])
        self.fraud_counts[self.is_tiny] = generator.integers(1, 3, counts[1])
        self.fraud_counts[:LARGE_COUNT] = 1.5 * self.fraud_counts[LARGE_COUNT:].sum() / LARGE_COUNT
        self.outlier_limit = member_count // 20

    def evaluate_pair(self, metric, index, true_scores):
        count = int(self.fraud_counts[index])
        sample_count = count * {"accuracy": 100, "balanced_accuracy": 4, "auc": 2}.get(metric, 1)
        errors = self.generator.normal(size=(3, min(sample_count, 2000)))
        errors = CORRELATION**0.5 * errors[2] + (1 - CORRELATION) ** 0.5 * errors[:2]
        summaries = []
        for model_errors, true_score in zip(errors, true_scores, strict=True):
            score = float(np.mean(model_errors < NormalDist().inv_cdf(true_score)))
            accuracy, metrics = (score, {}) if metric == "accuracy" else (0.99, {metric: score})
            summary = summarize_evaluation(Evaluation(0.1, accuracy, 100 * count, metrics=metrics))
            summaries.append(
                replace(summary, balanced_sample_count=4 * count) if self.has_matrices else summary
            )
        return PairedEvaluation(*summaries)

    def decide_candidate(self, metric, candidate, release, members=None):
        """25-67% attend each round, and a candidate is open for at least three."""
        attendance = self.generator.uniform(0.25, 0.67)
        is_present = (self.generator.random((3, len(self.member_ids))) < attendance).any(axis=0)
        is_present[np.flatnonzero(self.is_small)[: 2 * self.outlier_limit + 1]] = True
        candidate, release = np.broadcast_arrays(candidate, release, is_present)[:2]
        evaluations = {
            self.member_ids[i]: self.evaluate_pair(metric, i, (candidate[i], release[i]))
            for i in np.flatnonzero(is_present)
        }
        # Delays for single members are exhausted, so only a lasting refusal counts.
        return decide_candidate(
            ReleaseState(harm_delay_count=3, metric=members and metric, members=members or {}),
            evaluations,
            self.member_ids,
            age=9,
            interval=10,
            has_release=True,
            active_count=len(self.member_ids),
            primary_metric=metric,
        )[0].outcome


def list_alliances(small_share=0.2, tiny_share=0.2):
    sizes = [(seed, 60) for seed in SEEDS] + [(0, 600), (1, 600)]
    return [Alliance(*size, small_share, tiny_share) for size in sizes]


@pytest.mark.parametrize("metric", METRICS)
def test_clear_fall_of_small_members_is_refused(metric):
    outcomes = [
        alliance.decide_candidate(metric, np.where(alliance.is_small, 0.5, 0.79), 0.75)
        for alliance in list_alliances()
    ]
    assert set(outcomes) == {"lost"}


@pytest.mark.parametrize("metric", METRICS)
def test_clear_gain_of_small_members_is_released(metric):
    outcomes = [
        alliance.decide_candidate(
            metric,
            np.where(alliance.is_small, 0.75, 0.79),
            np.where(alliance.is_small, 0.5, 0.8),
        )
        for alliance in list_alliances()
    ]
    assert set(outcomes) == {"won"}


@mark_known_issue("an honest member's fall by chance adds to those that k liars claim")
def test_liars_among_many_small_members_block_no_better_candidate():
    outcomes = {False: [], True: []}
    for seed in range(4):
        for has_liars in outcomes:
            alliance = Alliance(seed, 600, small_share=0.5, tiny_share=0)
            candidate, release = np.where(alliance.is_small, 0.75, 0.85), np.full(600, 0.75)
            if has_liars:
                liar_indices = np.flatnonzero(alliance.is_small)[: alliance.outlier_limit]
                candidate[liar_indices], release[liar_indices] = 0.01, 0.99
            outcomes[has_liars].append(alliance.decide_candidate("auc", candidate, release))
    assert set(outcomes[False]) == {"won"}
    check_promise(set(outcomes[True]) == {"won"}, outcomes[True])


@pytest.mark.parametrize("metric", METRICS)
@pytest.mark.parametrize(("gain", "expected_outcome"), [(0.03, "won"), (-0.03, "lost")])
def test_noise_of_members_with_one_or_two_fraud_rows_decides_nothing(
    metric, gain, expected_outcome
):
    alliances = list_alliances(small_share=0, tiny_share=0.4)
    outcomes = [alliance.decide_candidate(metric, 0.75 + gain, 0.75) for alliance in alliances]
    assert set(outcomes) == {expected_outcome}


@pytest.mark.parametrize("metric", ["average_precision", "recall_at_0.01"])
def test_noise_of_members_without_confusion_matrices_does_not_count_as_clear_falls(metric):
    for alliance in list_alliances(small_share=0, tiny_share=0.4):
        alliance.has_matrices = False
        assert alliance.decide_candidate(metric, 0.78, 0.75) == "won"


@pytest.mark.parametrize("metric", METRICS)
def test_common_fall_of_members_with_one_or_two_fraud_rows_is_refused(metric):
    outcomes = [
        alliance.decide_candidate(metric, np.where(alliance.is_tiny, 0.1, 0.93), 0.9)
        for alliance in list_alliances(small_share=0, tiny_share=0.4)
    ]
    assert set(outcomes) == {"lost"}


def test_auc_noise_without_confusion_matrices_decides_nothing():
    outcomes = set()
    for alliance in list_alliances(small_share=0, tiny_share=0.4):
        alliance.has_matrices = False
        outcomes.add(alliance.decide_candidate("auc", 0.78, 0.75))
    assert outcomes == {"won"}


class RankedAlliance(Alliance):
    """Each AUC is computed from the ranks of sampled rows, and sent without a confusion matrix."""

    def __init__(self, *arguments, convert_auc=float, fraud_share=0.01):
        super().__init__(*arguments)
        self.convert_auc = convert_auc
        self.fraud_counts = np.minimum(self.fraud_counts, 200)
        factors = self.generator.uniform(0.6, 3, len(self.member_ids)) / fraud_share
        self.row_counts = np.minimum(self.fraud_counts * factors, 2000).astype(int)

    def evaluate_pair(self, metric, index, true_scores):
        count, row_count = int(self.fraud_counts[index]), int(self.row_counts[index])
        errors = self.generator.normal(size=(3, row_count))
        errors = CORRELATION**0.5 * errors[2] + (1 - CORRELATION) ** 0.5 * errors[:2]
        summaries = []
        for outputs, true_score in zip(errors, true_scores, strict=True):
            fraud_outputs = outputs[:count] + 2**0.5 * NormalDist().inv_cdf(true_score)
            ranks = np.searchsorted(np.sort(outputs[count:]), fraud_outputs)
            auc = float(self.convert_auc(ranks.mean() / (row_count - count)))
            summary = summarize_evaluation(Evaluation(0.1, 0.99, row_count, metrics={"auc": auc}))
            if self.has_matrices:
                balanced_count = round(4 * count * (1 - count / row_count))
                summary = replace(summary, balanced_sample_count=balanced_count)
            summaries.append(summary)
        return PairedEvaluation(*summaries)


@pytest.mark.parametrize(
    "convert_auc",
    [
        float,
        np.float32,
        lambda auc: round(auc, 4),
        pytest.param(
            lambda auc: round(auc, 2),
            marks=mark_known_issue("two decimals do not show the number of fraud rows"),
        ),
    ],
)
@pytest.mark.parametrize("gain", [0.01, -0.005])
def test_close_auc_decision_is_the_same_without_confusion_matrices(convert_auc, gain):
    for seed in range(30):
        outcomes = set()
        for has_matrices in (True, False):
            alliance = RankedAlliance(seed, 60, 0, 0.4, convert_auc=convert_auc)
            alliance.has_matrices = has_matrices
            outcomes.add(alliance.decide_candidate("auc", 0.75 + gain, 0.75))
        check_promise(len(outcomes) == 1, seed)


@pytest.mark.parametrize("convert_auc", [float, np.float32, lambda auc: round(auc, 2)])
def test_small_members_of_a_balanced_task_count_without_confusion_matrices(convert_auc):
    for seed in SEEDS:
        alliance = RankedAlliance(seed, 60, 0.2, 0, convert_auc=convert_auc, fraud_share=0.4)
        alliance.has_matrices = False
        candidate = np.where(alliance.is_small, 0.62, 0.76)
        assert alliance.decide_candidate("auc", candidate, 0.75) == "lost"


@pytest.mark.parametrize(
    ("auc_count", "auc", "expected_outcome", "harmed_count"),
    [(16, 0.5, "lost", 0), (16, 0.9, "won", 0), (2, 0.5, "won", 2)],
)
def test_clear_falls_count_in_a_metric_that_most_members_omit(
    auc_count, auc, expected_outcome, harmed_count
):
    def summarize_scores(index, accuracy, auc):
        metrics = {"auc": auc} if index < auc_count else None
        return summarize_evaluation(Evaluation(0.1, accuracy, 10_000, metrics=metrics))

    evaluations = {
        f"m{i}": PairedEvaluation(summarize_scores(i, 0.99, auc), summarize_scores(i, 0.97, 0.9))
        for i in range(40)
    }
    decision, _ = decide_candidate(
        ReleaseState(harm_delay_count=3),
        evaluations,
        list(evaluations),
        age=9,
        interval=10,
        has_release=True,
        active_count=40,
    )
    assert (decision.outcome, len(decision.harmed_member_ids)) == (expected_outcome, harmed_count)


@pytest.mark.parametrize(
    "min_alert_count",
    [0, pytest.param(1, marks=mark_known_issue("they look like members that compute no AUC"))],
)
@pytest.mark.parametrize(("order", "expected_outcome"), [(1, "won"), (-1, "lost")])
def test_auc_decides_if_most_members_have_no_fraud_and_omit_it(
    min_alert_count, order, expected_outcome
):
    """The model with the higher AUC raises one more false alert on every 100 rows."""

    def summarize_model(index, is_better):
        if index < 36:
            accuracy = 1 - (min_alert_count + is_better) / 100
            return summarize_evaluation(Evaluation(0.1, accuracy, 100))
        metrics = {"auc": 0.83 if is_better else 0.8}
        return summarize_evaluation(Evaluation(0.1, 0.98 - is_better / 100, 9000, metrics=metrics))

    evaluations = {
        f"m{i}": PairedEvaluation(*[summarize_model(i, True), summarize_model(i, False)][::order])
        for i in range(60)
    }
    decision, _ = decide_candidate(
        ReleaseState(),
        evaluations,
        list(evaluations),
        age=9,
        interval=10,
        has_release=True,
        active_count=60,
    )
    check_promise(decision.outcome == expected_outcome, decision)


def count_wins_against_well_served_group(
    metric, small_score, other_score, group_count=12, small_count=12
):
    """Of 60 members, `small_count` have eight fraud rows.

    The release gives `group_count` of them 90 instead of 75, and the candidate `small_score`.
    """
    win_count = 0
    for seed in range(20):
        alliance = (RankedAlliance if metric == "auc" else Alliance)(seed, 60, small_count / 60, 0)
        alliance.fraud_counts[alliance.is_small] = 8
        is_in_group = alliance.is_small & (np.cumsum(alliance.is_small) <= group_count)
        release = np.where(is_in_group, 0.9, 0.75)
        members = {
            key: MemberScore(score, score)
            for key, score in zip(alliance.member_ids, release.tolist(), strict=True)
        }
        candidate = np.where(is_in_group, small_score, other_score)
        win_count += alliance.decide_candidate(metric, candidate, release, members) == "won"
    return win_count


@pytest.mark.parametrize("metric", METRICS)
def test_common_fall_of_small_members_is_refused_although_none_is_clear_alone(metric):
    assert count_wins_against_well_served_group(metric, 0.65, 0.85) <= 1


@pytest.mark.parametrize("metric", METRICS)
def test_noise_of_small_members_does_not_count_as_a_common_fall(metric):
    assert count_wins_against_well_served_group(metric, 0.9, 0.85) == 20


def test_common_fall_of_the_auc_of_six_small_members_is_refused():
    assert count_wins_against_well_served_group("auc", 0.62, 0.83, 6, 6) <= 1


@mark_known_issue("such falls and the other small members' gains together look like chance")
def test_common_fall_of_the_recall_of_some_small_members_is_refused():
    win_count = count_wins_against_well_served_group("recall_at_0.01", 0.65, 0.85, 12, 30)
    check_promise(win_count <= 1, win_count)


@pytest.mark.parametrize(("falling_count", "expected_outcome"), [(3, "won"), (7, "lost")])
def test_common_fall_of_small_members_needs_more_than_the_possible_liars(
    falling_count, expected_outcome
):
    def summarize_recall(recall, fraud_count):
        evaluation = Evaluation(0.1, 0.99, 100 * fraud_count, metrics={"recall_at_0.01": recall})
        return replace(summarize_evaluation(evaluation), balanced_sample_count=4 * fraud_count)

    rows = [(0.75, 1, 8)] * falling_count + [(0.85, 0.75, 300)] * (60 - falling_count)
    evaluations = {
        f"m{i}": PairedEvaluation(*(summarize_recall(recall, count) for recall in recalls))
        for i, (*recalls, count) in enumerate(rows)
    }
    decision, _ = decide_candidate(
        ReleaseState(),
        evaluations,
        list(evaluations),
        age=9,
        interval=10,
        has_release=True,
        active_count=60,
        primary_metric="recall_at_0.01",
    )
    assert decision.outcome == expected_outcome


@pytest.mark.parametrize("convert_recall", [float, np.float32])
@pytest.mark.parametrize(("fraud_count", "expected_outcome"), [(3, "won"), (30, "lost")])
def test_fall_of_a_recall_by_two_thirds_is_clear_only_with_many_fraud_rows(
    convert_recall, fraud_count, expected_outcome
):
    """No member sends a confusion matrix. Four fall, and the others find more fraud rows."""

    def summarize_recall(recall):
        metrics = {"recall_at_0.01": float(convert_recall(recall))}
        return summarize_evaluation(Evaluation(0.1, 0.99, 3000, metrics=metrics))

    recalls = [(1 / 3, 1)] * 4 + [(1 / 3 + (fraud_count // 5 + 1) / fraud_count, 1 / 3)] * 56
    evaluations = {
        f"m{index}": PairedEvaluation(*map(summarize_recall, pair))
        for index, pair in enumerate(recalls)
    }
    decision, _ = decide_candidate(
        ReleaseState(),
        evaluations,
        list(evaluations),
        age=9,
        interval=10,
        has_release=True,
        active_count=60,
        primary_metric="recall_at_0.01",
    )
    assert decision.outcome == expected_outcome
    assert ("too many members" in decision.reason) == (expected_outcome == "lost")
