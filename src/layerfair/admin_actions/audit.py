"""Apply an administrative action at most once, in one transaction with its audit entry."""

import hashlib
import json
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

from layerfair._support.serialization import encode_json
from layerfair.errors import RequestError
from layerfair.metadata import MetadataStore, Range, Snapshot, Transaction
from layerfair.metadata.store import MAX_TRANSACTION_OPERATIONS
from layerfair.protocol.credentials import redact_credentials
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.problems import ErrorCode
from layerfair.rounds import keys
from layerfair.rounds.credentials import NamedCredential
from layerfair.rounds.members import create_authentication_error
from layerfair.rounds.model_store import get_model_name
from layerfair.rounds.models import read_all_models
from layerfair.rounds.records import find_record, get_record, get_revisions

_PAGE_DIGITS = 2
# The rest is for the audit entry, and for the records of large values.
_MAX_OPERATION_COUNT = MAX_TRANSACTION_OPERATIONS - 384


@dataclass(frozen=True)
class Origin:
    """A retry has the same `request_id`. `address` is the client's, or its proxy's."""

    request_id: str
    address: str | None
    credential: NamedCredential | None = None
    """The caller's. An action is refused once it has been revoked."""


@dataclass(frozen=True)
class AuditEntry:
    number: int
    time: float
    action: str
    details: dict[str, Any]
    request_id: str
    address: str | None
    credential_name: str | None = None
    """None for a restore or a change in the servers' files, and before format version 3."""


@dataclass(frozen=True)
class _RequestOutcome:
    entry_number: int | None
    """None if the request changed nothing."""
    request_digest: str
    refusal: tuple[ErrorCode, str] | None = None


@dataclass(frozen=True)
class Change:
    """`transaction` must compare every key on which the decision depends."""

    transaction: Transaction
    details: dict[str, Any]


@dataclass(frozen=True)
class Action:
    """`plan` takes a snapshot of `ranges`, and returns None if there is nothing to change."""

    name: str
    arguments: Any
    ranges: Sequence[Range | str]
    plan: Callable[[Snapshot], Change | None]
    has_fixed_request_id: bool = False
    """Later commands repeat the ID, so an attempt that changes nothing must not consume it."""
    model_ranges: Sequence[Range | str] = ()
    """The snapshot also has these ranges of every model. See `rounds.models.select_model`."""


def get_entry_count(snapshot: Snapshot) -> int:
    return find_record(snapshot, keys.AUDIT_COUNT, int) or 0


def add_audit_entry(snapshot: Snapshot, name: str, change: Change, origin: Origin) -> Transaction:
    """Extend a transaction by its audit entry.

    Comparing the entry count also serializes all administrative actions.
    """
    number, transaction = get_entry_count(snapshot) + 1, change.transaction
    credential_name = origin.credential.name if origin.credential else None
    entry = AuditEntry(
        number,
        time.time(),
        name,
        change.details,
        origin.request_id,
        origin.address,
        credential_name,
    )
    revisions = get_revisions(snapshot, keys.AUDIT_COUNT)
    puts = {
        keys.AUDIT_COUNT: encode_json(number),
        keys.build_key(keys.AUDIT_ENTRIES, number): encode_json(entry),
    }
    return replace(
        transaction,
        expected_revisions={**transaction.expected_revisions, **revisions},
        puts={**transaction.puts, **puts},
    )


def _add_model_name(action: Action, model_name: str) -> Action:
    def plan_change(snapshot: Snapshot) -> Change | None:
        change = action.plan(snapshot)
        return change and replace(change, details={"model": model_name, **change.details})

    return replace(action, arguments=[model_name, action.arguments], plan=plan_change)


