"""Outlier policy: the few live updates whose constraints may be relaxed.

Opposing the majority is never sufficient, because an honest minority does that too. An outlier
also contradicts itself over several rounds, has an implausible norm, or cancels the other
updates exactly. Measurements: journal/outliers.md.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from layerfair.aggregation.geometry import compute_length, invert_norms
from layerfair.aggregation.ranks import MEMBERS_PER_OUTLIER, get_ranked_value
from layerfair.aggregation.records import BoolArray, FloatArray, LayerSolution, RoundPlan, Suspect
from layerfair.aggregation.row_summary import INFLATED_LOSS_RATIO, RowSummary
from layerfair.aggregation.solvers.box_qp import BoxProblem, solve_box_qp

# Below this cosine with the others' mean, an update opposes them. Noisy negations miss -0.5.
_OPPOSED_COSINE = -0.3
# A smaller change of a cosine, or relative change of a loss, is rounding or a converged model.
_MIN_CHANGE = 0.005
# Contradictory less other rounds that make an outlier: twice the most that honest members reached.
_OUTLIER_SCORE = 10
# Honest members' local step counts, and so their norms, differ up to 100-fold.
INFLATED_NORM_RATIO = 100.0
# Training is blocked when the constraints leave less than this fraction of the mean update.
_BLOCKED_PROGRESS = 0.02
# Above this cosine, two updates are copies. Stochastic training does not reach it.
_DUPLICATE_COSINE = 0.99
# Smaller eigenvalues of a cosine matrix are float32 rounding errors.
_MIN_EIGENVALUE = 1e-4


def update_suspects(plan: RoundPlan, rows: RowSummary) -> dict[str, Suspect]:
    """Return the members that oppose the others or have a positive score after this round."""
    version, suspects = plan.state.version, dict(plan.state.suspects)
    similarities = _compare_with_others(rows.cosines, rows.is_update)
    alignments = rows.cosines @ rows.is_direction
    has_step = rows.norms[rows.is_direction].any()
    for index, update in enumerate(plan.updates):
        previous = suspects.pop(update.member_id, Suspect())
        loss = update.loss if update.sample_count else None
        is_named = previous.score >= _OUTLIER_SCORE
        # Near convergence, noise leaves a negated update only slightly opposed.
        is_opposed = similarities[index] < (0 if is_named else _OPPOSED_COSINE)
        # A late update was not computed at either end of a single step.
        is_observed = is_opposed and update.base_version == version
        score = previous.score - (not is_opposed)
        if is_observed and previous.version == version - 1 and has_step:
            score += _score_step(previous, float(alignments[index]), loss)
        if is_observed or score > 0:
            losses = [value for value in (previous.lowest_loss, loss) if value is not None]
            suspects[update.member_id] = Suspect(
                score=min(max(score, 0), 2 * _OUTLIER_SCORE),
                # An outlier keeps the value that it had when it was named.
                lowest_loss=min(losses[:1] if is_named else losses, default=None),
                version=version if is_observed else None,
                norm=float(rows.norms[index]),
            )
    return suspects


def _score_step(suspect: Suspect, alignment: float, loss: float | None) -> int:
    """Return the change of score, given the member's alignment and loss after the last step.

    An honest update points downhill. So it favours a step less after that step than before, and
    the loss does not reach a new minimum along a step that the updates at its two ends oppose.
    """
    lowest = suspect.lowest_loss
    loss_change = (loss - lowest) / abs(lowest) if loss is not None and lowest else 0.0
    opposes_step = suspect.alignment + alignment < 0
    is_concave = alignment > suspect.alignment + _MIN_CHANGE
    if opposes_step and loss_change < -_MIN_CHANGE:
        return 1
    if suspect.score >= _OUTLIER_SCORE:
        # A member that is worse off than when it was named needs its constraint back.
        return -1 if loss_change > _MIN_CHANGE else 0
    return 1 if is_concave else -1


def record_alignments(
    suspects: Mapping[str, Suspect], solutions: Sequence[LayerSolution]
) -> dict[str, Suspect]:
    """Return `suspects` with the cosine between each one's update and the round's direction."""
    distinct = {solution.report: solution for solution in solutions if solution.report}.values()
    length = math.hypot(*(solution.length for solution in distinct))
    recorded = {}
    for member_id, suspect in suspects.items():
        product = math.fsum(item.suspect_products.get(member_id, 0.0) for item in distinct)
        scale = suspect.norm * length
        recorded[member_id] = replace(suspect, alignment=product / scale if scale else 0.0)
    return recorded


def detect_outliers(
    plan: RoundPlan, rows: RowSummary, suspects: Mapping[str, Suspect]
) -> tuple[BoolArray, bool]:
    """Return a flag per row, and the next value of `AggregatorState.has_blocking_suspect`.

    Candidates that number more than max(1, 5% of the known members), absent ones included, or at
    least a third of the live members, are a minority to protect and none is flagged.
    """
    live_count = len(plan.updates)
    if not rows.norms[:live_count].any():
        return np.zeros_like(rows.is_update), False
    max_count = min(rows.outlier_limit, (live_count - 1) // 3)
    contradicting_ids = {key for key, item in suspects.items() if item.score >= _OUTLIER_SCORE}
    is_candidate = _detect_inflated_opponents(rows, plan.state.peak_norm)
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
        is_negated = _compare_with_others(rows.cosines, is_kept) < -_DUPLICATE_COSINE
        return bool(rows.is_update.sum() >= MEMBERS_PER_OUTLIER or is_negated[is_blocking].all())
    # Deterministic updates also cancel at a Pareto-stationary model. Stochastic ones do not, if
    # their noise has more dimensions than one round's updates span.
    pairs = [pair for pair in rows.probe_pairs if is_kept[pair[0]] and rows.norms[pair[1]]]
    if not pairs or np.median([rows.cosines[pair] for pair in pairs]) > _DUPLICATE_COSINE:
        return False
    indices = [*np.flatnonzero(is_kept), *(stored for _, stored in pairs)][:MEMBERS_PER_OUTLIER]
    return _is_independent(rows.cosines[np.ix_(indices, indices)])


def _compare_with_others(cosines: FloatArray, is_reference: BoolArray) -> FloatArray:
    """Return each row's cosine with the sum of the other unit rows in `is_reference`."""
    own_products = is_reference * cosines.diagonal()
    products = cosines @ is_reference
    squared_lengths = products @ is_reference - 2 * is_reference * products + own_products
    inverse_lengths = invert_norms(np.sqrt(squared_lengths * (squared_lengths > _MIN_EIGENVALUE)))
    return np.asarray((products - own_products) * inverse_lengths)


