"""Step size policy: one rule for every optimizer and learning rate, with no run length to set.

The step size follows the alignment, which is the cosine between the mean update and the previous
direction: positive after a step that was too short, and negative after an overshoot. Updates also
stay aligned while a model overfits or drifts. So the step's length has a limit, which shrinks
unless the members' losses keep falling. Measurements: journal/policy-redesign.md.
"""

import math
from dataclasses import replace

from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT
from layerfair.aggregation.records import Assessment, StepState
from layerfair.aggregation.settings import AggregationSettings

# Pulls the logarithm of the step size toward 0. Without it the size settles where the alignment is
# 0, at the edge of stability. A fixed positive setpoint is out of reach for noisy updates.
_SIZE_DECAY = 0.015
# The relative fall of the losses per `RECENT_ROUND_COUNT` rounds that keeps the limit constant.
# Without any progress the limit halves in 28 rounds, which anneals the noise of attendance.
_REQUIRED_PROGRESS = 0.025


def start_step_state(settings: AggregationSettings) -> StepState:
    size = settings.initial_step_size or 1.0
    return StepState(base_size=size, applied_size=size)


def adapt_limit(state: StepState, progress: float) -> StepState:
    """Scale the limit by `progress`, which is `LossTrend.progress`."""
    share = state.limit_share * math.exp(progress - _REQUIRED_PROGRESS)
    average = state.progress + (progress - state.progress) / RECENT_ROUND_COUNT
    return replace(state, limit_share=min(1.0, share), progress=average)


def shrink_step(state: StepState) -> StepState:
    """Respond to a discarded version as to the lowest possible alignment and progress."""
    size = min(1.0, state.base_size) / math.e
    return StepState(size, size, state.limit_share / math.e, state.progress)


def choose_step(
    settings: AggregationSettings, state: StepState, assessment: Assessment, length: float
) -> StepState:
    """Return the step along a direction of norm `length`."""
    if settings.strategy == "average":
        return replace(state, applied_size=1.0)
    if not length:
        return state
    size = state.base_size
    if assessment.alignment is not None:
        size = size ** (1 - _SIZE_DECAY) * math.exp(assessment.alignment)
    max_size = settings.max_step_ratio * assessment.typical_norm / length
    # Slow progress never makes the step size less than 1, which is that of plain averaging.
    share = max(state.limit_share, min(1.0, 1 / max_size))
    size = min(size, share * max_size)

    def clamp_size(value: float) -> float:
        bounded = max(value, settings.min_step_size or 0.0)
        return min(bounded, settings.max_step_size or math.inf, max_size)

    # The sampling error of the mean update grows with the inverse square root of the coverage.
    applied_size = size * math.sqrt(assessment.coverage)
    return StepState(clamp_size(size), clamp_size(applied_size), share, state.progress)
