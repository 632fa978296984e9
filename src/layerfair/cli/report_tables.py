"""The text form of a report."""

from __future__ import annotations

import math
from collections.abc import Collection
from typing import TYPE_CHECKING

import typer

from layerfair._support.text import format_count
from layerfair.cli.output import format_percentage, format_score, format_time, print_table
from layerfair.protocol.report_columns import list_metric_names

if TYPE_CHECKING:  # Importing pydantic would slow down every command.
    from layerfair.protocol.releases import CandidateReport, ReleaseReport
    from layerfair.protocol.report import MemberResult, Metric, Report, Score


def format_score_name(name: str) -> str:
    return name.replace("_", " ").capitalize()


def print_round_report(report: Report, member_limit: int | None) -> None:
    typer.echo(
        f"Round {report['round_number']}, revision {report['revision']}, committed "
        f"{format_time(report['committed_at'])} (SHA-256 {report['digest'][:12]})"
    )
    if headline := report["headline"]:
        figures = headline["all_members"]
        typer.echo(
            f"{format_score_name(headline['metric'])} of the worst 10%, absent members included: "
            f"{format_percentage(figures['worst_decile'])}\n"
            f"Gap to the five largest members: {figures['gap_points']:z.1f} points; "
            f"Jain's index {headline['fairness_score']:.4f}"
        )
    fairness_score = report["fairness_score"]
    typer.echo(
        f"{format_count(report['update_count'], 'update')}; {report['evaluation_count']} of "
        f"{report['member_count']} members evaluated ({format_percentage(report['coverage'])})"
        + ("" if fairness_score is None else f"; their fairness score {fairness_score:.4f}")
    )
    for line in _list_events(report):
        typer.echo(line)
    _print_statistics(report)
    participant_ids = {update["member_id"] for update in report["updates"]}
    _print_members(report, member_limit, participant_ids, set(report["behind_member_ids"]))


def print_release_report(
    report: ReleaseReport | CandidateReport, member_limit: int | None, noun: str = "Release"
) -> None:
    typer.echo(
        f"{noun} {report['number']} (version {report['version']}, "
        f"SHA-256 {report['digest'][:12]}), "
        f"evaluated by {format_count(report['evaluation_count'], 'member')}\n"
        f"{str(report.get('outcome', 'released')).capitalize()}: {report['reason']}"
    )
    if headline := report["headline"]:
        figures = headline["all_members"]
        typer.echo(
            f"Headline: {headline['metric'].replace('_', ' ')} of the "
            f"{format_count(figures['member_count'], 'member')} with a known score: worst 10% "
            f"{format_percentage(figures['worst_decile'])}, "
            f"mean {format_percentage(figures['mean'])}"
        )
    for line in _describe_accuracy_fallback(report):
        typer.echo(line)
    _print_statistics(report)
    _print_members(report, member_limit)


def print_candidate_report(report: CandidateReport, member_limit: int | None) -> None:
    print_release_report(report, member_limit, "Candidate")
    if release := report["release"]:
        typer.echo(f"\nRelease {report['release_number']}, on the same rows")
        report = {**report, **release, "members": report["release_members"], "other_accuracies": []}
        _print_statistics(report)
        _print_members(report, member_limit)


def _print_statistics(report: Report | ReleaseReport | CandidateReport) -> None:
    if report["scores"]:
        typer.echo()
        print_table(
            ["", ">Worst 10%", ">Mean", ">Five largest", ">Gap, points", ">Worst 10% of evaluated"],
            (_list_score_cells(name, score) for name, score in report["scores"].items()),
        )
    losses = [("Loss", report["loss_summary"])] if report["loss_summary"] else []
    if metrics := [*report["metrics"].items(), *losses]:
        typer.echo()
        print_table(
            ["", ">Lowest 10%", ">Mean", ">Highest 10%", ">Five largest", ">Members"],
            (_list_metric_cells(name, metric) for name, metric in metrics),
        )
    typer.echo()


def _describe_accuracy_fallback(report: Report | ReleaseReport | CandidateReport) -> list[str]:
    lines = []
    headline, balanced = report["headline"], report["scores"].get("balanced_accuracy")
    if headline and balanced:
        count = headline["all_members"]["member_count"] - balanced["all_members"]["member_count"]
        if count:
            lines.append(
                f"The figures above use the accuracy of {format_count(count, 'member')} "
                "without a confusion matrix"
            )
    return lines


def _list_events(report: Report) -> list[str]:
    lines = _describe_accuracy_fallback(report)
    if count := report["failed_evaluation_count"]:
        lines.append(f"{format_count(count, 'evaluation')} failed with a NaN or infinite loss")
    if count := report["local_tensor_evaluation_count"]:
        lines.append(f"{format_count(count, 'evaluation')} used local tensors")
    if report["outlier_member_ids"]:
        lines.append(f"Outliers: {', '.join(report['outlier_member_ids'])}")
    if report["is_replacement"]:
        return [*lines, "An administrator replaced the model"]
    if report["restore_reason"]:
        return [*lines, f"Restored: {report['restore_reason']}"]
    return lines + [
        f"Rejected from {update['member_id']}: {update['reason']}"
        for update in report["rejected_updates"]
    ]


