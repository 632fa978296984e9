"""The decisions of a round that depend on the whole model: outliers, weights and alignment."""

from collections.abc import Sequence

import numpy as np

from layerfair.aggregation.geometry import compute_length, invert_norms, is_negligible
from layerfair.aggregation.packed_matrix import SymmetricMatrix
from layerfair.aggregation.policies.blocking import select_blocking_members
from layerfair.aggregation.policies.contradictions import update_suspects
from layerfair.aggregation.policies.history import (
    compute_coverage,
    compute_decay_weight,
    compute_staleness_weights,
    record_progress,
)
from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT
from layerfair.aggregation.policies.norms import (
    MAX_WEIGHTED_NORM_RATIO,
    clip_row_norms,
    compute_norm_headroom,
    compute_typical_norm,
    get_peak_norm,
    record_norms,
)
from layerfair.aggregation.policies.outliers import detect_outliers
from layerfair.aggregation.policies.priorities import (
    compute_loss_ratios,
    compute_priorities,
    limit_influences,
)
from layerfair.aggregation.policies.stand_in import weight_stand_in
from layerfair.aggregation.ranks import MEMBERS_PER_OUTLIER, compute_outlier_limit
from layerfair.aggregation.records import Assessment, FloatArray, LayerShape, RoundPlan
from layerfair.aggregation.row_summary import RowSummary, summarize_rows


def summarize_layers(layers: Sequence[LayerShape], grams: Sequence[FloatArray]) -> FloatArray:
    """Return the Gram matrix of the trainable `layers` together. Partitions' summaries add."""
    summary = np.zeros_like(grams[0])
    for layer, gram in zip(layers, grams, strict=True):
        if not layer.is_buffer:
            summary += gram
    return summary


def assess_round(plan: RoundPlan, summary: SymmetricMatrix) -> Assessment:
    """Weight the rows of `plan`, given the sum of `summarize_layers` over all partitions."""
    settings, state = plan.settings, plan.state
    if not plan.rows:
        return Assessment(update_norms=state.norms.update_norms, suspects=state.suspects)
    rows = summarize_rows(plan, summary)
    update_norms = record_norms(plan, rows.norms)
    if settings.strategy == "average":
        ones = (1.0,) * len(plan.rows)
        return Assessment(ones, ones, (0.0,) * len(ones), ones, update_norms=update_norms)
    is_outlier, is_blocking, has_blocking_suspect = detect_outliers(plan, rows)
    is_live = rows.is_update & ~is_outlier
    is_member = is_live | rows.is_absent
    decay_weights = rows.is_absent * [compute_decay_weight(settings, age) for age in rows.ages]

    loss_ratios = compute_loss_ratios(settings, rows, is_live) * is_member
    outlier_ids = tuple(plan.updates[index].member_id for index in np.flatnonzero(is_outlier))
    untrusted_ids = _select_diverging_members(plan, rows).union(outlier_ids)
    norms = clip_row_norms(plan, rows.norms, update_norms, untrusted_ids)
    peak_norm = get_peak_norm(state)
    plain_influences = np.minimum(rows.norms, MAX_WEIGHTED_NORM_RATIO * peak_norm)
    # More weight cannot help a member whose loss rises along its own updates.
    for index, row in enumerate(plan.rows):
        if (suspect := state.suspects.get(row.member_id or "")) and suspect.harmed_round_count:
            plain_influences[index] = 0
            # Without its priority, the evidence that names an outlier would accumulate slowly.
            if suspect.harmed_round_count >= RECENT_ROUND_COUNT and not suspect.rise_score:
                loss_ratios[index] = min(1.0, loss_ratios[index])
    member_priorities = compute_priorities(settings, loss_ratios, norms, plain_influences)
    coverage = compute_coverage(plan, rows, is_live, member_priorities, decay_weights)
    absent_history = record_progress(plan, rows, norms)
    priorities = member_priorities * compute_staleness_weights(plan, rows, is_live, absent_history)
    if max(len(state.losses), len(update_norms)) >= MEMBERS_PER_OUTLIER:
        # Absent members' old losses can have set the first limit, and their weights have faded.
        count = compute_outlier_limit(int(is_live.sum()))
        priorities = limit_influences(priorities, norms, plain_influences, count)
    norms[rows.is_stand_in], priorities[rows.is_stand_in], decay_weights[rows.is_stand_in] = (
        weight_stand_in(plan, rows, is_live, norms, member_priorities, priorities)
    )

    mean = norms * priorities * is_live / priorities[is_live].sum()
    # A member that joins a converged model needs steps as long as the others' once were.
    weighted_norm = float(mean @ np.minimum(plain_influences, peak_norm) / (mean.sum() or 1.0))
    mean_length = compute_length(rows.cosines, mean)
    direction_norm = float(rows.norms @ rows.is_direction)
    # Only an update that was trained on the latest version has seen the last step.
    fresh_mean = mean * (rows.ages == 0)
    fresh_length = compute_length(rows.cosines, fresh_mean)
    scale = fresh_length * direction_norm
    # Momentum that outweighs the current updates would overshoot a minimum that they have reached.
    norms[rows.is_direction] = min(direction_norm, mean_length)
    return Assessment(
        loss_ratios=tuple(np.minimum(loss_ratios, np.sqrt(settings.max_priority_ratio)).tolist()),
        priorities=tuple(priorities.tolist()),
        decay_weights=tuple(decay_weights.tolist()),
        norm_scales=tuple((norms * invert_norms(rows.norms)).tolist()),
        norm_headroom=compute_norm_headroom(plan, update_norms),
        outlier_member_ids=outlier_ids,
        relaxed_layers=select_blocking_members(plan, rows, is_outlier, is_blocking),
        max_blocking_count=rows.max_relaxed_count - len(outlier_ids),
        has_blocking_suspect=has_blocking_suspect,
        suspects=update_suspects(plan, rows, mean),
        update_norms={key: norm for key, norm in update_norms.items() if key not in outlier_ids},
        typical_norm=max(compute_typical_norm(plan, update_norms, untrusted_ids), weighted_norm),
        alignment=_measure_alignment(rows, fresh_mean),
        alignment_factor=scale and 1 / scale,
        squared_mean_length=fresh_length**2,
        coverage=coverage,
        live_count=int(is_live.sum()),
        absent_history=absent_history,
    )


def _select_diverging_members(plan: RoundPlan, rows: RowSummary) -> set[str]:
    """Return the members whose loss rose along their own updates, above the median first loss.

    Noisy losses also raise `harmed_round_count`, but they rarely stay above that level.
    """
    median_first_loss = np.median([loss.first for loss in rows.losses])
    return {
        row.member_id
        for row, loss in zip(plan.rows, rows.losses, strict=True)
        if row.member_id in plan.state.suspects
        and plan.state.suspects[row.member_id].harmed_round_count >= RECENT_ROUND_COUNT
        and loss.latest > median_first_loss
    }


def _measure_alignment(rows: RowSummary, coefficients: FloatArray) -> float | None:
    """Return the cosine of a combination of unit rows with the previous direction, if defined."""
    if not rows.norms[rows.is_direction].any() or is_negligible(rows.cosines, coefficients):
        return None
    product = float(rows.cosines[rows.is_direction][0] @ coefficients)
    return product / compute_length(rows.cosines, coefficients)
