"""The administrator's release of a version, or of the candidate that awaits approval."""

import time
from collections.abc import Sequence

from layerfair.admin_actions.audit import Action, Change
from layerfair.admin_actions.round_control import get_retained_version
from layerfair.errors import RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.aborts import refuse_aborted_version
from layerfair.rounds.last_known import LastKnown, LastKnownByVersion
from layerfair.rounds.records import Published, StoredEvaluation, get_record, get_revisions
from layerfair.rounds.releases.records import CandidateResults, Release
from layerfair.rounds.releases.transitions import (
    CHANGE_RANGES,
    ReleaseChange,
    check_candidate_scores,
)


def _describe_release(release: Release) -> dict[str, object]:
    return {"number": release.number, "version": release.version, "digest": release.model.digest}


def release_version(
    version: int,
    evaluations: Sequence[StoredEvaluation],
    earlier_scores: LastKnown,
    last_known: LastKnownByVersion,
) -> Action:
    """Release `version`, with a report of its `evaluations` and the others' `earlier_scores`.

    Retention deletes the key that this compares, so a released model is never collected.
    """
    version_key = keys.build_key(keys.VERSIONS, version)

    def plan_change(snapshot: Snapshot) -> Change:
        check_candidate_scores(snapshot, last_known)
        change, reason = (
            ReleaseChange(snapshot, time.time(), last_known),
            f"an administrator released version {version}",
        )
        retained = get_retained_version(snapshot, version)
        refuse_aborted_version(retained)
        release = change.add_release(retained, evaluations, "administrator", reason, earlier_scores)
        comparison = Transaction(get_revisions(snapshot, version_key))
        return Change(change.build_transaction().merge(comparison), _describe_release(release))

    return Action("model.release", {"version": version}, [*CHANGE_RANGES, version_key], plan_change)


def release_candidate(number: int, last_known: LastKnownByVersion) -> Action:
    results_key = keys.build_key(keys.CANDIDATE_RESULTS, number)

    def plan_change(snapshot: Snapshot) -> Change:
        check_candidate_scores(snapshot, last_known)
        change = ReleaseChange(snapshot, time.time(), last_known)
        published = get_record(snapshot, keys.PUBLISHED, Published)
        candidate = change.releases.find_recommended_candidate(published)
        if candidate is None or candidate.number != number:
            raise RequestError(
                "conflict",
                f"candidate {number} does not await approval; "
                + (f"candidate {candidate.number} does" if candidate else "none does"),
            )
        results = get_record(snapshot, results_key, CandidateResults)
        reason = f"an administrator approved candidate {number}"
        evaluations = [pair.candidate for pair in results.pairs]
        release = change.add_release(
            candidate, evaluations, "administrator", reason, results.last_known
        )
        return Change(change.build_transaction(), _describe_release(release))

    return Action(
        "model.release", {"candidate": number}, [*CHANGE_RANGES, results_key], plan_change
    )
