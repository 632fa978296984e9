"""Holds keep objects from being released while a backup or a new model copies them.

A hold expires unless it is renewed, so an abandoned backup does not fill the disks. An early
expiry fails that backup and nothing else. Only the coordinator's monotonic clock decides, since the
server that renews a hold may have another time.
"""

import asyncio
import time
import uuid
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field, replace

from layerfair._support.serialization import decode_json, encode_json
from layerfair.errors import RequestError, UnavailableError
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
    """By the clock of the server that wrote it. It only limits how often the hold is renewed."""
    credential_name: str | None = None
    request_id: str | None = None
    """Like `credential_name`, of the request that took the snapshot."""


def encode_hold(hold: Hold) -> bytes:
    return encode_json(replace(hold, expires_at=time.time() + HOLD_SECONDS))


@dataclass
class HoldTimer:
    _first_seen_times: dict[tuple[str, int], float] = field(default_factory=dict)
    """By the key and revision of each hold."""

    def evaluate_holds(self, snapshot: Snapshot, monotonic_time: float) -> tuple[int, list[str]]:
        """Return the last held revision, and the keys of the holds that have long not changed."""
        previous_times, self._first_seen_times = self._first_seen_times, {}
        held_revision, expired_keys = 0, []
        for entry in snapshot.list(keys.HOLDS):
            seen_at = previous_times.get((entry.key, entry.revision), monotonic_time)
            self._first_seen_times[entry.key, entry.revision] = seen_at
            if monotonic_time - seen_at >= HOLD_SECONDS:
                expired_keys.append(entry.key)
            else:
                held_revision = max(held_revision, decode_json(Hold, entry.value).last_revision)
        return held_revision, expired_keys


async def renew_hold(metadata: MetadataStore, backup_id: str) -> None:
    key = keys.build_key(keys.HOLDS, backup_id)
    snapshot = await metadata.read(key)
    if (hold := find_record(snapshot, key, Hold)) is None:
        raise RequestError(
            "not_found", f"backup {backup_id} has ended, or was idle for {HOLD_SECONDS:g} s"
        )
    if abs(time.time() + HOLD_SECONDS - hold.expires_at) > RENEWAL_SECONDS:
        puts = {key: encode_hold(hold)}
        await metadata.commit(Transaction(get_revisions(snapshot, key), puts))


@asynccontextmanager
async def hold_objects(metadata: MetadataStore) -> AsyncIterator[Callable[[], Awaitable[None]]]:
    """Hold every object during the block. Yield a function that exempts the later ones."""
    key = keys.build_key(keys.HOLDS, hold_id := uuid.uuid4().hex)

    async def narrow_hold() -> None:
        snapshot = await metadata.read(key)
        puts = {key: encode_hold(Hold(snapshot.revision, 0))}
        await metadata.commit(Transaction(get_revisions(snapshot, key), puts))

    async def renew_regularly() -> None:
        while True:
            await asyncio.sleep(RENEWAL_SECONDS)
            with suppress(RequestError, UnavailableError):
                await renew_hold(metadata, hold_id)

    renewal = asyncio.create_task(renew_regularly())
    try:
        await metadata.commit(Transaction(puts={key: encode_hold(Hold(ALL_REVISIONS, 0))}))
        yield narrow_hold
    finally:
        renewal.cancel()
        with suppress(RequestError, UnavailableError):  # It then expires.
            await metadata.commit(Transaction(deletes=[key]))
