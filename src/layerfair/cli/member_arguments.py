"""The arguments that name the members to add or invite."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfair._support.text import format_count
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import validate_member_id

if TYPE_CHECKING:
    from layerfair.admin.session import AdminSession

MemberIds = Annotated[list[str] | None, typer.Argument(metavar="[MEMBER_ID]...")]
CsvPath = Annotated[
    Path | None,
    typer.Option("--csv", help="A member list, as for init. Known members are skipped."),
]


def select_member_ids(
    session: "AdminSession",
    member_ids: list[str] | None,
    csv_path: Path | None,
    id_column: str | None,
    command_name: str,
) -> list[str]:
    """Omit the revoked members that only the list has: an old list must undo no revocation."""
    from layerfair.admin.kits import fetch_member_list
    from layerfair.cluster.member_list import read_member_list

    named_ids = [validate_member_id(member_id) for member_id in member_ids or ()]
    if path_ids := [member_id for member_id in named_ids if member_id.lower().endswith(".csv")]:
        raise ConfigurationError(f"{path_ids[0]!r} looks like a file; pass it with --csv")
    listed_ids = read_member_list(csv_path, id_column) if csv_path else []
    if not (requested_ids := list(dict.fromkeys(named_ids + listed_ids))):
        raise ConfigurationError("name at least one MEMBER_ID, or pass --csv FILE")
    listed_only_ids = set(listed_ids) - set(named_ids)
    revoked_ids = [
        member_id
        for member_id, member in fetch_member_list(session).items()
        if member["revoked_at"] is not None and member_id in listed_only_ids
    ]
    if revoked_ids:
        typer.echo(
            f"Skipped {format_count(len(revoked_ids), 'revoked member')}: "
            f"{', '.join(map(repr, revoked_ids))}. "
            f"To enroll one again, name it: `layerfair member {command_name} MEMBER_ID`."
        )
    return [member_id for member_id in requested_ids if member_id not in revoked_ids]
