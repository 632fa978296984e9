"""One server's part in computing, summing and solving the Gram matrices.

Each server computes new rows over its own chunks for all layers. It then sums all servers' rows
for its own layers and keeps them, so that a later pass computes and sends only what is new.
The summing starts with the Gram stage, so the reduce stage only awaits its last batch of layers.
Nothing here is agreed state: any coordinator may resume a session, and losing a layer costs time.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NoReturn, TypeVar

import numpy as np
import safetensors.numpy

from layerfair._support.concurrency import gather_or_cancel, get_first_result
from layerfair._support.serialization import encode_json
from layerfair.aggregation.packed_matrix import Entries
from layerfair.compute import messages
from layerfair.compute.assignment import assign_chunks, list_layer_shapes
from layerfair.compute.gram_copies import GramCopies, export_new_rows
from layerfair.compute.gram_partials import PassPartials, compute_batch, fetch_partials
from layerfair.compute.gram_plan import GramTask, plan_gram_tasks, split_layer_batches
from layerfair.compute.growing_gram import GrowingGram, MatrixLock, count_new_entries, sum_entries
from layerfair.compute.messages import GramSession
from layerfair.compute.row_objects import get_tile_layout
from layerfair.compute.saved_sketches import SketchDeletion
from layerfair.compute.substitute_tiles import SubstituteFetcher
from layerfair.compute.worker import WorkerPool
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerClient
from layerfair.tensors import ModelSchema

# Summing fewer entries a layer holds the GIL most of the time.
_MIN_THREADED_ENTRY_COUNT = 100_000

T = TypeVar("T")


@dataclass
class _SessionState:
    """All matrices are by layer index."""

    session: GramSession
    totals: dict[int, GrowingGram]
    """Those of this server's layers. They change only while the service's lock is held."""
    copies: GramCopies
    request: messages.GramRequest | None = None
    partials: PassPartials = field(default_factory=lambda: PassPartials(0))
    reduction: asyncio.Task[bytes] | None = None
    is_replaced: asyncio.Event = field(default_factory=asyncio.Event)

    async def raise_when_replaced(self) -> NoReturn:
        await self.is_replaced.wait()
        raise UnavailableError(f"session {self.session.session_id} was replaced")

    def select_pass(self, pass_number: int) -> PassPartials:
        """An owner's request for a pass's sums may arrive before the coordinator's request."""
        if pass_number < self.partials.pass_number:
            raise UnavailableError(f"Gram pass {pass_number} has ended")
        if pass_number > self.partials.pass_number:
            self.partials = PassPartials(pass_number)
        return self.partials

    def cancel_tasks(self) -> None:
        self.copies.cancel_updates()
        if self.reduction:
            self.reduction.cancel()


