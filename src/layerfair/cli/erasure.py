"""`layerfair member erase` and `layerfair member erasures`."""

from typing import Annotated

import typer

from layerfair.cli.output import format_time, print_json, print_table
from layerfair.cli.session_options import (
    READ_TIMEOUT_SECONDS,
    WRITE_TIMEOUT_SECONDS,
    AsJson,
    KitDirectory,
    Timeout,
    connect,
)

_RECEIPT = """\
Erasing {member_id}, whose pseudonym is {pseudonym}. Keep that only if you must identify it later.

Deleted now: its access, its entry in the member list, its invitation, its references, and its \
unpublished statistics.
Deleted with each model's next round: its pending and stored updates.
Replaced by the pseudonym, once every model has archived the rounds that name it (40 to 50 \
rounds): its ID in reports, receipts and the audit log. \
`layerfair member erasures` shows the progress.

These remain:
  Its influence on the weights of every version and release since it first took part. Only \
training again without it removes that.
  Its share of the published statistics, which are final and name nobody.
  Its scores, row counts and update IDs, under the pseudonym. The published fairness scores depend \
on them.
  The hashes of its credentials, so that no restore revives them.
  Earlier backups, and what others have downloaded. Take a new backup once the erasure is \
finished, and delete the earlier ones.
  Its ID in files that servers do not manage: logs, your members/ and invitations/ \
directories, and the directories that a move or restore has superseded.
  Deleted bytes on the servers' disks, until etcd and the file system reuse that space."""


def erase_member(
    member_id: Annotated[str, typer.Argument(metavar="MEMBER_ID")],
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False,
    kit: KitDirectory = None,
    timeout: Timeout = WRITE_TIMEOUT_SECONDS,
) -> None:
    """Revoke a member, and delete its stored updates and its ID. This cannot be undone."""
    if not is_confirmed:
        typer.confirm(f"Erase {member_id}? This cannot be undone.", abort=True)
    with connect(kit, timeout) as session:
        from layerfair.admin import erasure

        pseudonym = erasure.erase_member(session, member_id)["pseudonym"]
    typer.echo(_RECEIPT.format(member_id=member_id, pseudonym=pseudonym))


def list_erasures(
    kit: KitDirectory = None, as_json: AsJson = False, timeout: Timeout = READ_TIMEOUT_SECONDS
) -> None:
    """List the erasures, and what the unfinished ones wait for."""
    with connect(kit, timeout) as session:
        erasures = session.get("/v1/admin/erasures")["erasures"]
    if as_json:
        print_json(erasures)
        return
    rows = (
        [
            item["pseudonym"],
            item["member_id"],
            format_time(item["requested_at"]),
            item["finished_at"] and format_time(item["finished_at"]),
            "; ".join(item["pending_reasons"]) or None,
        ]
        for item in erasures
    )
    print_table(["Pseudonym", "Member", "Requested", "Finished", "Waiting because"], rows)
