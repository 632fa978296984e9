"""Holds keep objects from being released while a backup copies them.

A hold expires unless it is renewed, so an abandoned backup does not fill the disks. An early
expiry fails that backup and nothing else.
"""

import time
from dataclasses import dataclass

from layerfair._support.serialization import decode_json, encode_json
from layerfair.errors import RequestError
from layerfair.metadata import MetadataStore, Snapshot, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import find_record, get_revisions

HOLD_SECONDS = 900.0
RENEWAL_SECONDS = 60.0
ALL_REVISIONS = 2**63 - 1


@dataclass(frozen=True)
class Hold:
    """Covers the objects that were recorded at or before `last_revision`."""

    last_revision: int
    expires_at: float


def encode_hold(last_revision: int) -> bytes:
    return encode_json(Hold(last_revision, time.time() + HOLD_SECONDS))


def evaluate_holds(snapshot: Snapshot, now: float) -> tuple[int, list[str]]:
    """Return the last held revision, and the keys of the expired holds."""
    holds = {entry.key: decode_json(Hold, entry.value) for entry in snapshot.list(keys.HOLDS)}
    live_revisions = (hold.last_revision for hold in holds.values() if hold.expires_at > now)
    return max(live_revisions, default=0), [
        k for k, hold in holds.items() if hold.expires_at <= now
    ]


async def renew_hold(metadata: MetadataStore, backup_id: str) -> None:
    key = keys.build_key(keys.HOLDS, backup_id)
    snapshot = await metadata.read(key)
    if (hold := find_record(snapshot, key, Hold)) is None:
        raise RequestError(
            "not_found", f"backup {backup_id} has ended, or was idle for {HOLD_SECONDS:g} s"
        )
    if hold.expires_at - time.time() < HOLD_SECONDS - RENEWAL_SECONDS:
        puts = {key: encode_hold(hold.last_revision)}
        await metadata.commit(Transaction(get_revisions(snapshot, key), puts))
