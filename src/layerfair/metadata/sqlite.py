"""The metadata store of a single server: one SQLite file shared by its processes."""

import asyncio
import fcntl
import sqlite3
from collections.abc import AsyncGenerator, Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple, TypeVar

from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata.batching import Batcher
from layerfair.metadata.changes import Change, ChangeNotifier
from layerfair.metadata.checksums import verify_entry
from layerfair.metadata.commit_signal import CommitSignal
from layerfair.metadata.revision_file import (
    create_revision_file,
    get_revision_path,
    read_saved_revision,
    save_revision,
)
from layerfair.metadata.store import (
    ERASURE_COUNT_KEY,
    RECHECK_SECONDS,
    Entry,
    Range,
    RangeResult,
    Snapshot,
    Transaction,
    normalize_ranges,
)

FORMAT_VERSION = 6
_FIRST_FORMAT_WITH_DURABLE_REVISION_FILE = 5
MIN_CHANGE_INTERVAL_SECONDS = 0.02
MAX_BATCH_SIZE = 256

_SCHEMA = f"""
CREATE TABLE entries (key BLOB PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL);
CREATE TABLE revisions (latest INTEGER NOT NULL, latest_delete INTEGER NOT NULL);
INSERT INTO revisions VALUES (1, 0);
PRAGMA user_version = {FORMAT_VERSION};
PRAGMA journal_mode = WAL;
"""
_IN_RANGE = "FROM entries WHERE key >= ? AND key < ?"
_ROLLBACK_ADVICE = (
    "Restore a backup or, to take one from this database without the lost writes, run: "
    "layerfair server DIRECTORY --accept-rollback"
)

Result = TypeVar("Result")


def create_database(path: Path) -> None:
    """Create an empty database atomically. A store never creates one, which would hide a loss."""
    temporary_path = path.with_suffix(".new")
    temporary_path.unlink(missing_ok=True)
    with closing(sqlite3.connect(temporary_path)) as connection:
        connection.executescript(_SCHEMA)
    create_revision_file(path, 0)
    temporary_path.rename(path)


def _has_lost_revision_file(path: Path, connection: sqlite3.Connection) -> bool:
    (format_version,) = connection.execute("PRAGMA user_version").fetchone()
    is_required = _FIRST_FORMAT_WITH_DURABLE_REVISION_FILE <= format_version <= FORMAT_VERSION
    return is_required and read_saved_revision(path) is None


def upgrade_database(path: Path) -> None:
    """Raise the format version, so that earlier releases refuse the file. The tables stay.

    A server calls this before it opens a store. It raises if the revision file has been lost.
    """
    try:
        with closing(sqlite3.connect(path)) as connection:
            if _has_lost_revision_file(path, connection):
                raise ConfigurationError(
                    f"{get_revision_path(path)} is missing or damaged, so {path} may be an old "
                    f"copy, which would use version numbers again. {_ROLLBACK_ADVICE}"
                )
            if 1 <= connection.execute("PRAGMA user_version").fetchone()[0] < FORMAT_VERSION:
                create_revision_file(path, read_saved_revision(path) or 0)
                connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
    except sqlite3.DatabaseError as error:
        raise UnavailableError(f"metadata database {path}: {error}") from error


def _check_for_lost_commits(path: Path, connection: sqlite3.Connection) -> None:
    saved_revision = read_saved_revision(path)  # First, since another process may be committing.
    (revision,) = connection.execute("SELECT latest FROM revisions").fetchone()
    if revision < (saved_revision or 0):
        connection.close()
        raise ConfigurationError(
            f"{path} is at revision {revision}, and had committed revision {saved_revision}: its "
            "write-ahead log was damaged or deleted, or the file is an old copy. "
            + _ROLLBACK_ADVICE
        )


def accept_lost_commits(path: Path, transaction: Transaction) -> bool:
    """Commit `transaction`, and let the database open. Returns False if it has lost no commit."""
    try:
        with closing(
            sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", uri=True)
        ) as connection:
            (revision,) = connection.execute("SELECT latest FROM revisions").fetchone()
            is_behind = revision < (read_saved_revision(path) or 0)
            if not (is_behind or _has_lost_revision_file(path, connection)):
                return False
            connection.execute("PRAGMA synchronous = FULL")
            with connection:
                _apply_transaction(connection, transaction)
    except sqlite3.DatabaseError as error:
        raise ConfigurationError(f"cannot use {path}: {error}; restore a backup") from error
    create_revision_file(path, revision)
    return True


