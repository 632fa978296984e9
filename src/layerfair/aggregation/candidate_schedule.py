"""When a candidate is due, and which weights it has. Intervals are in rounds.

The regression guard's unpaired losses only propose a version. The paired comparison decides.
"""

from dataclasses import dataclass, replace

from layerfair.aggregation.initial_version import find_initial_version
from layerfair.aggregation.policies.losses import RECENT_ROUND_COUNT
from layerfair.aggregation.records import AggregatorState


@dataclass(frozen=True)
class CandidateSchedule:
    # The latest version when the last scheduled candidate was due, or the model's first version.
    start_version: int = 0
    # The guard's newest good version that was a candidate.
    proposed_version: int | None = None
    # The guard's newest good version whose doubled losses caused an unscheduled candidate.
    checked_version: int | None = None
    # The newest `proposed_version` that lost, and was not merely delayed.
    lost_version: int | None = None
    # Whether the last candidate was worse than the initial model, so that the good version follows.
    is_good_version_due: bool = False
    # That field of the last `ReleaseDecision`. It persists through an unscheduled candidate.
    has_data_shifted: bool = False
    # After a shift, the latest version becomes a candidate without delay, up to this version.
    shift_end_version: int = 0

    @property
    def is_shift_confirmed(self) -> bool:
        """Whether the last candidate was opened before `shift_end_version`."""
        return self.start_version < self.shift_end_version

    def is_following_shift(self, candidate_version: int) -> bool:
        """Return whether the last candidate was opened out of schedule, after a shift."""
        is_unscheduled = candidate_version > self.start_version
        return self.is_shift_confirmed or (self.has_data_shifted and is_unscheduled)

    def is_due(self, version: int, interval: int) -> bool:
        return version - self.start_version >= interval


def compute_average_weight(version_count: int, interval: int) -> float:
    """Return the next version's weight in a moving average that has `version_count` versions.

    The versions' mean age grows to half of `interval`, so the average follows a shift in time.
    """
    return 1 / min(1 + version_count / interval, (1 + interval) / 2)


def choose_candidate_version(
    schedule: CandidateSchedule, state: AggregatorState, interval: int, has_release: bool
) -> tuple[int, CandidateSchedule] | None:
    """Return the version that becomes a candidate now, and the next schedule.

    Call this while no candidate is open. After None, a due candidate is the moving average. If the
    version is no longer retained, the latest one replaces it.
    """
    good_version = state.guard.last_good_version
    if schedule.is_good_version_due and not has_release:
        # With low attendance, the guard can accept a harmed version. The initial one follows it.
        initial_version = find_initial_version(state.losses)
        if schedule.lost_version is not None and initial_version is not None:
            good_version = initial_version
        return good_version, CandidateSchedule(state.version, proposed_version=good_version)
    # A shift keeps the losses doubled beyond the unscheduled candidate, unlike one broken version.
    is_lasting = state.guard.has_loss_doubled and good_version == schedule.checked_version
    if has_release and schedule.has_data_shifted and is_lasting:
        end_version = state.version + interval
        schedule = replace(schedule, has_data_shifted=False, shift_end_version=end_version)
    if has_release and state.version < schedule.shift_end_version:
        # The moving average still holds versions from before the shift.
        return state.version, replace(
            schedule, start_version=state.version, checked_version=good_version
        )
    if has_release and state.guard.has_loss_doubled and good_version != schedule.checked_version:
        return state.version, replace(schedule, checked_version=good_version)
    # The guard may replace a good version after `RECENT_ROUND_COUNT` rises, so before the first
    # release, that version cannot wait for a longer interval.
    min_rise_count = interval if has_release else RECENT_ROUND_COUNT
    has_declined = (
        state.guard.rise_count >= min_rise_count and good_version != schedule.proposed_version
    )
    if not schedule.is_due(state.version, interval) and (has_release or not has_declined):
        return None
    # Between frequent restores, the latest version and the average are often broken.
    restore_count = sum(version > schedule.start_version for version, _ in state.lineage.restores)
    is_unstable = restore_count > 1 or state.lineage.is_discarded(schedule.start_version)
    schedule = replace(schedule, start_version=state.version)
    is_preferred = is_unstable or has_declined or (state.guard.rise_count and not has_release)
    if is_preferred and good_version != schedule.lost_version:
        return good_version, replace(schedule, proposed_version=good_version)
    return None if has_release else (state.version, schedule)
