"""Enforce a move on every metadata request, so that no reader or writer has to know of moves.

Sealing fails every later write to what a backup copies, so the next snapshot is final (P1).
Activation also fails every later read, which could return an older version than the new servers
have served (P2). Every read includes the final seal, so that each check of a credential sees it.
"""

import asyncio
import sqlite3
from dataclasses import replace

from layerfair.backup.snapshot import is_excluded
from layerfair.errors import UnavailableError
from layerfair.metadata import Range, Snapshot, Transaction
from layerfair.protocol.moves import Move
from layerfair.rounds import keys
from layerfair.rounds.final_seal import FinalSeal, check_unsealed
from layerfair.rounds.records import find_record
from layerfair.rounds.schedule import SEALED_REASON
from layerfair.storage.catalog import INTENT_PREFIX
from layerfair.storage.large_values import LargeValueStore

_RETRY_SECONDS = 1.0


class MovedError(UnavailableError):
    def __init__(self, move: Move) -> None:
        super().__init__(f"the deployment has moved to {', '.join(move.server_urls)}")
        self.move = move


def _find_fence_key(transaction: Transaction) -> str | None:
    """Return the key whose existence must fail `transaction`."""
    written_keys = [*transaction.puts, *transaction.deletes, *transaction.delete_prefixes]
    # Only upgraded servers can end the seal, and they need the migration, which changes no training
    # state. A model replacement also writes the identity, but it publishes a version.
    if keys.DEPLOYMENT in written_keys and keys.REPLACEMENT not in written_keys:
        return None
    if keys.MOVE in written_keys:  # Abandoning a move deletes `keys.SEAL`.
        return keys.FINAL_SEAL
    # Refusing an intent fails an upload before its shards are written.
    is_fenced = any(key.startswith(INTENT_PREFIX) for key in transaction.puts) or not all(
        map(is_excluded, written_keys)
    )
    return keys.SEAL if is_fenced else None


class SealableStore(LargeValueStore):
    last_seen_move: Move | None = None
    last_seen_final_seal: FinalSeal | None = None

    async def read(self, *ranges: Range | str) -> Snapshot:
        snapshot = await super().read(*ranges, keys.MOVE, keys.FINAL_SEAL)
        if seal := find_record(snapshot, keys.FINAL_SEAL, FinalSeal):
            self.last_seen_final_seal = seal
        move = self.last_seen_move = find_record(snapshot, keys.MOVE, Move)
        if move and move.state == "activated":
            raise MovedError(move)
        return snapshot

    async def commit(self, transaction: Transaction) -> int | None:
        if (key := _find_fence_key(transaction)) is None:
            return await super().commit(transaction)
        expected_revisions = {**transaction.expected_revisions, key: 0}
        revision = await super().commit(replace(transaction, expected_revisions=expected_revisions))
        if revision is None and (snapshot := await self.read(key)).get(key):
            check_unsealed(snapshot)
            raise UnavailableError(SEALED_REASON)
        return revision

    async def watch_final_seal(self) -> None:
        """Return once `last_seen_final_seal` is set, also in a process that reads nothing else."""
        while not self.last_seen_final_seal:
            try:
                await self.wait_for_change(keys.FINAL_SEAL, (await self.read()).revision)
            except (UnavailableError, OSError, sqlite3.DatabaseError):
                await asyncio.sleep(_RETRY_SECONDS)
