"""After a failure, a server fetches each row once, and passes run while it does."""

import asyncio
from collections import Counter

import numpy as np
import pytest

from layerfair.compute import substitute_tiles
from layerfair.compute.row_objects import create_row_reference
from layerfair.compute.substitute_tiles import SubstituteFetcher
from layerfair.compute.tile_fetching import list_holders
from layerfair.errors import UnavailableError
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.tensors import build_schema

SCHEMA = build_schema({"layer.weight": np.zeros(2_000_000, np.float32)})
ROW_IDS = [create_row_reference("update", SCHEMA, "int4").object_id for _ in range(20)]
SURVIVORS = (0, 1, 2, 3)


class RecordingPool:
    """Completes one fetch task for each release of `permits`."""

    worker_count = 2

    def __init__(self):
        self.permits, self.has_listed = asyncio.Semaphore(0), asyncio.Event()
        self.fetch_counts, self.failing_ids = Counter(), set()

    async def run(self, task, rows, *arguments):
        if task is list_holders:
            self.has_listed.set()
            return dict.fromkeys(rows, ()), set()
        await self.permits.acquire()
        if self.failing_ids & rows.keys():
            raise UnavailableError("a source failed")
        self.fetch_counts.update(rows.keys())
        self.may_save_stripes = arguments[-1]
        return 0

    def allow_tasks(self, task_count):
        for _ in range(task_count):
            self.permits.release()


@pytest.fixture
async def prefetch(monkeypatch):
    """Return a fetcher and its pool, once the failure of server 4 has started a prefetch."""
    monkeypatch.setattr(substitute_tiles, "_MIN_TASK_BYTES", 1)
    table, pool = PeerTable(5), RecordingPool()
    for index in range(5):
        table.set_health(index, ServerHealth())
    fetcher = SubstituteFetcher(SCHEMA, 0, table, pool)
    fetcher.watch_owners(ROW_IDS, tuple(range(5)))
    table.mark_down(4)
    await asyncio.wait_for(pool.has_listed.wait(), 10)
    yield fetcher, pool
    fetcher.cancel_tasks()


async def test_pass_waits_only_for_its_rows_and_the_prefetch_continues(prefetch):
    fetcher, pool = prefetch
    pool.allow_tasks(5)
    await asyncio.wait_for(fetcher.fetch_rows(ROW_IDS[:5], SURVIVORS), 10)
    assert list(pool.fetch_counts) == ROW_IDS[:5]
    pool.allow_tasks(15)
    await asyncio.wait_for(fetcher._prefetch, 10)
    await asyncio.wait_for(fetcher.fetch_rows(ROW_IDS, SURVIVORS), 10)
    assert pool.fetch_counts == Counter(ROW_IDS)


async def test_failed_prefetch_fails_only_a_pass_that_needs_the_row(prefetch):
    fetcher, pool = prefetch
    pool.failing_ids.add(ROW_IDS[0])
    pool.allow_tasks(100)
    await asyncio.wait_for(fetcher.fetch_rows(ROW_IDS[1:], SURVIVORS), 10)
    assert pool.fetch_counts.keys() == set(ROW_IDS[1:])
    with pytest.raises(UnavailableError, match="a source failed"):
        await fetcher.fetch_rows(ROW_IDS, SURVIVORS)


@pytest.mark.parametrize(
    ("round_trip_seconds", "task_seconds", "expected_mib"),
    [(0.08, 0.3, 96), (0.08, 2.0, 12), (0.0, 0.01, 12)],
)
def test_tasks_grow_only_while_the_latency_bounds_their_rate(
    round_trip_seconds, task_seconds, expected_mib
):
    table = PeerTable(5)
    table.set_health(0, ServerHealth(round_trip_seconds=round_trip_seconds))
    fetcher = SubstituteFetcher(SCHEMA, 0, table, None)
    for _ in range(5):
        fetcher._resize_tasks(fetcher._task_bytes, task_seconds)
    assert fetcher._task_bytes == expected_mib << 20


@pytest.mark.parametrize(("row_count", "expected"), [(20, True), (20_000, False)])
async def test_only_small_rounds_save_whole_stripes(row_count, expected):
    (pool := RecordingPool()).allow_tasks(row_count)
    row_ids = [f"{ROW_IDS[0]}{index}" for index in range(row_count)]
    await SubstituteFetcher(SCHEMA, 0, PeerTable(5), pool).fetch_rows(row_ids, (0, 1, 2))
    assert pool.may_save_stripes == expected
