"""One server's SQLite index of the archive. It is derived data, rebuilt when missing or damaged.

Uploads wait for the receipts, so those are indexed first. Summaries follow, newest round first.
A damaged index stays until its replacement is complete, since it may be a lost segment's last copy.
"""

import asyncio
import logging
import os
import sqlite3
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from xxhash import xxh3_64_intdigest

from layerfair._support.concurrency import get_seconds_until_tick
from layerfair._support.task_failures import NextWork
from layerfair.archive import index_tables as tables
from layerfair.archive.frames import decode_outcomes, list_update_ids, split_frames
from layerfair.errors import RequestError, UnavailableError
from layerfair.metadata import RECHECK_SECONDS, MetadataStore
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.report import OwnResults, Summary
from layerfair.rounds import keys
from layerfair.rounds.model_store import get_model_name
from layerfair.rounds.receipts import UpdateOutcome
from layerfair.rounds.records import Archive, CommittedRound, find_record, get_archive
from layerfair.rounds.reports import describe_own_results, summarize_round
from layerfair.storage.confirmation import confirm_snapshot
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import read_object

logger = logging.getLogger(__name__)

_FILE_NAME = "archive-index-v1.sqlite"
# The next index. Any process requests a rebuild by creating this file, empty.
_REPLACEMENT_NAME = f"{_FILE_NAME}-replacement"
_SUMMARY_BATCH_SECONDS = 0.3
_MAX_UNSTORED_SUMMARY_COUNT = 8
_DECODING_THREAD_COUNT = 3
_REBUILD_POLL_SECONDS = 1.0
# There can be 100 named models, and each poll wakes a thread.
_NAMED_REBUILD_POLL_SECONDS = 5.0
# These say nothing about the file's content. A full disk also causes some I/O errors.
_TRANSIENT_CODES = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_PROTOCOL,
)
_READ_ERROR_CODES = (
    sqlite3.SQLITE_IOERR_READ,
    sqlite3.SQLITE_IOERR_SHORT_READ,
    sqlite3.SQLITE_IOERR_CORRUPTFS,
)


class IndexUnavailableError(UnavailableError):
    """The index is behind the archive or cannot be read."""


class DamagedIndexError(IndexUnavailableError):
    """The index is being rebuilt."""


def get_index_directory(data_directory: Path, model_name: str) -> Path:
    return data_directory if model_name == DEFAULT_MODEL else data_directory / f"index-{model_name}"


def prepare_index(data_directory: Path) -> None:
    """Create or upgrade the index, which must not be open. Indexing recovers from a failure."""
    try:
        ArchiveIndex(data_directory).create_tables()
    except IndexUnavailableError as error:
        logger.warning("%s", error)


def _hash_update(member_id: str, update_id: str) -> int:
    """Return 63 bits, which fit an SQLite integer. A collision costs one more decoded frame."""
    return xxh3_64_intdigest(f"{member_id}/{update_id}".encode()) >> 1


def _summarize_for_member(
    committed: CommittedRound, member_id: str | None
) -> tuple[Summary | None, OwnResults | None]:
    if not committed.record.commitment:  # Only the receipts of this round were not lost.
        return None, None
    own = (entry for entry in committed.evaluations if entry.member_id == member_id)
    return summarize_round(committed), next(map(describe_own_results, own), None)


def _read_coverage(connection: sqlite3.Connection, watermark: int) -> tables.Coverage:
    if (coverage := tables.read_coverage(connection)).watermark < watermark:
        raise IndexUnavailableError(f"this server is still indexing rounds up to {watermark}")
    return coverage


def _delete_database(path: Path) -> None:
    """The database goes first, so that no new connection recreates the other files."""
    for suffix in ("", "-wal", "-shm", "-journal"):
        Path(f"{path}{suffix}").unlink(missing_ok=True)


