"""The better local tensors of a candidate are chosen by the rules that decide releases."""

import pytest

from layerfair import Evaluation
from layerfair.client.comparison import _is_better


def create_evaluation(auc, true_positive_count):
    matrix = [[100, 0], [100 - true_positive_count, true_positive_count]]
    return Evaluation(0.5, None, 200, matrix, {"auc": auc})


@pytest.mark.parametrize(
    ("better", "worse"),
    [
        (create_evaluation(0.81, 78), create_evaluation(0.8, 80)),
        (create_evaluation(0.8, 80), create_evaluation(0.81, 10)),
        (create_evaluation(0.9, 10), create_evaluation(0.8, 80)),
        (Evaluation(2.0, 0.8, 100), Evaluation(0.7, 0.5, 100)),
        (Evaluation(0.0, None, 100), Evaluation(0.7, None, 100)),
        (Evaluation(0.7, None, 100), Evaluation(None, None, 100)),
    ],
)
def test_order_of_evaluations(better, worse):
    assert _is_better(better, worse)
    assert not _is_better(worse, better)