@contextmanager
def _lock_writers(path: Path) -> Iterator[None]:
    """SQLite's busy handler polls with sleeps of up to 100 ms; flock wakes a writer at once."""
    with path.with_suffix(".lock").open("ab") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def purge_erased_values(path: Path, connection: sqlite3.Connection) -> None:
    """Rewrite the files once after each finished erasure. Commits wait meanwhile.

    `secure_delete` would leave the copies of a row that SQLite makes as it balances pages.
    """
    entries = _select_range(connection, Range(ERASURE_COUNT_KEY))
    erasure_count = int(entries[0].value) if isinstance(entries, list) and entries else 0
    if connection.execute("PRAGMA application_id").fetchall() != [(erasure_count,)]:
        with _lock_writers(path):
            connection.execute("PRAGMA synchronous = FULL")
            connection.execute("VACUUM")
            if connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()[0][0]:
                raise sqlite3.OperationalError("a reader still uses the write-ahead log")
            connection.execute(f"PRAGMA application_id = {erasure_count}")


class _ConnectionThread:
    """A connection, opened on first use, and the one thread that may use it."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._connection: sqlite3.Connection | None = None

    async def run(self, operation: Callable[[sqlite3.Connection], Result]) -> Result:
        try:
            return await asyncio.wrap_future(self._executor.submit(self._execute, operation))
        except (sqlite3.DatabaseError, OSError) as error:
            raise UnavailableError(f"metadata database {self._path}: {error}") from error

    async def close(self) -> None:
        if self._connection is not None:
            await asyncio.wrap_future(self._executor.submit(self._connection.close))
            self._connection = None
        self._executor.shutdown(wait=False)

    def _execute(self, operation: Callable[[sqlite3.Connection], Result]) -> Result:
        self._connection = self._connection or self._connect()
        with self._connection:  # Rolls back on an exception.
            return operation(self._connection)

    def _connect(self) -> sqlite3.Connection:
        uri = f"{self._path.absolute().as_uri()}?mode=rw"
        connection = sqlite3.connect(uri, uri=True, timeout=10, isolation_level=None)
        connection.execute("PRAGMA synchronous = FULL")
        (format_version,) = connection.execute("PRAGMA user_version").fetchone()
        if not 1 <= format_version <= FORMAT_VERSION:
            connection.close()
            raise ConfigurationError(
                f"{self._path} has format_version {format_version}; expected 1 to {FORMAT_VERSION}"
            )
        _check_for_lost_commits(self._path, connection)
        return connection


def _select_range(connection: sqlite3.Connection, key_range: Range) -> RangeResult:
    bounds = key_range.encode_bounds()
    if key_range.count_only:
        return int(connection.execute(f"SELECT count(*) {_IN_RANGE}", bounds).fetchone()[0])
    value_column = "x''" if key_range.keys_only else "value"
    query = f"SELECT key, {value_column}, revision {_IN_RANGE} AND revision > ?"
    rows = connection.execute(query, (*bounds, key_range.after_revision))
    return [Entry(*verify_entry(key, value), revision) for key, value, revision in rows]


def _apply_transaction(connection: sqlite3.Connection, transaction: Transaction) -> int | None:
    for key, expected_revision in transaction.expected_revisions.items():
        cursor = connection.execute("SELECT revision FROM entries WHERE key = ?", (key.encode(),))
        if (cursor.fetchone() or (0,))[0] != expected_revision:
            return None
    revision: int = connection.execute("SELECT latest FROM revisions").fetchone()[0]
    bounds = [key_range.encode_bounds() for key_range in transaction.list_deleted_ranges()]
    has_deleted = connection.executemany(f"DELETE {_IN_RANGE}", bounds).rowcount > 0
    if not has_deleted and not transaction.puts:
        return revision
    revision += 1
    rows = [(key, revision, value) for key, value in transaction.encode_puts()]
    connection.executemany("INSERT OR REPLACE INTO entries VALUES (?, ?, ?)", rows)
    connection.execute("UPDATE revisions SET latest = ?", (revision,))
    if has_deleted:
        connection.execute("UPDATE revisions SET latest_delete = latest")
    return revision


class _PrefixState(NamedTuple):
    store_revision: int
    store_delete_revision: int
    key_count: int
    write_revision: int
    written_count: int


class SqliteStore:
    """Implements `MetadataStore`. Concurrent commits of a process share one fsync."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._reader = _ConnectionThread(path)
        self._writer = _ConnectionThread(path)
        self._reads = Batcher(self._read_batch, MAX_BATCH_SIZE)
        self._commits = Batcher(self._commit_batch, MAX_BATCH_SIZE)
        self._prefix_states = Batcher(self._read_prefix_states, MAX_BATCH_SIZE)
        self._signal = CommitSignal(path)
        self._notifier = ChangeNotifier(self._stream_changes)

    async def read(self, *ranges: Range | str) -> Snapshot:
        return await self._reads.submit(normalize_ranges(ranges))

    async def commit(self, transaction: Transaction) -> int | None:
        transaction.validate()
        return await self._commits.submit(transaction)

    async def wait_for_change(
        self,
        prefixes: str | Sequence[str],
        after_revision: int,
        timeout: float = RECHECK_SECONDS,
        key_count: int = 1,
    ) -> bool:
        return await self._notifier.wait_for_change(prefixes, after_revision, timeout, key_count)

    async def list_alarms(self) -> list[str]:
        return []

    async def get_size_bytes(self) -> int:
        query = (
            "SELECT (page_count - freelist_count) * page_size "
            "FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
        )
        return int((await self._reader.run(lambda db: db.execute(query).fetchone()))[0])

    async def close(self) -> None:
        batchers = (self._prefix_states, self._reads, self._commits)
        for resource in (self._notifier, *batchers, self._reader, self._writer, self._signal):
            await resource.close()

    async def _read_batch(self, requests: Sequence[list[Range]]) -> list[Snapshot]:
        def select_ranges(connection: sqlite3.Connection) -> list[Snapshot]:
            connection.execute("BEGIN")
            (revision,) = connection.execute("SELECT latest FROM revisions").fetchone()
            unique_ranges = {item for ranges in requests for item in ranges}
            results = {item: _select_range(connection, item) for item in unique_ranges}
            return [
                Snapshot(revision, {item: results[item] for item in ranges}) for ranges in requests
            ]

        return await self._reader.run(select_ranges)

    async def _commit_batch(self, transactions: Sequence[Transaction]) -> list[int | None]:
        def apply_transactions(connection: sqlite3.Connection) -> list[int | None]:
            with _lock_writers(self._path):
                connection.execute("BEGIN IMMEDIATE")
                revisions = [_apply_transaction(connection, item) for item in transactions]
                connection.commit()
                if latest_revision := max(revision or 0 for revision in revisions):
                    save_revision(self._path, latest_revision)
                return revisions

        revisions = await self._writer.run(apply_transactions)
        self._signal.announce_commit()
        return revisions

    async def _read_prefix_states(self, ranges: Sequence[Range]) -> list[_PrefixState]:
        query = (
            f"SELECT count(*), ifnull(max(revision), 0), ifnull(sum(revision > ?), 0) {_IN_RANGE}"
        )
        parameters = [(item.after_revision, *item.encode_bounds()) for item in ranges]

        def select_states(connection: sqlite3.Connection) -> list[_PrefixState]:
            connection.execute("BEGIN")
            revisions = connection.execute("SELECT * FROM revisions").fetchone()
            rows = (connection.execute(query, item).fetchone() for item in parameters)
            return [_PrefixState(*revisions, *row) for row in rows]

        return await self._reader.run(select_states)

    async def _stream_changes(self, prefix: str, revision: int) -> AsyncGenerator[Change, None]:
        key_count = None
        while True:
            next_commit = self._signal.get_next_commit()
            state = await self._prefix_states.submit(Range(prefix, True, after_revision=revision))
            # Deleted keys leave no row, so until the count is known, any deletion is a change.
            delete_revision = 0 if state.key_count == key_count else state.store_delete_revision
            if (change_revision := max(state.write_revision, delete_revision)) > revision:
                yield Change(change_revision, max(1, state.written_count))
            revision, key_count = state.store_revision, state.key_count
            await asyncio.sleep(MIN_CHANGE_INTERVAL_SECONDS)
            await self._signal.wait_for_commit(next_commit)
