"""The work that runs in worker processes. Memory use is one block, whatever the model's size."""

import os
from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from layerfair._support.quorum import get_minority_count
from layerfair._support.serialization import encode_json
from layerfair.aggregation import (
    Assessment,
    LayerShape,
    LayerSolution,
    RoundPlan,
    accumulate_gram,
    combine_rows,
    solve_layers,
)
from layerfair.compute.assignment import COORDINATE_BYTES, get_coordinate_range
from layerfair.compute.messages import DIRECTION_PATH, AssembleRequest, DirectionRequest
from layerfair.compute.rows import RowLoader
from layerfair.compute.triangles import Triangle, pack_rows, unpack_triangle
from layerfair.compute.worker import Worker
from layerfair.rpc import gather_with_hedge
from layerfair.storage.codec import encode_stripes
from layerfair.storage.layout import Layout, ObjectReference
from layerfair.storage.scratch import Scratch
from layerfair.storage.shards import ShardWrite
from layerfair.tensors import apply_step
from layerfair.tensors.model_file import get_model_header

# This many rows of one chunk stay in a core's cache between being read and being summed.
_COMBINE_BATCH_ROWS = 8
# All workers fetch from all servers at once, and larger requests overflow the network's queues.
_ASSEMBLE_BATCH_CHUNKS = 32
# One unreachable source blocks every other server, so the stage's own hedge would never start.
_MIN_FETCH_HEDGE_SECONDS = 6.0


def get_direction_path(scratch: Scratch, job_id: str) -> Path:
    return scratch.jobs / f"{job_id}.direction"


def get_model_path(scratch: Scratch, job_id: str) -> Path:
    return scratch.jobs / f"{job_id}.model"


async def compute_gram_rows(
    worker: Worker, row_ids: Sequence[str], first_new_row: int, chunk_indexes: Sequence[int]
) -> dict[int, Triangle]:
    """Return by layer the packed Gram rows from `first_new_row` on, summed over these chunks."""
    segments = [
        (chunk_index, *segment)
        for chunk_index in chunk_indexes
        for segment in worker.schema.list_segments(
            *get_coordinate_range(worker.layout, chunk_index)
        )
    ]
    last_position_by_layer = {segment[1]: position for position, segment in enumerate(segments)}
    row_count = len(row_ids)
    grams: dict[int, NDArray[np.float64]] = defaultdict(lambda: np.zeros((row_count, row_count)))
    triangles = {}
    with RowLoader(worker, row_ids, chunk_indexes) as loader:
        block, loaded_index = loader.allocate_block(row_count), None
        for position, (chunk_index, layer_index, start, stop) in enumerate(segments):
            if chunk_index != loaded_index:
                await loader.load_chunk(chunk_index, range(row_count), block)
                loaded_index = chunk_index
            offset = get_coordinate_range(worker.layout, chunk_index)[0]
            columns = block[:, start - offset : stop - offset]
            accumulate_gram(grams[layer_index], columns, first_new_row)
            if position == last_position_by_layer[layer_index]:
                triangles[layer_index] = pack_rows(grams.pop(layer_index), first_new_row)
    return triangles


async def solve_partitions(
    worker: Worker,
    plan: RoundPlan,
    assessment: Assessment,
    partitions: Sequence[Mapping[int, tuple[LayerShape, Triangle]]],
) -> dict[int, LayerSolution]:
    solutions: dict[int, LayerSolution] = {}
    for partition in partitions:
        layers = [layer for layer, _ in partition.values()]
        grams = [unpack_triangle(triangle, len(plan.rows)) for _, triangle in partition.values()]
        solutions.update(zip(partition, solve_layers(plan, assessment, layers, grams), strict=True))
    return solutions


