"""Erase a member, and follow the erasure."""

from contextlib import suppress
from typing import Any

from layerfair.admin import access
from layerfair.admin.kit_record import is_in_deployment, list_linked_kits
from layerfair.admin.kits import check_member_exists, fetch_member_list
from layerfair.admin.session import AdminSession
from layerfair.client.errors import ApiError
from layerfair.cluster.provisioning import Deployment
from layerfair.deployment_id import remove_initial_members
from layerfair.errors import ConfigurationError
from layerfair.protocol.kit import Kit, validate_member_id

_PATH = "/v1/admin/erasures"


def fetch_erasures(session: AdminSession) -> list[dict[str, Any]]:
    return list(session.get(_PATH)["erasures"])


def _remove_initial_members(kit: Kit) -> None:
    """Rewrite `bootstrap.json` in the kit's deployment directory, and in its predecessors."""
    for linked_kit in filter(is_in_deployment, list_linked_kits(kit)):
        with suppress(ConfigurationError, OSError):  # A copy may be read-only.
            for config in Deployment(linked_kit.directory.resolve().parent).load_server_configs():
                remove_initial_members(config)


def erase_member(session: AdminSession, member_id: str) -> dict[str, Any]:
    """Revoke the member and start its erasure, unless that has started. Return the erasure."""
    member_id, members = validate_member_id(member_id), fetch_member_list(session)
    erasure = next((e for e in fetch_erasures(session) if e["member_id"] == member_id), None)
    # A restore by 0.5.0 could enroll an ID beside its unfinished erasure.
    if erasure is None or member_id in members:
        if member_id in members and members[member_id]["revoked_at"] is None:
            access.revoke_member(session, members[member_id])
        try:  # Only the servers know whether an unlisted ID was ever invited.
            erasure = session.apply("POST", _PATH, {"member_id": member_id})
        except ApiError as error:
            if error.code == "not_found":
                check_member_exists(member_id, members)
            raise
    # Servers of 0.5.0 list no pseudonyms, and cannot start from a rewritten directory.
    if "pseudonyms" in access.save_access_list(session):
        _remove_initial_members(session.transport.kit)
    return dict(erasure)
