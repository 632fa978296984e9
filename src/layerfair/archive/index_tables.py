"""The tables of the archive's index. SQLite has no checksums, so every read verifies its result.

Absence is verified too: `coverage` lists the rounds, `update_buckets` sums the updates' hashes, and
a summary lists the members that have results.
"""

import sqlite3
import zlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from pydantic_core import from_json, to_json
from xxhash import xxh3_64, xxh3_64_digest

from layerfair._support.ranges import join_ranges
from layerfair._support.serialization import decode_json, encode_json
from layerfair.archive.frames import ArchivedRound, decode_content
from layerfair.protocol.receipts import Receipt
from layerfair.protocol.report import OwnResults, Summary
from layerfair.rounds.receipts import UpdateOutcome
from layerfair.rounds.records import CommittedRound
from layerfair.rounds.reports import describe_own_results, summarize_round

# Increase this when the fields of a summary change, so that the summaries are rebuilt.
_SUMMARY_VERSION = 6
_FIRST_VERIFIED_VERSION = 4
# `rounds.content` is a frame's content, and `update_rounds` lists the frames that may hold an
# update. An upgrade keeps the rows of format version 1, which have a `summary`, a CommittedRound as
# their `content`, and their outcomes in `updates`.
_SCHEMA = """
CREATE TABLE IF NOT EXISTS rounds (
    number INTEGER PRIMARY KEY, summary TEXT NOT NULL,
    accuracies TEXT NOT NULL, content BLOB NOT NULL
);
CREATE TABLE IF NOT EXISTS watermarks (last_round INTEGER PRIMARY KEY);
CREATE TABLE IF NOT EXISTS update_rounds (
    update_hash INTEGER, number INTEGER, PRIMARY KEY (update_hash, number)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS updates (
    member_id TEXT, update_id TEXT, content_digest TEXT NOT NULL,
    state TEXT NOT NULL, round_number INTEGER NOT NULL, reason TEXT,
    PRIMARY KEY (member_id, update_id)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS coverage (content BLOB NOT NULL, checksum BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS update_buckets (bucket INTEGER PRIMARY KEY, checksum INTEGER NOT NULL);
DROP TABLE IF EXISTS summaries;
CREATE TABLE summaries (
    number INTEGER PRIMARY KEY, summary BLOB NOT NULL,
    member_hashes BLOB NOT NULL, checksum BLOB NOT NULL
);
DROP TABLE IF EXISTS member_results;
CREATE TABLE member_results (
    number INTEGER, member_id TEXT, results BLOB NOT NULL, checksum BLOB NOT NULL,
    PRIMARY KEY (number, member_id)
) WITHOUT ROWID;
"""
_BUCKET_SHIFT = 47  # The top 16 of a hash's 63 bits.
# Each row adds a positive term, which any one flipped bit changes, since the moduli are odd.
_BUCKET_CHECKSUM = "sum(1 + update_hash % 1099511627689 + number % 2147483647 * 251)"
_BUCKET_ROWS = f"SELECT update_hash >> {_BUCKET_SHIFT}, {_BUCKET_CHECKSUM} FROM {{}} GROUP BY 1"
_SUMMARY_COLUMNS = "CAST(summary AS BLOB), CAST(member_hashes AS BLOB), summaries.checksum"


class CorruptIndexError(sqlite3.DatabaseError):
    """The rows do not match their checksums."""


@dataclass(frozen=True)
class Coverage:
    watermark: int
    """The last indexed round, counting the numbers that restoring a backup skipped."""
    ranges: tuple[tuple[int, int], ...]
    """The inclusive ranges of the rounds that have a frame."""

    def list_numbers(self, numbers: range) -> list[int]:
        return [
            number
            for first, last in self.ranges
            for number in range(max(first, numbers.start), min(last + 1, numbers.stop))
        ]


def _compute_checksum(*fields: object) -> bytes:
    digest = xxh3_64()
    for field in fields:
        digest.update(field if isinstance(field, bytes) else f"{field}\0".encode())
    return digest.digest()


def _verify_row(table: str, checksum: object, *fields: object) -> None:
    if checksum != _compute_checksum(*fields):
        raise CorruptIndexError(f"a row of {table} has a wrong checksum")