async def combine_chunks(
    worker: Worker,
    job_id: str,
    row_ids: Sequence[str],
    coefficients: NDArray[np.float64],
    chunk_indexes: Sequence[int],
) -> None:
    """Write these chunks of the direction into the job's direction file."""
    with (
        RowLoader(worker, row_ids, chunk_indexes) as loader,
        get_direction_path(worker.scratch, job_id).open("r+b") as file,
    ):
        block = loader.allocate_block(_COMBINE_BATCH_ROWS)
        for chunk_index in chunk_indexes:
            offset, chunk_stop = get_coordinate_range(worker.layout, chunk_index)
            segments = worker.schema.list_segments(offset, chunk_stop)
            used_coefficients = coefficients[[layer_index for layer_index, _, _ in segments]]
            direction = np.zeros(chunk_stop - offset)
            # Fixed row batches give tied tensors in different chunks the same rounding.
            for first_row in range(0, len(row_ids), _COMBINE_BATCH_ROWS):
                rows = slice(first_row, first_row + _COMBINE_BATCH_ROWS)
                if not used_coefficients[:, rows].any():
                    continue
                row_indexes = range(len(row_ids))[rows]
                await loader.load_chunk(chunk_index, row_indexes, block)
                for layer_index, start, stop in segments:
                    columns = slice(start - offset, stop - offset)
                    direction[columns] += combine_rows(
                        coefficients[layer_index, rows], block[: len(row_indexes), columns]
                    )
            file.seek(offset * COORDINATE_BYTES)
            file.write(direction.astype(np.float32).data)


def read_direction_chunks(scratch: Scratch, layout: Layout, request: DirectionRequest) -> bytes:
    with get_direction_path(scratch, request.job_id).open("rb", buffering=0) as file:
        return b"".join(
            os.pread(file.fileno(), layout.chunk_size, index * layout.chunk_size)
            for index in request.chunk_indexes
        )


async def assemble_chunks(
    worker: Worker, request: AssembleRequest, first_chunk: int, chunk_owners: Sequence[int]
) -> None:
    """Fetch consecutive chunks of the direction from their owners, and apply them to the base."""
    locations = get_model_header(worker.schema).locations
    with (
        worker.scratch.models.open(request.base.reference) as base,
        get_direction_path(worker.scratch, request.job_id).open("r+b") as direction_file,
        get_model_path(worker.scratch, request.job_id).open("r+b") as model_file,
    ):
        for position in range(0, len(chunk_owners), _ASSEMBLE_BATCH_CHUNKS):
            owners = chunk_owners[position : position + _ASSEMBLE_BATCH_CHUNKS]
            direction = await _fetch_direction(
                worker, request.job_id, first_chunk + position, owners
            )
            offset = get_coordinate_range(worker.layout, first_chunk + position)[0]
            direction_file.seek(offset * COORDINATE_BYTES)
            direction_file.write(direction.data)
            for tensor, start, stop in worker.schema.iterate_tensors(
                offset, offset + len(direction)
            ):
                item_size = tensor.dtype.itemsize
                byte_start = locations[tensor.name].start + (start - tensor.start) * item_size
                content = base.read(byte_start, byte_start + (stop - start) * item_size)
                values = apply_step(
                    tensor,
                    np.frombuffer(content, tensor.dtype),
                    direction[start - offset : stop - offset],
                    request.steps[tensor.layer_index],
                )
                model_file.seek(byte_start)
                model_file.write(values.view(np.uint8).data)


async def _fetch_direction(
    worker: Worker, job_id: str, first_chunk: int, owners: Sequence[int]
) -> NDArray[np.float32]:
    layout, network = worker.layout, worker.network
    start = get_coordinate_range(layout, first_chunk)[0]
    stop = get_coordinate_range(layout, first_chunk + len(owners) - 1)[1]
    direction = np.empty(stop - start, np.float32)

    async def fetch_from(owner: int) -> None:
        chunks = tuple(first_chunk + i for i, index in enumerate(owners) if index == owner)
        request = DirectionRequest(job_id, chunks)
        if owner == network.server_index:
            content = read_direction_chunks(worker.scratch, layout, request)
        else:
            content = await network.peers.request(owner, DIRECTION_PATH, encode_json(request))
        values = np.frombuffer(content, np.float32)
        for chunk_index in chunks:
            chunk_start, chunk_stop = get_coordinate_range(layout, chunk_index)
            direction[chunk_start - start : chunk_stop - start] = values[: chunk_stop - chunk_start]
            values = values[chunk_stop - chunk_start :]

    fetches = {owner: fetch_from(owner) for owner in set(owners)}
    required_count = len(fetches) - get_minority_count(network.table.server_count)
    _, errors = await gather_with_hedge(
        network.table, fetches, max(1, required_count), _MIN_FETCH_HEDGE_SECONDS, stop_on_error=True
    )
    if errors:
        raise next(iter(errors.values()))
    return direction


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
