"""Worker tasks that average versions, and turn the average into a candidate and its step.

The average is a file of float32 values in coordinate order, whose checksums the caller keeps.
Every tensor is cut at the same offsets from its start, so tied tensors keep equal bytes and share
their payloads.
"""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_digest

from layerfair.compute.worker import Worker
from layerfair.errors import UnavailableError
from layerfair.protocol.encodings import StepEncoding
from layerfair.storage.layout import ObjectReference
from layerfair.storage.model_cache import CachedModel
from layerfair.tensors import ModelSchema
from layerfair.tensors.candidates import (
    compute_candidate_change,
    get_candidate_bit_count,
    update_average,
)
from layerfair.tensors.model_file import get_model_header
from layerfair.tensors.schema import DTYPE_BY_CODE
from layerfair.tensors.step_file import PayloadEncoder, StepRecord, apply_record

_SEGMENT_VALUE_COUNT = 1 << 18
# A round's task waits for at most one batch, which takes about 20 ms.
_BATCH_VALUE_COUNT = 1 << 21


class Segment(NamedTuple):
    """The values of one step record, which start at `coordinate`."""

    coordinate: int
    record: StepRecord


def list_batches(schema: ModelSchema, encoding: StepEncoding) -> list[list[Segment]]:
    """Cut the tensors that are not frozen into segments, and group those into one batch a task."""
    locations = get_model_header(schema).locations
    batches: dict[int, list[Segment]] = {}
    for tensor in (tensor for tensor in schema.tensors if not tensor.is_frozen):
        for start in range(0, tensor.size, _SEGMENT_VALUE_COUNT):
            record = StepRecord(
                model_offset=locations[tensor.name].start + start * tensor.dtype.itemsize,
                value_count=min(_SEGMENT_VALUE_COUNT, tensor.size - start),
                dtype_code=tensor.dtype_code,
                is_variance=tensor.is_variance,
                bit_count=get_candidate_bit_count(schema, tensor, encoding),
                step_size=1.0,
                payload_offset=0,
                payload_size=0,
            )
            segment = Segment(tensor.start + start, record)
            batches.setdefault(segment.coordinate // _BATCH_VALUE_COUNT, []).append(segment)
    return list(batches.values())


def _read_values(model: CachedModel, record: StepRecord) -> NDArray[Any]:
    content = model.read(record.model_offset, record.model_stop)
    return np.frombuffer(content, DTYPE_BY_CODE[record.dtype_code])


def _read_average(
    file: BinaryIO, segment: Segment, checksums: Mapping[int, bytes]
) -> NDArray[np.float32]:
    content = os.pread(file.fileno(), 4 * segment.record.value_count, 4 * segment.coordinate)
    if xxh3_64_digest(content) != checksums[segment.coordinate]:
        raise UnavailableError(f"the average in {file.name} is corrupt, and will be restarted")
    return np.frombuffer(content, np.float32)


async def add_to_average(
    worker: Worker,
    path: Path,
    model: ObjectReference,
    weight: float,
    batch: Sequence[Segment],
    checksums: Mapping[int, bytes],
) -> dict[int, bytes]:
    """Move the average at `path` toward the cached `model`. Checksums are by coordinate."""
    new_checksums = {}
    with worker.scratch.models.open(model) as cached, path.open("r+b") as file:
        for segment in batch:
            average = _read_average(file, segment, checksums) if weight < 1 else None
            values = update_average(average, _read_values(cached, segment.record), weight)
            file.seek(4 * segment.coordinate)
            file.write(values.data)
            new_checksums[segment.coordinate] = xxh3_64_digest(values.data)
    return new_checksums


async def write_candidate(
    worker: Worker,
    average_path: Path,
    release: ObjectReference,
    model_path: Path,
    batch: Sequence[Segment],
    checksums: Mapping[int, bytes],
) -> list[tuple[bytes, bytes]]:
    """Write `release` plus its rounded difference to the average.

    Return each segment's payload, and the checksum of its written values.
    """
    results = []
    with (
        worker.scratch.models.open(release) as cached,
        average_path.open("rb") as average_file,
        model_path.open("r+b") as model_file,
    ):
        for segment in batch:
            record, base = segment.record, _read_values(cached, segment.record)
            change = compute_candidate_change(_read_average(average_file, segment, checksums), base)
            encoder = PayloadEncoder(record.bit_count)
            values = apply_record(record, encoder.append_values(change), base.view(np.uint8))
            model_file.seek(record.model_offset)
            model_file.write(values.data)
            results.append((encoder.build_payload(), xxh3_64_digest(values.data)))
    return results
