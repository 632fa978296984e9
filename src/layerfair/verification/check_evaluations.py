"""P5: every reported value is that member's first evaluation of that version's digest."""

import math
import statistics
from collections import defaultdict
from collections.abc import Iterator

from layerfair.verification.check_reports import get_evaluated_members, list_distinct_reports
from layerfair.verification.check_scores import get_score_version
from layerfair.verification.history import Document, Event, History, Violation
from layerfair.verification.timeline import (
    bound_newest_version,
    build_committed_watermark,
    iterate_published_versions,
)
from layerfair.verification.updates import build_update_traces

_FIELDS_BY_STATE = {
    "evaluated": ("loss", "accuracy", "metrics", "sample_count"),
    "failed": ("loss", "sample_count"),
    "no_rows": ("sample_count",),
}
_MIN_EVALUATION_WINDOW_ROUNDS = 32

_MemberVersion = tuple[str, int]


def check_evaluation_responses(history: History) -> Iterator[Violation]:
    digests = {version: digest for _, version, digest in iterate_published_versions(history)}
    committed = build_committed_watermark(history)
    for event in history.select_events("evaluation", 204, 410, 422):
        version = event.request["version"]
        has_right_digest = event.request["evaluation"]["digest"] == digests[version]
        if event.status == 410:
            newest_possible = bound_newest_version(history, committed.get_value_before(event.end))
            if newest_possible - version < _MIN_EVALUATION_WINDOW_ROUNDS:
                yield Violation("P5.window", f"version {version}: {event.describe()}")
        elif has_right_digest != (event.status == 204):
            yield Violation("P5.wrong_digest", f"{event.request}: {event.describe()}")


def check_reported_evaluations(history: History) -> Iterator[Violation]:
    candidates, saved_keys = _find_first_evaluations(history)
    for report in list_distinct_reports(history):
        for member_id, version, values in _iterate_reported_values(report):
            sent = candidates[member_id, version]
            if not any(has_values(evaluation, values) for evaluation in sent):
                yield Violation(
                    "P5.accuracy",
                    f"round {report['round_number']} revision {report['revision']} has "
                    f"{values} for {member_id} and version {version}; sent {sent}",
                )
    if history.select_events("audit", 200):
        for member_id, version in saved_keys:
            final = history.final_reports.get(version)
            if final and member_id not in get_evaluated_members(final):
                yield Violation("P5.evaluation_lost", f"round {version} lacks {member_id}")


def get_reported_values(entry: Document) -> Document:
    """Return the fields of a member's entry that must equal those that it sent."""
    return {field: entry.get(field) for field in _FIELDS_BY_STATE[entry.get("state", "evaluated")]}


def has_values(evaluation: Document, values: Document) -> bool:
    """Return whether `evaluation` has `values`, in which the field `metric:NAME` is one score."""
    metrics = evaluation.get("metrics") or {}
    # A round's `evaluations` have the balanced accuracy of a confusion matrix among their metrics.
    reported = (values.get("metrics") or {}).get("balanced_accuracy")
    recalls = [
        r[i] / sum(r) for i, r in enumerate(evaluation.get("confusion_matrix", ())) if any(r)
    ]
    if recalls and reported is not None and math.isclose(reported, statistics.fmean(recalls)):
        evaluation = evaluation | {"metrics": {"balanced_accuracy": reported} | metrics}
    fields = evaluation | {f"metric:{name}": score for name, score in metrics.items()}
    return all(fields.get(field) == value for field, value in values.items())


def _iterate_reported_values(report: Document) -> Iterator[tuple[str, int, Document]]:
    """Yield (member ID, evaluated version, values) for everything that a report attributes."""
    for version, entries in (
        (report["version"], get_evaluated_members(report)),
        (report["version"] - 1, report["evaluations"]),
    ):
        for member_id, entry in entries.items():
            yield member_id, version, get_reported_values(entry)
    for member_id, entry in report["members"].items():
        if "last_known_accuracy" in entry:
            yield member_id, entry["last_known_version"], {"accuracy": entry["last_known_accuracy"]}
        for name, score in entry.get("last_known_metrics", {}).items():
            yield member_id, get_score_version(entry, name), {f"metric:{name}": score}


def _find_first_evaluations(
    history: History,
) -> tuple[dict[_MemberVersion, list[Document]], list[_MemberVersion]]:
    """Return the evaluations that may have been the first, and the keys that certainly have one."""
    digests = {version: digest for _, version, digest in iterate_published_versions(history)}
    candidates = defaultdict(list)
    saved_times: dict[_MemberVersion, float] = {}
    for event, version in _list_evaluation_requests(history):
        key, evaluation = (event.member_id, version), event.request["evaluation"]
        # A refused call of Client may have made an earlier attempt with an unknown outcome.
        is_refused = 400 <= event.status < 500 and event.server_url is not None
        is_late = event.start > saved_times.get(key, math.inf)
        if evaluation["digest"] == digests[version] and not (is_refused or is_late):
            candidates[key].append(evaluation)
            if 200 <= event.status < 300:
                saved_times.setdefault(key, event.end)
    return candidates, list(saved_times)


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
