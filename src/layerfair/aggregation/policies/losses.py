"""Reported losses: a scale on which any two can be compared, and each member's record."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from statistics import median_low
from typing import Self

from layerfair.aggregation.records import MemberLoss

# Member ID -> (version, loss). The loss is None if the evaluation failed.
Reports = Mapping[str, tuple[int, float | None]]

# The time constant of a member's smoothed loss, and the age up to which a member counts as present.
# It spans a few gaps between ordinary attendances.
RECENT_ROUND_COUNT = 10
# Evidence against a member takes effect in the first round beyond this count. Neither noise nor an
# abrupt shift of the data lasts for most of the recent rounds.
EVIDENCE_ROUND_COUNT = 5.5
# A log loss or a cosine that changes by less than this may be noise, which reached 0.15.
SIGNIFICANT_CHANGE = 0.2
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


def compute_loss_ceiling(loss: MemberLoss, median_first_loss: float) -> float:
    """Return the highest expected value of a positive `loss`, for a member with usable labels.

    A loss that once fell is known to respond to training, and can rise as far if the labels shift.
    """
    return max(loss.first, median_first_loss) * loss.first / min(loss.lowest, loss.latest)


def record_losses(losses: Mapping[str, MemberLoss], reports: Reports) -> dict[str, MemberLoss]:
    """Return `losses` with the finite `reports`. A member counts once per version."""
    recorded = dict(losses)
    for member_id, (version, loss) in reports.items():
        if loss is not None and member_id not in losses:
            recorded[member_id] = MemberLoss(
                loss, loss, version, loss, loss, loss, loss, first_version=version
            )
        elif loss is not None and version > (record := losses[member_id]).version:
            weight = math.exp((record.version - version) / RECENT_ROUND_COUNT)
            recorded[member_id] = replace(
                record,
                latest=loss,
                smoothed=loss + weight * (record.smoothed - loss),
                version=version,
                lowest=min(record.lowest, record.latest),
                highest=max(record.highest, record.latest),
                previous=record.latest,
            )
    return recorded
