"""Outlier policy: the few live updates that are left out of the target and of the constraints.

Opposing the majority is never sufficient, because an honest minority does that too. An outlier
also contradicts itself over several rounds, has an implausible norm, or cancels the other
updates exactly. Measurements: journal/outliers.md.
"""

import numpy as np

from layerfair.aggregation.geometry import compare_with_others, compute_length
from layerfair.aggregation.policies.blocking import (
    CANCELLED_PROGRESS,
    DUPLICATE_COSINE,
    EIGENVALUE_TOLERANCE,
    detect_blocking_rows,
)
from layerfair.aggregation.policies.contradictions import OPPOSED_COSINE
from layerfair.aggregation.policies.norms import get_peak_norm
from layerfair.aggregation.ranks import MEMBERS_PER_OUTLIER, get_ranked_value
from layerfair.aggregation.records import BoolArray, FloatArray, RoundPlan
from layerfair.aggregation.row_summary import RowSummary
from layerfair.aggregation.settings import AggregationSettings

# The default bound on a row's norm, which few honest updates exceed.
_LONG_NORM_RATIO = AggregationSettings.max_norm_ratio
# A noisy update grows with the square root of the step count, and a smooth one with the count.
INFLATED_NORM_RATIO = _LONG_NORM_RATIO**2


def detect_outliers(plan: RoundPlan, rows: RowSummary) -> tuple[BoolArray, BoolArray, bool]:
    """Flag the outliers and the other blocking rows, and return the next `has_blocking_suspect`.

    Candidates that number more than max(1, 5% of the known members), absent ones included, or at
    least a third of the live members, are a minority to protect and none is flagged.
    """
    no_rows = np.zeros_like(rows.is_update)
    if not rows.norms[rows.is_update].any():
        return no_rows, no_rows, False
    contradicting_ids = {key for key, item in plan.state.suspects.items() if item.outlier_score}
    is_candidate = _detect_inflated_opponents(plan, rows)
    is_candidate |= rows.is_update & [row.member_id in contradicting_ids for row in plan.rows]
    is_outlier = is_candidate & rows.is_update
    if is_outlier.sum() > rows.max_relaxed_count or is_candidate.sum() > rows.outlier_limit:
        is_outlier = no_rows
    is_constraint = rows.is_update & ~is_outlier & (rows.norms > 0)
    max_count = rows.max_relaxed_count - int(is_outlier.sum())
    # An outlier's update and norm are not kept, so the others are new or were outliers last time.
    proven_ids = plan.state.norms.update_norms.keys() | plan.state.history.updates.keys()
    is_unproven = np.array([row.member_id not in proven_ids for row in plan.rows])
    is_negated = compare_with_others(rows.cosines, rows.norms * is_constraint) < -DUPLICATE_COSINE
    is_suspect = is_negated if is_negated[is_constraint].any() else is_unproven
    is_blocking, progress = detect_blocking_rows(rows.cosines, is_constraint, max_count, is_suspect)
    if not is_blocking.any():
        return is_outlier, no_rows, False
    is_kept = is_constraint & ~is_blocking
    # More rows than dimensions cancel each other in any case.
    if progress >= CANCELLED_PROGRESS or not _is_independent(
        rows.cosines[np.ix_(is_kept, is_kept)]
    ):
        return is_outlier, is_blocking, False
    if _is_derived_from_others(rows, is_blocking, is_kept, is_unproven):
        return is_outlier | is_blocking, no_rows, False
    return is_outlier, is_blocking, True


def _is_derived_from_others(
    rows: RowSummary, is_blocking: BoolArray, is_kept: BoolArray, is_unproven: BoolArray
) -> bool:
    """Return whether neither convergence nor chance explains why the updates cancel."""
    if is_unproven[is_blocking].all():
        # In a model with n parameters, n + 1 random updates cancel with a probability of 2 ** -n.
        is_negated = compare_with_others(rows.cosines, is_kept) < -DUPLICATE_COSINE
        return bool(rows.is_update.sum() >= MEMBERS_PER_OUTLIER or is_negated[is_blocking].all())
    # Deterministic updates also cancel at a Pareto-stationary model. Stochastic ones do not, if
    # their noise has more dimensions than one round's updates span.
    pairs = [pair for pair in rows.probe_pairs if is_kept[pair[0]] and rows.norms[pair[1]]]
    if not pairs or np.median([rows.cosines[pair] for pair in pairs]) > DUPLICATE_COSINE:
        return False
    indices = [*np.flatnonzero(is_kept), *(stored for _, stored in pairs)][:MEMBERS_PER_OUTLIER]
    return _is_independent(rows.cosines[np.ix_(indices, indices)])


def _detect_inflated_opponents(plan: RoundPlan, rows: RowSummary) -> BoolArray:
    """Flag the members with an implausible norm that oppose the others or the last step.

    No loss is implausible: a model that was trained without a member's data can be arbitrarily
    wrong on it. That member's update is then about as long as the others' were at `peak_norm`.
    """
    is_member = rows.is_update | rows.is_absent
    typical_norm = get_ranked_value(rows.norms[is_member & (rows.norms > 0)], rows.outlier_limit)
    is_inflated = rows.norms > INFLATED_NORM_RATIO * max(typical_norm, get_peak_norm(plan.state))
    # More local steps explain a long update, but not one that is an exact multiple of the mean.
    is_long = rows.norms > _LONG_NORM_RATIO * typical_norm
    mean = rows.norms * (rows.is_update & ~is_long)
    opposite_product = (EIGENVALUE_TOLERANCE - 1) * compute_length(rows.cosines, mean)
    is_inflated |= is_long & (rows.cosines @ mean < opposite_product)

    is_opposed = compare_with_others(rows.cosines, rows.is_update & ~is_inflated) < OPPOSED_COSINE
    alignments = rows.cosines @ rows.is_direction
    # After an overshoot, most updates oppose the last step.
    if np.median(alignments[rows.is_update]) > OPPOSED_COSINE:
        is_opposed |= alignments < OPPOSED_COSINE
    return np.asarray(is_member & is_inflated & is_opposed)


def _is_independent(cosines: FloatArray) -> bool:
    try:
        np.linalg.cholesky(cosines - EIGENVALUE_TOLERANCE * np.eye(len(cosines)))
    except np.linalg.LinAlgError:
        return False
    return True
