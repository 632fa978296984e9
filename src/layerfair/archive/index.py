"""One server's SQLite index of the archive. It is derived data, rebuilt when it is missing."""

import asyncio
import json
import logging
import sqlite3
import zlib
from contextlib import closing
from pathlib import Path
from typing import Any

from layerfair._support.serialization import decode_json, encode_json
from layerfair.archive.frames import decode_frames
from layerfair.errors import RequestError
from layerfair.metadata import MetadataStore
from layerfair.rounds import keys
from layerfair.rounds.receipts import UpdateFate
from layerfair.rounds.records import CommittedRound, Receipt, get_archive
from layerfair.rounds.reports import RoundSummary, summarize_round
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import read_object

logger = logging.getLogger(__name__)

_FILE_NAME = "archive-index-v1.sqlite"
_SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS rounds (
    number INTEGER PRIMARY KEY, summary TEXT NOT NULL,
    accuracies TEXT NOT NULL, content BLOB NOT NULL
);
CREATE TABLE IF NOT EXISTS watermarks (last_round INTEGER PRIMARY KEY);
CREATE TABLE IF NOT EXISTS updates (
    member_id TEXT, update_id TEXT, content_digest TEXT NOT NULL,
    state TEXT NOT NULL, round_number INTEGER NOT NULL, reason TEXT,
    PRIMARY KEY (member_id, update_id)
) WITHOUT ROWID;
"""
_SYNC_WAIT_SECONDS = 5.0


def prepare_index(data_directory: Path) -> None:
    """Create the index, or replace a corrupt one. No other process may have it open."""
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
        connection.executescript(_SCHEMA)


class ArchiveIndex:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / _FILE_NAME
        self._connection = sqlite3.connect(self._path)

    def get_watermark(self) -> int:
        """It can exceed the last round's number, since restoring a backup skips numbers."""
        return int(self._query("SELECT coalesce(max(last_round), 0) FROM watermarks")[0][0])

    def find_fate(self, member_id: str, update_id: str) -> UpdateFate | None:
        rows = self._query(
            "SELECT content_digest, state, round_number, reason FROM updates"
            " WHERE member_id = ? AND update_id = ?",
            member_id,
            update_id,
        )
        return UpdateFate(member_id, rows[0][0], Receipt(update_id, *rows[0][1:])) if rows else None

    def get_round(self, number: int) -> CommittedRound:
        if not (rows := self._query("SELECT content FROM rounds WHERE number = ?", number)):
            raise RequestError(
                "report_not_found", f"round {number} was skipped when a backup was restored"
            )
        return decode_json(CommittedRound, zlib.decompress(rows[0][0]))

    def list_summaries(self, numbers: range, member_id: str | None) -> list[RoundSummary]:
        """Each summary's accuracies are limited to `member_id`. Safe to call from any thread."""
        with closing(sqlite3.connect(self._path)) as connection:
            rows = connection.execute(
                "SELECT summary, CASE WHEN ?1 IS NOT NULL"
                " THEN (SELECT value FROM json_each(accuracies) WHERE key = ?1) END"
                " FROM rounds WHERE number >= ?2 AND number < ?3 ORDER BY number",
                (member_id, numbers.start, numbers.stop),
            )
            return [
                RoundSummary(json.loads(summary), {member_id: accuracy} if member_id else {})
                for summary, accuracy in rows
            ]

    async def synchronize(self, metadata: MetadataStore, network: ShardNetwork) -> None:
        """Index the rounds archived since the last call, then wait for the archive to change."""
        snapshot = await metadata.read(keys.ARCHIVE)
        for segment in get_archive(snapshot).segments:
            if segment.last_round > (watermark := self.get_watermark()):
                content = await read_object(network, segment.reference)
                await asyncio.to_thread(self._add_segment, content, watermark, segment.last_round)
        await metadata.wait_for_change(keys.ARCHIVE, snapshot.revision, _SYNC_WAIT_SECONDS)

    def _add_segment(self, content: bytes, after_round: int, last_round: int) -> None:
        with closing(sqlite3.connect(self._path)) as connection, connection:
            connection.execute("INSERT INTO watermarks VALUES (?)", (last_round,))
            for archived in decode_frames(content, after_round):
                summary = summarize_round(archived.committed)
                connection.execute(
                    "INSERT INTO rounds VALUES (?, ?, ?, ?)",
                    (
                        archived.committed.record.number,
                        json.dumps(summary.fields),
                        json.dumps(summary.accuracies, separators=(",", ":")),
                        zlib.compress(encode_json(archived.committed)),
                    ),
                )
                connection.executemany(
                    "INSERT INTO updates VALUES (:member_id, :update_id, :content_digest,"
                    " :state, :round_number, :reason)",
                    (vars(fate) | vars(fate.receipt) for fate in archived.fates),
                )

    def _query(self, statement: str, *parameters: object) -> list[Any]:
        return self._connection.execute(statement, parameters).fetchall()
