"""Choose the coordinator by compare-and-swap on the term key.

The key's revision fences the winner's transactions, so a coordinator that was paused or cut off
can waste work but cannot change anything. The servers' reports decide only when to try.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from layerfair._support.serialization import encode_json
from layerfair.metadata import MetadataStore, Transaction
from layerfair.rounds import keys
from layerfair.rounds.records import find_record, get_revision
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.rpc.hedging import call_with_duplicate
from layerfair.rpc.roles import find_live_term
from layerfair.rpc.succession import CoordinatorSuccession
from layerfair.rpc.timing import FAILURE_SECONDS, HEARTBEAT_SECONDS

logger = logging.getLogger(__name__)

_DUPLICATE_COUNT = round(FAILURE_SECONDS / HEARTBEAT_SECONDS)


@dataclass
class Election:
    """`coordinate` takes the term's revision, and is cancelled when the term ends."""

    server_index: int
    metadata: MetadataStore
    table: PeerTable
    coordinate: Callable[[int], Coroutine[Any, Any, None]]
    is_deployment_initialized: bool = False
    _succession: CoordinatorSuccession = field(default_factory=CoordinatorSuccession)
    _term_revision: int = 0
    _read_revision: int = 0
    _task: asyncio.Task[None] | None = None

    async def read_term(self) -> None:
        """Learn the stored term, and resign if it is a later one than this server's."""
        snapshot = await self.metadata.read(keys.TERM, keys.PUBLISHED)
        self.is_deployment_initialized = snapshot.get(keys.PUBLISHED) is not None
        self._read_revision = snapshot.revision
        revision = get_revision(snapshot, keys.TERM)
        is_own = find_record(snapshot, keys.TERM, int) == self.server_index
        self._succession.record_stored_term(revision, is_own, time.monotonic())
        self._resign_if_deposed(revision)

    async def is_read_due(self) -> bool:
        """Return whether `read_term` may learn something new. This makes no request."""
        return not self.is_deployment_initialized or await self.metadata.wait_for_change(
            keys.TERM, self._read_revision, 0
        )

    def add_claim(self, report: ServerHealth) -> ServerHealth:
        """Add the terms and the participants to this server's next report."""
        reports = self.table.get_reports(self.server_index, report)
        roles = self.table.get_roles(self.server_index, report)
        term = self._term_revision if self._task else 0
        return self._succession.add_claim(self.server_index, reports, roles, term, time.monotonic())

    async def take_over_if_due(self) -> None:
        if self._task and self._task.done():
            # Claiming a term that has ended would stop the rounds for ever.
            logger.error("the coordinator task has ended, so a new term starts: %r", self._task)
            self.resign()
        live_term = find_live_term(self.table.get_reports(self.server_index))
        self._resign_if_deposed(live_term)
        roles = self.table.get_roles(self.server_index)
        if self._task or not self._succession.decide_takeover(roles, live_term, time.monotonic()):
            return
        takeover = Transaction(
            {keys.TERM: self._succession.stored_term or 0},
            {keys.TERM: encode_json(self.server_index)},
        )
        # If etcd's leader has failed too, a request sent before the election ends is lost.
        commit = partial(self.metadata.commit, takeover)
        if revision := await call_with_duplicate(commit, HEARTBEAT_SECONDS, _DUPLICATE_COUNT):
            logger.info("this server is now the coordinator, in term %d", revision)
            self._succession.record_stored_term(revision, True, time.monotonic())
            self._term_revision = revision
            self._task = asyncio.create_task(self.coordinate(revision))
        else:
            await self.read_term()

    def resign(self) -> None:
        if self._task:
            self._task.cancel()
            self._task = None

    def _resign_if_deposed(self, known_term: int) -> None:
        if self._task and known_term > self._term_revision:
            logger.info("another server has become the coordinator")
            self.resign()
