"""Block quantization: 64 consecutive values of one tensor share a bfloat16 scale.

A value is its integer code times its block's scale. That product is exact in float32 for codes of
up to 16 bits, so every machine decodes the same bits. See docs/encodings.md.
"""

import hashlib
from functools import cache
from typing import Any, Literal

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from layerfair.protocol.encodings import BIT_COUNTS as BIT_COUNTS
from layerfair.protocol.encodings import MAX_DELTA_MAGNITUDE
from layerfair.protocol.encodings import Encoding as Encoding

BLOCK_SIZE = 64
SCALE_BYTES = 2
# Smaller tensors are a negligible share of any model whose size matters.
MIN_QUANTIZED_SIZE = 1024
# bfloat16 bits of 2^-126. A subnormal scale would decode differently under flush-to-zero.
_MIN_NORMAL_SCALE = 0x0080
_DITHER_BITS = 14
_DITHER_KEYS = np.frombuffer(hashlib.shake_128(b"layerfair").digest(4 << _DITHER_BITS), "<u4")
_HASH_MULTIPLIERS = _DITHER_KEYS[:BLOCK_SIZE] | 1

# Updates are rounded stochastically: the nearest code of a value far below its block's largest is
# zero in every round, so that weight never trains. See journal/compact-encodings.md.
Rounding = Literal["stochastic", "nearest"]
# This many values stay in the processor's cache between the operations that decode them.
_CACHED_VALUE_COUNT = 1 << 19


