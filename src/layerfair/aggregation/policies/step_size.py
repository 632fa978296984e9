"""Step size policy: one rule for every local learning rate, with no run length to configure.

The signal is the alignment: the mean cosine between this round's updates and the previous
direction. It is positive after a step that was too short and negative after an overshoot.
Measurements: journal/step-size.md.
"""

import math
from dataclasses import replace

import numpy as np

from layerfair.aggregation.ranks import get_ranked_value
from layerfair.aggregation.records import BoolArray, FloatArray, StepState
from layerfair.aggregation.rows import RowSummary
from layerfair.aggregation.settings import AggregationSettings

_SMOOTHING = 0.9
# The gain starts high to find the task's scale within about 20 rounds, then settles.
_INITIAL_GAIN = 0.3
_FINAL_GAIN = 0.06
_GAIN_ROUND_COUNT = 10
# A zero setpoint would be a line search. Early overshoot along the sharpest directions is harmless
# and learns the others faster. Later, long steps fit the live members and forget the absent ones.
_INITIAL_SETPOINT = -0.4
_FINAL_SETPOINT = 0.75
_SETPOINT_ROUND_COUNT = 50
_RESTART_ROUND_COUNT = 30
# Noisy updates may never reach the final setpoint, so it applies only above a floor that starts at
# this fraction of the peak step size and decays with the square root of the round count.
_ANNEALING_FLOOR = 0.25
# An alignment near +-1 is conclusive by itself. Only growth beyond a step size of 1 is risky.
_CONCLUSIVE_GAIN = 1.0
_CONCLUSIVE_GROWTH_GAIN = 0.3
_WINDUP_EXPONENT = 1.5
# An alignment below this is a rounding error.
_MIN_ALIGNMENT = 1e-6
_EXTREME_COSINE_RATIO = 3.0
# With fewer updates, one extreme can be the member that the step was for, so it is only clipped.
_MIN_TRIMMED_COUNT = 20
_MAX_NORM_GROWTH = 2.0
_COVERAGE_EXPONENT = 1.5
_MIN_COVERAGE = 0.1
# A member is overdue after this multiple of the mean interval between a member's updates.
_OVERDUE_INTERVAL_COUNT = 3.0
_REGRESSION_FACTOR = 0.5
# The majority's losses alone may rise while a minority catches up, so nearly all must rise.
_OVERFITTING_QUANTILE = 0.2
# Relative to a member's lowest smoothed loss.
_OVERFITTING_LOSS_RATIO = 1.1
_OVERFITTING_SMOOTHING = 0.8
_OVERFITTING_THRESHOLD = 0.45
_OVERFITTING_FACTOR = 0.5


def start_step_state(settings: AggregationSettings) -> StepState:
    size = _clamp_size(settings, settings.initial_step_size)
    return StepState(base_size=size, peak_size=size, applied_size=size)


def shrink_step_size(settings: AggregationSettings, state: StepState) -> StepState:
    """Respond to a version that the regression guard discarded."""
    return replace(
        state,
        base_size=_clamp_size(settings, state.base_size * _REGRESSION_FACTOR),
        applied_size=_clamp_size(settings, state.applied_size * _REGRESSION_FACTOR),
    )


def restart_annealing(state: StepState) -> StepState:
    """Respond to a shift of the data. Before annealing, a jump of losses may be an overshoot."""
    if state.signal_count < 2 * _SETPOINT_ROUND_COUNT:
        return state
    return replace(state, signal_count=_RESTART_ROUND_COUNT)


