"""Keep the sketches of an open round's rows, so that a later Gram pass need not read those rows.

A file holds one sketch of every row, at the row's slot. A record is a checksum, an exponent and
16-bit codes, whose rounding changes a cosine about as much as float32 products do. A missing, stale
or corrupt record fails its checksum, and is computed again. See journal/saved-sketches.md.
"""

import asyncio
import os
import shutil
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from types import ModuleType

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from layerfair.compute.piece_rows import Matrix
from layerfair.compute.worker import Worker, WorkerPool
from layerfair.errors import UnavailableError

Indexes = NDArray[np.int64]
# The records of a batch stay in the processor's cache between their checksums and their decoding.
_BATCH_BYTES = 256 << 10
_CHECKSUM_WORDS = 4
_DELETION_DELAY_SECONDS = 3.0


@dataclass(frozen=True)
class SketchSlots:
    slots: Sequence[int]
    """By row."""
    should_save: bool


@dataclass(frozen=True)
class SketchColumns:
    """The sketches of consecutive pieces, from `piece_index` on, in these columns of `block`."""

    piece_index: int
    block: Matrix
    start: int
    width: int


async def delete_sketches(worker: Worker) -> None:
    """A worker task."""
    with suppress(OSError):
        for path in list(worker.scratch.sketches.iterdir()):
            path.unlink(missing_ok=True)


class SketchDeletion:
    """Deletes a solved round's sketches after its publication, which freeing them would delay."""

    def __init__(self, pool: WorkerPool) -> None:
        self._pool = pool
        self._is_due = asyncio.Event()
        self._task: asyncio.Task[None] | None = None

    def start_timer(self) -> None:
        if not self._task or self._task.done():
            self._is_due.clear()
            self._task = asyncio.create_task(self._delete_when_due())

    async def finish_now(self) -> None:
        """Call before saving other sketches."""
        self._is_due.set()
        if self._task and not self._task.done():
            await asyncio.wait([self._task])

    def cancel_timer(self) -> None:
        if self._task:
            self._task.cancel()

    async def _delete_when_due(self) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._is_due.wait(), _DELETION_DELAY_SECONDS)
        with suppress(UnavailableError):  # The next round overwrites and deletes them.
            await self._pool.run(delete_sketches)


class SavedSketches:
    def __init__(
        self, worker: Worker, kernels: ModuleType, row_ids: Sequence[str], slots: SketchSlots
    ) -> None:
        self._worker = worker
        self._kernels = kernels
        self._slots = np.array(slots.slots, np.int64)
        self._seeds = np.array([xxh3_64_intdigest(key.encode()) for key in row_ids], np.uint64)
        self._should_save = slots.should_save

    def load_rows(self, columns: SketchColumns, rows: Indexes) -> Indexes:
        """Write the saved sketches of `rows` to `columns`, and return the rows that have none."""
        is_absent = np.ones(len(self._slots), np.bool_)
        with suppress(OSError), open(self._get_path(columns), "rb", buffering=0) as file:
            buffer = self._reserve_records(columns)
            for batch in self._split_batches(rows, len(buffer), max_step=len(buffer)):
                first_slot = self._slots[batch[0]]
                indexes = self._slots[batch] - first_slot
                records = buffer[: indexes[-1] + 1]
                os.preadv(file.fileno(), [records.data], first_slot * records[0].nbytes)
                checksums = self._compute_checksums(columns, records, indexes, batch)
                is_intact = records.view(np.uint64)[indexes, 0] == checksums
                is_absent[batch] = ~is_intact
                self._kernels.decode_sketches(
                    records,
                    _CHECKSUM_WORDS,
                    indexes[is_intact],
                    columns.width,
                    batch[is_intact],
                    columns.block,
                    columns.start,
                )
        return np.asarray(rows[is_absent[rows]])

    def save_rows(self, columns: SketchColumns, rows: Indexes) -> None:
        """Do nothing if no later pass is expected, or the disk is too full."""
        worker, buffer = self._worker, self._reserve_records(columns)
        flags, record_size = os.O_WRONLY | os.O_CREAT, buffer[0].nbytes
        with suppress(OSError):
            if not self._should_save or (
                shutil.disk_usage(worker.scratch.sketches).free
                < 2 * worker.reserved_bytes + len(rows) * record_size
            ):
                return
            with open(os.open(self._get_path(columns), flags, 0o600), "wb", buffering=0) as file:
                for batch in self._split_batches(rows, len(buffer), max_step=1):
                    records, indexes = buffer[: len(batch)], np.arange(len(batch))
                    self._kernels.encode_sketches(
                        records, _CHECKSUM_WORDS, columns.width, batch, columns.block, columns.start
                    )
                    checksums = self._compute_checksums(columns, records, indexes, batch)
                    records.view(np.uint64)[:, 0] = checksums
                    os.pwrite(file.fileno(), records.data, self._slots[batch[0]] * record_size)

    def _get_path(self, columns: SketchColumns) -> str:
        return f"{self._worker.scratch.sketches}/{columns.piece_index}-{columns.width}"

    def _reserve_records(self, columns: SketchColumns) -> NDArray[np.int16]:
        """Return memory for a batch. A record is padded to a multiple of its checksum's size."""
        word_count = _CHECKSUM_WORDS * (2 + columns.width // _CHECKSUM_WORDS)
        record_count = max(1, _BATCH_BYTES // (2 * word_count))
        memory = self._worker.reserve_buffer("sketches", 2 * word_count * record_count)
        return memory.view(np.int16).reshape(record_count, word_count)

    def _split_batches(self, rows: Indexes, max_length: int, max_step: int) -> list[Indexes]:
        """Sort by slot. A batch spans at most `max_length` slots, in steps of up to `max_step`."""
        rows = rows[np.argsort(self._slots[rows])]
        slots = self._slots[rows]
        is_start = (np.diff(slots // max_length) > 0) | (np.diff(slots) > max_step)
        return np.split(rows, 1 + np.flatnonzero(is_start)) if len(rows) else []

    def _compute_checksums(
        self, columns: SketchColumns, records: NDArray[np.int16], indexes: Indexes, rows: Indexes
    ) -> NDArray[np.uint64]:
        seeds = self._seeds[rows] ^ np.uint64(columns.piece_index << 32 | columns.width)
        content, size = records.data.cast("B"), records[0].nbytes
        starts = (indexes * size).tolist()
        parts = (content[start + 2 * _CHECKSUM_WORDS : start + size] for start in starts)
        return np.fromiter(map(xxh3_64_intdigest, parts, seeds.tolist()), np.uint64)
