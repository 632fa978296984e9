"""The administrator's actions on members. Servers receive only the hashes of credentials."""

import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from functools import reduce

from layerfair._support.serialization import encode_json
from layerfair.admin_actions.audit import Action, Change
from layerfair.admin_actions.credentials import RETIRED_RANGE, check_hashes_unused
from layerfair.errors import ConfigurationError, RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.protocol.kit import MAX_MEMBER_COUNT, check_distinct_ids
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.rounds import keys
from layerfair.rounds.credentials import encode_retired_hashes
from layerfair.rounds.erasures import ERASURE_RANGE, check_not_being_erased
from layerfair.rounds.invitations import get_invitation_key
from layerfair.rounds.members import list_member_records
from layerfair.rounds.models import list_model_records, scope_transaction, select_model
from layerfair.rounds.records import (
    Identity,
    Member,
    OpenRound,
    Update,
    find_record,
    get_record,
    get_revisions,
    list_records,
)
from layerfair.rounds.stand_ins import revoke_reference
from layerfair.rounds.statistics import REQUEST_RANGE, list_contribution_keys

# Only audited actions write these ranges, so the audit log's comparison covers them.
_RANGES = (
    keys.build_range(keys.MEMBERS),
    keys.build_range(keys.CREDENTIALS, keys_only=True),
    RETIRED_RANGE,
)
REMOVAL_RANGES = (keys.OPEN_ROUND, keys.REVOCATIONS, keys.build_range(keys.ADMISSIONS))


def _find_member(snapshot: Snapshot, member_id: str) -> Member | None:
    return find_record(snapshot, keys.build_key(keys.MEMBERS, member_id), Member)


def _get_member(snapshot: Snapshot, member_id: str) -> Member:
    if (member := _find_member(snapshot, member_id)) is None:
        raise RequestError("not_found", f"there is no member {member_id!r}")
    return member


def check_new_ids(snapshot: Snapshot, member_ids: Iterable[str]) -> None:
    """Refuse another spelling of an enrolled or invited ID. Listed IDs of 0.4.0 stay usable."""
    members = list_records(snapshot, keys.MEMBERS, Member)
    invited_ids = [keys.parse_last_part(entry.key) for entry in snapshot.list(keys.INVITATIONS)]
    listed_ids = {member.member_id for member in members}.union(invited_ids)
    try:
        check_distinct_ids(
            (member_id for member_id in member_ids if member_id not in listed_ids),
            [member.member_id for member in members if member.revoked_at is None] + invited_ids,
        )
    except ConfigurationError as error:
        raise RequestError("conflict", str(error)) from None


def add_members(credential_hashes: Mapping[str, str]) -> Action:
    """Enroll all or none. A revoked ID can be enrolled again, with a new credential."""

    def plan_change(snapshot: Snapshot) -> Change | None:
        added = []
        for member_id, credential_hash in credential_hashes.items():
            known = _find_member(snapshot, member_id)
            is_same_credential = known is not None and known.credential_hash == credential_hash
            if known and known.revoked_at is None:
                if not is_same_credential:
                    raise RequestError("conflict", f"member {member_id!r} is already enrolled")
            elif is_same_credential:
                raise RequestError("conflict", f"this credential of {member_id!r} was revoked")
            else:
                added.append(Member(member_id, credential_hash, time.time()))
        if not added:
            return None
        check_not_being_erased(snapshot, (member.member_id for member in added))
        check_new_ids(snapshot, (member.member_id for member in added))
        check_hashes_unused(snapshot, (member.credential_hash for member in added))
        new_count = sum(_find_member(snapshot, member.member_id) is None for member in added)
        if (member_count := snapshot.count(keys.MEMBERS) + new_count) > MAX_MEMBER_COUNT:
            raise RequestError(
                "conflict",
                f"there would be {member_count} member IDs, revoked ones included; "
                f"the limit is {MAX_MEMBER_COUNT}",
            )
        puts = {
            key: value for member in added for key, value in list_member_records(member).items()
        }
        added_ids = [member.member_id for member in added]
        # The approval of a remaining invitation could undo a later revocation.
        deletes = [key for key in map(get_invitation_key, added_ids) if snapshot.get(key)]
        return Change(Transaction(puts=puts, deletes=deletes), {"member_ids": added_ids})

    ranges = (*_RANGES, keys.build_range(keys.INVITATIONS), ERASURE_RANGE)
    return Action("member.add", dict(credential_hashes), ranges, plan_change)


