"""Converts format-1 aggregator settings and state to the current format."""

from dataclasses import replace
from typing import Any

from layerfair.aggregation.settings import AggregationSettings

_CHANGED_DEFAULTS = {
    "initial_step_size": 1.0,
    "min_step_size": 0.01,
    "max_step_size": 300.0,
    "momentum": 0.7,
    "max_priority_ratio": 10.0,
}


def migrate_settings(settings: AggregationSettings) -> AggregationSettings:
    """Replace the values that were defaults in format 1 by the current defaults."""
    names = [name for name, value in _CHANGED_DEFAULTS.items() if getattr(settings, name) == value]
    return replace(settings, **{name: getattr(AggregationSettings(), name) for name in names})


def migrate_state(fields: Any) -> Any:
    """Convert the decoded JSON of an older `AggregatorState`. Return other values unchanged."""
    if not isinstance(fields, dict):
        return fields
    if isinstance(suspects := fields.get("suspects"), dict):
        fields = fields | {"suspects": {key: _migrate_suspect(suspects[key]) for key in suspects}}
    if "guard_reports" in fields:
        fields = _merge_guard_reports(fields)
    if fields.get("format_version") != 1:
        return fields
    step = fields["step"]
    return _remove_fields(
        fields, "typical_agreement", "recovery_round_count", "has_suspected_veto"
    ) | {
        "has_blocking_suspect": fields["has_suspected_veto"],
        "format_version": 2,
        # The stored size may have run away. It restarts at 1, with steps of at most one typical
        # update norm until losses fall.
        "step": step
        and {"base_size": 1.0, "applied_size": step["applied_size"], "limit_share": 1 / 3},
        "losses": {
            member_id: _remove_fields(loss, "stagnation") | {"good_loss": loss["latest"]}
            for member_id, loss in fields["losses"].items()
        },
        "history": {
            member_id: _remove_fields(stored, "retention")
            for member_id, stored in fields["history"].items()
        },
    }


def _merge_guard_reports(fields: dict[str, Any]) -> dict[str, Any]:
    """Move the references of format 2's regression guard into the members' loss records."""
    references = {
        member_id: {"good_loss": report["good_loss"], "good_score": report.get("good_accuracy")}
        for member_id, report in fields["guard_reports"].items()
    }
    losses = {key: loss | references.get(key, {}) for key, loss in fields["losses"].items()}
    return _remove_fields(fields, "guard_reports") | {"losses": losses}


def _migrate_suspect(fields: Any) -> Any:
    """Convert a count of contradictory rounds, of which 10 made an outlier."""
    is_count = isinstance(fields, dict) and isinstance(fields.get("score"), int)
    return {"outlier_score": float(fields["score"] >= 10)} if is_count else fields


def _remove_fields(fields: dict[str, Any], *names: str) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if name not in names}