def _list_score_cells(name: str, score: Score) -> list[str]:
    figures, evaluated = score["all_members"], score["evaluated"]
    return [
        format_score_name(name),
        format_percentage(figures["worst_decile"]),
        format_percentage(figures["mean"]),
        format_percentage(figures["largest_members"]),
        f"{figures['gap_points']:z.1f}",
        format_percentage(evaluated["worst_decile"] if evaluated else None),
    ]


def _list_metric_cells(name: str, metric: Metric) -> list[str]:
    figures = metric["all_members"]
    return [
        name,
        format_score(figures["lowest_decile"]),
        format_score(figures["mean"]),
        format_score(figures["highest_decile"]),
        format_score(figures["largest_members"]),
        str(figures["member_count"]),
    ]


def _get_headline_value(member: MemberResult) -> float | None:
    """Return the member's balanced accuracy or accuracy, if necessary the last known one."""
    if member.get("state") == "evaluated":
        value = member.get("balanced_accuracy", member["accuracy"])
        return _get_last_known_value(member) if value is None else value
    return _get_last_known_value(member)


def _get_last_known_value(member: MemberResult) -> float | None:
    return member.get("last_known_balanced_accuracy", member.get("last_known_accuracy"))


def _describe_state(member: MemberResult, is_behind: bool) -> str:
    state = member.get("state", "absent").replace("_", " ")
    return state + ", behind" * is_behind + ", local tensors" * ("uses_local_tensors" in member)


def _describe_last_known(member: MemberResult, is_balanced: bool) -> str:
    parts = []
    if member.keys() & {"last_known_accuracy", "last_known_balanced_accuracy"}:
        label = "accuracy " * (is_balanced and "last_known_balanced_accuracy" not in member)
        value = format_percentage(_get_last_known_value(member))
        parts.append(f"{label}{value} at version {member['last_known_version']}")
    if "last_evaluated_version" in member:
        parts.append(f"last evaluated version {member['last_evaluated_version']}")
    if "has_last_evaluation_failed" in member:
        parts.append("its last evaluation failed")
    return "; ".join(parts)


def _format_interval(member: MemberResult) -> str | None:
    """Return the 95% interval of the member's headline value."""
    interval = member.get("balanced_confidence_interval") or member.get("confidence_interval", ())
    return " to ".join(map(format_percentage, interval)) or None


def _print_members(
    report: Report | ReleaseReport | CandidateReport,
    limit: int | None,
    participant_ids: Collection[str] | None = None,
    behind_ids: Collection[str] = (),
) -> None:
    """Print the `limit` members with the lowest headline value, absent ones included."""

    def get_sort_key(item: tuple[str, MemberResult]) -> tuple[bool, bool, float, float]:
        value, loss = _get_headline_value(item[1]), item[1].get("loss")
        return (
            item[1].get("state") != "failed",
            value is None,
            value or 0,
            math.inf if loss is None else -loss,
        )

    members = sorted(report["members"].items(), key=get_sort_key)
    is_round = participant_ids is not None
    is_balanced = "balanced_accuracy" in report["scores"]
    metric_names = list_metric_names(report)
    headers = [
        "Member",
        *(">Balanced accuracy" if is_balanced else ">Accuracy", ">95% interval"),
        *[">Accuracy"] * is_balanced,
        *(f">{name}" for name in metric_names),
        *(">Loss", ">Samples", *["Update"] * is_round, "State", *["Last known"] * is_round),
    ]
    rows = [
        [
            member_id,
            format_percentage(
                member.get("balanced_accuracy") if is_balanced else member["accuracy"]
            ),
            _format_interval(member),
            *[format_percentage(member["accuracy"])] * is_balanced,
            *(format_score(member.get("metrics", {}).get(name)) for name in metric_names),
            format_score(member.get("loss")),
            member.get("sample_count"),
            *["yes" if member_id in (participant_ids or ()) else "no"] * is_round,
            _describe_state(member, member_id in behind_ids),
            *[_describe_last_known(member, is_balanced)] * is_round,
        ]
        for member_id, member in members[:limit]
    ]
    print_table(headers, rows)
    if len(rows) < len(members):
        typer.echo(f"The worst {len(rows)} of {len(members)} members; --all lists every one.")
    if accuracies := report["other_accuracies"]:
        listed = accuracies[:limit]
        typer.echo(
            f"\nAccuracies of {format_count(len(accuracies), 'other member')}, which are "
            f"anonymous: {', '.join(map(format_percentage, listed))}"
            + ("; --all lists every one." if len(listed) < len(accuracies) else "")
        )
