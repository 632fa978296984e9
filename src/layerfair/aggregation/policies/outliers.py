"""Outlier policy: the few live updates whose constraints may be relaxed.

Opposing the majority is never sufficient, because an honest minority does that too. An outlier
also contradicts itself over several rounds, has an implausible norm, or cancels the other
updates exactly. Measurements: journal/outliers.md.
"""

import numpy as np

from layerfair.aggregation.geometry import compare_with_others, compute_length
from layerfair.aggregation.policies.contradictions import OPPOSED_COSINE
from layerfair.aggregation.ranks import MEMBERS_PER_OUTLIER, get_ranked_value
from layerfair.aggregation.records import BoolArray, FloatArray, RoundPlan
from layerfair.aggregation.row_summary import RowSummary
from layerfair.aggregation.settings import AggregationSettings
from layerfair.aggregation.solvers.box_qp import BoxProblem, solve_box_qp

# The default bound on a row's norm, which few honest updates exceed.
_LONG_NORM_RATIO = AggregationSettings.max_norm_ratio
# A noisy update grows with the square root of the step count, and a smooth one with the count.
INFLATED_NORM_RATIO = _LONG_NORM_RATIO**2
# Training is blocked when the constraints leave less than this fraction of the mean update.
_BLOCKED_PROGRESS = 0.02
# Within the same tolerance, two updates are copies.
_DUPLICATE_COSINE = 1 - _BLOCKED_PROGRESS
# Smaller eigenvalues of a cosine matrix are float32 rounding errors.
_MIN_EIGENVALUE = 1e-4


def detect_outliers(plan: RoundPlan, rows: RowSummary) -> tuple[BoolArray, bool]:
    """Return a flag per row, and the next value of `AggregatorState.has_blocking_suspect`.

    Candidates that number more than max(1, 5% of the known members), absent ones included, or at
    least a third of the live members, are a minority to protect and none is flagged.
    """
    live_count = len(plan.updates)
    if not rows.norms[:live_count].any():
        return np.zeros_like(rows.is_update), False
    max_count = min(rows.outlier_limit, (live_count - 1) // 3)
    contradicting_ids = {key for key, item in plan.state.suspects.items() if item.outlier_score}
    is_candidate = _detect_inflated_opponents(plan, rows)
    is_candidate |= rows.is_update & [row.member_id in contradicting_ids for row in plan.rows]
    is_outlier = is_candidate & rows.is_update
    if is_outlier.sum() > max_count or is_candidate.sum() > rows.outlier_limit:
        is_outlier[:] = False
    indices = np.flatnonzero(rows.is_update & ~is_outlier & (rows.norms > 0))
    is_blocking = np.zeros_like(is_outlier)
    is_blocking[indices] = _detect_blocking_updates(
        rows.cosines[np.ix_(indices, indices)], max_count - int(is_outlier.sum())
    )
    is_kept = rows.is_update & (rows.norms > 0) & ~is_outlier & ~is_blocking
    if is_blocking.any() and not _is_derived_from_others(plan, rows, is_blocking, is_kept):
        return is_outlier, True
    return is_outlier | is_blocking, False


def _is_derived_from_others(
    plan: RoundPlan, rows: RowSummary, is_blocking: BoolArray, is_kept: BoolArray
) -> bool:
    """Return whether neither convergence nor chance explains why the updates cancel."""
    # An outlier's update and norm are not kept, so the others are new or were outliers last time.
    proven_ids = plan.state.update_norms.keys() | plan.state.history.keys()
    if proven_ids.isdisjoint(plan.rows[index].member_id for index in np.flatnonzero(is_blocking)):
        # In a model with n parameters, n + 1 random updates cancel with a probability of 2 ** -n.
        is_negated = compare_with_others(rows.cosines, is_kept) < -_DUPLICATE_COSINE
        return bool(rows.is_update.sum() >= MEMBERS_PER_OUTLIER or is_negated[is_blocking].all())
    # Deterministic updates also cancel at a Pareto-stationary model. Stochastic ones do not, if
    # their noise has more dimensions than one round's updates span.
    pairs = [pair for pair in rows.probe_pairs if is_kept[pair[0]] and rows.norms[pair[1]]]
    if not pairs or np.median([rows.cosines[pair] for pair in pairs]) > _DUPLICATE_COSINE:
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
    is_inflated = rows.norms > INFLATED_NORM_RATIO * max(typical_norm, plan.state.peak_norm)
    # More local steps explain a long update, but not one that is an exact multiple of the mean.
    is_long = rows.norms > _LONG_NORM_RATIO * typical_norm
    mean = rows.norms * (rows.is_update & ~is_long)
    opposite_product = (_MIN_EIGENVALUE - 1) * compute_length(rows.cosines, mean)
    is_inflated |= is_long & (rows.cosines @ mean < opposite_product)

    is_opposed = compare_with_others(rows.cosines, rows.is_update & ~is_inflated) < OPPOSED_COSINE
    alignments = rows.cosines @ rows.is_direction
    # After an overshoot, most updates oppose the last step.
    if np.median(alignments[rows.is_update]) > OPPOSED_COSINE:
        is_opposed |= alignments < OPPOSED_COSINE
    return np.asarray(is_member & is_inflated & is_opposed)


def _detect_blocking_updates(cosines: FloatArray, max_count: int) -> BoolArray:
    """Flag at most `max_count` rows that, alone or in collusion, block all progress.

    Progress is the fraction of the mean unit update that the constraints leave. The other rows
    must be linearly independent: more rows than dimensions block each other in any case.
    """
    is_kept = np.ones(len(cosines), np.bool_)
    # Each iteration solves a whole-model problem, so their number grows slowly with the rows.
    for _ in range(2 * len(cosines).bit_length()):
        if not is_kept.any() or (~is_kept).sum() > max_count:
            break
        target = is_kept / is_kept.sum()
        products = cosines @ target
        bounds = np.where(is_kept, np.inf, 0.0)
        problem = BoxProblem(cosines, products, bounds, _MIN_EIGENVALUE * _BLOCKED_PROGRESS)
        multipliers = solve_box_qp(problem, np.zeros_like(target)).values
        length = compute_length(cosines, target)
        progress = compute_length(cosines, target + multipliers) / length if length else 0.0
        # Exactly opposite updates leave no rounding margin, so the solver may verify no direction.
        is_paired = is_kept & (cosines.min(axis=1, where=is_kept, initial=1) < _MIN_EIGENVALUE - 1)
        if len(cosines) >= MEMBERS_PER_OUTLIER and is_paired.any():
            multipliers *= is_paired
        elif progress >= _BLOCKED_PROGRESS and (
            is_kept.all() or _is_independent(cosines[np.ix_(is_kept, is_kept)])
        ):
            return ~is_kept
        # Copies of one update share its multiplier.
        is_duplicate = cosines > _DUPLICATE_COSINE
        scores = (is_duplicate @ multipliers) * (is_kept & (products < 0))
        if not scores.any():
            break
        is_kept &= ~is_duplicate[scores.argmax()]
    return np.zeros_like(is_kept)


def _is_independent(cosines: FloatArray) -> bool:
    try:
        np.linalg.cholesky(cosines - _MIN_EIGENVALUE * np.eye(len(cosines)))
    except np.linalg.LinAlgError:
        return False
    return True
