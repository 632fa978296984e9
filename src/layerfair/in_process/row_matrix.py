"""Updates in memory as flat rows, and the block kernels applied to them."""

import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation import accumulate_gram, combine_rows
from layerfair.aggregation.kernels import (
    accumulate_products,
    create_products,
    sum_squares,
    widen_block,
)
from layerfair.aggregation.passes.records import LayerSum
from layerfair.aggregation.records import FloatArray
from layerfair.errors import InvalidUpdateError
from layerfair.in_process.threads import MapFunction
from layerfair.tensors import ModelSchema, check_delta_layout, check_delta_values
from layerfair.tensors.deltas import check_tied_changes, convert_to_array
from layerfair.tensors.gradients import Delta
from layerfair.tensors.quantization import BLOCK_SIZE
from layerfair.tensors.sketches import get_signs, sketch_rows
from layerfair.tensors.tiles import Piece, get_tiling

Vector = NDArray[np.float32]
# (layer index, first coordinate, stop coordinate)
_Task = tuple[int, int, int]

_BLOCK_COLUMNS = 8192
# Copying each row's piece releases the GIL, so narrow pieces make the threads queue for it. A
# width that is a power of two would map all rows to the same cache sets.
_TASK_COLUMNS = 1015 * BLOCK_SIZE


class DeltaView:
    """A validated delta as one flat float32 array per tensor, in the order of the coordinates."""

    def __init__(self, schema: ModelSchema, delta: Mapping[str, Any]) -> None:
        if not isinstance(delta, Mapping):
            raise InvalidUpdateError(
                f"delta must map tensor names to arrays, received {type(delta).__name__}"
            )
        local_names = delta.local_names if isinstance(delta, Delta) else ()
        arrays = {
            tensor.name: np.zeros(tensor.shape, np.float32)
            for tensor in schema.tensors
            if tensor.name not in delta and (tensor.is_frozen or tensor.name in local_names)
        }
        arrays |= {name: convert_to_array(name, value) for name, value in delta.items()}
        check_delta_layout(schema, {name: array.shape for name, array in arrays.items()})
        self.arrays: dict[str, Vector] = {}
        for tensor in schema.tensors:
            values = arrays[tensor.name]
            # Narrow dtypes convert exactly, and are faster to check as float32.
            values = values.astype(np.promote_types(values.dtype, np.float32), "C", copy=False)
            check_delta_values(tensor.name, values, tensor.is_frozen)
            self.arrays[tensor.name] = values.astype(np.float32, copy=False).ravel()
        check_tied_changes(schema, lambda a, b: np.array_equal(self.arrays[a], self.arrays[b]))

    def flatten(self, out: Vector | None = None) -> Vector:
        return np.concatenate(list(self.arrays.values()), out=out)


RowData = Vector | DeltaView


