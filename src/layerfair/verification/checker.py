"""Runs every check on a history."""

from collections import Counter
from dataclasses import dataclass

from layerfair.errors import ConfigurationError
from layerfair.verification import (
    check_evaluations,
    check_release_reports,
    check_releases,
    check_reports,
    check_responses,
    check_steps,
    check_updates,
    check_versions,
    check_visibility,
)
from layerfair.verification.coverage import count_encodings
from layerfair.verification.gaps import FaultGap, measure_gaps
from layerfair.verification.history import History, Violation
from layerfair.verification.replay import replay_rounds
from layerfair.verification.updates import build_update_traces

RELEASE_CHECKS = (
    check_releases.check_release_order,
    check_releases.check_release_digests,
    check_releases.check_release_permanence,
    check_releases.check_release_sources,
    check_release_reports.check_pairs,
    check_release_reports.check_release_results,
    check_release_reports.check_release_visibility,
)
_CHECKS = (
    *RELEASE_CHECKS,
    check_updates.check_receipts,
    check_updates.check_stale_refusals,
    check_updates.check_round_membership,
    check_versions.check_downloads,
    check_versions.check_resumed_downloads,
    check_versions.check_step_chains,
    check_versions.check_digests,
    check_versions.check_restored_digests,
    check_versions.check_isolated_servers,
    check_reports.check_report_permanence,
    check_reports.check_removed_members,
    check_reports.check_aborted_rounds,
    check_reports.check_report_statistics,
    check_evaluations.check_evaluation_responses,
    check_evaluations.check_reported_evaluations,
    check_visibility.check_anonymous_reports,
    check_steps.check_step_conflicts,
    check_steps.check_step_lengths,
    check_responses.check_errors,
    check_responses.check_completion,
)
# The checks assume the first status's values.
_FIXED_SETTINGS = (
    "max_staleness",
    "retained_versions",
    "retained_releases",
    "release_approval",
    "report_visibility",
)


@dataclass(frozen=True)
class CheckResult:
    """`response_counts` has keys such as "update 409 stale_update"; status 0 is no response."""

    violations: list[Violation]
    replayed_round_count: int
    max_replay_error: float
    receipt_counts: dict[str, int]
    response_counts: dict[str, int]
    encoding_counts: dict[str, int]
    longest_gap_seconds: float
    fault_gaps: list[FaultGap]


def _check_fixed_settings(history: History) -> None:
    initial = history.header["settings"]
    for event in history.select_events("status", 200):
        settings = event.response.get("settings") or initial
        for name in _FIXED_SETTINGS:
            if (value := settings.get(name)) != initial.get(name):
                raise ConfigurationError(
                    f"this history cannot be checked: {name} changed from {initial.get(name)!r} "
                    f"to {value!r} during the run; repeat it with a new deployment"
                )


def check_history(history: History) -> CheckResult:
    """Raise ConfigurationError if a changed setting may explain the violations."""
    violations = [violation for check in _CHECKS for violation in check(history)]
    replay = replay_rounds(history)
    if replay.violation:
        violations.append(replay.violation)
    if violations:
        _check_fixed_settings(history)
    receipts = [trace.final_receipt for trace in build_update_traces(history).values()]
    responses = sorted(f"{e.kind} {e.status} {e.code}".strip() for e in history.events)
    return CheckResult(
        violations,
        replay.round_count,
        replay.max_error,
        dict(Counter(receipt["state"] for receipt in receipts if receipt)),
        dict(Counter(responses)),
        count_encodings(history),
        *measure_gaps(history),
    )
