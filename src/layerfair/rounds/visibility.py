"""Reduce a report to what one member may read under `report_visibility = "anonymous"`.

The result is built from a list of permitted fields. A new field of `Report` therefore fails the
type check until it is handled here, and is never disclosed by default.
"""

from collections.abc import Collection, Iterable
from typing import cast

from layerfair.protocol.report import Report, Summary


def anonymize_summary(summary: Summary, own_metric_names: Collection[str]) -> Summary:
    """Return the `Summary` fields without the losses and without names unique to another member."""
    fields = {name: value for name, value in summary.items() if name in Summary.__annotations__}
    return {
        **cast(Summary, fields),
        "loss_summary": None,
        "metrics": {
            name: metric
            for name, metric in summary["metrics"].items()
            if metric["all_members"]["member_count"] > 1 or name in own_metric_names
        },
    }


def anonymize_report(report: Report, member_id: str) -> Report:
    """Keep the summary and the entries of `member_id`, and of the others only sorted accuracies."""

    def keep_own_id(member_ids: Iterable[str]) -> list[str]:
        return [member_id] if member_id in member_ids else []

    members, evaluations = report["members"], report["evaluations"]
    own_metrics = members[member_id].get("metrics", {}) if member_id in members else {}
    return {
        **anonymize_summary(report, own_metrics),
        "visibility": "anonymous",
        "members": {key: members[key] for key in keep_own_id(members)},
        "other_accuracies": sorted(
            result["accuracy"]
            for key, result in members.items()
            if key != member_id and result["accuracy"] is not None
        ),
        "behind_member_ids": keep_own_id(report["behind_member_ids"]),
        "outlier_member_ids": keep_own_id(report["outlier_member_ids"]),
        "layers": [
            {**layer, "relaxed_member_ids": keep_own_id(layer["relaxed_member_ids"])}
            for layer in report["layers"]
        ],
        "updates": [update for update in report["updates"] if update["member_id"] == member_id],
        "rejected_updates": [
            update for update in report["rejected_updates"] if update["member_id"] == member_id
        ],
        "evaluations": {key: evaluations[key] for key in keep_own_id(evaluations)},
        "restore_version": report["restore_version"],
        "removed_member_ids": keep_own_id(report["removed_member_ids"]),
    }
