"""File operations that survive a power loss."""

import errno
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


def sync_descriptor(descriptor: int) -> None:
    """Make an open file durable. On macOS, fsync leaves the data in the drive's cache."""
    if sys.platform == "darwin":
        import fcntl

        try:
            fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
        except OSError as error:
            if error.errno not in (errno.ENOTSUP, errno.ENOTTY, errno.EINVAL):
                raise
        else:
            return
    os.fsync(descriptor)


def sync_path(path: Path) -> None:
    """Make a file's content, or a directory's entries, durable."""
    is_windows = sys.platform == "win32"
    if is_windows and path.is_dir():
        return  # os.open cannot open a directory there.
    descriptor = os.open(path, os.O_RDWR if is_windows else os.O_RDONLY)
    try:
        sync_descriptor(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_path(directory.parent)


@contextmanager
def stage_file(path: Path) -> Iterator[Path]:
    """Yield a temporary path to write, which durably replaces `path` unless the block raises.

    After a power loss, `path` has either its old or its new content. The temporary name is fixed,
    so that crashes do not accumulate files; concurrent writers of `path` need a lock.
    """
    temporary_path = path.with_name(f".{path.name}.new")
    try:
        yield temporary_path
        sync_path(temporary_path)
        temporary_path.replace(path)
        sync_path(path if sys.platform == "win32" else path.parent)
    finally:
        temporary_path.unlink(missing_ok=True)


def inherit_owner(path: Path) -> None:
    """As root, give `path` to its directory's owner, whose later commands must open it."""
    if sys.platform != "win32" and os.geteuid() == 0:
        status = path.parent.stat()
        with suppress(OSError):  # Some file systems have no owners, or map root to another user.
            os.chown(path, status.st_uid, status.st_gid, follow_symlinks=False)


def replace_file(
    path: Path, content: bytes, mode: int = 0o600, inherits_owner: bool = False
) -> None:
    """Write `path` atomically and durably."""
    create_directory(path.parent)
    with stage_file(path) as temporary_path:
        temporary_path.touch(mode)
        temporary_path.write_bytes(content)
        if inherits_owner:
            inherit_owner(temporary_path)


def delete_file(path: Path) -> None:
    if path.exists():
        path.unlink()
        sync_path(path.parent)
