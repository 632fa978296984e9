"""Converts aggregator settings and state of formats 1 to 4 to the current format."""

from dataclasses import replace
from typing import Any

from layerfair.aggregation.settings import AggregationSettings
from layerfair.protocol.lineage import Lineage

# Each setting's earlier default, and the last checkpoint format that had it.
_CHANGED_DEFAULTS = {
    "initial_step_size": (1.0, 1),
    "min_step_size": (0.01, 1),
    "max_step_size": (300.0, 1),
    "momentum": (0.7, 1),
    "max_priority_ratio": (10.0, 1),
    "max_history_age": (800, 3),
}
# The fields of format 4 that format 5 groups into records.
_GUARD_FIELDS = (
    "last_good_version",
    "good_version_count",
    "restore_count",
    "regression_excess",
    "rise_count",
    "mean_rise",
    "has_loss_doubled",
    "failures",
)
_NORM_FIELDS = (
    "update_norms",
    "peak_norm",
    "peak_member_count",
    "version_norms",
    "step_norm",
    "is_step_long",
    "unconfirmed_step_norm",
)


def migrate_settings(settings: AggregationSettings, format_version: int) -> AggregationSettings:
    """Replace the defaults of checkpoint format `format_version` by the current defaults."""
    names = [
        name
        for name, (default, last_format_version) in _CHANGED_DEFAULTS.items()
        if format_version <= last_format_version and getattr(settings, name) == default
    ]
    return replace(settings, **{name: getattr(AggregationSettings(), name) for name in names})


def migrate_state(fields: Any) -> Any:
    """Convert the decoded JSON of an older `AggregatorState`. Return other values unchanged."""
    if not isinstance(fields, dict):
        return fields
    converters = (_convert_format_1, _convert_format_2, _convert_format_3, _convert_format_4)
    for format_version, convert_fields in enumerate(converters, start=1):
        if fields.get("format_version") == format_version:
            fields = convert_fields(fields)
    return fields


def _convert_format_1(fields: dict[str, Any]) -> dict[str, Any]:
    step = fields["step"]
    return _remove_fields(
        fields, "typical_agreement", "recovery_round_count", "has_suspected_veto"
    ) | {
        "has_blocking_suspect": fields["has_suspected_veto"],
        "format_version": 2,
        # The stored step size may have diverged.
        "step": step and {"base_size": 1.0, "applied_size": step["applied_size"]},
        "losses": {
            member_id: _remove_fields(loss, "stagnation") | {"good_loss": loss["latest"]}
            for member_id, loss in fields["losses"].items()
        },
        "history": {
            member_id: _remove_fields(stored, "retention")
            for member_id, stored in fields["history"].items()
        },
    }


def _convert_format_2(fields: dict[str, Any]) -> dict[str, Any]:
    step, guard_reports = fields.get("step"), fields.get("guard_reports", {})
    # The peak norm may be from a discarded version.
    is_peak_valid = not fields.get("discarded_versions")
    return _remove_fields(fields, "guard_reports") | {
        "format_version": 3,
        "step": step and _remove_fields(step, "limit_share", "progress", "has_loss_fallen"),
        "losses": {
            member_id: _convert_loss(loss, guard_reports.get(member_id))
            for member_id, loss in fields.get("losses", {}).items()
        },
        "suspects": {
            member_id: _remove_fields(suspect, "log_losses")
            for member_id, suspect in fields.get("suspects", {}).items()
        },
        "peak_member_count": len(fields.get("update_norms", {})) * is_peak_valid,
    }


def _convert_format_3(fields: dict[str, Any]) -> dict[str, Any]:
    # Any version so far may have applied a stored update. Readers lower this bound if they can.
    version = fields.get("version", 0)
    member_ids = sorted({*fields.get("update_norms", {}), *fields.get("losses", {})})
    return _remove_fields(fields, "buffer_norms") | {
        "format_version": 4,
        "history": {
            member_id: stored | {"applied_version": version}
            for member_id, stored in fields.get("history", {}).items()
        },
        "buffers": {
            name: {"member_norms": [(member_id, norm) for member_id in member_ids]}
            for name, norm in fields.get("buffer_norms", {}).items()
        },
    }


def _convert_format_4(fields: dict[str, Any]) -> dict[str, Any]:
    restores = Lineage.from_ranges(fields.get("discarded_versions", ())).restores
    moved_names = ("discarded_versions", "has_direction", *_GUARD_FIELDS, *_NORM_FIELDS)
    return _remove_fields(fields, *moved_names) | {
        "format_version": 5,
        "guard": {name: fields[name] for name in _GUARD_FIELDS if name in fields},
        "norms": {name: fields[name] for name in _NORM_FIELDS if name in fields},
        "history": {
            "updates": fields.get("history", {}),
            "has_direction": fields.get("has_direction", False),
        },
        "lineage": {"entries": [[*pair, "restore"] for pair in restores]},
    }


def _convert_loss(loss: dict[str, Any], guard_report: dict[str, Any] | None) -> dict[str, Any]:
    """Complete a loss record of format 2, which kept the regression guard's references apart."""
    latest = loss["latest"]
    added = {
        "smoothed": latest if loss["smoothed"] is None else loss["smoothed"],
        "highest": max(latest, loss["first"]),
        "previous": latest,
    }
    if guard_report:
        added["good_loss"] = guard_report["good_loss"]
        added["good_score"] = guard_report.get("good_accuracy")
    return loss | added


def _remove_fields(fields: dict[str, Any], *names: str) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if name not in names}
