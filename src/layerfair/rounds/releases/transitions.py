"""The transactions that open and close candidates, and add releases.

Each compares and rewrites the key of `Releases`, so no number is given twice (P2, P4).
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

from layerfair._support.serialization import encode_json
from layerfair.aggregation.candidate_schedule import CandidateSchedule
from layerfair.aggregation.member_harm import add_clear_falls, list_clear_falls
from layerfair.aggregation.records import MemberLoss
from layerfair.aggregation.release_lifecycle import (
    CandidateDecided,
    CandidateDiscarded,
    ReleaseAdded,
    ReleaseEvent,
    RestoreCancelled,
    RolledBack,
    advance_releases,
    drop_discarded_falls,
    should_release_rollback,
)
from layerfair.aggregation.releases import (
    PairedEvaluation,
    ReleaseDecision,
    ReleaseState,
    decide_candidate,
    release_winner,
    restart_absence_margin,
)
from layerfair.errors import RequestError
from layerfair.metadata import Range, Snapshot, Transaction
from layerfair.protocol.releases import CandidateOutcome, ReleaseOrigin
from layerfair.rounds import keys
from layerfair.rounds.last_known import (
    LastKnown,
    LastKnownByVersion,
    select_needed_scores,
)
from layerfair.rounds.records import (
    LastKnownScores,
    Member,
    Published,
    RetainedVersion,
    StoredEvaluation,
    StoredStep,
    append_step,
    get_primary_metric,
    get_record,
    get_revisions,
    list_records,
)
from layerfair.rounds.releases.evaluations import FENCE_KEYS
from layerfair.rounds.releases.records import (
    Candidate,
    CandidateResults,
    EvaluationPair,
    Release,
    ReleaseResults,
    get_decision_state,
    get_releases,
)
from layerfair.rounds.schedule import RoundState
from layerfair.storage.layout import StoredModel

CHANGE_RANGES: tuple[Range | str, ...] = (
    keys.RELEASES,
    keys.PUBLISHED,
    keys.DECISION_STATE,
    keys.build_range(keys.CANDIDATE_EVALUATED),
    *keys.SETTINGS_KEYS,
    keys.build_range(keys.CANDIDATE_EVALUATIONS),
    keys.build_range(keys.MEMBERS),
    keys.build_range(keys.LATEST_EVALUATIONS),
)

# More than any usual max_staleness, so that an update trained on a lost version is stale.
SKIPPED_VERSION_COUNT = 100
"""A restore from a backup continues this far above the highest version that may have existed."""
_NUMBERS_PER_VERSION = 10


def _get_restored_release_number(first_version: int) -> int:
    """Return the first number of a deployment that a restore starts at `first_version`."""
    return _NUMBERS_PER_VERSION * first_version + 1


def _list_member_ids(snapshot: Snapshot) -> set[str]:
    members = list_records(snapshot, keys.MEMBERS, Member)
    return {member.member_id for member in members if member.revoked_at is None}


def _list_missing_ids(
    snapshot: Snapshot, evaluations: Sequence[StoredEvaluation]
) -> tuple[str, ...]:
    return tuple(sorted(_list_member_ids(snapshot) - {entry.member_id for entry in evaluations}))


def collect_results(snapshot: Snapshot, candidate: Candidate) -> CandidateResults:
    """Return the open candidate's evaluations from a snapshot of `CHANGE_RANGES`."""
    pairs = tuple(list_records(snapshot, keys.CANDIDATE_EVALUATIONS, EvaluationPair))
    missing_ids = _list_missing_ids(snapshot, [pair.candidate for pair in pairs])
    return CandidateResults(candidate, pairs, missing_ids)


class CandidateChangedError(Exception):
    """A candidate has opened since the last known scores were read. The caller must retry."""


def check_candidate_scores(snapshot: Snapshot, last_known: LastKnownByVersion) -> None:
    """Raise CandidateChangedError unless `last_known` has the versions of the open candidate."""
    if missing_versions := get_releases(snapshot).list_compared_versions() - last_known.keys():
        raise CandidateChangedError(f"last_known lacks the versions {sorted(missing_versions)}")


