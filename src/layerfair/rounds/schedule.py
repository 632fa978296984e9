"""Decide the next transition from the state of the rounds, with no I/O and no clock."""

from dataclasses import dataclass, field
from typing import Literal

from layerfair._support.text import format_count, format_duration
from layerfair.rounds.records import LiveSettings, OpenRound, Published
from layerfair.rounds.releases.records import Release, Releases

SEALED_REASON = (
    "the deployment is sealed for a move, and accepts no changes until an administrator "
    "finishes or abandons the move"
)
SUSPENDED_REASON = (
    "a backup was restored, and members are suspended until an administrator checks the member "
    "list and runs `layerfair member confirm`"
)

# After its publication, a version gets this long for the evaluation that its report needs (P5).
# Members may be unable to evaluate a broken version, so a rollback waits no longer.
_MAX_ROLLBACK_WAIT_SECONDS = 10.0


@dataclass(frozen=True)
class RoundState:
    settings: LiveSettings
    open_round: OpenRound
    published: Published
    committed_version: int
    update_count: int
    """In the open round."""
    evaluation_count: int
    """Of the published version."""
    have_participants_evaluated: bool
    rollback_version: int | None
    replacement_version: int | None = None
    """The unpublished round that replaces the model."""
    releases: Releases = field(default_factory=Releases)
    is_sealed: bool = False
    is_suspended: bool = False
    replacement_requested_at: float | None = None

    @property
    def has_closed_round(self) -> bool:
        return self.open_round.number > self.published.version + 1

    @property
    def base_release(self) -> Release | None:
        """The current release, unless the model has been replaced since."""
        release = self.releases.current
        return release if release and release.version >= self.open_round.schema_version else None

    @property
    def has_pending_rollback(self) -> bool:
        """Whether a rollback has been requested and is not published yet."""
        return self.rollback_version is not None or (
            self.has_closed_round and self.open_round.restoring_version is not None
        )

    @property
    def has_pending_request(self) -> bool:
        """Whether a rollback or a model replacement is about to discard versions."""
        return self.has_pending_rollback or self.replacement_version is not None


@dataclass(frozen=True)
class Decision:
    action: Literal["close", "publish", "commit", "wait"]
    reason: str


def decide_action(state: RoundState, open_seconds: float, published_seconds: float) -> Decision:
    """The two durations are the ages of the open round and of the published version."""
    if state.is_sealed:
        return Decision("wait", SEALED_REASON)
    if state.is_suspended:  # A pending update may be that of a revoked member.
        return Decision("wait", SUSPENDED_REASON)
    version, number, settings = state.published.version, state.open_round.number, state.settings
    evaluation_wait = None
    if state.committed_version < version:
        remaining = settings.evaluation_timeout - published_seconds
        if requested_at := state.replacement_requested_at:
            # The versions before a replacement share one timeout.
            remaining -= max(0.0, state.published.published_at - requested_at)
        if state.has_pending_rollback:
            remaining = min(remaining, _MAX_ROLLBACK_WAIT_SECONDS - published_seconds)
            if state.evaluation_count or remaining <= 0:
                return Decision("commit", f"round {version} is being committed before a rollback")
            evaluation_wait = (
                f"the rollback continues in {format_duration(remaining)}, or once version "
                f"{version} is evaluated"
            )
        elif state.replacement_version and not state.evaluation_count:
            # The replacement may correct a model that no member can load.
            if remaining <= 0:
                return Decision("commit", f"round {version} is being committed")
            evaluation_wait = (
                f"version {state.replacement_version} replaces the model in "
                f"{format_duration(remaining)}, or once version {version} is evaluated"
            )
        elif not state.evaluation_count:
            evaluation_wait = f"round {version} cannot commit: no member has evaluated its model"
        elif state.have_participants_evaluated or remaining <= 0:
            return Decision("commit", f"round {version} is being committed")
        else:
            evaluation_wait = (
                f"round {version} commits in {format_duration(remaining)}, or once its model is "
                f"evaluated by its {format_count(state.published.participant_count, 'participant')}"
                f" ({format_count(state.evaluation_count, 'evaluation')} so far)"
            )
    if state.has_closed_round:
        if evaluation_wait:
            return Decision("wait", evaluation_wait)
        return Decision("publish", f"round {version + 1} is being aggregated")
    if state.rollback_version is not None:
        return Decision(
            "close", f"round {number} closes to restore version {state.rollback_version}"
        )
    if state.replacement_version:
        return Decision("close", f"round {number} closes to replace the model")
    if settings.paused:
        return Decision("wait", f"round {number} stays open: an administrator paused training")
    if (remaining := settings.round_seconds - open_seconds) > 0:
        reason = f"round {number} closes in {format_duration(remaining)}"
    elif state.update_count < settings.min_updates:
        reason = (
            f"round {number} has {state.update_count} of the "
            f"{format_count(settings.min_updates, 'update')} that it needs to close"
        )
    else:
        return Decision("close", f"round {number} is closing")
    return Decision("wait", f"{evaluation_wait}; {reason}" if evaluation_wait else reason)
