"""The weights with which late updates keep a buffer a convex average.

An update holds the member's value minus that of its base version. Adding it with weight w replaces
a share w of the base version's value, so w must not exceed the share that the latest version still
holds. If updates have been late, each round therefore leaves a share for those that will follow.
Measurements: journal/bugs/three-groups-lock-buffers.md.
"""

import numpy as np

from layerfair.aggregation.geometry import NEGLIGIBLE_RATIO
from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT
from layerfair.aggregation.records import Assessment, BoolArray, BufferRound, FloatArray, RoundPlan


def compute_buffer_weights(
    plan: RoundPlan, assessment: Assessment, is_shared: BoolArray | None = None
) -> tuple[FloatArray, tuple[BufferRound, ...]]:
    """Return each row's weight before clipping, and the next `AggregatorState.buffer_rounds`.

    Only the rows in `is_shared`, by default all, get a weight.
    """
    weights = np.zeros(len(plan.rows))
    if plan.restore_reason:
        return weights, ()
    earlier, outlier_ids = plan.state.buffer_rounds, set(assessment.outlier_member_ids)
    indexes = [i for i, update in enumerate(plan.updates) if update.member_id not in outlier_ids]
    latenesses = np.array([plan.state.version - plan.updates[i].base_version for i in indexes], int)
    update_counts = tuple(np.bincount(latenesses).tolist())
    counts_by_age = [update_counts, *(item.update_counts for item in earlier)]

    # Nothing is known to remain of a base version that precedes the recorded rounds.
    ages = np.minimum(latenesses, len(earlier) + 1)
    base_shares = np.cumprod([1.0, *(item.kept_share for item in earlier), 0.0])[ages]
    spans = np.array([0, *np.cumsum(list(map(sum, counts_by_age)))[1:], 0])[ages]
    # Leaving a share for a late minority would make the statistics lag behind the weights.
    median_span = int(np.sort(spans)[len(spans) // 2]) if indexes else 0
    max_span = max([median_span, *(item.median_span for item in earlier)])
    is_included = (spans <= max_span) & (base_shares > NEGLIGIBLE_RATIO)

    replaced_share = 0.0
    if is_included.any():
        applied_counts = _count_applied_updates(counts_by_age)[latenesses[is_included]]
        replaced_share = float(np.sum(1 / np.maximum(max_span - applied_counts, is_included.sum())))
    if is_shared is not None:
        is_included &= is_shared[indexes]
    if is_included.any():
        weights[indexes] = is_included * replaced_share / np.sum(1 / base_shares[is_included])
    latest = BufferRound(update_counts, median_span, max(0.0, 1 - replaced_share))
    return weights, (latest, *earlier)[: RECENT_ROUND_COUNT + max(map(len, counts_by_age))]


def _count_applied_updates(counts_by_age: list[tuple[int, ...]]) -> FloatArray:
    """Return, by lateness in the newest round, the earlier rounds' updates of that base version."""
    applied_counts = np.zeros(len(counts_by_age[0]))
    for age, counts in enumerate(counts_by_age[1 : len(applied_counts)], 1):
        part = counts[: len(applied_counts) - age]
        applied_counts[age : age + len(part)] += part
    return applied_counts
