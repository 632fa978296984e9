"""Seeded alliances in which five members hold 60% of the rows, and 1% of the rows are fraud."""

from dataclasses import replace
from statistics import NormalDist

import numpy as np
import pytest
from support.known_issues import check_promise, mark_known_issue

from layerfair import Evaluation
from layerfair.aggregation.fairness_score import summarize_evaluation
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

    def decide_candidate(self, metric, candidate, release):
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
            ReleaseState(harm_delay_count=3),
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


@mark_known_issue("without a confusion matrix, all rows count toward the precision of an AUC")
def test_auc_noise_without_confusion_matrices_decides_nothing():
    outcomes = set()
    for alliance in list_alliances(small_share=0, tiny_share=0.4):
        alliance.has_matrices = False
        outcomes.add(alliance.decide_candidate("auc", 0.78, 0.75))
    check_promise(outcomes == {"won"}, outcomes)
