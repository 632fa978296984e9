"""The reason of a winner is true of the statistics in its own report."""

import re
from types import SimpleNamespace

import numpy as np

from layerfair import Evaluation
from layerfair.aggregation.releases import PairedEvaluation, ReleaseState, decide_candidate
from layerfair.rounds.evaluations import reduce_evaluation
from layerfair.rounds.releases.records import Candidate, CandidateResults, EvaluationPair, Release
from layerfair.rounds.releases.reports import CandidateReporter, Reader

MODEL = SimpleNamespace(digest="digest")
CANDIDATE = Candidate(2, MODEL, 9, 0.0, 9, Release(1, MODEL, 2, 0.0, "comparison", ""))


def create_evaluation(member_id, kind, score, row_count):
    hit_count = round(score * row_count)
    score, matrix = hit_count / row_count, None
    if kind in ("auc", "balanced accuracy"):
        matrix = [[hit_count, row_count - hit_count], [row_count - hit_count, hit_count]]
    elif kind == "one class":
        matrix = [[2 * hit_count, 2 * (row_count - hit_count)], [0, 0]]
    accuracy, metrics = None if kind == "loss" else score, {"auc": score} if kind == "auc" else None
    evaluation = Evaluation(
        1 - score, accuracy, 2 * row_count, confusion_matrix=matrix, metrics=metrics
    )
    return reduce_evaluation(member_id, 9, evaluation)


def decide_pairs(pairs):
    """Return the first winning decision, or None if four equal candidates lose."""
    summaries = {
        pair.candidate.member_id: PairedEvaluation(
            pair.candidate.summarize(), pair.release.summarize()
        )
        for pair in pairs
    }
    state, arguments = ReleaseState(), {"age": 9, "interval": 10, "has_release": True}
    for _ in range(4):
        decision, state = decide_candidate(
            state, summaries, summaries, active_count=len(pairs), **arguments
        )
        if decision.outcome == "won":
            return decision
    return None


def get_figures(summary, metric):
    """Return the mean and the worst 10%, where higher is better."""
    if metric == "loss":
        statistics = summary["loss_summary"]["evaluated"]
        return -np.array([statistics["mean"], statistics["highest_decile"]])
    if metric == "auc":
        statistics = summary["metrics"]["auc"]["evaluated"]
        return np.array([statistics["mean"], statistics["lowest_decile"]])
    statistics = summary["scores"][metric.replace(" ", "_")]["evaluated"]
    return np.array([statistics["mean"], statistics["worst_decile"]])


def test_reason_of_a_winner_agrees_with_its_report():
    generator, reasons = np.random.default_rng(0), set()
    for _ in range(400):
        kind = str(generator.choice(["auc", "balanced accuracy", "accuracy", "loss"]))
        count, has_one_class = generator.choice([3, 5, 12, 25]), generator.random() < 0.3
        kinds = ["one class" if has_one_class and kind == "auc" else kind] + [kind] * (count - 1)
        release = generator.uniform(0.6, 0.8, count)
        candidate = release + 0.02 + 0.01 * generator.standard_t(1.2, count).clip(-50, 15)
        candidate[0] -= 0.1 * (generator.random() < 0.3)
        pairs = tuple(
            EvaluationPair(
                *(
                    create_evaluation(f"m{index}", kinds[index], scores[index], int(row_count))
                    for scores in (candidate, release)
                )
            )
            for index, row_count in enumerate(generator.integers(500, 5000, count))
        )
        if not (decision := decide_pairs(pairs)):
            continue
        report = CandidateReporter(CandidateResults(CANDIDATE, pairs, (), {})).build_report(
            Reader()
        )
        reasons.add(reason := decision.reason)
        metric = re.match("its (.*?) (is|improves) ", reason)[1]
        mean_gain, worst_gain = get_figures(report, metric) - get_figures(report["release"], metric)
        assert ("worse on average" in reason) == (mean_gain < -1e-9), reason
        assert ("for the worst 10%" in reason) == (worst_gain < -1e-9), reason
        assert "better for the worst-off" not in reason or worst_gain > 0, reason
        assert "better overall" not in reason or mean_gain > 0, reason
        # With a positive gain, a member can only lose this much if it was clipped.
        gains = np.sort(candidate - release)
        if gains[0] < -0.06 and gains[1] > 0:
            assert "clipped" in reason, reason
    assert len(reasons) > 15
