"""An anonymous report agrees with the whole one, and holds nothing that names another member."""

import math
import re
import statistics
from collections.abc import Iterable, Iterator, Set
from typing import Any

from layerfair.verification.check_reports import list_distinct_reports
from layerfair.verification.check_scores import (
    compute_fairness_score,
    compute_version_fairness,
    compute_worst_decile,
    get_score,
    is_close,
    list_entries,
    list_scores,
    summarize_last_known,
)
from layerfair.verification.history import Document, History, Violation

_SHARED_FIELDS = ("digest", "update_count")
# Their values are names from the model or from layerfair, which may equal a member's ID.
_NON_MEMBER_FIELDS = {
    *("layer_names", "tensor_names", "status", "state", "metric", "strategy", "visibility"),
    *("encoding", "step_encoding", "update_direction", "update_id", "release_approval"),
    *("origin", "outcome", "report_visibility", "primary_metric", "fairness_metric"),
    "refusal_code",
}
_FLAT_FIELD = re.compile("(mean|worst_decile|largest_members)_(.+)")


def _iterate_texts(value: Any, field: str = "") -> Iterator[str]:
    """Yield the strings of `value` that could be a member's ID."""
    if isinstance(value, dict):
        for name, item in value.items():
            if (field.endswith("members") and isinstance(item, dict)) or field == "evaluations":
                yield name
            yield from _iterate_texts(item, name)
    elif isinstance(value, list):
        for item in value:
            yield from _iterate_texts(item, field)
    elif isinstance(value, str) and field not in _NON_MEMBER_FIELDS:
        yield value


def list_named_ids(view: Document, member_ids: Set[str]) -> list[str]:
    return sorted(member_ids & set(_iterate_texts(view)))


def check_anonymous_reports(history: History) -> Iterator[Violation]:
    reports = {(r["round_number"], r["revision"]): r for r in list_distinct_reports(history)}
    for event in history.select_events("anonymous_report", 200):
        view = event.response
        if (report := reports.get((view["round_number"], view["revision"]))) is None:
            continue
        if named_ids := list_named_ids(view, report["members"].keys() - {event.member_id}):
            yield Violation("privacy.report", f"{named_ids} are named in the {event.describe()}")
        expected = _list_expected_fields(report, event.member_id)
        changed = [name for name, value in expected.items() if view[name] != value]
        changed += list_wrongly_rounded_fields(view, report, event.member_id)
        if changed:
            yield Violation(
                "P5.anonymous_report",
                f"{changed} differ from the whole report in the {event.describe()}",
            )


def _list_expected_fields(report: Document, member_id: str) -> Document:
    return {name: report[name] for name in _SHARED_FIELDS} | {
        "members": {member_id: report["members"].get(member_id)},
        "updates": [update for update in report["updates"] if update["member_id"] == member_id],
    }


def _list_published_scores(
    entries: Iterable[Document], metric: str, is_known: bool, is_named: bool = False
) -> list[float]:
    """Return the result of `list_scores`, rounded and in ascending order."""
    scores = list_scores(entries, metric, is_known, is_named)
    return sorted(round(round(100 * score, 1) / 100, 3) for score in scores)


def _compute_groups(entries: list[Document], metric: str, is_named: bool = False) -> Document:
    def compute_group(values: list[float]) -> Document | None:
        if not values:
            return None
        mean, lowest = statistics.fmean(values), compute_worst_decile(values)
        common = {"member_count": len(values), "mean": mean, "largest_members": None}
        if is_named:
            highest = -compute_worst_decile([-value for value in values])
            return common | {"lowest_decile": lowest, "highest_decile": highest}
        return common | {"worst_decile": lowest, "gap_points": 100 * (mean - lowest)}

    return {
        "all_members": compute_group(_list_published_scores(entries, metric, True, is_named)),
        "evaluated": compute_group(_list_published_scores(entries, metric, False)),
    }


def _compute_anonymous_fields(view: Document, report: Document, member_id: str) -> Document:
    """Return the statistics that follow from the published scores of the whole `report`."""
    members, entries = report["members"], list_entries(report)
    others = [entry for key, entry in members.items() if key != member_id]
    metric = (report["headline"] or {}).get("metric")
    if metric == "balanced_accuracy" != report["primary_metric"]:
        metric = "accuracy" if "accuracy" in report["scores"] else None
    names = [name for name in (metric, "accuracy") if name]
    measured = {name: _list_published_scores(entries, name, False) for name in names}
    fairness_metric, accuracies = next(filter(measured.get, names), None), measured["accuracy"]
    values = measured.get(fairness_metric, [])
    if "revision" in report and fairness_metric:  # It has the reader's exact score.
        own_score = get_score(members.get(member_id, {}), fairness_metric)
        values = _list_published_scores(others, fairness_metric, False)
        values += [] if own_score is None else [own_score]
    scores = {name: _compute_groups(entries, name) for name in report["scores"].keys() & names}
    expected = {
        "headline": metric
        and {
            "metric": metric,
            **_compute_groups(entries, metric),
            **summarize_last_known(entries, metric),
            "fairness_score": compute_fairness_score(_list_published_scores(entries, metric, True)),
        },
        "scores": scores,
        "metrics": {metric: _compute_groups(entries, metric, True)}
        if metric and metric not in scores
        else {},
        "loss_summary": None,
        "anonymous_statistics": None,
        "fairness_metric": fairness_metric,
        "fairness_score": compute_version_fairness(values, entries),
        "fairness_angle": math.atan2(statistics.pstdev(values), statistics.fmean(values))
        if values
        else None,
        "accuracy_standard_deviation": statistics.pstdev(accuracies) if accuracies else None,
        "other_accuracies": _list_published_scores(others, "accuracy", False),
        "other_scores": _list_published_scores(others, metric, False) if metric else [],
    }
    for match in filter(None, map(_FLAT_FIELD.fullmatch, view)):
        expected[match[0]] = (scores.get(match[2], {}).get("evaluated") or {}).get(match[1])
    return expected


def list_wrongly_rounded_fields(view: Document, report: Document, member_id: str) -> list[str]:
    """Return the fields of `view` that are not exactly those of the rounded, published scores."""
    expected = _compute_anonymous_fields(view, report, member_id)
    return [name for name, value in expected.items() if not is_close(view.get(name), value)]