def measure_alignment(rows: RowSummary, is_live: BoolArray, priorities: FloatArray) -> float:
    """Return the priority-weighted alignment, without a few extremes that could steer it."""
    # Only an update that was trained on the latest version has seen the last step.
    is_fresh = is_live & (rows.ages == 0) & (rows.norms > 0)
    if not is_fresh.any():
        return 0.0
    cosines = (rows.cosines @ rows.is_direction)[is_fresh]
    skipped_count = min(rows.outlier_limit, (len(cosines) - 1) // 3)
    limit = _EXTREME_COSINE_RATIO * get_ranked_value(np.abs(cosines), skipped_count)
    if len(cosines) >= _MIN_TRIMMED_COUNT:
        cosines *= np.abs(cosines) <= limit
    return float(np.average(np.clip(cosines, -limit, limit), weights=priorities[is_fresh]))


def adapt_base_size(
    settings: AggregationSettings, state: StepState, alignment: float, momentum_scale: float
) -> StepState:
    """Update the base size. `momentum_scale` is the factor that clipped the previous direction."""
    if abs(alignment) < _MIN_ALIGNMENT:
        return state
    count = state.signal_count + 1
    mean_square = _update_average(state.mean_square_alignment, alignment**2)
    # Dividing by its own magnitude makes the signal independent of the model's dimension.
    signal = alignment / math.sqrt(mean_square)
    decay = 1 / (1 + count / _GAIN_ROUND_COUNT)
    maturity = count**2 / (count**2 + _SETPOINT_ROUND_COUNT**2)
    floor = _ANNEALING_FLOOR * state.peak_size * math.sqrt(decay)
    headroom = min(1.0, max(0.0, math.log(state.base_size / floor)))
    setpoint = _INITIAL_SETPOINT * (1 - maturity) + _FINAL_SETPOINT * maturity * headroom
    change = (_INITIAL_GAIN * decay + _FINAL_GAIN) * (signal - setpoint)
    if change > 0:
        # A step that was shortened on purpose is no evidence for a larger base size.
        change *= min(1.0, state.applied_size / state.base_size) ** (_WINDUP_EXPONENT * maturity)
    is_risky = alignment > 0 and state.base_size >= 1
    change += (
        alignment * abs(alignment) * (_CONCLUSIVE_GROWTH_GAIN if is_risky else _CONCLUSIVE_GAIN)
    )
    if change > 0:
        # Updates much shorter than the last direction show that its step was nearly long enough.
        change *= momentum_scale
    size = _clamp_size(settings, state.base_size * math.exp(change))
    if state.overfitting > _OVERFITTING_THRESHOLD:
        size = min(size, max(1.0, state.base_size))
    return replace(
        state,
        base_size=size,
        peak_size=max(state.peak_size, size),
        mean_square_alignment=mean_square,
        signal_count=count,
    )


def limit_overfitting(
    settings: AggregationSettings, state: StepState, rows: RowSummary, is_live: BoolArray
) -> StepState:
    """Reduce the base size toward 1 while nearly all members' validation losses keep rising.

    Updates stay aligned while the model overfits the members' training rows.
    """
    latest, smoothed, lowest = np.array(
        [(loss.latest, loss.smoothed, loss.lowest) for loss in rows.losses]
    )[is_live].T
    growth, excess = np.quantile(
        [latest / smoothed, latest / lowest], _OVERFITTING_QUANTILE, axis=1
    )
    is_rising = bool(growth > 1 and excess > _OVERFITTING_LOSS_RATIO)
    overfitting = is_rising + _OVERFITTING_SMOOTHING * (state.overfitting - is_rising)
    size = state.base_size
    if overfitting > _OVERFITTING_THRESHOLD and size > 1:
        size = _clamp_size(settings, max(1.0, _OVERFITTING_FACTOR * size))
    return replace(state, base_size=size, overfitting=overfitting)


def limit_step_size(
    settings: AggregationSettings,
    state: StepState,
    priorities: FloatArray,
    ages: FloatArray,
    target_norm: float,
) -> StepState:
    """Set the applied size: shorter while members are overdue, or when the target's norm jumps.

    `priorities` and `ages` have one entry per member with a live or stored update; a live one has
    age 0. Constraints from history are first-order, and only a short step limits what an absent
    group loses to second-order terms.
    """
    attendance = _update_average(state.typical_attendance, float(np.mean(ages == 0)))
    presence = 1 / (1 + (ages * attendance / _OVERDUE_INTERVAL_COUNT) ** 4)
    size = state.base_size * max(
        _MIN_COVERAGE, float(np.average(presence, weights=priorities)) ** _COVERAGE_EXPONENT
    )
    max_norm = _MAX_NORM_GROWTH * state.typical_norm
    if 0 < max_norm < target_norm:
        # A step size of 1 goes no farther than the members' own training did.
        factor = max(min(1.0, 1 / size), max_norm / target_norm)
        size, target_norm = factor * size, factor * target_norm
    return replace(
        state,
        applied_size=_clamp_size(settings, size),
        typical_attendance=attendance,
        typical_norm=_update_average(state.typical_norm, target_norm),
    )


def _update_average(average: float, value: float) -> float:
    """An `average` of zero has no earlier value."""
    return _SMOOTHING * average + (1 - _SMOOTHING) * value if average else value


def _clamp_size(settings: AggregationSettings, size: float) -> float:
    return float(min(max(size, settings.min_step_size), settings.max_step_size))
