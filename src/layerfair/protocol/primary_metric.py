"""The metric by which reports and releases judge a model. See docs/reports.md.

A metric's name is also its key in an evaluation's `metrics`. The name of a recall at an alert rate
includes that rate, so scores of different rates are never compared.
"""

import re
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from contextvars import ContextVar
from decimal import Decimal
from numbers import Real
from typing import Literal, get_args

from layerfair.errors import ConfigurationError

PrimaryMetric = Literal[
    "auc", "average_precision", "recall_at_alert_rate", "balanced_accuracy", "accuracy"
]
DEFAULT_PRIMARY_METRIC: PrimaryMetric = "auc"
DEFAULT_ALERT_RATE = 0.01
MIN_ALERT_RATE = 1e-6
PRIMARY_METRIC_HEADER = "Layerfair-Primary-Metric"
_FALLBACK_METRICS = ("auc", "balanced_accuracy", "accuracy")
_RECALL_NAME = re.compile(r"recall_at_(0\.[0-9]*[1-9])")
_requested_metric: ContextVar[str] = ContextVar("metric", default=DEFAULT_PRIMARY_METRIC)


def resolve_metric_name(primary_metric: str, alert_rate: float = DEFAULT_ALERT_RATE) -> str:
    """Return the name for these settings, such as "recall_at_0.01". A name is returned as it is."""
    if not (isinstance(alert_rate, Real) and MIN_ALERT_RATE <= alert_rate < 1):
        raise ConfigurationError(
            f"alert_rate must be at least {MIN_ALERT_RATE:g} and below 1, received {alert_rate!r}"
        )
    if primary_metric == "recall_at_alert_rate":
        return f"recall_at_{Decimal(repr(float(alert_rate))):f}"
    if primary_metric not in get_args(PrimaryMetric) and not parse_alert_rate(str(primary_metric)):
        raise ConfigurationError(
            f"primary_metric must be one of {', '.join(get_args(PrimaryMetric))}, "
            f"received {primary_metric!r:.80}"
        )
    return primary_metric


def parse_alert_rate(metric: str) -> Decimal | None:
    """Return the exact alert rate in the name `metric`, or None if it has none."""
    return Decimal(match[1]) if (match := _RECALL_NAME.fullmatch(metric)) else None


def is_ranking_metric(metric: str) -> bool:
    """Return whether `metric` depends only on how the model orders the rows."""
    return metric in ("auc", "average_precision") or bool(_RECALL_NAME.fullmatch(metric))


def list_preferred_metrics(primary_metric: str) -> list[str]:
    """Return `primary_metric`, and then its substitutes in order of preference."""
    return list(dict.fromkeys((primary_metric, *_FALLBACK_METRICS)))


def count_required_members(member_count: int, one_class_count: int, quorum: int) -> int:
    """Return how many members must report a metric for it to apply: most of those that can.

    Members with rows of one class must not replace the AUC by the accuracy, which rewards a model
    that never predicts a rare class. Fewer than `quorum` members suffice only as most of all.
    """
    return max(min(quorum, member_count // 2 + 1), (member_count - one_class_count) // 2 + 1)


def select_score(
    metric: str,
    accuracy: float | None,
    balanced_accuracy: float | None,
    named_scores: Mapping[str, float] | None,
) -> float | None:
    """Return a member's score in `metric`. A named score outside [0, 1] is not that metric."""
    if metric == "accuracy":
        return accuracy
    if metric == "balanced_accuracy" and balanced_accuracy is not None:
        return balanced_accuracy
    score = named_scores.get(metric) if named_scores else None
    return score if score is not None and 0 <= score <= 1 else None


def describe_metric(metric: str) -> str:
    """Return the name of `metric` for use within a sentence."""
    if alert_rate := parse_alert_rate(metric):
        return f"recall at an alert rate of {alert_rate:%}"
    return "AUC" if metric == "auc" else metric.replace("_", " ")


@contextmanager
def request_metric(metric: str) -> Iterator[None]:
    """Make `evaluate_classifier` compute `metric` within the block."""
    token = _requested_metric.set(metric)
    try:
        yield
    finally:
        _requested_metric.reset(token)


def get_requested_metric() -> str:
    return _requested_metric.get()
