"""Reported losses, and a logarithmic scale on which any two finite losses can be compared."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from statistics import median_low
from typing import Self

from layerfair.aggregation.records import MemberLoss

# Member ID -> (version, loss). The loss is None if the evaluation failed.
Reports = Mapping[str, tuple[int, float | None]]

# Losses below this share of the median first loss often double by chance.
_LINEAR_SHARE = 0.05
# These keep the scale finite when losses are 0 or extreme.
_MIN_UNIT = 1e-12
_MAX_LOG = 200.0


@dataclass(frozen=True)
class LossScale:
    """asinh(loss / unit): logarithmic above `unit`, linear near 0, and symmetric below 0."""

    unit: float

    @classmethod
    def from_losses(cls, losses: Mapping[str, MemberLoss]) -> Self:
        magnitude = median_low([abs(loss.first) for loss in losses.values()] or [1.0])
        return cls(max(_MIN_UNIT, _LINEAR_SHARE * magnitude))

    def to_log(self, loss: float) -> float:
        return math.asinh(loss / self.unit)

    def from_log(self, value: float) -> float:
        return self.unit * math.sinh(min(max(value, -_MAX_LOG), _MAX_LOG))
