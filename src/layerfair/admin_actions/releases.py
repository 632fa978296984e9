"""The administrator's release of a version, or of the candidate that awaits approval."""

import time
from collections.abc import Mapping, Sequence
from dataclasses import replace
from typing import Any

from layerfair.admin_actions.attachments import refuse_later_attachments
from layerfair.admin_actions.audit import Action, Change
from layerfair.admin_actions.round_control import VersionChangedError, get_retained_version
from layerfair.aggregation.member_harm import add_clear_falls
from layerfair.errors import RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.aborts import refuse_aborted_version
from layerfair.rounds.comparisons import StoredComparison, record_promotion_falls
from layerfair.rounds.last_known import LastKnown, LastKnownByVersion
from layerfair.rounds.records import Published, StoredEvaluation, get_record, get_revisions
from layerfair.rounds.releases.records import PROMOTION_SCORES_SEPARATOR, CandidateResults, Release
from layerfair.rounds.releases.transitions import (
    CHANGE_RANGES,
    ReleaseChange,
    check_candidate_scores,
)

VersionScores = tuple[Sequence[StoredEvaluation], LastKnown]
"""A version's evaluations, and the last known scores of its report."""


def _describe_release(release: Release) -> dict[str, object]:
    return {"number": release.number, "version": release.version, "digest": release.model.digest}


def _describe_promotion(promotion: Mapping[str, Any]) -> str:
    comparison = promotion["comparison"]
    reason = (
        f"an administrator promoted release {comparison['challenger_release']} of model "
        f"{promotion['challenger_name']}, after {comparison['compared_member_count']} of "
        f"{comparison['eligible_member_count']} members had compared it with the release"
    )
    if (result := comparison["result"]) is None:
        return reason
    scores = (
        f"{result[key]['challenger']:.4g} against {result[key]['champion']:.4g} for {label}"
        for key, label in (("worst_decile", "the worst 10%"), ("all_members", "all"))
    )
    return f"{reason}{PROMOTION_SCORES_SEPARATOR}{result['metric']:.80} {', and '.join(scores)}"


def release_version(
    version: int,
    scores: VersionScores | None,
    last_known: LastKnownByVersion,
    promotion: Mapping[str, Any] | None = None,
    comparisons: Sequence[StoredComparison] = (),
    latest_comparisons: Sequence[StoredComparison] = (),
) -> Action:
    """Release `version`, with a report of its `scores`, which are None if it was not retained.

    `comparisons` are those of the challenger's release, in a `promotion`. For the other members,
    a clear fall in `latest_comparisons`, which include its earlier releases, counts.
    Retention deletes the key that this compares, so a released model is never collected.
    """
    version_key = keys.build_key(keys.VERSIONS, version)
    reason, promotion_details = f"an administrator released version {version}", {}
    if promotion:
        reason, promotion_details = _describe_promotion(promotion), {"promotion": promotion}

    def plan_change(snapshot: Snapshot) -> Change:
        check_candidate_scores(snapshot, last_known)
        change = ReleaseChange(snapshot, time.time(), last_known)
        retained = get_retained_version(snapshot, version)
        refuse_aborted_version(retained)
        refuse_later_attachments(snapshot, version)
        if scores is None:
            raise VersionChangedError(version)
        evaluations, earlier_scores = scores
        if (current := change.releases.current) and (comparisons or latest_comparisons):
            compared = [item for item in comparisons if item.digests[1] == current.model.digest]
            state = change.decision_state
            falls = record_promotion_falls(state.falls, compared, change.primary_metric)
            compared_ids = {item.challenger.member_id for item in compared}
            outdated = [c for c in latest_comparisons if c.challenger.member_id not in compared_ids]
            earlier_falls = record_promotion_falls({}, outdated, change.primary_metric)
            falls = add_clear_falls(falls, earlier_falls)
            change.decision_state = replace(state, falls=falls, winner=None)
        release = change.add_release(retained, evaluations, "administrator", reason, earlier_scores)
        comparison = Transaction(get_revisions(snapshot, version_key))
        details = _describe_release(release) | promotion_details
        return Change(change.build_transaction().merge(comparison), details)

    arguments = {"version": version, **promotion_details}
    return Action(
        "model.release", arguments, [*CHANGE_RANGES, version_key, keys.ATTACHMENTS], plan_change
    )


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