class ArchiveIndex:
    """Unless it says otherwise, a method belongs to one thread and raises IndexUnavailableError."""

    def __init__(self, data_directory: Path, file_name: str = _FILE_NAME) -> None:
        self._path = data_directory / file_name
        self._replacement_path = data_directory / _REPLACEMENT_NAME
        self._connection: sqlite3.Connection | None = None
        self._inode = 0
        self._queued_watermark = 0
        self._unsummarized_numbers: list[int] = []

    def create_tables(self) -> None:
        with self._translate_errors():
            with suppress(FileExistsError):  # Closing an open database would release its locks.
                self._path.touch(0o600, exist_ok=False)
            for path in self._path.parent.glob(f"{self._path.name}*"):
                path.chmod(0o600)  # It names members, and the data directory may be public.
            with closing(self._connect()) as connection, connection:
                if tables.create_tables(connection):
                    self._request_rebuild("was written without checksums")

    def get_generation(self) -> tuple[int, int]:
        """Return a value that a rebuild changes, as after an erasure. This never raises.

        The inode alone would not do, since a second rebuild can reuse it.
        """
        with suppress(IndexUnavailableError):
            return self._get_erasure_count(), self._inode
        return -1, 0

    def get_watermark(self) -> int:
        """Return the last indexed round, counting the numbers that restoring a backup skipped."""
        with self._open_shared_transaction() as connection:
            return tables.read_coverage(connection).watermark

    def find_outcome(
        self, member_id: str, update_id: str, watermark: int = 0
    ) -> UpdateOutcome | None:
        """Return None only if no round up to `watermark` has the update."""
        with self._open_shared_transaction() as connection:
            _read_coverage(connection, watermark)
            for number in tables.list_update_rounds(connection, _hash_update(member_id, update_id)):
                for outcome in decode_outcomes(tables.read_content(connection, number)):
                    if (outcome.member_id, outcome.receipt.update_id) == (member_id, update_id):
                        return outcome
                tables.read_round(connection, number)  # A collision, unless this finds damage.
            return tables.find_format_1_outcome(connection, member_id, update_id)

    def get_round(self, number: int) -> CommittedRound:
        with self._open_shared_transaction() as connection:
            if not _read_coverage(connection, number).list_numbers(range(number, number + 1)):
                raise RequestError(
                    "report_not_found", f"round {number} was skipped when a backup was restored"
                )
            return tables.read_round(connection, number)

    def read_contents(self, numbers: range) -> tuple[bool, dict[int, bytes]]:
        """Return whether all of `numbers` are indexed, and their frames' contents by round.

        The content of a damaged round is empty. Safe to call from any thread.
        """
        is_indexed, contents = False, {}
        try:
            with self._open_transaction() as connection:
                coverage = tables.read_coverage(connection)
                is_indexed = coverage.watermark >= numbers[-1]
                contents = dict.fromkeys(coverage.list_numbers(numbers), b"")
        except DamagedIndexError:
            with suppress(DamagedIndexError), self._open_transaction() as connection:
                contents = dict.fromkeys(tables.list_stored_numbers(connection, numbers), b"")
        for number in contents:
            with suppress(DamagedIndexError), self._open_transaction() as connection:
                tables.read_round(connection, number)
                contents[number] = tables.read_content(connection, number)
        return is_indexed, contents

    def list_round_ranges(self, watermark: int) -> tuple[tuple[int, int], ...]:
        """Return the inclusive ranges of the indexed rounds, once they include `watermark`."""
        with self._open_shared_transaction() as connection:
            return _read_coverage(connection, watermark).ranges

    def list_summaries(
        self, numbers: range, member_id: str | None
    ) -> list[tuple[Summary, OwnResults | None]]:
        """Return each summary with the results of `member_id`. Safe to call from any thread.

        A few that are not stored yet, such as those of pinned versions, are built here.
        """
        with self._open_transaction() as connection:
            covered = _read_coverage(connection, numbers[-1]).list_numbers(numbers)
            stored = tables.read_summaries(connection, numbers, member_id)
            if len(covered) - len(stored) > _MAX_UNSTORED_SUMMARY_COUNT:
                raise IndexUnavailableError(
                    f"this server is still summarizing rounds from {numbers.start}"
                )
            rows = [
                stored.get(number)
                or _summarize_for_member(tables.read_round(connection, number), member_id)
                for number in covered
            ]
        return [(summary, own_results) for summary, own_results in rows if summary]

    def scrub_tables(self) -> None:
        """Request a rebuild if anything is damaged. Safe to call from any thread."""
        with suppress(IndexUnavailableError), self._open_transaction() as connection:
            tables.verify_tables(connection)

    async def synchronize(self, metadata: MetadataStore, network: ShardNetwork) -> NextWork:
        """Index new rounds and one batch of summaries. With none left, wait for a change."""
        snapshot = await metadata.read(keys.ARCHIVE, keys.ERASURE_COUNT)
        archive = get_archive(snapshot)
        erasure_count = find_record(snapshot, keys.ERASURE_COUNT, int) or 0
        try:
            if self._get_erasure_count() != erasure_count:
                self._request_rebuild("may name an erased member")
            if self.get_watermark() < archive.watermark:
                await confirm_snapshot(network, snapshot)
                await self._add_segments(archive, network)
        except IndexUnavailableError:
            if not self._replacement_path.exists():
                raise
        if self._replacement_path.exists():
            await confirm_snapshot(network, snapshot)
            await self._rebuild_index(archive, network, erasure_count)
        await asyncio.to_thread(self._add_summaries)
        if self._unsummarized_numbers:
            return None
        return self._wait_for_work(metadata, snapshot.revision)

    async def _wait_for_work(self, metadata: MetadataStore, revision: int) -> None:
        is_default = get_model_name(metadata) == DEFAULT_MODEL
        interval = _REBUILD_POLL_SECONDS if is_default else _NAMED_REBUILD_POLL_SECONDS
        for _ in range(round(RECHECK_SECONDS / interval)):
            timeout = get_seconds_until_tick(interval)
            if await metadata.wait_for_change(
                (keys.ARCHIVE, keys.ERASURE_COUNT), revision, timeout
            ):
                return
            if await asyncio.to_thread(self._replacement_path.exists):
                return

    def _get_erasure_count(self) -> int:
        """Return the value of `keys.ERASURE_COUNT` before this index took its first round."""
        with self._open_shared_transaction() as connection:
            return int(connection.execute("PRAGMA application_id").fetchone()[0])

    async def _rebuild_index(
        self, archive: Archive, network: ShardNetwork, erasure_count: int
    ) -> None:
        """A resumed rebuild keeps its erasure count, so another follows if that is out of date."""
        replacement = ArchiveIndex(self._path.parent, _REPLACEMENT_NAME)
        try:
            await asyncio.to_thread(replacement.create_tables)
            if not replacement.get_watermark():
                with replacement._open_transaction("IMMEDIATE") as connection:
                    connection.execute(f"PRAGMA application_id = {erasure_count:d}")
            await replacement._add_segments(archive, network)
        except DamagedIndexError:
            _delete_database(self._replacement_path)
            self._replacement_path.touch(0o600)
            raise
        finally:
            replacement._close_connection()
        if Path(f"{self._replacement_path}-wal").exists():  # The last close merges and deletes it.
            raise IndexUnavailableError("the rebuilt index of the archive could not be written")
        _delete_database(self._path)
        self._replacement_path.rename(self._path)
        self._queued_watermark, self._unsummarized_numbers = 0, []
        logger.info("the index of the archive has been rebuilt")

    async def _add_segments(self, archive: Archive, network: ShardNetwork) -> None:
        watermark = self.get_watermark()
        for segment in archive.segments:
            if segment.last_round > watermark:
                content = await read_object(network, segment.reference)
                await asyncio.to_thread(self._add_segment, content, watermark, segment.last_round)
                watermark = segment.last_round

    def _add_segment(self, segment: bytes, after_round: int, last_round: int) -> None:
        contents = split_frames(segment, after_round)
        with ThreadPoolExecutor(_DECODING_THREAD_COUNT) as executor:  # zlib releases the GIL.
            id_lists = executor.map(list_update_ids, contents.values())
            rows = {
                (_hash_update(*ids), number)
                for number, id_list in zip(contents, id_lists, strict=True)
                for ids in id_list
            }
        with self._open_transaction("IMMEDIATE") as connection:
            tables.insert_rounds(connection, contents, rows, last_round)

    def _add_summaries(self) -> None:
        """Summarize the newest rounds that lack a summary, for `_SUMMARY_BATCH_SECONDS`."""
        with self._open_transaction("IMMEDIATE") as connection:
            coverage, after_number = tables.read_coverage(connection), self._queued_watermark
            new_numbers = set(
                coverage.list_numbers(range(after_number + 1, coverage.watermark + 1))
            )
            new_numbers -= tables.list_summarized_numbers(connection, after_number)
            numbers = self._unsummarized_numbers + sorted(new_numbers)
            # After a failure, the next call queries all rounds again.
            self._queued_watermark, self._unsummarized_numbers = 0, []
            deadline = time.monotonic() + _SUMMARY_BATCH_SECONDS
            while numbers and time.monotonic() < deadline:
                tables.insert_summary(connection, numbers.pop())
        self._queued_watermark, self._unsummarized_numbers = coverage.watermark, numbers

    def _connect(self) -> sqlite3.Connection:
        uri = f"{self._path.absolute().as_uri()}?mode=rw"
        return sqlite3.connect(uri, uri=True, isolation_level=None)

    def _close_connection(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    @contextmanager
    def _open_transaction(self, mode: str = "DEFERRED") -> Iterator[sqlite3.Connection]:
        with self._translate_errors(), closing(self._connect()) as connection, connection:
            connection.execute(f"BEGIN {mode}")
            yield connection

    @contextmanager
    def _open_shared_transaction(self) -> Iterator[sqlite3.Connection]:
        """Use this object's connection, which follows the file when a rebuild replaces it."""
        with self._translate_errors():
            if (inode := os.stat(self._path).st_ino) != self._inode:
                self._close_connection()
            self._connection, self._inode = self._connection or self._connect(), inode
            with self._connection as connection:
                connection.execute("BEGIN")
                yield connection

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, zlib.error, UnicodeDecodeError, OSError) as error:
            code = getattr(error, "sqlite_errorcode", 0)
            is_transient = isinstance(error, OSError) or (
                code & 0xFF in _TRANSIENT_CODES and code not in _READ_ERROR_CODES
            )
            if is_transient and self._path.exists():
                raise IndexUnavailableError(
                    f"the index of the archive cannot be used, perhaps on a full disk: {error}"
                ) from error
            self._request_rebuild(f"is corrupt or missing ({error})")
            raise DamagedIndexError("this server is rebuilding its index of the archive") from error

    def _request_rebuild(self, reason: str) -> None:
        with suppress(OSError):  # It has been requested, or the next failure requests it again.
            self._replacement_path.touch(0o600, exist_ok=False)
            logger.warning("%s %s, and will be rebuilt from the archive", self._path, reason)