@dataclass
class ReleaseChange:
    """Collects edits of a snapshot of `CHANGE_RANGES` into one transaction."""

    snapshot: Snapshot
    now: float
    last_known: LastKnownByVersion
    """The scores up to each of `list_compared_versions`, for the report of the open candidate."""
    _results: dict[str, bytes] = field(default_factory=dict)
    _has_closed_candidate: bool = False

    def __post_init__(self) -> None:
        self.releases = get_releases(self.snapshot)
        self.decision_state = get_decision_state(self.snapshot)
        self.primary_metric = get_primary_metric(self.snapshot)
        current, last_candidate = self.releases.current, self.releases.last_candidate
        if self.decision_state.refused_falls and current and last_candidate:
            published = get_record(self.snapshot, keys.PUBLISHED, Published)
            self.decision_state = drop_discarded_falls(
                self.decision_state,
                published.lineage,
                release_version=current.version,
                candidate_version=last_candidate.version,
                latest_version=published.version,
            )

    def apply_event(self, event: ReleaseEvent) -> None:
        self.releases, self.decision_state = advance_releases(
            self.releases, self.decision_state, event
        )

    def _select_last_known(
        self, last_known: LastKnown, evaluations: Sequence[StoredEvaluation]
    ) -> dict[str, LastKnownScores | None]:
        member_ids = sorted(_list_member_ids(self.snapshot))
        return select_needed_scores(last_known, member_ids, evaluations)

    def close_candidate(
        self, outcome: CandidateOutcome, reason: str, harmed_member_ids: tuple[str, ...] = ()
    ) -> None:
        """Freeze the report of the open candidate, if there is one."""
        if (candidate := self.releases.open_candidate) is None:
            return
        candidate = replace(
            candidate, outcome=outcome, reason=reason, decided_at=self.now, is_closing=False
        )
        key = keys.build_key(keys.CANDIDATE_RESULTS, candidate.number)
        results = collect_results(self.snapshot, candidate)
        last_known = self._select_last_known(
            self.last_known.get(candidate.version, {}), [pair.candidate for pair in results.pairs]
        )
        if candidate.release:
            release_scores = dict.fromkeys(last_known) | self._select_last_known(
                self.last_known.get(candidate.release.version, {}),
                [pair.release for pair in results.pairs if pair.release],
            )
            differences = {
                member_id: scores
                for member_id, scores in release_scores.items()
                if scores != last_known.get(member_id)
            }
            results = replace(results, release_last_known=differences)
        results = replace(
            results,
            last_known=last_known,
            primary_metric=self.primary_metric,
            harmed_member_ids=harmed_member_ids,
        )
        self._results[key] = encode_json(results)
        self._has_closed_candidate = True
        self.releases = replace(self.releases, open_candidate=None, last_candidate=candidate)

    def cancel_restore(self) -> None:
        """Drop the request to restore training from the release, so that it can be made again."""
        self.apply_event(RestoreCancelled())

    def add_release(
        self,
        source: Candidate | Release | RetainedVersion,
        evaluations: Sequence[StoredEvaluation],
        origin: ReleaseOrigin,
        reason: str,
        last_known: LastKnown | None = None,
    ) -> Release:
        """Make the weights of `source`, which `evaluations` measured, the current release.

        Its report adds `last_known`. A `Release` keeps its report, which the snapshot must have.
        """
        number, steps = self.releases.next_release_number, self.releases.steps
        version = get_record(self.snapshot, keys.PUBLISHED, Published).version
        # One number stays free for a candidate of this version.
        limit = _get_restored_release_number(version + SKIPPED_VERSION_COUNT) - 1
        if origin == "administrator" and number >= limit:
            raise RequestError(
                "conflict",
                f"a restore from a backup could reuse release number {number}; each further "
                f"version allows {_NUMBERS_PER_VERSION} more releases",
            )
        last_candidate = self.releases.last_candidate
        self.close_candidate("withdrawn", "an administrator changed the release")
        release = Release(number, source.model, source.version, self.now, origin, reason)
        if isinstance(source, Candidate):
            release = replace(release, candidate_number=source.number)
            steps = append_step(steps, source.step, source.model) if source.step else ()
            self.decision_state = release_winner(self.decision_state)
        elif isinstance(source, RetainedVersion):
            steps = ()
            if origin == "administrator":
                self._advance_absence_margin(source.version, last_candidate)
                if last_candidate and last_candidate.version <= source.version:
                    state = self.decision_state
                    falls = add_clear_falls(state.falls, state.refused_falls)
                    self.decision_state = replace(state, falls=falls)
        else:  # Members find their local tensors for a restored release by this number.
            release = replace(
                release,
                candidate_number=source.candidate_number,
                is_restored_rollback=origin == "backup" and source.is_from_rollback,
                is_aborted=source.is_aborted,
            )
        self._date_falls(source)
        missing_ids = _list_missing_ids(self.snapshot, evaluations)
        results = ReleaseResults(
            release,
            tuple(evaluations),
            missing_ids,
            primary_metric=self.primary_metric,
            harmed_member_ids=list_clear_falls(self.decision_state.falls),
        )
        if last_known is not None:
            results = replace(results, last_known=self._select_last_known(last_known, evaluations))
        if isinstance(source, RetainedVersion):
            results = replace(results, source_version=source.version)
        elif isinstance(source, Release):
            key = keys.build_key(keys.RELEASE_RESULTS, source.number)
            results = replace(get_record(self.snapshot, key, ReleaseResults), release=release)
        self._results[keys.build_key(keys.RELEASE_RESULTS, number)] = encode_json(results)
        # The replaced release may have been aborted since, or precede format version 5.
        for retained in filter(None, (self.releases.current, release)):
            key = keys.build_key(keys.RETAINED_RELEASES, retained.number)
            self._results[key] = encode_json(retained)
        self.releases = replace(
            self.releases,
            current=release,
            steps=steps,
            recommended_candidate=None,
            next_release_number=number + 1,
        )
        self.apply_event(ReleaseAdded(version))
        return release

    def _date_falls(self, source: Candidate | Release | RetainedVersion) -> None:
        """Date the new falls. Without a comparison, only a version from before a fall ends it."""
        version, falls = self.releases.current.version if self.releases.current else 0, {}
        for member_id, fall in self.decision_state.falls.items():
            earlier_version = version if fall.earlier_version is None else fall.earlier_version
            if not isinstance(source, RetainedVersion) or source.version > earlier_version:
                falls[member_id] = replace(fall, earlier_version=earlier_version)
        self.decision_state = replace(self.decision_state, falls=falls)

    def _advance_absence_margin(self, version: int, last_candidate: Candidate | None) -> None:
        """Measure the margin from the last candidate or winner, unless `version` precedes both."""
        winner = self.releases.recommended_candidate
        if winner and winner.version <= version:
            self.decision_state = release_winner(self.decision_state)
        if last_candidate and last_candidate.opened_version <= version:
            self.decision_state = restart_absence_margin(self.decision_state)

    def build_transaction(self) -> Transaction:
        puts = {
            keys.RELEASES: encode_json(self.releases),
            keys.DECISION_STATE: encode_json(self.decision_state),
            **self._results,
        }
        compared_keys = (keys.RELEASES, keys.DECISION_STATE)  # An erasure rewrites only the second.
        if not self._has_closed_candidate:
            return Transaction(get_revisions(self.snapshot, *compared_keys), puts)
        # Every evaluation writes one of these, so the report lacks none that was acknowledged.
        revisions = get_revisions(self.snapshot, *compared_keys, *FENCE_KEYS)
        return Transaction(revisions, puts, delete_prefixes=[keys.CANDIDATE_EVALUATIONS])


