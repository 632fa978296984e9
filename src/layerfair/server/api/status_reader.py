"""Answer the concurrent status requests of an HTTP worker from one read.

A batch's read starts after all of its requests have arrived, so the status is linearizable. What
concerns one caller is cached for as long as that read shows the same revisions of `_CACHE_KEYS`.
"""

import asyncio
import time
from dataclasses import dataclass, field

from layerfair.metadata import Range, Snapshot
from layerfair.protocol.status import ReleaseStatus, Status
from layerfair.rounds import keys
from layerfair.rounds.members import (
    Caller,
    create_authentication_error,
    is_credential_valid,
)
from layerfair.rounds.model_store import ModelStore
from layerfair.rounds.records import get_revision, get_revisions
from layerfair.rounds.schedule import RoundState
from layerfair.rounds.state import RoundStateReader
from layerfair.server.api.release_status import (
    RELEASE_STATUS_KEYS,
    list_release_ranges,
    list_source_ranges,
    read_release_statuses,
    update_release_age,
)
from layerfair.server.api.status_document import STATUS_RANGES, add_model_state, build_status
from layerfair.server.model_context import ModelContext

# While this many credentials have asked within _RECENT_SECONDS, batches start at intervals.
_MIN_PACED_CALLER_COUNT = 10
_RECENT_SECONDS = 2.0
_BATCH_INTERVAL_SECONDS = 0.2
# Every change of a credential is audited in its transaction, so a revocation applies at once.
_CACHE_KEYS = (keys.AUDIT_COUNT, *RELEASE_STATUS_KEYS)


@dataclass(frozen=True)
class _BatchResult:
    statuses: dict[bool, Status]
    """By whether the caller is an administrator."""
    releases: dict[Caller, ReleaseStatus]
    """Only for callers whose credential is valid."""


@dataclass
class StatusReader:
    context: ModelContext
    _next_batch: asyncio.Task[_BatchResult] | None = None
    _next_callers: set[Caller] = field(default_factory=set)
    _started_at: float = 0.0
    _request_times: dict[str, float] = field(default_factory=dict)
    """Of the latest few credentials, oldest first."""
    _release_cache: tuple[dict[str, int], dict[Caller, ReleaseStatus]] = field(
        default_factory=lambda: ({}, {})
    )
    """The revisions of `_CACHE_KEYS`, and the statuses that are valid at them."""
    _source_ranges: tuple[Range, ...] = ()
    """The counts of these ranges are cached like revisions."""

    def __post_init__(self) -> None:
        self._rounds = RoundStateReader(self.context.metadata, asyncio.Lock())

    async def read_status(self, caller: Caller) -> Status:
        self._request_times.pop(caller.credential_key, None)
        self._request_times[caller.credential_key] = time.monotonic()
        if len(self._request_times) > _MIN_PACED_CALLER_COUNT:
            del self._request_times[next(iter(self._request_times))]
        self._next_callers.add(caller)
        if self._next_batch is None:
            self._next_batch = asyncio.create_task(self._run_batch())
        result = await asyncio.shield(self._next_batch)
        if caller not in result.releases:
            raise create_authentication_error()
        releases = update_release_age(result.releases[caller])
        return result.statuses[caller.member_id is None].model_copy(
            update={"member_id": caller.member_id, "releases": releases}
        )

    async def _run_batch(self) -> _BatchResult:
        now = time.monotonic()
        recent_count = sum(now - item < _RECENT_SECONDS for item in self._request_times.values())
        if recent_count >= _MIN_PACED_CALLER_COUNT:
            await asyncio.sleep(self._started_at + _BATCH_INTERVAL_SECONDS - now)
        callers, self._next_callers, self._next_batch = self._next_callers, set(), None
        self._started_at = time.monotonic()
        state, snapshot, releases = await self._read_metadata(callers)
        statuses = {
            is_administrator: build_status(
                self.context.node, state, snapshot, is_administrator, self.context.name
            )
            for is_administrator in {caller.member_id is None for caller in callers}
        }
        if isinstance(store := self.context.metadata, ModelStore):
            revision = get_revision(snapshot, keys.AUDIT_COUNT)
            statuses = {
                key: await add_model_state(item, store, revision) for key, item in statuses.items()
            }
        return _BatchResult(statuses, releases)

    async def _read_metadata(
        self, callers: set[Caller]
    ) -> tuple[RoundState, Snapshot, dict[Caller, ReleaseStatus]]:
        """Read a caller's own keys only if its cached `ReleaseStatus` is absent or outdated."""
        cached_revisions, releases = self._release_cache
        uncached = {caller for caller in callers if caller not in releases}
        while True:
            source_ranges = self._source_ranges
            ranges = {
                item
                for caller in uncached
                for item in (caller.credential_key, *list_release_ranges(caller.member_id))
            }
            state, snapshot = await self._rounds.read_state(
                *STATUS_RANGES, *_CACHE_KEYS, *source_ranges, *ranges
            )
            self._source_ranges = list_source_ranges(state)
            revisions = get_revisions(snapshot, *_CACHE_KEYS)
            revisions |= {item.key: snapshot.count(item.key) for item in source_ranges}
            if revisions == cached_revisions:
                break
            cached_revisions, releases = self._release_cache = revisions, {}
            if uncached == callers:
                break
            uncached = callers
        valid = [
            c for c in uncached if is_credential_valid(snapshot, c.credential_key, c.member_id)
        ]
        member_ids = {caller.member_id for caller in valid}
        statuses = await read_release_statuses(self.context, state, snapshot, member_ids)
        releases.update((caller, statuses[caller.member_id]) for caller in valid)
        return state, snapshot, releases
