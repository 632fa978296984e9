"""One server's shard files. Every method blocks, and is safe across threads and processes."""

import ctypes
import errno
import logging
import os
import shutil
import tempfile
import time
from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path

from layerfair._support.device_reads import DAMAGE_ERRORS, DeviceReader
from layerfair._support.files import sync_path
from layerfair._support.memory import measure_unused_memory_share
from layerfair.storage.codec import Buffer, unwrap_record
from layerfair.storage.layout import Layout, ObjectReference
from layerfair.storage.placement import get_shard_index_limit
from layerfair.storage.spare_files import SpareFiles

logger = logging.getLogger(__name__)
_WRITEBACK_BYTES = 4 << 20
_ABANDONED_SECONDS = 3600
# For a partial shard of an object that is already durable, whose writer has dropped this server.
_DROPPED_SECONDS = 60
REPAIR_WRITER_PREFIX = "repair-"
# Reading a shorter gap between records takes less time than another request to the disk.
_MAX_GAP_BYTES = 128 * 1024
_MIN_UNUSED_MEMORY_SHARE = 1 / 3
# Listing this much of a directory, which is several entries, takes as long as one lookup.
_DIRECTORY_BYTES_PER_LOOKUP = 512

ShardId = tuple[str, int]
"""An object ID and a shard index."""


@dataclass(frozen=True)
class ShardWrite:
    """The records of consecutive stripes. The last ones make the shard durable.

    A writer sends the first stripes first, and the last ones once all others have succeeded.
    It may send duplicates.
    """

    reference: ObjectReference
    shard_index: int
    writer_id: str
    first_stripe: int
    reserved_bytes: int = 0
    """Refuse the write if it would leave less free disk space than this."""


@dataclass(frozen=True)
class RecordAddress:
    """The records of some stripes in one shard."""

    reference: ObjectReference
    shard_index: int
    stripe_indexes: tuple[int, ...]


