"""One server's SQLite index of the archive. It is derived data, rebuilt when it is missing.

Uploads wait for the receipts, so those are indexed first. Summaries follow, newest round first.
"""

import asyncio
import logging
import sqlite3
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

from pydantic_core import from_json, to_json
from xxhash import xxh3_64_intdigest

from layerfair._support.serialization import decode_json, encode_json
from layerfair._support.task_failures import NextWork
from layerfair.archive.frames import (
    ArchivedRound,
    decode_content,
    decode_outcomes,
    list_update_ids,
    split_frames,
)
from layerfair.errors import RequestError
from layerfair.metadata import MetadataStore
from layerfair.protocol.receipts import Receipt
from layerfair.protocol.report import OwnResults, Summary
from layerfair.rounds import keys
from layerfair.rounds.receipts import UpdateOutcome
from layerfair.rounds.records import CommittedRound, get_archive
from layerfair.rounds.reports import describe_own_results, summarize_round
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import read_object

logger = logging.getLogger(__name__)

_FILE_NAME = "archive-index-v1.sqlite"
# Increase this when the fields of a summary change, so that the summaries are rebuilt.
_SUMMARY_VERSION = 3
# `rounds.content` is a frame's content, and `update_rounds` lists the frames that may hold an
# update. An upgrade keeps the rows of format version 1, which have a `summary`, a CommittedRound as
# their `content`, and their outcomes in `updates`.
_SCHEMA = f"""
PRAGMA journal_mode = WAL;
PRAGMA user_version = {_SUMMARY_VERSION};
CREATE TABLE IF NOT EXISTS rounds (
    number INTEGER PRIMARY KEY, summary TEXT NOT NULL,
    accuracies TEXT NOT NULL, content BLOB NOT NULL
);
CREATE TABLE IF NOT EXISTS summaries (number INTEGER PRIMARY KEY, summary BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS member_results (
    number INTEGER, member_id TEXT, results BLOB NOT NULL, PRIMARY KEY (number, member_id)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS watermarks (last_round INTEGER PRIMARY KEY);
CREATE TABLE IF NOT EXISTS update_rounds (
    update_hash INTEGER, number INTEGER, PRIMARY KEY (update_hash, number)
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS updates (
    member_id TEXT, update_id TEXT, content_digest TEXT NOT NULL,
    state TEXT NOT NULL, round_number INTEGER NOT NULL, reason TEXT,
    PRIMARY KEY (member_id, update_id)
) WITHOUT ROWID;
"""
_SUMMARY_BATCH_SECONDS = 0.3
_MAX_UNSTORED_SUMMARY_COUNT = 8
_DECODING_THREAD_COUNT = 3


def prepare_index(data_directory: Path) -> None:
    """Create the index, replace a corrupt one or drop outdated summaries. It must not be open."""
    path = data_directory / _FILE_NAME
    try:
        with closing(sqlite3.connect(path)) as connection:
            is_intact = connection.execute("PRAGMA quick_check").fetchone() == ("ok",)
    except sqlite3.DatabaseError:
        is_intact = False
    if not is_intact:
        logger.warning("%s is corrupt and will be rebuilt from the archive", path)
        for file in data_directory.glob(f"{_FILE_NAME}*"):
            file.unlink()
    with closing(sqlite3.connect(path)) as connection:
        if connection.execute("PRAGMA user_version").fetchone() != (_SUMMARY_VERSION,):
            connection.execute("DROP TABLE IF EXISTS summaries")
            connection.execute("DROP TABLE IF EXISTS member_results")
        connection.executescript(_SCHEMA)


def _read_round(connection: sqlite3.Connection, number: int) -> CommittedRound:
    statement = "SELECT summary != '', content FROM rounds WHERE number = ?"
    if not (row := connection.execute(statement, (number,)).fetchone()):
        raise RequestError(
            "report_not_found", f"round {number} was skipped when a backup was restored"
        )
    is_format_1, content = row
    if is_format_1:
        return decode_json(CommittedRound, zlib.decompress(content))
    return decode_content(content).committed


def _encode_format_1_round(connection: sqlite3.Connection, number: int) -> bytes:
    rows = connection.execute(
        "SELECT member_id, content_digest, update_id, state, round_number, reason FROM updates"
        " WHERE round_number = ?",
        (number,),
    )
    outcomes = tuple(UpdateOutcome(row[0], row[1], Receipt(*row[2:])) for row in rows)
    return zlib.compress(encode_json(ArchivedRound(_read_round(connection, number), outcomes)))


def _hash_update(member_id: str, update_id: str) -> int:
    """Return 63 bits, which fit an SQLite integer. A collision costs one more decoded frame."""
    return xxh3_64_intdigest(f"{member_id}/{update_id}".encode()) >> 1


def _summarize_for_member(
    committed: CommittedRound, member_id: str | None
) -> tuple[Summary, OwnResults | None]:
    own = (entry for entry in committed.evaluations if entry.member_id == member_id)
    return summarize_round(committed), next(map(describe_own_results, own), None)


def _insert_summary(connection: sqlite3.Connection, number: int) -> None:
    committed = _read_round(connection, number)
    summary = to_json(summarize_round(committed))
    connection.execute("INSERT INTO summaries VALUES (?, ?)", (number, summary))
    connection.executemany(
        "INSERT INTO member_results VALUES (?, ?, ?)",
        (
            (number, evaluation.member_id, to_json(describe_own_results(evaluation)))
            for evaluation in committed.evaluations
        ),
    )


