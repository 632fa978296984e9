"""`layerfair audit`."""

import json
from typing import Annotated, Any

import typer

from layerfair.cli.output import format_time, print_json, print_table
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    Timeout,
    connect,
)


def show_audit_log(
    last: Annotated[
        int | None, typer.Option(min=1, max=1000, help="Entry count.", show_default="all")
    ] = None,
    kit: KitDirectory = None,
    as_json: AsJson = False,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """List the administrative actions, oldest first."""
    entries: list[dict[str, Any]] = []
    with connect(kit, timeout) as session:
        if last:
            entries = session.get("/v1/admin/audit", limit=last)["entries"]
        else:
            while page := session.get("/v1/admin/audit", first_number=len(entries) + 1)["entries"]:
                entries += page
    if as_json:
        print_json(entries)
        return
    rows = (
        [
            entry["number"],
            format_time(entry["time"]),
            entry["credential_name"],
            entry["address"],
            entry["action"],
            json.dumps(entry["details"], ensure_ascii=False),
        ]
        for entry in entries
    )
    print_table([">Entry", "Time", "Credential", "From", "Action", "Details"], rows)
