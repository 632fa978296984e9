"""Worker tasks that gather the step's payloads, and build the step, model and direction files."""

import itertools
import os
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, Literal

import numpy as np
from xxhash import xxh3_128_hexdigest

from layerfair._support.quorum import get_minority_count
from layerfair._support.serialization import encode_json
from layerfair.compute.messages import PAYLOADS_PATH, PayloadsRequest, StepDescription
from layerfair.compute.worker import Worker
from layerfair.errors import UnavailableError
from layerfair.rpc.hedging import gather_with_hedge, merge_errors
from layerfair.rpc.timing import FETCH_HEDGE_SECONDS
from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import ObjectReference
from layerfair.storage.model_cache import BLOCK_BYTES
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardWrite
from layerfair.tensors import ModelSchema
from layerfair.tensors.dither import DITHERED_CODES, compute_dither
from layerfair.tensors.model_file import get_model_header
from layerfair.tensors.quantization import (
    Encoding,
    dequantize_values,
    encode_values,
    get_encoded_size,
    pack_blocks,
)
from layerfair.tensors.step_file import (
    StepRecord,
    apply_record,
    decode_payload,
    get_table_size,
    read_blocks,
)
from layerfair.tensors.tiles import Piece, get_tiling

# A payload exceeds its piece's float32 size by less than this: one padded block and a frame header.
_PAYLOAD_OVERHEAD_BYTES = 256
# All workers fetch from all servers at once, and larger requests overflow the network's queues.
_BATCH_TILE_COUNT = 64


@dataclass(frozen=True)
class PayloadSource:
    record: StepRecord
    digest: str
    server_index: int


def get_job_path(
    scratch: Scratch, job_id: str, kind: Literal["payloads", "step", "model", "direction"]
) -> Path:
    return scratch.jobs / f"{job_id}.{kind}"


def get_payload_offset(piece: Piece) -> int:
    """Return where the server that computes `piece` keeps it in its sparse file of payloads."""
    coordinate = piece.tensor.start + piece.start
    return get_encoded_size(coordinate, "float32") + piece.index * _PAYLOAD_OVERHEAD_BYTES


def read_payloads(scratch: Scratch, request: PayloadsRequest) -> bytes:
    with get_job_path(scratch, request.job_id, "payloads").open("rb", buffering=0) as file:
        return b"".join(os.pread(file.fileno(), size, offset) for offset, size in request.extents)


def plan_step_file(schema: ModelSchema, step: StepDescription) -> tuple[dict[int, StepRecord], int]:
    """Return the records by piece index, and the file's size. Equal payloads are stored once."""
    locations, pieces = get_model_header(schema).locations, get_tiling(schema).pieces
    records: dict[int, StepRecord] = {}
    offset_by_digest: dict[str, int] = {}
    is_dithered = any(pieces[index].tensor.dtype_code in DITHERED_CODES for index in step.payloads)
    file_size = get_table_size(len(step.payloads), is_dithered)
    for index, payload in sorted(step.payloads.items()):
        piece, tensor = pieces[index], pieces[index].tensor
        if payload.digest not in offset_by_digest:
            offset_by_digest[payload.digest] = file_size
            file_size += payload.size
        records[index] = StepRecord(
            model_offset=locations[tensor.name].start + piece.start * tensor.dtype.itemsize,
            value_count=piece.size,
            dtype_code=tensor.dtype_code,
            is_variance=tensor.is_variance,
            bit_count=payload.bit_count,
            step_size=step.step_sizes[tensor.layer_index],
            payload_offset=offset_by_digest[payload.digest],
            payload_size=payload.size,
            dither=compute_dither(step.version, piece.start) if is_dithered else None,
        )
    return records, file_size


def _write_new_pages(file: BinaryIO, content: memoryview) -> None:
    """Write to a hole of a file that all workers share.

    A write locks the file while it allocates pages. Reading first allocates them in parallel.
    """
    os.pread(file.fileno(), len(content), file.tell())
    file.write(content)


