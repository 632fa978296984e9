"""The SQLite database of a single server, which has no peer to recover from."""

import asyncio
import logging
import sqlite3
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from layerfair._support.concurrency import sleep_until_tick
from layerfair._support.files import delete_file, stage_file
from layerfair.config import ServerConfig
from layerfair.deployment_identity import IDENTITY_FILE_NAME
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata.sqlite import purge_erased_values, upgrade_database
from layerfair.supervisor.stores import get_sqlite_path
from layerfair.supervisor.waiting import WaitLog

_CHECK_INTERVAL_SECONDS = 0.5
_LOCK_TIMEOUT_SECONDS = 10.0
_PURGE_INTERVAL_SECONDS = 5.0
_PURGE_RETRY_DELAY_SECONDS = 300.0  # Each attempt delays the commits.

logger = logging.getLogger(__name__)


def check_database(config: ServerConfig) -> None:
    has_run = (config.data_directory / IDENTITY_FILE_NAME).exists()
    if has_run and not get_sqlite_path(config).exists():
        raise ConfigurationError(
            f"{get_sqlite_path(config)} is missing, and this server has run before. Starting "
            "again at version 0 would give members a different model under a version that they "
            f"already have. Mount or restore {config.data_directory}, or restore a backup"
        )


async def wait_for_database(config: ServerConfig) -> None:
    """Upgrade the database once the disk accepts writes. A damaged file is an error."""
    wait_log = WaitLog("open the metadata database")
    while True:
        try:
            return upgrade_database(get_sqlite_path(config))
        except (UnavailableError, OSError, sqlite3.OperationalError) as error:
            if not isinstance(error.__cause__ or error, OSError | sqlite3.OperationalError):
                raise
            wait_log.report(f"{error}; the disk may be full")
        await sleep_until_tick(_CHECK_INTERVAL_SECONDS)


def _list_inodes(*paths: Path) -> list[int] | None:
    try:
        return [path.stat().st_ino for path in paths]
    except FileNotFoundError:
        return None


def _write_open_database(path: Path, reader: sqlite3.Connection) -> None:
    """Write the files that `reader` has open to `path`. A database at `path` is moved aside."""
    with stage_file(path) as temporary_path:
        with closing(sqlite3.connect(temporary_path)) as copy:
            reader.backup(copy)
        with suppress(FileNotFoundError):
            path.rename(path.with_suffix(".replaced"))
        for suffix in ("-wal", "-shm"):
            delete_file(path.with_name(path.name + suffix))


def _purge_database(path: Path, connection: sqlite3.Connection) -> float:
    """Return the time of the next call."""
    try:
        purge_erased_values(path, connection)
    except (sqlite3.Error, OSError, UnavailableError, ValueError) as error:
        logger.warning("cannot purge the values of erased members from %s yet: %s", path, error)
        return time.monotonic() + _PURGE_RETRY_DELAY_SECONDS
    return time.monotonic() + _PURGE_INTERVAL_SECONDS


async def watch_database(config: ServerConfig) -> NoReturn:
    """Raise ConfigurationError once a file is deleted, since later writes would be lost with it."""
    path = get_sqlite_path(config)
    paths = (path, path.with_name(f"{path.name}-wal"))
    # These stay open until the process exits, and so does the lock that `writer` takes.
    reader = sqlite3.connect(path)
    writer = sqlite3.connect(path, timeout=_LOCK_TIMEOUT_SECONDS, check_same_thread=False)
    while True:
        with suppress(sqlite3.Error):  # A full disk, for example.
            for connection in (reader, writer):
                connection.execute("SELECT latest FROM revisions").fetchall()  # Opens the log.
            break
        await sleep_until_tick(_CHECK_INTERVAL_SECONDS)
    inodes, purge_time = _list_inodes(*paths), 0.0
    while inodes and _list_inodes(*paths) == inodes:
        if time.monotonic() >= purge_time:  # A new connection would not see a deleted log.
            purge_time = await asyncio.to_thread(_purge_database, path, writer)
        await sleep_until_tick(_CHECK_INTERVAL_SECONDS)
    try:
        writer.execute("BEGIN IMMEDIATE")
        _write_open_database(path, reader)
        outcome = "It was written again from the open files; start the server again"
    except (sqlite3.Error, OSError) as error:
        outcome = f"It cannot be written again ({error}); restore a backup"
    raise ConfigurationError(f"{path} was deleted or replaced while the server ran. {outcome}")
