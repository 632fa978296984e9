"""A Gram matrix whose rows are replaced as updates arrive, in memory that workers can map.

Servers exchange new rows as one vector: each kept row's products with the new rows, the new rows'
lower triangle, and their exact squared norms, which a sketch's diagonal only estimates.
"""

import asyncio
import itertools
import mmap
import os
import weakref
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, TypeVar

import numpy as np

from layerfair._support.memory import create_memory_file
from layerfair.aggregation.packed_matrix import (
    Entries,
    Indexes,
    PackedMatrix,
    StripKernel,
    SymmetricMatrix,
    count_packed_entries,
    multiply_strips,
    split_rows,
    unpack_if_small,
)
from layerfair.aggregation.records import FloatArray

# Low enough that sums of many partial entries do not overflow.
_MAX_FLOAT32_ENTRY = 1e35
# Pickling a smaller matrix is faster than passing its file descriptor.
_MIN_SHARED_BYTES = 2 << 20
# Each NumPy call in a thread may wait 5 ms for the event loop's GIL, so batches exceed the cache.
_BATCH_ENTRY_COUNT = 1 << 20

T = TypeVar("T")


def count_new_entries(kept_count: int, row_count: int) -> int:
    return (row_count - kept_count) * (row_count + kept_count + 3) // 2


def _fits_float32(entries: Entries) -> bool:
    return bool(max(entries.max(initial=0), -entries.min(initial=0)) < _MAX_FLOAT32_ENTRY)


def narrow_entries(entries: Entries) -> Entries:
    """Convert to float32 if they fit. Its rounding is no worse than that of the summed products."""
    return entries.astype(np.float32, copy=False) if _fits_float32(entries) else entries


def sum_entries(parts: Sequence[Entries], entry_count: int) -> Entries:
    """Sum in float64 and in order, so that the result does not depend on timing."""
    total: Entries = np.zeros(entry_count, np.float32)
    for batch in split_rows(entry_count, 1, _BATCH_ENTRY_COUNT):
        sums = np.zeros(batch.stop - batch.start)
        for part in parts:
            sums += part[batch]
        if not _fits_float32(sums):
            total = total.astype(np.float64, copy=False)
        total[batch] = sums
    return total


