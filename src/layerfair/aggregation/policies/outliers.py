"""Outlier policy: the few live updates whose constraints may be relaxed.

Opposing the majority is never sufficient, because an honest minority does that too. An outlier
also claims an implausible loss or norm, or cancels the other updates exactly. Measurements:
journal/priorities-and-outliers.md.
"""

import numpy as np

from layerfair.aggregation.geometry import compute_length
from layerfair.aggregation.ranks import get_ranked_value
from layerfair.aggregation.records import BoolArray, FloatArray, RoundPlan
from layerfair.aggregation.rows import RowSummary
from layerfair.aggregation.solvers.box_qp import BoxProblem, solve_box_qp

_OPPOSED_COSINE = -0.5
_LOSS_JUMP_RATIO = 5.0
# Relative to the largest norm that more than the outlier limit of members reach.
_INFLATED_NORM_RATIO = 4.0
# A large update is plausible from a member whose loss is at least this multiple of the median.
_HIGH_LOSS_RATIO = 1.5
_VETO_PROGRESS = 0.02
# Below this cosine between two updates from the same weights, local training is stochastic.
_DETERMINISTIC_AGREEMENT = 0.99
_MAX_VETO_ITERATIONS = 12
_DUPLICATE_COSINE = 0.99
_OPPOSITE_COSINE = -0.9999
_MIN_PAIR_ROW_COUNT = 20
_MIN_EIGENVALUE = 1e-4
_RIDGE = 1e-6


def detect_outliers(plan: RoundPlan, rows: RowSummary) -> tuple[BoolArray, bool]:
    """Return a flag per row, and the next value of `AggregatorState.has_suspected_veto`.

    Suspects that number more than max(1, 5% of the known members), absent ones included, or at
    least a third of the live members, are a minority to protect and none is flagged.
    """
    live_count = len(plan.updates)
    if not rows.norms[:live_count].any():
        return np.zeros_like(rows.is_update), False
    max_count = min(rows.outlier_limit, (live_count - 1) // 3)
    # An outlier's update is not stored, so these members are new or were outliers last time.
    is_unproven = np.array([row.member_id not in plan.state.history for row in plan.rows])
    is_suspect = _detect_inflated_opponents(rows, is_unproven)
    is_outlier = is_suspect & rows.is_update
    if is_outlier.sum() > max_count or is_suspect.sum() > rows.outlier_limit:
        is_outlier[:] = False
    indices = np.flatnonzero(rows.is_update & ~is_outlier & (rows.norms > 0))
    remaining_count = max_count - int(is_outlier.sum())
    veto_indices = indices[_detect_vetoes(rows.cosines[np.ix_(indices, indices)], remaining_count)]
    # Deterministic updates also cancel exactly at a Pareto-stationary model. Stochastic ones cancel
    # in two consecutive rounds only if one was computed from the others.
    agreements = rows.get_agreements(rows.is_update & plan.state.has_suspected_veto)
    is_stochastic = len(agreements) and np.median(agreements) < _DETERMINISTIC_AGREEMENT
    if not (is_stochastic or is_unproven[veto_indices].all()):
        return is_outlier, True
    is_outlier[veto_indices] = True
    return is_outlier, False


def _detect_inflated_opponents(rows: RowSummary, is_unproven: BoolArray) -> BoolArray:
    """Flag the members with an implausible loss or norm that oppose the others or the last step."""
    is_member = rows.is_update | rows.is_absent
    # A high loss that has not jumped since an accepted update is a fact about the member's data.
    has_jumped = [loss.latest > _LOSS_JUMP_RATIO * loss.lowest for loss in rows.losses]
    is_unexplained = rows.is_absent | is_unproven | has_jumped
    typical_norm = get_ranked_value(rows.norms[is_member & (rows.norms > 0)], rows.outlier_limit)
    is_large = rows.norms > _INFLATED_NORM_RATIO * typical_norm
    losses = np.array([max(loss.latest, loss.smoothed) for loss in rows.losses])
    has_high_loss = losses > _HIGH_LOSS_RATIO * np.median(losses[rows.is_update])
    is_inflated = ((rows.loss_inflation > 1) & is_unexplained) | (is_large & ~has_high_loss)

    mean = rows.norms * (rows.is_update & ~is_inflated & ~is_large)
    is_opposed = rows.cosines @ mean < _OPPOSED_COSINE * compute_length(rows.cosines, mean)
    alignments = rows.cosines @ rows.is_direction
    # After an overshoot, most updates oppose the last step.
    if np.median(alignments[rows.is_update]) > _OPPOSED_COSINE / 2:
        is_opposed |= alignments < _OPPOSED_COSINE
    return np.asarray(is_member & is_inflated & is_opposed)


def _detect_vetoes(cosines: FloatArray, max_count: int) -> BoolArray:
    """Flag at most `max_count` rows that, alone or in collusion, block all progress.

    Progress is the fraction of the mean unit update that the constraints leave. The other rows
    must be linearly independent: more rows than dimensions block each other without any veto.
    """
    is_kept = np.ones(len(cosines), np.bool_)
    for _ in range(_MAX_VETO_ITERATIONS):
        if not is_kept.any() or (~is_kept).sum() > max_count:
            break
        target = is_kept / is_kept.sum()
        products = cosines @ target
        problem = BoxProblem(cosines, products, np.where(is_kept, np.inf, 0.0), _RIDGE)
        multipliers = solve_box_qp(problem, np.zeros_like(target)).values
        length = compute_length(cosines, target)
        progress = compute_length(cosines, target + multipliers) / length if length else 0.0
        # Exactly opposite updates leave no rounding margin, so the solver may verify no direction.
        is_paired = is_kept & (cosines[is_kept].min(axis=0) < _OPPOSITE_COSINE)
        if len(cosines) >= _MIN_PAIR_ROW_COUNT and is_paired.any():
            multipliers *= is_paired
        elif progress >= _VETO_PROGRESS and (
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
