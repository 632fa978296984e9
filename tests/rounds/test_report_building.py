import json
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.committed_rounds import create_round

from layerfair.archive.frames import ArchivedRound, decode_content, encode_frame, split_frames
from layerfair.protocol.evaluation import Evaluation
from layerfair.rounds.evaluations import reduce_evaluation
from layerfair.rounds.reports import build_report
from layerfair.rounds.score_table import MAX_SUMMARIZED_METRIC_COUNT


@settings(derandomize=True, deadline=None, database=None)
@given(st.lists(st.integers(0, 1000).map(lambda n: n / 1000), min_size=1, max_size=25), st.data())
def test_each_revision_scores_exactly_its_evaluations(accuracies, data):
    committed_count = data.draw(st.integers(1, len(accuracies)))
    count = data.draw(st.integers(committed_count, len(accuracies)))
    report = build_report(
        create_round(accuracies, committed_count), {}, count - committed_count + 1
    )
    values = np.array(accuracies[:count])
    listed = {key: member["accuracy"] for key, member in report["members"].items()}
    assert listed == {"absent": None} | {
        f"m{index}": accuracy if index < count else None
        for index, accuracy in enumerate(accuracies)
    }
    jain_index = values.sum() ** 2 / (count * (values**2).sum()) if values.any() else 1
    assert report["fairness_score"] == pytest.approx(jain_index)
    assert report["mean_accuracy"] == pytest.approx(values.mean())
    assert report["largest_members_accuracy"] == pytest.approx(values[-5:].mean())
    assert report["coverage"] == count / (len(accuracies) + 1)
    json.dumps(report, allow_nan=False)


@pytest.mark.parametrize(
    ("matrix", "expected"),
    [
        ([[90, 10], [3, 1]], (0.575, 0.25, 1 / 11)),
        ([[99, 0], [1, 0]], (0.5, 0, None)),
        ([[99, 1], [0, 0]], (None, None, 0)),
        ([[0, 0], [0, 0]], (None, None, None)),
        ([[2, 2, 0], [0, 4, 0], [0, 0, 0]], (0.75, 0.75, 5 / 6)),
    ],
)
def test_confusion_matrix_gives_balanced_accuracy_recall_and_precision(matrix, expected):
    stored = reduce_evaluation("a", 1, Evaluation(1, 0.5, 100, matrix))
    assert (stored.balanced_accuracy, stored.recall, stored.precision) == pytest.approx(expected)


def test_fairness_score_of_tiny_accuracies_does_not_underflow():
    assert build_report(create_round([0, 1e-300], 2), {})["fairness_score"] == pytest.approx(0.5)


def test_report_of_an_earlier_format_keeps_its_mixed_headline():
    committed = create_round([0.4, 0.99], 2)
    committed = replace(committed, record=replace(committed.record, primary_metric=None))
    first, second = committed.evaluations
    evaluations = (first, replace(second, balanced_accuracy=0.7))
    headline = build_report(replace(committed, evaluations=evaluations), {})["headline"]
    assert headline["metric"] == "balanced_accuracy"
    assert headline["all_members"]["mean"] == pytest.approx(0.55)


def test_summary_keeps_the_most_common_metric_names():
    committed = create_round([0.5] * 100, 100)
    evaluations = [replace(e, metrics={e.member_id: 1, "z": 2}) for e in committed.evaluations]
    metrics = build_report(replace(committed, evaluations=evaluations), {})["metrics"]
    assert len(metrics) == MAX_SUMMARIZED_METRIC_COUNT
    assert metrics["z"]["all_members"]["member_count"] == 100


def test_concatenated_frames_decode_from_any_round():
    rounds = [ArchivedRound(create_round([0.1, 1 / 3], 1, number), ()) for number in (1, 2, 3)]
    segment = b"".join(map(encode_frame, rounds))
    for after_round in range(4):
        contents = split_frames(segment, after_round).values()
        assert list(map(decode_content, contents)) == rounds[after_round:]
