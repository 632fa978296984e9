"""Choose the coordinator by compare-and-swap on a heartbeat key.

The term key's revision fences the winner's transactions, so a coordinator that was paused or cut
off can waste work but cannot change anything.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

from layerfair._support.serialization import encode_json
from layerfair.metadata import MetadataStore, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import find_record, get_revision, get_revisions
from layerfair.rpc import PeerTable

logger = logging.getLogger(__name__)

ELECTION_POLL_SECONDS = 0.05
_RENEWAL_SECONDS = 0.4
_LEASE_SECONDS = 5.0
_LEASE_SECONDS_WHEN_DOWN = 1.0


@dataclass
class Election:
    """`coordinate` takes the term's revision, and is cancelled when the term ends."""

    server_index: int
    metadata: MetadataStore
    table: PeerTable
    coordinate: Callable[[int], Coroutine[Any, Any, None]]
    last_contact_at: float = float("-inf")
    """When a linearizable read last showed an initialized deployment."""
    _term_revision: int = 0
    _task: asyncio.Task[None] | None = None
    _heartbeat_revision: int = -1
    _heartbeat_seen_at: float = 0.0
    _reached_term: tuple[int, int] | None = None
    """The revision and holder of the current term, once the holder has been up during it."""
    _next_step_at: float = 0.0

    async def run_step_if_due(self) -> None:
        """Call `renew_or_acquire_lease` at the renewal interval, or once the holder has exited."""
        has_holder_exited = self._reached_term and self.table.has_exited(self._reached_term[1])
        if time.monotonic() >= self._next_step_at or (has_holder_exited and self._is_candidate()):
            try:
                await self.renew_or_acquire_lease()
            finally:
                self._next_step_at = time.monotonic() + _RENEWAL_SECONDS

    async def renew_or_acquire_lease(self) -> None:
        snapshot = await self.metadata.read(keys.TERM, keys.HEARTBEAT, keys.PUBLISHED)
        if snapshot.get(keys.PUBLISHED):
            self.last_contact_at = time.monotonic()
        holder = find_record(snapshot, keys.TERM, int)
        term = None if holder is None else (get_revision(snapshot, keys.TERM), holder)
        if term != self._reached_term:
            self._reached_term = term if term and self.table.is_up(term[1]) else None
        if self._task and get_revision(snapshot, keys.TERM) != self._term_revision:
            logger.info("another server has become the coordinator")
            self.resign()
        if self._task and self._task.done():
            # Renewing the lease of a term that has ended would stop the rounds for ever.
            logger.error("the coordinator task has ended, so a new term starts: %r", self._task)
            self.resign()
        if (revision := get_revision(snapshot, keys.HEARTBEAT)) != self._heartbeat_revision:
            self._heartbeat_revision, self._heartbeat_seen_at = revision, time.monotonic()
        if not self._is_candidate():
            return
        if self._task:
            renewal = Transaction({keys.TERM: self._term_revision}, {keys.HEARTBEAT: b""})
            await self.metadata.commit(renewal)
        elif self._is_lease_expired(holder):
            takeover = Transaction(
                get_revisions(snapshot, keys.TERM, keys.HEARTBEAT),
                {keys.TERM: encode_json(self.server_index), keys.HEARTBEAT: b""},
            )
            if term_revision := await self.metadata.commit(takeover):
                logger.info("this server is now the coordinator, in term %d", term_revision)
                self._term_revision = term_revision
                self._task = asyncio.create_task(self.coordinate(term_revision))

    def resign(self) -> None:
        if self._task:
            self._task.cancel()
            self._task = None

    def _is_candidate(self) -> bool:
        return self.table.has_majority() and not self.table.list_successors(self.server_index)

    def _is_lease_expired(self, holder: int | None) -> bool:
        if holder is None or holder == self.server_index:
            return True
        # Without `_reached_term`, two servers whose firewall rejects each other's connections
        # would depose each other for ever.
        if self._reached_term and self.table.has_exited(holder):
            return True
        health = self.table.get_health(holder)
        is_eligible = (
            self.table.is_up(holder)
            and health.is_coordinator  # False after a restart.
            and not health.has_problem("no_majority")
            and not self.table.list_successors(holder)
        )
        lease_seconds = _LEASE_SECONDS if is_eligible else _LEASE_SECONDS_WHEN_DOWN
        return time.monotonic() - self._heartbeat_seen_at > lease_seconds
