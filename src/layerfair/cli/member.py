"""`layerfair member`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfair._support.text import format_count
from layerfair.cli import erasure, invitations
from layerfair.cli.member_arguments import CsvPath, MemberIds, select_member_ids
from layerfair.cli.member_settings import set_member_settings
from layerfair.cli.output import format_percentage, format_time, print_json, print_table
from layerfair.cli.provisioning_options import IdColumn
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
from layerfair.protocol.kit import validate_member_id
from layerfair.protocol.models import DEFAULT_MODEL

if TYPE_CHECKING:
    from layerfair.admin.kits import KitIssuer
    from layerfair.admin.session import AdminSession

app = typer.Typer(
    no_args_is_help=True,
    help="Invite, add, list, rotate, revoke and erase members, and publish settings for them.",
)

MemberId = Annotated[str, typer.Argument(metavar="MEMBER_ID")]
OutputDirectory = Annotated[
    Path | None,
    typer.Option(
        "--output",
        file_okay=False,
        help="Receives one kit directory per member.",
        show_default="members/ beside the administrator kit",
    ),
]


def _create_issuer(session: "AdminSession", output_directory: Path | None) -> "KitIssuer":
    from layerfair.admin.kits import KitIssuer

    return KitIssuer(
        session, output_directory or session.transport.kit.directory.parent / "members"
    )


@app.command("add")
def add_members(
    member_ids: MemberIds = None,
    csv_path: CsvPath = None,
    id_column: IdColumn = None,
    output_directory: OutputDirectory = None,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Enroll members and write their kits. If it is interrupted, run it again."""
    with connect(kit, timeout) as session:
        requested_ids = select_member_ids(session, member_ids, csv_path, id_column, "add")
        issuer = _create_issuer(session, output_directory)
        added_ids = issuer.add_members(requested_ids)
    if added_ids:
        print_table(
            ["Member", "Kit"],
            ([member_id, issuer.get_kit_directory(member_id)] for member_id in added_ids),
        )
        typer.echo(
            f"Added {format_count(len(added_ids), 'member')}. Send each its own kit, privately."
        )
    named_ids = map(validate_member_id, member_ids or ())
    if enrolled_ids := [member_id for member_id in named_ids if member_id not in added_ids]:
        raise ConfigurationError(
            f"already enrolled: {', '.join(map(repr, enrolled_ids))}; "
            "`layerfair member rotate` issues a new kit"
        )
    if skipped_count := len(requested_ids) - len(added_ids):
        typer.echo(f"Skipped {format_count(skipped_count, 'already enrolled member')}.")


@app.command("list")
def list_members(
    model_name: ModelName = DEFAULT_MODEL,
    kit: KitDirectory = None,
    as_json: AsJson = False,
    timeout: Timeout = READ_TIMEOUT_SECONDS,
) -> None:
    """List every member with its last evaluation."""
    with connect(kit, timeout, model_name=model_name) as session:
        members = session.get("/v1/admin/members")["members"]
    if as_json:
        print_json(members)
        return
    rows = (
        [
            member["member_id"],
            "enrolled" if member["revoked_at"] is None else "revoked",
            format_time(member["revoked_at"] or member["enrolled_at"]),
            member["last_known_version"],
            format_percentage(member["last_known_accuracy"]),
        ]
        for member in members
    )
    print_table(["Member", "State", "Since", ">Last version", ">Accuracy"], rows)
    refusal_rows = [
        [
            member["member_id"],
            item["count"],
            format_time(item["last_refused_at"]),
            f"{item['code']}: {item['detail']}",
        ]
        for member in members
        for item in member.get("refusals", ())  # Servers before 0.5 omit them.
    ]
    if refusal_rows:
        typer.echo("\nRefused uploads, since each member's last acknowledged one:\n")
        print_table(["Member", ">Count", "Latest", "Cause"], refusal_rows)


@app.command("rotate")
def rotate_credential(
    member_id: MemberId,
    output_directory: OutputDirectory = None,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Replace a member's credential and write its new kit. If it is interrupted, run it again."""
    member_id = validate_member_id(member_id)
    with connect(kit, timeout) as session:
        issuer = _create_issuer(session, output_directory)
        issuer.rotate_credential(member_id)
    typer.echo(
        f"The old credential of {member_id} no longer works. Send it the new kit, privately:\n"
        f"  {issuer.get_kit_directory(member_id)}"
    )


@app.command("revoke")
def revoke_member(
    member_id: MemberId, kit: KitDirectory = None, timeout: Timeout = WRITE_TIMEOUT_SECONDS
) -> None:
    """End a member's access at once, and drop its pending update and history at the next close."""
    from layerfair.admin import access
    from layerfair.admin.kits import check_member_exists, fetch_member_list

    member_id = validate_member_id(member_id)
    with connect(kit, timeout) as session:
        check_member_exists(member_id, member_list := fetch_member_list(session))
        access.revoke_member(session, member_list[member_id])
        typer.echo(f"Revoked {member_id}.")
        access.save_access_list(session)


@app.command("confirm")
def confirm_members(kit: KitDirectory = None, timeout: Timeout = WRITE_TIMEOUT_SECONDS) -> None:
    """After a restore, confirm that the member list lacks no revocation, and admit the members."""
    from layerfair.admin.access import save_access_list

    with connect(kit, timeout) as session:
        session.apply("POST", "/v1/admin/members/confirm")
        members = save_access_list(session)["members"]
    member_count = sum(member["revoked_at"] is None for member in members)
    typer.echo(f"Confirmed the access of {format_count(member_count, 'member')}.")


app.command("invite")(invitations.invite_members)
app.command("invitations")(invitations.list_invitations)
app.command("approve")(invitations.approve_members)
app.command("uninvite")(invitations.withdraw_invitations)
app.command("erase")(erasure.erase_member)
app.command("erasures")(erasure.list_erasures)
app.command("settings")(set_member_settings)
