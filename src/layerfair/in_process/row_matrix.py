"""Updates in memory as flat rows, and the block kernels applied to them."""

import bisect
import threading
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation import accumulate_gram, combine_rows
from layerfair.aggregation.records import FloatArray
from layerfair.aggregation.step_rounding import accumulate_products
from layerfair.errors import InvalidUpdateError
from layerfair.in_process.threads import MapFunction
from layerfair.tensors import ModelSchema, check_delta_layout, check_delta_values
from layerfair.tensors.deltas import convert_to_array

Vector = NDArray[np.float32]
# (layer index, first coordinate, stop coordinate)
_Task = tuple[int, int, int]

_BLOCK_COLUMNS = 8192
# Copying each row's piece releases the GIL, so narrow pieces make the threads queue for it. A
# width that is a power of two would map all rows to the same cache sets.
_TASK_COLUMNS = 65_040


class DeltaView:
    """A validated delta that can be sliced like its flat vector, without copying it."""

    def __init__(self, schema: ModelSchema, delta: Mapping[str, Any]) -> None:
        if not isinstance(delta, Mapping):
            raise InvalidUpdateError(
                f"delta must map tensor names to arrays, received {type(delta).__name__}"
            )
        arrays = {name: convert_to_array(name, value) for name, value in delta.items()}
        check_delta_layout(schema, {name: array.shape for name, array in arrays.items()})
        self._starts = [tensor.start for tensor in schema.tensors]
        self._arrays = []
        for tensor in schema.tensors:
            values = arrays[tensor.name]
            # Narrow dtypes convert exactly, and are faster to check as float32.
            values = values.astype(np.promote_types(values.dtype, np.float32), "C", copy=False)
            check_delta_values(tensor.name, values, tensor.is_frozen)
            self._arrays.append(values.astype(np.float32, copy=False).ravel())

    def __getitem__(self, columns: slice) -> Vector:
        first_index = bisect.bisect_right(self._starts, columns.start) - 1
        offset = self._starts[first_index]
        values = self._arrays[first_index][columns.start - offset : columns.stop - offset]
        if len(values) == columns.stop - columns.start:
            return values
        later_indices = range(first_index + 1, bisect.bisect_left(self._starts, columns.stop))
        pieces = [self._arrays[i][: columns.stop - self._starts[i]] for i in later_indices]
        return np.concatenate([values, *pieces])

    def flatten(self, out: Vector | None = None) -> Vector:
        return np.concatenate(self._arrays, out=out)


RowData = Vector | DeltaView


def copy_row(row: RowData, previous: RowData | None) -> Vector:
    """Copy `row`, into the memory of `previous` if possible: new pages cost more than the copy."""
    out = previous if isinstance(previous, np.ndarray) else None
    return row.flatten(out) if isinstance(row, DeltaView) else np.concatenate([row], out=out)


class RowMatrix:
    """The rows of one round, processed in column ranges by the threads behind `map_tasks`."""

    def __init__(
        self, schema: ModelSchema, rows: Sequence[RowData], map_tasks: MapFunction
    ) -> None:
        self.schema = schema
        self._rows = rows
        self._map_tasks = map_tasks
        self._scratch = threading.local()
        self._tasks = [
            (layer_index, start, min(stop, start + _TASK_COLUMNS))
            for layer_index, segment_start, stop in schema.list_segments(0, schema.coordinate_count)
            for start in range(segment_start, stop, _TASK_COLUMNS)
            if rows
        ]

    def compute_grams(self) -> list[FloatArray]:
        """Return each layer's Gram matrix. Partial sums are added in a fixed order."""
        shape = (len(self._rows), len(self._rows))

        def compute_partial_gram(task: _Task) -> FloatArray:
            gram = np.zeros(shape)
            for _, block in self._iterate_blocks(task):
                accumulate_gram(gram, block)
            return gram

        grams: dict[int, FloatArray] = {}
        partial_grams = self._map_tasks(compute_partial_gram, self._tasks)
        for (layer_index, _, _), gram in zip(self._tasks, partial_grams, strict=True):
            if layer_index in grams:
                grams[layer_index] += gram
            else:
                grams[layer_index] = gram
        return [grams[i] if i in grams else np.zeros(shape) for i in range(len(self.schema.layers))]

    def sum_rows(self, coefficients: Mapping[int, FloatArray], direction: Vector) -> None:
        """Write the weighted sum of the rows to `direction`, in the layers of `coefficients`."""

        def combine_task(task: _Task) -> None:
            for columns, block in self._iterate_blocks(task):
                direction[columns] = combine_rows(coefficients[task[0]], block)

        list(self._map_tasks(combine_task, [t for t in self._tasks if t[0] in coefficients]))

    def compute_products(
        self, layer_indexes: Collection[int], direction: Vector
    ) -> dict[int, FloatArray]:
        """Return the result of `accumulate_products` for each of these layers."""

        def multiply_task(task: _Task) -> FloatArray:
            products = np.zeros(len(self._rows) + 1)
            for columns, block in self._iterate_blocks(task):
                accumulate_products(products, block, direction[columns])
            return products

        totals = {index: np.zeros(len(self._rows) + 1) for index in layer_indexes}
        tasks = [task for task in self._tasks if task[0] in totals]
        for task, products in zip(tasks, self._map_tasks(multiply_task, tasks), strict=True):
            totals[task[0]] += products
        return totals

    def _iterate_blocks(self, task: _Task) -> Iterator[tuple[slice, Vector]]:
        """Gather the task's columns of every row into this thread's buffer; yield its blocks."""
        _, task_start, task_stop = task
        row_count = len(self._rows)
        if not hasattr(self._scratch, "buffer"):
            max_width = max(stop - start for _, start, stop in self._tasks)
            self._scratch.buffer = np.empty(row_count * max_width, np.float32)
        buffer = self._scratch.buffer[: row_count * (task_stop - task_start)]
        np.concatenate([row[task_start:task_stop] for row in self._rows], out=buffer)
        matrix = buffer.reshape(row_count, -1)
        for start in range(0, matrix.shape[1], _BLOCK_COLUMNS):
            block = matrix[:, start : start + _BLOCK_COLUMNS]
            yield slice(task_start + start, task_start + start + block.shape[1]), block
