"""`layerfair backup`."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfair._support.text import format_count
from layerfair.cli import provisioning_options as options
from layerfair.cli.output import format_size, format_time
from layerfair.cli.session_options import KitDirectory, Timeout, connect
from layerfair.cli.status import describe_lost_rounds

if TYPE_CHECKING:
    from layerfair.admin.backup import CopiedSnapshot
    from layerfair.backup.manifest import Manifest

app = typer.Typer(no_args_is_help=True, help="Create, verify and restore backups.")

_BACKUP_TIMEOUT_SECONDS = 120.0
BackupDirectory = Annotated[Path, typer.Argument(metavar="BACKUP_DIRECTORY", file_okay=False)]


@contextmanager
def show_progress(description: str) -> Iterator[Callable[[int, int], None]]:
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task(description, total=None)
        yield lambda completed, total: progress.update(task, completed=completed, total=total)


def _describe_backup(manifest: "Manifest") -> str:
    size = format_size(sum(reference.size for reference in manifest.objects))
    return (
        f"version {manifest.published_version} at {format_time(manifest.created_at)}, "
        f"with {format_count(len(manifest.objects), 'object')} of {size}"
    )


def report_losses(copied: "CopiedSnapshot") -> None:
    from layerfair.rounds.records import get_archive

    if lost_rounds := get_archive(copied.manifest.build_snapshot()).lost_rounds:
        typer.echo(describe_lost_rounds(lost_rounds))
    if object_ids := copied.lost_object_ids:
        typer.echo(f"These objects are lost on the servers, and omitted: {', '.join(object_ids)}.")


@app.command("create")
def create_backup(
    directory: BackupDirectory, kit: KitDirectory = None, timeout: Timeout = _BACKUP_TIMEOUT_SECONDS
) -> None:
    """Back up a running deployment. If it is interrupted, the same command resumes."""
    from layerfair.admin import backup

    with connect(kit, timeout) as session, show_progress("Copying") as on_progress:
        copied = backup.create_backup(session, directory, on_progress)
    typer.echo(
        f"Backed up {_describe_backup(copied.manifest)}.\n"
        f"{directory} holds members' individual updates: keep it secret. "
        "A restore also needs the directory that `layerfair init` wrote."
    )
    report_losses(copied)


@app.command("verify")
def verify_backup(directory: BackupDirectory) -> None:
    """Check every file of a backup against its checksum."""
    from layerfair.admin import backup

    with show_progress("Verifying") as on_progress:
        manifest = backup.verify_backup(directory, on_progress).manifest
    typer.echo(f"The backup is intact: {_describe_backup(manifest)}.")


@app.command("restore")
def restore_backup(
    backup_directory: BackupDirectory,
    directory: Annotated[Path, typer.Option(help="The output directory, for the new deployment.")],
    source_directory: Annotated[
        Path, typer.Option("--from", help="The directory that `layerfair init` wrote.")
    ] = Path("deployment"),
    servers: options.Servers = None,
    last_version: Annotated[
        int | None,
        typer.Option(
            max=10**10,  # Release numbers are ten times higher, and have up to 12 digits.
            help="The highest version that members may hold. Numbering continues above it.",
            show_default="estimated from the backup's age",
        ),
    ] = None,
) -> None:
    """Provision a new deployment that starts from a backup. Members' credentials stay valid.

    Without --server, it has the same servers as before.
    """
    from layerfair.admin import backup, restore
    from layerfair.cluster.provisioning import Deployment

    addresses = options.parse_servers(servers or [])
    with show_progress("Verifying") as on_progress:
        verified = backup.verify_backup(backup_directory, on_progress)
    restore.check_source(source := Deployment(source_directory), verified)
    plan = restore.refresh_access_list(restore.RestorePlan(source, addresses, last_version))
    result = restore.provision_restore(directory, verified, plan)
    typer.echo(
        f"The backup of {_describe_backup(verified.manifest)}, continues as version "
        f"{result.first_version}.\nStop every old server for good. Then copy each directory to its "
        "host and run `layerfair server DIRECTORY` there. The first one loads the backup."
    )
    for config in result.deployment.load_server_configs():
        typer.echo(f"  {config.directory}  ->  {config.address.url}")
    if result.access.is_later_than_backup:
        typer.echo("Credentials that were added, rotated or revoked after the backup stay so.")
    if holders := result.access.removed_holders:
        typer.echo(f"Recorded revocations and rotations end the access of {', '.join(holders)}.")
    if name := result.access.new_credential_name:
        typer.echo(
            f"The credential in {plan.source.admin_kit} is not the backup's, and is refused. "
            f"{result.deployment.admin_kit} has a new one, named {name}; "
            "`layerfair credential list` shows the others that are valid."
        )
    if result.has_new_addresses:
        typer.echo(
            "Every address is new, so each member needs its updated kit.json from\n"
            f"  {result.deployment.members_directory}"
        )
