"""Revoke credentials, and record who has access, so that a restore undoes no revocation."""

import json
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from layerfair._support.files import replace_file
from layerfair.admin.kit_record import (
    KitRecord,
    extend_record,
    is_writable,
    list_linked_kits,
    lock_records,
    read_record,
)
from layerfair.admin.loaded_backups import delete_loaded_backups
from layerfair.admin.session import AdminSession
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import Kit, hash_credential

ACCESS_LIST_FILE_NAME = "roster.json"
CREDENTIALS_PATH = "/v1/admin/credentials"


def record_revocations(session: AdminSession, *credential_hashes: str) -> None:
    extend_record(session.transport.kit, KitRecord(revoked_hashes=frozenset(credential_hashes)))


def _get_order(access_list: dict[str, Any]) -> tuple[int, int]:
    return access_list["published_version"], access_list["audit_entry_count"]


def is_outdated(kit: Kit, saved_order: tuple[int, int], order: tuple[int, int]) -> bool:
    """Return whether a saved list with named models precedes another, despite its version.

    0.5.0 could save a named model's version and members. Since the latest restore, the counts of
    audit entries order the lists.
    """
    return saved_order[1] < order[1] and order[0] >= read_record(kit).highest_version


def _write_unless_older(kit: Kit, access_list: dict[str, Any]) -> None:
    path, order = kit.directory / ACCESS_LIST_FILE_NAME, _get_order(access_list)
    with lock_records(kit.directory):
        with suppress(FileNotFoundError, ValueError, KeyError, TypeError):
            saved_order = _get_order(saved := json.loads(path.read_bytes()))
            if saved_order > order and not (
                saved.get("models") and is_outdated(kit, saved_order, order)
            ):
                return
        replace_file(path, json.dumps(access_list).encode(), inherits_owner=True)


def save_access_list(session: AdminSession) -> dict[str, Any]:
    """List who has access in the kit, in its original, and in those that succeed them."""
    # `members` gives the list its version, so `credentials` must be read after it.
    members, credentials = session.get_member_list(), session.get(CREDENTIALS_PATH)
    # Every release that restores backups reads format version 1, and ignores unknown fields.
    access_list = {"format_version": 1} | members | credentials
    for kit in list_linked_kits(session.transport.kit, includes_predecessors=False):
        if is_writable(kit):
            _write_unless_older(kit, access_list)
    revoked = (member for member in members["members"] if member["revoked_at"] is not None)
    record_revocations(session, *(member["credential_hash"] for member in revoked))
    delete_loaded_backups(session.transport.kit, members["published_version"])
    return dict(access_list)


def record_before_request(session: AdminSession, *credential_hashes: str) -> None:
    """Record the hashes that a request retires, because its outcome may remain unknown.

    Nothing is recorded without the administrator role, since the servers refuse that request.
    """
    credentials = session.get(CREDENTIALS_PATH)["credentials"]
    roles = {credential["credential_hash"]: credential["role"] for credential in credentials}
    if roles.get(hash_credential(session.transport.kit.credential)) == "administrator":
        with suppress(OSError, ConfigurationError):  # A full disk must not prevent a revocation.
            record_revocations(session, *credential_hashes)


def _revoke(session: AdminSession, credential_hash: str, send_request: Callable[[], None]) -> None:
    # The servers refuse to revoke the caller's own credential.
    if credential_hash != hash_credential(session.transport.kit.credential):
        record_before_request(session, credential_hash)
    send_request()
    try:
        record_revocations(session, credential_hash)
    except (OSError, ConfigurationError) as error:
        raise ConfigurationError(
            f"the credential is revoked, but that cannot be recorded: {error}. Take a new backup, "
            "because restoring an earlier one would make the credential valid again"
        ) from None


def revoke_member(session: AdminSession, member: dict[str, Any]) -> None:
    """`member` is an entry of the member list."""
    path, body = "/v1/admin/members/revoke", {"member_id": member["member_id"]}
    _revoke(session, member["credential_hash"], partial(session.apply, "POST", path, body))


def revoke_named_credential(session: AdminSession, name: str) -> None:
    for credential in session.get(CREDENTIALS_PATH)["credentials"]:
        if credential["name"] == name:
            path, credential_hash = f"{CREDENTIALS_PATH}/{name}", credential["credential_hash"]
            return _revoke(session, credential_hash, partial(session.apply, "DELETE", path))
    save_access_list(session)  # Another kit, or the HTTP API, may have revoked it.
    raise ConfigurationError(f"there is no credential named {name!r}")
