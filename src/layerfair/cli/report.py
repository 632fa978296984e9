"""`layerfair report`."""

import json
from typing import Annotated

import typer

from layerfair.cli.output import print_json
from layerfair.cli.report_tables import print_members, print_summary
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
    has_text_ids: Annotated[
        bool,
        typer.Option("--text-ids", help="Print CSV in which spreadsheets keep an ID such as 021."),
    ] = False,
    kit: KitDirectory = None,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """Show a round's fairness and each member's accuracy. A member kit also works."""
    from layerfair.client.errors import ApiError

    as_csv = as_csv or has_text_ids
    if as_json and as_csv:
        raise ConfigurationError("--json and --csv exclude each other")
    path = f"/v1/reports/{'latest' if round_number is None else round_number}"
    csv_format = "csv-text-ids" if has_text_ids else "csv"
    query = {"revision": revision, "format": csv_format if as_csv else "json"}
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
        print_summary(report)
        print_members(report, None if list_all else _LISTED_MEMBER_COUNT)
