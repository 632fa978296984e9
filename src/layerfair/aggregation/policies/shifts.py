"""Response to an abrupt shift of the members' data. Measurements: journal/history.md."""

from collections.abc import Mapping
from dataclasses import replace
from statistics import median, median_high

from layerfair.aggregation.policies.step_size import restart_annealing
from layerfair.aggregation.ranks import compute_outlier_limit
from layerfair.aggregation.records import AggregatorState
from layerfair.aggregation.settings import AggregationSettings

_SHIFT_LOSS_RATIO = 1.6
# A shift may affect only the minority.
_SHIFTED_SHARE = 0.1
_MAX_SHIFT_REPORT_AGE = 10
# Relative to the median first loss.
_MIN_SHIFTED_LOSS = 0.1
_RECOVERY_ROUND_COUNT = 60


def apply_shift(state: AggregatorState, latest_losses: Mapping[str, float]) -> AggregatorState:
    """After a shift of the data, expire the history from before it and learn quickly again."""
    version = _detect_shift(state, latest_losses)
    if version is None:
        return replace(state, recovery_round_count=max(0, state.recovery_round_count - 1))
    return replace(
        state,
        history={key: item for key, item in state.history.items() if item.base_version > version},
        recovery_round_count=_RECOVERY_ROUND_COUNT,
        step=state.step and restart_annealing(state.step),
    )


def _detect_shift(state: AggregatorState, latest_losses: Mapping[str, float]) -> int | None:
    """Return the last version before many members' losses jumped, or None without such a jump.

    A member that returns from a long absence may only have been forgotten, so it is no evidence.
    """
    recent = {
        member_id: previous
        for member_id in latest_losses
        if (previous := state.losses.get(member_id))
        and state.version - previous.version <= _MAX_SHIFT_REPORT_AGE
    }
    if not recent:
        return None
    # Losses near zero often double by chance.
    min_loss = _MIN_SHIFTED_LOSS * median(previous.first for previous in recent.values())
    versions = [
        previous.version
        for member_id, previous in recent.items()
        if latest_losses[member_id]
        > _SHIFT_LOSS_RATIO * max(previous.latest, previous.smoothed, min_loss)
    ]
    # Noisy losses fall as often as they jump.
    fall_count = sum(
        _SHIFT_LOSS_RATIO * latest_losses[member_id] < min(previous.latest, previous.smoothed)
        for member_id, previous in recent.items()
    )
    max_excess_count = max(compute_outlier_limit(len(state.losses)), _SHIFTED_SHARE * len(recent))
    if len(versions) - fall_count <= max_excess_count:
        return None
    return median_high(versions)


def limit_share_during_recovery(
    settings: AggregationSettings, state: AggregatorState
) -> AggregationSettings:
    """While the model adapts to shifted data, even new stored updates are soon out of date."""
    factor = 1 - state.recovery_round_count / _RECOVERY_ROUND_COUNT
    return replace(settings, max_history_share=factor * settings.max_history_share)
