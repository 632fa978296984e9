"""Write invitations, and approve the credentials that members have created with them.

An invitation's file is saved before any server learns of its secret, so an interrupted command
loses nothing, and the same command completes it.
"""

import re
from collections.abc import Iterator, Mapping, Sequence
from os import PathLike
from pathlib import Path
from typing import Any, TypeVar

from layerfair._support.files import replace_file
from layerfair.admin.access import save_access_list
from layerfair.admin.kits import BATCH_SIZE, fetch_member_list, lock_kits
from layerfair.admin.session import AdminSession
from layerfair.errors import ConfigurationError
from layerfair.protocol.invitations import (
    DEFAULT_VALIDITY_SECONDS,
    MAX_VALIDITY_SECONDS,
    Invitation,
    format_fingerprint,
)
from layerfair.protocol.kit import (
    check_distinct_ids,
    derive_directory_name,
    generate_credential,
    hash_credential,
    validate_member_id,
)

T = TypeVar("T")
_PATH = "/v1/admin/invitations"


def _split_batches(items: Sequence[T]) -> Iterator[Sequence[T]]:
    return (items[start : start + BATCH_SIZE] for start in range(0, len(items), BATCH_SIZE))


def get_invitation_path(output_directory: Path, member_id: str) -> Path:
    return output_directory / f"{derive_directory_name(member_id)}.invitation"


def fetch_invitations(session: AdminSession) -> dict[str, dict[str, Any]]:
    return {item["member_id"]: item for item in session.get(_PATH)["invitations"]}


def invite_members(
    session: AdminSession,
    member_ids: Sequence[str],
    output_directory: str | PathLike[str],
    validity_seconds: float = DEFAULT_VALIDITY_SECONDS,
) -> dict[str, Path]:
    """Return the files of the new invitations. Enrolled and already invited members get none."""
    if not 0 < validity_seconds <= MAX_VALIDITY_SECONDS:
        raise ConfigurationError(
            f"an invitation must be valid for over 0 and at most {MAX_VALIDITY_SECONDS} seconds "
            f"(90 days), received {validity_seconds:g}"
        )
    member_ids, paths = list(dict.fromkeys(map(validate_member_id, member_ids))), dict[str, Path]()
    with lock_kits(session):
        # In this order, a concurrent approval cannot hide a member from both lists.
        invitations, members = fetch_invitations(session), fetch_member_list(session)
        skipped_ids = {key for key, item in invitations.items() if item["state"] != "expired"}
        skipped_ids |= {key for key, member in members.items() if member["revoked_at"] is None}
        # The servers check this too, but only after a batch's files are written.
        new_ids = (key for key in member_ids if key not in members and key not in invitations)
        check_distinct_ids(new_ids, skipped_ids | invitations.keys())
        transport, first_index = session.transport, len(members) + len(invitations)
        transport.get_status()  # Learns the addresses of replaced machines.
        urls, authority = sorted(transport.pool.urls), transport.kit.ca_path.read_text()
        trusts_system = transport.kit.trust_system_certificates
        for batch in _split_batches([key for key in member_ids if key not in skipped_ids]):
            entries = []
            for member_id in batch:
                secret, index = generate_credential(), first_index + len(paths)
                invitation = Invitation(member_id, index, urls, authority, trusts_system, secret)
                paths[member_id] = get_invitation_path(Path(output_directory), member_id)
                replace_file(paths[member_id], invitation.encode())
                entries.append({"member_id": member_id, "secret_hash": hash_credential(secret)})
            session.apply("POST", _PATH, {"members": entries, "validity_seconds": validity_seconds})
    return paths


def _check_fingerprint(member_id: str, expected: str | None, credential_hash: str) -> None:
    actual = format_fingerprint(credential_hash)
    if expected is not None and re.sub(r"[\s:-]", "", expected.lower()) != actual.replace("-", ""):
        raise ConfigurationError(
            f"{member_id!r} has the fingerprint {actual}, not {expected!r}. If somebody else has "
            "used its invitation, run `layerfair member uninvite`, and invite it again"
        )


def approve_members(
    session: AdminSession, fingerprints: Mapping[str, str | None] | None = None
) -> list[str]:
    """Enroll the members of `fingerprints`, or all that await approval. Return the new ones.

    Nobody is approved unless each fingerprint that is not None matches.
    """
    invitations, members = fetch_invitations(session), fetch_member_list(session)
    pending = {key: item for key, item in invitations.items() if item["state"] == "pending"}
    entries = []
    for name, fingerprint in (
        dict.fromkeys(pending) if fingerprints is None else fingerprints
    ).items():
        member = members.get(member_id := validate_member_id(name))
        if member_id in pending:
            _check_fingerprint(member_id, fingerprint, pending[member_id]["credential_hash"])
            entries.append(
                {key: pending[member_id][key] for key in ("member_id", "credential_hash")}
            )
        elif member and member["revoked_at"] is None:
            _check_fingerprint(member_id, fingerprint, member["credential_hash"])
        elif member_id in invitations:
            raise ConfigurationError(f"{member_id!r} has not run `layerfair join` yet")
        else:
            raise ConfigurationError(
                f"{member_id!r} has no invitation; `layerfair member invitations` shows the IDs"
            )
    for batch in _split_batches(entries):
        session.apply("POST", f"{_PATH}/approve", {"members": batch})
    save_access_list(session)
    return [entry["member_id"] for entry in entries]


def withdraw_invitations(session: AdminSession, member_ids: Sequence[str]) -> None:
    """Invalidate the invitations, also those that were redeemed and await approval."""
    for batch in _split_batches(member_ids):
        session.apply("POST", f"{_PATH}/withdraw", {"member_ids": batch})
