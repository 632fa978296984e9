"""Look up rounds and receipts, in the metadata or else in the archive's index."""

import asyncio
import logging
import random
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import chain, islice
from typing import TypeVar

from layerfair._support.serialization import decode_json, encode_json
from layerfair.archive.frames import decode_content, is_round_lost, split_frames
from layerfair.archive.index import ArchiveIndex, IndexUnavailableError
from layerfair.archive.recent_rounds import RecentRounds
from layerfair.errors import RequestError
from layerfair.metadata import MetadataStore, Snapshot
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.report import OwnResults, Summary
from layerfair.rounds import keys
from layerfair.rounds.model_store import get_model_name
from layerfair.rounds.receipts import UpdateOutcome, derive_outcome
from layerfair.rounds.records import (
    Archive,
    ArchiveSegment,
    CommittedRound,
    RoundRecord,
    StoredEvaluation,
    Update,
    find_record,
    get_archive,
    get_record,
    list_evaluations,
)
from layerfair.rounds.reports import describe_own_results, summarize_round
from layerfair.rpc import PeerClient, PeerError
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import ObjectLostError, read_object

logger = logging.getLogger(__name__)

T = TypeVar("T")
OUTCOME_PATH = "/archive/outcome"
_INDEX_WAIT_SECONDS = 2.0
# A current index needs about this long for a new batch of rounds, and so do those of the peers.
_PEER_DELAY_SECONDS = 0.2
_SUMMARY_WAIT_SECONDS = 5.0
# Each metadata read costs round trips to a majority, and a round's record can have megabytes.
_ROUNDS_PER_READ = 10


def list_outcome_keys(member_id: str, update_id: str) -> list[str]:
    return [keys.build_key(keys.UPDATES, member_id, update_id), keys.ARCHIVE]


