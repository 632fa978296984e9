"""`layerfair attachment`."""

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
from layerfair.errors import ConfigurationError
from layerfair.protocol.models import DEFAULT_MODEL

app = typer.Typer(
    no_args_is_help=True,
    help="Manage the files, such as preprocessing, that travel with the model and its releases.",
)


@app.command("add")
def add_files(
    paths: Annotated[list[Path], typer.Argument(metavar="FILE...", exists=True, dir_okay=False)],
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Attach files under their names, or replace them. Existing releases keep their own."""
    from layerfair.admin.attachments import add_attachments

    if len(contents := {path.name: path.read_bytes() for path in paths}) < len(paths):
        raise ConfigurationError("two of the files have the same name")
    with connect(kit, timeout, model_name=model_name) as session:
        for name, first_version in add_attachments(session, contents).items():
            typer.echo(f"{name} is attached from version {first_version}.")
        if session.get("/v1/status")["releases"]["current"]:
            typer.echo(
                "Members cannot compare candidates with a release that has other preprocessing. "
                "If you changed that, run `layerfair model release VERSION` once training has "
                "adapted to it."
            )


@app.command("remove")
def remove_file(
    name: str,
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Remove a file from later versions. Existing releases keep it."""
    from layerfair.admin.attachments import remove_attachment

    with connect(kit, timeout, model_name=model_name) as session:
        remove_attachment(session, name)
    typer.echo(f"Later versions do not have {name}.")


@app.command("list")
def list_revisions(
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    as_json: AsJson = False,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """List every revision of the attachments, oldest first."""
    from layerfair.client.attachments import list_attachments

    with connect(kit, timeout, is_member_allowed=True, model_name=model_name) as session:
        revisions = list_attachments(session.transport)
    if as_json:
        print_json(revisions)
        return
    rows = (
        [
            item["name"],
            item["first_version"],
            format_time(item["attached_at"]),
            format_size(item["size_bytes"]),
            item["digest"] or "removed",
        ]
        for item in revisions
    )
    print_table(["Name", ">From version", "Changed", ">Size", "SHA-256"], rows)


@app.command("export")
def export_attachments(
    output_directory: Annotated[Path, typer.Argument(file_okay=False)],
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Write the latest attachments, which training needs, to a directory."""
    from layerfair._support.files import replace_file
    from layerfair.client.attachments import download_attachments

    with connect(kit, timeout, is_member_allowed=True, model_name=model_name) as session:
        attachments = download_attachments(session.transport)
    for name, content in attachments.items():
        replace_file(output_directory / name, content, 0o644)
    typer.echo(f"Wrote {', '.join(attachments) or 'no file'} to {output_directory}.")
