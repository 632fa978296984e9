"""Outlier policy: the few live updates whose constraints may be relaxed.

Opposing the majority is never sufficient, because an honest minority does that too. An outlier
also claims an implausible loss or norm, or cancels the other updates exactly. Measurements:
journal/priorities-and-outliers.md.
"""

import numpy as np

from layerfair.aggregation.box_qp import BoxProblem, solve_box_qp
from layerfair.aggregation.geometry import compute_length
from layerfair.aggregation.records import BoolArray, FloatArray, RoundPlan
from layerfair.aggregation.rows import RowSummary, get_ranked_value

_OPPOSED_COSINE = -0.5
_LOSS_JUMP_RATIO = 5.0
# Relative to the largest norm that more than the outlier limit of members reach.
_INFLATED_NORM_RATIO = 4.0
# A large update is plausible from a member whose loss is at least this multiple of the median.
_HIGH_LOSS_RATIO = 1.5
_VETO_PROGRESS = 0.05
# Convergence reduces progress too, but not by this factor in one round.
_VETO_SHRINK_FACTOR = 20.0
_MAX_VETO_ITERATIONS = 12
_DUPLICATE_COSINE = 0.99
_OPPOSITE_COSINE = -0.9999
_MIN_PAIR_ROW_COUNT = 20
_MIN_EIGENVALUE = 1e-4
_RIDGE = 1e-6


def detect_outliers(plan: RoundPlan, rows: RowSummary) -> tuple[BoolArray, float]:
    """Return a flag per row, and the next value of `AggregatorState.progress`.

    Suspects that number more than max(1, 5% of the known members), absent ones included, or at
    least a third of the live members, are a minority to protect and none is flagged.
    """
    live_count = len(plan.updates)
    if not rows.norms[:live_count].any():
        return np.zeros_like(rows.is_update), plan.state.progress
    max_count = min(rows.outlier_limit, (live_count - 1) // 3)
    is_suspect = _detect_inflated_opponents(plan, rows)
    is_outlier = is_suspect & rows.is_update
    if is_outlier.sum() > max_count or is_suspect.sum() > rows.outlier_limit:
        is_outlier[:] = False
    indices = np.flatnonzero(rows.is_update & ~is_outlier & (rows.norms > 0))
    is_veto, progress = _detect_vetoes(
        rows.cosines[np.ix_(indices, indices)],
        plan.state.progress,
        max_count - int(is_outlier.sum()),
    )
    is_outlier[indices] = is_veto
    return is_outlier, progress


def _detect_inflated_opponents(plan: RoundPlan, rows: RowSummary) -> BoolArray:
    """Flag the members with an implausible loss or norm that oppose the others or the last step."""
    is_member = rows.is_update | rows.is_absent
    # A high loss that has not jumped since an accepted update is a fact about the member's data.
    is_unexplained = rows.is_absent | [
        row.member_id not in plan.state.history or loss.latest > _LOSS_JUMP_RATIO * loss.lowest
        for row, loss in zip(plan.rows, rows.losses, strict=True)
    ]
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


def _detect_vetoes(
    cosines: FloatArray, previous_progress: float, max_count: int
) -> tuple[BoolArray, float]:
    """Flag at most `max_count` rows that, alone or in collusion, suddenly block all progress.

    Progress is the fraction of the mean unit update that the constraints leave. Linearly
    independent updates always leave some, so an update that blocks them was computed from them.
    """
    min_progress = min(_VETO_PROGRESS, previous_progress / _VETO_SHRINK_FACTOR)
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
        elif progress >= min_progress and (
            is_kept.all() or _is_independent(cosines[np.ix_(is_kept, is_kept)])
        ):
            return ~is_kept, progress
        # Copies of one update share its multiplier.
        is_duplicate = cosines > _DUPLICATE_COSINE
        scores = (is_duplicate @ multipliers) * (is_kept & (products < 0))
        if not scores.any():
            break
        is_kept &= ~is_duplicate[scores.argmax()]
    return np.zeros_like(is_kept), previous_progress


def _is_independent(cosines: FloatArray) -> bool:
    try:
        np.linalg.cholesky(cosines - _MIN_EIGENVALUE * np.eye(len(cosines)))
    except np.linalg.LinAlgError:
        return False
    return True
