"""Invite members, accept their own credentials, and approve those.

Only audited actions write invitations, so the audit log's comparison covers them.
"""

import time
from collections.abc import Mapping, Sequence
from dataclasses import replace
from datetime import UTC, datetime

from layerfair._support.serialization import encode_json
from layerfair.admin_actions.audit import Action, Change
from layerfair.admin_actions.credentials import check_hashes_unused
from layerfair.admin_actions.enrollment import add_members, check_new_ids
from layerfair.errors import RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.invitations import format_fingerprint
from layerfair.protocol.kit import MAX_MEMBER_COUNT
from layerfair.rounds import keys
from layerfair.rounds.erasures import ERASURE_RANGE, check_not_being_erased
from layerfair.rounds.invitations import StoredInvitation, find_invitation, get_invitation_key
from layerfair.rounds.records import Member, find_record


def create_invitation_error() -> RequestError:
    return RequestError(
        "unauthenticated",
        "the invitation is unknown, used or withdrawn, or precedes the restore of a backup",
    )


def _is_enrolled(snapshot: Snapshot, member_id: str) -> bool:
    member = find_record(snapshot, keys.build_key(keys.MEMBERS, member_id), Member)
    return member is not None and member.revoked_at is None


def invite_members(secret_hashes: Mapping[str, str], validity_seconds: float) -> Action:
    """Invite all or none. Only an expired invitation is replaced."""

    def plan_change(snapshot: Snapshot) -> Change | None:
        check_not_being_erased(snapshot, secret_hashes)
        check_new_ids(snapshot, secret_hashes)
        now, puts = time.time(), {}
        for member_id, secret_hash in secret_hashes.items():
            if _is_enrolled(snapshot, member_id):
                raise RequestError("conflict", f"member {member_id!r} is already enrolled")
            if (old := find_invitation(snapshot, member_id)) and old.get_state(now) != "expired":
                raise RequestError("conflict", f"member {member_id!r} is already invited")
            invitation = StoredInvitation(member_id, secret_hash, now + validity_seconds)
            puts[get_invitation_key(member_id)] = encode_json(invitation)
        entries = (*snapshot.list(keys.MEMBERS), *snapshot.list(keys.INVITATIONS))
        known_ids = {keys.parse_last_part(entry.key) for entry in entries}.union(secret_hashes)
        if len(known_ids) > MAX_MEMBER_COUNT:
            raise RequestError(
                "conflict",
                f"there would be {len(known_ids)} member IDs, invited and revoked ones included; "
                f"the limit is {MAX_MEMBER_COUNT}",
            )
        details = {"member_ids": list(secret_hashes), "expires_at": now + validity_seconds}
        return Change(Transaction(puts=puts), details) if puts else None

    ranges = [keys.build_range(keys.MEMBERS), keys.build_range(keys.INVITATIONS), ERASURE_RANGE]
    return Action("member.invite", [dict(secret_hashes), validity_seconds], ranges, plan_change)


def redeem_invitation(
    member_id: str, secret_hash: str, credential_hash: str, address: str | None
) -> Action:
    """Bind the invitation to its first credential. A repetition changes nothing."""

    def plan_change(snapshot: Snapshot) -> Change | None:
        invitation, now = find_invitation(snapshot, member_id), time.time()
        if invitation is None or invitation.secret_hash != secret_hash:
            raise create_invitation_error()
        if invitation.credential_hash == credential_hash:
            return None
        if invitation.credential_hash:
            raise RequestError(
                "conflict",
                "the invitation was already used, for the credential with fingerprint "
                f"{format_fingerprint(invitation.credential_hash)}. Unless that kit is yours, tell "
                "the operator to withdraw the invitation and send a new one",
            )
        if invitation.get_state(now) == "expired":
            expiry = datetime.fromtimestamp(invitation.expires_at, UTC)
            raise RequestError(
                "conflict",
                f"the invitation expired at {expiry:%Y-%m-%d %H:%M:%SZ}; ask for a new one",
            )
        if credential_hash == secret_hash:
            raise RequestError("conflict", "the credential must not be the invitation's secret")
        check_hashes_unused(snapshot, [credential_hash])
        redeemed = replace(
            invitation, credential_hash=credential_hash, redeemed_at=now, address=address
        )
        details = {"member_ids": [member_id], "fingerprint": format_fingerprint(credential_hash)}
        return Change(Transaction(puts={key: encode_json(redeemed)}), details)

    key = get_invitation_key(member_id)
    prefixes = (keys.CREDENTIALS, keys.NAMED_CREDENTIALS, keys.RETIRED_HASHES)
    ranges = [key, *(keys.build_key(prefix, credential_hash) for prefix in prefixes)]
    # Storing no refusal keeps the holder of an invitation from filling the metadata.
    return Action("member.join", credential_hash, ranges, plan_change, has_fixed_request_id=True)


def approve_members(credential_hashes: Mapping[str, str]) -> Action:
    """Enroll all or none, if their invitations were redeemed with exactly these credentials."""
    enrollment = add_members(credential_hashes)

    def plan_change(snapshot: Snapshot) -> Change | None:
        for member_id, credential_hash in credential_hashes.items():
            invitation = find_invitation(snapshot, member_id)
            is_pending = invitation and invitation.credential_hash == credential_hash
            # The enrollment skips an enrolled member, or refuses another credential for it.
            if not is_pending and not _is_enrolled(snapshot, member_id):
                raise RequestError(
                    "conflict",
                    f"member {member_id!r} does not await approval with the fingerprint "
                    f"{format_fingerprint(credential_hash)}",
                )
        return enrollment.plan(snapshot)

    return replace(enrollment, name="member.approve", plan=plan_change)


def withdraw_invitations(member_ids: Sequence[str]) -> Action:
    def plan_change(snapshot: Snapshot) -> Change | None:
        for member_id in member_ids:
            if find_invitation(snapshot, member_id) is None:
                raise RequestError("not_found", f"member {member_id!r} has no invitation")
        details = {"member_ids": list(member_ids)}
        return Change(Transaction(deletes=invitation_keys), details) if member_ids else None

    invitation_keys = list(map(get_invitation_key, dict.fromkeys(member_ids)))
    return Action("member.uninvite", list(member_ids), invitation_keys, plan_change)