def _count_rows(totals: dict[int, GrowingGram]) -> int:
    return max((len(total.row_ids) for total in totals.values()), default=0)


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
        self._lock = MatrixLock()
        self._sketch_slots: dict[str, int] = {}
        self._sketch_deletion = SketchDeletion(pool)
        self._substitutes = SubstituteFetcher(schema, server_index, control.table, pool)

    async def resume_session(self, session: GramSession) -> bytes:
        """Keep the matrices that `session` can use. Earlier sessions' requests fail from now on."""
        previous, matrices, own_index = self._state, {}, self._server_index
        if previous:
            previous.is_replaced.set()
            previous.cancel_tasks()
            matrices = {
                index: matrix
                for index, matrix in (previous.copies.matrices | previous.totals).items()
                if session.sketch_widths[index] == previous.session.sketch_widths[index]
            }
        copies = {i: matrix for i, matrix in matrices.items() if session.has_copy(i, own_index)}
        totals = {i: item for i, item in matrices.items() if session.layer_owners[i] == own_index}
        holder = GramCopies(own_index, self._control, copies, self._lock)
        self._state = _SessionState(session, totals, holder)
        return await self._lock.run_in_thread(self._describe_holdings, totals)

    async def compute_partials(self, request: messages.GramRequest) -> bytes:
        """A later session cancels the remaining tasks, which would delay its own."""
        state = self._get_state(request.session)
        request = state.request = request.restore_kept_rows(state.request)
        partials = state.select_pass(request.pass_number)
        if request.is_closed:
            state.copies.cancel_updates()  # They would delay the publication.
        else:
            self._pool.has_low_priority = True
        reduction = asyncio.create_task(self._reduce_batches(state, request, partials))
        # After a failure, no reduce stage may come to retrieve the exception.
        reduction.add_done_callback(lambda task: task.cancelled() or task.exception())
        state.reduction, partials.is_computing = reduction, True
        try:
            await get_first_result(
                [self._compute_new_rows(request, partials), state.raise_when_replaced()]
            )
        except BaseException:
            reduction.cancel()
            raise
        finally:
            partials.is_computing = False
        self._substitutes.watch_owners(request.row_ids, request.owner_indexes)
        return b""

    def is_using_saved_tiles(self) -> bool:
        """Return whether the latest pass ran without a server, which may have returned since."""
        request = self._state.request if self._state else None
        return request is not None and len(request.owner_indexes) < self._layout.server_count

    def cancel_tasks(self) -> None:
        self._substitutes.cancel_tasks()
        self._sketch_deletion.cancel_timer()
        if self._state:
            self._state.cancel_tasks()

    async def get_partials(self, request: messages.PartialsRequest) -> bytes:
        state = self._get_state(request.session)
        response = state.select_pass(request.pass_number).answer_request(request)
        return await get_first_result([response, state.raise_when_replaced()])

    async def export_copies(self, request: messages.CopyRequest) -> bytes:
        totals = self._get_state(request.session).totals
        return await self._lock.run_in_thread(export_new_rows, totals, request)

    async def reduce_partials(self, session: GramSession) -> bytes:
        """Return the sum of the new rows over this server's trainable layers, once it has them."""
        state = self._get_state(session)
        request, reduction = state.request, state.reduction
        assert request  # For the type checker: a session's stages run in order.
        assert reduction
        await asyncio.wait([reduction])
        self._get_state(session)  # A later session cancels the reduction.
        response = reduction.result()
        if not request.is_closed:
            state.copies.start_update(request)
        return response

    async def lend_matrices(
        self, session: GramSession, solve: Callable[[dict[int, GrowingGram]], Awaitable[T]]
    ) -> T:
        """Call `solve` with this server's matrices. A later session cancels it."""
        state = self._get_state(session)
        state.copies.cancel_updates()
        if request := state.request:  # The last pass may have ended long before the close.
            self._substitutes.watch_owners(request.row_ids, request.owner_indexes)
        result = await get_first_result([solve(dict(state.totals)), state.raise_when_replaced()])
        self._get_state(session)  # A later session may have changed the matrices.
        self._sketch_slots = {}
        self._sketch_deletion.start_timer()
        return result

    async def _compute_new_rows(
        self, request: messages.GramRequest, partials: PassPartials
    ) -> None:
        share = assign_chunks(self._layout, request.owner_indexes)[self._server_index]
        await self._substitutes.fetch_rows(request.row_ids, request.owner_indexes)
        self._substitutes.watch_owners(request.row_ids, request.owner_indexes)
        await self._sketch_deletion.finish_now()
        slots = [self._sketch_slots.setdefault(i, len(self._sketch_slots)) for i in request.row_ids]
        tile_indexes, pool = sorted(share.home + share.substitute), self._pool
        batches = plan_gram_tasks(self._schema, request, tile_indexes, pool.task_count)

        async def run_batch(layer_indexes: Sequence[int], tasks: Sequence[GramTask]) -> None:
            partials.add_batch(layer_indexes, await compute_batch(pool, request, tasks, slots))

        # The pool's queue is FIFO, so the batches finish in order.
        await gather_or_cancel(map(run_batch, split_layer_batches(request), batches))

    async def _reduce_batches(
        self, state: _SessionState, request: messages.GramRequest, partials: PassPartials
    ) -> bytes:
        """Extend this server's layers by the new rows. Return the response of the reduce stage."""
        session, own_index = request.session, self._server_index
        entry_count = count_new_entries(len(request.kept_indexes), len(request.row_ids))
        kept_ids, new_rows = request.row_ids[: len(request.kept_indexes)], dict[int, Entries]()

        async def fetch_part(indexes: tuple[int, ...], source: int) -> dict[int, Entries]:
            if source == own_index:
                return await partials.take_layers(indexes)
            query = messages.PartialsRequest(session, request.pass_number, indexes)
            return await fetch_partials(self._control, source, query)

        def extend_totals(indexes: Sequence[int], parts: Sequence[dict[int, Entries]]) -> None:
            for index in indexes:
                entries = [part[index] for part in parts if index in part]
                total = state.totals[index]
                if len(kept := total.find_prefix(kept_ids)) < len(kept_ids):
                    raise UnavailableError(f"the Gram matrix of layer {index} lacks kept rows")
                new_rows[index] = total.replace_rows(request.row_ids, kept, entries)

        async def reduce_batch(indexes: tuple[int, ...]) -> None:
            parts = await gather_or_cancel(fetch_part(indexes, i) for i in request.owner_indexes)
            state.totals |= {i: GrowingGram() for i in indexes if i not in state.totals}
            count = self._pool.worker_count if entry_count >= _MIN_THREADED_ENTRY_COUNT else 1
            await self._lock.run_in_threads(
                [
                    partial(extend_totals, indexes[i::count], parts)
                    for i in range(len(indexes[:count]))
                ]
            )

        batches = [
            tuple(index for index in batch if session.layer_owners[index] == own_index)
            for batch in split_layer_batches(request)
        ]
        if not await gather_or_cancel(map(reduce_batch, filter(None, batches))):
            return b""
        summary = await asyncio.to_thread(self._summarize_layers, new_rows)
        return safetensors.numpy.save({"summary": summary})

    def _summarize_layers(self, rows: dict[int, Entries]) -> Entries:
        parts = [item for i, item in sorted(rows.items()) if not self._layers[i].is_buffer]
        return sum_entries(parts, max(map(len, rows.values()), default=0))

    def _describe_holdings(self, totals: dict[int, GrowingGram]) -> bytes:
        """Return a list of `HeldLayers`, and the summary of each by its index."""
        groups: dict[tuple[str, ...], dict[int, GrowingGram]] = defaultdict(dict)
        for index, total in totals.items():
            if total.row_ids:
                groups[total.row_ids][index] = total
        held = [messages.HeldLayers(row_ids, tuple(group)) for row_ids, group in groups.items()]
        summaries = {str(i): self._export_summary(g) for i, g in enumerate(groups.values())}
        return safetensors.numpy.save(summaries | {"held": np.frombuffer(encode_json(held), "u1")})

    def _export_summary(self, totals: dict[int, GrowingGram]) -> Entries:
        """Like `_summarize_layers` for all rows, with one exported layer in memory at a time."""
        summary = sum_entries([], count_new_entries(0, _count_rows(totals)))
        for index in sorted(totals):
            if not self._layers[index].is_buffer:
                summary = sum_entries([summary, totals[index].export_rows()], len(summary))
        return summary

    def _get_state(self, session: GramSession) -> _SessionState:
        if self._state is None or self._state.session != session:
            raise UnavailableError(
                f"session {session.session_id} was replaced, or the server has restarted"
            )
        return self._state
