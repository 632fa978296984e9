"""Look up the reports of releases and candidates, in the metadata or else in the archive."""

import asyncio
import math
import time
import zlib
from dataclasses import dataclass, field
from typing import Literal

from layerfair._support.serialization import decode_json
from layerfair.archive.frames import split_frames
from layerfair.archive.lookup import RoundLookup
from layerfair.errors import RequestError
from layerfair.metadata import MetadataStore, Snapshot
from layerfair.rounds import keys
from layerfair.rounds.member_cache import MemberCache
from layerfair.rounds.records import Archive, find_record, get_archive, get_record
from layerfair.rounds.releases.records import CandidateResults, ReleaseResults, get_releases
from layerfair.rounds.releases.reports import CandidateReporter, ReleaseReporter
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import read_object

# Older reports of releases move to the archive, and older reports of candidates are deleted.
RECENT_REPORT_COUNT = 20

ReportKind = Literal["releases", "candidates"]
Reporter = ReleaseReporter | CandidateReporter


@dataclass(frozen=True)
class ArchivedRelease:
    results: ReleaseResults
    format_version: Literal[3] = 3


def get_release_archive(snapshot: Snapshot) -> Archive:
    """Return the archive, in which `last_round` is a release's number."""
    return find_record(snapshot, keys.RELEASE_ARCHIVE, Archive) or Archive()


def list_numbers(snapshot: Snapshot, prefix: str) -> list[int]:
    return [int(keys.parse_last_part(entry.key)) for entry in snapshot.list(prefix)]


@dataclass
class _CachedReporter:
    reporter: Reporter
    results: ReleaseResults | None = None
    source_state: object = None
    """The state of the evaluations of `results.source_version` that `reporter` includes."""
    rebuilt_at: float = -math.inf
    """When the reads for `reporter` began."""


@dataclass
class ReleaseLookup:
    """Caches the latest reports. Only those of released versions change, with their evaluations."""

    metadata: MetadataStore
    network: ShardNetwork
    rounds: RoundLookup
    _reporters: dict[ReportKind, dict[int, _CachedReporter]] = field(default_factory=dict)
    _index_generation: tuple[int, int] | None = None
    _members: MemberCache = field(default_factory=MemberCache)
    _build_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Concurrent requests share a build, which takes time in proportion to the members."""

    async def list_recent(self, kind: ReportKind) -> list[Reporter]:
        prefix = keys.RELEASE_RESULTS if kind == "releases" else keys.CANDIDATE_RESULTS
        snapshot = await self.metadata.read(keys.build_range(prefix, keys_only=True))
        numbers = list_numbers(snapshot, prefix)[-RECENT_REPORT_COUNT:]
        return [await self.get_reporter(kind, number) for number in numbers]

    async def get_reporter(self, kind: ReportKind, number: int) -> Reporter:
        requested_at = time.monotonic()
        if (generation := self.rounds.index.get_generation()) != self._index_generation:
            # They may name an erased member.
            self._reporters, self._index_generation = {}, generation
        cached = self._reporters.get(kind, {}).get(number) or await self._load_reporter(
            kind, number
        )
        if cached.results and (version := cached.results.source_version) is not None:
            round_number = await self.rounds.find_round_number(self.network, version)
            evaluations = keys.build_range(keys.EVALUATIONS, round_number, count_only=True)
            snapshot = await self.metadata.read(evaluations, keys.COMMITTED, keys.ARCHIVE)
            state = (
                snapshot.count(evaluations.key),
                round_number <= get_record(snapshot, keys.COMMITTED, int),
                round_number <= get_archive(snapshot).watermark,
            )
            if state != cached.source_state:
                async with self._build_lock:
                    if cached.rebuilt_at <= requested_at:
                        started_at = time.monotonic()
                        cached.reporter = await self._build_version_reporter(
                            cached.results, version
                        )
                        cached.source_state, cached.rebuilt_at = state, started_at
        return cached.reporter

    async def _load_reporter(self, kind: ReportKind, number: int) -> _CachedReporter:
        async with self._build_lock:
            cache = self._reporters.setdefault(kind, {})
            if cached := cache.get(number):
                return cached
            if kind == "releases":
                results = await self._read_release(number)
                cached = _CachedReporter(ReleaseReporter(results), results)
            else:
                cached = _CachedReporter(CandidateReporter(await self._read_candidate(number)))
            cache[number] = cached
            if len(cache) > RECENT_REPORT_COUNT:
                del cache[min(cache)]
            return cached

    async def _build_version_reporter(self, results: ReleaseResults, version: int) -> Reporter:
        if version == 0:
            evaluations = await self.rounds.list_evaluations(self.network, 0)
            return ReleaseReporter(results.add_evaluations(evaluations, {}), self._members)
        if (source := await self.rounds.read_round_without_index(self.network, version)) is None:
            return ReleaseReporter(results)
        commitment, member_ids = source.record.commitment, {e.member_id for e in source.evaluations}
        last_known = commitment.select_last_known(member_ids) if commitment else {}
        return ReleaseReporter(
            results.add_evaluations(source.evaluations, last_known), self._members
        )

    async def _read_release(self, number: int) -> ReleaseResults:
        key = keys.build_key(keys.RELEASE_RESULTS, number)
        snapshot = await self.metadata.read(key, keys.RELEASE_ARCHIVE)
        if results := find_record(snapshot, key, ReleaseResults):
            return results
        segments = [s for s in get_release_archive(snapshot).segments if s.last_round >= number]
        content = await read_object(self.network, segments[0].reference) if segments else b""
        if (frame := split_frames(content, number - 1).get(number)) is None:
            raise RequestError("report_not_found", f"release {number} does not exist")
        return decode_json(ArchivedRelease, await asyncio.to_thread(zlib.decompress, frame)).results

    async def _read_candidate(self, number: int) -> CandidateResults:
        key = keys.build_key(keys.CANDIDATE_RESULTS, number)
        snapshot = await self.metadata.read(key, keys.RELEASES)
        if results := find_record(snapshot, key, CandidateResults):
            return results
        candidate = get_releases(snapshot).open_candidate
        raise RequestError(
            "report_not_found",
            f"candidate {number} is still open"
            if candidate and candidate.number == number
            else f"candidate {number} is not among the {RECENT_REPORT_COUNT} latest",
        )
