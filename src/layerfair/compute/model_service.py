"""One server's part in turning a round's coefficients into a durable model."""

import asyncio
import os
import uuid
from collections.abc import Callable
from pathlib import Path

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair.compute import assembly, tasks
from layerfair.compute.assembly import PayloadSource, get_job_path, plan_step_file
from layerfair.compute.assignment import split_chunks, split_share
from layerfair.compute.messages import AssembleRequest, AssembleResult, CombineRequest, JobRequest
from layerfair.compute.row_objects import get_row_encoding, get_tile_layout
from layerfair.compute.worker import WorkerPool
from layerfair.errors import UnavailableError
from layerfair.storage.layout import ObjectReference, StoredModel
from layerfair.storage.network import ShardNetwork
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema
from layerfair.tensors.model_file import get_model_header
from layerfair.tensors.step_file import encode_table
from layerfair.tensors.tiles import get_tiling


class ModelService:
    def __init__(
        self, schema: ModelSchema, network: ShardNetwork, scratch: Scratch, pool: WorkerPool
    ) -> None:
        self._header = get_model_header(schema).encoded
        self._schema = schema
        self._tiles = get_tiling(schema).tiles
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
        """
        models, objects = self._scratch.models, request.objects
        await models.ensure_cached(self._network, request.base)
        paths = await self._write_files(request)

        def insert_file(reference: ObjectReference) -> StoredModel:
            link_path = paths[reference].with_name(f"{paths[reference].name}-link")
            os.link(paths[reference], link_path)
            return StoredModel(reference, models.insert(link_path, reference.object_id))

        shards = request.placement[self._network.server_index]
        model, step, _ = await asyncio.gather(
            asyncio.to_thread(insert_file, objects.model),
            asyncio.to_thread(insert_file, objects.step),
            gather_or_cancel(self._store_shards(paths[key], key, shards) for key in paths),
        )
        # Another coordinator's job may have recycled the file, and overwritten it as it was read.
        if not models.contains(objects.model):
            raise UnavailableError(f"{objects.model.object_id} was evicted while it was stored")
        return encode_json(AssembleResult(model, step))

    async def _write_files(self, request: AssembleRequest) -> dict[ObjectReference, Path]:
        job_id, objects, base = request.job_id, request.objects, request.base.reference
        records, step_size = plan_step_file(self._schema, request.step)
        paths = {
            objects.model: get_job_path(self._scratch, job_id, "model"),
            objects.step: get_job_path(self._scratch, job_id, "step"),
            objects.direction: get_job_path(self._scratch, job_id, "direction"),
        }
        prefixes = (self._header, encode_table(list(records.values()), step_size), b"")
        self._scratch.models.recycle_file(paths[objects.model], base.object_id)
        for (reference, path), prefix in zip(paths.items(), prefixes, strict=True):
            path.touch(exist_ok=reference is objects.model)
            with path.open("r+b") as file:
                file.write(prefix)
                file.truncate(reference.size)
        encoding, pool = get_row_encoding(objects.direction.object_id) or "float32", self._pool
        calls = [pool.run(assembly.copy_frozen_tensors, job_id, base)]
        for indexes in split_chunks(self._layout, range(len(self._tiles)), pool.worker_count):
            sources = {
                piece.index: PayloadSource(
                    records[piece.index], payload.digest, payload.server_index
                )
                for index in indexes
                for piece in self._tiles[index]
                if (payload := request.step.payloads.get(piece.index))
            }
            calls.append(
                pool.run(assembly.assemble_tiles, job_id, base, encoding, indexes, sources)
            )
        await gather_or_cancel(calls)
        return paths

    async def release_job(self, request: JobRequest) -> bytes:
        await self._delete_files(lambda job_id: job_id == request.job_id)
        return b""

    async def _store_shards(
        self, path: Path, reference: ObjectReference, shard_indexes: frozenset[int]
    ) -> None:
        """The first batch creates a shard and the last seals it. The others run in parallel."""
        batches, writer_id = self._network.get_layout(reference).list_batches(), uuid.uuid4().hex
        stride = max(1, self._pool.worker_count // 2)
        for phase in (batches[:1], batches[1:-1], batches[1:][-1:]):
            await gather_or_cancel(
                self._pool.run(
                    assembly.store_local_shards,
                    path,
                    reference,
                    shard_indexes,
                    writer_id,
                    phase[start::stride],
                )
                for start in range(min(stride, len(phase)))
            )

    async def _delete_files(self, is_deleted: Callable[[str], bool]) -> None:
        """Delete the files whose job ID satisfies `is_deleted`."""
        for path in list(self._scratch.jobs.iterdir()):
            if is_deleted(path.stem):
                await asyncio.to_thread(path.unlink, missing_ok=True)
