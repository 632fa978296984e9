"""The operations of a round on one piece of every row, in the rows' stored encodings."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from types import ModuleType

import numpy as np
from numpy.typing import NDArray

from layerfair.aggregation.kernels import (
    MAX_BLOCK_COLUMNS,
    accumulate_products,
    combine_rows,
    sum_squares,
)
from layerfair.aggregation.records import FloatArray
from layerfair.tensors.quantization import (
    BIT_COUNTS,
    BLOCK_SIZE,
    Encoding,
    decode_values,
    get_encoded_size,
)
from layerfair.tensors.sketches import sketch_rows

Matrix = NDArray[np.float32]

# Values that NumPy decodes at a time. They stay in the processor's cache.
_BLOCK_VALUE_COUNT = 1 << 18
_CACHE_LINE_BYTES = 64


def allocate_bytes(size: int) -> NDArray[np.uint8]:
    """Return memory that begins at a cache line. A vector store across two lines is slower."""
    memory = np.empty(size + _CACHE_LINE_BYTES, np.uint8)
    return memory[-memory.ctypes.data % _CACHE_LINE_BYTES :][:size]


def allocate_matrix(row_count: int, column_count: int) -> Matrix:
    """Return aligned zeros."""
    memory = allocate_bytes(get_encoded_size(row_count * column_count, "float32"))
    memory.fill(0)
    return memory.view(np.float32).reshape(row_count, column_count)


@dataclass(frozen=True)
class RowGroup:
    """The rows of one encoding, with NumPy kernels. The piece begins at byte `offset`."""

    row_indexes: NDArray[np.int64]
    records: NDArray[np.uint8]
    offset: int
    encoding: Encoding

    def decode_columns(self, start: int, stop: int, out: Matrix, out_column: int) -> None:
        out[self.row_indexes, out_column : out_column + stop - start] = self._decode_rows(
            start, stop
        )

    def write_sketches(
        self, signs: Matrix, width: int, squared_norms: FloatArray, out: Matrix, out_column: int
    ) -> None:
        """Also add to `squared_norms`, which belong to the last rows of `out`."""
        batch_length = max(1, _BLOCK_VALUE_COUNT // len(signs))
        for start in range(0, len(self.records), batch_length):
            batch = slice(start, start + batch_length)
            block, rows = self._decode_rows(0, len(signs), batch), self.row_indexes[batch]
            indexes = rows - len(out) + len(squared_norms)
            squared_norms[indexes[indexes >= 0]] += sum_squares(block[indexes >= 0])
            out[rows, out_column : out_column + width] = sketch_rows(block, signs, width)

    def add_weighted_rows(self, coefficients: Matrix, sums: Matrix) -> None:
        for columns, block in self._iterate_blocks(sums.shape[1]):
            for total, weights in zip(sums, coefficients, strict=True):
                total[columns] += combine_rows(weights, block)

    def add_products(self, vectors: Matrix, products: FloatArray) -> None:
        for columns, block in self._iterate_blocks(vectors.shape[1]):
            accumulate_products(products, block, vectors[:, columns])

    def _iterate_blocks(self, value_count: int) -> Iterator[tuple[slice, Matrix]]:
        block_count = max(1, _BLOCK_VALUE_COUNT // (len(self.records) * BLOCK_SIZE))
        column_count = min(MAX_BLOCK_COLUMNS, block_count * BLOCK_SIZE)
        for start in range(0, value_count, column_count):
            stop = min(value_count, start + column_count)
            yield slice(start, stop), self._decode_rows(start, stop)

    def _decode_rows(self, start: int, stop: int, rows: slice = slice(None)) -> Matrix:
        first, last = (self.offset + get_encoded_size(i, self.encoding) for i in (start, stop))
        return decode_values(self.records[rows, first:last], self.encoding, stop - start)


@dataclass(frozen=True)
class CompiledRowGroup(RowGroup):
    """Quantized rows. `kernels` is the module `compiled_kernels`."""

    kernels: ModuleType

    def decode_columns(self, start: int, stop: int, out: Matrix, out_column: int) -> None:
        self._run_kernel(self.kernels.decode_rows, start, stop, self.row_indexes, out, out_column)

    def write_sketches(
        self, signs: Matrix, width: int, squared_norms: FloatArray, out: Matrix, out_column: int
    ) -> None:
        arguments = (signs, width, squared_norms, self.row_indexes, out, out_column)
        self._run_kernel(self.kernels.sketch_rows, *arguments)

    def add_weighted_rows(self, coefficients: Matrix, sums: Matrix) -> None:
        self._run_kernel(self.kernels.add_weighted_rows, coefficients, sums)

    def add_products(self, vectors: Matrix, products: FloatArray) -> None:
        self._run_kernel(self.kernels.multiply_rows, vectors, products)

    def _run_kernel(self, kernel: Callable[..., None], *arguments: object) -> None:
        kernel(self.records, self.offset, BIT_COUNTS[self.encoding], *arguments)


def sum_rows(groups: Sequence[RowGroup], coefficients: Matrix, value_count: int) -> Matrix:
    """Return `coefficients @ rows`. Equal columns give the same bits, in any piece."""
    sums = allocate_matrix(len(coefficients), value_count)
    for group in groups:
        group.add_weighted_rows(coefficients.take(group.row_indexes, axis=1), sums)
    return sums


def multiply_rows(groups: Sequence[RowGroup], vectors: Matrix) -> FloatArray:
    """Return each vector's products with every row."""
    products = np.empty((len(vectors), sum(len(group.records) for group in groups)))
    aligned = allocate_matrix(*vectors.shape)
    aligned[:] = vectors
    for group in groups:
        group.add_products(aligned, part := np.zeros((len(vectors), len(group.records))))
        products[:, group.row_indexes] = part
    return products
