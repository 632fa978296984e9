"""One server's part of each stage of a round's computation.

A job changes nothing that is agreed, so any coordinator may start one, and losing one costs time.
"""

import asyncio
import os
from collections.abc import Collection
from dataclasses import dataclass, field

import numpy as np
import safetensors.numpy

from layerfair.aggregation import LayerShape, LayerSolution, partition_layers, summarize_layers
from layerfair.compute import tasks
from layerfair.compute.assignment import ChunkShare, assign_chunks, get_vector_layout, split_chunks
from layerfair.compute.gram_cache import GramCache, add_triangles
from layerfair.compute.messages import (
    PARTIALS_PATH,
    AssembleRequest,
    CombineRequest,
    GramRequest,
    JobRequest,
    PartialsRequest,
    SolveRequest,
)
from layerfair.compute.triangles import Triangle, get_triangle_size, unpack_triangle
from layerfair.compute.worker import WorkerPool
from layerfair.concurrency import gather_or_cancel
from layerfair.errors import UnavailableError
from layerfair.peers import PeerClient
from layerfair.serialization import encode_json
from layerfair.storage.network import ShardNetwork
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema
from layerfair.tensors.model_file import get_model_header

_RETAINED_JOB_COUNT = 2
_TASKS_PER_WORKER = 2


@dataclass
class _Job:
    request: GramRequest
    partials: dict[int, Triangle]
    """By layer, over this server's chunks."""
    partitions: list[dict[int, tuple[LayerShape, Triangle]]] = field(default_factory=list)
    """The complete matrices of the layers that this server solves."""


