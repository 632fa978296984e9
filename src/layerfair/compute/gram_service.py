"""One server's part in computing, summing and solving the Gram matrices.

Each server computes new rows over its own chunks for all layers. It then sums all servers' rows
for its own layers and keeps them, so that a later pass computes and sends only what is new.
Nothing here is agreed state: any coordinator may start a session, and losing one costs time.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import TypeVar

import numpy as np
import safetensors.numpy

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair.aggregation import LayerShape, partition_layers
from layerfair.aggregation.step_rounding import LayerStep
from layerfair.compute import tasks
from layerfair.compute.assignment import split_share
from layerfair.compute.messages import (
    PARTIALS_PATH,
    GramRequest,
    GramSession,
    PartialsRequest,
    ReduceRequest,
    ReplanRequest,
    ResumeRequest,
    SolveRequest,
)
from layerfair.compute.row_objects import get_tile_layout
from layerfair.compute.triangles import (
    GrowingTriangle,
    Triangle,
    build_entry_mask,
    narrow_entries,
)
from layerfair.compute.worker import Worker, WorkerPool
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerClient
from layerfair.tensors import ModelSchema

T = TypeVar("T")

# A solve holds the Gram matrix and the cosines in float64, and two copies of the packed triangle.
_SOLVE_BYTES_PER_ENTRY = 20
_MAX_CONCURRENT_SOLVE_BYTES = 1536 << 20


@dataclass
class _Pass:
    """All triangles are by layer index. The passes of a session share `totals`."""

    request: GramRequest
    totals: dict[int, GrowingTriangle] = field(default_factory=dict)
    total_row_ids: tuple[str, ...] = ()
    """The rows that `totals` holds. Empty while it is being changed."""
    partials: dict[int, Triangle] = field(default_factory=dict)


class GramService:
    def __init__(
        self, schema: ModelSchema, server_index: int, control: PeerClient, pool: WorkerPool
    ) -> None:
        self._server_index = server_index
        self._control = control
        self._pool = pool
        self._layout = get_tile_layout(schema, control.table.server_count)
        self._layers = [
            LayerShape(layer.name, layer.size, layer.is_buffer) for layer in schema.layers
        ]
        self._pass: _Pass | None = None

    async def resume_session(self, request: ResumeRequest) -> bytes:
        """Return the kept rows as one pass's request and summary, if the session is usable."""
        previous = self._pass
        if not (
            previous
            and previous.total_row_ids
            and previous.request.session.is_usable(
                request.server_indexes, request.coordinator_index
            )
        ):
            return safetensors.numpy.save({})
        session = replace(previous.request.session, session_id=request.session_id)
        resumed = GramRequest(session, previous.total_row_ids, (), ())
        self._pass = replace(previous, request=resumed, partials={})

        def encode_summary() -> bytes:
            summary = np.zeros(resumed.new_entry_count)
            for index, total in previous.totals.items():
                if not self._layers[index].is_buffer:
                    summary += total.entries
            encoded = np.frombuffer(encode_json(resumed), np.uint8)
            return safetensors.numpy.save({"request": encoded, "summary": narrow_entries(summary)})

        return await asyncio.to_thread(encode_summary)

    async def compute_partials(self, request: GramRequest) -> bytes:
        kept_count, current = len(request.kept_indexes), _Pass(request)
        if kept_count and self._server_index in request.session.server_indexes:
            current = replace(self._get_pass(request.session), request=request, partials={})
        self._pass = current

        async def compute_run(chunks: list[int]) -> dict[int, Triangle]:
            return await self._pool.run(
                tasks.compute_gram_rows, request.row_ids, kept_count, chunks
            )

        if kept_count < len(request.row_ids):
            runs = split_share(
                self._layout, request.owner_indexes, self._server_index, self._pool.task_count
            )
            for part in await gather_or_cancel(map(compute_run, runs)):
                for index, triangle in part.items():
                    previous = current.partials.get(index)
                    current.partials[index] = triangle if previous is None else previous + triangle
        return b""

    async def get_partials(self, request: PartialsRequest) -> bytes:
        partials = self._get_pass(request.session).partials
        return safetensors.numpy.save(
            {str(index): partials[index] for index in request.layer_indexes if index in partials}
        )

    async def reduce_partials(self, request: ReduceRequest) -> bytes:
        """Extend this server's layers by the new rows. Return their sum over trainable layers."""
        session, current = request.session, self._get_pass(request.session)
        layer_indexes = tuple(_assign_layers(self._layers, session).get(self._server_index, ()))
        if not layer_indexes:
            return safetensors.numpy.save({})

        async def fetch_partials(owner: int) -> dict[int, Triangle]:
            if owner == self._server_index:
                return current.partials
            body = encode_json(PartialsRequest(session, layer_indexes))
            response = await self._control.request(owner, PARTIALS_PATH, body)
            return {int(key): value for key, value in safetensors.numpy.load(response).items()}

        parts = await gather_or_cancel(map(fetch_partials, current.request.owner_indexes))
        self._get_pass(session).total_row_ids = ()  # Raises if the session was resumed meanwhile.
        summary = await asyncio.to_thread(self._extend_totals, current, layer_indexes, parts)
        current.total_row_ids = current.request.row_ids
        return summary

    async def solve_layers(self, request: SolveRequest) -> bytes:
        current, row_count = self._get_pass(request.session), len(request.row_order)
        partitions, current.partials = self._list_partitions(current, row_count), {}
        return await self._map_partitions(
            tasks.solve_partition, partitions, encode_json(request), request.session
        )

    async def replan_steps(self, request: ReplanRequest) -> bytes:
        """Return the next attempt for those of this server's layers that failed verification."""
        row_count = len(request.row_order)
        partitions = [
            partition
            for partition in self._list_partitions(self._get_pass(request.session), row_count)
            if not request.steps.keys().isdisjoint(partition.layer_indexes)
        ]
        return await self._map_partitions(
            tasks.replan_partition, partitions, request, request.session
        )

    def _list_partitions(self, current: _Pass, row_count: int) -> list[tasks.Partition]:
        return [
            tasks.Partition(
                indexes,
                [self._layers[index] for index in indexes],
                [current.totals[index].entries for index in indexes],
            )
            for indexes in partition_layers(self._layers, row_count)
            if indexes.start in current.totals
        ]

    async def _map_partitions(
        self,
        task: Callable[[Worker, tasks.Partition, T], Awaitable[dict[int, LayerStep]]],
        partitions: Sequence[tasks.Partition],
        request: T,
        session: GramSession,
    ) -> bytes:
        """Run `task` on as many partitions at a time as the memory limit allows."""
        row_count = len(self._get_pass(session).total_row_ids)
        solve_bytes = _SOLVE_BYTES_PER_ENTRY * max(1, row_count) ** 2
        semaphore = asyncio.Semaphore(max(1, _MAX_CONCURRENT_SOLVE_BYTES // solve_bytes))

        async def run_task(partition: tasks.Partition) -> dict[int, LayerStep]:
            async with semaphore:
                return await self._pool.run(task, partition, request)

        results = await gather_or_cancel(map(run_task, partitions))
        self._get_pass(session)  # A coordinator that resumed it may have changed the triangles.
        return encode_json({index: step for result in results for index, step in result.items()})

    def _extend_totals(
        self, current: _Pass, layer_indexes: Sequence[int], parts: Sequence[dict[int, Triangle]]
    ) -> bytes:
        """Sum in the order of `parts`, so that the result does not depend on timing."""
        request = current.request
        is_kept = build_entry_mask(request.kept_indexes)
        summary = np.zeros(request.new_entry_count)
        new_rows = np.empty_like(summary)
        for index in layer_indexes:
            new_rows.fill(0)
            for part in parts:
                if index in part:
                    new_rows += part[index]
            if index not in current.totals:
                current.totals[index] = GrowingTriangle(request.session.max_row_count)
            current.totals[index].replace_rows(is_kept, new_rows)
            if not self._layers[index].is_buffer:
                summary += new_rows
        return safetensors.numpy.save({"summary": narrow_entries(summary)})

    def _get_pass(self, session: GramSession) -> _Pass:
        if self._pass is None or self._pass.request.session != session:
            raise UnavailableError(
                f"session {session.session_id} was replaced, or the server has restarted"
            )
        return self._pass


def _assign_layers(layers: Sequence[LayerShape], session: GramSession) -> dict[int, list[int]]:
    """Return the layer indexes by server: whole partitions, with similar numbers of layers."""
    assigned: dict[int, list[int]] = {index: [] for index in session.server_indexes}
    # Partitions for more rows are unions of those for fewer, so layers never change servers.
    for partition in sorted(partition_layers(layers, session.max_row_count), key=len, reverse=True):
        min(assigned.values(), key=len).extend(partition)
    return assigned