def rotate_credential(member_id: str, credential_hash: str) -> Action:
    def plan_change(snapshot: Snapshot) -> Change | None:
        member = _get_member(snapshot, member_id)
        if member.revoked_at is not None:
            raise RequestError("conflict", f"member {member_id!r} is revoked; add it again")
        if member.credential_hash == credential_hash:
            return None
        check_hashes_unused(snapshot, [credential_hash])
        # Its value attributes the refused uploads of a member that still uses its old kit.
        retired_key = keys.build_key(keys.RETIRED_HASHES, member.credential_hash)
        transaction = Transaction(
            puts=list_member_records(replace(member, credential_hash=credential_hash))
            | {retired_key: encode_json(Identity(member_id))},
            deletes=[keys.build_key(keys.CREDENTIALS, member.credential_hash)],
        )
        return Change(transaction, {"member_ids": [member_id]})

    return Action("member.rotate", [member_id, credential_hash], _RANGES, plan_change)


def revoke_member(member_id: str) -> Action:
    """Mark the member as revoked, and delete its credential, reference and contributions.

    The next publication drops the member's history, and its pending updates are rejected, also if
    the ID is enrolled again. Admissions compare the credential, and publications `REVOCATIONS`.
    """
    invitation_key = get_invitation_key(member_id)

    def plan_change(snapshot: Snapshot) -> Change | None:
        member = _get_member(snapshot, member_id)
        if member.revoked_at is not None:
            # Its invitation may hold a credential that awaits approval.
            withdrawal = Change(Transaction(deletes=[invitation_key]), {"member_ids": [member_id]})
            return withdrawal if snapshot.get(invitation_key) else None
        revoked = replace(member, revoked_at=time.time())
        transaction = Transaction(
            puts={
                keys.build_key(keys.MEMBERS, member_id): encode_json(revoked),
                **encode_retired_hashes(member.credential_hash),
            },
            deletes=[
                keys.build_key(keys.CREDENTIALS, member.credential_hash),
                invitation_key,
                *list_contribution_keys(snapshot, member_id),
            ],
        )
        for name in list_eligible_models(snapshot, member_id):
            removal = remove_from_rounds(select_model(snapshot, name), [member_id])
            transaction = transaction.merge(scope_transaction(name, removal))
        return Change(transaction, {"member_ids": [member_id]})

    ranges = (*_RANGES, REQUEST_RANGE, invitation_key)
    return Action("member.revoke", member_id, ranges, plan_change, model_ranges=REMOVAL_RANGES)


def list_eligible_models(snapshot: Snapshot, member_id: str) -> list[str]:
    """Return the active models that the member may train. Others' reports must not name it."""
    return [DEFAULT_MODEL] + [
        record.name
        for record in list_model_records(snapshot)
        if record.is_active and (record.member_ids is None or member_id in record.member_ids)
    ]


def remove_from_rounds(snapshot: Snapshot, member_ids: Sequence[str]) -> Transaction:
    """Reject the members' pending updates to one model, and drop their history and references."""
    revoked_ids = find_record(snapshot, keys.REVOCATIONS, list[str]) or []
    puts = {keys.REVOCATIONS: encode_json(sorted({*revoked_ids, *member_ids}))}
    # Only the open round and the one before it can be unpublished.
    number = get_record(snapshot, keys.OPEN_ROUND, OpenRound).number
    admission_keys = [
        keys.build_key(keys.ADMISSIONS, n, member_id)
        for member_id in member_ids
        for n in (number - 1, number)
    ]
    for key in admission_keys:
        if update := find_record(snapshot, key, Update):
            update_key = keys.build_key(keys.UPDATES, update.member_id, update.update_id)
            puts[key] = puts[update_key] = encode_json(replace(update, is_revoked=True))
    transaction = Transaction(
        get_revisions(snapshot, keys.OPEN_ROUND, keys.REVOCATIONS, *admission_keys),
        puts,
        deletes=[
            keys.build_key(prefix, member_id)
            for member_id in member_ids
            for prefix in (keys.REFUSALS, keys.COMPARISONS)
        ],
        # A stand-in update may follow from the member's reference without naming the member.
        delete_prefixes=[keys.STAND_IN_RESULTS],
    )
    return reduce(Transaction.merge, map(revoke_reference, member_ids), transaction)


def confirm_members() -> Action:
    """End the suspension that follows a restore without the old servers' final access list."""

    def plan_change(snapshot: Snapshot) -> Change | None:
        if snapshot.get(keys.SUSPENSION) is None:
            return None
        return Change(Transaction(deletes=[keys.SUSPENSION]), {})

    return Action("member.confirm", None, [keys.SUSPENSION], plan_change)
