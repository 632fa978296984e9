"""An anonymous report agrees with the whole one, and holds nothing that names another member."""

import math
from collections.abc import Iterator, Set
from typing import Any

from layerfair.verification.check_reports import list_distinct_reports
from layerfair.verification.history import Document, History, Violation

_SHARED_FIELDS = ("digest", "update_count")
# Their values are names from the model or from layerfair, which may equal a member's ID.
_NON_MEMBER_FIELDS = {
    *("layer_names", "tensor_names", "status", "state", "metric", "strategy", "visibility"),
    *("encoding", "step_encoding", "update_direction", "update_id", "release_approval"),
    *("origin", "outcome", "report_visibility"),
}
_ACCURACY_FIELDS = ("mean_accuracy", "worst_decile_accuracy", "accuracy_standard_deviation")
_MAX_SMALL_GROUP_SIZE = 10
_MAX_ROUNDING_ERROR = 0.0010001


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


def _is_rounded_from(actual: Any, exact: Any, scale: float = 1) -> bool:
    if isinstance(exact, list):
        return len(actual) == len(exact) and all(map(_is_rounded_from, actual, exact))
    if isinstance(exact, dict):
        return isinstance(actual, dict) and all(
            _is_rounded_from(actual.get(name), value, 100 if name == "gap_points" else 1)
            for name, value in exact.items()
        )
    if isinstance(exact, float) and isinstance(actual, float):
        return abs(actual - exact) <= scale * _MAX_ROUNDING_ERROR
    return bool(actual == exact)


def _is_rounded(value: float | None) -> bool:
    return value is None or value == round(value, 3)


def _list_disclosing_fields(view: Document, member_id: str, exact_others: list[float]) -> list[str]:
    """Return the fields that have an unrounded accuracy, a loss, or a small group's score."""
    accuracy, evaluator_count = view["scores"].get("accuracy") or {}, len(exact_others) + 1
    figures = [
        group[name]
        for groups in (accuracy, view["headline"] or {})
        for group in filter(None, map(groups.get, ("all_members", "evaluated")))
        for name in ("mean", "worst_decile", "largest_members")
        # Statistics of accuracies that need no rounding are exact.
        if not all(map(_is_rounded, exact_others)) or group["member_count"] > evaluator_count
    ]
    if not all(map(_is_rounded, exact_others)):
        figures += map(view.get, _ACCURACY_FIELDS)
    own = view["members"].get(member_id) or {}
    class_scores = {name: view["scores"].get(name) or {} for name in ("recall", "precision")}
    is_disclosing = {
        "other_accuracies": not all(map(_is_rounded, view["other_accuracies"])),
        "statistics": not all(map(_is_rounded, figures)),
        "loss_summary": view["loss_summary"] is not None,
        "small groups": any(
            (own.get(name) is not None) < group["member_count"] <= _MAX_SMALL_GROUP_SIZE
            for name, groups in class_scores.items()
            for group in filter(None, groups.values())
        ),
    }
    return [name for name, value in is_disclosing.items() if value]


def list_wrongly_rounded_fields(view: Document, report: Document, member_id: str) -> list[str]:
    others = [entry["accuracy"] for key, entry in report["members"].items() if key != member_id]
    exact_others = sorted(accuracy for accuracy in others if accuracy is not None)
    pairs = {
        "headline": (view["headline"], report["headline"]),
        "scores": (view["scores"].get("accuracy"), report["scores"].get("accuracy")),
        "other_accuracies": (view["other_accuracies"], exact_others),
    }
    names = [name for name, pair in pairs.items() if not _is_rounded_from(*pair)]
    names += _list_disclosing_fields(view, member_id, exact_others)
    # Reports of releases have no revisions, whose differences would disclose an exact accuracy.
    if "revision" not in report:
        score = report["fairness_score"]
        is_rounded = view["fairness_score"] == (score and round(score, 4))
        return names if is_rounded else [*names, "fairness_score"]
    own = [entry["accuracy"] for entry in view["members"].values() if entry["accuracy"] is not None]
    values = own + view["other_accuracies"]
    if square_sum := len(values) * sum(value**2 for value in values):
        is_equal = math.isclose(sum(values) ** 2 / square_sum, view["fairness_score"] or 0)
        names += [] if is_equal else ["fairness_score"]
    if values == own + exact_others and view["fairness_score"] != report["fairness_score"]:
        names.append("fairness_score")
    return names