async def _poll_index(query_index: Callable[[], T], timeout: float) -> T:
    """Repeat the query for `timeout` seconds while the index is behind or being rebuilt."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with suppress(IndexUnavailableError):
            return query_index()
        await asyncio.sleep(0.02)
    return query_index()


@dataclass(frozen=True)
class OutcomeQuery:
    member_id: str
    update_id: str
    watermark: int
    """Only an index that has reached this round may answer (P1)."""
    model_name: str = DEFAULT_MODEL


@dataclass
class RoundLookup:
    metadata: MetadataStore
    index: ArchiveIndex
    peers: PeerClient | None = None
    _summaries: dict[int, Summary] = field(default_factory=dict)
    _summary_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    _round_numbers: dict[int, int] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.recent_rounds = RecentRounds(self.metadata)

    async def find_outcome(
        self, member_id: str, update_id: str, snapshot: Snapshot | None = None
    ) -> UpdateOutcome | None:
        """Return None if the update had not been admitted at `snapshot`, of `list_outcome_keys`."""
        update_key, _ = outcome_keys = list_outcome_keys(member_id, update_id)
        snapshot = snapshot or await self.metadata.read(*outcome_keys)
        if update := find_record(snapshot, update_key, Update):
            # The update is read again, since it can be superseded until its round closes.
            rejection_key = keys.build_key(keys.REJECTIONS, update.round_number)
            snapshot = await self.metadata.read(*outcome_keys, keys.COMMITTED, rejection_key)
            update = find_record(snapshot, update_key, Update)
            if update and update.round_number > get_archive(snapshot).watermark:
                rejections = find_record(snapshot, rejection_key, dict[str, str]) or {}
                return derive_outcome(update, get_record(snapshot, keys.COMMITTED, int), rejections)
        watermark = get_archive(snapshot).watermark
        query = OutcomeQuery(member_id, update_id, watermark, get_model_name(self.metadata))
        if not query.watermark:
            return None
        find_outcome = partial(self.index.find_outcome, member_id, update_id, query.watermark)
        if self.peers:
            with suppress(IndexUnavailableError):
                return await _poll_index(find_outcome, _PEER_DELAY_SECONDS)
            indexes = set(self.peers.get_roles().storage_indexes) - {self.peers.server_index}
            for index in random.sample(sorted(indexes), len(indexes)):
                with suppress(PeerError):
                    response = await self.peers.request(
                        index, OUTCOME_PATH, encode_json(query), None, _INDEX_WAIT_SECONDS
                    )
                    return decode_json(UpdateOutcome, response) if response else None
        return await _poll_index(find_outcome, _INDEX_WAIT_SECONDS)

    async def answer_query(self, query: OutcomeQuery) -> bytes:
        """Return the encoded outcome for a peer that is still indexing, or b"" for none."""
        outcome = self.index.find_outcome(query.member_id, query.update_id, query.watermark)
        return encode_json(outcome) if outcome else b""

    async def get_committed_version(self) -> int:
        return get_record(await self.metadata.read(keys.COMMITTED), keys.COMMITTED, int)

    async def count_evaluations(self, number: int) -> int | None:
        """Return a value that changes with the round's report, or None once that is final."""
        evaluations = keys.build_range(keys.EVALUATIONS, number, count_only=True)
        snapshot = await self.metadata.read(keys.ARCHIVE, keys.COMMITTED, evaluations)
        if not 1 <= number <= get_record(snapshot, keys.COMMITTED, int):
            raise RequestError("report_not_found", f"round {number} is not committed")
        return (
            None if number <= get_archive(snapshot).watermark else snapshot.count(evaluations.key)
        )

    async def get_round(self, number: int) -> CommittedRound:
        """Return the record and evaluations of the committed round `number`."""
        if committed := await self.recent_rounds.read_round(number):
            return committed
        return await self._decode_round(await self._read_rounds([number]), number)

    async def iterate_rounds(self, numbers: Sequence[int]) -> AsyncIterator[CommittedRound]:
        """Yield the committed rounds `numbers`. They are read in batches, and decoded singly."""
        for start in range(0, len(numbers), _ROUNDS_PER_READ):
            snapshot = await self._read_rounds(batch := numbers[start : start + _ROUNDS_PER_READ])
            for number in batch:
                yield await self._decode_round(snapshot, number)

    async def _read_rounds(self, numbers: Sequence[int]) -> Snapshot:
        return await self.metadata.read(
            *(keys.build_key(keys.ROUNDS, number) for number in numbers),
            *(keys.build_range(keys.EVALUATIONS, number) for number in numbers),
            keys.ARCHIVE,
        )

    async def _decode_round(self, snapshot: Snapshot, number: int) -> CommittedRound:
        if record := find_record(snapshot, keys.build_key(keys.ROUNDS, number), RoundRecord):
            return CommittedRound(record, list_evaluations(snapshot, number))
        if is_round_lost(get_archive(snapshot), number):
            raise RequestError("report_not_found", f"round {number} is lost: disks were damaged")
        return await _poll_index(partial(self.index.get_round, number), _INDEX_WAIT_SECONDS)

    async def find_round_number(self, network: ShardNetwork, version: int) -> int:
        """Return the number of the round that published `version`, or `version` if that is lost.

        The two differ if a backup was restored whose latest round was uncommitted. That round is
        then the first one after the skipped numbers.
        """
        if version == 0 or version in self._round_numbers:
            return self._round_numbers.get(version, 0)
        archive = get_archive(await self.metadata.read(keys.ARCHIVE))
        if is_round_lost(archive, version):
            return version
        number = max(version, archive.watermark + 1)
        for segment in archive.segments:
            if segment.last_round < version:
                continue
            if (frames := await self._read_frames(network, archive, segment, version)) is None:
                return version
            if frames:
                number = min(frames)
                break
        if any(version < first <= number for first, _ in archive.lost_rounds):
            number = version
        return self._round_numbers.setdefault(version, number)

    async def _read_frames(
        self, network: ShardNetwork, archive: Archive, segment: ArchiveSegment, first_round: int
    ) -> dict[int, bytes] | None:
        """Return the frames from `first_round` on, or None if `segment` is lost."""
        try:
            return split_frames(await read_object(network, segment.reference), first_round - 1)
        except ObjectLostError as error:
            if get_archive(await self.metadata.read(keys.ARCHIVE)) != archive:
                raise  # The segment may have been merged into another.
            logger.warning("the scores of version %d are lost: %s", first_round, error)
            return None

    async def read_round_without_index(
        self, network: ShardNetwork, version: int
    ) -> CommittedRound | None:
        """Return the round that published `version`, or None if it is lost.

        An archived round is read from its segment, since the index can take minutes to rebuild.
        """
        number = await self.find_round_number(network, version)
        archive = get_archive(await self.metadata.read(keys.ARCHIVE))
        if is_round_lost(archive, number):
            return None
        if number > archive.watermark:
            return await self.get_round(number)
        return (await self.read_archived_rounds(network, archive, [number])).get(number)

    async def read_archived_rounds(
        self, network: ShardNetwork, archive: Archive, numbers: Sequence[int]
    ) -> dict[int, CommittedRound]:
        """Return those of the rounds `numbers` that `archive` holds. Each segment is read once."""
        rounds: dict[int, CommittedRound] = {}
        remaining = [number for number in numbers if not is_round_lost(archive, number)]
        for segment in archive.segments:
            if not (held := [number for number in remaining if number <= segment.last_round]):
                continue
            remaining = [number for number in remaining if number > segment.last_round]
            frames = await self._read_frames(network, archive, segment, min(held)) or {}
            for number in frames.keys() & held:
                rounds[number] = (await asyncio.to_thread(decode_content, frames[number])).committed
        return rounds

    async def list_evaluations(
        self, network: ShardNetwork, version: int
    ) -> tuple[StoredEvaluation, ...]:
        """Return the evaluations of a published version. Those of version 0 are not archived."""
        if version:
            committed = await self.read_round_without_index(network, version)
            return committed.evaluations if committed else ()
        return list_evaluations(await self.metadata.read(keys.build_range(keys.EVALUATIONS, 0)), 0)

    async def select_page(self, first_round: int | None, limit: int) -> tuple[range, int | None]:
        """Return the rounds that span `limit` reports, and the number of the next report, if any.

        The page starts at `first_round`, or else ends at the latest report.
        """
        snapshot = await self.metadata.read(keys.ARCHIVE, keys.COMMITTED)
        archive, stop = get_archive(snapshot), get_record(snapshot, keys.COMMITTED, int) + 1
        start, archive_stop = max(1, first_round or 0), archive.watermark + 1

        def select_numbers(*runs: range) -> list[int]:
            numbers = chain(*map(reversed, reversed(runs))) if first_round is None else chain(*runs)
            reported = (number for number in numbers if not is_round_lost(archive, number))
            return sorted(islice(reported, limit if first_round is None else limit + 1))

        numbers = select_numbers(recent := range(max(start, archive_stop), stop))
        if start < archive_stop and (first_round is not None or len(numbers) < limit):
            query = partial(self.index.list_round_ranges, archive.watermark)
            bounds = await _poll_index(query, _SUMMARY_WAIT_SECONDS)
            archived = (range(max(start, low), min(archive_stop, high + 1)) for low, high in bounds)
            numbers = select_numbers(*archived, recent)
        page, next_round = numbers[:limit], next(iter(numbers[limit:]), None)
        return range(page[0], page[-1] + 1) if page else range(0), next_round

    async def list_summaries(
        self, numbers: range, member_id: str | None = None
    ) -> list[tuple[Summary, OwnResults]]:
        """Return the summaries of the committed rounds `numbers`, each with a member's results."""
        archive = get_archive(await self.metadata.read(keys.ARCHIVE))
        watermark = archive.watermark
        archived = range(numbers.start, min(numbers.stop, watermark + 1))
        unarchived = range(max(numbers.start, watermark + 1), numbers.stop)
        recent = [number for number in unarchived if not is_round_lost(archive, number)]
        self._summaries = {n: summary for n, summary in self._summaries.items() if n > watermark}
        rows = await self._list_archived_summaries(archived, member_id) if archived else []
        rows += await asyncio.gather(*(self._get_recent_summary(n, member_id) for n in recent))
        no_results: OwnResults = {} if member_id is None else describe_own_results(None)
        return [(summary, own or no_results) for summary, own in rows]

    async def find_summaries(self, versions: Sequence[int]) -> list[Summary]:
        """Return the summaries of those of the ascending `versions` that have a report."""
        committed_version = await self.get_committed_version()
        runs: list[range] = []
        for version in versions:
            if 1 <= version <= committed_version:
                start = runs.pop().start if runs and runs[-1].stop == version else version
                runs.append(range(start, version + 1))
        return [summary for run in runs for summary, _ in await self.list_summaries(run)]

    async def _list_archived_summaries(
        self, numbers: range, member_id: str | None
    ) -> list[tuple[Summary, OwnResults | None]]:
        deadline = time.monotonic() + _SUMMARY_WAIT_SECONDS
        while True:
            try:
                return await asyncio.to_thread(self.index.list_summaries, numbers, member_id)
            except IndexUnavailableError:
                if time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(0.1)

    async def _get_recent_summary(
        self, number: int, member_id: str | None
    ) -> tuple[Summary, OwnResults | None]:
        own_key = keys.build_key(keys.EVALUATIONS, number, member_id or "")
        evaluation = find_record(await self.metadata.read(own_key), own_key, StoredEvaluation)
        if (evaluation_count := await self.count_evaluations(number)) is None:
            # The round has been archived meanwhile.
            return (await self._list_archived_summaries(range(number, number + 1), member_id))[0]
        summary = self._summaries.get(number)
        if summary is None or summary["evaluation_count"] != evaluation_count:
            async with self._summary_lock:  # One round at a time is decoded and held in memory.
                summary = await asyncio.to_thread(summarize_round, await self.get_round(number))
            self._summaries[number] = summary
        return summary, describe_own_results(evaluation) if evaluation else None
