"""The outcome of an admitted update, derived from its record and its round's (P1)."""

from collections.abc import Mapping
from dataclasses import dataclass

from layerfair.protocol.receipts import Receipt
from layerfair.rounds.records import Update

REJECTED_ROUND_REASON = "an administrator rejected the round"
SUPERSEDED_PREFIX = "superseded by update "


@dataclass(frozen=True)
class UpdateOutcome:
    member_id: str
    content_digest: str
    receipt: Receipt


def derive_outcome(
    update: Update, committed_version: int, rejections: Mapping[str, str]
) -> UpdateOutcome:
    """Return the update's outcome. `rejections` are those of its round, if that is published."""
    reason = rejections.get(update.member_id)
    if update.superseded_by is not None:
        reason = f"{SUPERSEDED_PREFIX}{update.superseded_by!r} in the same round"
    # Known at once, so that a member that is added again sends another. The first reason stays.
    if update.is_revoked and reason != REJECTED_ROUND_REASON:
        reason = f"member {update.member_id!r} was removed"
    if reason is not None:
        receipt = Receipt(update.update_id, "rejected", update.round_number, reason)
    elif update.round_number <= committed_version:
        receipt = Receipt(update.update_id, "committed", update.round_number)
    else:
        receipt = Receipt(update.update_id, "pending", update.round_number)
    return UpdateOutcome(update.member_id, update.content_digest, receipt)
