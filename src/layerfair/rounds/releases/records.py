"""The stored records of releases and candidates."""

from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from operator import not_
from typing import Annotated

from pydantic import Field

from layerfair.aggregation.release_lifecycle import ReleaseLifecycle
from layerfair.aggregation.releases import ReleaseState
from layerfair.metadata import Snapshot
from layerfair.protocol.releases import CandidateOutcome, ReleaseOrigin
from layerfair.rounds import keys
from layerfair.rounds.last_known import LastKnown, select_needed_scores
from layerfair.rounds.records import (
    LastKnownScores,
    Published,
    StoredEvaluation,
    StoredStep,
    find_record,
    list_records,
)
from layerfair.storage.layout import StoredModel

PROMOTION_SCORES_SEPARATOR = ". On the same rows, it scored "
"""In a release's reason. The scores after it may be those of one member."""
RETAINED_RANGES = (keys.RELEASES, keys.build_range(keys.RETAINED_RELEASES))


@dataclass(frozen=True)
class Release:
    number: int
    model: StoredModel
    version: int
    """The newest version that the weights include."""
    released_at: float
    origin: ReleaseOrigin
    reason: str
    candidate_number: int | None = None
    is_single_version: Annotated[bool, Field(exclude_if=not_)] = False
    """Unused. Records of format version 4 have it."""
    is_restored_rollback: Annotated[bool, Field(exclude_if=not_)] = False
    """Whether its origin was "rollback" before the restore of a backup renumbered it."""
    is_aborted: Annotated[bool, Field(exclude_if=not_)] = False
    """As in `Published`, of `version`. Training never returns to such a release."""

    @property
    def is_from_rollback(self) -> bool:
        return self.origin == "rollback" or self.is_restored_rollback


@dataclass(frozen=True)
class Candidate:
    number: int
    model: StoredModel
    version: int
    opened_at: float
    opened_version: int
    """The published version at that time. Building a candidate can take several rounds."""
    release: Release | None
    """The release that members compare it with. This does not retain that release's model."""
    step: StoredStep | None = None
    """None if the candidate is `version` itself instead of an average."""
    outcome: CandidateOutcome = "open"
    reason: str = "members are evaluating it"
    decided_at: float | None = None
    is_single_version: Annotated[bool, Field(exclude_if=not_)] = False
    """Unused. Records of format version 4 have it."""
    is_closing: Annotated[bool, Field(exclude_if=not_)] = False
    """Whether it is open, but accepts no further evaluations. See `stop_evaluations`."""

    def is_discarded(self, published: Published) -> bool:
        """Return whether a restore or a model replacement has discarded `version`."""
        return published.lineage.is_discarded(self.version)


@dataclass(frozen=True)
class Releases(ReleaseLifecycle):
    """Every download reads this record, so it holds nothing that grows with the members."""

    current: Release | None = None
    steps: tuple[StoredStep, ...] = ()
    """The consecutive steps that lead to the current release, oldest first."""
    open_candidate: Candidate | None = None
    last_candidate: Candidate | None = None
    """The latest one that was closed. This does not retain its model."""
    recommended_candidate: Candidate | None = None
    """The latest winner, while it awaits an administrator's approval."""
    next_release_number: int = 1
    next_candidate_number: int = 1

    def is_last_candidate_discarded(self, published: Published) -> bool:
        return bool(self.last_candidate and self.last_candidate.is_discarded(published))

    def find_recommended_candidate(self, published: Published) -> Candidate | None:
        """Return the winner that awaits approval, unless its version has been discarded since."""
        candidate = self.recommended_candidate
        return None if candidate and candidate.is_discarded(published) else candidate

    def list_compared_versions(self) -> set[int]:
        """Return the versions of the open candidate and of the release that it is compared with."""
        candidate = self.open_candidate
        return {item.version for item in (candidate, candidate and candidate.release) if item}

    def list_files(self) -> list[StoredModel]:
        """Return the models and steps that must stay stored."""
        candidates = list(filter(None, (self.open_candidate, self.recommended_candidate)))
        steps = [*self.steps, *(candidate.step for candidate in candidates if candidate.step)]
        files = [*(step.file for step in steps), *(candidate.model for candidate in candidates)]
        return [*files, self.current.model] if self.current else files


