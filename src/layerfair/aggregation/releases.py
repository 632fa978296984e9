"""Decide which candidate becomes the release that members deploy. See docs/releases.md.

A candidate is a moving average of the versions. Members evaluate it and the current release on the
same rows, so a change of their data affects both scores and is not mistaken for a worse model.
All intervals and ages are in rounds.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from typing import Literal

from layerfair.aggregation.paired_comparison import METRICS, Comparison, compare_scores
from layerfair.aggregation.paired_comparison import PairedEvaluation as PairedEvaluation

Outcome = Literal["won", "lost", "undecided"]

_QUORUM = 3
_STALLED_INTERVAL_COUNT = 3
_CLEAR_DECLINE = 0.05


@dataclass(frozen=True)
class ReleaseState:
    """What one decision passes to the next. The default is the state of a new model."""

    # Consecutive candidates that were clearly worse than the current release.
    decline_count: int = 0
    # Whether training has already been restored from the current release.
    has_restored: bool = False


@dataclass(frozen=True)
class ReleaseDecision:
    """`reason` names no member and contains no score, so every member may read it."""

    outcome: Outcome
    reason: str
    missing_member_ids: tuple[str, ...] = ()
    comparison: Comparison | None = None
    # Whether the next round must restore training from the current release.
    should_restore: bool = False


def compute_average_weight(version_count: int, interval: int) -> float:
    """Return the next version's weight in a moving average that has `version_count` versions."""
    return 1 / min(1 + version_count / interval, (1 + interval) / 2)


def is_candidate_due(version: int, previous_candidate_version: int, interval: int) -> bool:
    """Call this while no candidate is open. Before the first, pass the model's first version."""
    return version - previous_candidate_version >= interval


def have_releases_stalled(version: int, decided_version: int, interval: int) -> bool:
    """`decided_version` is that of the last candidate that won or lost, or the model's first."""
    return version - decided_version > _STALLED_INTERVAL_COUNT * max(2, interval)


def reset_comparisons(state: ReleaseState) -> ReleaseState:
    """Return the state after an administrator's release or rollback."""
    return replace(state, decline_count=0, has_restored=False)


def decide_candidate(
    state: ReleaseState,
    evaluations: Mapping[str, PairedEvaluation],
    member_ids: Collection[str],
    *,
    age: int,
    interval: int,
    has_release: bool,
    active_count: int,
) -> tuple[ReleaseDecision, ReleaseState] | None:
    """Return the decision on the open candidate and the next state, or None to keep waiting.

    `member_ids` are the enrolled members, of which `active_count` have recently trained. `age` is
    the number of versions published since members could first download the candidate.
    """
    missing_ids = tuple(sorted(set(member_ids) - evaluations.keys()))
    measured = {
        key: evaluations[key]
        for key in sorted(evaluations.keys() & set(member_ids))
        if evaluations[key].candidate.sample_count
    }
    if missing_ids and age < max(2, interval / 2):
        return None
    if len(measured) < min(_QUORUM, active_count // 2 + 1):
        if age < max(2, interval):
            return None
        return ReleaseDecision("undecided", "too few members evaluated it", missing_ids), state
    if 2 * sum(pair.candidate.loss is None for pair in measured.values()) > len(measured):
        return ReleaseDecision("lost", "most of its evaluations failed", missing_ids), state
    if not has_release:
        return ReleaseDecision("won", "it is the first release", missing_ids), state
    for metric in METRICS:
        comparison = compare_scores(measured, metric)
        if comparison is None or not (comparison.mean_gain or comparison.worst_off_gain):
            continue
        if min(comparison.mean_gain, comparison.worst_off_gain) >= 0:
            reason = f"its {metric} is better for the worst-off members, and no worse overall"
            return ReleaseDecision("won", reason, missing_ids, comparison), ReleaseState()
        decline_count = (state.decline_count + 1) * (comparison.mean_gain < -_CLEAR_DECLINE)
        should_restore = decline_count > 1 and not state.has_restored
        scope = "overall" if comparison.mean_gain < 0 else "for the worst-off members"
        reason = f"its {metric} is worse {scope}"
        return (
            ReleaseDecision("lost", reason, missing_ids, comparison, should_restore),
            ReleaseState(decline_count, state.has_restored or should_restore),
        )
    return ReleaseDecision("lost", "its scores equal the release's", missing_ids), state
