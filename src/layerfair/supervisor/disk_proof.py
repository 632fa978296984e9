"""Copies of the disk's position outside the disk, which show whether it was reverted.

Both are written after the record, so an intact disk is never behind them. The one in the server
directory exposes a reverted data directory. The one in memory survives every restart of the
processes but no reboot, so a disk that is not behind it is current. It also has the term and
index of the last Raft entry that a server has relied on, which covers the time between two records.
"""

import hashlib
import logging
import os
import re
import shlex
import stat
import threading
from contextlib import suppress
from functools import cache
from pathlib import Path

from pydantic import BaseModel, ValidationError

from layerfair._support.checksummed_json import add_checksum, read_json_file
from layerfair._support.files import replace_file, sync_path
from layerfair.config import ServerConfig
from layerfair.deployment_id import read_deployment_id
from layerfair.errors import ConfigurationError, UnavailableError
from layerfair.metadata import Transaction
from layerfair.metadata.sqlite import accept_lost_commits
from layerfair.supervisor.disk import DiskRecord, Position, read_record, save_record
from layerfair.supervisor.etcd_process import get_etcd_directory, has_raft_log
from layerfair.supervisor.raft_log import LogEnd, read_log_extent
from layerfair.supervisor.rollback_seal import SEAL_PUTS
from layerfair.supervisor.stores import get_sqlite_path

_MEMORY_ROOT = Path("/dev/shm")
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_FILE_BYTES = 512
# Matches the faults of `PositionCopies.find_rollback`, and none that a peer has shown.
_LOCAL_ROLLBACK_PATTERN = re.compile(r"the disk is an old copy: .*\.json has recorded ", re.DOTALL)

logger = logging.getLogger(__name__)


class _PositionFile(BaseModel):
    deployment_id: str
    server_name: str
    position: Position
    boot_id: str
    log_extent: tuple[str, int]
    log_index: int = 0
    """A committed entry that the Raft log holds durably."""
    log_term: int = 0
    """The term of such an entry. An old log can be longer, with entries that were overwritten."""
    start_entry: tuple[int, int] = (0, 0)
    """The term and index of the log's end when etcd started, until the position is saved again."""


def _read_boot_id() -> str:
    return _BOOT_ID_PATH.read_text().strip()


def _get_confirmation_path(config: ServerConfig) -> Path:
    return config.metadata_directory / "confirmation-v1.json"


def _encode_copy(copy: _PositionFile) -> bytes:
    return add_checksum(copy.model_dump_json().encode())


def _write_copy(path: Path, copy: _PositionFile) -> str | None:
    """Return the cause of a failure, after an attempt to delete the outdated file."""
    try:
        # One write in place needs no free space, and a killed process cannot tear it.
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb", 0) as file:
            file.write(_encode_copy(copy).ljust(_FILE_BYTES))
    except OSError as error:
        _warn_unwritable(path, error.strerror)
        with suppress(OSError):
            path.unlink()
        return error.strerror
    return None


@cache  # Once for each file and cause.
def _warn_unwritable(path: Path, reason: str | None) -> None:
    logger.warning("cannot write %s, which shows whether the disk is current: %s", path, reason)


