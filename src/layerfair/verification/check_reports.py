"""P3 and P5: a committed report is permanent, and its scores follow from its members' entries."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterator

from layerfair.protocol.receipts import ABORTED_ROUND_REASON
from layerfair.verification.check_scores import compute_worst_decile, list_wrong_scores
from layerfair.verification.history import Document, History, Violation
from layerfair.verification.timeline import (
    Watermark,
    build_committed_watermark,
)

_FROZEN_FIELDS = (
    "version",
    "digest",
    "updates",
    "rejected_updates",
    "evaluations",
    "restore_version",
    "removed_member_ids",
    "strategy",
    "policy_settings",
    "policy_version",
    "step_encoding",
    "layers",
    "is_aborted",
)
MIN_COSINE = -1e-6
_MAX_HISTORY_SHARE = 0.4 + 1e-9
_MAX_OUTLIER_SHARE = 0.05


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
        # Each revision adds exactly one member's evaluation.
        evaluated, final_evaluated = get_evaluated_members(report), get_evaluated_members(final)
        if len(final_evaluated) - len(evaluated) != final["revision"] - revision or any(
            final_evaluated.get(member_id) != entry for member_id, entry in evaluated.items()
        ):
            changed.add("members")
        if changed:
            yield Violation(
                "P3.report_changed",
                f"round {number} revision {revision} has other {sorted(changed)}: "
                f"{event.describe()}",
            )


def check_removed_members(history: History) -> Iterator[Violation]:
    """No member is revoked in a run, so a removal means that the servers lost its stored data."""
    for round_number, report in history.final_reports.items():
        if member_ids := report["removed_member_ids"]:
            yield Violation("P3.data_lost", f"round {round_number} continued without {member_ids}")


def check_aborted_rounds(history: History) -> Iterator[Violation]:
    """An aborted round had no scores and commits no update, and no round continues its version."""
    reports = history.final_reports
    restored_versions = {report["restored_version"] for report in reports.values()}
    for report in list_distinct_reports(history):
        number, member_ids = report["round_number"], list_aborted_member_ids(report)
        if not report["is_aborted"]:
            if member_ids:
                yield Violation("P1.aborted", f"committed round {number} rejects {member_ids}")
            continue
        states = [entry.get("state") for entry in report["members"].values()]
        if report["updates"] or states.count("evaluated") >= report["revision"]:
            yield Violation("P1.aborted", f"round {number} was aborted with updates or scores")
        successor = reports.get(number + 1)
        is_continued = (
            successor and successor["restored_version"] is None and not successor["is_replacement"]
        )
        if member_ids and (is_continued or number in restored_versions):
            yield Violation("P1.aborted", f"training continued from the aborted round {number}")


def check_report_statistics(history: History) -> Iterator[Violation]:
    for report in list_distinct_reports(history):
        name = f"round {report['round_number']} revision {report['revision']}"
        if len(report["members"]) != history.header["member_count"]:
            yield Violation("P5.members", f"{name} has the members {report['members']}")
            continue
        for description in list_wrong_scores(report):
            yield Violation("P5.score", f"{name} has {description}")
        for field, expected in _compute_statistics(report).items():
            actual = report.get(field)
            is_close = None not in (actual, expected) and math.isclose(
                report[field], expected, rel_tol=1e-9
            )
            if actual != expected and not is_close:
                yield Violation("P5.score", f"{name} has {field}={actual}; {expected=}")
        if not get_evaluated_members(report) and not report["is_aborted"]:
            yield Violation("P5.unevaluated", f"{name} was committed without an evaluation")
        max_outlier_count = min(
            max(1, _MAX_OUTLIER_SHARE * len(report["members"])),
            max(0, len(report["updates"]) - 1) // 3,
        )
        relaxed_ids = {key for layer in report["layers"] for key in layer["relaxed_member_ids"]}
        for layer in report["layers"]:
            if (
                (layer["min_cosine"] < MIN_COSINE and report["strategy"] != "average")
                or layer["history_share"] > _MAX_HISTORY_SHARE
                or len(relaxed_ids) > max_outlier_count
            ):
                yield Violation("fairness.layer", f"{name} has the layer {layer}")


def _compute_statistics(report: Document) -> Document:
    """Return the fields that follow from the listed members."""
    members, evaluated = report["members"].values(), get_evaluated_members(report)
    accuracies = [entry["accuracy"] for entry in members if entry["accuracy"] is not None]
    counts = {
        "version": report["round_number"],
        "update_count": len(report["updates"]),
        "evaluation_count": len(evaluated),
        "coverage": len(evaluated) / len(members),
    }
    if not accuracies:
        return counts | dict.fromkeys(("mean_accuracy", "worst_decile_accuracy"))
    scores = {
        "accuracy_standard_deviation": statistics.pstdev(accuracies),
        "mean_accuracy": statistics.fmean(accuracies),
        "worst_decile_accuracy": compute_worst_decile(accuracies),
    }
    return counts | scores


def list_aborted_member_ids(report: Document) -> set[str]:
    """Return the members whose updates were applied to the version, and then rejected."""
    entries = report["rejected_updates"]
    return {entry["member_id"] for entry in entries if entry.get("reason") == ABORTED_ROUND_REASON}


def list_distinct_reports(history: History) -> list[Document]:
    reports = [event.response for event in history.select_events("report", 200)]
    return list({(r["round_number"], r["revision"]): r for r in reports}.values())


def get_evaluated_members(report: Document) -> dict[str, Document]:
    """Return the members that sent an evaluation, even a failed one or one without an accuracy."""
    return {key: entry for key, entry in report["members"].items() if "sample_count" in entry}
