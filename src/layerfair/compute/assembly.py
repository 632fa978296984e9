"""Worker tasks that build the model and the direction from the step's payloads."""

import itertools
import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, Literal

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128_hexdigest

from layerfair.compute.messages import StepDescription
from layerfair.compute.row_objects import get_row_encoding
from layerfair.compute.worker import Worker
from layerfair.errors import UnavailableError
from layerfair.storage.codec import Buffer, encode_stripes
from layerfair.storage.layout import Layout, ObjectReference
from layerfair.storage.model_cache import BLOCK_BYTES
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardStore, ShardWrite
from layerfair.tensors import ModelSchema
from layerfair.tensors.dither import DITHERED_CODES, compute_dither
from layerfair.tensors.header import TensorLocation
from layerfair.tensors.model_file import get_model_header
from layerfair.tensors.quantization import (
    Encoding,
    dequantize_values,
    encode_values,
    get_encoded_size,
    pack_blocks,
)
from layerfair.tensors.step_file import (
    PayloadLayout,
    StepRecord,
    apply_record,
    decode_payload,
    read_blocks,
)
from layerfair.tensors.tiles import Piece, get_tiling

# A payload exceeds its piece's float32 size by less than this: one padded block and a frame header.
_PAYLOAD_OVERHEAD_BYTES = 256
_MAX_PART_TILE_COUNT = 64
# A part's fixed costs are its task, and appending to the direction's shards.
_MIN_PART_TILE_COUNT = 20
# Hashing starts once the first part is written, so each worker has several.
_PARTS_PER_WORKER = 3
_COPY_BYTES = 16 * BLOCK_BYTES


@dataclass(frozen=True)
class PayloadSource:
    record: StepRecord
    digest: str
    server_index: int


@dataclass(frozen=True)
class ModelPart:
    """What one task writes: the pieces of some stripes of tiles, or ranges of frozen tensors."""

    stripes: range
    piece_offsets: dict[int, int]
    """The offset in the model file, by piece index."""
    frozen_ranges: tuple[range, ...] = ()

    @property
    def model_start(self) -> int:
        starts = [*self.piece_offsets.values(), *(span.start for span in self.frozen_ranges)]
        return min(starts, default=0)


@dataclass(frozen=True)
class PartTarget:
    """The arguments that all parts of a job share."""

    job_id: str
    base: ObjectReference
    direction: ObjectReference
    shard_indexes: frozenset[int]


