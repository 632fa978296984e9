"""Priority policy: members with a higher loss get more weight (as in q-FFL), within bounds.

Measurements: journal/policy-redesign.md and journal/late-learning.md.
"""

import numpy as np

from layerfair.aggregation.geometry import NEGLIGIBLE_RATIO
from layerfair.aggregation.policies.losses import SIGNIFICANT_CHANGE, compute_loss_ceiling
from layerfair.aggregation.ranks import MEMBERS_PER_OUTLIER, get_ranked_value
from layerfair.aggregation.records import BoolArray, FloatArray
from layerfair.aggregation.row_summary import RowSummary
from layerfair.aggregation.settings import AggregationSettings

# A loss 1.5 times its ceiling counts as a fifth of itself, which takes members with wrong labels
# back to the median priority.
_EXCESS_LOSS_EXPONENT = 4.0
# At 2, one member of 40 with a negated update and a false loss costs the others over 2 points.
_MAX_INFLUENCE_RATIO = 1.5


def compute_loss_ratios(
    settings: AggregationSettings, rows: RowSummary, is_live: BoolArray
) -> FloatArray:
    """Return losses relative to the live median, without the excess that priority cannot remove.

    A loss that has risen above the member's first one while most losses fell comes from labels that
    no model can fit.

    A loss is raised toward its moving average. Otherwise two conflicting groups would alternate:
    each would lose its priority after one good step.
    """
    latest = np.array([loss.latest for loss in rows.losses])
    # A late member's first losses would otherwise give it priority long after it has caught up.
    max_losses = 2 * latest + np.median(latest[is_live])
    latest = np.clip([loss.smoothed for loss in rows.losses], latest, max_losses)
    median = np.median(latest[is_live])
    median_first = float(np.median([loss.first for loss in rows.losses]))
    ceilings = np.array([compute_loss_ceiling(loss, median_first) for loss in rows.losses])
    # Until the median loss has halved, a high loss may be the effect of another member's updates.
    confidence = np.clip(median_first / median - 1, 0, 1)
    # While losses fall fast, a member above its ceiling may just not be fitted yet.
    progress = 1 - np.median([loss.latest / loss.smoothed for loss in rows.losses])
    confidence *= np.clip(1 - 2 * progress / SIGNIFICANT_CHANGE, 0, 1)
    reducible = latest * np.minimum(ceilings / latest, 1) ** (_EXCESS_LOSS_EXPONENT * confidence)
    losses = np.append(np.minimum(latest, np.maximum(reducible, median)), median)
    losses = _reduce_loss_unit(losses, np.append(is_live, False), settings.max_priority_ratio)
    return np.asarray(losses[:-1] / losses[-1])


def _reduce_loss_unit(
    losses: FloatArray, is_live: BoolArray, max_priority_ratio: float
) -> FloatArray:
    """Return the positive `losses` of a `LossScale`, for a unit well below the largest live loss.

    Ratios tend to 1 below the unit, so otherwise a converged model gives no member priority. The
    median loss cannot set the unit: converged members' ratios would compete with a late member's.
    """
    multiples = np.sinh(np.log(losses))
    unit = np.abs(multiples[is_live]).max() / np.sqrt(max_priority_ratio)
    return np.asarray(np.exp(np.arcsinh(multiples / np.clip(unit, NEGLIGIBLE_RATIO, 1))))


def compute_priorities(
    settings: AggregationSettings,
    loss_ratios: FloatArray,
    norms: FloatArray,
    plain_influences: FloatArray,
) -> FloatArray:
    """Return priorities from 1, for a loss up to the median, to `max_priority_ratio`.

    A low loss may only mean easy labels, so it never lowers a priority. Sample counts are
    unverifiable, so they are not used. The 5% with the most influence are limited.
    """
    logarithms = settings.priority_exponent * np.log(np.maximum(loss_ratios, 1))
    priorities = np.exp(np.minimum(logarithms, np.log(settings.max_priority_ratio)))
    priorities *= loss_ratios > 0
    count = int(np.count_nonzero(priorities * norms)) // MEMBERS_PER_OUTLIER
    return limit_influences(priorities, norms, plain_influences, count)


def limit_influences(
    priorities: FloatArray, norms: FloatArray, plain_influences: FloatArray, count: int
) -> FloatArray:
    """Return `priorities` with the `count` largest influences, priority times norm, limited.

    They get at most `_MAX_INFLUENCE_RATIO` times that of the next member, or else their
    `plain_influences`: what a plain mean would give them. A member that joins late needs that.
    """
    influences = priorities * norms
    if not influences.any():
        return priorities
    limit = _MAX_INFLUENCE_RATIO * get_ranked_value(influences[influences > 0], count)
    limits = np.maximum(limit, plain_influences)
    return np.asarray(priorities * (limits / np.maximum(influences, limits)))
