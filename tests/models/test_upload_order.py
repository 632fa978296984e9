"""Uploads of different models wait for the same slots of an HTTP worker."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import safetensors.numpy

from layerfair import Evaluation
from layerfair._support.concurrency import PrioritySemaphore
from layerfair.rounds.evaluations import BoundEvaluation
from layerfair.server.admission import Submission
from layerfair.server.ingest import UpdateStream, open_update_file
from layerfair.tensors.model_file import import_weights


def test_upload_to_a_small_model_does_not_wait_for_a_burst_to_a_large_one(tmp_path):
    slots, finished_sizes = PrioritySemaphore(1), []

    async def receive_update(value_count, index):
        weights = {"layer.weight": np.ones(value_count, np.float32)}
        schema = import_weights(weights, {}, tmp_path / "model.safetensors", {}, (), ())
        (path := tmp_path / str(index)).write_bytes(content := safetensors.numpy.save(weights))
        with path.open("rb") as file:
            spool = AsyncMock(descriptor=file.fileno(), connection=None, total_size=len(content))
            spool.read_prefix.side_effect = lambda size: content[:size]
            base = BoundEvaluation("member", 0, "0" * 64, Evaluation(0.5, 0.5, 10))
            submission, update = Submission("id", base, ""), await open_update_file(schema, spool)
            node = SimpleNamespace(table=SimpleNamespace(server_count=5))
            context = SimpleNamespace(schema=schema, node=node)
            await UpdateStream(submission, spool, update, slots).process_batches(context)
        finished_sizes.append(value_count)

    async def receive_burst():
        async with slots.acquire(0, AsyncMock(), 1):
            sizes = [2_000_000, 2_000_000, 2_000_000, 1_000]
            tasks = [asyncio.create_task(receive_update(size, i)) for i, size in enumerate(sizes)]
            await asyncio.sleep(0)  # Nothing suspends a task before it waits for the slot.
        await asyncio.gather(*tasks)

    asyncio.run(receive_burst())
    assert finished_sizes == [1_000, 2_000_000, 2_000_000, 2_000_000]
