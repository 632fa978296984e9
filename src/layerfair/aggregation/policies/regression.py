"""Regression guard: detect a version that got sharply worse, and return to earlier weights."""

from collections.abc import Mapping
from dataclasses import replace

from layerfair.aggregation.records import AggregatorState
from layerfair.aggregation.rows import compute_outlier_limit
from layerfair.aggregation.settings import AggregationSettings

_MIN_WORSE_COUNT = 3
_DISCARDED_RANGE_COUNT = 16


def detect_regression(
    settings: AggregationSettings, state: AggregatorState, latest_losses: Mapping[str, float]
) -> str | None:
    """Return the reason to discard `state.version`, or None.

    A restored version is its own last good version and is never discarded, so a loss increase
    that the data caused costs one round.
    """
    if state.last_good_version == state.version:
        return None
    # Losses from before the last restore may predate a change of the data.
    first_version = state.discarded_versions[-1][1] + 1 if state.discarded_versions else 0
    ratios = [
        loss / max(previous.latest, previous.smoothed)
        for member_id, loss in latest_losses.items()
        if (previous := state.losses.get(member_id)) and previous.version >= first_version
    ]
    worse_count = sum(ratio > settings.regression_loss_ratio for ratio in ratios)
    # The second bound stops a few members from forcing a restore in a round with low attendance.
    required_count = max(
        len(ratios) // 2 + 1, compute_outlier_limit(len(state.losses)) + 1, _MIN_WORSE_COUNT
    )
    if worse_count < required_count:
        return None
    return (
        f"version {state.version} multiplied the loss of {worse_count} of {len(ratios)} members "
        f"by more than {settings.regression_loss_ratio:g}; "
        f"the weights of version {state.last_good_version} were restored"
    )


def discard_versions(state: AggregatorState, restore_version: int) -> AggregatorState:
    """Drop the history that was trained on versions after `restore_version`."""
    discarded = (*state.discarded_versions, (restore_version + 1, state.version))
    return replace(
        state,
        history={
            member_id: stored
            for member_id, stored in state.history.items()
            if stored.base_version <= restore_version
        },
        discarded_versions=discarded[-_DISCARDED_RANGE_COUNT:],
    )


def is_discarded(state: AggregatorState, version: int) -> bool:
    return any(first <= version <= last for first, last in state.discarded_versions)
