"""Numba kernels on quantized rows as they are stored. Only compute workers import this module.

Each row of `records` holds blocks from byte `offset` on: a bfloat16 scale, then 64 codes of
`bit_count` bits. Rows are decoded into `batch`, which fits in the L1 cache.
Unsigned indexes omit the test for negative ones, which would prevent vectorization.
Measurements: journal/compiled-kernels.md.
"""

from collections.abc import Callable
from typing import Any, TypeVar

import numba
import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from layerfair.compute.kernel_cache import compile_or_load
from layerfair.tensors.quantization import BLOCK_SIZE, SCALE_BYTES

Records = NDArray[np.uint8]
Matrix = NDArray[np.float32]
F = TypeVar("F", bound=Callable[..., Any])

BATCH_ROWS = 4
BATCH_COLUMNS = 1024
_CACHE_LINE_BYTES = 64
_RECORDS = "uint8[:, ::1], int64, int64"
_MATRIX = "float32[:, ::1]"


def _compile_kernel(parameters: str, is_reordered: bool = False) -> Callable[[F], F]:
    """Compile on import, or load from the disk cache.

    Unless `is_reordered`, floating-point operations run as written, without fused multiply-adds,
    so that every processor gives the same bits.
    """

    def compile_function(function: F) -> F:
        flags = {"reassoc", "contract"} if is_reordered else False
        kernel: Any = numba.njit(cache=True, nogil=True, fastmath=flags)(function)
        compile_or_load(kernel, f"void({parameters})")
        kernel.disable_compile()
        compiled: F = kernel
        return compiled

    return compile_function


