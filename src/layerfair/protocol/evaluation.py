"""A member's evaluation of one model version on its own held-out rows."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from layerfair.errors import InvalidUpdateError

MAX_CLASS_COUNT = 100
MAX_SAMPLE_COUNT = 10**12
MAX_LOSS = 1e30


@dataclass(frozen=True)
class Evaluation:
    """`confusion_matrix[i][j]` counts the rows of true class i that were predicted as class j."""

    loss: float
    accuracy: float
    sample_count: int
    confusion_matrix: Sequence[Sequence[int]] | None = None


def _validate_number(field: str, value: Any, maximum: float) -> float:
    # NumPy and PyTorch scalars are not numbers.Real, but they define __float__.
    try:
        is_number = hasattr(value, "__float__") and not isinstance(value, bool | str | bytes)
        number = float(value) if is_number else np.nan
    except (TypeError, ValueError, OverflowError, RuntimeError):
        number = np.nan
    if not 0 <= number <= maximum:
        raise InvalidUpdateError(
            f"{field} must be a number from 0 to {maximum:g}, received {value!r:.80}"
        )
    return number


def validate_loss(value: Any) -> float:
    return _validate_number("loss", value, MAX_LOSS)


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


def validate_evaluation(evaluation: Evaluation) -> Evaluation:
    """Return a copy that holds only built-in types, or raise InvalidUpdateError."""
    if not isinstance(evaluation, Evaluation):
        raise InvalidUpdateError(
            f"evaluation must be a layerfair.Evaluation, received {evaluation!r:.80}"
        )
    matrix = evaluation.confusion_matrix
    return Evaluation(
        loss=validate_loss(evaluation.loss),
        accuracy=_validate_number("accuracy", evaluation.accuracy, 1),
        sample_count=validate_sample_count(evaluation.sample_count),
        confusion_matrix=None if matrix is None else _validate_confusion_matrix(matrix),
    )