def create_tables(connection: sqlite3.Connection) -> bool:
    """Create or upgrade the tables. Return whether rows without checksums were adopted."""
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version == _SUMMARY_VERSION:
        return False
    connection.executescript(f"PRAGMA journal_mode = WAL; BEGIN IMMEDIATE; {_SCHEMA}")
    connection.execute(f"PRAGMA user_version = {_SUMMARY_VERSION}")
    if version >= _FIRST_VERIFIED_VERSION:
        return False
    connection.execute("DELETE FROM update_buckets")
    connection.execute(f"INSERT INTO update_buckets {_BUCKET_ROWS.format('update_rounds')}")
    (watermark,) = connection.execute(
        "SELECT ifnull(max(last_round), 0) FROM watermarks"
    ).fetchone()
    ranges = connection.execute("SELECT number, number FROM rounds")
    _write_coverage(connection, Coverage(watermark, join_ranges(ranges)))
    return bool(watermark)


def read_coverage(connection: sqlite3.Connection) -> Coverage:
    row = connection.execute("SELECT CAST(content AS BLOB), checksum FROM coverage").fetchone()
    content, checksum = row or (b"", b"")
    _verify_row("coverage", checksum, content)
    return decode_json(Coverage, content)


def _write_coverage(connection: sqlite3.Connection, coverage: Coverage) -> None:
    content = encode_json(coverage)
    connection.execute("DELETE FROM coverage")
    connection.execute("INSERT INTO coverage VALUES (?, ?)", (content, _compute_checksum(content)))


def insert_rounds(
    connection: sqlite3.Connection,
    contents: Mapping[int, bytes],
    update_rows: Iterable[tuple[int, int]],
    last_round: int,
) -> None:
    """Add frames' contents by round, and their distinct (update hash, round) pairs."""
    ranges = join_ranges([*read_coverage(connection).ranges, *((n, n) for n in contents)])
    _write_coverage(connection, Coverage(last_round, ranges))
    connection.execute("INSERT INTO watermarks VALUES (?)", (last_round,))
    connection.executemany("INSERT INTO rounds VALUES (?, '', '', ?)", contents.items())
    # One statement per table, since each further one would wait for the GIL again.
    rows = (
        "(SELECT json_extract(value, '$[0]') AS update_hash, json_extract(value, '$[1]') AS number"
        " FROM json_each(?))"
    )
    parameters = (to_json(update_rows).decode(),)
    connection.execute(f"INSERT INTO update_rounds SELECT * FROM {rows} ORDER BY 1", parameters)
    connection.execute(
        f"INSERT INTO update_buckets {_BUCKET_ROWS.format(rows)}"
        " ON CONFLICT (bucket) DO UPDATE SET checksum = checksum + excluded.checksum",
        parameters,
    )


def list_update_rounds(connection: sqlite3.Connection, update_hash: int) -> list[int]:
    """Return every round that has an update with this hash."""
    bucket = update_hash >> _BUCKET_SHIFT
    numbers, is_intact = connection.execute(
        f"SELECT group_concat(CASE update_hash WHEN ?1 THEN number END), {_BUCKET_CHECKSUM}"
        " IS (SELECT checksum FROM update_buckets WHERE bucket = ?2)"
        " FROM update_rounds WHERE update_hash BETWEEN ?3 AND ?4",
        (update_hash, bucket, bucket << _BUCKET_SHIFT, (bucket + 1 << _BUCKET_SHIFT) - 1),
    ).fetchone()
    if not is_intact or not (numbers or "0").replace(",", "").isdecimal():
        raise CorruptIndexError(f"bucket {bucket} of update_rounds has a wrong checksum")
    return [int(number) for number in numbers.split(",")] if numbers else []


def _select_round(connection: sqlite3.Connection, number: int) -> tuple[bool, bytes]:
    statement = "SELECT summary != '', CAST(content AS BLOB) FROM rounds WHERE number = ?"
    is_format_1, content = connection.execute(statement, (number,)).fetchone() or (False, None)
    if not content:
        raise CorruptIndexError(f"round {number} is missing")
    return is_format_1, content


def list_stored_numbers(connection: sqlite3.Connection, numbers: range) -> list[int]:
    """Return the rounds that have a row, unverified."""
    statement = "SELECT number FROM rounds WHERE number >= ? AND number < ?"
    return [number for (number,) in connection.execute(statement, (numbers.start, numbers.stop))]


