"""Buffers are not gradients: each buffer layer gets a bounded convex average of the updates."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from layerfair.aggregation.buffer_weights import compute_buffer_weights
from layerfair.aggregation.geometry import invert_norms
from layerfair.aggregation.policies.norms import MAX_UNCONFIRMED_NORM
from layerfair.aggregation.policies.outliers import INFLATED_NORM_RATIO
from layerfair.aggregation.ranks import compute_outlier_limit, get_lower_median, get_ranked_value
from layerfair.aggregation.records import (
    AggregatorState,
    Assessment,
    BoolArray,
    BufferState,
    FloatArray,
    LayerShape,
    LayerSolution,
    RoundPlan,
)

# A batch counter grows with the local step count, and a noisy update only with its square root.
_OUTLIER_NORM_RATIO = INFLATED_NORM_RATIO**2


def average_buffer(
    plan: RoundPlan,
    assessment: Assessment,
    is_live: BoolArray,
    layer: LayerShape,
    norms: FloatArray,
) -> LayerSolution:
    """Average the rows in `is_live`. Weight that clipping removes stays on their base versions."""
    if not is_live.any():
        return LayerSolution((0.0,) * len(plan.rows), None)
    buffer = plan.state.buffers.get(layer.name, BufferState())
    weights, _ = compute_buffer_weights(plan, assessment, is_live)
    outlier_ids: tuple[str, ...] = ()
    if plan.settings.strategy != "average":
        known_count = _count_known_members(plan, assessment)
        reference, buffer = _record_norms(plan, buffer, is_live, norms, known_count)
        limit = plan.settings.max_norm_ratio * reference
        weights *= np.minimum(norms, limit) * invert_norms(norms)
        max_plausible_norm = _OUTLIER_NORM_RATIO * max(reference, assessment.typical_norm)
        outlier_indices = np.flatnonzero(is_live & (norms > max_plausible_norm))
        if len(outlier_indices) <= compute_outlier_limit(known_count):
            weights[outlier_indices] = 0
            outlier_ids = tuple(plan.updates[index].member_id for index in outlier_indices)
    return LayerSolution(
        tuple(weights.tolist()), None, buffers={layer.name: buffer}, outlier_member_ids=outlier_ids
    )


def advance_buffers(state: AggregatorState, solutions: Sequence[LayerSolution]) -> AggregatorState:
    changed = {name: item for solution in solutions for name, item in solution.buffers.items()}
    return replace(state, buffers=state.buffers | changed)


def collect_buffer_outliers(
    plan: RoundPlan, assessment: Assessment, solutions: Sequence[LayerSolution]
) -> set[str]:
    """Return the members with extreme values in any buffer, or none if they exceed the limit."""
    member_ids = {member_id for solution in solutions for member_id in solution.outlier_member_ids}
    outlier_limit = compute_outlier_limit(_count_known_members(plan, assessment))
    return member_ids if len(member_ids) <= outlier_limit else set()


def _record_norms(
    plan: RoundPlan, buffer: BufferState, is_live: BoolArray, norms: FloatArray, known_count: int
) -> tuple[float, BufferState]:
    """Return the norm that bounds this round's updates, and `buffer` with their `norms`."""
    outlier_limit = compute_outlier_limit(known_count)
    reference = _compute_reference_norm(norms[is_live], outlier_limit)
    rows = list(zip(plan.rows, is_live, norms.tolist(), strict=True))
    live = {str(row.member_id): norm for row, is_included, norm in rows if is_included}
    # State of format 1 has stored updates but no norms.
    stored = [(str(row.member_id), norm) for row, _, norm in rows if row.kind == "stored" and norm]
    earlier = [item for item in buffer.member_norms or stored if item[0] not in live]
    # Dishonest members could be half of a round of this size, but not of the members kept.
    max_sparse_count = min(2 * outlier_limit, known_count // 2)
    latest = dict([*live.items(), *earlier][: 2 * outlier_limit + max_sparse_count + 1])
    if len(live) > max_sparse_count:
        latest = dict.fromkeys(latest, reference)
    reference = min(reference, get_lower_median(np.array(list(latest.values()))))
    # The only member confirms a change by repeating it, with a plausible update of the weights.
    is_confirmed = len(latest) > 1 or (buffer.member_norms and plan.state.norms.update_norms)
    # A variance has the square of the unit of other values.
    if not is_confirmed and reference > MAX_UNCONFIRMED_NORM**2:
        reference = 0.0
    return reference, replace(buffer, member_norms=tuple(latest.items()))


def _count_known_members(plan: RoundPlan, assessment: Assessment) -> int:
    return max(len(assessment.update_norms), len(plan.state.losses))


def _compute_reference_norm(norms: FloatArray, outlier_limit: int) -> float:
    """Return the median nonzero norm, or 0 if only a few members changed the buffer."""
    skipped_count = min(outlier_limit, len(norms) // 2)
    return min(get_lower_median(norms[norms > 0]), get_ranked_value(norms, skipped_count))
