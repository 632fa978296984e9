"""The local file that an upload is received into.

It is never synced. It lets tensors arrive in any order, lets a write start over with more parity
when a server fails, and lets a broken upload resume. Each request writes a file of its own. One
that resumes an upload first copies the earlier bytes, which must have the digest that it states.
"""

import asyncio
import errno
import fcntl
import hashlib
import os
import re
import shutil
import socket
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from aiohttp import StreamReader
from xxhash import xxh3_64

from layerfair._support.device_reads import DAMAGE_ERRORS
from layerfair._support.sockets import coalesce_reads
from layerfair.errors import InvalidUpdateError, RequestError
from layerfair.protocol.models import DEFAULT_MODEL
from layerfair.protocol.uploads import PREFIX_DIGEST_HEADER
from layerfair.server.api.parsing import BODY_TIMEOUT_SECONDS
from layerfair.tensors.header import SafetensorsError

_WRITE_BYTES = 2 << 20
# A connection can be dropped silently, and its upload resumes from the end of the file.
_WRITE_INTERVAL_SECONDS = 0.5
# Enough to reopen the sender's window. With more, a queued upload would be received whole long
# before it is stored, and its member would wait that long for the receipt.
_QUEUED_READ_BYTES = 256 * 1024
_MAX_COALESCING_SECONDS = 0.25
_MAX_WRITE_PIECES = 512
_HASHED_READ_BYTES = 1 << 20
_PARTIAL_UPLOADS_PER_MEMBER = 2
_EXPIRY_SECONDS = 3600


def _iterate_blocks(descriptor: int, size: int) -> Iterator[bytes]:
    for offset in range(0, size, _HASHED_READ_BYTES):
        yield os.pread(descriptor, min(_HASHED_READ_BYTES, size - offset), offset)


def _hash_prefix(descriptor: int, size: int) -> xxh3_64:
    content_hash = xxh3_64()
    for block in _iterate_blocks(descriptor, size):
        content_hash.update(block)
    return content_hash


@dataclass(frozen=True)
class Extent:
    """Which part of a file a request's body holds."""

    offset: int
    total_size: int
    prefix_digest: str | None
    """The SHA-256 of the file's first `offset` bytes."""


@dataclass
class Spool:
    descriptor: int
    body: StreamReader
    received_size: int
    total_size: int
    reserved_bytes: int = 0
    """Stays 0 for a duplicate, which must get its receipt however full the disk is."""
    content_hash: xxh3_64 = field(default_factory=xxh3_64)
    """Of the first `received_size` bytes, as they arrived."""
    connection: socket.socket | None = None

    async def receive_until(self, size: int) -> None:
        """Write the body to the file until it has `size` bytes, or all that the request has."""
        is_idle = False
        while self.received_size < min(size, self.total_size):
            target = min(size, self.total_size, self.received_size + _WRITE_BYTES)
            pieces: list[bytes] = []
            try:
                with suppress(TimeoutError):
                    async with asyncio.timeout(None if is_idle else _WRITE_INTERVAL_SECONDS):
                        await self._read_pieces(
                            pieces, 1 if is_idle else target - self.received_size
                        )
                is_idle = not pieces
            finally:
                # What arrived before a failure is kept, for the upload to resume from.
                await asyncio.to_thread(self._write_pieces, pieces)

    async def read_prefix(self, size: int) -> bytes:
        await self.receive_until(size)
        return os.pread(self.descriptor, min(size, self.total_size), 0)

    async def verify_content(self) -> None:
        """Raise unless the file still has the bytes that arrived. Call it after the last read."""
        actual_hash = await asyncio.to_thread(_hash_prefix, self.descriptor, self.received_size)
        if actual_hash.digest() != self.content_hash.digest():
            # A RequestError also discards the file, so that no retry resumes from it.
            raise RequestError("unavailable", "the received file changed on this server's disk")

    def copy_prefix(self, path: Path, extent: Extent) -> bool:
        """Copy the bytes that the body omits. Return whether they have `extent.prefix_digest`."""
        prefix_hash = hashlib.sha256()
        try:
            with path.open("rb", buffering=0) as file:
                for block in _iterate_blocks(file.fileno(), extent.offset):
                    prefix_hash.update(block)
                    self._write_pieces([block])
        except OSError as error:
            if error.errno not in (errno.ENOENT, *DAMAGE_ERRORS):
                raise
        return (self.received_size, prefix_hash.hexdigest()) == (
            extent.offset,
            extent.prefix_digest,
        )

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
        position, stop = self.received_size, self.received_size + byte_count
        while position < stop and len(pieces) < _MAX_WRITE_PIECES:
            piece = self._read_buffered(-1) or await self._wait_for_piece(position)
            if not piece:
                raise ConnectionResetError("the body ended early")
            pieces.append(piece)
            position += len(piece)

    async def _wait_for_piece(self, position: int) -> bytes:
        coalesce_reads(self.connection, self.total_size - position)
        # The last bytes before a stall must reach the file too, for the upload to resume from.
        timer = asyncio.get_running_loop().call_later(
            _MAX_COALESCING_SECONDS, coalesce_reads, self.connection, 0
        )
        try:
            async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
                return await self.body.readany()
        except TimeoutError:
            raise RequestError("request_timeout", "the body stopped arriving") from None
        except RuntimeError as error:  # The connection was lost before the handler started.
            raise ConnectionResetError(str(error)) from None
        finally:
            timer.cancel()
            coalesce_reads(self.connection, 0)

    def _write_pieces(self, pieces: list[bytes]) -> None:
        stop, disk = self.received_size + sum(map(len, pieces)), os.fstatvfs(self.descriptor)
        if (
            disk.f_bavail * disk.f_frsize < self.reserved_bytes
            or self.received_size + os.pwritev(self.descriptor, pieces, self.received_size) < stop
        ):
            raise OSError(errno.ENOSPC, f"no disk space to receive the upload up to byte {stop}")
        for piece in pieces:
            self.content_hash.update(piece)
        self.received_size = stop


