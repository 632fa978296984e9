"""`layerfair backup`."""

import shlex
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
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
    from layerfair.admin.restore import RestoreResult
    from layerfair.backup.manifest import Backup, Manifest
    from layerfair.cluster.provisioning import Deployment

app = typer.Typer(no_args_is_help=True, help="Create, verify, rehearse and restore backups.")

_BACKUP_TIMEOUT_SECONDS = 120.0
BackupDirectory = Annotated[Path, typer.Argument(metavar="BACKUP_DIRECTORY", file_okay=False)]
OutputDirectory = Annotated[
    Path, typer.Option(help="The output directory, for the new deployment.")
]
IdentityPath = Annotated[
    Path | None, typer.Option("--identity", help="The private key's file, for an encrypted backup.")
]
SourceDirectory = Annotated[
    Path,
    typer.Option("--from", help="The directory that `layerfair init`, a move or a restore wrote."),
]


@contextmanager
def show_progress(description: str) -> Iterator[Callable[[int, int], None]]:
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task(description, total=None)
        yield lambda completed, total: progress.update(task, completed=completed, total=total)


@contextmanager
def _open_backup(
    directory: Path, identity_path: Path | None, output_directory: Path
) -> Iterator["Backup"]:
    from layerfair.admin.encrypted_backup import open_verified_backup

    with ExitStack() as stack:
        with show_progress("Verifying") as on_progress:
            opening = open_verified_backup(directory, identity_path, output_directory, on_progress)
            backup = stack.enter_context(opening)
        yield backup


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
    directory: BackupDirectory,
    kit: KitDirectory = None,
    timeout: Timeout = _BACKUP_TIMEOUT_SECONDS,
    sealed_directory: Annotated[
        Path | None,
        typer.Option(
            "--sealed",
            help="Instead of --kit: the directory of a permanently sealed deployment, whose "
            "servers accept no kit.",
        ),
    ] = None,
    recipients: Annotated[
        list[str] | None,
        typer.Option(
            "--recipient",
            help="Encrypt to this age or SSH public key, or to those in this file. Repeatable.",
        ),
    ] = None,
) -> None:
    """Back up a running deployment. If it is interrupted, the same command resumes."""
    from layerfair.admin import backup
    from layerfair.cluster.provisioning import Deployment

    if sealed_directory:
        with show_progress("Copying") as on_progress:
            deployment = Deployment(sealed_directory)
            copied = backup.create_sealed_backup(
                deployment, directory, timeout, on_progress, recipients or ()
            )
    else:
        with connect(kit, timeout) as session, show_progress("Copying") as on_progress:
            copied = backup.create_backup(session, directory, on_progress, recipients or ())
    secrecy = "holds members' individual updates: keep it secret"
    if recipients:
        secrecy = "is encrypted, and cannot be restored without a recipient's private key"
    typer.echo(
        f"Backed up {_describe_backup(copied.manifest)}.\n"
        f"{directory} {secrecy}. "
        "A restore also needs the directory that `layerfair init` wrote."
    )
    report_losses(copied)


@app.command("keygen")
def generate_key(path: Annotated[Path, typer.Argument(metavar="IDENTITY_FILE")]) -> None:
    """Write a new private key for encrypted backups, and print its public key."""
    from layerfair.backup.encryption import generate_identity

    typer.echo(generate_identity(path))


@app.command("verify")
def verify_backup(directory: BackupDirectory, identity_path: IdentityPath = None) -> None:
    """Check every file of a backup against its checksum. With --identity, also decrypt it."""
    from layerfair.admin import backup, encrypted_backup
    from layerfair.backup.manifest import is_encrypted, read_digests

    if not identity_path and is_encrypted(read_digests(directory)):
        file_count = encrypted_backup.verify_encrypted_files(directory)
        typer.echo(
            f"All {file_count} encrypted files match their checksums. They were not decrypted: "
            "pass --identity to check that your key opens them."
        )
        return
    with show_progress("Verifying") as on_progress:
        if identity_path:
            manifest = encrypted_backup.verify_encrypted_backup(
                directory, identity_path, on_progress
            )
        else:
            manifest = backup.verify_backup(directory, on_progress).manifest
    typer.echo(f"The backup is intact: {_describe_backup(manifest)}.")


def _print_start_steps(deployment: "Deployment") -> None:
    typer.echo("Copy each directory to its host, and run `layerfair server DIRECTORY` there:")
    for config in deployment.load_server_configs():
        typer.echo(f"  {config.directory}  ->  {config.address.url}")
    typer.echo(
        "Then activate them, after which the first one loads the backup:\n"
        f"  layerfair cluster activate --directory {shlex.quote(str(deployment.directory))}"
    )


