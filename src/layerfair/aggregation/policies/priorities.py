"""Priority policy: members with a higher loss get more weight (as in q-FFL), within bounds.

Measurements: journal/priorities-and-outliers.md.
"""

from collections.abc import Mapping
from statistics import median

import numpy as np

from layerfair.aggregation.ranks import get_ranked_value
from layerfair.aggregation.records import BoolArray, FloatArray, MemberLoss
from layerfair.aggregation.rows import RowSummary
from layerfair.aggregation.settings import AggregationSettings

_LOSS_SMOOTHING = 0.5
_MAX_LOSS_RATIO = 5.0
# The next three ratios are relative to a member's first loss. Above this one, a loss is stagnant.
_STAGNANT_LOSS_RATIO = 1.1
# A loss that once fell below this one is known to respond to training.
_RESPONSIVE_LOSS_RATIO = 0.7
# Stagnation counts only while the median member is below this one.
_PROGRESS_LOSS_RATIO = 0.9
_STAGNATION_SMOOTHING = 0.9
# Below 1, so that an honest member that is misjudged keeps enough priority to recover.
_MAX_STAGNATION_PENALTY = 0.8
_MAX_INFLUENCE_RATIO = 1.5


def clamp_loss(loss: float) -> float:
    """Keep every ratio of two losses finite and positive."""
    return min(max(float(loss), 1e-12), 1e30)


def record_losses(
    losses: Mapping[str, MemberLoss], reports: Mapping[str, tuple[int, float]]
) -> dict[str, MemberLoss]:
    """Apply `reports`, member ID -> (version, loss). A member counts once per version."""
    recorded = dict(losses)
    median_first = median(loss.first for loss in losses.values()) if losses else 0.0
    for member_id, (version, loss) in reports.items():
        previous = losses.get(member_id)
        if previous is None:
            recorded[member_id] = MemberLoss(loss, loss, version, first=loss, lowest=loss)
        elif version > previous.version:
            smoothed = _LOSS_SMOOTHING * previous.smoothed + (1 - _LOSS_SMOOTHING) * loss
            lowest = min(previous.lowest, smoothed)
            is_stagnant = (
                smoothed > _STAGNANT_LOSS_RATIO * max(previous.first, median_first)
                and lowest > _RESPONSIVE_LOSS_RATIO * previous.first
            )
            stagnation = is_stagnant + _STAGNATION_SMOOTHING * (previous.stagnation - is_stagnant)
            recorded[member_id] = MemberLoss(
                loss, smoothed, version, previous.first, lowest, stagnation
            )
    return recorded


def compute_loss_ratios(rows: RowSummary, is_live: BoolArray) -> FloatArray:
    """Return clipped losses relative to the live median, without excess that priority cannot fix.

    A loss that stays above its first value while the others fall comes from wrong labels, and an
    inflated one from a false report. More priority would only make the model worse for the others.
    """
    smoothed, first, stagnation = np.array(
        [(loss.smoothed, loss.first, loss.stagnation) for loss in rows.losses]
    ).T
    ratios = np.clip(smoothed / np.median(smoothed[is_live]), 1 / _MAX_LOSS_RATIO, _MAX_LOSS_RATIO)
    credited = np.maximum(ratios / np.maximum(rows.loss_inflation, 1), 1)
    if np.median((smoothed / first)[is_live]) < _PROGRESS_LOSS_RATIO:
        credited **= 1 - _MAX_STAGNATION_PENALTY * stagnation**2
    return np.asarray(np.minimum(ratios, credited))


def compute_priorities(
    settings: AggregationSettings, loss_ratios: FloatArray, norms: FloatArray, is_live: BoolArray
) -> FloatArray:
    """Return priorities before fading. Sample counts are unverifiable, so they are not used.

    A member's influence is its priority times its clipped norm. The 5% of members with the most
    are limited by the next member's, and the further one exceeds that limit, the less it keeps.
    """
    priorities = loss_ratios**settings.priority_exponent * (loss_ratios > 0)
    limit = settings.max_priority_ratio * float(priorities[is_live].mean())
    priorities = np.minimum(priorities, limit)
    influences = priorities * norms
    positive = influences[influences > 0]
    if len(positive):
        max_influence = _MAX_INFLUENCE_RATIO * get_ranked_value(positive, len(positive) // 20)
        priorities *= (max_influence / np.maximum(influences, max_influence)) ** 2
    return np.asarray(priorities)
