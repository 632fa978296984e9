"""`layerfair cluster replace` and `layerfair cluster renew-certificates`."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfair.cli.session_options import READ_TIMEOUT_SECONDS, Timeout, connect
from layerfair.errors import ConfigurationError, LayerfairError

if TYPE_CHECKING:
    from layerfair.config import ServerConfig

DeploymentDirectory = Annotated[
    Path, typer.Option("--directory", help="The directory that `layerfair init` wrote.")
]


def _record_certificates(directory: Path, configs: "Sequence[ServerConfig]") -> None:
    """Let a restore or move from a linked directory revoke the new certificates."""
    from layerfair.admin.kit_record import KitRecord, extend_record
    from layerfair.cluster.provisioning import Deployment
    from layerfair.protocol.kit import load_kit
    from layerfair.tls.certificates import read_serial

    serials = frozenset(f"{read_serial(config.identity_path):x}" for config in configs)
    with suppress(LayerfairError, OSError):  # This directory's `authority/` has them in any case.
        extend_record(load_kit(Deployment(directory).admin_kit), KitRecord(issued_serials=serials))


def _cancel_replacement(name: str, directory: Path, timeout: float) -> None:
    from layerfair.admin.health import fetch_status
    from layerfair.cluster.maintenance import cancel_replacement
    from layerfair.cluster.provisioning import Deployment
    from layerfair.cluster.replacements import read_replacements

    deployment = Deployment(directory)
    with connect(deployment.admin_kit, timeout) as session:
        if replacement := read_replacements(deployment.admin_kit).get(name):
            pool = session.transport.pool  # The kit may list no machine that runs.
            pool.set_urls([*pool.urls, *replacement.urls])
        config = cancel_replacement(deployment, name, fetch_status(session))
    _record_certificates(directory, [config])
    typer.echo(
        f"{config.directory} and the kits describe the machine at {config.address.url} again. "
        "Stop and delete every copy of the prepared directory, which would still retire it."
    )


def _check_single_server_is_stopped(
    configs: "Sequence[ServerConfig]", directory: Path, host: str | None
) -> None:
    """Raise if the only server runs at another address than `host`, although it gave no status."""
    from layerfair.cluster.probes import find_running_server
    from layerfair.cluster.provisioning import Deployment, parse_address
    from layerfair.cluster.replacements import read_replacements

    old = configs[0].address
    new = old if host is None else parse_address(old.name, host, default_port=old.base_port)
    replacement = read_replacements(Deployment(directory).admin_kit).get(old.name)
    old_urls = {old.url, *(replacement.urls if replacement else ())} - {new.url}
    if url := find_running_server(sorted(old_urls), configs[0].ca_path):
        raise ConfigurationError(
            f"the only server still runs at {url}, and has no peer that could retire it, so both "
            "machines would acknowledge updates. Stop it permanently first"
        )


def _prepare_replacement(
    name: str, host: str | None, directory: Path, timeout: float
) -> "ServerConfig":
    from layerfair.admin.health import fetch_status
    from layerfair.admin.settings import fetch_configured_settings
    from layerfair.client.errors import ApiError, AuthenticationError
    from layerfair.cluster.maintenance import replace_machine
    from layerfair.cluster.provisioning import Deployment

    def allocate_generation(name: str, serial: str, min_generation: int) -> tuple[int, list[str]]:
        path = f"/v1/admin/servers/{name}/generations"
        with (
            connect(deployment.admin_kit, timeout) as session,
            session.start_action() as request_id,
        ):
            query = {"request_id": request_id, "serial": serial, "min_generation": min_generation}
            try:
                reply = session.transport.request_json("POST", path, query=query)
            except ApiError as error:
                if error.code != "not_found":
                    raise
                raise ConfigurationError(
                    "the servers run an earlier release; run this command with that release, or "
                    "upgrade them first"
                ) from None
        return reply["generation"], reply["earlier_serials"]

    deployment = Deployment(directory)
    try:
        with connect(deployment.admin_kit, timeout) as session:
            status, round_settings = fetch_status(session), fetch_configured_settings(session)
    except LayerfairError as error:
        is_refused, configs = (
            isinstance(error, AuthenticationError),
            deployment.load_server_configs(),
        )
        if len(configs[0].servers) > 1:
            remedy = f"\nCopy an administrator's current credential into {deployment.admin_kit}."
            raise ConfigurationError(
                "a replacement needs a majority of the servers, which records the new machine's "
                f"certificate, so nothing was changed: {error}{remedy if is_refused else ''}"
            ) from None
        _check_single_server_is_stopped(configs, directory, host)
        problem = "refuses the kit" if is_refused else "does not answer"
        typer.echo(
            f"The deployment {problem}, so compare [rounds] and [[servers]] in the new "
            f"directory's layerfair.toml with the machine's file: {str(error).splitlines()[0]}",
            err=True,
        )
        return replace_machine(deployment, name, host)
    return replace_machine(deployment, name, host, status, round_settings, allocate_generation)


def replace_server(
    name: Annotated[str, typer.Argument(help="The server to replace, such as server-3.")],
    host: Annotated[
        str | None,
        typer.Option(metavar="HOST[:PORT]", help="The new address.", show_default="unchanged"),
    ] = None,
    directory: DeploymentDirectory = Path("deployment"),
    timeout: Timeout = READ_TIMEOUT_SECONDS,
    cancel: Annotated[
        bool, typer.Option("--cancel", help="Undo a replacement whose machine has not joined.")
    ] = False,
) -> None:
    """Prepare a server directory for a new machine. Starting it retires the old one for good."""
    from layerfair.cluster.provisioning import Deployment

    Deployment(directory).load_server_configs()  # Names a mistyped directory, not its missing kit.
    if cancel:
        if host is not None:
            raise typer.BadParameter("--cancel takes no --host")
        _cancel_replacement(name, directory, timeout)
        return
    config = _prepare_replacement(name, host, directory, timeout)
    _record_certificates(directory, [config])
    typer.echo(
        f"Copy {config.directory} to {config.address.host} "
        "and run `layerfair server DIRECTORY` there."
    )
    if len(config.servers) < 3:
        typer.echo(
            "With fewer than three servers, no majority remains to recover from, so an empty "
            "disk cannot join. Use `layerfair move prepare` instead, restore a backup, or for a "
            "single server stop the old one permanently and then copy its data directory too."
        )
    else:
        typer.echo(
            "It rejoins and rebuilds its data by itself. "
            "The other servers learn its address without a restart. "
            "Run `layerfair cluster wait` before you replace another."
        )


def renew_certificates(
    names: Annotated[
        list[str] | None, typer.Argument(help="The servers to renew.", show_default="all")
    ] = None,
    directory: DeploymentDirectory = Path("deployment"),
) -> None:
    """Issue new server certificates. No restart is needed, and kits stay valid."""
    from layerfair.cluster.maintenance import renew_identities
    from layerfair.cluster.provisioning import Deployment
    from layerfair.tls.certificates import read_expiry_time

    configs = renew_identities(Deployment(directory), names or ())
    _record_certificates(directory, configs)
    typer.echo("Copy each file into the server directory on its host. It is used within seconds.")
    for config in configs:
        expiry_time = read_expiry_time(config.identity_path)
        typer.echo(
            f"  {config.identity_path}  ->  {config.address.host}  (until {expiry_time:%Y-%m-%d})"
        )
