"""`layerfair release`."""

from pathlib import Path
from typing import Annotated

import typer

from layerfair.cli.output import format_size, format_time, print_json, print_table
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    WRITE_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    ModelName,
    Timeout,
    connect,
)
from layerfair.protocol.models import DEFAULT_MODEL

app = typer.Typer(no_args_is_help=True, help="List and export releases, also with a member's kit.")


@app.command("list")
def list_retained_releases(
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    as_json: AsJson = False,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """List the releases whose weights are retained. The last is the current one."""
    from layerfair.client.release_export import list_releases

    with connect(kit, timeout, is_member_allowed=True, model_name=model_name) as session:
        releases = list_releases(session.transport)
    if as_json:
        print_json(releases)
        return
    rows = (
        [
            r["number"],
            r["version"],
            format_time(r["released_at"]),
            format_size(r["size_bytes"]),
            r["digest"],
        ]
        for r in releases
    )
    print_table([">Release", ">Version", "Released", ">Size", "SHA-256"], rows)


@app.command("export")
def export_release(
    number: Annotated[int | None, typer.Argument(min=1, show_default="the current one")] = None,
    output_directory: Annotated[
        Path | None, typer.Option("--output", "-o", show_default="release-NUMBER")
    ] = None,
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Write a release's weights, attachments, report, decision and model card to a directory."""
    from layerfair.client.release_export import find_release, write_export

    with connect(kit, timeout, is_member_allowed=True, model_name=model_name) as session:
        release = find_release(session.transport, number)
        directory = output_directory or Path(f"release-{release['number']}")
        write_export(session.transport, release, directory)
    file_names = ", ".join(sorted(path.name for path in directory.iterdir()))
    typer.echo(f"Wrote release {release['number']} to {directory}: {file_names}.")