def count_blocks(value_count: int) -> int:
    return -(-value_count // BLOCK_SIZE)


def get_encoded_size(value_count: int, encoding: Encoding) -> int:
    """Return the bytes that `value_count` consecutive values take in an update."""
    if encoding == "float32":
        return 4 * value_count
    return count_blocks(value_count) * (SCALE_BYTES + BLOCK_SIZE * BIT_COUNTS[encoding] // 8)


def expand_scales(scales: NDArray[np.uint16]) -> NDArray[np.float32]:
    """Convert bfloat16 bit patterns to float32."""
    return np.left_shift(scales, 16, dtype=np.uint32).view(np.float32)


def _view_rows(matrix: NDArray[Any]) -> NDArray[np.void]:
    """View each row as one element, which NumPy copies several times as fast as a short row."""
    return matrix.view(f"V{matrix.shape[1] * matrix.itemsize}")[:, 0]


@cache
def _get_dither_windows() -> NDArray[np.void]:
    """Return every window of a fixed permutation of evenly spaced values in (-0.5, 0.5)."""
    count = len(_DITHER_KEYS)
    values = ((np.argsort(_DITHER_KEYS, kind="stable") + 0.5) / count - 0.5).astype(np.float32)
    return _view_rows(sliding_window_view(np.resize(values, count + BLOCK_SIZE - 1), BLOCK_SIZE))


def _draw_dither(magnitudes: NDArray[np.int32]) -> NDArray[np.float32]:
    """Return noise [blocks, 64] that depends only on each block's values.

    A retried update must have the same bytes, in any later release too, so this must not change.
    """
    blocks = magnitudes.view(np.uint32).reshape(-1, BLOCK_SIZE)
    hashes = np.einsum("ij,j->i", blocks, _HASH_MULTIPLIERS)
    windows = _get_dither_windows()[(hashes >> (32 - _DITHER_BITS)).astype(np.intp)]
    return np.frombuffer(windows, np.float32).reshape(-1, BLOCK_SIZE)


def quantize_values(
    values: NDArray[np.float32],
    bit_count: int,
    max_scale: float = np.inf,
    rounding: Rounding = "stochastic",
) -> tuple[NDArray[np.signedinteger[Any]], NDArray[np.uint16]]:
    """Round a finite vector. Return codes [blocks, 64] and scales [blocks].

    A block whose scale would exceed `max_scale` gets larger codes instead, as far as they fit.
    """
    if padding := -len(values) % BLOCK_SIZE:
        values = np.concatenate([values, np.zeros(padding, np.float32)])
    max_code = np.float32(2 ** (bit_count - 1) - 1)
    # The bit patterns of magnitudes are ordered like the magnitudes, and reduce faster.
    magnitudes = values.view(np.int32) & 0x7FFFFFFF
    maxima = np.maximum.reduceat(magnitudes, np.arange(0, len(values), BLOCK_SIZE))
    unrounded = maxima.view(np.float32) / max_code
    if max_scale < np.inf:
        min_scales = maxima.view(np.float32) / np.float32(np.iinfo(get_code_dtype(bit_count)).max)
        unrounded = np.maximum(np.minimum(unrounded, np.float32(max_scale)), min_scales)
    # Rounding the scale up keeps every code within its limit.
    scales = ((unrounded.view(np.uint32) + 0xFFFF) >> 16).astype(np.uint16)
    scales[scales < _MIN_NORMAL_SCALE] = 0
    float_scales = expand_scales(scales)
    divisors = np.where(scales, float_scales, np.float32(np.inf))
    # `divisors.repeat` is slightly faster than broadcasting, but holds the GIL.
    codes = values.reshape(-1, BLOCK_SIZE) / divisors[:, None]
    if rounding == "stochastic":
        codes += _draw_dither(magnitudes)
        # The largest code of a scale that was rounded up could take a legal update over the limit.
        if (is_near_limit := float_scales * max_code > MAX_DELTA_MAGNITUDE).any():
            codes[is_near_limit] = codes[is_near_limit].clip(1 - max_code, max_code - 1)
    return np.rint(codes, out=codes).astype(get_code_dtype(bit_count)), scales


def get_code_dtype(bit_count: int) -> np.dtype[np.signedinteger[Any]]:
    return np.dtype("i1" if bit_count <= 8 else "<i2")


def dequantize_values(
    codes: NDArray[np.signedinteger[Any]], scales: NDArray[np.uint16], value_count: int
) -> NDArray[np.float32]:
    """Decode codes [blocks, 64] with scales [blocks] to a vector."""
    return _multiply_blocks(codes, expand_scales(scales), np.empty(codes.size, np.float32))[
        :value_count
    ]


def round_values(
    values: NDArray[np.float32],
    bit_count: int,
    max_scale: float = np.inf,
    rounding: Rounding = "stochastic",
) -> NDArray[np.float32]:
    """Return the values that a vector decodes to after quantization to `bit_count` bits."""
    if bit_count == BIT_COUNTS["float32"] or not len(values):
        return values
    return dequantize_values(*quantize_values(values, bit_count, max_scale, rounding), len(values))


def _multiply_blocks(
    codes: NDArray[Any], scales: NDArray[np.float32], out: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Write the products to the contiguous `out`. One mixed-type multiplication is slower."""
    np.copyto(out.reshape(codes.shape), codes)
    blocks = out.reshape(-1, BLOCK_SIZE)
    blocks *= scales.reshape(-1, 1)
    return out


def encode_values(
    values: NDArray[np.float32], encoding: Encoding, rounding: Rounding = "stochastic"
) -> NDArray[np.uint8]:
    """Return a finite vector's bytes in an update: for each block, its scale and then its codes."""
    if encoding == "float32":
        return values.view(np.uint8)
    return pack_blocks(*quantize_values(values, BIT_COUNTS[encoding], rounding=rounding), encoding)


def pack_blocks(
    codes: NDArray[np.signedinteger[Any]], scales: NDArray[np.uint16], encoding: Encoding
) -> NDArray[np.uint8]:
    packed = codes.view(np.uint8)
    if encoding == "int4":
        # The product's high byte has the first code of a pair in its high nibble.
        pairs = codes.view("<u2") & 0x0F0F
        pairs *= 0x1001
        pairs >>= 8
        packed = pairs.astype(np.uint8)
    blocks = np.empty((len(packed), SCALE_BYTES + packed.shape[1]), np.uint8)
    blocks.view("<u2")[:, 0] = scales
    _view_rows(blocks[:, SCALE_BYTES:])[:] = _view_rows(packed)
    return blocks.reshape(-1)


def _read_scales(content: NDArray[np.uint8], encoding: Encoding) -> NDArray[np.float32]:
    """Return the scales of the blocks along the last axis of `content`."""
    stride = get_encoded_size(BLOCK_SIZE, encoding) // SCALE_BYTES
    return expand_scales(content.view("<u2")[..., ::stride])


def decode_extreme_blocks(content: NDArray[np.uint8], encoding: Encoding) -> NDArray[np.float32]:
    """Decode the blocks whose scale is NaN or allows a value above `MAX_DELTA_MAGNITUDE`."""
    max_scale = MAX_DELTA_MAGNITUDE / 2 ** (BIT_COUNTS[encoding] - 1)
    with np.errstate(invalid="ignore", over="ignore"):
        is_legal = np.abs(_read_scales(content, encoding)) <= max_scale
        if is_legal.all():
            return np.zeros(0, np.float32)
        blocks = content.reshape(len(is_legal), -1)[~is_legal]
        return decode_values(blocks, encoding, BLOCK_SIZE)


def decode_values(
    content: NDArray[np.uint8], encoding: Encoding, value_count: int
) -> NDArray[np.float32]:
    """Invert `encode_values` along the last axis."""
    if encoding == "float32":
        return np.require(content.view(np.float32), requirements=["ALIGNED"])
    rows = np.atleast_2d(content)
    values = np.empty((len(rows), count_blocks(value_count) * BLOCK_SIZE), np.float32)
    batch_length = max(1, _CACHED_VALUE_COUNT // values.shape[1])
    for start in range(0, len(rows), batch_length):
        batch = slice(start, start + batch_length)
        _decode_rows(rows[batch], encoding, values[batch])
    return values.reshape(*content.shape[:-1], -1)[..., :value_count]


def _decode_rows(content: NDArray[np.uint8], encoding: Encoding, out: NDArray[np.float32]) -> None:
    scales = _read_scales(content, encoding)
    if encoding == "int4":
        # Moves each nibble to the top of a byte of its own, which is then 16 times the code.
        pairs = content.astype("<u2", order="C")
        pairs *= 0x1001
        pairs &= 0xF0F0
        codes = pairs.view(np.int8)
        scales /= 16
    else:
        codes = content.view(np.int8)
    _multiply_blocks(codes.reshape(*scales.shape, -1)[..., -BLOCK_SIZE:], scales, out)
