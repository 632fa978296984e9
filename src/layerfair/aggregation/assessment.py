"""The decisions of a round that depend on the whole model: outliers, drift, priorities, step."""

from collections.abc import Sequence

import numpy as np

from layerfair.aggregation.geometry import compute_length, invert_norms
from layerfair.aggregation.policies import history, step_size
from layerfair.aggregation.policies.norms import get_median_norm, record_norms
from layerfair.aggregation.policies.outliers import detect_outliers, update_suspects
from layerfair.aggregation.policies.priorities import compute_loss_ratios, compute_priorities
from layerfair.aggregation.records import Assessment, FloatArray, LayerShape, RoundPlan
from layerfair.aggregation.rows import summarize_rows

# A stored update predicts its member's gradient less well than a live one does.
_HISTORY_PRIORITY = 0.5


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
        return Assessment(
            typical_agreement=state.typical_agreement,
            update_norms=state.update_norms,
            suspects=state.suspects,
        )
    rows = summarize_rows(plan, summary)
    update_norms = record_norms(plan, rows.norms)
    median_norm = get_median_norm(update_norms)
    if settings.strategy == "average":
        ones = (1.0,) * len(plan.rows)
        return Assessment(ones, ones, (0.0,) * len(ones), ones, update_norms=update_norms)
    suspects = update_suspects(plan, rows)
    is_outlier, has_suspected_veto = detect_outliers(plan, rows, suspects)
    is_live = rows.is_update & ~is_outlier
    retention, typical_agreement = history.estimate_drift(state, rows.get_agreements(is_live))
    fades = np.zeros(len(plan.rows))
    for index in np.flatnonzero(rows.is_absent):
        stored = state.history[str(plan.rows[index].member_id)]
        fades[index] = retention * history.compute_fade(settings, stored, state.version)

    # Relative to the freshest update, which has weight 1. The floor keeps a late update live.
    half_lives = np.maximum(rows.ages - rows.ages[is_live].min(), 0) / settings.staleness_half_life
    age_weights = np.where(is_live, np.maximum(0.5**half_lives, 1e-6), fades)
    norms = np.minimum(rows.norms, settings.max_norm_ratio * median_norm)
    loss_ratios = compute_loss_ratios(rows, is_live) * (age_weights > 0)
    priorities = age_weights * compute_priorities(settings, loss_ratios, norms, is_live)
    mean = norms * priorities * is_live / priorities[is_live].sum()
    # Momentum that outweighs the current updates would overshoot a minimum that they have reached.
    norms[rows.is_direction] = np.minimum(
        norms[rows.is_direction], compute_length(rows.cosines, mean)
    )
    norm_scales = norms * invert_norms(rows.norms)

    step = step_size.adapt_base_size(
        settings,
        state.step or step_size.start_step_state(settings),
        step_size.measure_alignment(rows, is_live, priorities),
        float(norm_scales @ rows.is_direction),
    )
    step = step_size.limit_overfitting(settings, step, rows, is_live)
    momentum = settings.momentum * (settings.strategy == "projected" and rows.is_direction.any())
    target = momentum * norms * rows.is_direction + (1 - momentum) * mean
    is_member = is_live | rows.is_absent
    step = step_size.limit_step_size(
        settings,
        step,
        priorities[is_member],
        (rows.ages * rows.is_absent)[is_member],
        compute_length(rows.cosines, target),
    )
    return Assessment(
        loss_ratios=tuple(loss_ratios.tolist()),
        priorities=tuple(np.where(is_live, priorities, _HISTORY_PRIORITY * priorities).tolist()),
        fades=tuple(fades.tolist()),
        norm_scales=tuple(norm_scales.tolist()),
        outlier_member_ids=tuple(plan.updates[i].member_id for i in np.flatnonzero(is_outlier)),
        history_retention=retention,
        typical_agreement=typical_agreement,
        has_suspected_veto=has_suspected_veto,
        suspects=suspects,
        update_norms=update_norms,
        typical_norm=median_norm,
        step=step,
    )
