"""One server's part in turning a round's coefficients into a durable model."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from pathlib import Path

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair.compute import assembly, payload_fetching
from layerfair.compute.assembly import (
    ModelPart,
    PartTarget,
    PayloadSource,
    append_direction,
    get_job_path,
    plan_step_file,
)
from layerfair.compute.messages import (
    AssembleRequest,
    AssembleResult,
    JobRequest,
)
from layerfair.compute.partial_file import PartialFile
from layerfair.compute.row_objects import get_tile_layout
from layerfair.compute.worker import WorkerPool
from layerfair.storage.network import ShardNetwork
from layerfair.storage.scratch import Scratch
from layerfair.tensors import ModelSchema
from layerfair.tensors.model_file import get_model_header
from layerfair.tensors.step_file import StepRecord, encode_table
from layerfair.tensors.tiles import get_tiling


class ModelService:
    def __init__(
        self, schema: ModelSchema, network: ShardNetwork, scratch: Scratch, pool: WorkerPool
    ) -> None:
        self._header = get_model_header(schema).encoded
        self._schema = schema
        self._layout = get_tile_layout(schema, network.table.server_count)
        self._parts = assembly.split_model(schema, self._layout, pool.worker_count)
        self._network = network
        self._scratch = scratch
        self._pool = pool

    async def delete_other_jobs(self, job_id: str) -> None:
        await self._delete_files(lambda other_id: other_id != job_id)

    async def assemble_model(self, request: AssembleRequest) -> bytes:
        """Build the whole step, model and direction, and sync this server's shards of them.

        Every server needs the step and the model for downloads, so no shard crosses the network.
        The model's SHA-256 is serial and takes longest, so all other work runs beside it.
        """
        models, network = self._scratch.models, self._network
        await models.ensure_cached(network, request.base)
        shards, direction = request.placement[network.server_index], request.objects.direction
        target = PartTarget(request.job_id, request.base.reference, direction, shards)
        records = plan_step_file(self._schema, request.step)
        model_path, step_path = await asyncio.to_thread(
            self._create_files, request, target, records
        )
        # The pool's queue is FIFO, so this limit lets shards be encoded between the parts.
        slots = asyncio.Semaphore(self._pool.worker_count)
        sources = {
            index: PayloadSource(records[index], payload.digest, payload.server_index)
            for index, payload in request.step.payloads.items()
        }

        fetch_slots = asyncio.Semaphore(payload_fetching.CONCURRENT_GROUP_COUNT)
        pieces = get_tiling(self._schema).pieces

        async def gather_payloads(indexes: Sequence[int]) -> None:
            group = [(pieces[index], sources[index]) for index in indexes]
            async with fetch_slots:
                await payload_fetching.gather_payloads(network, self._scratch, target.job_id, group)

        groups = payload_fetching.group_payloads(sources, request.objects.step.size)
        gathers = {asyncio.create_task(gather_payloads(group)): group for group in groups}
        step_starts = {task: records[group[0]].payload_offset for task, group in gathers.items()}

        async def write_part(part: ModelPart) -> dict[int, bytes]:
            changes = {index: sources[index] for index in part.piece_offsets if index in sources}
            last_offset = max((records[index].payload_offset for index in changes), default=-1)
            for task, start in step_starts.items():
                if start <= last_offset:
                    await task
            async with slots:
                return await self._pool.run(assembly.assemble_part, target, part, changes)

        writes = {asyncio.create_task(write_part(part)): part for part in self._parts}
        model_starts = {write: part.model_start for write, part in writes.items()}
        files = (
            PartialFile(model_path, request.objects.model, model_starts),
            PartialFile(step_path, request.objects.step, step_starts),
        )
        hashes = (file.hash_content() for file in files)
        stores = (file.store_shards(self._pool, network, shards) for file in files)
        seal = self._seal_direction(target, writes)
        # The disk reserve covers the saved sums or the new files, but not both.
        sums_path = get_job_path(self._scratch, request.job_id, "sums")
        deletion = asyncio.to_thread(sums_path.unlink, missing_ok=True)
        await gather_or_cancel([deletion, *gathers, *writes, *hashes, *stores, seal])
        stored = [await asyncio.to_thread(file.move_to_cache, models) for file in files]
        return encode_json(AssembleResult(*stored))

    async def release_job(self, request: JobRequest) -> bytes:
        await self._delete_files(lambda job_id: job_id == request.job_id)
        return b""

    def _create_files(
        self, request: AssembleRequest, target: PartTarget, records: Mapping[int, StepRecord]
    ) -> tuple[Path, Path]:
        """Create the direction's shards, and the model and step files with their headers."""
        model, step = request.objects.model, request.objects.step
        model_path = get_job_path(self._scratch, request.job_id, "model")
        step_path = get_job_path(self._scratch, request.job_id, "step")
        step_path.touch(exist_ok=False)
        self._scratch.models.recycle_file(model_path, target.base.object_id)
        model_path.touch()
        table = encode_table(list(records.values()), step.size)
        for path, prefix, reference in (
            (model_path, self._header, model),
            (step_path, table, step),
        ):
            with path.open("r+b") as file:
                file.write(prefix)
                file.truncate(reference.size)
        append_direction(self._network.local, target, 0, dict.fromkeys(target.shard_indexes, b""))
        return model_path, step_path

    async def _seal_direction(
        self, target: PartTarget, writes: Iterable[Awaitable[dict[int, bytes]]]
    ) -> None:
        (shards,) = filter(None, await gather_or_cancel(writes))
        last_stripe = self._network.get_layout(target.direction).stripe_count - 1
        await asyncio.to_thread(append_direction, self._network.local, target, last_stripe, shards)

    async def _delete_files(self, is_deleted: Callable[[str], bool]) -> None:
        """Delete the files whose job ID satisfies `is_deleted`."""
        for path in list(self._scratch.jobs.iterdir()):
            if is_deleted(path.stem):
                await asyncio.to_thread(path.unlink, missing_ok=True)