def copy_row(row: RowData, previous: RowData | None) -> Vector:
    """Copy a view of the caller's arrays, into `previous` if possible: new pages cost more."""
    if isinstance(row, np.ndarray) and row.flags.owndata:  # It was copied when it was rounded.
        return row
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
        self._tasks = list(_split_columns(schema)) if rows else []

    def compute_grams(
        self, sketch_widths: Sequence[int]
    ) -> tuple[list[FloatArray], list[FloatArray]]:
        """Return each layer's Gram matrix and exact squared norms, summed in a fixed order."""
        shape = (len(self._rows), len(self._rows))

        def compute_part(task: _Task | Piece) -> tuple[int, FloatArray, FloatArray]:
            gram = np.zeros(shape)
            if isinstance(task, Piece):
                index, offset = task.tensor.layer_index, task.tensor.start
                matrix = self._gather_columns(offset + task.start, offset + task.stop)
                squares = sum_squares(matrix)
                matrix = sketch_rows(matrix, get_signs(task), min(task.size, sketch_widths[index]))
            else:
                index, matrix, squares = task[0], self._gather_columns(*task[1:]), gram.diagonal()
            for columns in _split_blocks(matrix):
                accumulate_gram(gram, widen_block(matrix[:, columns], isinstance(task, Piece)))
            return index, gram, squares.copy()

        tasks: list[_Task | Piece] = [task for task in self._tasks if not sketch_widths[task[0]]]
        if self._rows and any(sketch_widths):
            pieces = get_tiling(self.schema).pieces
            tasks += [piece for piece in pieces if sketch_widths[piece.tensor.layer_index]]
        grams: dict[int, FloatArray] = {}
        squared_norms = np.zeros((len(self.schema.layers), len(self._rows)))
        for index, gram, squares in self._map_tasks(compute_part, tasks):
            squared_norms[index] += squares
            if index in grams:
                grams[index] += gram
            else:
                grams[index] = gram
        indexes = range(len(self.schema.layers))
        return [grams[i] if i in grams else np.zeros(shape) for i in indexes], list(squared_norms)

    def run_pass(
        self,
        layer_sums: Mapping[int, LayerSum],
        direction: Vector,
        round_direction: Callable[[ModelSchema, Vector, slice, LayerSum], None],
    ) -> dict[int, FloatArray]:
        """Write the candidates to `direction`, and return the argument of `verify_steps`."""

        def run_task(task: _Task) -> FloatArray:
            layer_sum, matrix = layer_sums[task[0]], self._gather_columns(*task[1:])
            sums, quantized = (
                np.empty((len(layer_sum.coefficients), matrix.shape[1]), np.float32),
                None,
            )
            # BLAS reads the rows once for all sums, but a published one needs reproducible bits.
            count = len(sums) - layer_sum.is_candidate
            np.matmul(layer_sum.coefficients[:count], matrix, out=sums[:count])
            if layer_sum.is_candidate:
                for columns in _split_blocks(matrix):
                    sums[-1, columns] = combine_rows(layer_sum.coefficients[-1], matrix[:, columns])
                quantized = direction[task[1] : task[2]]
                quantized[:] = sums[-1]
                round_direction(self.schema, direction, slice(*task[1:]), layer_sum)
            vectors = layer_sum.select_measured(sums, quantized)
            matrix = matrix[layer_sum.measured_rows]
            products = create_products(vectors, len(matrix))
            accumulate_products(products[:, :-2], matrix, vectors)
            return products

        totals: dict[int, FloatArray] = {}
        tasks = [task for task in self._tasks if task[0] in layer_sums]
        for task, products in zip(tasks, self._map_tasks(run_task, tasks), strict=True):
            totals[task[0]] = products + totals.get(task[0], 0.0)
        return totals

    def _gather_columns(self, start: int, stop: int) -> Vector:
        """Copy these columns of every row into this thread's buffer."""
        value_count = len(self._rows) * (stop - start)
        if len(getattr(self._scratch, "buffer", ())) < value_count:
            max_width = max(stop - start, *(task[2] - task[1] for task in self._tasks))
            self._scratch.buffer = np.empty(len(self._rows) * max_width, np.float32)
        buffer: Vector = self._scratch.buffer[:value_count]
        spans = [
            (tensor.name, slice(first - tensor.start, last - tensor.start))
            for tensor, first, last in self.schema.iterate_tensors(start, stop)
        ]
        parts = []
        for row in self._rows:
            if isinstance(row, DeltaView):
                for name, columns in spans:
                    parts.append(row.arrays[name][columns])
            else:
                parts.append(row[start:stop])
        np.concatenate(parts, out=buffer)
        return buffer.reshape(len(self._rows), -1)


def _split_columns(schema: ModelSchema) -> Iterator[_Task]:
    """Yield ranges within one layer that divide no quantization block."""
    for layer_index, start, layer_stop in schema.list_segments(0, schema.coordinate_count):
        while (stop := start + _TASK_COLUMNS) < layer_stop:
            tensor, _, _ = next(schema.iterate_tensors(stop, layer_stop))
            stop -= (stop - tensor.start) % BLOCK_SIZE
            yield layer_index, start, stop
            start = stop
        yield layer_index, start, layer_stop


def _split_blocks(matrix: Vector) -> list[slice]:
    return [slice(i, i + _BLOCK_COLUMNS) for i in range(0, matrix.shape[1], _BLOCK_COLUMNS)]
