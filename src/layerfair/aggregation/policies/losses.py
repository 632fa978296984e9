"""Reported losses: a scale on which any two can be compared, their trend, and abrupt shifts."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from statistics import median_low
from typing import Self

import numpy as np

from layerfair.aggregation.ranks import compute_outlier_limit, compute_winsorized_mean
from layerfair.aggregation.records import FloatArray, MemberLoss

# Member ID -> (version, loss). The loss is None if the evaluation failed.
Reports = Mapping[str, tuple[int, float | None]]

# The time constant of a member's smoothed loss, and the age up to which a member counts as present.
# It spans a few gaps between ordinary attendances.
RECENT_ROUND_COUNT = 10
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

    def to_positive(self, loss: float) -> float:
        """Return a positive number that increases with `loss`, in proportion above `unit`."""
        return math.exp(self.to_log(loss))

    def from_log(self, value: float) -> float:
        return self.unit * math.sinh(min(max(value, -_MAX_LOG), _MAX_LOG))


def record_losses(losses: Mapping[str, MemberLoss], reports: Reports) -> dict[str, MemberLoss]:
    """Return `losses` with the finite `reports`. A member counts once per version."""
    recorded = dict(losses)
    for member_id, (version, loss) in reports.items():
        if loss is not None and member_id not in losses:
            recorded[member_id] = MemberLoss(loss, loss, version, first=loss, lowest=loss)
        elif loss is not None and version > (previous := losses[member_id]).version:
            smoothed = loss
            if previous.smoothed is not None:
                weight = math.exp((previous.version - version) / RECENT_ROUND_COUNT)
                smoothed += weight * (previous.smoothed - loss)
            lowest = min(previous.lowest, loss)
            recorded[member_id] = replace(
                previous, latest=loss, smoothed=smoothed, version=version, lowest=lowest
            )
    return recorded


@dataclass(frozen=True)
class LossTrend:
    # How far the mean of the new losses is below that of the smoothed ones, as a share in [-1, 1].
    progress: float = 0.0
    # The progress that the change since each member's previous report would give if it lasted.
    latest_progress: float = 0.0
    # Whether jumps of losses outnumber falls by more than dishonesty or chance can explain.
    has_shifted: bool = False
    # Whether most of the new losses are below the same member's first loss.
    has_fallen: bool = False


def measure_trend(
    before: Mapping[str, MemberLoss], after: Mapping[str, MemberLoss], jump_ratio: float
) -> LossTrend:
    """Compare each loss that `record_losses` added in `after` with the same member's average."""
    scale = LossScale.from_losses(before)
    values = [
        [
            *map(scale.to_positive, (old.smoothed, old.latest, new.smoothed, new.latest)),
            new.version - old.version,
            new.latest < new.first,
        ]
        for member_id, old in sorted(before.items())
        if (new := after[member_id]).version > old.version
        and old.smoothed is not None
        and new.smoothed is not None
    ]
    if not values:
        return LossTrend()
    old_smoothed, old_latest, smoothed, latest, intervals, has_fallen = np.array(values).T
    outlier_limit = compute_outlier_limit(len(before))
    clipped_count = min(outlier_limit, (len(values) - 1) // 3)

    def compute_progress(decreases: FloatArray, references: FloatArray) -> float:
        decrease = compute_winsorized_mean(decreases, clipped_count)
        return min(1.0, max(-1.0, decrease / compute_winsorized_mean(references, clipped_count)))

    # `smoothed` has decayed toward `latest` for a member that returns from a long absence. It may
    # only have been forgotten, so it is no evidence of a shift.
    jump_count = np.count_nonzero(latest > jump_ratio * smoothed)
    fall_count = np.count_nonzero(smoothed > jump_ratio * latest)
    return LossTrend(
        progress=compute_progress(old_smoothed - latest, old_smoothed),
        latest_progress=compute_progress(
            (old_latest - latest) * RECENT_ROUND_COUNT / intervals, old_latest
        ),
        has_shifted=bool(jump_count - fall_count > max(outlier_limit, math.sqrt(len(values)))),
        has_fallen=bool(2 * has_fallen.sum() > len(values)),
    )
