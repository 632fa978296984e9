"""The coordinator's side of keeping the servers' Gram matrices up to date with a round's rows."""

import asyncio
import logging
import math
import time
import uuid
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Protocol

import safetensors.numpy

from layerfair._support.serialization import decode_json
from layerfair._support.text import format_count
from layerfair.aggregation.grams import rescale_gram
from layerfair.aggregation.packed_matrix import SymmetricMatrix
from layerfair.compute import messages
from layerfair.compute.assignment import assign_layers
from layerfair.compute.growing_gram import GrowingGram, count_new_entries
from layerfair.rpc import PeerClient
from layerfair.tensors import ModelSchema

logger = logging.getLogger(__name__)

# A pass's new entries, for one layer and for all, bound the memory of workers and of partial sums.
_MAX_PASS_LAYER_ENTRIES = count_new_entries(0, 2048)
_MAX_PASS_ENTRIES = 50_000_000
# After a failure, repeating so few rows of all layers is faster than a separate pass for some.
_MAX_REPEATED_ROWS = 128
_MAX_REPEATED_SHARE = 1 / 8


class Job(Protocol):
    """The servers of one attempt at a round."""

    control: PeerClient
    server_indexes: tuple[int, ...]
    owner_indexes: tuple[int, ...]
    job_id: str
    timings: dict[str, float]

    def add_repaired_owners(self) -> None: ...

    async def run_stage(self, path: str, request: object | Mapping[int, object]) -> list[bytes]: ...


@dataclass
class _LayerSet:
    """Layers whose matrices have the same rows. `summary` is the sum of the trainable ones."""

    layer_indexes: tuple[int, ...]
    summary: GrowingGram = field(default_factory=GrowingGram)


@dataclass
class GramMemory:
    """The coordinator's record of what the servers hold. Jobs that share it must not overlap."""

    schema: ModelSchema
    session: messages.GramSession | None = None
    """None if what the servers hold is unknown."""
    frozen_indexes: tuple[int, ...] = ()
    """The layers that no live update changed, in the last round whose result depended on that."""
    wait_for_precomputation: Callable[[], Awaitable[None]] | None = None
    """Ends the earlier jobs, before a closed round's first stage."""
    _last_request: messages.GramRequest | None = None
    """The latest pass of `session`."""
    _layer_sets: list[_LayerSet] = field(default_factory=list)
    _server_indexes: tuple[int, ...] = ()
    """The servers of the latest job. Any other may lack `session`."""

    async def update_rows(
        self,
        job: Job,
        row_ids: Sequence[str],
        sketch_widths: tuple[int, ...],
        max_row_count: int,
        is_closed: bool = False,
    ) -> messages.GramSession:
        """Compute only the entries that the servers lack. Rows are immutable objects."""
        if is_closed and self.wait_for_precomputation:
            started_at = time.monotonic()
            await self.wait_for_precomputation()
            job.timings.setdefault("precompute", time.monotonic() - started_at)
        server_count = job.control.table.server_count
        owners, *copy_holders = assign_layers(
            self.schema, max_row_count, server_count, job.server_indexes, self.frozen_indexes
        )
        layout = (owners, sketch_widths, self.frozen_indexes, tuple(copy_holders))
        session, self.session = self.session, None
        if not set(job.server_indexes).issubset(self._server_indexes):
            session = None
        self._server_indexes = job.server_indexes
        if not session or session != messages.GramSession(session.session_id, *layout):
            session = messages.GramSession(uuid.uuid4().hex, *layout)
            await self._resume_session(job, session)
        required_ids, held_ids = set(row_ids), self._layer_sets[0].summary.row_ids
        kept_ids = [row_id for row_id in held_ids if row_id in required_ids]
        ordered_ids = tuple(dict.fromkeys([*kept_ids, *row_ids]))
        last = self._last_request
        if not (last and (last.row_ids, last.owner_indexes) == (ordered_ids, job.owner_indexes)):
            if len(self._layer_sets) > 1:
                groups = _group_layer_sets(self._layer_sets, ordered_ids)
                self._layer_sets = [await asyncio.to_thread(_merge_layer_sets, *g) for g in groups]
            for layer_set in self._layer_sets:
                await self._extend_rows(job, session, layer_set, ordered_ids, is_closed)
        if len(self._layer_sets) > 1:
            merged = await asyncio.to_thread(_merge_layer_sets, ordered_ids, self._layer_sets)
            self._layer_sets = [merged]
        self.session = session
        return session

    def get_summary(self, row_ids: Sequence[str]) -> SymmetricMatrix:
        """Return the argument of `assess_round`, after `update_rows`."""
        summary = self._layer_sets[0].summary
        return rescale_gram(summary.get_matrix(row_ids), summary.get_squared_norms(row_ids))

    async def _resume_session(self, job: Job, session: messages.GramSession) -> None:
        """Keep the matrices that outlasted a failure or an earlier coordinator."""
        self._last_request = None
        responses = await job.run_stage(messages.RESUME_PATH, session)
        # A copy may lag, and a pass that failed may have extended only some servers' matrices.
        layers_by_rows: dict[tuple[str, ...], list[int]] = defaultdict(list)
        summaries = defaultdict(list)
        for part in map(safetensors.numpy.load, responses):
            holdings = decode_json(list[messages.HeldLayers], part["held"].tobytes())
            for index, held in enumerate(holdings):
                layers_by_rows[held.row_ids] += held.layer_indexes
                summaries[held.row_ids].append(part[str(index)])
        self._layer_sets, missing = [], set(range(len(session.layer_owners)))
        for row_ids in sorted(layers_by_rows, key=len, reverse=True):
            self._layer_sets.append(resumed := _LayerSet(tuple(sorted(layers_by_rows[row_ids]))))
            missing.difference_update(resumed.layer_indexes)
            await asyncio.to_thread(resumed.summary.replace_rows, row_ids, (), summaries[row_ids])
            logger.info(
                "resumed Gram matrices of %s in %s",
                format_count(len(row_ids), "row"),
                format_count(len(resumed.layer_indexes), "layer"),
            )
        if missing or not self._layer_sets:
            self._layer_sets.append(_LayerSet(tuple(sorted(missing))))

    async def _extend_rows(
        self,
        job: Job,
        session: messages.GramSession,
        layer_set: _LayerSet,
        ordered_ids: tuple[str, ...],
        is_closed: bool,
    ) -> None:
        summary, layer_indexes = layer_set.summary, layer_set.layer_indexes
        kept = tuple(summary.find_prefix(ordered_ids))
        for row_count in split_passes(len(kept), len(ordered_ids), len(layer_indexes)):
            job.add_repaired_owners()
            pass_ids, previous = ordered_ids[:row_count], self._last_request
            request = self._last_request = messages.GramRequest(
                session,
                pass_ids,
                kept,
                job.owner_indexes,
                layer_indexes,
                is_last=is_closed and row_count == len(ordered_ids),
                is_closed=is_closed,
                pass_number=previous.pass_number + 1 if previous else 0,
            )
            await job.run_stage(messages.GRAM_PATH, request.omit_kept_rows(previous))
            responses = await job.run_stage(messages.REDUCE_PATH, session)
            parts = [safetensors.numpy.load(body)["summary"] for body in responses if body]
            await asyncio.to_thread(summary.replace_rows, pass_ids, kept, parts)
            kept = tuple(range(row_count))


