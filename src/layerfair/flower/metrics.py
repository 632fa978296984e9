"""Map Flower's free-form metrics to an Evaluation."""

import logging
import math
import re
from collections.abc import Sequence
from functools import cache
from itertools import islice
from numbers import Integral
from typing import Any

import numpy as np
from flwr.app import RecordDict

from layerfair.errors import InvalidUpdateError
from layerfair.protocol.evaluation import (
    MAX_METRIC_COUNT,
    Evaluation,
    is_valid_metric_name,
    validate_score,
)
from layerfair.protocol.primary_metric import is_ranking_metric

logger = logging.getLogger("layerfair.client")

ACCURACY_KEYS = ("accuracy", "acc", "eval_acc", "eval_accuracy", "val_accuracy", "test_accuracy")
LOSS_KEYS = ("loss", "eval_loss", "val_loss", "test_loss")
# The names of each primary metric, in lowercase and without punctuation.
_PATTERN_BY_METRIC = {
    metric: re.compile(
        rf"(eval(uation)?|val(id(ation)?)?|test)?(binary|macro)?({names})(score)?(macro|ovr)?\d*"
    )
    for metric, names in {
        "auc": "auc|rocauc|aucroc|auroc",
        "average_precision": "averageprecision",
        "balanced_accuracy": "balancedacc(uracy)?",
    }.items()
}
_PRECISION_AREA_PATTERN = re.compile("prc?auc|aucpr")

# The loss, the sample count and the other metrics, as NumPyClient.evaluate returns them.
EvaluateResult = tuple[Any, Any, dict[str, Any]]


def create_evaluation(result: EvaluateResult, accuracy_key: str | None) -> Evaluation:
    """Return the evaluation, with the first other float metrics as its named scores."""
    loss, sample_count, metrics = result[0], result[1], dict(result[2])
    accuracy = _pop_metric(metrics, accuracy_key, ACCURACY_KEYS)
    is_measured = sample_count and validate_score("loss", loss) is not None
    if accuracy is None and accuracy_key is not None and is_measured:
        raise InvalidUpdateError(
            f"evaluate returned no accuracy among its metrics {sorted(metrics)}; "
            f"set accuracy_key (received {accuracy_key!r}) to the metric's name"
        )
    uses_local_tensors = bool(metrics.pop("uses_local_tensors", False))
    numbers = {name: float(value) for name, value in metrics.items() if _is_score(value)}
    primary_scores = {}
    for metric, name in _find_primary_names(numbers).items():
        # No library computes an integer, so a ranking's 0 is a placeholder for rows of one class.
        if is_ranking_metric(metric) and isinstance(metrics[name], Integral) and not numbers[name]:
            numbers[name] = math.nan
        primary_scores[metric] = numbers[name]
    # Without these names, the headline would be the accuracy, which hides a rare class.
    # They come first, so that MAX_METRIC_COUNT does not omit them.
    numbers = primary_scores | numbers
    scores = ((name, value) for name, value in numbers.items() if is_valid_metric_name(name))
    return Evaluation(
        loss,
        accuracy,
        sample_count,
        metrics=dict(islice(scores, MAX_METRIC_COUNT)),
        uses_local_tensors=uses_local_tensors,
    )


def _is_score(value: object) -> bool:
    """A score such as a recall can be the integer 0 or 1. Other integers are counts or IDs."""
    if isinstance(value, Integral):
        return not isinstance(value, bool) and value in (0, 1)
    return isinstance(value, float | np.floating)


def _find_primary_names(scores: dict[str, float]) -> dict[str, str]:
    """Return the shortest name that each primary metric has in `scores`."""
    keys = {name: re.sub("[^a-z0-9]", "", str(name).lower()) for name in scores}
    found = {}
    for metric, pattern in _PATTERN_BY_METRIC.items():
        if names := [name for name, key in keys.items() if pattern.fullmatch(key)]:
            found[metric] = min(names, key=len)
    for name, key in () if "auc" in found else keys.items():
        if re.search("auc|auroc", key) and not _PRECISION_AREA_PATTERN.search(key):
            _warn_of_unknown_name(name)
    return found


@cache
def _warn_of_unknown_name(name: str) -> None:
    logger.warning(
        "the metric %r is not reported as this member's AUC; if it is, name it auc", name
    )


def read_evaluate_reply(
    content: RecordDict, loss_key: str | None, sample_count_key: str = "num-examples"
) -> EvaluateResult:
    """Return the result in a reply of the message API, or raise InvalidUpdateError."""
    records = content.metric_records.values()
    metrics: dict[str, Any] = {key: value for record in records for key, value in record.items()}
    metric_names = sorted(metrics)
    loss = _pop_metric(metrics, loss_key, LOSS_KEYS)
    sample_count = metrics.pop(sample_count_key, None)
    if loss is None and sample_count != 0:
        raise InvalidUpdateError(
            f"evaluate returned no loss among its metrics {metric_names}; "
            f"set loss_key (received {loss_key!r}) to the metric's name"
        )
    if sample_count is None:
        raise InvalidUpdateError(
            f"evaluate returned no {sample_count_key!r} among its metrics {metric_names}"
        )
    return loss, sample_count, metrics


def _pop_metric(metrics: dict[str, Any], key: str | None, default_keys: Sequence[str]) -> Any:
    """Remove and return the value of `key`, or else of the first default key present, or None."""
    matches = (name for default in default_keys for name in metrics if name.lower() == default)
    key = next(matches, None) if key is None else key
    return None if key is None else metrics.pop(key, None)