def _print_access(result: "RestoreResult") -> None:
    deployment, access = result.deployment, result.access
    if holders := access.removed_holders:
        typer.echo(f"Recorded revocations and rotations end the access of {', '.join(holders)}.")
    if member_ids := access.unlisted_member_ids:
        typer.echo(
            f"The latest member list lacks {', '.join(map(repr, member_ids))}, so the restore "
            "revokes them. Repeat `layerfair member erase` for any that you had erased."
        )
    if member_ids := access.omitted_member_ids:
        typer.echo(
            f"The backup has an unfinished erasure of {', '.join(map(repr, member_ids))}. Add the "
            "new members with these IDs again once `layerfair member erasures` shows it finished."
        )
    if access.is_final:
        typer.echo(
            "The members and credentials are those that the old servers had last. "
            f"{deployment.admin_kit} has the credential named {access.kit_credential_name}."
        )
        return
    typer.echo(
        "The old servers' final access list is not available, so revocations may be missing.\n"
        f"Every named credential is replaced: use {deployment.admin_kit} from now on."
    )
    if names := sorted(access.secrets.keys() - {access.kit_credential_name}):
        typer.echo(f"The new kits of {', '.join(names)} are in {deployment.credentials_directory}.")
    kit = shlex.quote(str(deployment.admin_kit))
    typer.echo(
        "Members get 503 until you have repeated any missing revocation or rotation, and "
        f"confirmed the list:\n  layerfair member list --kit {kit}\n"
        + (f"  layerfair models list --json --kit {kit}\n" if access.access_list.models else "")
        + f"  layerfair member confirm --kit {kit}"
    )


@app.command("rehearse")
def rehearse_restore(
    backup_directory: BackupDirectory,
    directory: OutputDirectory,
    servers: options.Servers,
    source_directory: SourceDirectory = Path("deployment"),
    identity_path: IdentityPath = None,
) -> None:
    """Test a backup on separate servers, with their own authority and kits.

    It changes neither the running deployment nor its directory.
    """
    from layerfair.admin import rehearsal
    from layerfair.cluster.provisioning import Deployment

    addresses, source = options.parse_servers(servers or []), Deployment(source_directory)
    with _open_backup(backup_directory, identity_path, directory) as verified:
        deployment = rehearsal.provision_rehearsal(directory, verified, source, addresses)
    typer.echo(
        f"Prepared a rehearsal of the backup of {_describe_backup(verified.manifest)}.\n"
        f"It accepts only the kits in {deployment.directory}."
    )
    _print_start_steps(deployment)


@app.command("restore")
def restore_backup(
    backup_directory: BackupDirectory,
    directory: OutputDirectory,
    source_directory: SourceDirectory = Path("deployment"),
    servers: options.Servers = None,
    last_version: Annotated[
        int | None,
        typer.Option(
            min=0,
            help="The highest version that members may hold. Numbering continues above it. "
            "Needed only if a clock is or was wrong.",
        ),
    ] = None,
    seals_running: Annotated[
        bool,
        typer.Option(
            "--seal-running",
            help="Permanently seal old servers that still run, and take their final access list.",
        ),
    ] = False,
    identity_path: IdentityPath = None,
) -> None:
    """Replace a deployment by one that starts from a backup. Members' credentials stay valid.

    Without --server, it has the same servers as before. To test a backup, use `backup rehearse`.
    """
    from layerfair.admin import restore
    from layerfair.cluster.provisioning import Deployment

    addresses = options.parse_servers(servers or [])
    plan = restore.RestorePlan(Deployment(source_directory), addresses, last_version, seals_running)
    with _open_backup(backup_directory, identity_path, directory) as verified:
        result = restore.provision_restore(directory, verified, plan)
    typer.echo(
        f"The backup of {_describe_backup(verified.manifest)}, continues as version "
        f"{result.first_version}."
    )
    if result.sealed_urls:
        typer.echo(f"These old servers are permanently sealed: {', '.join(result.sealed_urls)}.")
    typer.echo("Stop every old server. The new servers seal any that they find running.")
    _print_start_steps(result.deployment)
    _print_access(result)
    if result.has_new_addresses:
        typer.echo(
            "Every address is new, so each member needs its updated kit.json from\n"
            f"  {result.deployment.members_directory}"
        )