class PositionCopies:
    def __init__(self, config: ServerConfig) -> None:
        self._config = config
        self._deployment_id = read_deployment_id(config)
        self._boot_id = _read_boot_id()
        directory_digest = hashlib.sha256(os.fsencode(config.directory.resolve())).hexdigest()
        file_name = f"{self._deployment_id}-{directory_digest[:16]}.json"
        self.memory_path = _MEMORY_ROOT / f"layerfair-{os.getuid()}" / file_name
        self.directory_path = config.directory / "position-v1.json"
        self._latest_copy: _PositionFile | None = None
        self._log_index = self._log_term = 0
        self._memory_error: str | None = None
        self._memory_lock = threading.Lock()

    def resume_recording(self, record: DiskRecord, last_entry: tuple[int, int] = (0, 0)) -> None:
        """Record that the checked disk is current, and keep the evidence about its log."""
        entries = self._list_log_indexes(record)
        self._log_index = max((index for _, index, _ in entries), default=0)
        self._log_term = max((term for _, _, term in entries), default=0)
        # A starting etcd truncates its log, and on a full disk may not preallocate it again.
        fields = {"log_extent": ("", 0), "start_entry": last_entry}
        self._save_copy(self._create_copy(record.position).model_copy(update=fields))
        with suppress(OSError):  # After an accepted rollback, the file had a later position.
            sync_path(self.directory_path)

    def save_position(self, position: Position) -> None:
        """Record that the disk is current at `position`, in each copy that is writable."""
        self._save_copy(self._create_copy(position))

    def save_log_index(self, log_index: int, log_term: int) -> None:
        """Touches no disk, so an event loop may call it."""
        with self._memory_lock:
            self._log_index = max(self._log_index, log_index)
            self._log_term = max(self._log_term, log_term)
            self._write_memory_copy()
            # An outdated copy that cannot be deleted would prove a disk that lacks this entry.
            if self._memory_error and self._read_memory_copy():
                raise UnavailableError(self.describe_memory_problem())

    def get_recorded_entry(self) -> tuple[int, int]:
        return self._log_term, self._log_index

    def describe_memory_problem(self) -> str:
        if not (reason := self._memory_error):
            return ""
        return (
            f"cannot write to {self.memory_path.parent} ({reason}), which shows after a restart "
            "that the disk is current"
        )

    def save_confirmation(self, position: Position) -> None:
        """The file is readable by all, since the operator may be another user than the server."""
        content = _encode_copy(self._create_copy(position))
        replace_file(path := _get_confirmation_path(self._config), content)
        path.chmod(0o644)

    def find_rollback(self, record: DiskRecord) -> str | None:
        for path in self._list_paths():
            if (copy := self._read_copy(path)) and copy.position > record.position:
                return (
                    f"the disk is an old copy: it is at {record.position}, "
                    f"and {path} has recorded {copy.position}"
                )
        return None

    def find_log_rollback(self, record: DiskRecord, log_end: LogEnd) -> str | None:
        for path, log_index, log_term in self._list_log_indexes(record):
            if log_end.last_index < log_index or log_end.last_term < log_term:
                return (
                    f"the disk is an old copy: its Raft log ends at entry {log_end.last_index} "
                    f"of term {log_end.last_term}, "
                    f"and {path} has recorded entry {log_index} and term {log_term}"
                )
        return None

    def is_behind_last_start(self, last_entry: tuple[int, int]) -> bool:
        """After a reboot and a confirmation, no recorded index covers the log's last entries.

        This is no fault, since a leader may have overwritten entries that were never committed.
        """
        copy = self._read_memory_copy()
        return bool(copy and last_entry < copy.start_entry)

    def is_proven(
        self, record: DiskRecord, is_log_suspect: bool = False, has_cluster_run: bool = False
    ) -> bool:
        """Return whether the disk is current. An earlier release has left no such proof.

        If `has_cluster_run`, an unused disk may have been reverted to before its first start.
        """
        if self.find_rollback(record):
            return False
        if (copy := self._read_memory_copy()) and not (is_log_suspect or self._is_log_behind(copy)):
            return True
        if record.is_rollback_accepted:
            return False
        if record.is_founding and not (has_cluster_run or has_raft_log(self._config)):
            return True
        return self.is_confirmed(record)

    def is_log_truncated(self) -> bool:
        copies = filter(None, map(self._read_copy, self._list_paths()))
        return any(map(self._is_log_behind, copies))

    def _is_log_behind(self, copy: _PositionFile) -> bool:
        return read_log_extent(get_etcd_directory(self._config)) < copy.log_extent

    def is_confirmed(self, record: DiskRecord) -> bool:
        copy = self._read_copy(_get_confirmation_path(self._config))
        return bool(copy and (copy.position, copy.boot_id) == (record.position, self._boot_id))

    def _list_log_indexes(self, record: DiskRecord) -> list[tuple[Path, int, int]]:
        """Omit those of an earlier member, and those that the operator has given up."""
        return [
            (path, copy.log_index, copy.log_term)
            for path in self._list_paths()
            if (copy := self._read_copy(path))
            and copy.position.join_revision == record.position.join_revision
            and not record.is_rollback_accepted
        ]

    def _save_copy(self, copy: _PositionFile) -> None:
        with self._memory_lock:
            self._latest_copy = copy
            self._write_memory_copy()
        _write_copy(self.directory_path, copy)

    def _write_memory_copy(self) -> None:
        if self.memory_path not in self._list_paths():
            self._memory_error = "it cannot be created, or is not this user's directory"
        elif self._latest_copy:
            self._latest_copy.log_index = self._log_index
            self._latest_copy.log_term = self._log_term
            self._memory_error = _write_copy(self.memory_path, self._latest_copy)

    def _read_memory_copy(self) -> _PositionFile | None:
        return self._read_copy(self.memory_path) if self.memory_path in self._list_paths() else None

    def _list_paths(self) -> list[Path]:
        """Omit the copy in memory unless its directory is this user's."""
        with suppress(OSError):
            self.memory_path.parent.mkdir(mode=0o700, exist_ok=True)
            status = self.memory_path.parent.lstat()
            if stat.S_ISDIR(status.st_mode) and status.st_uid == os.getuid():
                return [self.directory_path, self.memory_path]
        return [self.directory_path]

    def _create_copy(self, position: Position) -> _PositionFile:
        return _PositionFile(
            deployment_id=self._deployment_id,
            server_name=self._config.address.name,
            position=position,
            boot_id=self._boot_id,
            log_extent=read_log_extent(get_etcd_directory(self._config)),
            log_index=self._log_index,
            log_term=self._log_term,
        )

    def _read_copy(self, path: Path) -> _PositionFile | None:
        with suppress(OSError, ValidationError):
            if (file := read_json_file(path)) and file.is_verified:
                copy = _PositionFile.model_validate_json(file.content)
                owner = (self._deployment_id, self._config.address.name)
                return copy if (copy.deployment_id, copy.server_name) == owner else None
        return None


