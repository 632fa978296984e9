"""Build and cache the reports of one model in an HTTP worker."""

import asyncio
import sys
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from dataclasses import dataclass, field
from weakref import WeakValueDictionary

from pydantic_core import to_json

from layerfair.metadata.batching import Batcher
from layerfair.metadata.hedging import discard_task
from layerfair.protocol.report import Report
from layerfair.rounds.anonymous_reports import AnonymousReports
from layerfair.rounds.member_cache import MemberCache
from layerfair.rounds.records import CommittedRound
from layerfair.rounds.reports import build_report, extend_revision, select_revision
from layerfair.server.api.report_csv import format_csv
from layerfair.server.model_context import ModelContext

_CACHED_REPORT_COUNT = 4
_BUILD_TIMEOUT_SECONDS = 60


def encode_report(report: Report, output_format: str) -> bytes:
    if output_format == "json":
        return to_json(report)
    return format_csv(report, has_text_ids=output_format == "csv-text-ids").encode()


@dataclass
class _Pacer:
    _lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    _next_start_at: float = 0.0

    @asynccontextmanager
    async def take_turn(self) -> AsyncIterator[None]:
        """Run one block at a time, each followed by a pause as long as its CPU time."""
        async with asyncio.timeout(_BUILD_TIMEOUT_SECONDS), self._lock:
            if (pause_seconds := self._next_start_at - time.monotonic()) > 0:
                await asyncio.sleep(pause_seconds)
            started_at = time.thread_time()
            try:
                yield
            finally:
                self._next_start_at = time.monotonic() + time.thread_time() - started_at


@dataclass
class CachedReport:
    """Each form is built at its first request, from the latest `committed`."""

    committed: CommittedRound
    revision: int | None
    tensor_names: Mapping[str, Sequence[str]]
    is_final: bool
    pacer: _Pacer
    members: MemberCache
    _anonymous: tuple[CommittedRound, AnonymousReports] | None = None
    _whole: tuple[CommittedRound, Report, dict[str, bytes]] | None = None

    async def build_body(self, output_format: str, restricted_member_id: str | None) -> bytes:
        """Return a member's anonymous report, or the whole one, encoded once per format."""
        cached = self._whole if restricted_member_id is None else self._anonymous
        is_current = cached is not None and cached[0] is self.committed
        async with nullcontext() if is_current else self.pacer.take_turn():
            if restricted_member_id is None:
                return self._encode_whole_report(output_format)
            report = self._update_anonymous_reports().build_report(restricted_member_id)
            return encode_report(report, output_format)

    def _encode_whole_report(self, output_format: str) -> bytes:
        if self._whole is None or self._whole[0] is not self.committed:
            report = build_report(self.committed, self.tensor_names, self.revision, self.members)
            self._whole = self.committed, report, {}
        _, report, bodies = self._whole
        if output_format not in bodies:
            bodies[output_format] = encode_report(report, output_format)
        return bodies[output_format]

    def _update_anonymous_reports(self) -> AnonymousReports:
        if self._anonymous is None or self._anonymous[0] is not self.committed:
            if self._anonymous and self.revision is None:
                selected = extend_revision(self._anonymous[1].revision, self.committed)
            else:
                selected = select_revision(self.committed, self.revision, self.members)
            self._anonymous = self.committed, AnonymousReports(selected, self.tensor_names)
        return self._anonymous[1]


@dataclass
class ReportCache:
    """Holds the most recently read reports."""

    _reports: dict[tuple[int, int | None, object], CachedReport] = field(default_factory=dict)
    _readers: WeakValueDictionary[object, Batcher[None, CachedReport]] = field(
        default_factory=WeakValueDictionary
    )
    _members: MemberCache = field(default_factory=MemberCache)
    _builds: _Pacer = field(default_factory=_Pacer)
    _whole_reads: _Pacer = field(default_factory=_Pacer)

    def pace_build(self) -> AbstractAsyncContextManager[None]:
        """A build blocks the event loop, so back-to-back builds would starve the transfers."""
        return self._builds.take_turn()

    async def get_report(
        self, context: ModelContext, number: int, revision: int | None
    ) -> CachedReport:
        """Return a report that has at least the evaluations that preceded this call."""

        async def read_batch(requests: Sequence[None]) -> list[CachedReport]:
            return [await self._refresh_report(context, number, revision)] * len(requests)

        reader = self._readers.setdefault((number, revision), Batcher(read_batch, sys.maxsize))
        return await reader.submit(None)

    async def _refresh_report(
        self, context: ModelContext, number: int, revision: int | None
    ) -> CachedReport:
        lookup = context.lookup
        key = number, revision, lookup.index.get_generation()  # Erasures change reports.
        cached, recent_rounds = self._reports.get(key), lookup.recent_rounds
        if cached and recent_rounds.has_round(number):
            if committed := await recent_rounds.read_round(number, may_omit_rewrites=True):
                cached.committed = committed
                return cached
        elif cached:
            expected_count = None if cached.is_final else len(cached.committed.evaluations)
            if await lookup.count_evaluations(number) == expected_count:
                return cached
        async with self._whole_reads.take_turn():
            cached = await self._read_whole_round(context, number, revision)
        self._reports.pop(key, None)
        self._reports[key] = cached
        if len(self._reports) > _CACHED_REPORT_COUNT:
            del self._reports[next(iter(self._reports))]
        return cached

    async def _read_whole_round(
        self, context: ModelContext, number: int, revision: int | None
    ) -> CachedReport:
        """The reads run concurrently, since each takes several round trips between sites."""
        lookup = context.lookup
        is_first_read = not lookup.recent_rounds.has_round(number)  # It can omit no rewrite.
        schema = asyncio.create_task(context.read_schema(number))
        recent = asyncio.create_task(
            lookup.recent_rounds.read_round(number, may_omit_rewrites=is_first_read)
        )
        try:
            is_final = await lookup.count_evaluations(number) is None
            committed = None if is_final else await recent
            if committed is None or committed.record.commitment is None:
                committed = await lookup.get_round(number)
            tensor_names = {layer.name: layer.tensor_names for layer in (await schema).layers}
        finally:
            discard_task(schema)
            discard_task(recent)
        return CachedReport(
            committed, revision, tensor_names, is_final, self._builds, self._members
        )
