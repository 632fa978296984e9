"""`layerfair move`."""

from pathlib import Path
from typing import Annotated

import typer

from layerfair.cli import provisioning_options as options
from layerfair.cli.backup import report_losses, show_progress
from layerfair.cli.session_options import WRITE_TIMEOUT_SECONDS, KitDirectory, Timeout, connect

app = typer.Typer(
    no_args_is_help=True, help="Move to other servers, or change their number, losing nothing."
)

_COPY_TIMEOUT_SECONDS = 120.0


@app.command("prepare")
def prepare_move(
    directory: Annotated[Path, typer.Option(help="The output directory, for the new deployment.")],
    servers: options.Servers,
    source_directory: Annotated[
        Path, typer.Option("--from", help="The directory of the running deployment.")
    ] = Path("deployment"),
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Provision the new servers, and announce them to running members. Training continues."""
    from layerfair.admin import move
    from layerfair.cluster.provisioning import Deployment

    addresses, source = options.parse_servers(servers or []), Deployment(source_directory)
    deployment, old_urls = move.prepare_move(source, directory, addresses, timeout)
    typer.echo("Copy each directory to its host and run `layerfair server DIRECTORY` there.")
    for config in deployment.load_server_configs():
        note = "  (once its old server has stopped)" if config.address.url in old_urls else ""
        typer.echo(f"  {config.directory}  ->  {config.address.url}{note}")
    typer.echo(
        "With a majority of the old and of the new servers running, run\n"
        f"  layerfair move finish {directory}"
    )


@app.command("finish")
def finish_move(
    directory: Annotated[Path, typer.Argument(help="The directory that `move prepare` wrote.")],
    timeout: Timeout = _COPY_TIMEOUT_SECONDS,
) -> None:
    """Copy everything and switch to the new servers. If it is interrupted, run it again."""
    from layerfair.admin import move
    from layerfair.cluster.provisioning import Deployment

    deployment = Deployment(directory)
    with show_progress("Copying") as on_progress:
        copied = move.finish_move(deployment, timeout, typer.echo, on_progress)
    if copied:
        report_losses(copied)
    typer.echo(
        f"The move is complete. From now on, use {directory} and the kit {deployment.admin_kit}.\n"
        "The old servers only forward requests. Keep one running until every member has connected "
        f"or has its new kit.json from\n  {deployment.members_directory}"
    )


@app.command("abandon")
def abandon_move(kit: KitDirectory = None, timeout: Timeout = WRITE_TIMEOUT_SECONDS) -> None:
    """Keep the old servers, and let them accept updates again. Takes the old deployment's kit."""
    from layerfair.admin import move

    with connect(kit, timeout) as session:
        abandoned = move.abandon_move(session)
    if abandoned is None:
        typer.echo("No move is in progress.")
        return
    typer.echo(
        "The move is abandoned, and training continues on the old servers. Stop the new ones and "
        f"delete their directories, which can never be opened: {', '.join(abandoned.server_urls)}"
    )