def split_model(schema: ModelSchema, layout: Layout, worker_count: int) -> list[ModelPart]:
    """Return parts that cover the model file after its header, ordered by `model_start`."""
    locations, tiles = get_model_header(schema).locations, get_tiling(schema).tiles
    tile_count = -(-len(tiles) // (_PARTS_PER_WORKER * worker_count))
    tile_count = min(_MAX_PART_TILE_COUNT, max(_MIN_PART_TILE_COUNT, tile_count))
    parts, stripe_count = [], -(-tile_count // layout.data_count)
    for first in range(0, layout.stripe_count, stripe_count):
        stripes = range(first, min(first + stripe_count, layout.stripe_count))
        run = tiles[first * layout.data_count : stripes.stop * layout.data_count]
        offsets = {p.index: _get_model_offset(p, locations) for tile in run for p in tile}
        parts.append(ModelPart(stripes, offsets))
    frozen_names = {tensor.name for tensor in schema.tensors if tensor.is_frozen}
    spans = (
        range(start, min(location.stop, start + _COPY_BYTES))
        for name, location in locations.items()
        if name in frozen_names
        for start in range(location.start, location.stop, _COPY_BYTES)
    )
    for _, group in itertools.groupby(spans, lambda span: span.start // _COPY_BYTES):
        parts.append(ModelPart(range(0), {}, tuple(group)))
    return sorted(parts, key=lambda part: part.model_start)


def _get_model_offset(piece: Piece, locations: Mapping[str, TensorLocation]) -> int:
    return locations[piece.tensor.name].start + piece.start * piece.tensor.dtype.itemsize


def get_job_path(
    scratch: Scratch, job_id: str, kind: Literal["payloads", "sums", "step", "model"]
) -> Path:
    return scratch.jobs / f"{job_id}.{kind}"


def get_payload_offset(piece: Piece) -> int:
    """Return where the server that computes `piece` keeps it in its sparse file of payloads."""
    coordinate = piece.tensor.start + piece.start
    return get_encoded_size(coordinate, "float32") + piece.index * _PAYLOAD_OVERHEAD_BYTES


def _is_dithered(schema: ModelSchema, step: StepDescription) -> bool:
    pieces = get_tiling(schema).pieces
    return any(pieces[index].tensor.dtype_code in DITHERED_CODES for index in step.payloads)


def get_step_file_size(schema: ModelSchema, step: StepDescription) -> int:
    layout = PayloadLayout(len(step.payloads), _is_dithered(schema, step))
    for payload in step.payloads.values():
        layout.add_payload(payload.digest, payload.size)
    return layout.file_size


def plan_step_file(schema: ModelSchema, step: StepDescription) -> dict[int, StepRecord]:
    """Return the records by piece index."""
    locations, pieces = get_model_header(schema).locations, get_tiling(schema).pieces
    records: dict[int, StepRecord] = {}
    is_dithered = _is_dithered(schema, step)
    layout = PayloadLayout(len(step.payloads), is_dithered)
    for index, payload in sorted(step.payloads.items()):
        piece, tensor = pieces[index], pieces[index].tensor
        records[index] = StepRecord(
            model_offset=_get_model_offset(piece, locations),
            value_count=piece.size,
            dtype_code=tensor.dtype_code,
            is_variance=tensor.is_variance,
            bit_count=payload.bit_count,
            step_size=step.step_sizes[tensor.layer_index],
            payload_offset=layout.add_payload(payload.digest, payload.size),
            payload_size=payload.size,
            dither=compute_dither(step.version, piece.start) if is_dithered else None,
        )
    return records


def _write_new_pages(file: BinaryIO, content: memoryview) -> None:
    """Write to a hole of a file that all workers share.

    A write locks the file while it allocates pages. Reading first allocates them in parallel.
    """
    os.pread(file.fileno(), len(content), file.tell())
    file.write(content)


async def assemble_part(
    worker: Worker, target: PartTarget, part: ModelPart, sources: Mapping[int, PayloadSource]
) -> dict[int, bytes]:
    """Write `part` of the model and the direction's shards, from payloads in the step file.

    A piece without a source is unchanged. The direction's last stripe would seal its shards, so it
    is returned instead, by shard index.
    """
    pieces, scratch = [worker.tiling.pieces[index] for index in part.piece_offsets], worker.scratch
    layout = worker.network.get_layout(target.direction)
    encoding = get_row_encoding(target.direction.object_id) or "float32"
    first_tile = part.stripes.start * layout.data_count
    tiles = np.zeros((len(part.stripes) * layout.data_count, layout.chunk_size), np.uint8)
    with (
        scratch.models.open(target.base) as base_model,
        get_job_path(scratch, target.job_id, "step").open("rb", buffering=0) as step_file,
        get_job_path(scratch, target.job_id, "model").open("r+b") as model_file,
    ):

        def write_piece(piece: Piece, content: memoryview) -> None:
            if source := sources.get(piece.index):
                record = source.record
                payload = os.pread(step_file.fileno(), record.payload_size, record.payload_offset)
                verify_payload(piece, payload, source.digest, worker.network.server_index)
                direction, encoded = _convert_payload(record, payload, piece.get_encoding(encoding))
                tiles[piece.tile_index - first_tile, piece.get_byte_range(encoding)] = encoded
                content = apply_record(record, direction, np.frombuffer(content, np.uint8)).data
            _write_new_pages(model_file, content)

        for run in _list_adjacent_runs(pieces, part.piece_offsets):
            start = model_file.seek(part.piece_offsets[run[0].index])
            content = base_model.read(start, start + sum(map(_count_bytes, run)))
            for piece in run:
                write_piece(piece, content[: _count_bytes(piece)])
                content = content[_count_bytes(piece) :]
        for span in part.frozen_ranges:
            model_file.seek(span.start)
            _write_new_pages(model_file, base_model.read(span.start, span.stop))
    return _store_direction(worker, target, part.stripes, tiles) if part.stripes else {}


def _count_bytes(piece: Piece) -> int:
    return piece.size * piece.tensor.dtype.itemsize


def _list_adjacent_runs(pieces: Sequence[Piece], offsets: Mapping[int, int]) -> list[list[Piece]]:
    """Group the pieces that are adjacent in the model file, since a read verifies whole blocks."""
    runs: list[list[Piece]] = []
    stop = None
    for piece in sorted(pieces, key=lambda piece: offsets[piece.index]):
        if offsets[piece.index] != stop:
            runs.append([])
        runs[-1].append(piece)
        stop = offsets[piece.index] + _count_bytes(piece)
    return runs


def _convert_payload(
    record: StepRecord, payload: bytes, encoding: Encoding
) -> tuple[NDArray[np.float32], NDArray[np.uint8]]:
    """Return the payload's direction, and its bytes in a row of `encoding`."""
    if record.bit_count <= 8:  # These codes fit in the int8 encoding unchanged.
        codes, scales = read_blocks(record, payload)
        direction = dequantize_values(codes, scales, record.value_count)
        return direction, pack_blocks(codes, scales, encoding)
    direction = decode_payload(record, payload)
    return direction, encode_values(direction, encoding, "nearest")


def _store_direction(
    worker: Worker, target: PartTarget, stripes: range, tiles: NDArray[np.uint8]
) -> dict[int, bytes]:
    layout, content = worker.network.get_layout(target.direction), tiles.reshape(-1).data
    object_id = target.direction.object_id
    shards = encode_stripes(object_id, layout, stripes, content, target.shard_indexes)
    size = (layout.stripe_count - 1 - stripes.start) * layout.record_size
    leading = {index: records[:size] for index, records in shards.items()}
    append_direction(worker.network.local, target, stripes.start, leading)
    return {i: bytes(records[size:]) for i, records in shards.items() if len(records) > size}


def append_direction(
    store: ShardStore, target: PartTarget, first_stripe: int, shards: Mapping[int, Buffer]
) -> None:
    for index in target.shard_indexes:
        store.append(
            ShardWrite(target.direction, index, target.job_id, first_stripe), shards[index]
        )


def verify_payload(piece: Piece, payload: Buffer, digest: str, server_index: int) -> None:
    if xxh3_128_hexdigest(payload) != digest:
        raise UnavailableError(
            f"piece {piece.index} of the step is corrupt on server-{server_index + 1}"
        )
