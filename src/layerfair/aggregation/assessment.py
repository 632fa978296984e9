"""The decisions of a round that depend on the whole model: outliers, drift and priorities."""

from collections.abc import Sequence

import numpy as np

from layerfair.aggregation.geometry import clip_norms, compute_cosines, compute_norms, invert_norms
from layerfair.aggregation.history import compute_fade, estimate_drift
from layerfair.aggregation.outliers import detect_outliers
from layerfair.aggregation.priorities import compute_loss_ratios, compute_priorities
from layerfair.aggregation.records import Assessment, FloatArray, LayerShape, RoundPlan


def summarize_layers(layers: Sequence[LayerShape], grams: Sequence[FloatArray]) -> FloatArray:
    """Return the Gram matrix of the trainable `layers` together. Partitions' summaries add."""
    summary = np.zeros_like(grams[0])
    for layer, gram in zip(layers, grams, strict=True):
        if not layer.is_buffer:
            summary += gram
    return summary


def assess_round(plan: RoundPlan, summary: FloatArray) -> Assessment:
    """Weight the rows of `plan`, given the sum of `summarize_layers` over all partitions."""
    settings, state = plan.settings, plan.state
    if not plan.rows:
        return Assessment(typical_agreement=state.typical_agreement)
    row_count, live_count = len(plan.rows), len(plan.updates)
    norms = compute_norms(summary, size=1)
    cosines = compute_cosines(summary, norms)
    losses = np.array(
        [
            1.0 if row.member_id is None else state.losses[row.member_id].smoothed
            for row in plan.rows
        ]
    )
    is_outlier = detect_outliers(
        cosines[:live_count, :live_count],
        norms[:live_count],
        losses[:live_count],
        len(state.losses),
    )
    is_live = np.zeros(row_count, dtype=bool)
    is_live[:live_count] = ~is_outlier

    live_indices = {update.member_id: index for index, update in enumerate(plan.updates)}
    fades = np.zeros(row_count)
    agreements = []
    for index, row in enumerate(plan.rows[live_count:], live_count):
        if row.member_id is None:
            continue
        live_index = live_indices.get(row.member_id)
        if live_index is None:
            fades[index] = compute_fade(settings, state.history[row.member_id], state.version)
        elif is_live[live_index] and norms[live_index] and norms[index]:
            agreements.append(cosines[live_index, index])
    retention, typical_agreement = estimate_drift(state, np.array(agreements))
    fades *= retention

    staleness = np.array([state.version - update.base_version for update in plan.updates])
    # Relative to the freshest update, which has weight 1. The floor keeps a late update live.
    half_lives = (staleness - staleness.min()) / settings.staleness_half_life
    age_weights = fades.copy()
    age_weights[:live_count] = np.maximum(0.5**half_lives, 1e-6) * ~is_outlier
    loss_ratios = compute_loss_ratios(losses, is_live) * (age_weights > 0)
    priorities = compute_priorities(settings, loss_ratios, is_live) * age_weights
    norm_scales = clip_norms(norms, is_live, settings.max_norm_ratio) * invert_norms(norms)
    return Assessment(
        loss_ratios=tuple(loss_ratios.tolist()),
        priorities=tuple(priorities.tolist()),
        fades=tuple(fades.tolist()),
        norm_scales=tuple(norm_scales.tolist()),
        outlier_member_ids=tuple(plan.updates[i].member_id for i in np.flatnonzero(is_outlier)),
        history_retention=retention,
        typical_agreement=typical_agreement,
    )
