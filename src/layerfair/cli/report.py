"""`layerfair report`."""

import json
from collections.abc import Callable
from typing import Annotated, Any

import typer

from layerfair.cli.output import print_json
from layerfair.cli.report_tables import (
    print_candidate_report,
    print_release_report,
    print_round_report,
)
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    ModelName,
    Timeout,
    connect,
)
from layerfair.errors import ConfigurationError
from layerfair.protocol.models import DEFAULT_MODEL

_LISTED_MEMBER_COUNT = 20
_PRINT_FUNCTIONS: dict[str, Callable[[Any, int | None], None]] = {
    "reports": print_round_report,
    "releases": print_release_report,
    "candidates": print_candidate_report,
}


def show_report(
    number: Annotated[
        int | None, typer.Argument(min=0, metavar="[NUMBER]", show_default="the latest")
    ] = None,
    is_release: Annotated[bool, typer.Option("--release", help="Show a release.")] = False,
    is_candidate: Annotated[
        bool,
        typer.Option(
            "--candidate", help="Show a decided candidate, and the release on the same rows."
        ),
    ] = False,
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
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """Show a round's fairness and each member's scores. A member kit also works."""
    from layerfair.client.errors import ApiError

    as_csv = as_csv or has_text_ids
    if as_json and as_csv:
        raise ConfigurationError("--json and --csv exclude each other")
    if is_release + is_candidate + (as_csv or revision is not None) > 1:
        raise ConfigurationError(
            "--release and --candidate exclude each other, --csv, --text-ids and --revision"
        )
    collection = "releases" if is_release else "candidates" if is_candidate else "reports"
    path = f"/v1/{collection}/{'latest' if number is None else number}"
    csv_format = "csv-text-ids" if has_text_ids else "csv"
    query = {"revision": revision, "format": csv_format if as_csv else None}
    with connect(kit, timeout, is_member_allowed=True, model_name=model_name) as session:
        try:
            content = session.transport.request_bytes("GET", path, query=query)
        except ApiError as error:
            if error.code != "report_not_found" or collection != "reports":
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
        _PRINT_FUNCTIONS[collection](
            json.loads(content), None if list_all else _LISTED_MEMBER_COUNT
        )
