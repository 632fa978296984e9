"""What follows from candidates, decisions and rollbacks, on the servers and in `FairAggregator`.

Callers store the weights and evaluations, and report each event. `releases` compares the scores,
and `candidate_schedule` chooses the candidates.
"""

from dataclasses import dataclass, field, replace
from typing import Self, TypeVar

from layerfair.aggregation.candidate_schedule import CandidateSchedule
from layerfair.aggregation.member_harm import list_clear_falls
from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT
from layerfair.aggregation.releases import (
    ReleaseDecision,
    ReleaseState,
    have_releases_stalled,
    reset_comparisons,
)
from layerfair.protocol.lineage import Lineage


@dataclass(frozen=True, kw_only=True)
class ReleaseLifecycle:
    """What every round needs. Unlike `ReleaseState`, it does not grow with the members."""

    decided_version: int | None = None
    """The version from which a stall is measured, or None before the first candidate."""
    restore_round: int | None = None
    """The round that restores training from the current release."""
    is_decline_confirmed: bool = False
    """A copy of that property of the `ReleaseState`."""
    schedule: CandidateSchedule = field(default_factory=CandidateSchedule)
    interval: int = 0
    """The last argument of `adopt_interval` after the first candidate, or 0."""

    def is_stalled(self, version: int, interval: int) -> bool:
        return self.decided_version is not None and have_releases_stalled(
            version, self.decided_version, max(interval, self.interval)
        )

    def has_paired_evaluations(
        self, version: int, interval: int, is_last_candidate_discarded: bool = False
    ) -> bool:
        """Return that field of `RoundInputs`, for a model that has an automatic release."""
        is_confirmed = self.is_decline_confirmed and not is_last_candidate_discarded
        return not is_confirmed and not self.is_stalled(version, interval)

    def adopt_interval(self, version: int, interval: int) -> Self:
        """Record `interval`. The rounds under a longer one do not count toward a new stall."""
        if self.decided_version is None:
            return self
        if interval < self.interval and not self.is_stalled(version, interval):
            return replace(self, interval=interval, decided_version=version)
        return replace(self, interval=interval)

    def allows_candidate(self, version: int) -> bool:
        """Return whether `version` is later than any restore of the release that was requested."""
        return (self.restore_round or 0) < version

    def is_proposed_by_guard(self, candidate_version: int) -> bool:
        """Return whether the regression guard has already compared the candidate's losses."""
        return candidate_version == self.schedule.proposed_version

    def record_candidate(self, latest_version: int, schedule: CandidateSchedule) -> Self:
        """Record that a candidate has opened, for which `schedule` accounts."""
        decided_version = latest_version if self.decided_version is None else self.decided_version
        return replace(self, decided_version=decided_version, schedule=schedule)


@dataclass(frozen=True)
class CandidateDecided:
    """`decision` and `state` are the result of `decide_candidate`."""

    decision: ReleaseDecision
    state: ReleaseState
    candidate_version: int
    latest_version: int
    restore_round: int | None
    """The next round that can restore training from the release, or None if none may."""


@dataclass(frozen=True)
class CandidateDiscarded:
    """A restore has discarded the last candidate's version, and with it any confirmed decline."""


@dataclass(frozen=True)
class ReleaseAdded:
    latest_version: int


@dataclass(frozen=True)
class RolledBack:
    """An administrator's rollback is being published."""


@dataclass(frozen=True)
class RestoreCancelled:
    """`restore_round` will not restore training, so a later decision may request that again."""


ReleaseEvent = CandidateDecided | CandidateDiscarded | ReleaseAdded | RolledBack | RestoreCancelled
Lifecycle = TypeVar("Lifecycle", bound=ReleaseLifecycle)


def advance_releases(
    lifecycle: Lifecycle, state: ReleaseState, event: ReleaseEvent
) -> tuple[Lifecycle, ReleaseState]:
    """Return both records after `event`."""
    match event:
        case CandidateDecided():
            lifecycle, state = _apply_decision(lifecycle, state, event)
        case CandidateDiscarded():
            state = replace(state, decline_count=0)
        case ReleaseAdded(latest_version):
            lifecycle = replace(lifecycle, decided_version=latest_version, restore_round=None)
            listed_ids = set(list_clear_falls(state.falls))
            unlisted = {key: f for key, f in state.refused_falls.items() if key not in listed_ids}
            state = replace(reset_comparisons(state), refused_falls=unlisted)
        case RolledBack():
            lifecycle = replace(lifecycle, restore_round=None)
            state = reset_comparisons(state)
        case RestoreCancelled() if lifecycle.restore_round is not None:
            lifecycle = replace(lifecycle, restore_round=None)
            state = replace(state, has_restored=False)
    return replace(lifecycle, is_decline_confirmed=state.is_decline_confirmed), state


def _apply_decision(
    lifecycle: Lifecycle, previous: ReleaseState, event: CandidateDecided
) -> tuple[Lifecycle, ReleaseState]:
    if event.decision.outcome != "undecided":
        lifecycle = replace(lifecycle, decided_version=event.latest_version)
    if (
        event.decision.outcome == "lost"
        and lifecycle.is_proposed_by_guard(event.candidate_version)
        and _count_delays(event.state) <= _count_delays(previous)
    ):
        schedule = replace(lifecycle.schedule, lost_version=event.candidate_version)
        lifecycle = replace(lifecycle, schedule=schedule)
    schedule = lifecycle.schedule
    was_shifted = schedule.has_data_shifted and schedule.is_following_shift(event.candidate_version)
    schedule = replace(
        schedule,
        is_good_version_due=event.decision.is_worse_than_initial,
        has_data_shifted=event.decision.has_data_shifted or was_shifted,
    )
    is_released = event.decision.outcome == "won" and event.state.winner is None
    # Under a lasting drift, the release's scores keep falling, and wins would never end.
    if is_released and schedule.is_shift_confirmed and not event.decision.has_data_shifted:
        end_version = event.latest_version + RECENT_ROUND_COUNT // 2
        schedule = replace(schedule, shift_end_version=max(schedule.shift_end_version, end_version))
    lifecycle = replace(lifecycle, schedule=schedule)
    if not event.decision.should_restore:
        return lifecycle, event.state
    if event.restore_round is None:
        return lifecycle, replace(event.state, has_restored=False)
    return replace(lifecycle, restore_round=event.restore_round), event.state


def _count_delays(state: ReleaseState) -> int:
    return state.delayed_count + state.harm_delay_count


def drop_discarded_falls(
    state: ReleaseState,
    lineage: Lineage,
    *,
    release_version: int,
    candidate_version: int,
    latest_version: int,
) -> ReleaseState:
    """End `refused_falls` if all training between the release and the last candidate is gone."""
    if not lineage.is_discarded(candidate_version) or any(
        versions.start <= candidate_version and versions[-1] > release_version
        for versions in lineage.list_ancestor_ranges(latest_version)
    ):
        return state
    return replace(state, refused_falls={})


def should_release_rollback(
    release_version: int,
    restored_version: int,
    *,
    is_release_from_rollback: bool,
    is_restored_version_discarded: bool,
) -> bool:
    """Return whether a rollback to `restored_version` replaces an automatic release.

    A rollback to a discarded version undoes the rollback that made the release.
    """
    is_undone = is_release_from_rollback and is_restored_version_discarded
    return release_version > restored_version or is_undone
