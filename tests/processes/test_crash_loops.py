"""Compute workers that crash at every start."""

import asyncio

import pytest

from layerfair.compute.worker import WorkerPool
from layerfair.errors import UnavailableError
from layerfair.processes.supervision import SupervisedWorker


async def test_tasks_fail_and_the_server_reports_it_while_no_worker_starts(monkeypatch):
    async def fail_at_start(worker):
        await asyncio.sleep(0)
        worker._missing_since = float("inf")  # The fork server works.
        return "exited"

    monkeypatch.setattr(SupervisedWorker, "_run_process", fail_at_start)
    pool = WorkerPool(None, None, None, 1)
    supervision = asyncio.create_task((worker := pool.workers[0]).run())
    for _ in range(2):
        with pytest.raises(UnavailableError, match="no compute worker runs"):
            await asyncio.wait_for(pool.run(print), 30)
    assert worker.is_restart_overdue()
    supervision.cancel()
