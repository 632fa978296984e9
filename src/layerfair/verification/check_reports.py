"""P3 and P5: a committed report is permanent, and holds the evaluations of its own version."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterator

from layerfair.verification.history import Document, Event, History, Violation
from layerfair.verification.timeline import (
    Watermark,
    build_committed_watermark,
    iterate_published_versions,
)
from layerfair.verification.updates import build_update_traces

_FROZEN_FIELDS = (
    "version",
    "digest",
    "updates",
    "rejected_updates",
    "evaluations",
    "restore_version",
    "removed_member_ids",
    "strategy",
    "layers",
)
_EVALUATION_FIELDS = ("loss", "accuracy", "sample_count")
_MIN_COSINE = -1e-6
_MAX_HISTORY_SHARE = 0.5
_MIN_EVALUATION_WINDOW_ROUNDS = 32


def check_report_permanence(history: History) -> Iterator[Violation]:
    committed = build_committed_watermark(history)
    revision_observations = defaultdict(list)
    for event in history.select_events("report", 200):
        report = event.response
        revision_observations[report["round_number"]].append((event.end, report["revision"]))
    revisions = {number: Watermark(values) for number, values in revision_observations.items()}
    first_reports: dict[tuple[int, int], Document] = {}
    for event in history.select_events("report", 200, 404):
        report, requested = event.response, event.request["round_number"]
        known_round = committed.get_value_before(event.start)
        if event.status == 404:
            if (requested or 1) <= known_round:
                yield Violation("P3.report_lost", f"{event.request}: {event.describe()}")
            continue
        number, revision = report["round_number"], report["revision"]
        known_revision = revisions[number].get_value_before(event.start)
        if requested not in (None, number) or event.request["revision"] not in (None, revision):
            yield Violation("P5.wrong_report", f"{number=} {revision=} for {event.request}")
        elif (requested is None and number < known_round) or (
            event.request["revision"] is None and revision < known_revision
        ):
            yield Violation(
                "P3.report_stale",
                f"round {number} revision {revision} after round {known_round} and revision "
                f"{known_revision}: {event.describe()}",
            )
        first = first_reports.setdefault((number, revision), report)
        final = history.final_reports[number]
        changed = {name for name in first if first[name] != report.get(name)}
        changed |= {name for name in _FROZEN_FIELDS if final[name] != report[name]}
        if changed:
            yield Violation(
                "P3.report_changed",
                f"round {number} revision {revision} has other {sorted(changed)}: "
                f"{event.describe()}",
            )


def check_report_statistics(history: History) -> Iterator[Violation]:
    for report in _list_distinct_reports(history):
        name = f"round {report['round_number']} revision {report['revision']}"
        accuracies = sorted(entry["accuracy"] for entry in _get_evaluated_members(report).values())
        if len(report["members"]) != history.header["member_count"] or not accuracies:
            yield Violation("P5.members", f"{name} has the members {report['members']}")
            continue
        square_sum = len(accuracies) * sum(value**2 for value in accuracies)
        expected_values = {
            "version": report["round_number"],
            "coverage": len(accuracies) / len(report["members"]),
            "fairness_score": sum(accuracies) ** 2 / square_sum if square_sum else 1.0,
            "mean_accuracy": statistics.fmean(accuracies),
            "worst_decile_accuracy": statistics.fmean(accuracies[: -(-len(accuracies) // 10)]),
        }
        for field, expected in expected_values.items():
            if not math.isclose(report[field], expected, rel_tol=1e-9):
                yield Violation("P5.score", f"{name} has {field}={report[field]}; {expected=}")
        for layer in report["layers"]:
            if layer["min_cosine"] < _MIN_COSINE or layer["history_share"] >= _MAX_HISTORY_SHARE:
                yield Violation("fairness.layer", f"{name} has the layer {layer}")


def check_evaluations(history: History) -> Iterator[Violation]:
    """Every reported value is the member's first evaluation of that version's digest."""
    digests = {version: digest for _, version, digest in iterate_published_versions(history)}
    committed = build_committed_watermark(history)
    candidates: dict[tuple[str, int], list[Document]] = defaultdict(list)
    saved_times: dict[tuple[str, int], float] = {}
    for event, version in _list_evaluation_requests(history):
        key, evaluation = (event.member_id, version), event.request["evaluation"]
        is_saved, is_refused = 200 <= event.status < 300, 400 <= event.status < 500
        if evaluation["digest"] != digests[version]:
            if is_saved:
                yield Violation("P5.wrong_digest", f"version {version}: {event.describe()}")
        elif event.status == 410:
            # The newest committed round is at most 2 beyond those that members know of.
            if committed.get_value_before(event.end) + 2 - version < _MIN_EVALUATION_WINDOW_ROUNDS:
                yield Violation("P5.window", f"version {version}: {event.describe()}")
        # Client may have sent an earlier attempt with an unknown outcome.
        elif event.start < saved_times.get(key, math.inf) and not (is_refused and event.server_url):
            candidates[key].append(evaluation)
            if is_saved:
                saved_times.setdefault(key, event.end)

    for report in _list_distinct_reports(history):
        version = report["version"]
        for evaluated_version, entries in (
            (version, _get_evaluated_members(report)),
            (version - 1, report["evaluations"]),
        ):
            for member_id, entry in entries.items():
                sent = candidates[member_id, evaluated_version]
                if not any(all(entry[f] == e[f] for f in _EVALUATION_FIELDS) for e in sent):
                    yield Violation(
                        "P5.accuracy",
                        f"round {report['round_number']} revision {report['revision']} has "
                        f"{entry} for {member_id} and version {evaluated_version}; sent {sent}",
                    )
    if history.select_events("audit", 200):
        for member_id, version in saved_times:
            final = history.final_reports.get(version)
            if final and member_id not in _get_evaluated_members(final):
                yield Violation("P5.evaluation_lost", f"round {version} lacks {member_id}")


def _list_evaluation_requests(history: History) -> list[tuple[Event, int]]:
    """Return (request, version) in order of completion, with the evaluations that updates carry."""
    requests = [(event, event.request["version"]) for event in history.select_events("evaluation")]
    requests += [
        (upload, upload.request["base_version"])
        for trace in build_update_traces(history).values()
        for upload in trace.uploads
        if trace.has_original_content(upload)
    ]
    return sorted(requests, key=lambda request: request[0].end)


def _list_distinct_reports(history: History) -> list[Document]:
    reports = [event.response for event in history.select_events("report", 200)]
    return list({(r["round_number"], r["revision"]): r for r in reports}.values())


def _get_evaluated_members(report: Document) -> dict[str, Document]:
    return {key: entry for key, entry in report["members"].items() if entry["accuracy"] is not None}
