"""The administrator's actions on named credentials. Servers receive only their hashes."""

from collections.abc import Iterable
from dataclasses import replace

from layerfair.admin_actions.audit import Action, Change
from layerfair.errors import RequestError
from layerfair.metadata import Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.credentials import (
    NamedCredential,
    encode_credentials,
    encode_retired_hashes,
    list_named_credentials,
    list_retired_hashes,
)
from layerfair.rounds.records import get_record

MAX_CREDENTIAL_COUNT = 200
ROTATION_ACTION = "administrator.rotate"
REVOCATION_ACTION = "credential.revoke"
# Only audited actions write these ranges, so the audit log's comparison covers them.
RETIRED_RANGE = keys.build_range(keys.RETIRED_HASHES, keys_only=True)
_RANGES = (keys.build_range(keys.CREDENTIALS), RETIRED_RANGE)


def check_hashes_unused(snapshot: Snapshot, credential_hashes: Iterable[str]) -> None:
    used_hashes = {keys.parse_last_part(entry.key) for entry in snapshot.list(keys.CREDENTIALS)}
    retired_hashes = list_retired_hashes(snapshot)
    for credential_hash in credential_hashes:
        if credential_hash in retired_hashes:
            raise RequestError(
                "conflict", f"credential_hash {credential_hash} was rotated or revoked"
            )
        if credential_hash in used_hashes:
            raise RequestError("conflict", f"credential_hash {credential_hash} is already in use")
        used_hashes.add(credential_hash)


def add_credential(credential: NamedCredential) -> Action:
    def plan_change(snapshot: Snapshot) -> Change | None:
        if credential in (existing := list_named_credentials(snapshot)):
            return None
        if any(other.name == credential.name for other in existing):
            raise RequestError("conflict", f"a credential named {credential.name!r} exists")
        if len(existing) >= MAX_CREDENTIAL_COUNT:
            raise RequestError("conflict", f"the limit is {MAX_CREDENTIAL_COUNT} named credentials")
        check_hashes_unused(snapshot, [credential.credential_hash])
        details = {"name": credential.name, "role": credential.role}
        return Change(Transaction(puts=encode_credentials(credential)), details)

    return Action("credential.add", vars(credential), _RANGES, plan_change)


def rotate_own_credential(caller_key: str, credential_hash: str) -> Action:
    def plan_change(snapshot: Snapshot) -> Change | None:
        credential = get_record(snapshot, caller_key, NamedCredential)
        if credential.credential_hash == credential_hash:
            return None
        check_hashes_unused(snapshot, [credential_hash])
        puts = encode_credentials(replace(credential, credential_hash=credential_hash))
        puts |= encode_retired_hashes(credential.credential_hash)
        return Change(Transaction(puts=puts, deletes=[caller_key]), {})

    return Action(ROTATION_ACTION, credential_hash, _RANGES, plan_change)


def revoke_credential(caller_key: str, name: str) -> Action:
    """Delete another credential than the caller's, so one administrator always remains."""

    def plan_change(snapshot: Snapshot) -> Change:
        credential = next((c for c in list_named_credentials(snapshot) if c.name == name), None)
        if credential is None:
            raise RequestError("not_found", f"there is no credential named {name!r:.80}")
        if credential.key == caller_key:
            raise RequestError(
                "conflict",
                f"credential {name!r} cannot revoke itself; use another administrator's kit, or "
                "replace it with `layerfair cluster rotate-admin`",
            )
        details = {"name": name, "role": credential.role}
        puts = encode_retired_hashes(credential.credential_hash)
        return Change(Transaction(puts=puts, deletes=[credential.key]), details)

    return Action(REVOCATION_ACTION, name, _RANGES, plan_change)
