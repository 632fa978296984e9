"""An anonymous report agrees with the whole one, and holds nothing that names another member."""

import json
import math
from collections.abc import Iterator
from typing import Any

from layerfair.verification.check_reports import list_distinct_reports
from layerfair.verification.history import Document, History, Violation

_SHARED_FIELDS = ("digest", "update_count")
_MAX_ROUNDING_ERROR = 0.0010001


def check_anonymous_reports(history: History) -> Iterator[Violation]:
    reports = {(r["round_number"], r["revision"]): r for r in list_distinct_reports(history)}
    for event in history.select_events("anonymous_report", 200):
        view = event.response
        if (report := reports.get((view["round_number"], view["revision"]))) is None:
            continue
        text, other_ids = json.dumps(view), report["members"].keys() - {event.member_id}
        if named_ids := sorted(key for key in other_ids if json.dumps(key) in text):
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


def list_wrongly_rounded_fields(view: Document, report: Document, member_id: str) -> list[str]:
    others = [entry["accuracy"] for key, entry in report["members"].items() if key != member_id]
    exact_others = sorted(accuracy for accuracy in others if accuracy is not None)
    pairs = {
        "headline": (view["headline"], report["headline"]),
        "scores": (view["scores"].get("accuracy"), report["scores"].get("accuracy")),
        "other_accuracies": (view["other_accuracies"], exact_others),
    }
    names = [name for name, pair in pairs.items() if not _is_rounded_from(*pair)]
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
