"""One server's part in computing, summing and solving the Gram matrices.

Each server computes new rows over its own chunks for all layers. It then sums all servers' rows
for its own layers and keeps them, so that a later pass computes and sends only what is new.
Nothing here is agreed state: any coordinator may resume a session, and losing a layer costs time.
"""

import asyncio
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np
import safetensors.numpy

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair.aggregation import partition_layers
from layerfair.aggregation.passes.records import LayerStep, MeasuredStep
from layerfair.compute import messages, tasks
from layerfair.compute.assignment import assign_chunks, list_layer_shapes, split_share
from layerfair.compute.gram_task import compute_gram_rows
from layerfair.compute.messages import GramSession
from layerfair.compute.row_objects import get_tile_layout
from layerfair.compute.tile_loader import fetch_absent_tiles
from layerfair.compute.triangles import GrowingTriangle, Triangle, sum_triangles
from layerfair.compute.worker import WorkerPool
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerClient
from layerfair.tensors import ModelSchema

# A solve holds the cosines in float64, the free variables' rows of them, and the packed triangle.
_SOLVE_BYTES_PER_ENTRY = 14
_MAX_CONCURRENT_SOLVE_BYTES = 1024 << 20


@dataclass
class _SessionState:
    """All triangles are by layer index."""

    session: GramSession
    totals: dict[int, GrowingTriangle]
    """Those of this server's layers, except while a pass changes them."""
    request: messages.GramRequest | None = None
    partials: dict[int, Triangle] = field(default_factory=dict)
    row_ids: tuple[str, ...] = ()
    solve_request: bytes = b""


