"""`layerfair server`."""

from pathlib import Path
from typing import Annotated

import typer


def start_server(
    directory: Annotated[Path, typer.Argument(help="A server directory from `layerfair init`.")],
    check: Annotated[
        bool, typer.Option("--check", help="Validate the configuration and exit.")
    ] = False,
    confirm_disk: Annotated[
        bool,
        typer.Option(
            "--confirm-disk",
            help="Confirm that the data directory was not restored from a snapshot or copy, and "
            "exit. A server that waits for absent servers after a reboot then continues.",
        ),
    ] = False,
    accept_rollback: Annotated[
        bool,
        typer.Option(
            "--accept-rollback",
            help="After the disks of all servers were restored together: give up the later "
            "writes of this stopped server, and exit. The servers then start sealed, and serve "
            "only `backup create --sealed`.",
        ),
    ] = False,
    discard_database: Annotated[
        bool,
        typer.Option(
            "--discard-database",
            help="When the servers' databases differ and no majority decides: state that this "
            "server's is the damaged one, and exit. The server replaces it with a peer's.",
        ),
    ] = False,
    give_up_shards: Annotated[
        bool,
        typer.Option(
            "--give-up-shards",
            help="On a waiting replacement: state that the previous machine is lost for good, and "
            "exit. Data that only it could have completed is lost.",
        ),
    ] = False,
) -> None:
    """Run one server. The same command starts, restarts and rejoins it."""
    import asyncio
    from contextlib import suppress

    from layerfair.compute.kernel_loading import list_preloaded_modules
    from layerfair.config import load_server_config
    from layerfair.errors import UnavailableError
    from layerfair.processes import start_fork_server
    from layerfair.processes.control_monitor import fork_control_process
    from layerfair.processes.startup import configure_logging

    config = load_server_config(directory)
    if accept_rollback:
        from layerfair.server.main import lock_data_directory
        from layerfair.supervisor.disk_proof import accept_disk_rollback

        asyncio.run(lock_data_directory(config))
        if not accept_disk_rollback(config):
            typer.echo(
                f"Nothing shows that the disk of {config.address.name} is old. It is unchanged."
            )
        typer.echo(
            "Do the same on any other servers, and start all of them. Then run "
            "`layerfair backup create BACKUP --sealed DEPLOYMENT`, and restore that backup."
        )
        return
    if discard_database:
        from layerfair.supervisor.file_scrub import mark_database_damaged

        path = mark_database_damaged(config)
        typer.echo(
            f"{config.address.name} discards its database once a peer can replace it. "
            f"To cancel before then, delete {path} and restart the server."
        )
        return
    if give_up_shards:
        from layerfair.supervisor.replacement import give_up_previous_shards

        give_up_previous_shards(config)
        typer.echo(f"{config.address.name} takes over once its previous machine is stopped.")
        return
    if confirm_disk:
        from layerfair.supervisor.disk_proof import save_disk_confirmation

        save_disk_confirmation(config)
        typer.echo(f"The disk of {config.address.name} is confirmed until the next reboot.")
        return
    if not check:
        configure_logging(config)
        ticks = fork_control_process()
        start_fork_server(*list_preloaded_modules(config.schema_path, config.data_directory))

    from layerfair.server.identity_checks import (
        check_local_files,
        check_shared_state,
        check_single_server,
    )
    from layerfair.supervisor.preflight import check_etcd_compatibility, check_server_directory

    check_server_directory(config)
    check_local_files(config)
    if check:
        asyncio.run(check_shared_state(config))
        asyncio.run(check_etcd_compatibility(config))
        typer.echo(f"{config.address.name} of {len(config.servers)} at {config.address.url}: valid")
        return
    with suppress(UnavailableError):  # The running server checks its metadata again.
        asyncio.run(check_single_server(config))

    from layerfair.server.main import run_server

    run_server(config, ticks)