class ComputeService:
    def __init__(
        self,
        schema: ModelSchema,
        network: ShardNetwork,
        control: PeerClient,
        scratch: Scratch,
        pool: WorkerPool,
    ) -> None:
        self._schema = schema
        self._network = network
        self._control = control
        self._scratch = scratch
        self._pool = pool
        self._layout = get_vector_layout(schema, network.table.server_count)
        self._layers = [LayerShape(one.name, one.size, one.is_buffer) for one in schema.layers]
        self._caches: dict[tuple[int, ...], GramCache] = {}
        self._jobs: dict[str, _Job] = {}
        self._is_substituting = False

    async def compute_grams(self, request: GramRequest) -> bytes:
        share = self._get_share(request)
        self._is_substituting = bool(share.substitute)
        chunk_sets = [chunks for chunks in (share.substitute, share.home) if chunks]
        for chunks in self._caches.keys() - chunk_sets:
            self._caches.pop(chunks).cancel()
        for chunks in chunk_sets:
            self._caches.setdefault(chunks, GramCache(self._pool, self._split(chunks)))
        caches = [self._caches[chunks] for chunks in chunk_sets]
        if request.job_id is None:
            await gather_or_cancel(cache.update(request.row_ids) for cache in caches)
            return b""
        parts = await gather_or_cancel(cache.get_triangles(request.row_ids) for cache in caches)
        while len(self._jobs) >= _RETAINED_JOB_COUNT:
            await self.release_job(JobRequest(next(iter(self._jobs))))
        self._jobs[request.job_id] = _Job(request, add_triangles(parts))
        return b""

    async def get_partials(self, request: PartialsRequest) -> bytes:
        partials = self._get_job(request).partials
        return safetensors.numpy.save(
            {str(index): partials[index] for index in request.layer_indexes if index in partials}
        )

    async def reduce_grams(self, request: JobRequest) -> bytes:
        """Sum all owners' partials of this server's layers, and return their summary, if any."""
        job = self._get_job(request)
        row_count, servers = len(job.request.row_ids), job.request.server_indexes
        rank = servers.index(self._network.server_index)
        partitions = partition_layers(self._layers, row_count)[rank :: len(servers)]
        layer_indexes = tuple(index for partition in partitions for index in partition)
        if not layer_indexes:
            return safetensors.numpy.save({})

        async def fetch_partials(owner: int) -> dict[int, Triangle]:
            if owner == self._network.server_index:
                return {i: job.partials[i] for i in layer_indexes if i in job.partials}
            body = encode_json(PartialsRequest(request.job_id, layer_indexes))
            response = await self._control.request(owner, PARTIALS_PATH, body)
            return {int(key): value for key, value in safetensors.numpy.load(response).items()}

        def summarize_partitions() -> bytes:
            totals, zero = add_triangles(parts), np.zeros(get_triangle_size(row_count))
            job.partitions = [
                {i: (self._layers[i], totals.get(i, zero)) for i in partition}
                for partition in partitions
            ]
            summary = sum(
                summarize_layers(
                    [layer for layer, _ in partition.values()],
                    [unpack_triangle(triangle, row_count) for _, triangle in partition.values()],
                )
                for partition in job.partitions
            )
            return safetensors.numpy.save({"summary": np.asarray(summary)})

        parts = await gather_or_cancel(map(fetch_partials, job.request.owner_indexes))
        return await asyncio.to_thread(summarize_partitions)

    async def solve_layers(self, request: SolveRequest) -> bytes:
        partitions, stride = self._get_job(request).partitions, self._pool.worker_count
        results = await gather_or_cancel(
            self._pool.run(
                tasks.solve_partitions, request.plan, request.assessment, partitions[start::stride]
            )
            for start in range(min(stride, len(partitions)))
        )
        solutions: dict[int, LayerSolution] = {
            k: v for result in results for k, v in result.items()
        }
        return encode_json(solutions)

    async def combine_rows(self, request: CombineRequest) -> bytes:
        job = self._get_job(request)
        job.partials, job.partitions = {}, []
        with tasks.get_direction_path(self._scratch, request.job_id).open("xb") as file:
            file.truncate(self._layout.size)
        share, coefficients = self._get_share(job.request), np.array(request.coefficients)
        await gather_or_cancel(
            self._pool.run(
                tasks.combine_chunks, request.job_id, job.request.row_ids, coefficients, chunks
            )
            for chunks in self._split(share.substitute) + self._split(share.home)
        )
        return b""

    async def assemble_model(self, request: AssembleRequest) -> bytes:
        """Build the whole next model, sync this server's shards, and return the model's digest.

        Every server needs the model for downloads anyway, so no shard crosses the network.
        """
        owners = [0] * self._layout.chunk_count
        shares = assign_chunks(self._layout, self._get_job(request).request.owner_indexes)
        for owner, share in shares.items():
            for chunk_index in share.home + share.substitute:
                owners[chunk_index] = owner
        models = self._scratch.models
        await models.ensure_cached(self._network, request.base)
        model_path = tasks.get_model_path(self._scratch, request.job_id)
        with model_path.open("xb") as file:
            file.write(get_model_header(self._schema).encoded)
            file.truncate(request.model.size)
        await gather_or_cancel(
            self._pool.run(tasks.assemble_chunks, request, run[0], owners[run[0] : run[-1] + 1])
            for run in split_chunks(self._layout, range(len(owners)), self._pool.worker_count)
        )
        cache_path = model_path.with_suffix(".link")
        os.link(model_path, cache_path)
        shard_indexes = request.placement[self._network.server_index]
        direction_path = tasks.get_direction_path(self._scratch, request.job_id)
        digest, _, _ = await asyncio.gather(
            asyncio.to_thread(models.insert, cache_path, request.model.object_id),
            self._pool.run(tasks.store_local_shards, model_path, request.model, shard_indexes),
            self._pool.run(
                tasks.store_local_shards, direction_path, request.direction, shard_indexes
            ),
        )
        return digest.encode()

    async def release_job(self, request: JobRequest) -> bytes:
        self._jobs.pop(request.job_id, None)
        for path in self._scratch.jobs.glob(f"{request.job_id}.*"):
            await asyncio.to_thread(path.unlink, missing_ok=True)
        return b""

    def delete_decoded_chunks(self, live_object_ids: Collection[str]) -> None:
        """Keep decoded chunks only of live objects, and only while their home server is away."""
        for path in self._scratch.decoded.iterdir():
            if path.name not in live_object_ids or not self._is_substituting:
                path.unlink(missing_ok=True)

    def _get_job(self, request: JobRequest) -> _Job:
        if request.job_id not in self._jobs:
            raise UnavailableError(
                f"job {request.job_id} is unknown; the server may have restarted"
            )
        return self._jobs[request.job_id]

    def _get_share(self, request: GramRequest) -> ChunkShare:
        shares = assign_chunks(self._layout, request.owner_indexes)
        return shares.get(self._network.server_index, ChunkShare((), ()))

    def _split(self, chunks: tuple[int, ...]) -> list[list[int]]:
        return split_chunks(self._layout, chunks, self._pool.worker_count * _TASKS_PER_WORKER)
