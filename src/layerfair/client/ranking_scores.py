"""The scores that depend only on how a classifier orders the rows."""

import math
from decimal import Decimal

import numpy as np
from numpy.typing import NDArray

from layerfair.protocol.primary_metric import parse_alert_rate

_Scores = NDArray[np.floating]


def compute_ranking_score(metric: str, scores: _Scores, labels: NDArray[np.integer]) -> float:
    """Return `metric` for class 1 of two, or its one-versus-rest mean over the classes with rows.

    `scores` has one column per class, and `labels` at least two different values.
    """
    results = []
    for class_index in [1] if scores.shape[1] == 2 else np.flatnonzero(np.bincount(labels)):
        is_positive, column = labels == class_index, scores[:, class_index]
        positives, negatives = np.sort(column[is_positive]), np.sort(column[~is_positive])
        if alert_rate := parse_alert_rate(metric):
            results.append(_compute_recall(positives, negatives, alert_rate))
        else:
            results.append(_FUNCTIONS[metric](positives, negatives))
    return float(np.mean(results))


def _count_at_least(ascending: _Scores, thresholds: _Scores) -> NDArray[np.intp]:
    return len(ascending) - ascending.searchsorted(thresholds)


def _compute_auc(positives: _Scores, negatives: _Scores) -> float:
    """Return the area under the ROC curve. A tie counts half."""
    ranks = negatives.searchsorted(positives) + negatives.searchsorted(positives, "right")
    return float(ranks.mean() / (2 * len(negatives)))


def _compute_average_precision(positives: _Scores, negatives: _Scores) -> float:
    """Return the mean precision of the thresholds at the positive rows' scores."""
    true_counts = _count_at_least(positives, positives)
    return float(np.mean(true_counts / (true_counts + _count_at_least(negatives, positives))))


def _compute_recall(positives: _Scores, negatives: _Scores, alert_rate: Decimal) -> float:
    """Return the recall of the highest `alert_rate` of the rows, rounded up to whole rows.

    Rows that tie at the threshold share the remaining alerts equally.
    """
    scores = np.concatenate([positives, negatives])
    alert_count = math.ceil(alert_rate * len(scores))
    threshold = np.partition(scores, -alert_count)[-alert_count]
    tied_share = (alert_count - np.sum(scores > threshold)) / np.sum(scores == threshold)
    found_count = np.sum(positives > threshold) + tied_share * np.sum(positives == threshold)
    return float(found_count / len(positives))


_FUNCTIONS = {"auc": _compute_auc, "average_precision": _compute_average_precision}
