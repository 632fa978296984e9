"""One server's part in turning a round's coefficients into a durable model."""

import asyncio
import os
import uuid
from pathlib import Path

import numpy as np

from layerfair._support.concurrency import gather_or_cancel
from layerfair.compute import tasks
from layerfair.compute.assignment import assign_chunks, get_vector_layout, split_chunks, split_share
from layerfair.compute.messages import AssembleRequest, CombineRequest, JobRequest
from layerfair.compute.worker import WorkerPool
from layerfair.storage.layout import ObjectReference
from layerfair.storage.network import ShardNetwork
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema
from layerfair.tensors.model_file import get_model_header


class ModelService:
    def __init__(
        self, schema: ModelSchema, network: ShardNetwork, scratch: Scratch, pool: WorkerPool
    ) -> None:
        self._header = get_model_header(schema).encoded
        self._layout = get_vector_layout(schema, network.table.server_count)
        self._network = network
        self._scratch = scratch
        self._pool = pool

    async def combine_rows(self, request: CombineRequest) -> bytes:
        """Compute this server's chunks of the direction. Any earlier job is abandoned."""
        await self._delete_files("")
        with tasks.get_direction_path(self._scratch, request.job_id).open("xb") as file:
            file.truncate(self._layout.size)
        coefficients, pool = np.array(request.coefficients), self._pool
        await gather_or_cancel(
            pool.run(tasks.combine_chunks, request.job_id, request.row_ids, coefficients, chunks)
            for chunks in split_share(
                self._layout, request.owner_indexes, self._network.server_index, pool.task_count
            )
        )
        return b""

    async def assemble_model(self, request: AssembleRequest) -> bytes:
        """Build the whole next model, sync this server's shards, and return the model's digest.

        Every server needs the model for downloads anyway, so no shard crosses the network.
        """
        owners = [0] * self._layout.chunk_count
        for owner, share in assign_chunks(self._layout, request.owner_indexes).items():
            for chunk_index in share.home + share.substitute:
                owners[chunk_index] = owner
        models, pool = self._scratch.models, self._pool
        await models.ensure_cached(self._network, request.base)
        model_path = tasks.get_model_path(self._scratch, request.job_id)
        with model_path.open("xb") as file:
            file.write(self._header)
            file.truncate(request.model.size)
        await gather_or_cancel(
            pool.run(tasks.assemble_chunks, request, run[0], owners[run[0] : run[-1] + 1])
            for run in split_chunks(self._layout, range(len(owners)), pool.worker_count)
        )
        cache_path = model_path.with_suffix(".link")
        os.link(model_path, cache_path)
        shard_indexes = request.placement[self._network.server_index]
        direction_path = tasks.get_direction_path(self._scratch, request.job_id)
        digest, _, _ = await asyncio.gather(
            asyncio.to_thread(models.insert, cache_path, request.model.object_id),
            self._store_shards(model_path, request.model, shard_indexes),
            self._store_shards(direction_path, request.direction, shard_indexes),
        )
        return digest.encode()

    async def release_job(self, request: JobRequest) -> bytes:
        await self._delete_files(f"{request.job_id}.")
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
                    tasks.store_local_shards,
                    path,
                    reference,
                    shard_indexes,
                    writer_id,
                    phase[start::stride],
                )
                for start in range(min(stride, len(phase)))
            )

    async def _delete_files(self, name_prefix: str) -> None:
        # A glob would compile and cache a regular expression for every job ID.
        for path in list(self._scratch.jobs.iterdir()):
            if path.name.startswith(name_prefix):
                await asyncio.to_thread(path.unlink, missing_ok=True)
