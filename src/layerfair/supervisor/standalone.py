"""The SQLite database of a single server, which has no peer to recover from."""

import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from layerfair._support.concurrency import sleep_until_tick
from layerfair._support.files import create_directory, delete_file, stage_file, sync_path
from layerfair.config import ServerConfig
from layerfair.deployment_identity import mark_data_directory
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata.sqlite import create_database, upgrade_database
from layerfair.supervisor.stores import get_sqlite_path
from layerfair.supervisor.waiting import WaitLog

_CHECK_INTERVAL_SECONDS = 0.5
_LOCK_TIMEOUT_SECONDS = 10.0


def check_database(config: ServerConfig) -> None:
    if not get_sqlite_path(config).exists() and not config.bootstrap_marker_path.exists():
        raise ConfigurationError(
            f"{get_sqlite_path(config)} is missing, and this server has run before. Starting "
            "again at version 0 would give members a different model under a version that they "
            f"already have. Mount or restore {config.data_directory}, or restore a backup"
        )


def prepare_database(config: ServerConfig) -> None:
    check_database(config)
    path = get_sqlite_path(config)
    if not path.exists():
        mark_data_directory(config)
        create_directory(path.parent)
        create_database(path)
        sync_path(path.parent)
    upgrade_database(path)
    delete_file(config.bootstrap_marker_path)


async def wait_for_database(config: ServerConfig) -> None:
    """Run `prepare_database` until the disk accepts its writes. A damaged file is an error."""
    wait_log = WaitLog("open the metadata database")
    while True:
        try:
            return prepare_database(config)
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


async def watch_database(config: ServerConfig) -> NoReturn:
    """Raise ConfigurationError once a file is deleted, since later writes would be lost with it."""
    path = get_sqlite_path(config)
    paths = (path, path.with_name(f"{path.name}-wal"))
    # These stay open until the process exits, and so does the lock that `writer` takes.
    reader = sqlite3.connect(path)
    writer = sqlite3.connect(path, timeout=_LOCK_TIMEOUT_SECONDS)
    while True:
        with suppress(sqlite3.Error):  # A full disk, for example.
            for connection in (reader, writer):
                connection.execute("SELECT latest FROM revisions").fetchall()  # Opens the log.
            break
        await sleep_until_tick(_CHECK_INTERVAL_SECONDS)
    inodes = _list_inodes(*paths)
    while inodes and _list_inodes(*paths) == inodes:
        await sleep_until_tick(_CHECK_INTERVAL_SECONDS)
    try:
        writer.execute("BEGIN IMMEDIATE")
        _write_open_database(path, reader)
        outcome = "It was written again from the open files; start the server again"
    except (sqlite3.Error, OSError) as error:
        outcome = f"It cannot be written again ({error}); restore a backup"
    raise ConfigurationError(f"{path} was deleted or replaced while the server ran. {outcome}")
