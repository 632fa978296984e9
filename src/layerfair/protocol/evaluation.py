"""A member's evaluation of one model version on its own held-out rows."""

import math
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from layerfair.errors import InvalidUpdateError
from layerfair.protocol.primary_metric import is_ranking_metric

# Distinguishes the status 204 of a saved evaluation from a proxy's.
SAVED_HEADER = "Layerfair-Saved"
MAX_CLASS_COUNT = 100
MAX_SAMPLE_COUNT = 10**12
MAX_LOSS = 1e30
MAX_METRIC_COUNT = 16
MAX_METRIC_NAME_BYTES = 48
_REQUIRED: Any = object()
# Keras and TorchMetrics return 0 for these if the rows have one class.
_ZERO_DEFAULT_METRICS = frozenset(("auc", "average_precision"))


@dataclass(frozen=True)
class Evaluation:
    """What a member measured on `sample_count` rows. With zero rows, it enters no score."""

    loss: float | None
    """Any finite number. NaN, infinity or None makes this a failed evaluation."""
    accuracy: float | None = None
    """From 0 to 1, or None for a task that has no accuracy, such as regression."""
    sample_count: int = _REQUIRED
    confusion_matrix: Sequence[Sequence[int]] | None = None
    """Entry [i][j] counts the rows of true class i that were predicted as class j."""
    metrics: Mapping[str, float] | None = None
    """Further scores by name, such as {"auc": 0.91}. A NaN or infinite one is omitted.
    Without `confusion_matrix`, an AUC of NaN means that the rows have one class. So does one of 0
    beside an accuracy above 0.5."""
    uses_local_tensors: bool = False
    """Whether the evaluated model also had tensors that stay with the member."""

    def __post_init__(self) -> None:
        if self.sample_count is _REQUIRED:  # It follows the optional `accuracy`.
            raise TypeError("Evaluation() missing 1 required argument: 'sample_count'")


def _convert_number(value: Any) -> float | None:
    """Return `value` as a float, or None if it is not a number."""
    # NumPy and PyTorch scalars are not numbers.Real, but they define __float__.
    if hasattr(value, "__float__") and not isinstance(value, bool | str | bytes):
        with suppress(TypeError, ValueError, OverflowError, RuntimeError):
            return float(value)
    return None


def _validate_number(field: str, value: Any, maximum: float) -> float:
    number = _convert_number(value)
    if number is None or not 0 <= number <= maximum:
        raise InvalidUpdateError(
            f"{field} must be a number from 0 to {maximum:g}, received {value!r:.80}"
        )
    return number


def validate_score(field: str, value: Any) -> float | None:
    """Return a loss or named score clamped to +-MAX_LOSS, or None for NaN, infinity or None."""
    number = math.nan if value is None else _convert_number(value)
    if number is None:
        raise InvalidUpdateError(f"{field} must be a number, received {value!r:.80}")
    return min(max(number, -MAX_LOSS), MAX_LOSS) if math.isfinite(number) else None


def validate_sample_count(value: Any, field: str = "sample_count") -> int:
    if type(value) is int and 0 <= value <= MAX_SAMPLE_COUNT:
        return value  # A confusion matrix has up to 10,000 of these.
    number = _validate_number(field, value, MAX_SAMPLE_COUNT)
    if not number.is_integer():
        raise InvalidUpdateError(f"{field} must be an integer, received {value!r}")
    return int(number)


def _validate_confusion_matrix(value: Any) -> tuple[tuple[int, ...], ...]:
    try:
        rows = [list(row) for row in value]
    except TypeError:
        rows = []
    if not 2 <= len(rows) <= MAX_CLASS_COUNT or any(len(row) != len(rows) for row in rows):
        raise InvalidUpdateError(
            f"confusion_matrix must be square with 2 to {MAX_CLASS_COUNT} classes, "
            f"received {value!r:.80}"
        )
    return tuple(
        tuple(validate_sample_count(count, "confusion_matrix entry") for count in row)
        for row in rows
    )


def is_valid_metric_name(name: object) -> bool:
    return (
        isinstance(name, str)
        and name.isprintable()
        and 0 < len(name.encode()) <= MAX_METRIC_NAME_BYTES
    )


def _validate_metrics(value: Any, has_one_class: bool) -> dict[str, float] | None:
    """Return the defined scores sorted by name, or None if there are none."""
    if not isinstance(value, Mapping) or len(value) > MAX_METRIC_COUNT:
        raise InvalidUpdateError(
            f"metrics must map at most {MAX_METRIC_COUNT} names to numbers, received {value!r:.80}"
        )
    for name in value:
        if not is_valid_metric_name(name):
            raise InvalidUpdateError(
                f"a name in metrics must be printable text of 1 to {MAX_METRIC_NAME_BYTES} bytes, "
                f"received {name!r:.80}"
            )
    scores = {name: validate_score(f"metrics[{name!r}]", value[name]) for name in sorted(value)}
    if has_one_class:
        scores |= {name: scores.get(name) or None for name in _ZERO_DEFAULT_METRICS}
    return {name: score for name, score in scores.items() if score is not None} or None


def _has_one_class(accuracy: Any, metrics: Any) -> bool:
    """Libraries return an AUC of NaN for rows of one class, which must not count as an omission.

    They also do if one of several classes is missing. The balanced accuracy then has its own value.
    A measured AUC of 0 ranks every row of one class below all others, so its accuracy is low.
    """
    if not isinstance(metrics, Mapping):
        return False
    scores = {str(name): _convert_number(value) or 0.0 for name, value in metrics.items()}
    accuracy = _convert_number(accuracy) or 0.0
    difference = scores.get("balanced_accuracy", math.nan) - accuracy
    is_undefined = any(is_ranking_metric(n) and math.isnan(score) for n, score in scores.items())
    is_zero = {scores[name] for name in _ZERO_DEFAULT_METRICS & scores.keys()} == {0.0}
    return (is_undefined or (is_zero and accuracy > 0.5)) and not abs(difference) > 1e-6


def validate_evaluation(evaluation: Evaluation) -> Evaluation:
    """Return a copy of built-in types and finite numbers, or raise InvalidUpdateError."""
    if not isinstance(evaluation, Evaluation):
        raise InvalidUpdateError(
            f"evaluation must be a layerfair.Evaluation, received {evaluation!r:.80}"
        )
    if not isinstance(evaluation.uses_local_tensors, bool):
        raise InvalidUpdateError(
            f"uses_local_tensors must be a boolean, received {evaluation.uses_local_tensors!r:.80}"
        )
    loss = validate_score("loss", evaluation.loss)
    sample_count = validate_sample_count(evaluation.sample_count)
    accuracy, matrix, metrics = evaluation.accuracy, evaluation.confusion_matrix, evaluation.metrics
    if loss is None or sample_count == 0:  # Either can also make the accuracy NaN.
        accuracy = validate_score("accuracy", accuracy)
    elif matrix is None and _has_one_class(accuracy, metrics):
        matrix = ((sample_count, 0), (0, 0))  # It marks rows of one class, and gives no score.
    matrix = None if matrix is None else _validate_confusion_matrix(matrix)
    has_one_class = matrix is not None and sum(map(any, matrix)) == 1
    return Evaluation(
        loss=loss,
        accuracy=None if accuracy is None else _validate_number("accuracy", accuracy, 1),
        sample_count=sample_count,
        confusion_matrix=matrix,
        metrics=None if metrics is None else _validate_metrics(metrics, has_one_class),
        uses_local_tensors=evaluation.uses_local_tensors,
    )
