"""`layerfair member invite`, `invitations`, `approve` and `uninvite`."""

import re
from pathlib import Path
from typing import Annotated

import typer

from layerfair._support.text import format_count
from layerfair.cli.member_arguments import CsvPath, MemberIds, select_member_ids
from layerfair.cli.output import format_time, print_json, print_table
from layerfair.cli.provisioning_options import IdColumn
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    WRITE_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    Timeout,
    connect,
)
from layerfair.errors import ConfigurationError

_SECONDS_BY_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86_400}


def _parse_duration(text: str) -> float:
    if not (match := re.fullmatch(r"([0-9]+(?:\.[0-9]+)?) ?([smhd])", text)):
        raise ConfigurationError(f"--expires-in is {text!r}; expected a form like 7d, 12h or 30m")
    return float(match[1]) * _SECONDS_BY_UNIT[match[2]]


def invite_members(
    member_ids: MemberIds = None,
    csv_path: CsvPath = None,
    id_column: IdColumn = None,
    output_directory: Annotated[
        Path | None,
        typer.Option(
            "--output",
            file_okay=False,
            help="Receives one file per member.",
            show_default="invitations/ beside the administrator kit",
        ),
    ] = None,
    expires_in: Annotated[str, typer.Option(help="Such as 12h. At most 90d.")] = "7d",
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Write one-time invitations, for `layerfair join`. If it is interrupted, run it again."""
    validity_seconds = _parse_duration(expires_in)
    with connect(kit, timeout) as session:
        from layerfair.admin import invitations

        requested_ids = select_member_ids(session, member_ids, csv_path, id_column, "invite")
        directory = output_directory or session.transport.kit.directory.parent / "invitations"
        paths = invitations.invite_members(session, requested_ids, directory, validity_seconds)
    if paths:
        print_table(["Member", "Invitation"], paths.items())
        typer.echo(
            f"Invited {format_count(len(paths), 'member')}. Send each its own file, for "
            "`layerfair join FILE --output KIT`. Then run `layerfair member approve`."
        )
    if skipped_count := len(requested_ids) - len(paths):
        typer.echo(
            f"Skipped {format_count(skipped_count, 'enrolled or already invited member')}. "
            "To replace an invitation, first run `layerfair member uninvite MEMBER_ID`."
        )


def list_invitations(
    kit: KitDirectory = None, as_json: AsJson = False, timeout: Timeout = READ_TIMEOUT_SECONDS
) -> None:
    """List the invitations. Those that are pending await approval."""
    with connect(kit, timeout) as session:
        items = session.get("/v1/admin/invitations")["invitations"]
    if as_json:
        print_json(items)
        return
    rows = (
        [
            item["member_id"],
            item["state"],
            format_time(item["expires_at"]),
            item["redeemed_at"] and format_time(item["redeemed_at"]),
            item["address"],
            item["fingerprint"],
        ]
        for item in items
    )
    print_table(["Member", "State", "Expires", "Joined", "From", "Fingerprint"], rows)


def approve_members(
    member_ids: MemberIds = None,
    approves_all: Annotated[
        bool, typer.Option("--all", help="Approve every pending member.")
    ] = False,
    fingerprint: Annotated[
        str | None, typer.Option(help="Require the fingerprint that this member has told you.")
    ] = None,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Enroll members that have run `layerfair join`. If it is interrupted, run it again."""
    if bool(member_ids) == approves_all:
        raise ConfigurationError("name at least one MEMBER_ID, or else pass --all")
    if fingerprint is not None and len(member_ids or ()) != 1:
        raise ConfigurationError("--fingerprint needs exactly one MEMBER_ID")
    with connect(kit, timeout) as session:
        from layerfair.admin import invitations

        fingerprints = dict.fromkeys(member_ids, fingerprint) if member_ids else None
        approved_ids = invitations.approve_members(session, fingerprints)
    typer.echo(f"Approved {format_count(len(approved_ids), 'member')}.")


def withdraw_invitations(
    member_ids: Annotated[list[str], typer.Argument(metavar="MEMBER_ID...")],
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Withdraw invitations, also those that await approval."""
    with connect(kit, timeout) as session:
        from layerfair.admin import invitations

        invitations.withdraw_invitations(session, member_ids)
    typer.echo(f"Withdrew {format_count(len(set(member_ids)), 'invitation')}.")
