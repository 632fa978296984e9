"""`layerfair credential`."""

import re
from pathlib import Path
from typing import Annotated, get_args

import typer

from layerfair.cli.output import print_json, print_table
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    WRITE_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    Timeout,
    connect,
)
from layerfair.errors import ConfigurationError
from layerfair.protocol.credentials import CREDENTIAL_NAME_PATTERN, CredentialRole

_ROLES = get_args(CredentialRole)
app = typer.Typer(
    no_args_is_help=True,
    help="Add, list and revoke the credentials of all but members.",
)


def _validate_name(name: str) -> str:
    if not re.fullmatch(CREDENTIAL_NAME_PATTERN, name):
        raise ConfigurationError(
            f"NAME is {name!r:.80}; expected up to 64 lowercase letters, digits and any of _.@-, "
            "starting with a letter or digit"
        )
    return name


Name = Annotated[str, typer.Argument(metavar="NAME", callback=_validate_name)]


@app.command("add")
def add_credential(
    name: Name,
    role: Annotated[
        str,
        typer.Option(
            metavar="|".join(_ROLES),
            help="An auditor reads reports, settings and the audit log, but no model or update. "
            "The role metrics reads only /metrics. The role worker is for `layerfair worker`.",
        ),
    ],
    output_directory: Annotated[
        Path | None,
        typer.Option(
            "--output",
            file_okay=False,
            help="Receives the kit directory NAME.",
            show_default="credentials/ beside the administrator kit",
        ),
    ] = None,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Create a credential and write its kit. If it is interrupted, run it again."""
    from layerfair.admin.kits import issue_named_kit

    if role not in _ROLES:
        raise ConfigurationError(f"--role is {role!r:.80}; expected one of {', '.join(_ROLES)}")
    with connect(kit, timeout) as session:
        parent = output_directory or session.transport.kit.directory.parent / "credentials"
        issue_named_kit(session, name, role, parent / name)
    typer.echo(f"Added {name} with the role {role}. Send its kit privately:\n  {parent / name}")


@app.command("list")
def list_credentials(
    kit: KitDirectory = None, as_json: AsJson = False, timeout: Timeout = READ_TIMEOUT_SECONDS
) -> None:
    """List the valid credentials, other than the members'."""
    with connect(kit, timeout) as session:
        credentials = session.get("/v1/admin/credentials")["credentials"]
    if as_json:
        print_json(credentials)
    else:
        print_table(["Name", "Role"], ([entry["name"], entry["role"]] for entry in credentials))


@app.command("revoke")
def revoke_credential(
    name: Name, kit: KitDirectory = None, timeout: Timeout = WRITE_TIMEOUT_SECONDS
) -> None:
    """End a credential's access at once."""
    from layerfair.admin.access import revoke_named_credential, save_access_list

    with connect(kit, timeout) as session:
        revoke_named_credential(session, name)
        typer.echo(f"Revoked {name}.")
        save_access_list(session)
