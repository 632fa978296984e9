"""Layer scale policy: longer steps in the layers that averaging moves slowest.

Members change different rows of an embedding, so the mean moves each row by a fraction of what its
member asked for. One step size cannot offset that, because the other layers would overshoot.
A positive factor per layer changes no cosine and no history share.
Measurements: journal/layer-scales.md.
"""

import math
from collections.abc import Mapping

from layerfair.aggregation.records import LayerReport, LayerSolution, RoundPlan


def compute_layer_scales(
    plan: RoundPlan, solutions: Mapping[LayerReport, LayerSolution]
) -> dict[LayerReport, float]:
    """Return a factor on each layer's step. Together they keep the length of the whole step.

    A layer whose updates are smaller per coordinate than the model's is raised toward that level,
    by at most `max_norm_ratio` and its `cancellation`. So equal updates keep their proportions.
    """
    moving = {report: solution for report, solution in solutions.items() if solution.length}
    scales = dict.fromkeys(solutions, 1.0)
    if not moving or not plan.state.history.has_direction:
        return scales
    model_norm = math.hypot(*(solution.update_norm for solution in moving.values()))
    model_size = sum(solution.size for solution in moving.values())
    for report, solution in moving.items():
        if solution.update_norm:
            ratio = model_norm * math.sqrt(solution.size / model_size) / solution.update_norm
            scales[report] = max(
                1.0, min(ratio, solution.cancellation, plan.settings.max_norm_ratio)
            )
    length = math.hypot(*(solution.length for solution in moving.values()))
    scaled_length = math.hypot(*(scales[report] * moving[report].length for report in moving))
    return {report: scale * length / scaled_length for report, scale in scales.items()}
