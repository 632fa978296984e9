"""Model and step files on the local disk, for downloads and as the base of the next version.

The cache is derived data: it is never synced, and is emptied at start-up. A file is the model
followed by one checksum per block, so that a corrupt block is never served or trained on.
"""

import asyncio
import errno
import fcntl
import hashlib
import os
import shutil
import uuid
from collections import deque
from collections.abc import Container, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from xxhash import xxh3_64_digest

from layerfair._support.device_reads import DAMAGE_ERRORS
from layerfair.errors import UnavailableError
from layerfair.storage.layout import CHECKSUM_BYTES, ObjectReference, StoredModel
from layerfair.storage.network import ShardNetwork
from layerfair.storage.reader import open_reader
from layerfair.storage.writer import InsufficientStorageError

BLOCK_BYTES = 512 * 1024
_READ_BYTES = 8 * BLOCK_BYTES
CANDIDATE_KIND, CANDIDATE_STEP_KIND = "candidate", "candidate_step"
_LOCK_POLL_SECONDS = 0.02
_RETAINED_COUNT = 2
# The modification time of exported files, which makes them the first to be evicted.
_EXPORT_TIME = 0


def compute_block_checksums(content: memoryview) -> bytes:
    starts = range(0, len(content), BLOCK_BYTES)
    return b"".join(xxh3_64_digest(content[start : start + BLOCK_BYTES]) for start in starts)


