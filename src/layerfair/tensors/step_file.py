"""The step file, which turns the bytes of one model version into those of the next.

It is a prefix, a table of records, and the records' payloads. See docs/encodings.md.
"""

import struct
import threading
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from layerfair.tensors.deltas import apply_step
from layerfair.tensors.quantization import (
    BIT_COUNTS,
    BLOCK_SIZE,
    count_blocks,
    dequantize_values,
    get_code_dtype,
    quantize_values,
)
from layerfair.tensors.schema import DTYPE_BY_CODE, TensorSpec

_PREFIX = struct.Struct("<8sQQ")  # Magic, record count, file size.
_PLAIN_MAGIC, _DITHERED_MAGIC = b"LFSTEP02", b"LFSTEP03"
_RECORD_BY_MAGIC = {
    _PLAIN_MAGIC: struct.Struct("<QI4s?BdQI"),
    _DITHERED_MAGIC: struct.Struct("<QI4s?BdQII"),
}
# Codes have no repetitions but runs of zeros, so short matches would only cost time and bytes.
_COMPRESSION = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=6)
_EXACT_BIT_COUNT = BIT_COUNTS["float32"]


class _ZstandardContexts(threading.local):
    """One pair per thread. Creating a context takes as long as decompressing a payload."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _ZstandardContexts()


class StepFileError(ValueError):
    """The bytes are not a step file for this model."""


class StepRecord(NamedTuple):
    """The change of `value_count` consecutive values at byte `model_offset` of the model file."""

    model_offset: int
    value_count: int
    dtype_code: str
    is_variance: bool
    bit_count: int
    step_size: float
    payload_offset: int
    payload_size: int
    dither: int | None = None
    """That of the first value. Either all records of a file have one, or none."""

    @property
    def model_stop(self) -> int:
        return self.model_offset + self.value_count * DTYPE_BY_CODE[self.dtype_code].itemsize


class PayloadEncoder:
    """Encodes one record's direction from consecutive parts that begin at block boundaries."""

    def __init__(self, bit_count: int, max_scale: float = np.inf) -> None:
        self._max_scale = max_scale
        self._bit_count = bit_count
        self._scales: list[bytes] = []
        self._codes: list[bytes] = []

    def append_values(self, values: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return the values that this part decodes to."""
        if self._bit_count == _EXACT_BIT_COUNT:
            self._codes.append(values.tobytes())
            return values
        codes, scales = quantize_values(values, self._bit_count, self._max_scale, "nearest")
        self._scales.append(scales.tobytes())
        self._codes.append(codes.tobytes())
        return dequantize_values(codes, scales, len(values))

    def build_payload(self) -> bytes:
        return b"".join([*self._scales, _contexts.compressor.compress(b"".join(self._codes))])


def _decompress_frame(frame: bytes | memoryview, size: int) -> bytes:
    if (actual_size := zstandard.frame_content_size(frame)) != size:
        raise StepFileError(f"a payload holds {actual_size} bytes, expected {size}")
    return _contexts.decompressor.decompress(frame)


def read_blocks(
    record: StepRecord, payload: bytes | memoryview
) -> tuple[NDArray[np.signedinteger[Any]], NDArray[np.uint16]]:
    """Return the codes and scales of a quantized record."""
    scales = np.frombuffer(payload, "<u2", count_blocks(record.value_count))
    dtype = get_code_dtype(record.bit_count)
    content = _decompress_frame(payload[scales.nbytes :], len(scales) * BLOCK_SIZE * dtype.itemsize)
    return np.frombuffer(content, dtype).reshape(-1, BLOCK_SIZE), scales


def decode_payload(record: StepRecord, payload: bytes | memoryview) -> NDArray[np.float32]:
    """Return the record's direction."""
    if record.bit_count == _EXACT_BIT_COUNT:
        return np.frombuffer(_decompress_frame(payload, 4 * record.value_count), "<f4")
    return dequantize_values(*read_blocks(record, payload), record.value_count)


def apply_record(
    record: StepRecord, direction: NDArray[np.float32], base: NDArray[np.uint8]
) -> NDArray[np.uint8]:
    """Return the next version's bytes of the record's range, given the previous version's."""
    tensor = TensorSpec("", record.dtype_code, (record.value_count,), 0, 0, record.is_variance)
    values = apply_step(tensor, base.view(tensor.dtype), direction, record.step_size, record.dither)
    return values.view(np.uint8)


def get_table_size(record_count: int, is_dithered: bool = False) -> int:
    """Return the offset of the first payload."""
    layout = _RECORD_BY_MAGIC[_DITHERED_MAGIC if is_dithered else _PLAIN_MAGIC]
    return _PREFIX.size + record_count * layout.size


def encode_table(records: Sequence[StepRecord], file_size: int) -> bytes:
    is_dithered = any(record.dither is not None for record in records)
    magic, stop = (_DITHERED_MAGIC, None) if is_dithered else (_PLAIN_MAGIC, -1)
    pack = _RECORD_BY_MAGIC[magic].pack
    rows = (pack(*r[:2], r.dtype_code.encode().ljust(4), *r[3:stop]) for r in records)
    return _PREFIX.pack(magic, len(records), file_size) + b"".join(rows)


def iterate_records(content: memoryview) -> Iterator[tuple[StepRecord, NDArray[np.float32]]]:
    """Yield the records of concatenated step files in order, each with its direction."""
    while len(content):
        magic, record_count, file_size = _PREFIX.unpack_from(content)
        table_size = get_table_size(record_count, magic == _DITHERED_MAGIC)
        if magic not in _RECORD_BY_MAGIC or not table_size <= file_size <= len(content):
            received = bytes(content[: _PREFIX.size])
            raise StepFileError(f"expected one of {list(_RECORD_BY_MAGIC)}, received {received!r}")
        for row in _RECORD_BY_MAGIC[magic].iter_unpack(content[_PREFIX.size : table_size]):
            record = StepRecord(row[0], row[1], row[2].decode().rstrip(), *row[3:])
            payload = content[record.payload_offset :][: record.payload_size]
            yield record, decode_payload(record, payload)
        content = content[file_size:]


@np.errstate(invalid="ignore")  # A corrupt `model` can hold signalling NaNs.
def apply_step_files(content: memoryview, model: NDArray[np.uint8]) -> None:
    """Apply concatenated step files to a model file's bytes in place, or raise StepFileError."""
    try:
        for record, direction in iterate_records(content):
            target = model[record.model_offset : record.model_stop]
            target[:] = apply_record(record, direction, target)
    except (ValueError, KeyError, struct.error, zstandard.ZstdError) as error:
        raise StepFileError(f"cannot apply the step file: {error!r}") from error
