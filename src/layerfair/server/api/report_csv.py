"""A report as CSV, with one row per member."""

import csv
import io
import re
from collections.abc import Iterator

from layerfair.protocol.report import MemberResult, Report
from layerfair.protocol.report_columns import (
    get_last_known_version,
    get_member_state,
    list_metric_names,
)

_COLUMNS = (
    "round_number",
    "member_id",
    "has_update",
    "accuracy",
    "accuracy_low",
    "accuracy_high",
    "sample_count",
    "loss",
    "balanced_accuracy",
    "recall",
    "precision",
    "last_known_accuracy",
    "last_known_version",
    "last_known_balanced_accuracy",
    "last_known_recall",
    "last_known_precision",
    "state",
    "is_behind",
    "is_outlier",
    "uses_local_tensors",
    "last_evaluated_version",
    "update_direction",
    "refusal_code",
    "last_known_balanced_accuracy_version",
)


def _escape_semicolons(text: str) -> str:
    """In some locales, spreadsheets start a cell after each semicolon, even within quotes."""
    return re.sub(r';(?=[\s"]*[-=+@])', ";'", text)


def _escape_member_id(member_id: str, has_text_ids: bool) -> str:
    """Return a cell that no spreadsheet evaluates. `has_text_ids` also stops number parsing."""
    member_id = _escape_semicolons(member_id)
    if has_text_ids:
        return '="' + member_id.replace('"', '""') + '"'
    return f"'{member_id}" if member_id.lstrip().startswith(("=", "+", "-", "@")) else member_id


def _list_last_known_cells(member: MemberResult) -> dict[str, object]:
    cells: dict[str, object] = {}
    for name, value in member.get("last_known_metrics", {}).items():
        cells[f"last_known_metric:{name}"] = value
        cells[f"last_known_version:{name}"] = get_last_known_version(name, member)
    if member.get("last_known_balanced_accuracy") is not None:
        version = get_last_known_version("balanced_accuracy", member)
        cells["last_known_balanced_accuracy_version"] = version
    return cells


def _iterate_rows(report: Report, has_text_ids: bool) -> Iterator[dict[str, object]]:
    directions = {update["member_id"]: update["update_direction"] for update in report["updates"]}
    behind_ids, outlier_ids = set(report["behind_member_ids"]), set(report["outlier_member_ids"])
    for member_id, member in report["members"].items():
        low, high = member.get("confidence_interval", (None, None))
        yield {
            **member,
            **_list_last_known_cells(member),
            "state": get_member_state(member),
            **{f"metric:{name}": value for name, value in member.get("metrics", {}).items()},
            "member_id": _escape_member_id(member_id, has_text_ids),
            "has_update": member_id in directions,
            "update_direction": directions.get(member_id),
            "is_behind": member_id in behind_ids,
            "is_outlier": member_id in outlier_ids,
            "accuracy_low": low,
            "accuracy_high": high,
        }
    for accuracy in report["other_accuracies"]:
        yield {"state": "evaluated", "accuracy": accuracy}


def format_csv(report: Report, has_text_ids: bool) -> str:
    """Return the CSV text. It starts with a byte order mark, by which spreadsheets detect UTF-8."""
    output = io.StringIO()
    output.write("\ufeff")
    prefixes, names = (
        ("metric", "last_known_metric", "last_known_version"),
        list_metric_names(report),
    )
    columns = [*_COLUMNS, *(f"{prefix}:{name}" for prefix in prefixes for name in names)]
    writer = csv.DictWriter(output, columns, extrasaction="ignore")
    writer.writerow({column: _escape_semicolons(column) for column in columns})
    writer.writerows(
        {"round_number": report["round_number"], **row}
        for row in _iterate_rows(report, has_text_ids)
    )
    return output.getvalue()