class GramService:
    def __init__(
        self, schema: ModelSchema, server_index: int, control: PeerClient, pool: WorkerPool
    ) -> None:
        self._server_index = server_index
        self._control = control
        self._pool = pool
        self._layout = get_tile_layout(schema, control.table.server_count)
        self._schema = schema
        self._layers = list_layer_shapes(schema)
        self._state: _SessionState | None = None
        # The tile indexes and rows of the latest fetch. A pass fetches whatever is absent anyway.
        self._fetched: tuple[Sequence[int], set[str]] = ((), set())

    async def resume_session(self, session: GramSession) -> bytes:
        """Keep the matrices that `session` can use. Earlier sessions' requests fail from now on."""
        previous, totals = self._state, {}
        if previous:
            totals = {
                index: total
                for index, total in previous.totals.items()
                if session.layer_owners[index] == self._server_index
                and session.sketch_widths[index] == previous.session.sketch_widths[index]
            }
        row_ids = max((total.row_ids for total in totals.values()), key=len, default=())
        totals = {i: total for i, total in totals.items() if row_ids and total.row_ids == row_ids}
        self._state = _SessionState(session, totals)
        held = np.frombuffer(encode_json(messages.HeldLayers(row_ids, tuple(totals))), np.uint8)
        entries = {index: total.entries for index, total in totals.items()}
        summary = await asyncio.to_thread(self._summarize_layers, entries)
        return safetensors.numpy.save({"held": held, "summary": summary})

    async def compute_partials(self, request: messages.GramRequest) -> bytes:
        state, kept_count = self._get_state(request.session), len(request.kept_indexes)
        state.request, state.partials = request, {}
        widths = {index: request.session.sketch_widths[index] for index in request.layer_indexes}
        if kept_count == len(request.row_ids):
            return b""
        share = assign_chunks(self._layout, request.owner_indexes)[self._server_index]
        await self._fetch_substitutes(request.row_ids, share.substitute)
        for part in await gather_or_cancel(
            self._pool.run(compute_gram_rows, request.row_ids, kept_count, widths, run)
            for run in split_share(self._schema, self._layout, share, widths, self._pool.task_count)
        ):
            for index, triangle in part.items():
                previous = state.partials.get(index)
                state.partials[index] = triangle if previous is None else previous + triangle
        return b""

    async def get_partials(self, request: messages.PartialsRequest) -> bytes:
        partials = self._get_state(request.session).partials
        return safetensors.numpy.save(
            {str(index): partials[index] for index in request.layer_indexes if index in partials}
        )

    async def reduce_partials(self, session: GramSession) -> bytes:
        """Extend this server's layers by the new rows. Return their sum over trainable layers."""
        state = self._get_state(session)
        request = state.request
        assert request is not None  # For the type checker: a session's stages run in order.
        owners = session.layer_owners
        indexes = tuple(i for i in request.layer_indexes if owners[i] == self._server_index)
        if not indexes:
            return b""

        async def fetch_partials(owner: int) -> dict[int, Triangle]:
            if owner == self._server_index:
                return state.partials
            body = encode_json(messages.PartialsRequest(session, indexes))
            response = await self._control.request(owner, messages.PARTIALS_PATH, body)
            return {int(key): value for key, value in safetensors.numpy.load(response).items()}

        def extend_totals() -> bytes:
            new_rows = {
                index: total.replace_rows(
                    request.row_ids,
                    request.kept_indexes,
                    [part[index] for part in parts if index in part],
                )
                for index, total in totals.items()
            }
            return safetensors.numpy.save({"summary": self._summarize_layers(new_rows)})

        parts = await gather_or_cancel(map(fetch_partials, request.owner_indexes))
        self._get_state(session)  # A later session may have taken over the triangles.
        totals = {index: state.totals.pop(index, GrowingTriangle()) for index in indexes}
        summary = await asyncio.to_thread(extend_totals)
        state.totals |= totals
        return summary

    async def solve_layers(self, request: messages.SolveRequest) -> bytes:
        state = self._get_state(request.session)
        state.partials, state.row_ids = {}, request.row_ids
        state.solve_request = encode_json(request)
        partitions = partition_layers(self._layers, len(request.row_ids))
        return await self._run_solves(
            state, [(indexes, None) for indexes in partitions if indexes.start in state.totals]
        )

    async def replan_steps(self, request: messages.ReplanRequest) -> bytes:
        state = self._get_state(request.session)
        return await self._run_solves(state, [(s.layer_indexes, s) for s in request.steps])

    async def _fetch_substitutes(self, row_ids: Sequence[str], tile_indexes: Sequence[int]) -> None:
        """Fetch the tiles of absent servers, for the rows that no earlier pass has fetched."""
        fetched_ids = self._fetched[1] if self._fetched[0] == tile_indexes else set()
        new_ids = [row_id for row_id in row_ids if tile_indexes and row_id not in fetched_ids]
        # Short tasks, since those of a job that has failed delay the next job.
        task_count = min(2 * self._pool.task_count, len(new_ids))
        await gather_or_cancel(
            self._pool.run(fetch_absent_tiles, new_ids[start::task_count], tile_indexes)
            for start in range(task_count)
        )
        self._fetched = tile_indexes, set(row_ids)

    async def _run_solves(
        self, state: _SessionState, solves: Iterable[tuple[Sequence[int], MeasuredStep | None]]
    ) -> bytes:
        """Run as many solves at a time as the memory limit allows."""
        solve_bytes = _SOLVE_BYTES_PER_ENTRY * max(1, len(state.row_ids)) ** 2
        semaphore = asyncio.Semaphore(max(1, _MAX_CONCURRENT_SOLVE_BYTES // solve_bytes))

        async def run_solve(
            indexes: Sequence[int], measured: MeasuredStep | None
        ) -> dict[int, LayerStep | None]:
            partition = tasks.Partition(
                {index: self._layers[index] for index in indexes},
                {index: state.totals[index].entries for index in indexes},
                state.totals[indexes[0]].find_rows(state.row_ids),
            )
            async with semaphore:
                return await self._pool.run(
                    tasks.solve_partition, partition, state.solve_request, measured
                )

        results = await gather_or_cancel(run_solve(*solve) for solve in solves)
        self._get_state(state.session)  # A later session may have changed the triangles.
        steps = {index: step for result in results for index, step in result.items()}
        return encode_json(messages.PlannedSteps(steps))

    def _summarize_layers(self, triangles: dict[int, Triangle]) -> Triangle:
        parts = [item for i, item in sorted(triangles.items()) if not self._layers[i].is_buffer]
        return sum_triangles(parts, max(map(len, triangles.values()), default=0))

    def _get_state(self, session: GramSession) -> _SessionState:
        if self._state is None or self._state.session != session:
            raise UnavailableError(
                f"session {session.session_id} was replaced, or the server has restarted"
            )
        return self._state
