"""Step size policy: one rule for every optimizer and learning rate, with no run length to set.

The step size follows the alignment, which is the cosine between the mean update and the previous
direction: positive after a step that was too short, and negative after an overshoot. Losses have no
part in it, so noisy losses never stop training. Releases handle overfitting.
Measurements: journal/gradient-policy.md and journal/absent-members.md.
"""

import math
from dataclasses import replace

from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT, SIGNIFICANT_CHANGE
from layerfair.aggregation.policies.norms import MAX_WEIGHTED_NORM_RATIO
from layerfair.aggregation.records import Assessment, StepState
from layerfair.aggregation.settings import AggregationSettings

# Opposed groups that attend alternate rounds make the alignment negative at any size.
_MIN_ADAPTED_SIZE = 0.01


def start_step_state(settings: AggregationSettings) -> StepState:
    size = settings.initial_step_size or 1.0
    return StepState(base_size=size, applied_size=size)


def adapt_momentum(settings: AggregationSettings, state: StepState | None) -> AggregationSettings:
    """Scale the momentum by the share of the mean update that the last direction did not predict.

    Momentum averages that noise. Updates that are already smooth, as when the members' optimizers
    keep their own momentum between rounds, would only be delayed, and the model would oscillate.
    """
    noise_share = 1 - state.mean_square_alignment if state else 0.0
    return replace(settings, momentum=settings.momentum * math.sqrt(noise_share))


def shrink_step(state: StepState) -> StepState:
    """Respond to a discarded version as to the lowest possible alignment."""
    size = min(1.0, state.base_size) / math.e
    return replace(state, base_size=size, applied_size=size)


def choose_step(
    settings: AggregationSettings, state: StepState, assessment: Assessment, length: float
) -> StepState:
    """Return the step along a direction of norm `length`."""
    if settings.strategy == "average":
        return replace(state, applied_size=1.0)
    if not length:
        return state
    size, mean_square = state.base_size, state.mean_square_alignment
    if (alignment := assessment.alignment) is not None:
        # The alignment omits overdue members, so by itself it would undo the reduction below.
        target_alignment = SIGNIFICANT_CHANGE * (1 - assessment.coverage) if size > 1 else 0.0
        size = max(min(size, _MIN_ADAPTED_SIZE), size * math.exp(alignment - target_alignment))
        mean_square += (min(1.0, max(0.0, alignment)) ** 2 - mean_square) / RECENT_ROUND_COUNT
    # Going farther than the members did is safe only as far as averaging reduces their noise.
    max_ratio = min(settings.max_step_ratio, math.sqrt(assessment.live_count))
    max_size = max_ratio * assessment.typical_norm / length
    size = min(size, max_size)
    # The model forgets overdue members in proportion to the distance that it moves without them.
    reduced_size = max(size * assessment.coverage, min(size, 1.0))
    recent = state.recent_length or length
    if length > MAX_WEIGHTED_NORM_RATIO * recent:
        # The data has changed, so the earlier directions would only delay the response.
        recent, mean_square = length, 1.0

    def clamp_size(value: float) -> float:
        bounded = max(value, settings.min_step_size or 0.0)
        return min(bounded, settings.max_step_size or math.inf)

    return replace(
        state,
        base_size=clamp_size(size),
        applied_size=min(max_size, clamp_size(reduced_size)),
        mean_square_alignment=mean_square,
        recent_length=math.sqrt(recent**2 + (length**2 - recent**2) / RECENT_ROUND_COUNT),
    )
