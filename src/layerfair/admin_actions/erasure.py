"""Start the erasure of a revoked member. `coordinator.erasure` finishes it."""

import secrets
import time
from collections.abc import Iterable
from dataclasses import replace

from layerfair._support.serialization import decode_json, encode_json
from layerfair.admin_actions.audit import Action, AuditEntry, Change
from layerfair.errors import RequestError
from layerfair.metadata import Range, Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.credentials import encode_retired_hashes
from layerfair.rounds.erasures import (
    ERASURE_RANGE,
    Erasure,
    encode_erased_hashes,
    get_open_round_numbers,
)
from layerfair.rounds.invitations import get_invitation_key
from layerfair.rounds.models import MODEL_RANGE, get_record_key, list_model_records, scope_key
from layerfair.rounds.records import Identity, Member, find_record, get_revisions, list_records


def plan_erasure(snapshot: Snapshot, member_id: str, pseudonym: str | None = None) -> Change:
    """Delete the member from the lists from which later rounds and reports take IDs."""
    member = find_record(snapshot, keys.build_key(keys.MEMBERS, member_id), Member)
    pseudonym, numbers = (
        pseudonym or f"erased-{secrets.token_hex(6)}",
        get_open_round_numbers(snapshot),
    )
    erasure = Erasure(pseudonym, member_id, time.time(), open_round_numbers=numbers)
    credential_hashes = ([member.credential_hash] if member else []) + [
        keys.parse_last_part(entry.key)
        for entry in snapshot.list(keys.RETIRED_HASHES)
        if entry.value and decode_json(Identity, entry.value).member_id == member_id
    ]
    model_puts = {
        get_record_key(record.name): encode_json(
            replace(record, member_ids=tuple(key for key in record.member_ids if key != member_id))
        )
        for record in list_model_records(snapshot)
        if record.member_ids and member_id in record.member_ids
    }
    puts = {
        erasure.key: encode_json(erasure),
        **encode_retired_hashes(*credential_hashes),
        **encode_erased_hashes(
            credential_hashes, dict.fromkeys(credential_hashes, erasure.pseudonym)
        ),
        **model_puts,
        # Rewriting it fails the commits that have read the member's record.
        keys.ERASURE_COUNT: encode_json(find_record(snapshot, keys.ERASURE_COUNT, int) or 0),
    }
    deletes = [keys.build_key(keys.MEMBERS, member_id), get_invitation_key(member_id)]
    revisions = get_revisions(snapshot, keys.ERASURE_COUNT, *model_puts)
    transaction = Transaction(revisions, puts, deletes)
    return Change(transaction, {"member_ids": [erasure.pseudonym]})


def _was_invited(snapshot: Snapshot, member_id: str) -> bool:
    """The audit log also names an ID whose invitation a withdrawal or a restore has deleted."""
    erasures = list_records(snapshot, keys.ERASURES, Erasure)
    if any(member_id in (erasure.member_id, erasure.pseudonym) for erasure in erasures):
        return False
    return any(
        entry.action == "member.invite" and member_id in entry.details["member_ids"]
        for entry in list_records(snapshot, keys.AUDIT_ENTRIES, AuditEntry)
    )


def erase_member(member_id: str, model_names: Iterable[str]) -> Action:
    member_key = keys.build_key(keys.MEMBERS, member_id)

    def plan_change(snapshot: Snapshot) -> Change:
        # A refusal is stored for retries, so these do not name the member.
        member = find_record(snapshot, member_key, Member)
        if member is None and not _was_invited(snapshot, member_id):
            raise RequestError("not_found", "there is no such member, or it is already erased")
        if member and member.revoked_at is None:
            raise RequestError("conflict", "the member must be revoked before it is erased")
        return plan_erasure(snapshot, member_id)

    retired_range, audit_range = map(keys.build_range, (keys.RETIRED_HASHES, keys.AUDIT_ENTRIES))
    ranges: tuple[Range | str, ...] = (
        member_key,
        retired_range,
        audit_range,
        MODEL_RANGE,
        ERASURE_RANGE,
        keys.ERASURE_COUNT,
        *(scope_key(name, keys.OPEN_ROUND) for name in model_names),
    )
    return Action("member.erase", member_id, ranges, plan_change)
