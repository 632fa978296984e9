"""Verifies, on the device, the files of a running etcd member that it reads only when it starts."""

import asyncio
import logging
import os
from contextlib import suppress
from pathlib import Path

from layerfair._support.device_reads import DAMAGE_ERRORS, DeviceReader, read_from_device
from layerfair._support.files import replace_file, sync_path
from layerfair.config import ServerConfig
from layerfair.errors import ConfigurationError
from layerfair.supervisor.bolt_file import find_structural_damage, is_database_truncated
from layerfair.supervisor.etcd_process import (
    get_database_path,
    get_etcd_directory,
    list_snapshot_paths,
)
from layerfair.supervisor.etcd_versions import read_disk_version
from layerfair.supervisor.raft_log import is_snapshot_intact, read_log_end

_CHUNK_BYTES = 2**20
_MIN_MISMATCH_COUNT = 3
_DELETED_DATABASE = "the etcd database was deleted"

logger = logging.getLogger(__name__)


def _read_whole_file(path: Path) -> bytes:
    return read_from_device(path, 0, path.stat().st_size)


def _read_written_part(path: Path) -> bytes:
    """Stop at the first chunk of zeros, since etcd preallocates 64 MB for each log segment."""
    reader, chunks = DeviceReader(), list[bytes]()
    while not chunks or chunks[-1].count(0) < len(chunks[-1]):
        chunks.append(bytes(reader.read_range(path, len(chunks) * _CHUNK_BYTES, _CHUNK_BYTES)))
    return b"".join(chunks)


def _matches_page_cache(path: Path) -> bool:
    """Return whether the device has the bytes that etcd has mapped, which the hashes cover."""

    def differs_from_cache(offset: int) -> bool:
        cached = os.pread(file.fileno(), _CHUNK_BYTES, offset)
        is_different = read_from_device(path, offset, _CHUNK_BYTES) != cached
        return is_different and os.pread(file.fileno(), _CHUNK_BYTES, offset) == cached

    with path.open("rb") as file:
        status = os.fstat(file.fileno())
        is_equal = not any(
            all(differs_from_cache(offset) for _ in range(_MIN_MISMATCH_COUNT))
            for offset in range(0, status.st_size, _CHUNK_BYTES)
        )
        # A defragmentation and a snapshot replace the file.
        return is_equal or not os.path.samestat(status, path.stat())


def get_discard_marker_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "discard-database.marker"


def mark_database_damaged(config: ServerConfig) -> Path:
    """Record the operator's verdict, and return its file. The server then rejoins when it can."""
    if len(config.servers) == 1:
        raise ConfigurationError("a single server has the only database; restore a backup instead")
    if not get_database_path(config).exists():
        raise ConfigurationError(f"{config.metadata_directory} holds no etcd database to discard")
    replace_file(path := get_discard_marker_path(config), b"")
    return path


def find_database_damage(config: ServerConfig) -> str | None:
    if get_discard_marker_path(config).exists():
        return "an operator has marked the etcd database as damaged"
    return find_structural_damage(get_database_path(config))


class DatabaseCheck:
    """Whether the running member's database file is well-formed. A Raft snapshot replaces it."""

    def __init__(self, config: ServerConfig, is_malformed: bool) -> None:
        self._config = config
        self._path = get_database_path(config)
        self._checked_inode: int | None = None
        self._is_malformed = is_malformed

    def _read_inode(self) -> int:
        try:
            return self._path.stat().st_ino
        except OSError:  # `check_file` reports a deleted file.
            return 0

    def is_malformed(self) -> bool | None:
        """Return None if the current file has not been checked."""
        return self._is_malformed if self._read_inode() == self._checked_inode else None

    async def is_check_due(self) -> bool:
        """Return whether the file is unchecked or malformed, or was truncated or marked since."""
        if self.is_malformed() is not False or get_discard_marker_path(self._config).exists():
            return True
        return await asyncio.to_thread(is_database_truncated, self._path)

    async def check_file(self) -> bool:
        """Return whether the file is malformed."""
        inode = self._read_inode()
        if inode != self._checked_inode:  # Most releases do not sync the rename of a snapshot.
            with suppress(OSError):
                await asyncio.to_thread(sync_path, self._path.parent)
        damage = await asyncio.to_thread(find_database_damage, self._config)
        if not self._path.exists():  # etcd opens it by name for each snapshot that it sends.
            damage = _DELETED_DATABASE
        if damage:
            logger.error("%s", damage)
        self._checked_inode = inode
        self._is_malformed |= bool(damage)
        return self._is_malformed


async def find_damaged_file(config: ServerConfig, log_index: int) -> str | None:
    """Describe the damage, if any. The Raft log must reach `log_index`."""
    directory = get_etcd_directory(config)
    database_path = get_database_path(config)
    try:
        for read_file in (_read_written_part, _read_whole_file):  # A record may contain zeros.
            if (last_index := (await read_log_end(directory, read_file)).last_index) >= log_index:
                break
        else:
            return f"the Raft log is damaged after entry {last_index} of {log_index}"
        is_snapshot_loaded = (read_disk_version(config) or (3, 4)) < (3, 7)
        # etcd does not create a snapshot file atomically, so the newest may be incomplete.
        for path in list_snapshot_paths(config)[-1:] if is_snapshot_loaded else ():
            for _ in range(_MIN_MISMATCH_COUNT):
                if is_snapshot_intact(await asyncio.to_thread(_read_whole_file, path)):
                    break
                await asyncio.sleep(1)
            else:
                return f"{path.name} is damaged"
        if not database_path.exists():
            return _DELETED_DATABASE
        if not await asyncio.to_thread(_matches_page_cache, database_path):
            return "the etcd database is damaged on the device"
    except OSError as error:
        if error.errno not in DAMAGE_ERRORS:
            raise
        return f"a file of etcd is unreadable: {error.strerror}"
    return None