class ShardStore:
    def __init__(
        self,
        data_directory: Path,
        server_count: int,
        has_unmarked_damage: ctypes.c_bool | None = None,
    ) -> None:
        """`has_unmarked_damage` is set when a damaged shard's mark cannot be written."""
        self._has_unmarked_damage = has_unmarked_damage
        self._server_count = server_count
        self._root = data_directory / "shards-v1"
        self._sealed = self._root / "sealed"
        self._incoming = self._root / "incoming"
        self._damaged = self._root / "damaged"
        self.spare_files = SpareFiles(data_directory / "spare-shards")

    def prepare(self) -> None:
        """Discard partial writes, which a power loss may have left with holes."""
        for directory in (self._sealed, self._incoming, self._damaged):
            directory.mkdir(parents=True, exist_ok=True)
        self._root.chmod(0o700)
        for path in self._incoming.iterdir():  # A full disk could not create the directory again.
            with suppress(OSError):
                path.unlink()
        for directory in (self._root, self._root.parent):
            sync_path(directory)

    def get_path(self, object_id: str, shard_index: int) -> str:
        return f"{self._sealed}/{object_id}.{shard_index}"

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self._root).free

    def probe_directories(self) -> None:
        """Raise OSError unless a file can be created in each directory."""
        for directory in (self._incoming, self._damaged):
            if not directory.exists():
                directory.mkdir(exist_ok=True)
        for directory in (self._sealed, self._incoming, self._damaged):
            # An anonymous file changes none of the timestamps of `get_change_times`.
            tempfile.TemporaryFile(dir=directory, buffering=0).close()

    def append(self, write: ShardWrite, records: Buffer) -> None:
        try:
            self._append_records(write, records)
        except OSError as error:
            raise OSError(error.errno, error.strerror) from error  # Members must not see the path.

    def _append_records(self, write: ShardWrite, records: Buffer) -> None:
        if write.reserved_bytes and self.get_free_bytes() < write.reserved_bytes + len(records):
            raise OSError(
                errno.ENOSPC, f"less than {write.reserved_bytes} bytes of disk space are free"
            )
        layout = write.reference.get_layout(self._server_count)
        shard_index = write.shard_index
        path = self._get_partial_path(write)
        stop_stripe = write.first_stripe + len(records) // layout.record_size
        is_last = stop_stripe == layout.stripe_count
        sync_stripe_count = max(1, _WRITEBACK_BYTES // layout.record_size)
        if not write.first_stripe:
            self.spare_files.take_file(layout.stripe_count * layout.record_size, path)
        # Only the first write creates the file, so a write that spans a restart fails.
        flags = os.O_WRONLY if write.first_stripe else os.O_WRONLY | os.O_CREAT
        with open(os.open(path, flags, 0o600), "wb", buffering=0) as file:
            _write_records(file.fileno(), layout, write, memoryview(records))
            # Syncing as the shard grows keeps the last sync, which delays the receipt, short.
            if (
                is_last
                or write.first_stripe // sync_stripe_count < stop_stripe // sync_stripe_count
            ):
                os.fdatasync(file.fileno())
                _evict_parity(file.fileno(), layout.get_parity_offset(shard_index), 0)
        if is_last:
            self._seal_shard(write)

    def discard_write(self, write: ShardWrite) -> None:
        self._get_partial_path(write).unlink(missing_ok=True)

    def _get_partial_path(self, write: ShardWrite) -> Path:
        return self._incoming / f"{write.reference.object_id}.{write.shard_index}.{write.writer_id}"

    def _seal_shard(self, write: ShardWrite) -> None:
        """Make a complete shard durable and readable. Only a damaged shard is replaced.

        Late duplicates of the first and last writes create an incomplete file, which is discarded.
        """
        path = self._get_partial_path(write)
        name = f"{write.reference.object_id}.{write.shard_index}"
        is_damaged, reader = (self._damaged / name).exists(), DeviceReader()
        layout = write.reference.get_layout(self._server_count)
        if (is_damaged or _may_lack_records(path, layout, write)) and not all(
            self._are_records_intact(reader, path, write.reference, write.shard_index, stripes)
            for stripes in layout.list_batches()
        ):
            path.unlink(missing_ok=True)
            if is_damaged or not (self._sealed / name).exists():
                raise OSError(errno.EIO, f"shard {name} was received with missing records")
        elif is_damaged:
            path.rename(self._sealed / name)
        else:
            with suppress(FileExistsError):
                os.link(path, self._sealed / name)
            path.unlink(missing_ok=True)
        sync_path(self._sealed)
        if is_damaged:  # A mark that appeared meanwhile is of the file that was kept.
            (self._damaged / name).unlink(missing_ok=True)

    def read_records(self, addresses: Sequence[RecordAddress]) -> bytearray:
        """Concatenate the records. One that is missing or corrupt fails its checksum."""
        sizes = [
            address.reference.get_layout(self._server_count).record_size
            * len(address.stripe_indexes)
            for address in addresses
        ]
        remaining = memoryview(records := bytearray(sum(sizes)))
        for address, size in zip(addresses, sizes, strict=True):
            with suppress(FileNotFoundError):
                self._read_shard(address, remaining[:size])
            remaining = remaining[size:]
        return records

    def _read_shard(self, address: RecordAddress, content: memoryview) -> None:
        layout, shard_index = address.reference.get_layout(self._server_count), address.shard_index
        object_id, size = address.reference.object_id, layout.record_size
        offsets, spans, parity = _plan_reads(layout, shard_index, address.stripe_indexes)
        records = {offset: content[i * size : (i + 1) * size] for i, offset in enumerate(offsets)}
        with (
            self._record_damage(object_id, shard_index),
            open(self.get_path(object_id, shard_index), "rb", buffering=0) as file,
        ):
            for span in parity:
                os.posix_fadvise(file.fileno(), span.start, len(span), os.POSIX_FADV_WILLNEED)
            for span in spans:
                with suppress(OSError):  # Its records are then read one at a time.
                    os.preadv(file.fileno(), [records[i] for i in span[::size]], span.start)
            for stripe_index, offset in zip(address.stripe_indexes, offsets, strict=True):
                if not unwrap_record(object_id, shard_index, stripe_index, records[offset]):
                    with self._record_damage(object_id, shard_index):
                        os.preadv(file.fileno(), [records[offset]], offset)
                    if not unwrap_record(object_id, shard_index, stripe_index, records[offset]):
                        self.mark_damaged(object_id, shard_index)
            for span in parity:
                _evict_parity(file.fileno(), span.start, len(span))

    def scrub_records(
        self, reader: DeviceReader, reference: ObjectReference, shard_index: int, stripes: range
    ) -> bool:
        """Return whether these records are intact on the device.

        Mark a shard that is corrupt, and raise OSError if the mark cannot be written.
        """
        object_id = reference.object_id
        try:
            path = self.get_path(object_id, shard_index)
            if self._are_records_intact(reader, path, reference, shard_index, stripes):
                return True
        except FileNotFoundError:
            return False
        except OSError as error:
            _check_damage_error(error, object_id, shard_index)
        self._write_mark(object_id, shard_index)
        return False

    def _are_records_intact(
        self,
        reader: DeviceReader,
        path: Path | str,
        reference: ObjectReference,
        shard_index: int,
        stripes: range,
    ) -> bool:
        layout = reference.get_layout(self._server_count)
        size = layout.record_size
        stripe_by_offset = {layout.get_record_offset(shard_index, i): i for i in stripes}
        for span in merge_ranges(stripe_by_offset, size):
            content = reader.read_range(path, span.start, len(span))
            if len(content) < len(span):
                return False
            for offset in span[::size]:
                record, index = content[offset - span.start :][:size], stripe_by_offset[offset]
                if not unwrap_record(reference.object_id, shard_index, index, record):
                    return False
        return True

    @contextmanager
    def _record_damage(self, object_id: str, shard_index: int) -> Iterator[None]:
        """Suppress an error that shows damage, and mark the shard."""
        try:
            yield
        except OSError as error:
            _check_damage_error(error, object_id, shard_index)
            self.mark_damaged(object_id, shard_index)

    def mark_damaged(self, object_id: str, shard_index: int) -> None:
        """Schedule a repair. The shard stays readable, since its other records may be needed."""
        with suppress(OSError):
            self._write_mark(object_id, shard_index)

    def _write_mark(self, object_id: str, shard_index: int) -> None:
        try:
            (self._damaged / f"{object_id}.{shard_index}").touch(exist_ok=False)
        except FileExistsError:
            return
        except OSError:
            if self._has_unmarked_damage is not None:
                self._has_unmarked_damage.value = True
            raise
        logger.warning("shard %s.%d is corrupt and will be rebuilt", object_id, shard_index)

    def get_change_times(self) -> list[int]:
        """Return timestamps that change when a file is created, renamed or deleted."""
        return [path.stat().st_ctime_ns for path in (self._sealed, self._incoming, self._damaged)]

    def list_shards(self, object_ids: Collection[str] | None = None) -> dict[str, list[int]]:
        """List the shards of `object_ids`, or of all objects."""
        return _group_by_object(self._find_names(self._sealed, object_ids))

    def list_intact_shards(self, object_ids: Collection[str] | None = None) -> dict[str, list[int]]:
        """List only shards that are durable and not known to be damaged."""
        names = set(self._find_names(self._sealed, object_ids)) - set(os.listdir(self._damaged))
        sync_path(self._sealed)
        return _group_by_object(names)

    def _find_names(self, directory: Path, object_ids: Collection[str] | None) -> list[str]:
        """Look up each possible name if that takes less time than listing the directory."""
        if object_ids is None:
            return os.listdir(directory)
        indexes = range(get_shard_index_limit(self._server_count))
        if len(object_ids) * len(indexes) * _DIRECTORY_BYTES_PER_LOOKUP > directory.stat().st_size:
            required_ids = set(object_ids)
            return [n for n in os.listdir(directory) if n.partition(".")[0] in required_ids]
        names = (f"{object_id}.{index}" for object_id in set(object_ids) for index in indexes)
        return [name for name in names if _is_present(f"{directory}/{name}")]

    def list_damaged_shards(self) -> set[ShardId]:
        return flatten_shards(_group_by_object(os.listdir(self._damaged)))

    def list_object_ids(self) -> set[str]:
        return {name.partition(".")[0] for _, name in self._list_files()}

    def delete_shard(self, object_id: str, shard_index: int) -> None:
        for directory in (self._sealed, self._damaged):
            (directory / f"{object_id}.{shard_index}").unlink(missing_ok=True)

    def delete_objects(self, object_ids: Collection[str]) -> None:
        """Remove every file of these objects. Those of undamaged shards become spare files."""
        for directory, name in self._list_files():
            if name.partition(".")[0] not in object_ids:
                continue
            if directory is self._sealed and not (self._damaged / name).exists():
                self.spare_files.add_file(directory / name)
            else:
                (directory / name).unlink(missing_ok=True)

    def delete_abandoned_writes(self, recorded_ids: Container[str]) -> None:
        """Delete partial shards whose writer is gone. `recorded_ids` are those of the catalog."""
        for path in self._incoming.iterdir():
            is_repair = path.suffix.startswith(f".{REPAIR_WRITER_PREFIX}")
            is_dropped = path.name.partition(".")[0] in recorded_ids and not is_repair
            with suppress(FileNotFoundError):
                idle_seconds = time.time() - path.stat().st_mtime
                if idle_seconds > (_DROPPED_SECONDS if is_dropped else _ABANDONED_SECONDS):
                    path.unlink()

    def _list_files(self) -> list[tuple[Path, str]]:
        """Return (directory, name) pairs. Building a path for each would dominate the cost."""
        directories = (self._sealed, self._incoming, self._damaged)
        return [(directory, name) for directory in directories for name in os.listdir(directory)]


@lru_cache(maxsize=1)
def _is_memory_scarce(second: int) -> bool:
    """Measuring takes longer than reading a shard, so each `second` has one result."""
    return measure_unused_memory_share() < _MIN_UNUSED_MEMORY_SHARE


def _evict_parity(descriptor: int, offset: int, size: int) -> None:
    """Chunks need the page cache more. Cached parity spares a recovery its reads from the disk."""
    if _is_memory_scarce(int(time.monotonic())):
        os.posix_fadvise(descriptor, offset, size, os.POSIX_FADV_DONTNEED)


def _check_damage_error(error: OSError, object_id: str, shard_index: int) -> None:
    """Log an error of a read that shows damage, and raise any other."""
    if error.errno not in DAMAGE_ERRORS:
        raise error
    logger.warning("cannot read shard %s.%d: %s", object_id, shard_index, error)


def _may_lack_records(path: Path, layout: Layout, last_write: ShardWrite) -> bool:
    """A missing write leaves a hole in a new file, and another object's records in a spare one."""
    object_id, shard_index = last_write.reference.object_id, last_write.shard_index
    with path.open("rb", buffering=0) as file:
        if os.lseek(file.fileno(), 0, os.SEEK_HOLE) < os.fstat(file.fileno()).st_size:
            return True
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        for stripes in layout.list_batches():
            if stripes.start >= last_write.first_stripe:
                break
            # The lowest offset is that of a chunk, if there is one. It is still in the page cache.
            offset, index = min((layout.get_record_offset(shard_index, i), i) for i in stripes[:3])
            record = memoryview(os.pread(file.fileno(), layout.record_size, offset))
            if not unwrap_record(object_id, shard_index, index, record):
                return True
    return False


def merge_ranges(offsets: Iterable[int], size: int, max_gap: int = 0) -> list[range]:
    """Return the fewest ranges that cover `size` bytes at each offset, and no longer gap."""
    ranges: list[range] = []
    for offset in sorted(offsets):
        is_merged = ranges and offset <= ranges[-1].stop + max_gap
        ranges.append(range(ranges.pop().start if is_merged else offset, offset + size))
    return ranges


@lru_cache(maxsize=256)
def _plan_reads(
    layout: Layout, shard_index: int, stripe_indexes: tuple[int, ...]
) -> tuple[list[int], list[range], list[range]]:
    """Return the records' offsets, their ranges in the file, and the ranges of parity."""
    offsets = [layout.get_record_offset(shard_index, index) for index in stripe_indexes]
    size, parity_offset = layout.record_size, layout.get_parity_offset(shard_index)
    parity = merge_ranges((i for i in offsets if i >= parity_offset), size, _MAX_GAP_BYTES)
    return offsets, merge_ranges(offsets, size), parity


@lru_cache(maxsize=256)
def _plan_writes(layout: Layout, shard_index: int, stripes: range) -> list[tuple[int, list[slice]]]:
    """Return each run's file offset, and where its records are among those of `stripes`."""
    runs: dict[bool, tuple[int, list[slice]]] = {}
    for index, stripe_index in enumerate(stripes):
        is_parity = layout.get_fragment_index(shard_index, stripe_index) >= layout.data_count
        if is_parity not in runs:
            runs[is_parity] = (layout.get_record_offset(shard_index, stripe_index), [])
        start = index * layout.record_size
        runs[is_parity][1].append(slice(start, start + layout.record_size))
    return list(runs.values())


def _write_records(descriptor: int, layout: Layout, write: ShardWrite, records: memoryview) -> None:
    """Write the chunks with one call and the parity with another."""
    size, first_stripe = layout.record_size, write.first_stripe
    stripes = range(first_stripe, first_stripe - -len(records) // size)
    for offset, slices in _plan_writes(layout, write.shard_index, stripes):
        pieces = [records[record] for record in slices]
        if os.pwritev(descriptor, pieces, offset) != len(pieces) * size:
            raise OSError(
                errno.ENOSPC, f"a shard of {write.reference.object_id} was written only partially"
            )


def _is_present(path: str) -> bool:
    """Unlike `os.path.exists`, raise the errors of a failing disk."""
    try:
        os.stat(path)
    except FileNotFoundError:
        return False
    return True


def _group_by_object(names: Iterable[str]) -> dict[str, list[int]]:
    shards = defaultdict(list)
    for name in names:
        object_id, _, shard_index = name.partition(".")
        if shard_index.isdecimal():
            shards[object_id].append(int(shard_index))
    return dict(shards)


def flatten_shards(shards: dict[str, list[int]]) -> set[ShardId]:
    return {(object_id, index) for object_id, indexes in shards.items() for index in indexes}
