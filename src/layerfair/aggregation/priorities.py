"""Priority policy: members with a higher loss get more weight, within bounds (as in q-FFL)."""

from collections.abc import Mapping

import numpy as np

from layerfair.aggregation.records import BoolArray, FloatArray, MemberLoss
from layerfair.aggregation.settings import AggregationSettings

_LOSS_SMOOTHING = 0.5
_MAX_LOSS_RATIO = 5.0


def clamp_loss(loss: float) -> float:
    """Keep every ratio of two losses finite and positive."""
    return min(max(float(loss), 1e-12), 1e30)


def record_losses(
    losses: Mapping[str, MemberLoss], reports: Mapping[str, tuple[int, float]]
) -> dict[str, MemberLoss]:
    """Apply `reports`, member ID -> (version, loss). A member counts once per version."""
    recorded = dict(losses)
    for member_id, (version, loss) in reports.items():
        previous = losses.get(member_id)
        if previous is None:
            recorded[member_id] = MemberLoss(loss, loss, version)
        elif version > previous.version:
            smoothed = _LOSS_SMOOTHING * previous.smoothed + (1 - _LOSS_SMOOTHING) * loss
            recorded[member_id] = MemberLoss(loss, smoothed, version)
    return recorded


def compute_loss_ratios(losses: FloatArray, is_live: BoolArray) -> FloatArray:
    return np.clip(losses / np.median(losses[is_live]), 1 / _MAX_LOSS_RATIO, _MAX_LOSS_RATIO)


def compute_priorities(
    settings: AggregationSettings, loss_ratios: FloatArray, is_live: BoolArray
) -> FloatArray:
    """Return priorities before fading. Sample counts are unverifiable, so they are not used."""
    priorities = loss_ratios**settings.priority_exponent
    limit = settings.max_priority_ratio * float(priorities[is_live].mean())
    return np.minimum(priorities, limit)
