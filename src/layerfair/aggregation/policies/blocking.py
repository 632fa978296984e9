"""Blocking policy: the few members whose constraints are relaxed because they stop training.

Such a member may be honest, so it is not an outlier, and it keeps its priority in the target.
Measurements: journal/blocking-members.md.
"""

from collections.abc import Mapping

import numpy as np

from layerfair.aggregation.geometry import compare_with_others, compute_length
from layerfair.aggregation.packed_matrix import SymmetricMatrix
from layerfair.aggregation.policies.losses import EVIDENCE_ROUND_COUNT, SIGNIFICANT_CHANGE
from layerfair.aggregation.ranks import MEMBERS_PER_OUTLIER
from layerfair.aggregation.records import (
    BoolArray,
    FloatArray,
    LayerReport,
    LayerSolution,
    RoundPlan,
)
from layerfair.aggregation.row_summary import RowSummary
from layerfair.aggregation.solvers.box_qp import BoxProblem, solve_box_qp

# Constraints block training if they leave less than this fraction of the mean update's length.
BLOCKED_PROGRESS = 0.15
# Relaxing rows must leave this fraction. A smaller gain would flag rows by chance, where many
# restrict each other alike.
_UNBLOCKED_PROGRESS = 0.3
# Below this fraction, the updates cancel exactly.
CANCELLED_PROGRESS = BLOCKED_PROGRESS**2
DUPLICATE_COSINE = 1 - CANCELLED_PROGRESS
# Smaller eigenvalues of a cosine matrix are float32 rounding errors.
EIGENVALUE_TOLERANCE = 1e-4


def select_blocking_members(
    plan: RoundPlan, rows: RowSummary, is_outlier: BoolArray, is_blocking: BoolArray
) -> dict[str, tuple[str, ...] | None]:
    """Return, by member, the layers in which it is relaxed, or None for all layers.

    The candidates are the rows that block the whole model (`is_blocking`), the members that blocked
    a layer in the last round, and those that have opposed all others in most recent rounds.
    """
    state, member_ids = plan.state, [update.member_id for update in plan.updates]
    candidates: dict[str, tuple[str, ...] | None] = {
        member_ids[index]: None for index in np.flatnonzero(is_blocking)
    }
    counts = {key: suspect.opposed_round_count for key, suspect in sorted(state.suspects.items())}
    for member_id in sorted(counts, key=lambda key: -counts[key]):
        if counts[member_id] + 1 > EVIDENCE_ROUND_COUNT:
            candidates[member_id] = None
    candidates |= {
        key: names for key, names in sorted(state.blocked_layers.items()) if key not in candidates
    }
    is_eligible = rows.is_update & ~is_outlier & ~_detect_protected_rows(plan, rows)
    eligible_ids = {member_ids[index] for index in np.flatnonzero(is_eligible)}
    selected = [item for item in candidates.items() if item[0] in eligible_ids]
    return dict(selected[: rows.max_relaxed_count - int(is_outlier.sum())])


def collect_blocked_layers(
    solutions: Mapping[LayerReport, LayerSolution],
) -> dict[str, tuple[str, ...]]:
    """Return the next value of `AggregatorState.blocked_layers`."""
    names: dict[str, tuple[str, ...]] = {}
    for report, solution in solutions.items():
        for member_id in solution.blocking_member_ids:
            names[member_id] = names.get(member_id, ()) + report.layer_names
    return names


def _detect_protected_rows(plan: RoundPlan, rows: RowSummary) -> BoolArray:
    """Flag the members that are worse off than most, and whose objective is compatible with theirs.

    Such a member blocks only a Pareto-stationary model, where its constraint preserves its gains.
    With opposite objectives, one loss rises as far as the other falls, so their sum never falls.
    """
    latest, first = np.array([(loss.latest, loss.first) for loss in rows.losses]).T
    median, median_first = np.median(latest[rows.is_update]), np.median(first[rows.is_update])
    # A late member's first loss may already include the harm, so it is no reference.
    versions = np.array([loss.first_version for loss in rows.losses])
    start = np.where(versions <= np.median(versions[rows.is_update]), first, median_first)
    # Scaling all of a member's losses must not protect it. Such losses fall in proportion to the
    # median, and a negating member's also fall on steps that its updates oppose.
    contradicted_ids = {key for key, item in plan.state.suspects.items() if item.fall_score}
    is_scaled = latest / start <= (1 + SIGNIFICANT_CHANGE) * median / median_first
    is_scaled &= [row.member_id in contradicted_ids for row in plan.rows]
    start = np.where(is_scaled, np.minimum(start, median_first), start)
    is_compatible = latest + median < start + (1 - SIGNIFICANT_CHANGE) * median_first
    # A member that is clearly worse off than at the start has no gains to preserve.
    is_compatible &= latest < (1 + SIGNIFICANT_CHANGE) * start
    # A stationary model balances weighted updates, so no honest one negates the plain mean.
    plain = compare_with_others(rows.cosines, rows.norms * rows.is_update)
    unit = compare_with_others(rows.cosines, rows.is_update)
    is_derived = 1 + plain < CANCELLED_PROGRESS * (1 + unit) - EIGENVALUE_TOLERANCE
    return np.asarray(is_compatible & ~is_derived & (latest > (1 + SIGNIFICANT_CHANGE) * median))


