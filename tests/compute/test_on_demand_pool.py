"""When the workers of a named model start."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from support.cluster import wait_until

from layerfair.compute.on_demand_pool import OnDemandPool
from layerfair.processes.supervision import SupervisedWorker
from layerfair.tensors import build_schema


@pytest.mark.parametrize(("size", "expected_count"), [(1000, 0), (1 << 19, 1)])
@pytest.mark.parametrize("does_crash", [False, True])
async def test_one_worker_loads_the_kernels_before_any_task(
    monkeypatch, size, expected_count, does_crash
):
    started, running = [], set()

    async def run_process(worker):
        started.append(worker.name)
        running.add(id(worker))
        try:
            if does_crash and len(started) <= expected_count:
                return "exited"
            channel = SimpleNamespace(send=receive_message, receive=receive_message)
            await worker.use(channel)
            await asyncio.Event().wait()
        finally:
            running.remove(id(worker))

    async def receive_message(*_):
        return "result", None

    monkeypatch.setattr(SupervisedWorker, "_run_process", run_process)
    pool = OnDemandPool(None, build_schema({"a.weight": np.zeros(size, np.float32)}), None, 3, "m")
    supervision = asyncio.create_task(pool.supervise_workers())
    await asyncio.to_thread(wait_until, lambda: pool._is_needed)
    assert (len(started), running) == (expected_count, set())
    assert await pool.run(print) == "result"
    await asyncio.to_thread(wait_until, lambda: len(running) == 3)
    supervision.cancel()
