"""P2 to P4 for releases: their numbers only increase, each has one digest, and none is lost."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from layerfair.verification.history import RELEASE_KINDS, Document, Event, History, Violation
from layerfair.verification.release_timeline import (
    is_undone_by_restore,
    is_version_release,
    iterate_current_releases,
    iterate_digests,
    list_whole_reports,
)
from layerfair.verification.timeline import Watermark, iterate_published_versions

_FROZEN_FIELDS = ("digest", "version", "origin", "reason", "released_at", "candidate_number")


def check_release_order(history: History) -> Iterator[Violation]:
    """The current release is linearizable: no older than any that anyone received before."""
    known = Watermark(
        (event.end, number) for event, number, _ in iterate_digests(history, "release")
    )
    for event, release in iterate_current_releases(history):
        number, known_number = release and release["number"], known.get_value_before(event.start)
        if (number or 0) < known_number:
            yield Violation(
                "P2.release_stale", f"release {number} after {known_number}: {event.describe()}"
            )
    for event in history.select_events("release") + history.select_events("candidate"):
        if event.code == "ModelVersionError":
            yield Violation("P2.release_stale", f"{event.response['detail']}: {event.describe()}")


def check_release_digests(history: History) -> Iterator[Violation]:
    for kind in RELEASE_KINDS:
        events_by_number: dict[int, dict[str, Event]] = defaultdict(dict)
        for event, number, digest in iterate_digests(history, kind):
            events_by_number[number].setdefault(digest, event)
        for number, events in events_by_number.items():
            if len(events) > 1:
                sources = " and ".join(f"{d} in the {e.describe()}" for d, e in events.items())
                yield Violation("P4.release_fork", f"{kind} {number} has digests {sources}")
        for event in history.select_events(kind, 200):
            digest = event.request.get("digest") or event.response["digest"]
            # Client verifies the SHA-256 itself, and does not expose the bytes.
            if event.response.get("sha256", digest) != digest:
                yield Violation(
                    "P2.release_content", f"the body is not {digest}: {event.describe()}"
                )


def _differ_only_by_late_evaluations(first: Document, second: Document) -> bool:
    """Return whether one report of a released version has the other's evaluations, and more."""
    shorter, longer = sorted((first["members"], second["members"]), key=len)
    return (
        is_version_release(first)
        and all(first[name] == second[name] for name in _FROZEN_FIELDS)
        and all(longer.get(member_id) == entry for member_id, entry in shorter.items())
        and len(shorter) < len(longer)
    )


def check_release_permanence(history: History) -> Iterator[Violation]:
    """A release keeps its report, which only late evaluations change. Old candidates' expire."""
    received_times: dict[int, float] = {}
    for event, number, _ in iterate_digests(history, "release"):
        if not is_undone_by_restore(history, event):
            received_times[number] = min(event.end, received_times.get(number, event.end))
    for event in history.select_events("release_report", 404):
        if received_times.get(event.request["number"], event.start) < event.start:
            yield Violation("P3.release_lost", f"{event.request}: {event.describe()}")
    for kind in RELEASE_KINDS:
        earlier_events: dict[int, list[Event]] = defaultdict(list)
        for event in list_whole_reports(history, kind):
            events = earlier_events[number := event.response["number"]]
            if any(
                not _differ_only_by_late_evaluations(earlier.response, event.response)
                # A restore withdraws the candidate that was open in the backup.
                and not (kind == "candidate" and is_undone_by_restore(history, events[0]))
                and not (
                    is_version_release(event.response) and is_undone_by_restore(history, earlier)
                )
                for earlier in events
            ):
                yield Violation("P3.release_report_changed", f"{kind} {number}: {event.describe()}")
            events.append(event)


def check_release_sources(history: History) -> Iterator[Violation]:
    """A release has the weights that its origin names, and each winner is released once."""
    release_events = list_whole_reports(history, "release")
    releases = [event.response for event in release_events]
    decisions = list_whole_reports(history, "candidate")
    candidates = {number: digest for _, number, digest in iterate_digests(history, "candidate")}
    versions = {version: digest for _, version, digest in iterate_published_versions(history)}
    counts = Counter(r["candidate_number"] for r in releases if r["origin"] != "backup")

    def has_valid_source(release: Document, is_undone: bool) -> bool:
        digest = release["digest"]
        if release["origin"] == "backup":
            return any(r["digest"] == digest and r["number"] < release["number"] for r in releases)
        if (number := release["candidate_number"]) is None:
            is_version: bool = versions.get(release["version"], digest) == digest
            return is_version and release["origin"] in ("administrator", "rollback")
        # A restore withdraws the backup's open candidate, also if that won after the backup.
        allowed = {"won", "withdrawn"} if is_undone else {"won"}
        outcomes = {e.response["outcome"] for e in decisions if e.response["number"] == number}
        return outcomes <= allowed and (candidates.get(number), counts[number]) == (digest, 1)

    for event in release_events:
        if not has_valid_source(release := event.response, is_undone_by_restore(history, event)):
            fields = ("number", "origin", "version", "candidate_number", "digest")
            yield Violation("P5.release_source", str({name: release[name] for name in fields}))
    is_automatic = history.header["settings"]["release_approval"] == "automatic"
    if is_automatic and history.select_events("audit", 200):
        for event in decisions:
            number, is_undone = event.response["number"], is_undone_by_restore(history, event)
            if event.response["outcome"] == "won" and not (is_undone or counts[number]):
                yield Violation("P3.release_lost", f"candidate {number} won, and has no release")
