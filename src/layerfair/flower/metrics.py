"""Map Flower's free-form metrics to an Evaluation."""

from collections.abc import Sequence
from itertools import islice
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

ACCURACY_KEYS = ("accuracy", "acc", "eval_acc", "eval_accuracy", "val_accuracy", "test_accuracy")
LOSS_KEYS = ("loss", "eval_loss", "val_loss", "test_loss")
_AUC_KEYS = tuple(
    prefix + name
    for prefix in ("", "eval_", "val_", "test_")
    for name in ("auc", "roc_auc", "auroc")
)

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
    # Without this name, the headline would be the accuracy, which hides a rare class.
    # It comes first, so that MAX_METRIC_COUNT does not omit it.
    if (auc := _pop_metric(dict(metrics), None, _AUC_KEYS)) is not None:
        metrics = {"auc": auc, **metrics}
    scores = (
        (name, float(value))
        for name, value in metrics.items()
        if is_valid_metric_name(name) and isinstance(value, float | np.floating)
    )
    return Evaluation(
        loss,
        accuracy,
        sample_count,
        metrics=dict(islice(scores, MAX_METRIC_COUNT)),
        uses_local_tensors=uses_local_tensors,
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