@dataclass(frozen=True)
class EvaluationPair:
    """A member's evaluations of the open candidate and of the release, on the same rows."""

    candidate: StoredEvaluation
    release: StoredEvaluation | None


@dataclass(frozen=True)
class ReleaseEvaluation:
    number: int
    evaluation: StoredEvaluation


@dataclass(frozen=True)
class CandidateResults:
    """The inputs of a candidate's report."""

    candidate: Candidate
    pairs: tuple[EvaluationPair, ...]
    missing_member_ids: tuple[str, ...]
    last_known: dict[str, LastKnownScores | None] | None = None
    """As in a round's `Commitment`. None before format version 4."""
    release_last_known: Annotated[dict[str, LastKnownScores | None], Field(exclude_if=not_)] = (
        field(default_factory=dict)
    )
    """The entries that replace those of `last_known` in the scores of the candidate's release."""
    primary_metric: str | None = None
    """The name of the primary metric when the report was made. None before format version 5."""
    harmed_member_ids: Annotated[tuple[str, ...], Field(exclude_if=not_)] = ()
    """As in the `ReleaseDecision` of its comparison."""
    ordered_member_ids: Annotated[tuple[str, ...], Field(exclude_if=not_)] = ()
    """As in a round's `Commitment`."""


@dataclass(frozen=True)
class ReleaseResults:
    """The inputs of a release's report. Every evaluation is of the release's digest (P5)."""

    release: Release
    evaluations: tuple[StoredEvaluation, ...]
    missing_member_ids: tuple[str, ...]
    last_known: dict[str, LastKnownScores | None] | None = None
    """As in a round's `Commitment`. None before format version 4."""
    source_version: int | None = None
    """The version that the administrator released or restored. The report gains its evaluations."""
    primary_metric: str | None = None
    """The name of the primary metric when the report was made. None before format version 5."""
    harmed_member_ids: Annotated[tuple[str, ...], Field(exclude_if=not_)] = ()
    """As in the `ReleaseDecision` of its comparison."""
    ordered_member_ids: Annotated[tuple[str, ...], Field(exclude_if=not_)] = ()
    """As in a round's `Commitment`."""

    def add_evaluations(
        self, evaluations: Iterable[StoredEvaluation], last_known: LastKnown
    ) -> "ReleaseResults":
        """Return these results with the present evaluations of `source_version`.

        `last_known` is that of its round. It applies to the release of a rollback, which has none.
        """
        last_known = last_known if self.last_known is None else self.last_known
        merged = {entry.member_id: entry for entry in (*self.evaluations, *evaluations)}
        member_ids = sorted({*merged, *self.missing_member_ids})
        return replace(
            self,
            evaluations=tuple(merged.values()),
            missing_member_ids=tuple(key for key in member_ids if key not in merged),
            last_known=select_needed_scores(last_known, member_ids, merged.values()),
        )


def get_decision_state(snapshot: Snapshot) -> ReleaseState:
    return find_record(snapshot, keys.DECISION_STATE, ReleaseState) or ReleaseState()


def list_retained_releases(snapshot: Snapshot) -> list[Release]:
    """Return the releases whose weights are stored, oldest first, from `RETAINED_RANGES`."""
    # Before format version 5, a release had no record of its own.
    releases = [
        *list_records(snapshot, keys.RETAINED_RELEASES, Release),
        get_releases(snapshot).current,
    ]
    return list({release.number: release for release in releases if release}.values())


def get_releases(snapshot: Snapshot) -> Releases:
    return find_record(snapshot, keys.RELEASES, Releases) or Releases()
