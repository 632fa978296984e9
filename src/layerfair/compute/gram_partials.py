"""One server's sums over its own chunks in a Gram pass, and their transfer to the layers' owners.

An owner asks for each batch of layers at the start of the pass. The response follows as soon as
that batch is computed, so the transfer waits for neither the other batches nor the other servers.
"""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

import numpy as np
import safetensors.numpy

from layerfair._support.concurrency import gather_or_cancel
from layerfair._support.serialization import encode_json
from layerfair.aggregation.packed_matrix import Entries
from layerfair.compute import messages
from layerfair.compute.gram_plan import GramTask
from layerfair.compute.gram_sketch_task import compute_sketched_rows
from layerfair.compute.gram_task import compute_exact_rows
from layerfair.compute.growing_gram import count_new_entries
from layerfair.compute.saved_sketches import SketchSlots
from layerfair.compute.worker import WorkerPool
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerClient

# A request for a slower batch is repeated, so that its timeout still detects a stalled connection.
_MAX_WAIT_SECONDS = 20.0


class PassPartials:
    """Each layer is taken once, which frees its memory."""

    def __init__(self, pass_number: int) -> None:
        self.pass_number = pass_number
        self.is_computing = False
        self._entries: dict[int, Entries | None] = {}
        self._is_computed: dict[int, asyncio.Event] = defaultdict(asyncio.Event)

    def add_batch(self, layer_indexes: Sequence[int], entries: dict[int, Entries]) -> None:
        """`entries` omits the layers of which this server has no chunk."""
        for index in layer_indexes:
            self._entries[index] = entries.get(index)
            self._is_computed[index].set()

    async def take_layers(self, layer_indexes: Sequence[int]) -> dict[int, Entries]:
        for index in layer_indexes:
            await self._is_computed[index].wait()
        if not self._entries.keys() >= set(layer_indexes):
            raise UnavailableError(f"the sums of layers {layer_indexes} were already sent")
        taken = {index: self._entries.pop(index) for index in layer_indexes}
        return {index: entries for index, entries in taken.items() if entries is not None}

    async def answer_request(self, request: messages.PartialsRequest) -> bytes:
        """The response is empty if the layers are not computed yet."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_MAX_WAIT_SECONDS):
                entries = await self.take_layers(request.layer_indexes)
                return safetensors.numpy.save({str(key): item for key, item in entries.items()})
        if not self.is_computing:  # The owner would ask until the next session.
            raise UnavailableError(f"Gram pass {self.pass_number} has failed or never started")
        return b""


async def fetch_partials(
    control: PeerClient, server_index: int, request: messages.PartialsRequest
) -> dict[int, Entries]:
    body, response = encode_json(request), b""
    while not response:
        response = await control.request(server_index, messages.PARTIALS_PATH, body)
    return {int(key): entries for key, entries in safetensors.numpy.load(response).items()}


async def compute_batch(
    pool: WorkerPool, request: messages.GramRequest, tasks: Sequence[GramTask], slots: list[int]
) -> dict[int, Entries]:
    """Return the sum of the tasks' results by layer. `slots` has each row's saved sketch."""
    kept_count = len(request.kept_indexes)
    kept_ids, new_ids = request.row_ids[:kept_count], request.row_ids[kept_count:]

    async def run_task(task: GramTask) -> dict[int, Entries]:
        rows = kept_ids[task.kept_rows], new_ids, task.has_new_pairs
        widths, tile_indexes = task.sketch_widths, task.tile_indexes
        if not any(widths.values()):
            return await pool.run(compute_exact_rows, *rows, list(widths), tile_indexes)
        saved = SketchSlots(slots[task.kept_rows] + slots[kept_count:], not request.is_last)
        return await pool.run(compute_sketched_rows, *rows, widths, tile_indexes, saved)

    def sum_results(results: list[dict[int, Entries]]) -> dict[int, Entries]:
        entry_count = count_new_entries(kept_count, len(request.row_ids))
        partials: dict[int, Entries] = {}
        for task, result in zip(tasks, results, strict=True):
            for index, part in result.items():
                if index not in partials and len(part) == entry_count:
                    partials[index] = part
                    continue
                total = partials[index] if index in partials else np.zeros(entry_count, part.dtype)
                partials[index] = total.astype(np.result_type(total, part), copy=False)
                partials[index][task.kept_rows.start * len(new_ids) :][: len(part)] += part
        return partials

    return await asyncio.to_thread(sum_results, await gather_or_cancel(map(run_task, tasks)))
