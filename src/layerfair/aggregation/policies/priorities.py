"""Priority policy: members with a higher loss get more weight (as in q-FFL), within bounds.

Measurements: journal/policy-redesign.md.
"""

import numpy as np

from layerfair.aggregation.ranks import MEMBERS_PER_OUTLIER, get_ranked_value
from layerfair.aggregation.records import BoolArray, FloatArray
from layerfair.aggregation.row_summary import RowSummary
from layerfair.aggregation.settings import AggregationSettings

# A loss 1.5 times its ceiling counts as a fifth of itself, which takes members with wrong labels
# back to the median priority.
_EXCESS_LOSS_EXPONENT = 4.0
# While losses fall faster than this, a member above its ceiling may just not be fitted yet.
_FAST_PROGRESS = 0.1
# At 2, one member of 40 with a negated update and a false loss costs the others over 2 points.
_MAX_INFLUENCE_RATIO = 1.5


def compute_loss_ratios(rows: RowSummary, is_live: BoolArray, progress: float) -> FloatArray:
    """Return losses relative to the live median, without the excess that priority cannot remove.

    An inflated loss comes from a false report. A loss that is still above the member's first one
    when `progress` has slowed comes from labels that no model can fit.

    A loss counts at least as its moving average. Otherwise two conflicting groups would take turns:
    each would lose its priority after one good step, and the next step would undo it.
    """
    latest, first, lowest = np.array(
        [(max(loss.latest, loss.smoothed or 0), loss.first, loss.lowest) for loss in rows.losses]
    ).T
    median = np.median(latest[is_live])
    # A loss that once fell is known to respond to training, so a later rise keeps its priority.
    ceilings = np.maximum(first, np.median(first[~rows.is_direction])) * (first / lowest)
    reducible = latest * np.maximum(rows.loss_inflation, 1) ** -_EXCESS_LOSS_EXPONENT
    stagnation = np.clip(1 - progress / _FAST_PROGRESS, 0, 1)
    # Until the mean loss has halved, a high loss may be the effect of another member's updates.
    stagnation *= np.clip(first @ ~rows.is_direction / (latest @ ~rows.is_direction) - 1, 0, 1)
    reducible *= np.minimum(ceilings / latest, 1) ** (_EXCESS_LOSS_EXPONENT * stagnation)
    return np.asarray(np.minimum(latest, np.maximum(reducible, median)) / median)


def compute_priorities(
    settings: AggregationSettings, loss_ratios: FloatArray, norms: FloatArray
) -> FloatArray:
    """Return priorities from 1, for a loss up to the median, to `max_priority_ratio`.

    A low loss may only mean easy labels, so it never lowers a priority. Sample counts are
    unverifiable, so they are not used. A member's influence is its priority times its norm. The 5%
    with the most get at most `_MAX_INFLUENCE_RATIO` times that of the next member.
    """
    logarithms = settings.priority_exponent * np.log(np.maximum(loss_ratios, 1))
    priorities = np.exp(np.minimum(logarithms, np.log(settings.max_priority_ratio)))
    priorities *= loss_ratios > 0
    influences = priorities * norms
    if count := int(np.count_nonzero(influences)):
        limit = _MAX_INFLUENCE_RATIO * get_ranked_value(influences, count // MEMBERS_PER_OUTLIER)
        priorities *= limit / np.maximum(influences, limit)
    return np.asarray(priorities)
