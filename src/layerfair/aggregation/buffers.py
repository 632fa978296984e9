"""Buffers are not gradients: each buffer layer gets a bounded convex average of the updates."""

from collections.abc import Sequence

import numpy as np

from layerfair.aggregation.geometry import invert_norms
from layerfair.aggregation.policies.norms import MAX_UNCONFIRMED_NORM
from layerfair.aggregation.policies.outliers import INFLATED_NORM_RATIO
from layerfair.aggregation.ranks import compute_outlier_limit, get_lower_median, get_ranked_value
from layerfair.aggregation.records import (
    Assessment,
    BoolArray,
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
    """Average the freshest live updates. The weight that clipping removes stays on the base."""
    if not plan.rows:
        return LayerSolution((), None)
    base_versions = np.full(len(plan.rows), -1)
    base_versions[: len(plan.updates)] = [update.base_version for update in plan.updates]
    is_included = is_live & (base_versions == base_versions[is_live].max())
    weights = is_included / is_included.sum()
    if plan.settings.strategy == "average":
        return LayerSolution(tuple(weights.tolist()), None)

    known_count = _count_known_members(plan, assessment)
    outlier_limit = compute_outlier_limit(known_count)
    reference = _compute_reference_norm(norms[is_live], outlier_limit)
    # A variance has the square of the unit of other values.
    if is_live.sum() == 1 and reference > MAX_UNCONFIRMED_NORM**2:
        reference = 0.0
    buffer_norms = {layer.name: reference}
    if is_live.sum() <= min(2 * outlier_limit, known_count // 2):
        # Dishonest members could be half of this round, so earlier rounds bound it.
        is_stored = np.array([row.kind == "stored" for row in plan.rows])
        default = _compute_reference_norm(norms[is_live | is_stored], outlier_limit)
        buffer_norms = {layer.name: plan.state.buffer_norms.get(layer.name, default)}
        reference = min(reference, buffer_norms[layer.name])
    weights *= np.minimum(norms, plan.settings.max_norm_ratio * reference) * invert_norms(norms)
    max_plausible_norm = _OUTLIER_NORM_RATIO * max(reference, assessment.typical_norm)
    outlier_indices = np.flatnonzero(is_live & (norms > max_plausible_norm))
    if len(outlier_indices) > outlier_limit:
        outlier_indices = outlier_indices[:0]
    weights[outlier_indices] = 0
    return LayerSolution(
        tuple(weights.tolist()),
        None,
        buffer_norms=buffer_norms,
        outlier_member_ids=tuple(plan.updates[index].member_id for index in outlier_indices),
    )


def collect_buffer_outliers(
    plan: RoundPlan, assessment: Assessment, solutions: Sequence[LayerSolution]
) -> set[str]:
    """Return the members with extreme values in any buffer, or none if they exceed the limit."""
    member_ids = {member_id for solution in solutions for member_id in solution.outlier_member_ids}
    outlier_limit = compute_outlier_limit(_count_known_members(plan, assessment))
    return member_ids if len(member_ids) <= outlier_limit else set()


def _count_known_members(plan: RoundPlan, assessment: Assessment) -> int:
    return max(len(assessment.update_norms), len(plan.state.losses))


def _compute_reference_norm(norms: FloatArray, outlier_limit: int) -> float:
    """Return the median nonzero norm, or 0 if only a few members changed the buffer."""
    skipped_count = min(outlier_limit, len(norms) // 2)
    return min(get_lower_median(norms[norms > 0]), get_ranked_value(norms, skipped_count))