@numba.njit(fastmath=False, forceinline=True)
def _decode_run(
    records: Records, offset: int, bit_count: int, row: int, start: int, count: int, out: Matrix
) -> None:
    """Decode the whole blocks that hold `count` values from `start` on."""
    stride = SCALE_BYTES + BLOCK_SIZE * bit_count // 8
    record = records[row]
    offset += start // BLOCK_SIZE * stride
    for first in range(0, count, BLOCK_SIZE):
        bits = np.uint32(record[uint64(offset)]) << 16 | np.uint32(record[uint64(offset + 1)]) << 24
        scale, codes = np.uint32(bits).view(np.float32), offset + SCALE_BYTES
        if bit_count == 4:
            for pair in range(BLOCK_SIZE // 2):
                byte = np.int32(np.int8(record[uint64(codes + pair)]))
                high, low = np.int32(byte >> 4), np.int32(np.int32(byte << 28) >> 28)
                out[uint64(first + 2 * pair)] = scale * np.float32(high)
                out[uint64(first + 2 * pair + 1)] = scale * np.float32(low)
        else:
            for index in range(BLOCK_SIZE):
                code = np.int8(record[uint64(codes + index)])
                out[uint64(first + index)] = scale * np.float32(code)
        offset += stride


@numba.njit()
def _prefetch_rows(
    records: Records, offset: int, bit_count: int, value_count: int, batch: Matrix
) -> None:
    """Read one byte of each cache line. Decoding keeps too few reads from memory in flight."""
    stop, parity = offset + value_count // BLOCK_SIZE * (SCALE_BYTES + 8 * bit_count), 0
    for row in range(len(records)):
        for index in range(offset, stop, _CACHE_LINE_BYTES):
            parity ^= records[row, uint64(index)]
    batch[0, 0] = parity  # Otherwise the compiler would remove the reads.


@_compile_kernel(f"{_RECORDS}, int64, int64, int64[::1], {_MATRIX}, int64, {_MATRIX}")
def decode_rows(
    records: Records,
    offset: int,
    bit_count: int,
    start: int,
    stop: int,
    out_rows: NDArray[np.int64],
    out: Matrix,
    out_column: int,
    batch: Matrix,
) -> None:
    """Write values [start, stop) of row i to row `out_rows[i]` of `out`, from `out_column` on."""
    for row in range(len(records)):
        for first in range(start, stop, BATCH_COLUMNS):
            count = min(BATCH_COLUMNS, stop - first)
            _decode_run(records, offset, bit_count, row, first, count, batch[0])
            target = out[out_rows[row], out_column + first - start :]
            for index in range(count):
                target[index] = batch[0, index]


@_compile_kernel(
    f"{_RECORDS}, float32[::1], int64, float64[::1], int64[::1], {_MATRIX}, int64, {_MATRIX}",
    is_reordered=True,
)
def sketch_rows(
    records: Records,
    offset: int,
    bit_count: int,
    signs: NDArray[np.float32],
    width: int,
    squared_norms: NDArray[np.float64],
    out_rows: NDArray[np.int64],
    out: Matrix,
    out_column: int,
    batch: Matrix,
) -> None:
    """Write `tensors.sketches.sketch_rows` as `decode_rows` would, and add to `squared_norms`."""
    values = batch[0]
    for row in range(len(records)):
        _prefetch_rows(records[row : row + 1], offset, bit_count, len(signs), batch)
        sketch, column = out[out_rows[row], out_column:], 0
        for index in range(width):
            sketch[index] = 0
        for first in range(0, len(signs), BATCH_COLUMNS):
            count, start = min(BATCH_COLUMNS, len(signs) - first), 0
            _decode_run(records, offset, bit_count, row, first, count, values)
            while start < count:
                length, square = min(count - start, width - column), np.float32(0)
                for index in range(length):
                    value = values[uint64(start + index)]
                    square += value * value
                    sketch[uint64(column + index)] += value * signs[uint64(first + start + index)]
                squared_norms[out_rows[row]] += square
                start, column = start + length, 0 if column + length == width else column + length


@_compile_kernel(f"{_RECORDS}, {_MATRIX}, {_MATRIX}, {_MATRIX}")
def add_weighted_rows(
    records: Records, offset: int, bit_count: int, coefficients: Matrix, sums: Matrix, batch: Matrix
) -> None:
    """Add `coefficients @ rows` to `sums`, row by row, with the same operations in each column."""
    row_count, value_count = len(records), sums.shape[1]
    for row in range(0, row_count, BATCH_ROWS):
        batch_length = min(BATCH_ROWS, row_count - row)
        _prefetch_rows(records[row : row + BATCH_ROWS], offset, bit_count, value_count, batch)
        for first in range(0, value_count, BATCH_COLUMNS):
            count = min(BATCH_COLUMNS, value_count - first)
            for index in range(batch_length):
                _decode_run(records, offset, bit_count, row + index, first, count, batch[index])
            for vector in range(len(sums)):
                totals, weights = sums[vector, first:], coefficients[vector, row:]
                if batch_length == BATCH_ROWS:
                    factors = (weights[0], weights[1], weights[2], weights[3])
                    for column in range(count):
                        total = totals[column]
                        for index in range(BATCH_ROWS):
                            total += factors[index] * batch[index, column]
                        totals[column] = total
                else:
                    for index in range(batch_length):
                        for column in range(count):
                            totals[column] += weights[index] * batch[index, column]


@_compile_kernel(f"{_RECORDS}, {_MATRIX}, float64[:, ::1], {_MATRIX}", is_reordered=True)
def multiply_rows(
    records: Records,
    offset: int,
    bit_count: int,
    vectors: Matrix,
    products: NDArray[np.float64],
    batch: Matrix,
) -> None:
    """Add `vectors @ rows.T` to `products`."""
    row_count, value_count = len(records), vectors.shape[1]
    for row in range(0, row_count, BATCH_ROWS):
        batch_length = min(BATCH_ROWS, row_count - row)
        _prefetch_rows(records[row : row + BATCH_ROWS], offset, bit_count, value_count, batch)
        for first in range(0, value_count, BATCH_COLUMNS):
            count = min(BATCH_COLUMNS, value_count - first)
            for index in range(batch_length):
                _decode_run(records, offset, bit_count, row + index, first, count, batch[index])
            for vector in range(len(vectors)):
                values = vectors[vector, first:]
                sum_0 = sum_1 = sum_2 = sum_3 = np.float32(0)
                for column in range(count):
                    sum_0 += values[column] * batch[0, column]
                    sum_1 += values[column] * batch[1, column]
                    sum_2 += values[column] * batch[2, column]
                    sum_3 += values[column] * batch[3, column]
                for index in range(batch_length):
                    products[vector, row + index] += (sum_0, sum_1, sum_2, sum_3)[index]