@dataclass(frozen=True)
class CachedModel:
    """An open cache file, which the cache does not evict unless it is corrupt."""

    file: BinaryIO
    path: Path
    size: int

    def read(self, start: int, stop: int) -> memoryview:
        """Return verified bytes. On corruption, evict the file and raise UnavailableError."""
        blocks = range(start // BLOCK_BYTES, -(-stop // BLOCK_BYTES))
        offset = blocks.start * BLOCK_BYTES
        length = min(self.size, blocks.stop * BLOCK_BYTES) - offset
        checksums_offset = self.size + blocks.start * CHECKSUM_BYTES
        try:
            content = memoryview(os.pread(self.file.fileno(), length, offset))
            checksums = os.pread(self.file.fileno(), len(blocks) * CHECKSUM_BYTES, checksums_offset)
            is_intact = len(content) == length and compute_block_checksums(content) == checksums
        except OSError as error:
            if error.errno not in DAMAGE_ERRORS:
                raise
            is_intact = False
        if not is_intact:
            self.path.unlink(missing_ok=True)
            raise UnavailableError(f"cached model {self.path.name} is corrupt and will be rebuilt")
        return content[start - offset : stop - offset]


class FileHasher:
    """The SHA-256 state and the block checksums of a file's first `offset` bytes."""

    def __init__(self) -> None:
        self.offset = 0
        self.sha256 = hashlib.sha256()
        self.checksums = bytearray()

    def read_blocks(self, path: Path, stop: int) -> None:
        """Advance to `stop`, which is a multiple of BLOCK_BYTES or the file's size."""
        # SHA-256 is serial and takes longest, so it has a thread that does nothing else.
        with path.open("rb", buffering=0) as file, ThreadPoolExecutor(1) as executor:
            updates: deque[Future[None]] = deque()
            while (size := min(_READ_BYTES, stop - self.offset)) > 0:
                if len(content := memoryview(os.pread(file.fileno(), size, self.offset))) < size:
                    raise OSError(f"{path} ends before byte {stop}")
                updates.append(executor.submit(self.sha256.update, content))
                self.checksums += compute_block_checksums(content)
                self.offset += size
                if len(updates) > 2:
                    updates.popleft().result()


def _delete_unless_open(path: Path) -> None:
    with suppress(BlockingIOError), path.open("r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        path.unlink()


@dataclass(frozen=True)
class ModelCache:
    directory: Path

    def get_temporary_path(self) -> Path:
        return self.directory / f"partial-{uuid.uuid4().hex}"

    def insert(
        self,
        path: Path,
        object_id: str,
        expected_digest: str | None = None,
        hasher: FileHasher | None = None,
    ) -> str:
        """Move the file at `path` into the cache, and return its SHA-256 digest.

        `hasher` may already have read a part of the file.
        """
        hasher = hasher or FileHasher()
        hasher.read_blocks(path, path.stat().st_size)
        if expected_digest not in (None, digest := hasher.sha256.hexdigest()):
            raise UnavailableError(
                f"model {object_id} has digest {digest}, expected {expected_digest}"
            )
        with path.open("r+b") as file:
            file.seek(hasher.offset)
            file.write(hasher.checksums)
        path.rename(self.directory / object_id)
        return digest

    def contains(self, reference: ObjectReference) -> bool:
        return (self.directory / reference.object_id).exists()

    @contextmanager
    def open(self, reference: ObjectReference) -> Iterator[CachedModel]:
        path = self.directory / reference.object_id
        with path.open("rb", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            if not os.path.samestat(os.fstat(file.fileno()), path.stat()):
                raise FileNotFoundError(errno.ENOENT, "the file was evicted", str(path))
            yield CachedModel(file, path, reference.size)

    def recycle_file(self, destination: Path, required_id: str) -> None:
        """Evict the oldest model to `destination`, unless it is required, the newest or being read.

        Overwriting a file's pages is up to 25 times as fast as allocating new ones in a VM.
        """
        with suppress(FileNotFoundError, BlockingIOError):
            for path in self._list_files("model-*")[:-1]:
                if path.name != required_id:
                    with path.open("r+b") as file:  # On NFS, LOCK_EX needs write access.
                        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                        path.rename(destination)
                    return

    async def ensure_cached(
        self, network: ShardNetwork, model: StoredModel, export_reserved_bytes: int | None = None
    ) -> None:
        """Rebuild an absent model from its shards, in at most one process at a time.

        An export, which no round needs, replaces earlier ones and must leave that much space free.
        """
        while not self.contains(model.reference):
            lock = os.open(self.directory, os.O_RDONLY)
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if not self.contains(model.reference):
                    if export_reserved_bytes is not None:
                        self._prepare_export(export_reserved_bytes + model.reference.size)
                    await self._rebuild(network, model.reference, model.digest)
                    if export_reserved_bytes is not None:
                        os.utime(self.directory / model.reference.object_id, (0, _EXPORT_TIME))
            except BlockingIOError:
                await asyncio.sleep(_LOCK_POLL_SECONDS)
            finally:
                os.close(lock)

    def evict_files(self, published_ids: Container[str]) -> None:
        """Keep the published files and the newest ones, which may be about to be published."""
        for kind in ("model", "step", CANDIDATE_KIND, CANDIDATE_STEP_KIND):
            with suppress(FileNotFoundError):
                for path in self._list_files(f"{kind}-*")[:-_RETAINED_COUNT]:
                    if path.name not in published_ids:
                        _delete_unless_open(path)

    def _prepare_export(self, required_bytes: int) -> None:
        for path in self.directory.iterdir():
            with suppress(FileNotFoundError):
                if path.stat().st_mtime == _EXPORT_TIME:
                    _delete_unless_open(path)
        if shutil.disk_usage(self.directory).free < required_bytes:
            raise InsufficientStorageError(
                f"exporting this model needs {required_bytes} bytes of free disk space"
            )

    def _list_files(self, pattern: str) -> list[Path]:
        """Return the matching files, oldest first."""
        return sorted(self.directory.glob(pattern), key=lambda path: path.stat().st_mtime)

    async def _rebuild(
        self, network: ShardNetwork, reference: ObjectReference, digest: str
    ) -> None:
        reader = await open_reader(network, [reference.object_id])
        path = self.get_temporary_path()
        try:
            with path.open("wb") as file:
                async for content in reader.stream_object(reference):
                    await asyncio.to_thread(file.write, content)
            await asyncio.to_thread(self.insert, path, reference.object_id, digest)
        except OSError as error:
            raise UnavailableError(f"cannot cache model {reference.object_id}: {error}") from error
        finally:
            path.unlink(missing_ok=True)
