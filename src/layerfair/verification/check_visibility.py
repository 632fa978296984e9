"""An anonymous report agrees with the whole one, and holds nothing that names another member."""

import json
from collections.abc import Iterator

from layerfair.verification.check_reports import list_distinct_reports
from layerfair.verification.history import Document, History, Violation

_SHARED_FIELDS = ("digest", "fairness_score", "headline", "scores", "update_count")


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
        if changed := [name for name, value in expected.items() if view[name] != value]:
            yield Violation(
                "P5.anonymous_report",
                f"{changed} differ from the whole report in the {event.describe()}",
            )


def _list_expected_fields(report: Document, member_id: str) -> Document:
    others = [entry["accuracy"] for key, entry in report["members"].items() if key != member_id]
    return {name: report[name] for name in _SHARED_FIELDS} | {
        "members": {member_id: report["members"].get(member_id)},
        "updates": [update for update in report["updates"] if update["member_id"] == member_id],
        "other_accuracies": sorted(accuracy for accuracy in others if accuracy is not None),
    }
