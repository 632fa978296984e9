"""P2 and P4: versions only increase, each has one digest, and none comes from a minority."""

from collections import defaultdict
from collections.abc import Iterator

from layerfair.verification.history import RELEASE_KINDS, Event, History, Violation
from layerfair.verification.release_timeline import iterate_digests
from layerfair.verification.timeline import (
    Watermark,
    build_published_watermark,
    iterate_published_versions,
)
from layerfair.verification.updates import build_update_traces


def check_downloads(history: History) -> Iterator[Violation]:
    """A new download is linearizable: no older than any version that anyone saw before it."""
    published = build_published_watermark(history)
    for event in history.select_events("model", 200, 204):
        known_version = published.get_value_before(event.start)
        after_version = event.request["after_version"]
        version: int = event.response["version"] if event.status == 200 else after_version
        if version < known_version:
            yield Violation(
                "P2.stale_read",
                f"version {version} was the latest after {known_version}: {event.describe()}",
            )
        if event.status == 200 and after_version is not None and version <= after_version:
            yield Violation(
                "P2.after_version", f"{version=} with {after_version=}: {event.describe()}"
            )
    for event in history.select_events("model"):
        if event.code == "ModelVersionError":
            yield Violation("P2.stale_read", f"{event.response['detail']}: {event.describe()}")
    for event in history.select_events("model", 200) + history.select_events("resume", 206):
        expected_digest = event.request.get("digest", event.response["digest"])
        # Client verifies the SHA-256 itself, and does not expose the bytes.
        if event.response.get("sha256", expected_digest) != expected_digest:
            yield Violation("P2.content", f"the body is not {expected_digest}: {event.describe()}")


def check_resumed_downloads(history: History) -> Iterator[Violation]:
    observations = defaultdict(list)
    for event in history.select_events("model", 200):
        observations[event.member_id].append((event.end, event.response["version"]))
    received = {member_id: Watermark(values) for member_id, values in observations.items()}
    for event in history.select_events("resume", 206):
        known_version = received[event.member_id].get_value_before(event.start)
        if event.response["version"] < known_version:
            yield Violation(
                "P2.resume",
                f"version {event.response['version']} was resumed after {known_version}: "
                f"{event.describe()}",
            )


def check_step_chains(history: History) -> Iterator[Violation]:
    """Steps are sent only if they are smaller than the model, and cross no restored version."""
    snapshot_versions = [
        number
        for number, report in history.final_reports.items()
        if report["restored_version"] is not None or report["is_replacement"]
    ]
    for event in history.select_events("model", 200):
        response = event.response
        if step_count := response.get("step_count"):
            is_crossing = any(0 <= response["version"] - v < step_count for v in snapshot_versions)
            if is_crossing or response["body_size"] >= response["model_size"]:
                yield Violation("P2.step_chain", f"{response} in the {event.describe()}")


def check_digests(history: History) -> Iterator[Violation]:
    events_by_version: dict[int, dict[str, Event]] = defaultdict(dict)
    for event, version, digest in iterate_published_versions(history):
        events_by_version[version].setdefault(digest, event)
    for version, event_by_digest in events_by_version.items():
        if len(event_by_digest) > 1:
            sources = [f"{digest} in the {e.describe()}" for digest, e in event_by_digest.items()]
            yield Violation("P4.fork", f"version {version} has digests {' and '.join(sources)}")


def check_restored_digests(history: History) -> Iterator[Violation]:
    """A rollback or a restore publishes exactly the bytes of the earlier version or release."""
    digests = {version: digest for _, version, digest in iterate_published_versions(history)}
    releases = {number: digest for _, number, digest in iterate_digests(history, "release")}
    for number, report in history.final_reports.items():
        if release := report["restored_release"]:
            if releases.get(release, report["digest"]) != report["digest"]:
                yield Violation("P2.rollback", f"version {number} differs from release {release}")
            continue
        for version in {report["restore_version"], report["restored_version"]} - {None}:
            if digests.get(version, report["digest"]) != report["digest"]:
                yield Violation("P2.rollback", f"version {number} differs from version {version}")


def check_isolated_servers(history: History) -> Iterator[Violation]:
    """A server without a majority starts no download and admits no update."""
    kinds = ("model", *RELEASE_KINDS)
    intervals = [(e, e.start) for kind in kinds for e in history.select_events(kind, 200)]
    intervals += [
        (trace.receipts[0], trace.uploads[0].start)
        for trace in build_update_traces(history).values()
        if trace.receipts and trace.uploads
    ]
    for fault in history.faults:
        if fault.isolation_interval is None:
            continue
        isolation_start, isolation_end = fault.isolation_interval
        for event, start in intervals:
            if isolation_start < start and event.end < isolation_end:
                urls = [event.server_url] if event.server_url else history.header["server_urls"]
                if set(urls) <= set(fault.isolated_urls):
                    yield Violation(
                        "P4.minority_answered", f"during {fault.kind}: {event.describe()}"
                    )
