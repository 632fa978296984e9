"""The text form of a report."""

from __future__ import annotations

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import typer

from layerfair._support.text import format_count
from layerfair.cli.output import format_percentage, format_score, format_time, print_table
from layerfair.protocol.primary_metric import describe_metric, list_preferred_metrics
from layerfair.protocol.report_columns import (
    describe_last_known_scores,
    describe_omitted_members,
    get_last_known_score,
    get_last_known_version,
    get_member_interval,
    get_member_score,
    get_member_state,
    list_metric_names,
)
from layerfair.protocol.stand_in_coverage import describe_coverage

if TYPE_CHECKING:  # Importing pydantic would slow down every command.
    from layerfair.protocol.releases import CandidateReport, ReleaseReport
    from layerfair.protocol.report import Headline, MemberResult, Metric, Report, Score

    _ScoreGetter = Callable[[str, MemberResult], float | None]


def format_score_name(name: str) -> str:
    description = describe_metric(name)
    return description[0].upper() + description[1:]


def print_round_report(report: Report, member_limit: int | None) -> None:
    typer.echo(
        f"Round {report['round_number']}, revision {report['revision']}, committed "
        f"{format_time(report['committed_at'])} (SHA-256 {report['digest'][:12]})"
    )
    if headline := report["headline"]:
        figures = headline["all_members"]
        reference = "mean" if figures["largest_members"] is None else "five largest members"
        typer.echo(
            f"{format_score_name(headline['metric'])} of the worst 10%, absent members included: "
            f"{format_percentage(figures['worst_decile'])}\n"
            f"Gap to the {reference}: {figures['gap_points']:z.1f} points; "
            f"Jain's index {headline['fairness_score']:.4f}"
        )
        _print_last_known_note(headline)
    fairness = ""
    if metric := report["fairness_metric"]:
        fairness = f"; their fairness score {report['fairness_score']:.4f}"
        fairness += f" ({describe_metric(metric)})"
    elif report["fairness_score"] == 0:
        fairness = "; fairness score 0, because no evaluation has a score"
    typer.echo(
        f"{format_count(report['update_count'], 'update')}; {report['evaluation_count']} of "
        f"{report['member_count']} members evaluated ({format_percentage(report['coverage'])})"
        + fairness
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
    if harmed_ids := report.get("harmed_member_ids"):
        typer.echo(f"Clearly worse than an earlier release for: {', '.join(harmed_ids)}")
    _print_headline(report["headline"])
    for line in _list_metric_notes(report):
        typer.echo(line)
    _print_statistics(report)
    _print_members(report, member_limit)


def _print_headline(headline: Headline | None) -> None:
    if headline:
        figures = headline["all_members"]
        typer.echo(
            f"Headline: {describe_metric(headline['metric'])} of the "
            f"{format_count(figures['member_count'], 'member')} with a known score: worst 10% "
            f"{format_percentage(figures['worst_decile'])}, "
            f"mean {format_percentage(figures['mean'])}"
        )
        _print_last_known_note(headline)


def _print_last_known_note(headline: Headline) -> None:
    if description := describe_last_known_scores(headline):
        typer.echo(f"These figures and the statistics below include {description}")


def print_candidate_report(report: CandidateReport, member_limit: int | None) -> None:
    print_release_report(report, member_limit, "Candidate")
    if release := report["release"]:
        if describe_last_known_scores(report["headline"]):
            typer.echo("\nThe candidate, for the members that compared")
            _print_headline(_select_evaluated(report)["headline"])
        typer.echo(f"\nRelease {report['release_number']}, on the same rows")
        report = _select_evaluated({**report, **release, "members": report["release_members"]})
        report["other_accuracies"] = report["other_scores"] = []
        _print_headline(report["headline"])
        _print_statistics(report)
        _print_members(report, member_limit)


def _select_evaluated(report: CandidateReport) -> CandidateReport:
    """Return `report` without the last known scores, which are of other weights."""

    def select_group(groups: Any) -> Any:
        if not (groups and groups["evaluated"]):
            return None
        return {**groups, "all_members": groups["evaluated"], "last_known": None}

    def select_groups(groups_by_name: Mapping[Any, Any]) -> dict[Any, Any]:
        return {name: g for name, groups in groups_by_name.items() if (g := select_group(groups))}

    return {
        **report,
        "headline": select_group(report["headline"]),
        "scores": select_groups(report["scores"]),
        "metrics": select_groups(report["metrics"]),
        "loss_summary": select_group(report["loss_summary"]),
        "last_known_members": {},
    }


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


def _list_metric_notes(report: Report | ReleaseReport | CandidateReport) -> list[str]:
    """Say where the headline is not the primary metric of every member."""
    if (headline := report["headline"]) is None:
        return []
    counts = {name: s["all_members"]["member_count"] for name, s in report["scores"].items()}
    metric, headline_count = headline["metric"], headline["all_members"]["member_count"]
    if (primary_metric := report["primary_metric"]) is None:
        count = headline_count - counts.get("balanced_accuracy", headline_count)
        members = format_count(count, "member")
        note = f"The figures above use the accuracy of {members} without a confusion matrix"
        return [note] if count else []
    lines = []
    if metric != primary_metric:
        lines.append(f"Too few members report the primary metric, {primary_metric}")
    if description := describe_omitted_members(headline):
        lines.append(f"The figures above omit {description}")
        headline_count += headline["omitted"]["member_count"]
    if (count := counts.get("accuracy", 0) - headline_count) > 0:
        lines.append(
            f"The figures above omit {format_count(count, 'member')} with no "
            f"{describe_metric(metric)}, which needs rows of two classes"
        )
    return lines


def _list_events(report: Report) -> list[str]:
    lines = _list_metric_notes(report)
    if report["is_aborted"]:
        lines.append(
            "This round was aborted, not committed: no member scored its version, and its updates "
            "were rejected."
        )
    if count := report["failed_evaluation_count"]:
        lines.append(f"{format_count(count, 'evaluation')} failed with a NaN or infinite loss")
    if count := report["local_tensor_evaluation_count"]:
        lines.append(f"{format_count(count, 'evaluation')} used local tensors")
    if report["outlier_member_ids"]:
        lines.append(f"Outliers: {', '.join(report['outlier_member_ids'])}")
    if coverage := report.get("stand_in_coverage"):  # Servers before 0.5 omit it.
        lines.append(describe_coverage(coverage))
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


def _find_member_metric(member: MemberResult, metric: str, get_score: _ScoreGetter) -> str:
    """Return `metric`, or the first substitute for it that the member has instead."""
    names = list_preferred_metrics(metric)
    return next((name for name in names if get_score(name, member) is not None), metric)


def _describe_state(member: MemberResult, is_behind: bool) -> str:
    state = get_member_state(member).replace("_", " ")
    if code := member.get("refusal_code"):
        state = f"upload {state} ({code})"
    return state + ", behind" * is_behind + ", local tensors" * ("uses_local_tensors" in member)


def _describe_last_known(member: MemberResult, metric: str) -> str:
    parts = []
    name = _find_member_metric(member, metric, get_last_known_score)
    if (score := get_last_known_score(name, member)) is not None or "last_known_accuracy" in member:
        label, value = f"{describe_metric(name)} " * (name != metric), format_percentage(score)
        parts.append(f"{label}{value} at version {get_last_known_version(name, member)}")
    if "last_evaluated_version" in member:
        parts.append(f"last evaluated version {member['last_evaluated_version']}")
    if "has_last_evaluation_failed" in member:
        parts.append("its last evaluation failed")
    return "; ".join(parts)


def _format_interval(member: MemberResult, metric: str) -> str | None:
    """Return the 95% interval of the score by which the member is compared."""
    name = _find_member_metric(member, metric, get_member_score)
    interval = " to ".join(map(format_percentage, get_member_interval(name, member) or ()))
    return f"{describe_metric(name)} " * (name != metric) + interval if interval else None


def _print_other_scores(subject: str, scores: Sequence[float], limit: int | None) -> None:
    if listed := scores[:limit]:
        typer.echo(
            f"\n{subject} of {format_count(len(scores), 'other member')}, which are "
            f"anonymous: {', '.join(map(format_percentage, listed))}"
            + ("; --all lists every one." if len(listed) < len(scores) else "")
        )


def _print_members(
    report: Report | ReleaseReport | CandidateReport,
    limit: int | None,
    participant_ids: Collection[str] | None = None,
    behind_ids: Collection[str] = (),
) -> None:
    """Print the `limit` members with the lowest headline value, absent ones included."""
    metric = report["headline"]["metric"] if report["headline"] else "accuracy"

    def get_sort_key(item: tuple[str, MemberResult]) -> tuple[bool, bool, bool, float, float]:
        member_id, member = item
        value, loss = get_member_score(metric, member), member.get("loss")
        value = get_last_known_score(metric, member) if value is None else value
        return (
            member.get("state") != "failed",
            member_id not in behind_ids,
            value is None,
            value or 0,
            math.inf if loss is None else -loss,
        )

    members = sorted(report["members"].items(), key=get_sort_key)
    is_round = participant_ids is not None
    has_accuracy_column = metric != "accuracy"
    metric_names = [name for name in list_metric_names(report) if name != metric]
    headers = [
        "Member",
        *(f">{format_score_name(metric)}", ">95% interval"),
        *[">Accuracy"] * has_accuracy_column,
        *(f">{name}" for name in metric_names),
        *(">Loss", ">Samples", *["Update"] * is_round, "State", *["Last known"] * is_round),
    ]
    rows = [
        [
            member_id,
            format_percentage(get_member_score(metric, member)),
            _format_interval(member, metric),
            *[format_percentage(member["accuracy"])] * has_accuracy_column,
            *(format_score(member.get("metrics", {}).get(name)) for name in metric_names),
            format_score(member.get("loss")),
            member.get("sample_count"),
            *["yes" if member_id in (participant_ids or ()) else "no"] * is_round,
            _describe_state(member, member_id in behind_ids),
            *[_describe_last_known(member, metric)] * is_round,
        ]
        for member_id, member in members[:limit]
    ]
    print_table(headers, rows)
    if len(rows) < len(members):
        typer.echo(f"The worst {len(rows)} of {len(members)} members; --all lists every one.")
    if has_accuracy_column:
        _print_other_scores(format_score_name(metric), report["other_scores"], limit)
    _print_other_scores("Accuracies", report["other_accuracies"], limit)
