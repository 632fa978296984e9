"""Partial Gram matrices over a fixed set of chunks, kept so that only new rows are computed.

Rows are immutable objects, so an entry stays valid for as long as both of its rows are in use.
"""

import asyncio
from collections.abc import Sequence

import numpy as np

from layerfair.compute.tasks import compute_gram_rows
from layerfair.compute.triangles import Triangle, select_rows
from layerfair.compute.worker import WorkerPool
from layerfair.concurrency import gather_or_cancel


def add_triangles(parts: Sequence[dict[int, Triangle]]) -> dict[int, Triangle]:
    """Sum by layer, in the order of `parts`, which are left unchanged."""
    totals: dict[int, Triangle] = {}
    for part in parts:
        for layer_index, triangle in part.items():
            totals[layer_index] = (
                totals[layer_index] + triangle if layer_index in totals else triangle
            )
    return totals


class GramCache:
    def __init__(self, pool: WorkerPool, chunk_runs: Sequence[Sequence[int]]) -> None:
        self._pool = pool
        self._chunk_runs = chunk_runs
        self._row_ids: list[str] = []
        self._triangles: dict[int, Triangle] = {}
        self._pass: asyncio.Task[None] | None = None

    async def get_triangles(self, row_ids: Sequence[str]) -> dict[int, Triangle]:
        await self.update(row_ids)
        position_by_id = {row_id: position for position, row_id in enumerate(self._row_ids)}
        positions = [position_by_id[row_id] for row_id in row_ids]
        return await asyncio.to_thread(select_rows, self._triangles, positions)

    async def update(self, row_ids: Sequence[str]) -> None:
        """A pass outlives a cancelled caller, since the next caller needs the same entries."""
        while not set(row_ids) <= set(self._row_ids):
            is_own_pass = self._pass is None or self._pass.done()
            if self._pass is None or is_own_pass:
                self._pass = asyncio.create_task(self._extend(row_ids))
                self._pass.add_done_callback(lambda task: task.cancelled() or task.exception())
            current_pass = self._pass
            await asyncio.wait([current_pass])
            if is_own_pass or current_pass.cancelled():
                current_pass.result()

    def cancel(self) -> None:
        if self._pass:
            self._pass.cancel()

    async def _extend(self, row_ids: Sequence[str]) -> None:
        required_ids, cached_ids = set(row_ids), set(self._row_ids)
        kept = [position for position, row_id in enumerate(self._row_ids) if row_id in required_ids]
        ordered_ids = [self._row_ids[position] for position in kept]
        ordered_ids += [row_id for row_id in row_ids if row_id not in cached_ids]
        parts = await gather_or_cancel(
            self._pool.run(compute_gram_rows, ordered_ids, len(kept), chunks)
            for chunks in self._chunk_runs
        )

        def append_rows() -> dict[int, Triangle]:
            new_rows = add_triangles(parts)
            if not kept:
                return new_rows
            kept_rows = select_rows(self._triangles, kept)
            return {key: np.concatenate([kept_rows[key], new_rows[key]]) for key in new_rows}

        self._triangles, self._row_ids = await asyncio.to_thread(append_rows), ordered_ids
