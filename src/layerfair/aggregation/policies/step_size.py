"""Step size policy: one rule for every optimizer and learning rate, with no run length to set.

The step size follows the alignment, which is the cosine between the mean update and the previous
direction: positive after a step that was too short, and negative after an overshoot. Updates also
stay aligned while a model overfits or drifts. So the step's length has a limit, which shrinks
unless the members' losses keep falling. Measurements: journal/policy-redesign.md.
"""

import math
from dataclasses import replace

from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT, LossTrend
from layerfair.aggregation.records import Assessment, StepState
from layerfair.aggregation.settings import AggregationSettings

# Without progress the limit's share is 1 / (1 + 0.05 * rounds), which anneals the noise of
# attendance. After an exponential decay, steps would be too short to show new progress.
_LIMIT_DECAY = 0.05
# A rise of the losses counts this much more than a fall, so losses that fluctuate shrink the limit.
# Long steps cause both that and overfitting, which the reported losses do not always show.
_RISE_WEIGHT = 2.0
# The step size that rising losses leave. It slows overfitting, and still lets them fall again.
_MIN_LIMITED_SIZE = 0.25


def start_step_state(settings: AggregationSettings) -> StepState:
    size = settings.initial_step_size or 1.0
    return StepState(base_size=size, applied_size=size)


def adapt_limit(state: StepState, trend: LossTrend) -> StepState:
    """Scale the limit by the latest change of the losses, or reset it after a shift of the data."""
    if trend.has_shifted:
        return replace(state, limit_share=1.0)
    progress = min(trend.latest_progress, _RISE_WEIGHT * trend.latest_progress)
    # Mere lack of progress stops at a size of 1, which is that of plain averaging.
    decay = _LIMIT_DECAY * state.limit_share * (state.base_size > 1)
    return replace(
        state,
        limit_share=min(1.0, state.limit_share * math.exp(progress - decay)),
        progress=trend.progress,
        has_loss_fallen=trend.has_fallen,
    )


def adapt_momentum(settings: AggregationSettings, state: StepState | None) -> AggregationSettings:
    """Scale the momentum by the share of the mean update that the last direction did not predict.

    Momentum averages that noise. Updates that are already smooth, as when the members' optimizers
    keep their own momentum between rounds, would only be delayed, and the model would oscillate.
    """
    noise_share = 1 - state.mean_square_alignment if state else 0.0
    return replace(settings, momentum=settings.momentum * noise_share)


def shrink_step(state: StepState) -> StepState:
    """Respond to a discarded version as to the lowest possible alignment and progress."""
    size = min(1.0, state.base_size) / math.e
    return replace(state, base_size=size, applied_size=size, limit_share=state.limit_share / math.e)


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
        size *= math.exp(alignment)
        mean_square += (min(1.0, max(0.0, alignment)) ** 2 - mean_square) / RECENT_ROUND_COUNT
    # Going farther than the members did is safe only as far as averaging reduces their noise.
    max_ratio = min(settings.max_step_ratio, math.sqrt(assessment.live_count))
    max_size = max_ratio * assessment.typical_norm / length
    # Losses above their first values may not be the trained ones, so they prove no overfitting.
    min_size = _MIN_LIMITED_SIZE if state.has_loss_fallen else 1.0
    share = max(state.limit_share, min(1.0, min_size / max_size))
    size = min(size, share * max_size)

    def clamp_size(value: float) -> float:
        bounded = max(value, settings.min_step_size or 0.0)
        return min(bounded, settings.max_step_size or math.inf, max_size)

    return replace(
        state,
        base_size=clamp_size(size),
        # The sampling error of the mean update grows with the inverse square root of the coverage.
        applied_size=clamp_size(size * math.sqrt(assessment.coverage)),
        limit_share=share,
        mean_square_alignment=mean_square,
    )