def describe_recovery(server_directory: Path, fault: str) -> str:
    advice = "a rejoin needs a majority of servers with intact disks"
    if not _LOCAL_ROLLBACK_PATTERN.match(fault):
        return advice
    return (
        f"{advice}. If the disks of all servers were restored together, restore a backup. To take "
        "one from these disks, without the later writes, stop each server and run: "
        f"layerfair server {shlex.quote(str(server_directory))} --accept-rollback"
    )


def _read_member_record(config: ServerConfig) -> DiskRecord:
    if len(config.servers) == 1:
        raise ConfigurationError("a single server never waits for a confirmation of its disk")
    if (record := read_record(config)) is None:
        raise ConfigurationError(f"{config.metadata_directory} holds no etcd member to confirm")
    return record


def accept_disk_rollback(config: ServerConfig) -> bool:
    """Return False if the disk is not known to be old. The caller holds the data directory's lock.

    The disk stays unproven, and a peer with a later position still stops it. The copies keep their
    evidence until etcd starts, in case the data directory is restored again. See `rollback_seal`.
    """
    directory = config.metadata_directory
    if directory.exists() and (owner_id := directory.stat().st_uid) != os.geteuid():
        raise ConfigurationError(f"run this command as the server's user, whose ID is {owner_id}")
    if len(config.servers) == 1:
        return accept_lost_commits(get_sqlite_path(config), Transaction(puts=SEAL_PUTS))
    record = _read_member_record(config)
    if record.fault and not _LOCAL_ROLLBACK_PATTERN.match(record.fault):
        raise ConfigurationError(
            f"cannot use {config.data_directory}, because {record.fault}; "
            f"{describe_recovery(config.directory, record.fault)}"
        )
    if not (record.fault or PositionCopies(config).find_rollback(record)):
        return record.is_rollback_accepted
    save_record(config, record.model_copy(update={"fault": None, "is_rollback_accepted": True}))
    return True


def save_disk_confirmation(config: ServerConfig) -> None:
    """Record the operator's statement that the disk was not reverted, until the next reboot."""
    record, copies = _read_member_record(config), PositionCopies(config)
    if record.is_rollback_accepted and not record.fault:
        raise ConfigurationError(
            f"cannot confirm {config.data_directory}, because it is an old copy whose rollback "
            "was accepted; start the missing servers, or restore a backup"
        )
    if fault := record.fault or copies.find_rollback(record):
        raise ConfigurationError(
            f"cannot confirm {config.data_directory}, because {fault}; "
            f"{describe_recovery(config.directory, fault)}"
        )
    copies.save_confirmation(record.position)
