"""The step file, which turns the bytes of one model version into those of the next.

It is a prefix, a table of records, and the records' payloads. See docs/encodings.md.
"""

import struct
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from layerfair.tensors.deltas import apply_step
from layerfair.tensors.dither import DITHERED_CODES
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
# The temporary arrays of a run stay in the processor's cache.
_MAX_RUN_BYTES = 512 * 1024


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


_Entry = tuple[StepRecord, memoryview]  # A record and its payload.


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


def _decode_payloads(entries: Sequence[_Entry]) -> NDArray[np.float32]:
    """Return the concatenated directions, with one dequantization for each width of codes."""
    directions, blocks_by_dtype = {}, defaultdict(list)
    for index, (record, payload) in enumerate(entries):
        if record.bit_count == _EXACT_BIT_COUNT:
            directions[index] = decode_payload(record, payload)
        else:
            codes, scales = read_blocks(record, payload)
            blocks_by_dtype[codes.dtype].append((index, codes, scales))
    for blocks in blocks_by_dtype.values():
        indexes, code_arrays, scale_arrays = zip(*blocks, strict=True)
        codes, start = _join_arrays(code_arrays), 0
        values = dequantize_values(codes, _join_arrays(scale_arrays), len(codes))
        if len(blocks) == len(entries) and len(values) == sum(r.value_count for r, _ in entries):
            return values  # It has no padding to remove.
        for index, record_codes in zip(indexes, code_arrays, strict=True):
            directions[index] = values[start : start + entries[index][0].value_count]
            start += record_codes.size
    return _join_arrays([directions[index] for index in range(len(entries))])


def _join_arrays(arrays: Sequence[NDArray[Any]]) -> NDArray[Any]:
    """Unlike np.concatenate, this does not release the GIL for each array."""
    return np.frombuffer(b"".join(array.data for array in arrays), arrays[0].dtype)


def apply_record(
    record: StepRecord,
    direction: NDArray[np.float32],
    base: NDArray[np.uint8],
    step_sizes: NDArray[np.float64] | None = None,
) -> NDArray[np.uint8]:
    """Return the next version of the bytes `base`. `step_sizes` gives each value its own step."""
    tensor = TensorSpec("", record.dtype_code, direction.shape, 0, 0, record.is_variance)
    step = record.step_size if step_sizes is None else step_sizes
    return apply_step(tensor, base.view(tensor.dtype), direction, step, record.dither).view(
        np.uint8
    )


def get_table_size(record_count: int, is_dithered: bool = False) -> int:
    """Return the offset of the first payload."""
    layout = _RECORD_BY_MAGIC[_DITHERED_MAGIC if is_dithered else _PLAIN_MAGIC]
    return _PREFIX.size + record_count * layout.size


class PayloadLayout:
    """Assigns the offsets of a step file's payloads. Equal payloads are stored once."""

    def __init__(self, record_count: int, is_dithered: bool = False) -> None:
        self.file_size = get_table_size(record_count, is_dithered)
        self._offset_by_digest: dict[str, int] = {}

    def add_payload(self, digest: str, size: int) -> int:
        """Return the payload's offset, which for a new `digest` is the previous `file_size`."""
        if digest not in self._offset_by_digest:
            self._offset_by_digest[digest] = self.file_size
            self.file_size += size
        return self._offset_by_digest[digest]


def encode_table(records: Sequence[StepRecord], file_size: int) -> bytes:
    is_dithered = any(record.dither is not None for record in records)
    magic, stop = (_DITHERED_MAGIC, None) if is_dithered else (_PLAIN_MAGIC, -1)
    pack = _RECORD_BY_MAGIC[magic].pack
    rows = (pack(*r[:2], r.dtype_code.encode().ljust(4), *r[3:stop]) for r in records)
    return _PREFIX.pack(magic, len(records), file_size) + b"".join(rows)


def iterate_records(content: memoryview) -> Iterator[tuple[StepRecord, NDArray[np.float32]]]:
    """Yield the records of concatenated step files in order, each with its direction."""
    for record, payload in _iterate_entries(content):
        yield record, decode_payload(record, payload)


def _iterate_entries(content: memoryview) -> Iterator[_Entry]:
    while len(content):
        magic, record_count, file_size = _PREFIX.unpack_from(content)
        table_size = get_table_size(record_count, magic == _DITHERED_MAGIC)
        if magic not in _RECORD_BY_MAGIC or not table_size <= file_size <= len(content):
            received = bytes(content[: _PREFIX.size])
            raise StepFileError(f"expected one of {list(_RECORD_BY_MAGIC)}, received {received!r}")
        for row in _RECORD_BY_MAGIC[magic].iter_unpack(content[_PREFIX.size : table_size]):
            record = StepRecord(row[0], row[1], row[2].decode().rstrip(), *row[3:])
            yield record, content[record.payload_offset :][: record.payload_size]
        content = content[file_size:]


def _iterate_runs(content: memoryview) -> Iterator[list[_Entry]]:
    """Group adjacent records that can be applied as one. A small record's cost is all overhead."""
    run: list[_Entry] = []
    for record, payload in _iterate_entries(content):
        if run and not _can_extend_run(run[0][0], run[-1][0], record):
            yield run
            run = []
        run.append((record, payload))
    if run:
        yield run


def _can_extend_run(first: StepRecord, last: StepRecord, record: StepRecord) -> bool:
    return (
        record.model_offset == last.model_stop
        and record.model_stop - first.model_offset <= _MAX_RUN_BYTES
        and (record.dtype_code, record.is_variance) == (first.dtype_code, first.is_variance)
        and record.dtype_code not in DITHERED_CODES
    )


@np.errstate(invalid="ignore")  # A corrupt `model` can hold signalling NaNs.
def _apply_run(run: list[_Entry], model: NDArray[np.uint8]) -> None:
    records = [record for record, _ in run]
    target = model[records[0].model_offset : records[-1].model_stop]
    direction = decode_payload(*run[0]) if len(run) == 1 else _decode_payloads(run)
    sizes, counts = [r.step_size for r in records], [r.value_count for r in records]
    step_sizes = np.repeat(sizes, counts) if len(set(sizes)) > 1 else None
    target[:] = apply_record(records[0], direction, target, step_sizes)


def apply_step_files(content: memoryview, model: NDArray[np.uint8]) -> None:
    """Apply concatenated step files to a model file's bytes in place, or raise StepFileError."""
    try:
        for run in _iterate_runs(content):
            _apply_run(run, model)
    except (ValueError, KeyError, struct.error, zstandard.ZstdError) as error:
        raise StepFileError(f"cannot apply the step file: {error!r}") from error
