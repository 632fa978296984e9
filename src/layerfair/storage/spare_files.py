"""The files of deleted shards, which new shards of the same size overwrite.

Each round replaces about as many updates as it stores. Overwriting a file allocates neither disk
blocks nor pages, and discards nothing on the device. See journal/shard-file-reuse.md.
"""

import fcntl
import os
import shutil
import signal
import time
import uuid
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

_MIN_FILE_BYTES = 1 << 20
# It bounds how long the bytes of a deleted object stay in the data directory.
_EXPIRY_SECONDS = 900
# Deleting hundreds of files at once delays the syncs of other files.
_MAX_EXPIRED_COUNT = 20


@dataclass(frozen=True)
class SpareFiles:
    """A file's name is SIZE.TIME.UUID. Every method is safe across threads and processes."""

    directory: Path

    def add_file(self, path: Path) -> None:
        """Remove `path` from its directory. A small file is deleted."""
        with suppress(OSError):
            if (size := path.stat().st_size) >= _MIN_FILE_BYTES:
                self.directory.mkdir(0o700, exist_ok=True)
                path.rename(self._create_path(size))
        path.unlink(missing_ok=True)

    def take_file(self, size: int, destination: Path) -> None:
        """Move a file of `size` bytes to `destination`, if there is one and that does not exist."""
        if size < _MIN_FILE_BYTES:
            return
        with suppress(OSError), os.scandir(self.directory) as entries:
            for entry in entries:
                if entry.name.startswith(f"{size}.") and self._move_file(
                    entry.path, size, destination
                ):
                    return

    def _move_file(self, source: str, size: int, destination: Path) -> bool:
        """Return False if another writer has claimed `source`."""
        claimed_path = self._create_path(0)  # No writer looks for this size.
        try:
            os.rename(source, claimed_path)
        except FileNotFoundError:
            return False
        try:
            if _can_overwrite(claimed_path, size):
                os.utime(claimed_path)
                os.link(claimed_path, destination)
        finally:
            claimed_path.unlink(missing_ok=True)
        return True

    def count_bytes(self) -> int:
        try:
            return sum(size for _, size, _ in map(_parse_name, os.listdir(self.directory)))
        except FileNotFoundError:
            return 0

    def delete_surplus_files(self, reserved_bytes: int) -> None:
        """Delete some expired files, and all that exceed the free space beyond twice the reserve.

        Spare files therefore never cause a write to be refused for longer than until this call.
        """
        try:
            names = os.listdir(self.directory)
        except FileNotFoundError:
            return
        files = sorted(map(_parse_name, names))
        free_bytes = shutil.disk_usage(self.directory).free
        excess_bytes = sum(size for _, size, _ in files) + 2 * reserved_bytes - free_bytes
        for index, (added_at, size, name) in enumerate(files):
            is_expired = abs(time.time() - added_at) > _EXPIRY_SECONDS
            if excess_bytes > 0 or (is_expired and index < _MAX_EXPIRED_COUNT):
                (self.directory / name).unlink(missing_ok=True)
                excess_bytes -= 2 * size

    def _create_path(self, size: int) -> Path:
        return self.directory / f"{size}.{int(time.time())}.{uuid.uuid4().hex}"


def _parse_name(name: str) -> tuple[int, int, str]:
    """Return the time, the size and the name. A file with an invalid name has expired."""
    try:
        size, added_at, _ = name.split(".")
        return int(added_at), int(size), name
    except ValueError:
        return 0, 0, name


def _can_overwrite(path: Path, size: int) -> bool:
    """Return whether the file has `size` bytes and no other name, and no process has it open.

    A paused writer of the deleted shard would otherwise corrupt the new one, and a reader would
    report damage. The kernel grants a write lease only if no other descriptor or mapping exists.
    """
    with path.open("r+b", buffering=0) as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # A broken lease's SIGIO would be fatal.
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        except OSError:  # Also if the file system has no leases.
            return False
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        status = os.fstat(file.fileno())
    return (status.st_size, status.st_nlink) == (size, 1)