def _hash_owner(model_name: str, member_id: str) -> str:
    owner = member_id if model_name == DEFAULT_MODEL else f"{model_name}\0{member_id}"
    return hashlib.sha256(owner.encode()).hexdigest()


def delete_member_uploads(directory: Path, model_name: str, member_id: str) -> None:
    for path in list(directory.glob(f"{_hash_owner(model_name, member_id)}.*")):
        path.unlink(missing_ok=True)


def get_upload_path(directory: Path, model_name: str, member_id: str, upload_id: str) -> Path:
    if not re.fullmatch(r"[A-Za-z0-9_-]{16,64}", upload_id):
        raise RequestError(
            "invalid_request",
            f"the upload ID must be 16 to 64 letters, digits, - or _, received {upload_id!r:.80}",
        )
    return directory / f"{_hash_owner(model_name, member_id)}.{upload_id}"


def get_upload_size(path: Path) -> int:
    """Return 0 for a file that is missing or unreadable, so that the upload starts again."""
    try:
        return path.stat().st_size
    except OSError:
        return 0


@asynccontextmanager
async def open_spool(
    directory: Path, path: Path | None, body: StreamReader, extent: Extent
) -> AsyncIterator[Spool]:
    """Yield the upload's spool. It replaces the file at `path`, or else is anonymous.

    A named file is kept after any failure that a retry could overcome.
    """
    if extent.offset > (size := get_upload_size(path) if path else 0):
        raise RequestError(
            "upload_offset_mismatch", f"this server holds {size} bytes, not {extent.offset}"
        )
    descriptor, name = tempfile.mkstemp(dir=directory)
    with open(descriptor, "r+b", buffering=0) as file:
        with suppress(BlockingIOError):  # It is being evicted, which only prevents a resumption.
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        spool = Spool(descriptor, body, 0, extent.total_size)
        try:
            if path:
                if extent.offset:
                    await _resume_upload(spool, path, extent)
                _replace_partial_upload(Path(name), path)
        finally:
            Path(name).unlink(missing_ok=True)
        is_finished = False
        try:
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


async def _resume_upload(spool: Spool, path: Path, extent: Extent) -> None:
    if extent.prefix_digest is None:
        cause = f"the request has no {PREFIX_DIGEST_HEADER}, which clients before 0.5 do not send"
    elif await asyncio.to_thread(spool.copy_prefix, path, extent):
        return
    else:
        cause = f"the partial upload did not match {PREFIX_DIGEST_HEADER}"
    path.unlink(missing_ok=True)
    raise RequestError(
        "upload_offset_mismatch",
        f"cannot resume at offset {extent.offset}: {cause}; send the whole file again",
    )


def _replace_partial_upload(source_path: Path, path: Path) -> None:
    """Rename the file, and delete the member's oldest partial uploads."""
    # A glob would compile a pattern for each member.
    prefix, names = f"{path.stem}.", set(os.listdir(path.parent)) - {path.name}
    with suppress(FileNotFoundError):
        others = [path.with_name(name) for name in names if name.startswith(prefix)]
        others.sort(key=lambda other: other.stat().st_mtime, reverse=True)
        for other in others[_PARTIAL_UPLOADS_PER_MEMBER - 1 :]:
            other.unlink()
    with suppress(FileNotFoundError):  # It has been evicted.
        source_path.replace(path)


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
