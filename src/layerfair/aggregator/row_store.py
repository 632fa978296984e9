"""Rows in memory, and the block kernels applied to them in threads, for `FairAggregator`."""

import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import ThreadpoolController

from layerfair.aggregation.kernels import accumulate_gram, combine_rows
from layerfair.aggregation.records import FloatArray

# (layer index, first coordinate, stop coordinate)
Segment = tuple[int, int, int]
MapFunction = Callable[..., Iterator[Any]]

_BLOCK_COLUMNS = 4096
_TASK_COLUMNS = 32 * _BLOCK_COLUMNS


@cache
def _get_thread_controller() -> Any:
    return ThreadpoolController()


def get_core_count() -> int:
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


@contextmanager
def open_thread_pool(thread_count: int) -> Iterator[MapFunction]:
    """Yield an ordered `map`. BLAS is limited to one thread, so results do not depend on cores."""
    with _get_thread_controller().limit(limits=1, user_api="blas"):
        if thread_count == 1:
            yield map
        else:
            with ThreadPoolExecutor(thread_count) as executor:
                yield executor.map


class RowStore:
    """A float32 matrix whose rows are reused as slots, so that history is never copied."""

    def __init__(self, segments: Sequence[Segment], layer_count: int, column_count: int) -> None:
        self.matrix: NDArray[np.float32] = np.empty((0, column_count), np.float32)
        self._layer_count = layer_count
        self._tasks = [
            (layer_index, start, min(stop, start + _TASK_COLUMNS))
            for layer_index, segment_start, stop in segments
            for start in range(segment_start, stop, _TASK_COLUMNS)
        ]

    def allocate_slots(self, count: int, used_slots: set[int]) -> list[int]:
        """Return the lowest `count` slots that are not in `used_slots`."""
        required_count = len(used_slots) + count
        if required_count > len(self.matrix):
            # Spare rows take no physical memory until they are written.
            grown = np.empty((required_count * 9 // 8, self.matrix.shape[1]), np.float32)
            for slot in used_slots:
                grown[slot] = self.matrix[slot]
            self.matrix = grown
        return [slot for slot in range(required_count) if slot not in used_slots][:count]

    def compute_grams(self, slots: Sequence[int], map_tasks: MapFunction) -> list[FloatArray]:
        """Return each layer's Gram matrix of the rows in `slots`."""
        shape = (len(slots), len(slots))

        def compute_partial_gram(task: Segment) -> FloatArray:
            gram = np.zeros(shape)
            for _, block in self._iterate_blocks(slots, task):
                accumulate_gram(gram, block)
            return gram

        grams: dict[int, FloatArray] = {}
        partial_grams = map_tasks(compute_partial_gram, self._tasks)
        for (layer_index, _, _), gram in zip(self._tasks, partial_grams, strict=True):
            if layer_index in grams:
                grams[layer_index] += gram
            else:
                grams[layer_index] = gram
        return [grams[i] if i in grams else np.zeros(shape) for i in range(self._layer_count)]

    def compute_direction(
        self, slots: Sequence[int], coefficients: Sequence[Sequence[float]], map_tasks: MapFunction
    ) -> NDArray[np.float32]:
        """Return the sum of the rows in `slots`, weighted by each layer's `coefficients`."""
        direction = np.empty(self.matrix.shape[1], np.float32)

        def combine_task(task: Segment) -> None:
            weights = np.array(coefficients[task[0]], np.float32)
            for columns, block in self._iterate_blocks(slots, task):
                direction[columns] = combine_rows(weights, block)

        list(map_tasks(combine_task, self._tasks))
        return direction

    def _iterate_blocks(
        self, slots: Sequence[int], task: Segment
    ) -> Iterator[tuple[slice, NDArray[np.float32]]]:
        _, task_start, task_stop = task
        indices = np.array(slots, np.intp)
        for start in range(task_start, task_stop, _BLOCK_COLUMNS):
            columns = slice(start, min(task_stop, start + _BLOCK_COLUMNS))
            yield columns, self.matrix[indices, columns]
