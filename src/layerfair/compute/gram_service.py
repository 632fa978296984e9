"""One server's part in computing, summing and solving the Gram matrices.

Each server computes new rows over its own chunks for all layers. It then sums all servers' rows
for its own layers and keeps them, so that a later pass computes and sends only what is new.
Nothing here is agreed state: any coordinator may start a session, and losing one costs time.
"""

import asyncio
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
import safetensors.numpy

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair.aggregation import LayerShape, partition_layers, summarize_layers
from layerfair.aggregation.step_rounding import LayerStep
from layerfair.compute import tasks
from layerfair.compute.assignment import split_share
from layerfair.compute.messages import (
    PARTIALS_PATH,
    GramRequest,
    PartialsRequest,
    ReduceRequest,
    Session,
    SolveRequest,
    VerifyRequest,
)
from layerfair.compute.row_objects import get_tile_layout
from layerfair.compute.triangles import (
    Triangle,
    get_triangle_size,
    pack_rows,
    select_rows,
    unpack_triangle,
)
from layerfair.compute.worker import WorkerPool
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerClient
from layerfair.tensors import ModelSchema


@dataclass
class _Pass:
    """All triangles are by layer index."""

    request: GramRequest
    previous_totals: dict[int, Triangle]
    partials: dict[int, Triangle] = field(default_factory=dict)
    totals: dict[int, Triangle] = field(default_factory=dict)
    partitions: list[dict[int, tuple[LayerShape, Triangle]]] = field(default_factory=list)


class GramService:
    def __init__(
        self, schema: ModelSchema, server_index: int, control: PeerClient, pool: WorkerPool
    ) -> None:
        self._server_index = server_index
        self._control = control
        self._pool = pool
        self._layout = get_tile_layout(schema, control.table.server_count)
        self._layers = [LayerShape(one.name, one.size, one.is_buffer) for one in schema.layers]
        self._pass: _Pass | None = None

    async def compute_partials(self, request: GramRequest) -> bytes:
        kept_count = len(request.kept_positions)
        previous_totals = self._get_pass(request.session).totals if kept_count else {}
        current = self._pass = _Pass(request, previous_totals)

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
        """Extend this server's layers by the new rows. A final pass returns their summary."""
        session, current = request.session, self._get_pass(request.session)
        # Partitions for more rows are unions of those for fewer, so layers never change servers.
        rank, stride = session.server_indexes.index(self._server_index), len(session.server_indexes)
        own_partitions = partition_layers(self._layers, session.max_row_count)[rank::stride]
        layer_indexes = tuple(index for partition in own_partitions for index in partition)
        if not layer_indexes:
            return safetensors.numpy.save({})

        async def fetch_partials(owner: int) -> dict[int, Triangle]:
            if owner == self._server_index:
                return current.partials
            body = encode_json(PartialsRequest(session, layer_indexes))
            response = await self._control.request(owner, PARTIALS_PATH, body)
            return {int(key): value for key, value in safetensors.numpy.load(response).items()}

        parts = await gather_or_cancel(map(fetch_partials, current.request.owner_indexes))
        await asyncio.to_thread(_extend_totals, current, layer_indexes, parts)
        if request.final_order is None:
            return b""
        return await asyncio.to_thread(self._summarize_layers, current, request.final_order)

    async def solve_layers(self, request: SolveRequest) -> bytes:
        current, stride = self._get_pass(request.session), self._pool.worker_count
        partitions, current.partials = current.partitions, {}
        results = await gather_or_cancel(
            self._pool.run(
                tasks.solve_partitions,
                request.plan,
                request.assessment,
                request.bit_counts,
                partitions[start::stride],
            )
            for start in range(min(stride, len(partitions)))
        )
        return encode_json({index: step for result in results for index, step in result.items()})

    async def verify_steps(self, request: VerifyRequest) -> bytes:
        """Check the quantized direction of this server's layers."""
        calls = []
        for partition in self._get_pass(request.session).partitions:
            if steps := {i: request.steps[i] for i in partition if i in request.steps}:
                zeros = [0.0] * (len(request.rows) + 1)
                products = {i: np.array(request.products.get(i, zeros)) for i in steps}
                calls.append(
                    self._pool.run(tasks.verify_partition, request.rows, steps, products, partition)
                )
        results: dict[int, LayerStep] = {}
        for result in await gather_or_cancel(calls):
            results |= result
        return encode_json(results)

    def _summarize_layers(self, current: _Pass, order: Sequence[int]) -> bytes:
        triangles = select_rows(current.totals, order)
        current.partitions = [
            {index: (self._layers[index], triangles[index]) for index in partition}
            for partition in partition_layers(self._layers, len(order))
            if partition[0] in triangles
        ]
        summary = sum(
            summarize_layers(
                [layer for layer, _ in partition.values()],
                [unpack_triangle(triangle, len(order)) for _, triangle in partition.values()],
            )
            for partition in current.partitions
        )
        return safetensors.numpy.save({"summary": pack_rows(np.asarray(summary))})

    def _get_pass(self, session: Session) -> _Pass:
        if self._pass is None or self._pass.request.session != session:
            raise UnavailableError(
                f"session {session.session_id} was replaced, or the server has restarted"
            )
        return self._pass


def _extend_totals(
    current: _Pass, layer_indexes: Iterable[int], parts: Sequence[dict[int, Triangle]]
) -> None:
    """Sum in the order of `parts`, so that the result does not depend on timing."""
    kept = select_rows(current.previous_totals, current.request.kept_positions)
    kept_size = get_triangle_size(len(current.request.kept_positions))
    for index in layer_indexes:
        total = np.zeros(get_triangle_size(len(current.request.row_ids)))
        if kept_size:
            total[:kept_size] = kept.pop(index)
        for part in parts:
            if index in part:
                total[kept_size:] += part[index]
        current.totals[index] = total
    current.previous_totals = {}
