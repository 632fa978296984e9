"""One server's part in turning a round's coefficients into a durable model."""

import asyncio
from collections.abc import Callable, Mapping
from pathlib import Path

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair.compute import assembly, tasks
from layerfair.compute.assembly import ModelPart, PayloadSource, get_job_path, plan_step_file
from layerfair.compute.assignment import split_share
from layerfair.compute.messages import (
    AssembleRequest,
    AssembleResult,
    CombineRequest,
    JobRequest,
    RoundObjects,
)
from layerfair.compute.partial_file import PartialFile
from layerfair.compute.row_objects import get_row_encoding, get_tile_layout
from layerfair.compute.worker import WorkerPool
from layerfair.protocol.encodings import Encoding
from layerfair.storage.layout import ObjectReference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema
from layerfair.tensors.model_file import get_model_header
from layerfair.tensors.step_file import StepRecord, encode_table
from layerfair.tensors.tiles import get_tiling


def _get_direction_encoding(objects: RoundObjects) -> Encoding:
    return get_row_encoding(objects.direction.object_id) or "float32"


class ModelService:
    def __init__(
        self, schema: ModelSchema, network: ShardNetwork, scratch: Scratch, pool: WorkerPool
    ) -> None:
        self._header = get_model_header(schema).encoded
        self._schema = schema
        self._tiles = get_tiling(schema).tiles
        self._pieces = get_tiling(schema).pieces
        self._parts = assembly.split_model(schema, pool.worker_count)
        self._layout = get_tile_layout(schema, network.table.server_count)
        self._network = network
        self._scratch = scratch
        self._pool = pool

    async def combine_rows(self, request: CombineRequest) -> bytes:
        """Compute this server's pieces of the requested layers. Any other job is abandoned."""
        await self._delete_files(lambda job_id: job_id != request.job_id)
        get_job_path(self._scratch, request.job_id, "payloads").touch()
        calls, pool = [], self._pool
        for tile_indexes in split_share(
            self._layout, request.owner_indexes, self._network.server_index, pool.task_count
        ):
            pieces = [piece for index in tile_indexes for piece in self._tiles[index]]
            if pieces := [piece for piece in pieces if piece.tensor.layer_index in request.steps]:
                steps = {i: request.steps[i] for i in {p.tensor.layer_index for p in pieces}}
                indexes = sorted({piece.tile_index for piece in pieces})
                calls.append(
                    pool.run(tasks.combine_tiles, request.job_id, request.row_ids, steps, indexes)
                )
        return encode_json(tasks.merge_results(await gather_or_cancel(calls)))

    async def assemble_model(self, request: AssembleRequest) -> bytes:
        """Build the whole step, model and direction, and sync this server's shards of them.

        Every server needs the step and the model for downloads, so no shard crosses the network.
        The model's SHA-256 is serial and takes longest, so all other work runs beside it.
        """
        models, network = self._scratch.models, self._network
        await models.ensure_cached(network, request.base)
        records = plan_step_file(self._schema, request.step)
        paths = self._create_files(request, records)
        # The pool's queue is FIFO, so this limit lets shards be encoded between the parts.
        slots = asyncio.Semaphore(self._pool.worker_count)
        writes = [
            asyncio.create_task(self._write_part(request, records, part, slots))
            for part in self._parts
        ]
        model, step, direction = (
            PartialFile(paths[reference], reference, zip(offsets, writes, strict=True))
            for reference, offsets in self._list_first_offsets(request.objects, records).items()
        )
        shards = request.placement[network.server_index]
        stores = (
            file.store_shards(self._pool, network.get_layout(file.reference), shards)
            for file in (model, step, direction)
        )
        await gather_or_cancel([*writes, model.hash_content(), step.hash_content(), *stores])
        stored = [await asyncio.to_thread(file.move_to_cache, models) for file in (model, step)]
        return encode_json(AssembleResult(*stored))

    async def release_job(self, request: JobRequest) -> bytes:
        await self._delete_files(lambda job_id: job_id == request.job_id)
        return b""

    def _create_files(
        self, request: AssembleRequest, records: Mapping[int, StepRecord]
    ) -> dict[ObjectReference, Path]:
        """Create the job's files with their final sizes and their headers."""
        job_id, objects = request.job_id, request.objects
        paths = {
            objects.model: get_job_path(self._scratch, job_id, "model"),
            objects.step: get_job_path(self._scratch, job_id, "step"),
            objects.direction: get_job_path(self._scratch, job_id, "direction"),
        }
        prefixes = (self._header, encode_table(list(records.values()), objects.step.size), b"")
        self._scratch.models.recycle_file(paths[objects.model], request.base.reference.object_id)
        for (reference, path), prefix in zip(paths.items(), prefixes, strict=True):
            path.touch(exist_ok=reference is objects.model)
            with path.open("r+b") as file:
                file.write(prefix)
                file.truncate(reference.size)
        return paths

    async def _write_part(
        self,
        request: AssembleRequest,
        records: Mapping[int, StepRecord],
        part: ModelPart,
        slots: asyncio.Semaphore,
    ) -> None:
        base, encoding = request.base.reference, _get_direction_encoding(request.objects)
        async with slots:
            sources = {
                index: PayloadSource(records[index], payload.digest, payload.server_index)
                for index in part.piece_offsets
                if (payload := request.step.payloads.get(index))
            }
            await self._pool.run(
                assembly.assemble_part, request.job_id, base, encoding, part, sources
            )

    def _list_first_offsets(
        self, objects: RoundObjects, records: Mapping[int, StepRecord]
    ) -> dict[ObjectReference, list[int]]:
        """Return, by file, the lowest offset that each part writes, or else the file's size."""
        tile_size = get_tiling(self._schema).tile_sizes[_get_direction_encoding(objects)]
        changed = [part.piece_offsets.keys() & records.keys() for part in self._parts]
        return {
            objects.model: [part.model_start for part in self._parts],
            objects.step: [
                min([objects.step.size, *(records[i].payload_offset for i in indexes)])
                for indexes in changed
            ],
            objects.direction: [
                self._pieces[min(indexes)].tile_index * tile_size
                if indexes
                else objects.direction.size
                for indexes in changed
            ],
        }

    async def _delete_files(self, is_deleted: Callable[[str], bool]) -> None:
        """Delete the files whose job ID satisfies `is_deleted`."""
        for path in list(self._scratch.jobs.iterdir()):
            if is_deleted(path.stem):
                await asyncio.to_thread(path.unlink, missing_ok=True)