def _group_layer_sets(
    layer_sets: Sequence[_LayerSet], ordered_ids: tuple[str, ...]
) -> list[tuple[tuple[str, ...], list[_LayerSet]]]:
    """Return the sets that share their passes, and the first rows, which all of them have.

    The groups with the fewest rows come first: they can begin while later rows are being fetched.
    """
    counts = [len(layer_set.summary.find_prefix(ordered_ids)) for layer_set in layer_sets]
    layer_count = sum(len(layer_set.layer_indexes) for layer_set in layer_sets)
    groups: list[tuple[tuple[str, ...], list[_LayerSet]]] = []
    for count, layer_set in sorted(zip(counts, layer_sets, strict=True), key=lambda pair: pair[0]):
        max_count = min(_MAX_REPEATED_ROWS, _MAX_REPEATED_SHARE * count) * layer_count
        if not groups or (count - len(groups[-1][0])) * len(layer_set.layer_indexes) > max_count:
            groups.append((ordered_ids[:count], []))
        groups[-1][1].append(layer_set)
    return groups


def _merge_layer_sets(row_ids: tuple[str, ...], layer_sets: Sequence[_LayerSet]) -> _LayerSet:
    """Every set has `row_ids`, and loses its other rows."""
    first, *others = layer_sets
    if others:
        for layer_set in layer_sets:
            layer_set.summary.replace_rows(row_ids, layer_set.summary.find_prefix(row_ids), [])
        first.summary.replace_rows(row_ids, (), [s.summary.export_rows() for s in layer_sets])
    indexes = sorted(index for layer_set in layer_sets for index in layer_set.layer_indexes)
    return _LayerSet(tuple(indexes), first.summary)


def split_passes(kept_count: int, row_count: int, layer_count: int) -> list[int]:
    """Return the number of rows after each pass. There is at least one pass."""
    max_entry_count = min(_MAX_PASS_LAYER_ENTRIES, _MAX_PASS_ENTRIES // max(1, layer_count))
    counts: list[int] = []
    while not counts or kept_count < row_count:
        max_size = count_new_entries(0, kept_count) + max_entry_count
        kept_count = min(row_count, max(kept_count + 1, (math.isqrt(8 * max_size + 9) - 3) // 2))
        counts.append(kept_count)
    return counts
