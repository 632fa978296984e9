"""`layerfair report`."""

import json
from typing import Annotated, Any

import typer

from layerfair.cli.output import format_percentage, format_time, print_json, print_table
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    Timeout,
    connect,
)
from layerfair.errors import ConfigurationError

_LISTED_MEMBER_COUNT = 20


def show_report(
    round_number: Annotated[
        int | None,
        typer.Argument(min=0, metavar="[ROUND]", show_default="the last committed round"),
    ] = None,
    revision: Annotated[int | None, typer.Option(min=1, show_default="the latest")] = None,
    list_all: Annotated[
        bool, typer.Option("--all", help=f"List all members, not the worst {_LISTED_MEMBER_COUNT}.")
    ] = False,
    as_json: AsJson = False,
    as_csv: Annotated[bool, typer.Option("--csv", help="Print one row per member.")] = False,
    kit: KitDirectory = None,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """Show a round's fairness and each member's accuracy. A member kit also works."""
    from layerfair.client.errors import ApiError

    if as_json and as_csv:
        raise ConfigurationError("--json and --csv exclude each other")
    path = f"/v1/reports/{'latest' if round_number is None else round_number}"
    query = {"revision": revision, "format": "csv" if as_csv else "json"}
    with connect(kit, timeout, is_member_allowed=True) as session:
        try:
            content = session.transport.request_bytes("GET", path, query=query)
        except ApiError as error:
            if error.code != "report_not_found":
                raise
            status = session.transport.get_status()
            if last_round := status["committed_version"]:
                raise ApiError(f"{error}; the last committed round is {last_round}") from None
            raise ApiError(f"no round is committed yet: {status['waiting_reason']}") from None
    if as_csv:
        typer.echo(content, nl=False)
    elif as_json:
        print_json(json.loads(content))
    else:
        report = json.loads(content)
        _print_summary(report)
        _print_members(report, None if list_all else _LISTED_MEMBER_COUNT)


def _print_summary(report: dict[str, Any]) -> None:
    fairness_score = report["fairness_score"]
    typer.echo(
        f"Round {report['round_number']}, revision {report['revision']}, committed "
        f"{format_time(report['committed_at'])} (SHA-256 {report['digest'][:12]})\n"
        f"{report['update_count']} update(s); {report['evaluation_count']} of "
        f"{report['member_count']} members evaluated ({format_percentage(report['coverage'])}); "
        f"fairness score {'-' if fairness_score is None else format(fairness_score, '.4f')}"
    )
    if report["restore_reason"]:
        typer.echo(f"Restored: {report['restore_reason']}")
    if report["outlier_member_ids"]:
        typer.echo(f"Outliers: {', '.join(report['outlier_member_ids'])}")
    for update in () if report["restore_reason"] else report["rejected_updates"]:
        typer.echo(f"Rejected from {update['member_id']}: {update['reason']}")
    typer.echo()
    rows = [
        [
            metric.replace("_", " ").capitalize(),
            format_percentage(report[f"worst_decile_{metric}"]),
            format_percentage(report[f"mean_{metric}"]),
            format_percentage(report.get(f"largest_members_{metric}")),
        ]
        for metric in ("accuracy", "balanced_accuracy", "recall", "precision")
        if report[f"mean_{metric}"] is not None
    ]
    print_table(["", ">Worst 10%", ">Mean", ">Five largest"], rows)
    typer.echo()


def _print_members(report: dict[str, Any], limit: int | None) -> None:
    """List the worst first. An absent member is ranked by its last known accuracy."""

    def get_rank(item: tuple[str, dict[str, Any]]) -> float:
        accuracy = item[1]["accuracy"]
        return float(item[1].get("last_known_accuracy", 2) if accuracy is None else accuracy)

    members = sorted(report["members"].items(), key=get_rank)
    participant_ids = {update["member_id"] for update in report["updates"]}
    rows = [
        [
            member_id,
            format_percentage(member["accuracy"]),
            " to ".join(map(format_percentage, member.get("confidence_interval", ()))) or None,
            member.get("sample_count"),
            "yes" if member_id in participant_ids else "no",
            f"{format_percentage(member['last_known_accuracy'])} at version "
            f"{member['last_known_version']}"
            if "last_known_version" in member
            else "",
        ]
        for member_id, member in members[:limit]
    ]
    print_table(["Member", ">Accuracy", ">95% interval", ">Samples", "Update", "Last known"], rows)
    if len(rows) < len(members):
        typer.echo(f"The worst {len(rows)} of {len(members)} members; --all lists every one.")
