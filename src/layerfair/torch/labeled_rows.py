"""A member's rows as tensors, for building a scorer."""

import hashlib
import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch

from layerfair.errors import ConfigurationError
from layerfair.scoring.fitting import Labels
from layerfair.torch.batches import LABEL_KEYS

_MAX_EXCESS_OVERLAP = 0.05
_MIN_EXPECTED_DUPLICATE_COUNT = 10


@dataclass(frozen=True)
class LabeledRows:
    inputs: tuple[torch.Tensor, ...]
    keywords: tuple[str, ...]
    """The parameters of `forward` that take `inputs`. Empty if they are passed by position."""
    labels: Labels

    def compute_digests(self) -> list[bytes]:
        columns = [tensor.reshape(len(tensor), -1).double().numpy() for tensor in self.inputs]
        return [
            hashlib.blake2b(b"".join(item.tobytes() for item in row), digest_size=12).digest()
            for row in zip(*columns, self.labels, strict=True)
        ]


def _convert_array(name: str, values: Any) -> torch.Tensor:
    try:
        tensor = (
            values.detach().cpu() if torch.is_tensor(values) else torch.tensor(np.asarray(values))
        )
    except (TypeError, ValueError) as error:
        raise ConfigurationError(f"{name} must hold arrays of numbers: {error}") from None
    if not tensor.ndim or not len(tensor):
        raise ConfigurationError(f"{name} has no rows")
    return tensor.float() if tensor.is_floating_point() else tensor


def parse_rows(name: str, rows: Any) -> LabeledRows:
    """Convert `(inputs..., labels)`, or a mapping with the labels under one of `LABEL_KEYS`."""
    keywords: tuple[str, ...] = ()
    if isinstance(rows, Mapping) and len(label_keys := [k for k in LABEL_KEYS if k in rows]) == 1:
        keywords = tuple(key for key in rows if key not in label_keys)
        rows = tuple(rows[key] for key in (*keywords, *label_keys))
    if not isinstance(rows, tuple) or len(rows) < 2:
        raise ConfigurationError(
            f"{name} must be a tuple (inputs..., labels) of arrays, or a dict of arrays with one "
            f"of the keys {LABEL_KEYS}; received {type(rows).__name__}. For a table, pass "
            "`preprocess`"
        )
    *inputs, labels = (_convert_array(name, values) for values in rows)
    if labels.numel() != len(labels) or any(len(tensor) != len(labels) for tensor in inputs):
        shapes = [tuple(tensor.shape) for tensor in (*inputs, labels)]
        raise ConfigurationError(
            f"{name} must have one label for each row, received shapes {shapes}"
        )
    values = labels.flatten().double().numpy()
    if len(invalid := values[~(np.isfinite(values) & (values >= 0) & (values == values.round()))]):
        raise ConfigurationError(
            f"the labels of {name} must be class indexes, received {invalid[0]}"
        )
    return LabeledRows(tuple(inputs), keywords, values.astype(np.int64))


def check_held_out(training: LabeledRows, validation: LabeledRows) -> None:
    """Refuse validation rows that are training rows more often than duplicates explain.

    A new row equals a training row about as often as a training row equals another (Good-Turing).
    """
    counts, digests = Counter(training.compute_digests()), validation.compute_digests()
    expected_share = 1 - sum(count == 1 for count in counts.values()) / counts.total()
    is_shared = [digest in counts for digest in digests]
    # Without their duplicates, the training rows do not show how often equal rows occur.
    ratio = counts.total() / len(digests)
    expected_duplicate_count = (len(digests) - len(set(digests))) * min(ratio, ratio**2)
    if not expected_share and expected_duplicate_count >= _MIN_EXPECTED_DUPLICATE_COUNT:
        return
    row_count = min(len(is_shared), counts.total())
    variance = max(expected_share * (1 - expected_share), 1 / row_count) * 2 / row_count
    if np.mean(is_shared) > expected_share + _MAX_EXCESS_OVERLAP + 4 * math.sqrt(variance):
        raise ConfigurationError(
            f"{sum(is_shared)} of the {len(is_shared)} validation_rows are also training_rows, "
            "which would overstate every score; pass rows that no training has used, and "
            "keep their duplicates"
        )
