"""P5 for releases and candidates: a report holds evaluations of exactly its weights."""

import math
from collections import defaultdict
from collections.abc import Iterator

from layerfair.rounds.visibility import anonymize_reason
from layerfair.verification.check_evaluations import get_reported_values, has_values
from layerfair.verification.check_scores import list_wrong_scores
from layerfair.verification.check_visibility import list_named_ids, list_wrongly_rounded_fields
from layerfair.verification.history import RELEASE_KINDS, Document, Event, History, Violation
from layerfair.verification.release_timeline import (
    is_undone_by_restore,
    is_version_release,
    list_whole_reports,
)

_SHARED_FIELDS = ("digest", "version", "evaluation_count", "reason")


def _has_right_digests(event: Event) -> bool:
    notice, pair = event.request["notice"], event.request["pair"]
    digests = [pair.get(name, {}).get("digest") for name in ("candidate", "release")]
    return digests == [notice["digest"], notice["release_digest"]]


def _is_reported_as(evaluation: Document | None, entry: Document | None) -> bool:
    if evaluation is None or entry is None:
        return evaluation is entry
    return has_values(evaluation, get_reported_values(entry))


def check_pairs(history: History) -> Iterator[Violation]:
    """A candidate's report has each member's first pair of evaluations, if one was saved."""
    first_pairs: dict[tuple[int, str], list[Document]] = defaultdict(list)
    saved_times: dict[int, dict[str, float]] = defaultdict(dict)
    for event in history.select_events("pair"):
        number, is_valid = event.request["notice"]["number"], _has_right_digests(event)
        is_late = event.start > saved_times[number].get(event.member_id, math.inf)
        # The repetition of a saved pair is acknowledged without a check.
        is_repeated = bool(first_pairs[number, event.member_id])
        if (event.status == 422) if is_valid else (event.status == 204 and not is_repeated):
            yield Violation("P5.wrong_digest", f"{event.request}: {event.describe()}")
        # A refused call of Client may have made an earlier attempt with an unknown outcome.
        is_refused = 400 <= event.status < 500 and event.server_url is not None
        if is_valid and not (is_late or is_refused):
            first_pairs[number, event.member_id].append(event.request["pair"])
            if event.status == 204 and not is_undone_by_restore(history, event):
                saved_times[number].setdefault(event.member_id, event.end)
    for event in list_whole_reports(history, "candidate"):
        report, number = event.response, event.response["number"]
        for member_id, entry in report["members"].items():
            if not any(
                _is_reported_as(pair["candidate"], entry)
                and _is_reported_as(pair.get("release"), report["release_members"].get(member_id))
                for pair in first_pairs[number, member_id]
            ):
                sent = first_pairs[number, member_id]
                yield Violation(
                    "P5.release_accuracy", f"candidate {number} lacks {sent} of {member_id}"
                )
        if lost_ids := sorted(saved_times[number].keys() - report["members"].keys()):
            yield Violation("P5.release_evaluation_lost", f"candidate {number} lacks {lost_ids}")


def check_release_results(history: History) -> Iterator[Violation]:
    """Each entry is that member's evaluation of the report's digest, and the scores follow."""
    sent: dict[tuple[str, str], list[Document]] = defaultdict(list)
    for event in history.events:
        bodies = [event.request.get("evaluation"), *event.request.get("pair", {}).values()]
        for evaluation in filter(None, bodies):
            sent[event.member_id, evaluation["digest"]].append(evaluation)
    for kind in RELEASE_KINDS:
        for event in list_whole_reports(history, kind):
            report, name = event.response, f"{kind} {event.response['number']}"
            for member_id, entry in report["members"].items():
                evaluations = sent[member_id, report["digest"]]
                if not any(_is_reported_as(evaluation, entry) for evaluation in evaluations):
                    yield Violation("P5.release_accuracy", f"{name} has {entry} for {member_id}")
            if not _has_right_scores(report):
                yield Violation("P5.release_score", f"{name} has {report}")


def _has_right_scores(report: Document) -> bool:
    entries = report["members"].values()
    if report["evaluation_count"] != len(entries):
        return False
    if not any(entry["state"] == "evaluated" for entry in entries):
        return not (report["headline"] or report.get("origin") == "comparison")
    return not list_wrong_scores(report)


def _identify_report(report: Document) -> tuple[object, ...]:
    """Return what two forms of one state of a report have in common."""
    identity = report["number"], report.get("decided_at")
    return (*identity, report["evaluation_count"]) if is_version_release(report) else identity


def check_release_visibility(history: History) -> Iterator[Violation]:
    """A member's form of a report agrees with the whole one, and names no other member."""
    member_ids = {event.member_id for event in history.select_events("update")}
    views = [(e, e.response["releases"]) for e in history.select_events("status", 200)]
    for kind in RELEASE_KINDS:
        reports = {
            _identify_report(e.response): e.response for e in list_whole_reports(history, kind)
        }
        for event in history.select_events(f"anonymous_{kind}_report", 200):
            views.append((event, view := event.response))
            report = reports.get(_identify_report(view))
            if report and (changed := _list_changed_fields(view, report, event.member_id)):
                yield Violation(
                    "P5.anonymous_release_report",
                    f"{changed} differ from the whole report in the {event.describe()}",
                )
    for event, view in views:
        named_ids = list_named_ids(view, member_ids - {event.member_id})
        if named_ids and event.member_id in member_ids:
            yield Violation("privacy.release", f"{named_ids} are named in the {event.describe()}")


def _list_changed_fields(view: Document, report: Document, member_id: str) -> list[str]:
    expected = {name: report[name] for name in _SHARED_FIELDS}
    outcome = "won" if report.get("origin") == "comparison" else report.get("outcome")
    if outcome:
        expected["reason"] = anonymize_reason(outcome, report["reason"])
    expected["own_result"] = report["members"].get(member_id)
    for name in report.keys() & {"members", "release_members"}:
        expected[name] = {key: entry for key, entry in report[name].items() if key == member_id}
    changed = [name for name, value in expected.items() if view[name] != value]
    return changed + list_wrongly_rounded_fields(view, report, member_id)
