"""One server's part in computing, summing and solving the Gram matrices.

Each server computes new rows over its own chunks for all layers. It then sums all servers' rows
for its own layers and keeps them, so that a later pass computes and sends only what is new.
Nothing here is agreed state: any coordinator may resume a session, and losing a layer costs time.
"""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import NoReturn, TypeVar

import numpy as np
import safetensors.numpy

from layerfair._support.concurrency import gather_or_cancel, get_first_result
from layerfair._support.serialization import encode_json
from layerfair.aggregation.packed_matrix import Entries
from layerfair.compute import messages
from layerfair.compute.assignment import assign_chunks, list_layer_shapes, split_share
from layerfair.compute.gram_copies import GramCopies, export_new_rows
from layerfair.compute.gram_task import compute_gram_rows
from layerfair.compute.growing_gram import GrowingGram, count_new_entries, sum_entries
from layerfair.compute.messages import GramSession
from layerfair.compute.row_objects import get_tile_layout, split_row_blocks
from layerfair.compute.saved_sketches import SketchSlots, delete_sketches
from layerfair.compute.substitute_tiles import SubstituteFetcher
from layerfair.compute.worker import WorkerPool
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerClient
from layerfair.tensors import ModelSchema

# With more bytes in a tile of the kept rows, tasks divide the rows as well as the tiles.
_MAX_BLOCK_BYTES = 20 << 20
# Summing fewer entries a layer holds the GIL most of the time.
_MIN_THREADED_ENTRY_COUNT = 100_000

T = TypeVar("T")


