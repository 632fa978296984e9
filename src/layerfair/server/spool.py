"""The local file that an upload is received into.

It is never synced. It lets tensors arrive in any order, lets a write start over with more parity
when a server fails, and lets a broken upload resume.
"""

import asyncio
import errno
import fcntl
import hashlib
import os
import re
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from aiohttp import StreamReader

from layerfair.errors import InvalidUpdateError, RequestError
from layerfair.server.api.parsing import BODY_TIMEOUT_SECONDS
from layerfair.tensors.header import SafetensorsError

_WRITE_BYTES = 2 << 20
# Enough to reopen the sender's window. With more, a queued upload would be received whole long
# before it is stored, and its member would wait that long for the receipt.
_QUEUED_READ_BYTES = 256 * 1024
_MAX_WRITE_PIECES = 512
_PARTIAL_UPLOADS_PER_MEMBER = 2
_EXPIRY_SECONDS = 3600


@dataclass
class Spool:
    descriptor: int
    body: StreamReader
    received_size: int
    total_size: int
    reserved_bytes: int = 0
    """Stays 0 for a duplicate, which must get its receipt however full the disk is."""

    async def receive_until(self, size: int) -> None:
        """Write the body to the file until it has `size` bytes, or all that the request has."""
        while self.received_size < min(size, self.total_size):
            target = min(size, self.total_size, self.received_size + _WRITE_BYTES)
            pieces: list[bytes] = []
            try:
                await self._read_pieces(pieces, target - self.received_size)
            finally:
                # What arrived before a failure is kept, for the upload to resume from.
                await asyncio.to_thread(self._write_pieces, pieces)

    async def read_prefix(self, size: int) -> bytes:
        await self.receive_until(size)
        return os.pread(self.descriptor, size, 0)

    async def receive_buffered(self) -> None:
        """Write a bounded part of the buffered body, without waiting for more."""
        await asyncio.to_thread(self._write_pieces, [self.body.read_nowait(_QUEUED_READ_BYTES)])

    async def _read_pieces(self, pieces: list[bytes], byte_count: int) -> None:
        while byte_count > 0 and len(pieces) < _MAX_WRITE_PIECES:
            try:
                async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
                    piece = await self.body.readany()
            except TimeoutError:
                raise RequestError("request_timeout", "the body stopped arriving") from None
            if not piece:
                raise ConnectionResetError("the body ended early")
            pieces.append(piece)
            byte_count -= len(piece)

    def _write_pieces(self, pieces: list[bytes]) -> None:
        # Two requests of one upload ID write the same bytes to the same offsets, so need no lock.
        stop, disk = self.received_size + sum(map(len, pieces)), os.fstatvfs(self.descriptor)
        if (
            disk.f_bavail * disk.f_frsize < self.reserved_bytes
            or self.received_size + os.pwritev(self.descriptor, pieces, self.received_size) < stop
        ):
            raise OSError(errno.ENOSPC, f"no disk space to receive the upload up to byte {stop}")
        self.received_size = stop


def get_upload_path(directory: Path, member_id: str, upload_id: str) -> Path:
    if not re.fullmatch(r"[A-Za-z0-9_-]{16,64}", upload_id):
        raise RequestError(
            "invalid_request",
            f"the upload ID must be 16 to 64 letters, digits, - or _, received {upload_id!r:.80}",
        )
    return directory / f"{hashlib.sha256(member_id.encode()).hexdigest()}.{upload_id}"


def get_upload_size(path: Path) -> int:
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0


@contextmanager
def open_spool(
    directory: Path, path: Path | None, body: StreamReader, offset: int, total_size: int
) -> Iterator[Spool]:
    """Yield the upload's spool, in the file at `path` or else in an anonymous one.

    A named file is kept after any failure that a retry could overcome.
    """
    with tempfile.TemporaryFile(dir=directory) if path is None else _open_named(path) as file:
        if (size := os.fstat(file.fileno()).st_size) < offset:
            raise RequestError(
                "upload_offset_mismatch", f"this server holds {size} bytes, not {offset}"
            )
        is_finished = False
        try:
            yield Spool(file.fileno(), body, offset, total_size)
            is_finished = True
        except (InvalidUpdateError, SafetensorsError, RequestError) as error:
            is_finished = getattr(error, "code", None) != "request_timeout"
            raise
        except OSError as error:
            is_finished = error.errno == errno.ENOSPC
            raise
        finally:
            if path and is_finished:
                path.unlink(missing_ok=True)


def _open_named(path: Path) -> BinaryIO:
    # A glob would compile a pattern for each member.
    prefix, names = f"{path.stem}.", set(os.listdir(path.parent)) - {path.name}
    with suppress(FileNotFoundError):
        others = [path.with_name(name) for name in names if name.startswith(prefix)]
        others.sort(key=lambda other: other.stat().st_mtime, reverse=True)
        for other in others[_PARTIAL_UPLOADS_PER_MEMBER - 1 :]:
            other.unlink()
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    with suppress(BlockingIOError):  # It is being evicted, which only prevents a later resumption.
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    return open(descriptor, "r+b", buffering=0)


def _list_uploads(directory: Path) -> list[tuple[float, Path]]:
    """Return (modification time, path) pairs, oldest first."""
    uploads = []
    for path in directory.iterdir():
        with suppress(FileNotFoundError):
            uploads.append((path.stat().st_mtime, path))
    return sorted(uploads)


def delete_expired_uploads(directory: Path) -> None:
    for modified_at, path in _list_uploads(directory):
        if time.time() - modified_at > _EXPIRY_SECONDS:
            path.unlink(missing_ok=True)


def evict_partial_uploads(directory: Path, reserved_bytes: int) -> None:
    """Delete the oldest inactive uploads until twice `reserved_bytes` are free."""

    def has_space() -> bool:
        return shutil.disk_usage(directory).free >= 2 * reserved_bytes

    for _, path in [] if has_space() else _list_uploads(directory):
        # On NFS, LOCK_EX needs write access.
        with suppress(FileNotFoundError, BlockingIOError), path.open("r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            path.unlink()
        if has_space():
            return
