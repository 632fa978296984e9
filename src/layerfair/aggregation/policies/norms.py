"""The typical update norm, which bounds each row and the step.

It is taken over the latest update of every known member, so members that are alone in a round
are not their own reference, however many rounds they are alone for.
"""

import numpy as np

from layerfair.aggregation.ranks import get_lower_median
from layerfair.aggregation.records import FloatArray, RoundPlan
from layerfair.aggregation.settings import AggregationSettings

# A norm grows with the number of local steps, so larger ones would let row counts buy weight. Up to
# this multiple of the median, it mostly shows how much the member has left to learn.
_MAX_WEIGHTED_NORM_RATIO = 2.0
# A limit on input that has no other update to be compared with. Training moves weights far less.
MAX_UNCONFIRMED_NORM = 1e6


def record_norms(plan: RoundPlan, norms: FloatArray) -> dict[str, float]:
    """Return each member's latest nonzero update norm, given the whole-model `norms` of the rows.

    New norms are clipped by the earlier ones, so the median grows by at most `max_norm_ratio`
    unless most members are new. A member's first norm above `MAX_UNCONFIRMED_NORM` is left out
    unless most live updates, and at least two, are as large. Without any norm, there is no step.
    """
    live: dict[str, float] = {}
    stored: dict[str, float] = {}
    for row, norm in zip(plan.rows, norms.tolist(), strict=True):
        if row.member_id is not None and norm:
            (live if row.kind == "live" else stored)[row.member_id] = norm
    # State of format 1 has stored updates but no norms.
    stored = {key: norm for key, norm in stored.items() if norm <= MAX_UNCONFIRMED_NORM}
    earlier = stored | plan.state.update_norms
    extreme_ids = {key for key, norm in live.items() if norm > MAX_UNCONFIRMED_NORM}
    if len(extreme_ids) <= max(1, len(plan.updates) // 2):
        live = {key: norm for key, norm in live.items() if key in earlier or key not in extreme_ids}
    limit = plan.settings.max_norm_ratio * _get_median_norm(live | earlier)
    return earlier | {member_id: min(norm, limit) for member_id, norm in live.items()}


def equalize_norms(
    settings: AggregationSettings, norms: FloatArray, update_norms: dict[str, float]
) -> FloatArray:
    """Return the norms with which the rows enter the mean update."""
    ratio = min(_MAX_WEIGHTED_NORM_RATIO, settings.max_norm_ratio)
    return np.minimum(norms, ratio * _get_median_norm(update_norms))


def compute_typical_norm(settings: AggregationSettings, update_norms: dict[str, float]) -> float:
    """Return the mean of `update_norms`, each clipped to `max_norm_ratio` times their median."""
    limit = settings.max_norm_ratio * _get_median_norm(update_norms)
    return float(np.minimum(sorted(update_norms.values()), limit).mean()) if limit else 0.0


def _get_median_norm(update_norms: dict[str, float]) -> float:
    return get_lower_median(np.array(list(update_norms.values())))
