"""Step size policy: grow while the members' losses fall, shrink when they rise."""

from collections.abc import Mapping

import numpy as np

from layerfair.aggregation.records import AggregatorState
from layerfair.aggregation.settings import AggregationSettings

_GROWTH_FACTOR = 1.05
_SHRINK_FACTOR = 0.85
_REGRESSION_FACTOR = 0.5
# A smaller change of the log loss is treated as no change.
_MIN_LOG_CHANGE = 1e-6


def adapt_step_size(
    settings: AggregationSettings,
    state: AggregatorState,
    latest_losses: Mapping[str, float],
    has_regressed: bool,
) -> float:
    """Return this round's step size, given the losses reported for `state.version`."""
    if state.step_size is None:
        step_size = settings.initial_step_size
    elif has_regressed:
        step_size = state.step_size * _REGRESSION_FACTOR
    else:
        step_size = state.step_size * _compute_factor(state, latest_losses)
    return float(min(max(step_size, settings.min_step_size), settings.max_step_size))


def _compute_factor(state: AggregatorState, latest_losses: Mapping[str, float]) -> float:
    pairs = [
        (loss / previous.latest, state.version - previous.version)
        for member_id, loss in latest_losses.items()
        if (previous := state.losses.get(member_id)) and previous.version < state.version
    ]
    if not pairs:
        return 1.0
    ratios, ages = np.array(pairs).T
    # A weighted median: a few members cannot move it, and older reports say less about the
    # last step.
    change = np.quantile(np.log(ratios), 0.5, weights=ages**-2.0, method="inverted_cdf")
    if abs(change) < _MIN_LOG_CHANGE:
        return 1.0
    return _GROWTH_FACTOR if change < 0 else _SHRINK_FACTOR