class ArchiveIndex:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / _FILE_NAME
        self._connection = sqlite3.connect(self._path)
        self._queued_watermark = 0
        self._unsummarized_numbers: list[int] = []

    def get_watermark(self) -> int:
        """Return the last indexed round, counting the numbers that restoring a backup skipped."""
        return int(self._query("SELECT coalesce(max(last_round), 0) FROM watermarks")[0][0])

    def find_outcome(self, member_id: str, update_id: str) -> UpdateOutcome | None:
        for (content,) in self._query(
            "SELECT content FROM update_rounds JOIN rounds USING (number) WHERE update_hash = ?",
            _hash_update(member_id, update_id),
        ):
            for outcome in decode_outcomes(content):
                if (outcome.member_id, outcome.receipt.update_id) == (member_id, update_id):
                    return outcome
        rows = self._query(
            "SELECT content_digest, state, round_number, reason FROM updates"
            " WHERE member_id = ? AND update_id = ?",
            member_id,
            update_id,
        )
        return (
            UpdateOutcome(member_id, rows[0][0], Receipt(update_id, *rows[0][1:])) if rows else None
        )

    def get_round(self, number: int) -> CommittedRound:
        return _read_round(self._connection, number)

    def read_contents(self, numbers: range) -> tuple[bool, dict[int, bytes]]:
        """Return whether all of `numbers` are indexed, and their frames' contents by round.

        Safe to call from any thread.
        """
        with closing(sqlite3.connect(self._path)) as connection:
            statement = "SELECT 1 FROM watermarks WHERE last_round >= ?"
            is_indexed = connection.execute(statement, (numbers[-1],)).fetchone() is not None
            rows = connection.execute(
                "SELECT number, summary != '', content FROM rounds WHERE number BETWEEN ? AND ?",
                (numbers[0], numbers[-1]),
            )
            return is_indexed, {
                number: _encode_format_1_round(connection, number) if is_format_1 else content
                for number, is_format_1, content in rows
            }

    def list_summaries(
        self, numbers: range, member_id: str | None
    ) -> list[tuple[Summary, OwnResults | None]] | None:
        """Return each summary with the results of `member_id`, or None if many are not stored yet.

        A few missing ones, such as those of pinned versions, are built here.
        Safe to call from any thread.
        """
        with closing(sqlite3.connect(self._path)) as connection:
            rows = connection.execute(
                "SELECT rounds.number, summaries.summary, results FROM rounds"
                " LEFT JOIN summaries ON summaries.number = rounds.number LEFT JOIN member_results"
                " ON member_results.number = rounds.number AND member_id = ?"
                " WHERE rounds.number >= ? AND rounds.number < ? ORDER BY rounds.number",
                (member_id, numbers.start, numbers.stop),
            ).fetchall()
            if sum(summary is None for _, summary, _ in rows) > _MAX_UNSTORED_SUMMARY_COUNT:
                return None
            return [
                (from_json(summary), own and from_json(own))
                if summary
                else _summarize_for_member(_read_round(connection, number), member_id)
                for number, summary, own in rows
            ]

    async def synchronize(self, metadata: MetadataStore, network: ShardNetwork) -> NextWork:
        """Index new rounds and one batch of summaries. With none left, wait for a change."""
        snapshot = await metadata.read(keys.ARCHIVE)
        for segment in get_archive(snapshot).segments:
            if segment.last_round > (watermark := self.get_watermark()):
                content = await read_object(network, segment.reference)
                await asyncio.to_thread(self._add_segment, content, watermark, segment.last_round)
        await asyncio.to_thread(self._add_summaries, self.get_watermark())
        if self._unsummarized_numbers:
            return None
        return metadata.wait_for_change(keys.ARCHIVE, snapshot.revision)

    def _add_segment(self, segment: bytes, after_round: int, last_round: int) -> None:
        contents = split_frames(segment, after_round)
        with ThreadPoolExecutor(_DECODING_THREAD_COUNT) as executor:  # zlib releases the GIL.
            id_lists = executor.map(list_update_ids, contents.values())
            rows = [
                (_hash_update(*ids), number)
                for number, id_list in zip(contents, id_lists, strict=True)
                for ids in id_list
            ]
        with closing(sqlite3.connect(self._path)) as connection, connection:
            connection.execute("INSERT INTO watermarks VALUES (?)", (last_round,))
            connection.executemany("INSERT INTO rounds VALUES (?, '', '', ?)", contents.items())
            # One statement, since each further one would wait for the GIL again.
            connection.execute(
                "INSERT OR IGNORE INTO update_rounds SELECT json_extract(value, '$[0]'),"
                " json_extract(value, '$[1]') FROM json_each(?) ORDER BY 1",
                (to_json(rows).decode(),),
            )

    def _add_summaries(self, watermark: int) -> None:
        """Summarize the newest rounds that lack a summary, for `_SUMMARY_BATCH_SECONDS`."""
        with closing(sqlite3.connect(self._path)) as connection, connection:
            rows = connection.execute(
                "SELECT number FROM rounds WHERE number > ?1 AND number <= ?2"
                " EXCEPT SELECT number FROM summaries WHERE number > ?1 ORDER BY number",
                (self._queued_watermark, watermark),
            )
            numbers = self._unsummarized_numbers + [number for (number,) in rows]
            # After a failure, the next call queries all rounds again.
            self._queued_watermark, self._unsummarized_numbers = 0, []
            deadline = time.monotonic() + _SUMMARY_BATCH_SECONDS
            while numbers and time.monotonic() < deadline:
                _insert_summary(connection, numbers.pop())
        self._queued_watermark, self._unsummarized_numbers = watermark, numbers

    def _query(self, statement: str, *parameters: object) -> list[Any]:
        return self._connection.execute(statement, parameters).fetchall()