def _detect_inflated_opponents(rows: RowSummary, peak_norm: float) -> BoolArray:
    """Flag the members with an implausible norm that oppose the others or the last step.

    No loss is implausible: a model that was trained without a member's data can be arbitrarily
    wrong on it. That member's update is then about as long as the others' were at `peak_norm`.
    """
    is_member = rows.is_update | rows.is_absent
    typical_norm = get_ranked_value(rows.norms[is_member & (rows.norms > 0)], rows.outlier_limit)
    is_inflated = rows.norms > INFLATED_NORM_RATIO * max(typical_norm, peak_norm)
    # More local steps explain a long update, but not one that is an exact multiple of the mean.
    is_long = rows.norms > INFLATED_LOSS_RATIO * typical_norm
    mean = rows.norms * (rows.is_update & ~is_long)
    opposite_product = (_MIN_EIGENVALUE - 1) * compute_length(rows.cosines, mean)
    is_inflated |= is_long & (rows.cosines @ mean < opposite_product)

    is_opposed = _compare_with_others(rows.cosines, rows.is_update & ~is_inflated) < _OPPOSED_COSINE
    alignments = rows.cosines @ rows.is_direction
    # After an overshoot, most updates oppose the last step.
    if np.median(alignments[rows.is_update]) > _OPPOSED_COSINE:
        is_opposed |= alignments < _OPPOSED_COSINE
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
