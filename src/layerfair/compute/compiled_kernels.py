"""Numba kernels on quantized rows as they are stored. Only compute workers import this module.

Each row of `records` holds blocks from byte `offset` on: a bfloat16 scale, then 64 codes of
`bit_count` bits. Values are decoded in registers, two per byte, and used for up to three vectors.
Interleaving those pairs would cost as much as decoding them, so the kernels' own arrays are planar:
each block's even values precede its odd ones. The pairs are also larger by `_PAIR_FACTORS`.
Unsigned indexes omit the test for negative ones, which would prevent vectorization.
Measurements: journal/compiled-kernels.md and journal/work-after-the-close.md.
"""

from collections.abc import Callable
from typing import Any, TypeVar

import numba
import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from layerfair.aggregation.packed_matrix import STRIP_ROW_COUNT
from layerfair.compute.kernel_cache import compile_or_load
from layerfair.tensors.quantization import BLOCK_SIZE, SCALE_BYTES

Records = NDArray[np.uint8]
Matrix = NDArray[np.float32]
Batch = tuple[Any, Any, Any, Any]
F = TypeVar("F", bound=Callable[..., Any])

_BATCH_ROWS = 4
_MAX_VECTOR_COUNT = 3
_PAIR_COUNT = BLOCK_SIZE // 2
_LANE_COUNT = _BATCH_ROWS * _PAIR_COUNT
# A code that stays in the high bits of a byte or a word needs no shift to extend its sign.
_PAIR_FACTORS = (2.0**4, 2.0**28)
_EVEN_UNIT, _ODD_UNIT = (np.float32(1 / factor) for factor in _PAIR_FACTORS)
# Products of this many blocks are added in float32.
_RUN_BLOCKS = 32
# Constant offsets within one array spare each block the compiler's tests for overlapping arrays.
_MAX_SKETCH_WIDTH = 1 << 15
_ODD_START = _MAX_SKETCH_WIDTH + 9 * _PAIR_COUNT
_SQUARES_START = 2 * _ODD_START
_MANTISSA_BITS, _EXPONENT_BIAS = 23, 127
_SKETCH_CODE_BITS = 15  # Without the sign.
_MAX_SKETCH_CODE = np.int32(2**_SKETCH_CODE_BITS - 1)
_RECORDS = "uint8[:, ::1], int64, int64"
_MATRIX = "float32[:, ::1]"


def _compile_kernel(parameters: str, flags: set[str] | bool = False) -> Callable[[F], F]:
    """Compile on import, or load from the disk cache.

    Without fast-math `flags`, operations run as written, without fused multiply-adds, so that every
    processor gives the same bits.
    """

    def compile_function(function: F) -> F:
        kernel: Any = numba.njit(cache=True, nogil=True, fastmath=flags)(function)
        compile_or_load(kernel, f"void({parameters})")
        kernel.disable_compile()
        compiled: F = kernel
        return compiled

    return compile_function