async def apply_action(metadata: MetadataStore, action: Action, origin: Origin) -> None:
    """Plan and commit `action`, with its audit entry.

    A retry has the outcome of the first attempt and changes nothing, whatever later actions have
    done. That includes a first attempt that was refused or had nothing to change.
    """
    if (model_name := get_model_name(metadata)) != DEFAULT_MODEL:
        action = _add_model_name(action, model_name)
    request_key = keys.build_key(keys.AUDIT_REQUESTS, origin.request_id)
    request_text = json.dumps([action.name, action.arguments], sort_keys=True)
    digest = hashlib.sha256(request_text.encode()).hexdigest()
    credential_keys = [origin.credential.key] if origin.credential else []
    while True:
        ranges = (keys.AUDIT_COUNT, request_key, *credential_keys, *action.ranges)
        snapshot = await (
            read_all_models(metadata, ranges, action.model_ranges)
            if action.model_ranges
            else metadata.read(*ranges)
        )
        outcome = find_record(snapshot, request_key, _RequestOutcome)
        if outcome and outcome.request_digest == digest:
            break
        if outcome and not outcome.refusal:  # A corrected request may reuse a refused one's ID.
            suffix = f", audit entry {outcome.entry_number}" if outcome.entry_number else ""
            raise RequestError(
                "conflict", f"request_id {origin.request_id!r} was used for another request{suffix}"
            )
        if not all(map(snapshot.get, credential_keys)):
            raise create_authentication_error()
        transaction, outcome = _plan_request(snapshot, action, origin, digest)
        if outcome.entry_number is None and action.has_fixed_request_id:
            break
        revisions, puts = get_revisions(snapshot, request_key), {request_key: encode_json(outcome)}
        if await metadata.commit(transaction.merge(Transaction(revisions, puts))):
            break
    if outcome.refusal:
        raise RequestError(*outcome.refusal)


def _check_operation_count(transaction: Transaction) -> None:
    if (count := transaction.count_operations()) > _MAX_OPERATION_COUNT:
        raise RequestError(
            "invalid_request",
            f"this change needs {count} metadata operations, and the limit for one request is "
            f"{_MAX_OPERATION_COUNT}; split it into {math.ceil(count / _MAX_OPERATION_COUNT)} or "
            "more requests with fewer members each",
        )


def _plan_request(
    snapshot: Snapshot, action: Action, origin: Origin, digest: str
) -> tuple[Transaction, _RequestOutcome]:
    try:
        if change := action.plan(snapshot):
            _check_operation_count(change.transaction)
    except RequestError as error:
        refusal = error.code, redact_credentials(str(error))
        return Transaction(), _RequestOutcome(None, digest, refusal)
    if change is None:
        return Transaction(), _RequestOutcome(None, digest)
    transaction = add_audit_entry(snapshot, action.name, change, origin)
    return transaction, _RequestOutcome(get_entry_count(snapshot) + 1, digest)


async def read_request_entry(metadata: MetadataStore, request_id: str) -> AuditEntry:
    """Return the audit entry of a request. Raise RequestError if it has none."""
    request_key = keys.build_key(keys.AUDIT_REQUESTS, request_id)
    outcome = find_record(await metadata.read(request_key), request_key, _RequestOutcome)
    if outcome is None or outcome.entry_number is None:
        raise RequestError("conflict", f"the request with ID {request_id!r} changed nothing")
    entry_key = keys.build_key(keys.AUDIT_ENTRIES, outcome.entry_number)
    return get_record(await metadata.read(entry_key), entry_key, AuditEntry)


async def list_audit_entries(
    metadata: MetadataStore, first_number: int | None, limit: int
) -> list[AuditEntry]:
    """Return up to `limit` consecutive entries, by default the latest ones."""
    stop = get_entry_count(await metadata.read(keys.AUDIT_COUNT)) + 1
    start = max(1, stop - limit if first_number is None else first_number)
    entry_keys = [
        keys.build_key(keys.AUDIT_ENTRIES, n) for n in range(start, min(stop, start + limit))
    ]
    if not entry_keys:
        return []
    pages = {Range(key[:-_PAGE_DIGITS], is_prefix=True) for key in entry_keys}
    snapshot = await metadata.read(*pages)
    return [get_record(snapshot, key, AuditEntry) for key in entry_keys]
