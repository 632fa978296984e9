"""What the responses of a history say about releases and candidates."""

import json
from collections.abc import Iterator

from layerfair.verification.history import Document, Event, History, ReleaseKind

BACKUP_RESTORE_KIND = "backup_restore"


def list_whole_reports(history: History, kind: ReleaseKind) -> list[Event]:
    """Return the first response with each distinct report, in order."""
    events: dict[str, Event] = {}
    for event in history.select_events(f"{kind}_report", 200):
        events.setdefault(json.dumps(_omit_own_results(event.response), sort_keys=True), event)
    return list(events.values())


def _omit_own_results(report: Document) -> Document:
    """Named reports differ between their readers in `own_result`."""
    shared = {name: value for name, value in report.items() if name != "own_result"}
    if release := report.get("release"):
        shared["release"] = _omit_own_results(release)
    return shared


def is_version_release(report: Document) -> bool:
    """Return whether the report gains the late evaluations of the version that was released."""
    return "origin" in report and report["candidate_number"] is None


def iterate_current_releases(history: History) -> Iterator[tuple[Event, Document | None]]:
    """Yield every response to a request for the current release, with None if it has none."""
    events = history.select_events("release", 200, 404)
    events += [
        e for e in history.select_events("release_report", 200, 404) if not e.request["number"]
    ]
    for event in events:
        yield event, event.response if event.status == 200 else None
    for event in history.select_events("status", 200):
        yield event, event.response["releases"]["current"]


def iterate_digests(history: History, kind: ReleaseKind) -> Iterator[tuple[Event, int, str]]:
    """Yield (event, number, digest) wherever a response names a model of `kind`."""
    for event_kind in (kind, f"{kind}_report", f"anonymous_{kind}_report"):
        for event in history.select_events(event_kind, 200):
            yield event, event.response["number"], event.response["digest"]
    fields = (
        ["current"]
        if kind == "release"
        else ["open_candidate", "last_candidate", "pending_candidate"]
    )
    for event in history.select_events("status", 200):
        for entry in filter(None, map(event.response["releases"].get, fields)):
            yield event, entry["number"], entry["digest"]
    for event in history.select_events("candidate_report", 200) if kind == "release" else ():
        if release := event.response["release"]:
            yield event, event.response["release_number"], release["digest"]


def is_undone_by_restore(history: History, event: Event) -> bool:
    """Return whether the restore of a backup may have discarded what `event` observed.

    Such a fault lasts from the start of the backup until the old servers have stopped.
    """
    return any(
        fault.kind == BACKUP_RESTORE_KIND and fault.start < event.end and event.start < fault.end
        for fault in history.faults
    )
