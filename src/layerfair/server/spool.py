"""The local file that an upload is received into.

It is never synced. It lets tensors arrive in any order, lets a write start over with more parity
when a server fails, and lets a broken upload resume. A resumable upload's file has a trailer after
the room for its content, which identifies the upload and describes the bytes received so far.
"""

import asyncio
import errno
import fcntl
import hashlib
import os
import re
import shutil
import struct
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO, NamedTuple

from aiohttp import StreamReader
from xxhash import xxh3_64, xxh3_64_digest, xxh3_64_intdigest

from layerfair._support.device_reads import DAMAGE_ERRORS
from layerfair.errors import InvalidUpdateError, RequestError
from layerfair.server.api.parsing import BODY_TIMEOUT_SECONDS
from layerfair.tensors.header import SafetensorsError

_WRITE_BYTES = 2 << 20
# Enough to reopen the sender's window. With more, a queued upload would be received whole long
# before it is stored, and its member would wait that long for the receipt.
_QUEUED_READ_BYTES = 256 * 1024
_MAX_WRITE_PIECES = 512
_HASHED_READ_BYTES = 1 << 20
_PARTIAL_UPLOADS_PER_MEMBER = 2
_EXPIRY_SECONDS = 3600
_TRAILER_FIELDS = struct.Struct("<QQQ")
_TRAILER_BYTES = _TRAILER_FIELDS.size + 8  # Its own checksum follows.


class _Trailer(NamedTuple):
    identity_hash: int = 0
    received_size: int = 0
    content_hash: int = 0


def _read_trailer(descriptor: int) -> _Trailer:
    """Return an empty trailer in place of a missing or corrupt one."""
    offset = max(0, os.fstat(descriptor).st_size - _TRAILER_BYTES)
    content = os.pread(descriptor, _TRAILER_BYTES, offset)
    fields, checksum = content[: _TRAILER_FIELDS.size], content[_TRAILER_FIELDS.size :]
    is_intact = checksum == xxh3_64_digest(fields)
    return _Trailer(*_TRAILER_FIELDS.unpack(fields)) if is_intact else _Trailer()


def _hash_range(descriptor: int, content_hash: xxh3_64, start: int, stop: int) -> xxh3_64:
    for offset in range(start, stop, _HASHED_READ_BYTES):
        content_hash.update(os.pread(descriptor, min(_HASHED_READ_BYTES, stop - offset), offset))
    return content_hash


@dataclass
class Spool:
    descriptor: int
    body: StreamReader
    received_size: int
    total_size: int
    reserved_bytes: int = 0
    """Stays 0 for a duplicate, which must get its receipt however full the disk is."""
    identity_hash: int | None = None
    """Of a resumable upload: what a request must have in common with the one that it resumes."""
    content_hash: xxh3_64 = field(default_factory=xxh3_64)
    """Of the first `received_size` bytes, as they arrived."""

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
        return os.pread(self.descriptor, min(size, self.total_size), 0)

    async def verify_content(self) -> None:
        """Raise unless the file still has the bytes that arrived. Call it after the last read."""
        actual_hash = await asyncio.to_thread(
            _hash_range, self.descriptor, xxh3_64(), 0, self.received_size
        )
        if actual_hash.digest() != self.content_hash.digest():
            # A RequestError also discards the file, so that no retry resumes from it.
            raise RequestError("unavailable", "the received file changed on this server's disk")

    def resume_content(self) -> bool:
        """Hash the first `received_size` bytes. Return whether they are intact and match."""
        trailer = _read_trailer(self.descriptor)
        if trailer.identity_hash != self.identity_hash:
            return False
        _hash_range(self.descriptor, self.content_hash, 0, self.received_size)
        whole_hash = _hash_range(
            self.descriptor, self.content_hash.copy(), self.received_size, trailer.received_size
        )
        return whole_hash.intdigest() == trailer.content_hash

    async def receive_buffered(self) -> None:
        """Write a bounded part of the buffered body, without waiting for more."""
        await asyncio.to_thread(self._write_pieces, [self._read_buffered(_QUEUED_READ_BYTES)])

    def _read_buffered(self, max_size: int) -> bytes:
        """Also return what arrived before the connection was lost, which aiohttp withholds."""
        if isinstance(self.body.exception(), OSError) and (
            piece := self.body._read_nowait(max_size)
        ):
            return piece
        return self.body.read_nowait(max_size)

    async def _read_pieces(self, pieces: list[bytes], byte_count: int) -> None:
        while byte_count > 0 and len(pieces) < _MAX_WRITE_PIECES:
            try:
                async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
                    piece = self._read_buffered(-1) or await self.body.readany()
            except TimeoutError:
                raise RequestError("request_timeout", "the body stopped arriving") from None
            if not piece:
                raise ConnectionResetError("the body ended early")
            pieces.append(piece)
            byte_count -= len(piece)

    def _write_pieces(self, pieces: list[bytes]) -> None:
        # Requests that share a file need no lock: if their bytes differ, verification fails.
        stop, disk = self.received_size + sum(map(len, pieces)), os.fstatvfs(self.descriptor)
        if (
            disk.f_bavail * disk.f_frsize < self.reserved_bytes
            or self.received_size + os.pwritev(self.descriptor, pieces, self.received_size) < stop
        ):
            raise OSError(errno.ENOSPC, f"no disk space to receive the upload up to byte {stop}")
        for piece in pieces:
            self.content_hash.update(piece)
        self.received_size = stop
        if self.identity_hash is not None and stop > _read_trailer(self.descriptor).received_size:
            fields = _TRAILER_FIELDS.pack(self.identity_hash, stop, self.content_hash.intdigest())
            os.pwrite(self.descriptor, fields + xxh3_64_digest(fields), self.total_size)