def get_schedule(state: RoundState) -> CandidateSchedule:
    """Return the stored schedule, which starts again when the model is replaced."""
    schedule, first_version = state.releases.schedule, state.open_round.schema_version
    return replace(schedule, start_version=max(schedule.start_version, first_version))


def can_open_candidate(state: RoundState, version: int) -> bool:
    """Return whether `version` has had no candidate yet, and no request will discard it."""
    releases, last = state.releases, state.releases.last_candidate
    return (
        releases.open_candidate is None
        and not state.has_pending_request
        and releases.allows_candidate(version)
        and (last is None or last.opened_version < version)
    )


def open_candidate(
    snapshot: Snapshot,
    model: StoredModel,
    step: StoredStep | None,
    release: Release | None,
    schedule: CandidateSchedule,
    *,
    version: int,
    published_version: int,
    now: float,
) -> Transaction:
    """Ask the members to compare `model` with `release`. No candidate may be open."""
    releases = get_releases(snapshot)
    number = releases.next_candidate_number
    candidate = Candidate(number, model, version, now, published_version, release, step)
    releases = replace(
        releases.record_candidate(published_version, schedule),
        open_candidate=candidate,
        next_candidate_number=number + 1,
    )
    return Transaction(
        get_revisions(snapshot, keys.RELEASES), {keys.RELEASES: encode_json(releases)}
    )


