"""Enforce a move on every metadata request, so that no reader or writer has to know of moves.

Sealing fails every later write to what a backup copies, so the next snapshot is final (P1).
Activation also fails every later read, which could return an older version than the new servers
have served (P2).
"""

from dataclasses import replace

from layerfair.backup.snapshot import EXCLUDED_PREFIXES
from layerfair.errors import UnavailableError
from layerfair.metadata import Range, Snapshot, Transaction
from layerfair.protocol.moves import Move
from layerfair.rounds import keys
from layerfair.rounds.records import find_record
from layerfair.rounds.schedule import SEALED_REASON
from layerfair.storage.catalog import INTENT_PREFIX
from layerfair.storage.large_values import LargeValueStore


class MovedError(UnavailableError):
    def __init__(self, move: Move) -> None:
        super().__init__(f"the deployment has moved to {', '.join(move.server_urls)}")
        self.move = move


def _needs_fence(transaction: Transaction) -> bool:
    written_keys = [*transaction.puts, *transaction.deletes, *transaction.delete_prefixes]
    # Only upgraded servers can end the seal, and they need the migration, which changes no training
    # state. A model replacement also writes the identity, but none is pending during a seal.
    if keys.MOVE in written_keys or keys.DEPLOYMENT in written_keys:
        return False
    # Refusing an intent fails an upload before its shards are written.
    return any(key.startswith(INTENT_PREFIX) for key in transaction.puts) or not all(
        key.startswith(EXCLUDED_PREFIXES) for key in written_keys
    )


class SealableStore(LargeValueStore):
    last_seen_move: Move | None = None

    async def read(self, *ranges: Range | str) -> Snapshot:
        snapshot = await super().read(*ranges, keys.MOVE)
        move = self.last_seen_move = find_record(snapshot, keys.MOVE, Move)
        if move and move.state == "activated":
            raise MovedError(move)
        return snapshot

    async def commit(self, transaction: Transaction) -> int | None:
        if not _needs_fence(transaction):
            return await super().commit(transaction)
        expected_revisions = {**transaction.expected_revisions, keys.SEAL: 0}
        revision = await super().commit(replace(transaction, expected_revisions=expected_revisions))
        if revision is None and (await self.read(keys.SEAL)).get(keys.SEAL):
            raise UnavailableError(SEALED_REASON)
        return revision