class MatrixLock:
    """Held until the threads that use the matrices end, also if their caller is cancelled."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    async def run_in_threads(self, calls: Sequence[Callable[[], T]]) -> list[T]:
        await self._lock.acquire()
        tasks = [asyncio.create_task(asyncio.to_thread(call)) for call in calls]
        finished = asyncio.gather(*tasks, return_exceptions=True)
        finished.add_done_callback(lambda _: self._lock.release())
        await asyncio.shield(finished)
        return [task.result() for task in tasks]

    async def run_in_thread(self, function: Callable[..., T], *arguments: object) -> T:
        return (await self.run_in_threads([partial(function, *arguments)]))[0]


class _SharedEntries:
    """Zeros at first. Unpickling a large one maps the same memory, read-only."""

    def __init__(self, count: int, dtype: np.dtype[Any]) -> None:
        self._descriptor: int | None = None
        self.values: Entries = np.zeros(count, dtype)
        if self.values.nbytes >= _MIN_SHARED_BYTES:
            self._descriptor = create_memory_file("gram")
            weakref.finalize(self, os.close, self._descriptor)
            os.ftruncate(self._descriptor, self.values.nbytes)
            self.values = np.frombuffer(mmap.mmap(self._descriptor, 0), dtype)

    def __getstate__(self) -> tuple[str | None, Entries]:
        """The sender keeps this object until the worker answers, so the path stays valid."""
        if self._descriptor is None:
            return None, self.values
        return f"/proc/{os.getpid()}/fd/{self._descriptor}", self.values[:0]

    def __setstate__(self, state: tuple[str | None, Entries]) -> None:
        path, self.values = state
        if path:
            with open(path, "rb") as file:
                memory = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
            self.values = np.frombuffer(memory, self.values.dtype)


class GrowingGram:
    """A new row takes the slot of a removed one. Unused capacity takes no physical memory."""

    def __init__(self) -> None:
        self.row_ids: tuple[str, ...] = ()
        self._slots: Indexes = np.empty(0, np.intp)
        self._squared_norms: FloatArray = np.empty(0)
        self._entries = _SharedEntries(0, np.dtype(np.float32))

    def get_matrix(
        self, row_ids: Sequence[str], kernel: StripKernel = multiply_strips
    ) -> SymmetricMatrix:
        """Return the matrix of these rows, which is valid until the next change."""
        slots = self._slots[self._find_rows(row_ids)]
        matrix = PackedMatrix.from_entries(self._entries.values, slots)
        return unpack_if_small(replace(matrix, float32_kernel=kernel))

    def get_squared_norms(self, row_ids: Sequence[str]) -> FloatArray:
        return self._squared_norms[self._find_rows(row_ids)]

    def find_prefix(self, row_ids: Sequence[str]) -> list[int]:
        """Return this matrix's indexes of the longest prefix of `row_ids` that it has."""
        return self._find_rows(list(itertools.takewhile(set(self.row_ids).__contains__, row_ids)))

    def export_rows(self, kept_count: int = 0) -> Entries:
        """Return the rows that follow the first `kept_count`, as new rows."""
        values = self._entries.values
        batches = (values[indexes] for indexes in self._locate_new_entries(kept_count))
        return np.concatenate([*batches, self._squared_norms[kept_count:]], dtype=values.dtype)

    def replace_rows(
        self, row_ids: tuple[str, ...], kept_indexes: Sequence[int], parts: Sequence[Entries]
    ) -> Entries:
        """Keep the rows with these indexes. Append and return the sum of the new rows `parts`."""
        kept, new_count = list(kept_indexes), len(row_ids) - len(kept_indexes)
        new_rows = remaining = sum_entries(parts, count_new_entries(len(kept), len(row_ids)))
        free_slots = np.setdiff1d(np.arange(len(row_ids)), self._slots[kept])
        self._reserve_slots(len(row_ids), new_rows.dtype)
        self._slots = np.concatenate([self._slots[kept], free_slots[:new_count]])
        for indexes in self._locate_new_entries(len(kept)):
            batch, remaining = remaining[: len(indexes)], remaining[len(indexes) :]
            if batch.dtype != np.float32:
                # Only a row whose norm overflowed has such products, and it counts as zero.
                batch = np.where(np.isfinite(batch), batch, 0)
            self._entries.values[indexes] = batch
        self._squared_norms = np.concatenate([self._squared_norms[kept], remaining])
        self.row_ids = row_ids
        return new_rows

    def _find_rows(self, row_ids: Sequence[str]) -> list[int]:
        index_by_id = dict(zip(self.row_ids, itertools.count()))
        return [index_by_id[row_id] for row_id in row_ids]

    def _reserve_slots(self, slot_count: int, dtype: np.dtype[Any]) -> None:
        previous, entry_count = self._entries.values, count_packed_entries(slot_count)
        if entry_count > len(previous) or dtype.itemsize > previous.itemsize:
            previous = previous[: count_packed_entries(self._slots.max(initial=-1) + 1)]
            capacity = 2 * max(entry_count, len(previous))
            self._entries = _SharedEntries(capacity, np.result_type(previous, dtype))
            self._entries.values[: len(previous)] = previous

    def _locate_new_entries(self, kept_count: int) -> Iterator[Indexes]:
        matrix = PackedMatrix.from_entries(self._entries.values, self._slots)
        kept, new = np.split(np.arange(len(matrix)), [kept_count])
        for batch in split_rows(len(kept), len(new), _BATCH_ENTRY_COUNT):
            yield matrix.locate_entries(kept[batch, None], new).ravel()
        for batch in split_rows(len(new), len(new), _BATCH_ENTRY_COUNT):
            rows, columns = new[batch, None], new[: batch.stop]
            yield matrix.locate_entries(rows, columns)[rows >= columns]