def plan_decision(
    state: RoundState, change: ReleaseChange, earlier_losses: Mapping[str, MemberLoss] | None = None
) -> Transaction | None:
    """Close the open candidate, release it if it won, or return None to wait for evaluations.

    The caller must compare the keys of the open round and the settings that gave `state`.
    """
    if (candidate := change.releases.open_candidate) is None:
        return None
    if candidate.is_discarded(state.published) or state.has_pending_request:
        change.close_candidate("withdrawn", "training was restored or the model was replaced")
        return change.build_transaction()
    if change.releases.is_last_candidate_discarded(state.published):
        change.apply_event(CandidateDiscarded())
    snapshot, interval = change.snapshot, state.settings.release_interval
    pairs, member_ids = collect_results(snapshot, candidate).pairs, _list_member_ids(snapshot)
    latest = list_records(snapshot, keys.LATEST_EVALUATIONS, StoredEvaluation)
    # No decision waits for a member that has never evaluated anything.
    reported_ids = {entry.member_id for entry in (*latest, *(pair.candidate for pair in pairs))}
    member_ids = member_ids & reported_ids or member_ids
    result = decide_candidate(
        change.decision_state if candidate.release else ReleaseState(),
        {
            pair.candidate.member_id: PairedEvaluation(
                pair.candidate.summarize(), pair.release.summarize() if pair.release else None
            )
            for pair in pairs
        },
        member_ids,
        age=state.published.version - candidate.opened_version,
        interval=interval,
        has_release=candidate.release is not None,
        active_count=sum(
            entry.member_id in member_ids and entry.version >= candidate.opened_version - interval
            for entry in latest
        ),
        is_automatic=state.settings.release_approval == "automatic",
        primary_metric=change.primary_metric,
        earlier_losses=earlier_losses,
        is_following_shift=change.releases.schedule.is_following_shift(candidate.version),
    )
    if result is None:
        return None
    _apply_decision(state, change, candidate, *result)
    return change.build_transaction()


def _apply_decision(
    state: RoundState,
    change: ReleaseChange,
    candidate: Candidate,
    decision: ReleaseDecision,
    decision_state: ReleaseState,
) -> None:
    change.close_candidate(decision.outcome, decision.reason, decision.harmed_member_ids)
    is_automatic = state.settings.release_approval == "automatic"
    can_restore = is_automatic and state.base_release and not state.base_release.is_aborted
    restore_round = state.open_round.number if can_restore else None
    change.apply_event(
        CandidateDecided(
            decision, decision_state, candidate.version, state.published.version, restore_round
        )
    )
    if decision.outcome == "won" and is_automatic:
        pairs = collect_results(change.snapshot, candidate).pairs
        evaluations = [pair.candidate for pair in pairs]
        last_known = change.last_known[candidate.version]
        change.add_release(candidate, evaluations, "comparison", decision.reason, last_known)
    elif decision.outcome == "won":
        change.releases = replace(change.releases, recommended_candidate=candidate)


def discard_later_versions(
    change: ReleaseChange,
    retained: RetainedVersion,
    evaluations: Sequence[StoredEvaluation],
    is_automatic: bool,
    abort_reason: str | None = None,
) -> Release | None:
    """Publish a rollback to `retained`. Return the release that replaces a discarded one."""
    reason = abort_reason or f"an administrator rolled back to version {retained.version}"
    change.close_candidate("withdrawn", "an administrator rolled training back")
    current = change.releases.current
    published = get_record(change.snapshot, keys.PUBLISHED, Published)
    change.apply_event(RolledBack())
    if (
        is_automatic
        and current
        and should_release_rollback(
            current.version,
            retained.version,
            is_release_from_rollback=current.is_from_rollback,
            is_restored_version_discarded=published.lineage.is_discarded(retained.version),
        )
    ):
        return change.add_release(retained, evaluations, "rollback", reason)
    change.releases = replace(change.releases, recommended_candidate=None)
    return None


def renumber_releases(
    snapshot: Snapshot, offset: int, now: float, last_known: LastKnownByVersion
) -> Transaction:
    """Skip the numbers that members may hold, and give the backup's release the next one.

    The restore skips `offset` versions. A version has at most one candidate, so the first version
    also exceeds the candidate numbers of any deployment that was restored from another backup.
    """
    published = get_record(snapshot, keys.PUBLISHED, Published)
    first_version, reason = published.version + offset, "an administrator restored a backup"
    change = ReleaseChange(snapshot, now, last_known)
    change.close_candidate("withdrawn", reason)
    previous = change.releases = replace(
        change.releases,
        next_release_number=_get_restored_release_number(first_version),
        next_candidate_number=first_version + 1,
    )
    if current := previous.current:
        change.add_release(current, (), "backup", f"{reason} of release {current.number}")
    change.releases = replace(
        previous,
        current=change.releases.current,
        next_release_number=change.releases.next_release_number,
        decided_version=previous.decided_version and previous.decided_version + offset,
        restore_round=previous.restore_round and previous.restore_round + offset,
    )
    return change.build_transaction()