@dataclass
class _SessionState:
    """All matrices are by layer index."""

    session: GramSession
    totals: dict[int, GrowingGram]
    """Those of this server's layers, except while a pass changes them."""
    copies: GramCopies
    request: messages.GramRequest | None = None
    partials: dict[int, Entries] = field(default_factory=dict)
    is_reduced: asyncio.Event = field(default_factory=asyncio.Event)
    is_replaced: asyncio.Event = field(default_factory=asyncio.Event)

    async def raise_when_replaced(self) -> NoReturn:
        await self.is_replaced.wait()
        raise UnavailableError(f"session {self.session.session_id} was replaced")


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
        self._export_lock = asyncio.Lock()
        self._sketch_slots: dict[str, int] = {}
        self._substitutes = SubstituteFetcher(schema, server_index, control.table, pool)

    async def resume_session(self, session: GramSession) -> bytes:
        """Keep the matrices that `session` can use. Earlier sessions' requests fail from now on."""
        previous, matrices, own_index = self._state, {}, self._server_index
        if previous:
            previous.is_replaced.set()
            previous.copies.cancel_updates()
            matrices = {
                index: matrix
                for index, matrix in (previous.copies.matrices | previous.totals).items()
                if session.sketch_widths[index] == previous.session.sketch_widths[index]
            }
        copies = {i: matrix for i, matrix in matrices.items() if session.has_copy(i, own_index)}
        totals = {i: item for i, item in matrices.items() if session.layer_owners[i] == own_index}
        self._state = _SessionState(session, totals, GramCopies(own_index, self._control, copies))
        return await asyncio.to_thread(self._describe_holdings, dict(totals))

    async def compute_partials(self, request: messages.GramRequest) -> bytes:
        """A later session cancels the remaining tasks, which would delay its own."""
        state = self._get_state(request.session)
        state.request, state.partials = request, {}
        state.is_reduced.clear()
        state.partials = await get_first_result(
            [self._compute_new_rows(request), state.raise_when_replaced()]
        )
        self._substitutes.watch_owners(request.row_ids, request.owner_indexes)
        return b""

    def is_using_saved_tiles(self) -> bool:
        """Return whether the latest pass ran without a server, which may have returned since."""
        request = self._state.request if self._state else None
        return request is not None and len(request.owner_indexes) < self._layout.server_count

    def cancel_tasks(self) -> None:
        self._substitutes.cancel_tasks()
        if self._state:
            self._state.copies.cancel_updates()

    async def get_partials(self, request: messages.PartialsRequest) -> bytes:
        partials = self._get_state(request.session).partials
        return safetensors.numpy.save(
            {str(index): partials[index] for index in request.layer_indexes if index in partials}
        )

    async def export_copies(self, request: messages.CopyRequest) -> bytes:
        state = self._get_state(request.session)
        await get_first_result([state.is_reduced.wait(), state.raise_when_replaced()])
        async with self._export_lock:
            response = await asyncio.to_thread(export_new_rows, dict(state.totals), request)
        self._get_state(request.session)  # A later session may have changed the matrices.
        return response

    async def reduce_partials(self, session: GramSession) -> bytes:
        """Extend this server's layers by the new rows. Return their sum over trainable layers."""
        state = self._get_state(session)
        request = state.request
        assert request is not None  # For the type checker: a session's stages run in order.
        owners = session.layer_owners
        indexes = tuple(i for i in request.layer_indexes if owners[i] == self._server_index)
        if not indexes:
            state.copies.start_update(request)
            return b""

        async def fetch_partials(owner: int) -> dict[int, Entries]:
            if owner == self._server_index:
                return state.partials
            body = encode_json(messages.PartialsRequest(session, indexes))
            response = await self._control.request(owner, messages.PARTIALS_PATH, body)
            return {int(key): value for key, value in safetensors.numpy.load(response).items()}

        def extend_totals(batch: Sequence[int]) -> dict[int, Entries]:
            return {
                index: totals[index].replace_rows(
                    request.row_ids,
                    request.kept_indexes,
                    [part[index] for part in parts if index in part],
                )
                for index in batch
            }

        parts = await gather_or_cancel(map(fetch_partials, request.owner_indexes))
        async with self._export_lock:
            self._get_state(session)  # A later session may have taken over the matrices.
            totals = {index: state.totals.pop(index, GrowingGram()) for index in indexes}
        entry_count = count_new_entries(len(request.kept_indexes), len(request.row_ids))
        thread_count = self._pool.worker_count if entry_count >= _MIN_THREADED_ENTRY_COUNT else 1
        batches = await gather_or_cancel(
            asyncio.to_thread(extend_totals, indexes[first::thread_count])
            for first in range(min(thread_count, len(indexes)))
        )
        new_rows = {index: rows for batch in batches for index, rows in batch.items()}
        summary = await asyncio.to_thread(self._summarize_layers, new_rows)
        state.totals |= totals
        state.is_reduced.set()
        self._get_state(session).copies.start_update(request)
        return safetensors.numpy.save({"summary": summary})

    async def lend_matrices(
        self, session: GramSession, solve: Callable[[dict[int, GrowingGram]], Awaitable[T]]
    ) -> T:
        """Call `solve` with this server's matrices. A later session cancels it."""
        state = self._get_state(session)
        state.partials, self._sketch_slots = {}, {}
        solving = asyncio.ensure_future(
            get_first_result([solve(dict(state.totals)), state.raise_when_replaced()])
        )
        # Freeing their pages takes about as long as the solves, which leave most workers idle.
        await gather_or_cancel([solving, self._pool.run(delete_sketches)])
        self._get_state(session)  # A later session may have changed the matrices.
        return solving.result()

    async def _compute_new_rows(self, request: messages.GramRequest) -> dict[int, Entries]:
        share = assign_chunks(self._layout, request.owner_indexes)[self._server_index]
        await self._substitutes.fetch_rows(request.row_ids, request.owner_indexes)
        self._substitutes.watch_owners(request.row_ids, request.owner_indexes)
        kept_count, pool = len(request.kept_indexes), self._pool
        kept_ids, new_ids = request.row_ids[:kept_count], request.row_ids[kept_count:]
        if not new_ids:
            return {}
        widths = {index: request.session.sketch_widths[index] for index in request.layer_indexes}
        blocks = split_row_blocks(self._schema, kept_ids, _MAX_BLOCK_BYTES)
        run_count = -(-pool.task_count // len(blocks))
        runs = split_share(self._schema, self._layout, share, widths, run_count)
        pairs = list(itertools.product(sorted(runs, key=len, reverse=True), blocks))
        slots = [self._sketch_slots.setdefault(i, len(self._sketch_slots)) for i in request.row_ids]

        async def run_task(run: Sequence[int], rows: slice) -> dict[int, Entries]:
            saved = SketchSlots(slots[rows] + slots[kept_count:], not request.is_last)
            return await pool.run(
                compute_gram_rows, kept_ids[rows], new_ids, rows == blocks[-1], widths, run, saved
            )

        results = await gather_or_cancel(itertools.starmap(run_task, pairs))
        entry_count = count_new_entries(kept_count, len(request.row_ids))
        partials: dict[int, Entries] = {}
        for (_, rows), result in zip(pairs, results, strict=True):
            for index, part in result.items():
                if index not in partials and len(part) == entry_count:
                    partials[index] = part
                    continue
                total = partials[index] if index in partials else np.zeros(entry_count, part.dtype)
                partials[index] = total.astype(np.result_type(total, part), copy=False)
                partials[index][rows.start * len(new_ids) :][: len(part)] += part
        return partials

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