def get_upload_path(directory: Path, member_id: str, upload_id: str) -> Path:
    if not re.fullmatch(r"[A-Za-z0-9_-]{16,64}", upload_id):
        raise RequestError(
            "invalid_request",
            f"the upload ID must be 16 to 64 letters, digits, - or _, received {upload_id!r:.80}",
        )
    return directory / f"{hashlib.sha256(member_id.encode()).hexdigest()}.{upload_id}"


def get_upload_size(path: Path) -> int:
    """Return 0 for a file that is missing or unreadable, so that the upload starts again."""
    try:
        with path.open("rb", buffering=0) as file:
            return _read_trailer(file.fileno()).received_size
    except OSError:
        return 0


@asynccontextmanager
async def open_spool(
    directory: Path,
    path: Path | None,
    identity: str,
    body: StreamReader,
    offset: int,
    total_size: int,
) -> AsyncIterator[Spool]:
    """Yield the upload's spool, in the file at `path` or else in an anonymous one.

    A named file is kept after any failure that a retry could overcome. Only a request with the same
    `identity` and `total_size` resumes it, and one at offset 0 starts a new file.
    """
    if offset > (size := get_upload_size(path) if path and offset else 0):
        raise RequestError(
            "upload_offset_mismatch", f"this server holds {size} bytes, not {offset}"
        )
    if path and not offset:
        path.unlink(missing_ok=True)
    with tempfile.TemporaryFile(dir=directory) if path is None else _open_named(path) as file:
        identity_hash = xxh3_64_intdigest(f"{total_size} {identity}".encode()) if path else None
        spool = Spool(file.fileno(), body, offset, total_size, identity_hash=identity_hash)
        is_finished = False
        try:
            if offset and not await asyncio.to_thread(spool.resume_content):
                raise RequestError(
                    "upload_offset_mismatch",
                    f"this server holds 0 bytes, not {offset}: the partial upload was corrupt, or "
                    "had another update ID, base version or size",
                )
            yield spool
            is_finished = True
        except (InvalidUpdateError, SafetensorsError):
            is_finished = True
            await spool.verify_content()  # A member would not repeat an update that is invalid.
            raise
        except RequestError as error:
            is_finished = error.code != "request_timeout"
            raise
        except OSError as error:
            is_finished = error.errno in (errno.ENOSPC, *DAMAGE_ERRORS)
            raise
        finally:
            if path and is_finished:
                with suppress(FileNotFoundError):
                    if os.path.samestat(path.stat(), os.fstat(file.fileno())):
                        path.unlink()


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