def read_content(connection: sqlite3.Connection, number: int) -> bytes:
    """Return the frame's content of a covered round. Decoding it verifies zlib's checksum."""
    is_format_1, content = _select_round(connection, number)
    if not is_format_1:
        return content
    rows = connection.execute(
        "SELECT member_id, content_digest, update_id, state, round_number, reason FROM updates"
        " WHERE round_number = ?",
        (number,),
    )
    outcomes = tuple(UpdateOutcome(row[0], row[1], Receipt(*row[2:])) for row in rows)
    return zlib.compress(encode_json(ArchivedRound(read_round(connection, number), outcomes)))


def read_round(connection: sqlite3.Connection, number: int) -> CommittedRound:
    """Return a covered round."""
    is_format_1, content = _select_round(connection, number)
    try:
        committed = (
            decode_json(CommittedRound, zlib.decompress(content))
            if is_format_1
            else decode_content(content).committed
        )
    except ValueError as error:
        raise CorruptIndexError(f"round {number} cannot be decoded") from error
    if committed.record.number != number:
        raise CorruptIndexError(f"round {committed.record.number} is stored as round {number}")
    return committed


def find_format_1_outcome(
    connection: sqlite3.Connection, member_id: str, update_id: str
) -> UpdateOutcome | None:
    """These rows have no checksums, and exist only until an upgraded index has been rebuilt."""
    row = connection.execute(
        "SELECT content_digest, state, round_number, reason FROM updates"
        " WHERE member_id = ? AND update_id = ?",
        (member_id, update_id),
    ).fetchone()
    return UpdateOutcome(member_id, row[0], Receipt(update_id, *row[1:])) if row else None


def insert_summary(connection: sqlite3.Connection, number: int) -> None:
    committed = read_round(connection, number)
    results = {e.member_id: to_json(describe_own_results(e)) for e in committed.evaluations}
    member_hashes = b"".join(xxh3_64_digest(member_id.encode()) for member_id in results)
    summary = summarize_round(committed) if committed.record.commitment else None
    row = (number, to_json(summary), member_hashes)
    connection.execute("INSERT INTO summaries VALUES (?, ?, ?, ?)", (*row, _compute_checksum(*row)))
    connection.executemany(
        "INSERT INTO member_results VALUES (?, ?, ?, ?)",
        ((number, *item, _compute_checksum(number, *item)) for item in results.items()),
    )


def list_summarized_numbers(connection: sqlite3.Connection, after_number: int) -> set[int]:
    rows = connection.execute("SELECT number FROM summaries WHERE number > ?", (after_number,))
    return {number for (number,) in rows}


def read_summaries(
    connection: sqlite3.Connection, numbers: range, member_id: str | None
) -> dict[int, tuple[Summary | None, OwnResults | None]]:
    """Return the stored summaries by round, with the results of `member_id`. None means lost."""
    rows = connection.execute(
        f"SELECT summaries.number, {_SUMMARY_COLUMNS}, CAST(results AS BLOB),"
        " member_results.checksum FROM summaries LEFT JOIN member_results"
        " ON member_results.number = summaries.number AND member_id = ?"
        " WHERE summaries.number >= ? AND summaries.number < ?",
        (member_id, numbers.start, numbers.stop),
    )
    summaries = {}
    for number, summary, member_hashes, checksum, results, results_checksum in rows:
        _verify_row("summaries", checksum, number, summary, member_hashes)
        if results is not None or (
            member_id is not None and xxh3_64_digest(member_id.encode()) in member_hashes
        ):
            _verify_row("member_results", results_checksum, number, member_id, results)
        summaries[number] = from_json(summary), results and from_json(results)
    return summaries


def verify_tables(connection: sqlite3.Connection) -> None:
    """Raise an error for damage that no read has met yet, above all to a frame."""
    if (result := connection.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
        raise CorruptIndexError(result)
    coverage = read_coverage(connection)
    for number in coverage.list_numbers(range(coverage.watermark + 1)):
        zlib.decompress(_select_round(connection, number)[1])
    buckets = dict(connection.execute("SELECT bucket, checksum FROM update_buckets"))
    if buckets != dict(connection.execute(_BUCKET_ROWS.format("update_rounds"))):
        raise CorruptIndexError("a bucket of update_rounds has a wrong checksum")
    for *fields, checksum in connection.execute(
        f"SELECT number, {_SUMMARY_COLUMNS} FROM summaries"
    ):
        _verify_row("summaries", checksum, *fields)