@numba.njit(forceinline=True)
def _locate_block(offset: int, bit_count: int, block: int) -> int:
    return offset + block * (SCALE_BYTES + BLOCK_SIZE * bit_count // 8)


@numba.njit(forceinline=True)
def _read_scale(records: Records, row: int, start: int) -> Any:
    low, high = records[uint64(row), uint64(start)], records[uint64(row), uint64(start + 1)]
    return np.uint32(np.uint32(low) << 16 | np.uint32(high) << 24).view(np.float32)


@numba.njit(forceinline=True)
def _read_pair(records: Records, row: int, start: int, bit_count: int, pair: int) -> Any:
    """Return two codes of the block at byte `start`, times `_PAIR_FACTORS`."""
    if bit_count == 4:
        byte = np.int32(np.int8(records[uint64(row), uint64(start + SCALE_BYTES + pair)]))
        return np.float32(np.int32(byte & -16)), np.float32(np.int32(byte << 28))
    even = np.int8(records[uint64(row), uint64(start + SCALE_BYTES + 2 * pair)])
    odd = np.int8(records[uint64(row), uint64(start + SCALE_BYTES + 2 * pair + 1)])
    return np.float32(even) / _EVEN_UNIT, np.float32(odd) / _ODD_UNIT


@numba.njit(forceinline=True)
def _count_blocks(value_count: int) -> int:
    return (value_count + BLOCK_SIZE - 1) // BLOCK_SIZE


@numba.njit(forceinline=True)
def _locate_column(column: int, vector: int, vector_count: int) -> Any:
    """Return the index in a planar array that holds one block of each vector in turn."""
    block, index = column // BLOCK_SIZE * vector_count + vector, column % BLOCK_SIZE
    return uint64(block * BLOCK_SIZE + index % 2 * _PAIR_COUNT + index // 2)


@numba.njit(forceinline=True)
def _list_batch_rows(records: Records, row: int) -> Batch:
    """The last row is repeated to fill a batch."""
    last = len(records) - 1
    return row, min(row + 1, last), min(row + 2, last), min(row + 3, last)


@numba.njit(forceinline=True)
def _read_batch_scales(records: Records, rows: Batch, start: int) -> Batch:
    return (
        _read_scale(records, rows[0], start),
        _read_scale(records, rows[1], start),
        _read_scale(records, rows[2], start),
        _read_scale(records, rows[3], start),
    )


@numba.njit(inline="always")
def _read_batch_pairs(
    records: Records, rows: Batch, start: int, bit_count: int, pair: int
) -> Batch:
    """Reading all rows before any store lets the compiler vectorize the caller's loop."""
    return (
        _read_pair(records, rows[0], start, bit_count, pair),
        _read_pair(records, rows[1], start, bit_count, pair),
        _read_pair(records, rows[2], start, bit_count, pair),
        _read_pair(records, rows[3], start, bit_count, pair),
    )


@_compile_kernel(f"{_RECORDS}, int64, int64, int64[::1], {_MATRIX}, int64")
def decode_rows(
    records: Records,
    offset: int,
    bit_count: int,
    start: int,
    stop: int,
    out_rows: NDArray[np.int64],
    out: Matrix,
    out_column: int,
) -> None:
    """Write values [start, stop) of row i to row `out_rows[i]` of `out`, from `out_column` on."""
    values = np.empty(stop - start + BLOCK_SIZE, np.float32)
    for row in range(len(records)):
        for first in range(0, stop - start, BLOCK_SIZE):
            position = _locate_block(offset, bit_count, (start + first) // BLOCK_SIZE)
            scale = _read_scale(records, row, position)
            for pair in range(_PAIR_COUNT):
                even, odd = _read_pair(records, row, position, bit_count, pair)
                values[uint64(first + 2 * pair)] = even * scale * _EVEN_UNIT
                values[uint64(first + 2 * pair + 1)] = odd * scale * _ODD_UNIT
        out_row = uint64(out_rows[row])
        for index in range(stop - start):
            out[out_row, uint64(out_column + index)] = values[index]


@numba.njit(inline="always")
def _sketch_row(
    records: Records,
    offset: int,
    bit_count: int,
    row: int,
    signs: Matrix,
    width: int,
    has_norm: bool,
    sums: Matrix,
) -> float:
    """Add pair i to column i mod `width` of the planar `sums`. Return the row's squared norm."""
    squared_norm, column, block_count = 0.0, 0, len(signs) // BLOCK_SIZE
    for first in range(0, block_count, _RUN_BLOCKS):
        for block in range(first, min(block_count, first + _RUN_BLOCKS)):
            position, index = _locate_block(offset, bit_count, block), block * BLOCK_SIZE
            scale = _read_scale(records, row, position)
            for pair in range(_PAIR_COUNT):
                even, odd = _read_pair(records, row, position, bit_count, pair)
                even *= signs[uint64(index + pair)]
                odd *= signs[uint64(index + _PAIR_COUNT + pair)]
                sums[uint64(column + pair)] += even * scale
                sums[uint64(_ODD_START + column + pair)] += odd * scale
                if has_norm:
                    sums[_SQUARES_START + pair] += (even * even + odd * odd) * scale * scale
            column += _PAIR_COUNT
            while column >= width:
                column -= width
        for pair in range(_PAIR_COUNT if has_norm else 0):
            squared_norm += sums[_SQUARES_START + pair]
            sums[_SQUARES_START + pair] = 0
    return squared_norm


@numba.njit()
def _fold_sketch(sums: Matrix, width: int, sketch: Matrix) -> None:
    """Move `sums` to `sketch`. In the order of the values, it holds two periods of the sketch."""
    for start in (0, _ODD_START):
        # A block that wraps around has continued beyond `width`.
        for pair in range(_PAIR_COUNT - 1, -1, -1):
            sums[uint64(start + pair)] += sums[uint64(start + width + pair)]
    half = width // 2
    even_wrap, odd_wrap = (_ODD_START + half, half + 1) if width % 2 else (half, _ODD_START + half)
    for pair in range(half):
        sketch[uint64(2 * pair)] = sums[pair] + sums[uint64(even_wrap + pair)]
        sketch[uint64(2 * pair + 1)] = (
            sums[uint64(_ODD_START + pair)] + sums[uint64(odd_wrap + pair)]
        )
    if width % 2:
        sketch[width - 1] = sums[half] + sums[even_wrap + half]
    for index in range(width + _PAIR_COUNT):
        sums[index] = sums[uint64(_ODD_START + index)] = 0


@numba.njit()
def _write_planar(values: Matrix, vector: int, vector_count: int, planar: Matrix) -> None:
    """Also divide by `_PAIR_FACTORS`."""
    for column in range(len(values)):
        index = _locate_column(column, vector, vector_count)
        planar[index] = values[column] * (_ODD_UNIT if column % 2 else _EVEN_UNIT)


@_compile_kernel(
    f"{_RECORDS}, float32[::1], int64, float64[::1], int64[::1], {_MATRIX}, int64",
    flags={"contract"},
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
) -> None:
    """Write `tensors.sketches.sketch_rows` as `decode_rows` would.

    Add to `squared_norms`, which belong to the last rows of `out`.
    """
    if width > _MAX_SKETCH_WIDTH:
        raise ValueError("width exceeds the size of a tile")
    planar = np.zeros(_count_blocks(len(signs)) * BLOCK_SIZE, np.float32)
    _write_planar(signs, 0, 1, planar)
    sums = np.zeros(_SQUARES_START + _PAIR_COUNT, np.float32)
    for row in range(len(records)):
        index = out_rows[row] - len(out) + len(squared_norms)
        if bit_count != 4:
            square = _sketch_row(records, offset, 8, row, planar, width, True, sums)
        elif index >= 0:
            square = _sketch_row(records, offset, 4, row, planar, width, True, sums)
        else:
            square = _sketch_row(records, offset, 4, row, planar, width, False, sums)
        if index >= 0:
            squared_norms[index] += square
        _fold_sketch(sums, width, out[out_rows[row], out_column:])


@numba.njit(forceinline=True)
def _get_power_of_two(exponent: int) -> Any:
    return np.uint32(exponent + _EXPONENT_BIAS << _MANTISSA_BITS).view(np.float32)


@_compile_kernel(f"int16[:, ::1], int64, int64, int64[::1], {_MATRIX}, int64")
def encode_sketches(
    records: NDArray[np.int16],
    offset: int,
    width: int,
    rows: NDArray[np.int64],
    block: Matrix,
    column: int,
) -> None:
    """Write an exponent and `width` codes of each of `rows`, to its record from `offset` on."""
    for index, row in enumerate(rows):
        values, codes, bits = block[row, column:], records[index, offset + 1 :], np.int32(0)
        for i in range(width):
            bits = max(bits, np.int32(np.float32(values[i]).view(np.int32) & 0x7FFFFFFF))
        exponent = max(1, int(bits >> _MANTISSA_BITS) + 1 - _SKETCH_CODE_BITS) - _EXPONENT_BIAS
        records[index, offset], factor = exponent, _get_power_of_two(-exponent)
        for i in range(width):
            code = np.int32(np.rint(values[i] * factor))
            codes[i] = min(_MAX_SKETCH_CODE, max(-_MAX_SKETCH_CODE, code))
        codes[width:] = 0


@_compile_kernel(f"int16[:, ::1], int64, int64[::1], int64, int64[::1], {_MATRIX}, int64")
def decode_sketches(
    records: NDArray[np.int16],
    offset: int,
    indexes: NDArray[np.int64],
    width: int,
    rows: NDArray[np.int64],
    block: Matrix,
    column: int,
) -> None:
    """Invert `encode_sketches` for the records with these `indexes`."""
    for index, row in zip(indexes, rows):  # noqa: B905
        values, codes = block[row, column:], records[index, offset + 1 :]
        factor = _get_power_of_two(records[index, offset])
        for i in range(width):
            values[i] = np.float32(codes[i]) * factor


@numba.njit(forceinline=True, fastmath=False)
def _add_pairs(codes: Batch, scales: Batch, weights: Batch, totals: Matrix, index: int) -> None:
    (even_0, odd_0), (even_1, odd_1), (even_2, odd_2), (even_3, odd_3) = codes
    totals[uint64(index)] = (
        totals[uint64(index)]
        + weights[0] * (even_0 * scales[0])
        + weights[1] * (even_1 * scales[1])
        + weights[2] * (even_2 * scales[2])
        + weights[3] * (even_3 * scales[3])
    )
    totals[uint64(index + _PAIR_COUNT)] = (
        totals[uint64(index + _PAIR_COUNT)]
        + weights[0] * (odd_0 * scales[0])
        + weights[1] * (odd_1 * scales[1])
        + weights[2] * (odd_2 * scales[2])
        + weights[3] * (odd_3 * scales[3])
    )


@numba.njit(forceinline=True)
def _read_batch_weights(weights: Matrix, vector: int) -> Batch:
    return weights[vector, 0], weights[vector, 1], weights[vector, 2], weights[vector, 3]


@numba.njit(inline="always")
def _add_batch(
    records: Records,
    offset: int,
    bit_count: int,
    row: int,
    weights: Matrix,
    vector_count: int,
    totals: Matrix,
) -> None:
    rows, first = _list_batch_rows(records, row), _read_batch_weights(weights, 0)
    second, third = _read_batch_weights(weights, 1), _read_batch_weights(weights, 2)
    for block in range(len(totals) // (vector_count * BLOCK_SIZE)):
        position, index = _locate_block(offset, bit_count, block), block * vector_count * BLOCK_SIZE
        scales = _read_batch_scales(records, rows, position)
        for pair in range(_PAIR_COUNT):
            codes = _read_batch_pairs(records, rows, position, bit_count, pair)
            _add_pairs(codes, scales, first, totals, index + pair)
            if vector_count > 1:
                _add_pairs(codes, scales, second, totals, index + BLOCK_SIZE + pair)
            if vector_count > 2:
                _add_pairs(codes, scales, third, totals, index + 2 * BLOCK_SIZE + pair)


@_compile_kernel(f"{_RECORDS}, {_MATRIX}, {_MATRIX}")
def add_weighted_rows(
    records: Records, offset: int, bit_count: int, coefficients: Matrix, sums: Matrix
) -> None:
    """Add `coefficients @ rows` to `sums`, row by row, with the same operations in each column."""
    value_count, max_count = sums.shape[1], _MAX_VECTOR_COUNT if bit_count == 4 else 1
    weights = np.zeros((_MAX_VECTOR_COUNT, _BATCH_ROWS), np.float32)
    for first in range(0, len(sums), max_count):
        vector_count = min(max_count, len(sums) - first)
        totals = np.zeros(_count_blocks(value_count) * vector_count * BLOCK_SIZE, np.float32)
        for row in range(0, len(records), _BATCH_ROWS):
            for vector in range(vector_count):
                for slot in range(_BATCH_ROWS):
                    is_row = row + slot < len(records)
                    weights[vector, slot] = (
                        coefficients[first + vector, row + slot] if is_row else 0
                    )
            if bit_count != 4:
                _add_batch(records, offset, 8, row, weights, 1, totals)
            elif vector_count == 1:
                _add_batch(records, offset, 4, row, weights, 1, totals)
            elif vector_count == 2:
                _add_batch(records, offset, 4, row, weights, 2, totals)
            else:
                _add_batch(records, offset, 4, row, weights, 3, totals)
        for vector in range(vector_count):
            for column in range(value_count):
                total = totals[_locate_column(column, vector, vector_count)]
                sums[first + vector, column] += total * (_ODD_UNIT if column % 2 else _EVEN_UNIT)


@numba.njit(forceinline=True, fastmath={"contract"})
def _multiply_pairs(
    codes: Batch, scales: Batch, values: Matrix, index: int, totals: Matrix, lane: int
) -> None:
    even, odd = values[uint64(index)], values[uint64(index + _PAIR_COUNT)]
    totals[uint64(lane)] += (codes[0][0] * even + codes[0][1] * odd) * scales[0]
    totals[uint64(lane + _PAIR_COUNT)] += (codes[1][0] * even + codes[1][1] * odd) * scales[1]
    totals[uint64(lane + 2 * _PAIR_COUNT)] += (codes[2][0] * even + codes[2][1] * odd) * scales[2]
    totals[uint64(lane + 3 * _PAIR_COUNT)] += (codes[3][0] * even + codes[3][1] * odd) * scales[3]


@numba.njit(inline="always")
def _multiply_batch(
    records: Records,
    offset: int,
    bit_count: int,
    row: int,
    first: int,
    values: Matrix,
    vector_count: int,
    totals: Matrix,
) -> None:
    """Multiply the run from block `first` on. `totals` has a sum for each vector, row and pair."""
    rows, block_count = _list_batch_rows(records, row), len(values) // (vector_count * BLOCK_SIZE)
    for block in range(first, min(block_count, first + _RUN_BLOCKS)):
        position, start = _locate_block(offset, bit_count, block), block * vector_count * BLOCK_SIZE
        scales = _read_batch_scales(records, rows, position)
        for pair in range(_PAIR_COUNT):
            codes, index = _read_batch_pairs(records, rows, position, bit_count, pair), start + pair
            _multiply_pairs(codes, scales, values, index, totals, pair)
            if vector_count > 1:
                _multiply_pairs(
                    codes, scales, values, index + BLOCK_SIZE, totals, _LANE_COUNT + pair
                )
            if vector_count > 2:
                _multiply_pairs(
                    codes, scales, values, index + 2 * BLOCK_SIZE, totals, 2 * _LANE_COUNT + pair
                )


@_compile_kernel(f"{_RECORDS}, {_MATRIX}, float64[:, ::1]")
def multiply_rows(
    records: Records, offset: int, bit_count: int, vectors: Matrix, products: NDArray[np.float64]
) -> None:
    """Add `vectors @ rows.T` to `products`."""
    max_count = _MAX_VECTOR_COUNT if bit_count == 4 else 1
    block_count = _count_blocks(vectors.shape[1])
    totals = np.zeros(_MAX_VECTOR_COUNT * _LANE_COUNT, np.float32)
    precise = np.zeros(len(totals))
    for first in range(0, len(vectors), max_count):
        vector_count = min(max_count, len(vectors) - first)
        values = np.zeros(block_count * vector_count * BLOCK_SIZE, np.float32)
        for vector in range(vector_count):
            _write_planar(vectors[first + vector], vector, vector_count, values)
        for row in range(0, len(records), _BATCH_ROWS):
            for block in range(0, block_count, _RUN_BLOCKS):
                if bit_count != 4:
                    _multiply_batch(records, offset, 8, row, block, values, 1, totals)
                elif vector_count == 1:
                    _multiply_batch(records, offset, 4, row, block, values, 1, totals)
                elif vector_count == 2:
                    _multiply_batch(records, offset, 4, row, block, values, 2, totals)
                else:
                    _multiply_batch(records, offset, 4, row, block, values, 3, totals)
                for lane in range(vector_count * _LANE_COUNT):
                    precise[lane] += totals[lane]
                    totals[lane] = 0
            for lane in range(vector_count * _LANE_COUNT):
                source = row + lane // _PAIR_COUNT % _BATCH_ROWS
                if source < len(records):
                    products[first + lane // _LANE_COUNT, source] += precise[lane]
                precise[lane] = 0


@_compile_kernel(
    "Array(float32, 1, 'C', readonly=True), float64[::1], float64[::1]",
    flags={"reassoc", "contract"},
)
def multiply_strips(
    entries: Matrix, weights: NDArray[np.float64], products: NDArray[np.float64]
) -> None:
    """Like `packed_matrix.multiply_strips`, but it converts each entry in a register."""
    start = 0
    for row in range(0, len(weights), 4):
        length = (row // STRIP_ROW_COUNT + 1) * STRIP_ROW_COUNT
        weight_0, weight_1, weight_2, weight_3 = (
            weights[row],
            weights[row + 1],
            weights[row + 2],
            weights[row + 3],
        )
        sum_0 = sum_1 = sum_2 = sum_3 = 0.0
        for column in range(length):
            entry_0 = entries[uint64(start + column)]
            entry_1 = entries[uint64(start + length + column)]
            entry_2 = entries[uint64(start + 2 * length + column)]
            entry_3 = entries[uint64(start + 3 * length + column)]
            weight = weights[column]
            sum_0 += entry_0 * weight
            sum_1 += entry_1 * weight
            sum_2 += entry_2 * weight
            sum_3 += entry_3 * weight
            products[column] += (
                entry_0 * weight_0 + entry_1 * weight_1 + entry_2 * weight_2 + entry_3 * weight_3
            )
        for index, total in enumerate((sum_0, sum_1, sum_2, sum_3)):
            products[row + index] += total
        start += 4 * length
