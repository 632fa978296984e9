"""Decide the next transition from the state of the rounds, with no I/O and no clock."""

from dataclasses import dataclass
from typing import Literal

from layerfair.rounds.records import LiveSettings, OpenRound, Published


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

    @property
    def has_closed_round(self) -> bool:
        return self.open_round.number > self.published.version + 1


@dataclass(frozen=True)
class Decision:
    action: Literal["close", "publish", "commit", "wait"]
    reason: str


def decide_action(state: RoundState, open_seconds: float, published_seconds: float) -> Decision:
    """The two durations are the ages of the open round and of the published version."""
    version, number, settings = state.published.version, state.open_round.number, state.settings
    evaluation_wait = None
    if state.committed_version < version:
        remaining = settings.evaluation_timeout - published_seconds
        if not state.evaluation_count:
            evaluation_wait = f"round {version} cannot commit: no member has evaluated its model"
        elif state.have_participants_evaluated or remaining <= 0:
            return Decision("commit", f"round {version} is being committed")
        else:
            evaluation_wait = (
                f"round {version} commits in {remaining:.0f} s, or once its "
                f"{state.published.participant_count} participant(s) have evaluated its model "
                f"({state.evaluation_count} evaluation(s) so far)"
            )
    if state.has_closed_round:
        if evaluation_wait:
            return Decision("wait", evaluation_wait)
        return Decision("publish", f"round {version + 1} is being aggregated")
    if state.rollback_version is not None:
        return Decision(
            "close", f"round {number} closes to restore version {state.rollback_version}"
        )
    if settings.paused:
        return Decision("wait", f"round {number} stays open: an administrator paused training")
    if (remaining := settings.round_seconds - open_seconds) > 0:
        reason = f"round {number} closes in {remaining:.0f} s"
    elif state.update_count < settings.min_updates:
        reason = (
            f"round {number} has {state.update_count} of the {settings.min_updates} "
            "update(s) that it needs to close"
        )
    else:
        return Decision("close", f"round {number} is closing")
    return Decision("wait", f"{evaluation_wait}; {reason}" if evaluation_wait else reason)