async def assemble_tiles(
    worker: Worker,
    job_id: str,
    base: ObjectReference,
    direction_encoding: Encoding,
    tile_indexes: Sequence[int],
    sources: Mapping[int, PayloadSource],
) -> None:
    """Write these consecutive tiles of the three files. A piece without a source is unchanged."""
    locations, scratch = get_model_header(worker.schema).locations, worker.scratch
    tile_size = worker.tiling.tile_sizes[direction_encoding]
    with (
        scratch.models.open(base) as base_model,
        get_job_path(scratch, job_id, "step").open("r+b") as step_file,
        get_job_path(scratch, job_id, "model").open("r+b") as model_file,
        get_job_path(scratch, job_id, "direction").open("r+b") as direction_file,
    ):

        def write_piece(piece: Piece, content: memoryview, payload: memoryview | None) -> None:
            if payload is not None:
                record = sources[piece.index].record
                step_file.seek(record.payload_offset)
                _write_new_pages(step_file, payload)
                if record.bit_count <= 8:  # These codes fit in the int8 encoding unchanged.
                    codes, scales = read_blocks(record, payload)
                    direction = dequantize_values(codes, scales, piece.size)
                    encoded = pack_blocks(codes, scales, direction_encoding)
                else:
                    direction = decode_payload(record, payload)
                    encoded = encode_values(
                        direction, piece.get_encoding(direction_encoding), "nearest"
                    )
                direction_file.seek(
                    piece.tile_index * tile_size + piece.offsets[direction_encoding]
                )
                _write_new_pages(direction_file, encoded.data)
                content = apply_record(record, direction, np.frombuffer(content, np.uint8)).data
            _write_new_pages(model_file, content)

        for first in range(0, len(tile_indexes), _BATCH_TILE_COUNT):
            batch = tile_indexes[first : first + _BATCH_TILE_COUNT]
            pieces = [piece for index in batch for piece in worker.tiling.tiles[index]]
            payloads = await _fetch_payloads(worker, job_id, pieces, sources)
            for tensor, group in itertools.groupby(pieces, lambda piece: piece.tensor):
                run, item_size = list(group), tensor.dtype.itemsize
                start = locations[tensor.name].start + run[0].start * item_size
                content = base_model.read(start, start + (run[-1].stop - run[0].start) * item_size)
                model_file.seek(start)
                for piece in run:
                    write_piece(piece, content[: piece.size * item_size], payloads.get(piece.index))
                    content = content[piece.size * item_size :]


async def _fetch_payloads(
    worker: Worker, job_id: str, pieces: Sequence[Piece], sources: Mapping[int, PayloadSource]
) -> dict[int, memoryview]:
    """Return the verified payloads by piece index."""
    network, payloads = worker.network, {}
    changed = [(piece, sources[piece.index]) for piece in pieces if piece.index in sources]

    async def fetch_from(server_index: int) -> None:
        owned = [pair for pair in changed if pair[1].server_index == server_index]
        extents = tuple((get_payload_offset(p), source.record.payload_size) for p, source in owned)
        request = PayloadsRequest(job_id, extents)
        content = memoryview(
            read_payloads(worker.scratch, request)
            if server_index == network.server_index
            else await network.peers.request(server_index, PAYLOADS_PATH, encode_json(request))
        )
        for piece, source in owned:
            size = source.record.payload_size
            payloads[piece.index], content = content[:size], content[size:]
            if xxh3_128_hexdigest(payloads[piece.index]) != source.digest:
                name = worker.config.servers[server_index].name
                raise UnavailableError(f"piece {piece.index} of the step is corrupt on {name}")

    fetches = {index: fetch_from(index) for index in {source.server_index for _, source in changed}}
    required_count = len(fetches) - get_minority_count(network.table.server_count)
    # One unreachable source blocks every other server, so the stage's own hedge would never start.
    _, errors = await gather_with_hedge(
        network.table, fetches, max(1, required_count), FETCH_HEDGE_SECONDS
    )
    if errors:
        raise merge_errors(errors)
    return payloads


async def copy_frozen_tensors(worker: Worker, job_id: str, base: ObjectReference) -> None:
    locations = get_model_header(worker.schema).locations
    with (
        worker.scratch.models.open(base) as base_model,
        get_job_path(worker.scratch, job_id, "model").open("r+b") as model_file,
    ):
        for location in (locations[t.name] for t in worker.schema.tensors if t.is_frozen):
            model_file.seek(location.start)
            for start in range(location.start, location.stop, 8 * BLOCK_BYTES):
                stop = min(location.stop, start + 8 * BLOCK_BYTES)
                model_file.write(base_model.read(start, stop))


async def store_local_shards(
    worker: Worker,
    path: Path,
    reference: ObjectReference,
    shard_indexes: frozenset[int],
    writer_id: str,
    batches: Sequence[range],
) -> None:
    """Encode these batches of this server's shards, from an object whose content is in `path`."""
    layout, object_id = worker.network.get_layout(reference), reference.object_id
    with path.open("rb", buffering=0) as file:
        for stripes in batches:
            start, stop = layout.get_byte_range(stripes)
            content = os.pread(file.fileno(), stop - start, start)
            if len(content) != stop - start:
                raise OSError(f"{path} ends before byte {stop}")
            shards = encode_stripes(object_id, layout, stripes, content, shard_indexes)
            for shard_index, records in shards.items():
                write = ShardWrite(reference, shard_index, writer_id, stripes.start)
                worker.network.local.append(write, records)