def detect_blocking_rows(
    cosines: SymmetricMatrix,
    is_constraint: BoolArray,
    max_count: int,
    is_suspect: BoolArray | bool = False,
) -> tuple[BoolArray, float]:
    """Flag at most `max_count` rows that block the other constraints, alone or in collusion.

    Also return the progress with every constraint. Any row of an exactly cancelling set unblocks
    it, so one in `is_suspect` is preferred.
    """
    is_blocking, is_kept = np.zeros_like(is_constraint), is_constraint.copy()
    if not max_count or not is_constraint.any():
        return is_blocking, 1.0
    first_progress, multipliers = _measure_progress(cosines, is_kept, np.zeros(len(cosines)))
    if (progress := first_progress) >= BLOCKED_PROGRESS:
        return is_blocking, progress
    is_duplicate = cosines > DUPLICATE_COSINE
    # Each iteration solves a quadratic program, so their number grows slowly with the rows.
    iteration_count = 2 * len(cosines).bit_length()
    for iteration in range(iteration_count):
        # Copies of one update share its multiplier.
        scores = np.einsum("rc,c->r", is_duplicate, multipliers) * is_kept
        is_preferred = is_suspect & (scores > BLOCKED_PROGRESS * scores.max())
        if progress >= CANCELLED_PROGRESS or not 0 < is_preferred.sum() <= max_count:
            is_preferred = cosines @ is_kept < 0
        if not iteration and progress >= CANCELLED_PROGRESS and iteration_count <= max_count:
            # One solve shows that not even twice the rows that this loop can flag would suffice.
            is_candidate = is_duplicate[np.argsort(scores * is_preferred)[-2 * iteration_count :]]
            is_remaining = is_kept & ~is_candidate.any(axis=0)
            if _measure_progress(cosines, is_remaining, multipliers)[0] < _UNBLOCKED_PROGRESS:
                break
        if progress < CANCELLED_PROGRESS:
            # Opposite rows have equal multipliers, so prefer the one that opposes the others more.
            scores *= 1 - cosines @ is_kept / is_kept.sum()
        is_kept &= ~is_duplicate[(scores * is_preferred).argmax()]
        if not scores[is_preferred].any() or (is_constraint & ~is_kept).sum() > max_count:
            break
        progress, multipliers = _measure_progress(cosines, is_kept, multipliers)
        if progress >= _UNBLOCKED_PROGRESS:
            return is_constraint & ~is_kept, first_progress
        if first_progress < CANCELLED_PROGRESS <= progress and not is_blocking.any():
            is_blocking = is_constraint & ~is_kept
    return is_blocking, first_progress


def _measure_progress(
    cosines: SymmetricMatrix, is_kept: BoolArray, initial: FloatArray
) -> tuple[float, FloatArray]:
    """Return the share of the mean unit update that constraints leave, and their multipliers."""
    target = is_kept / max(1, is_kept.sum())
    bounds = np.where(is_kept, np.inf, 0.0)
    ridge = EIGENVALUE_TOLERANCE * CANCELLED_PROGRESS
    problem = BoxProblem(cosines, cosines @ target, bounds, ridge)
    multipliers = solve_box_qp(problem, initial).values
    # Exactly opposite updates leave no rounding margin, so the solver may verify no direction.
    is_paired = is_kept & ((cosines < EIGENVALUE_TOLERANCE - 1) & is_kept).any(axis=1)
    if len(cosines) >= MEMBERS_PER_OUTLIER and is_paired.any():
        return 0.0, multipliers * is_paired
    length = compute_length(cosines, target)
    return length and compute_length(cosines, target + multipliers) / length, multipliers
