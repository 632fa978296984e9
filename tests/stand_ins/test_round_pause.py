"""The coordinator's worker pauses while a round is computed, but never for most of the time."""

import asyncio
from types import SimpleNamespace

import pytest

from layerfair.rounds import keys
from layerfair.server import stand_in_pause
from layerfair.server.stand_in_pause import RoundPause


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(stand_in_pause, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


def test_pause_is_limited_by_the_time_since_the_last_one(clock):
    pause, remaining = RoundPause(), []
    events = [(30, 1), (40, 1), (45, None), (50, 2), (70, 2), (71, 3), (72, 4), (1000, 5)]
    for clock.now, round_number in events:
        pause.set_closed_round(round_number)
        remaining.append(pause.get_remaining_seconds())
    assert remaining == [30, 20, 0, 5, 0, 16, 0, 120]


async def test_task_waits_from_the_close_until_the_publication(clock, monkeypatch):
    pause, states = RoundPause(), asyncio.Queue()
    records = {}

    async def read(*_):
        open_round, version = await states.get()
        records[keys.OPEN_ROUND] = SimpleNamespace(number=open_round)
        records[keys.PUBLISHED] = SimpleNamespace(version=version)
        return SimpleNamespace(revision=0)

    async def wait_for_change(*_):
        states.task_done()

    async def set_state(open_round, version):
        states.put_nowait((open_round, version))
        await states.join()

    monkeypatch.setattr(stand_in_pause, "get_record", lambda _, key, __: records[key])
    metadata = SimpleNamespace(read=read, wait_for_change=wait_for_change)
    watch, clock.now = asyncio.create_task(pause.watch_rounds(metadata)), 600
    await set_state(5, 4)
    await asyncio.wait_for(asyncio.to_thread(pause.wait_until_resumed), 60)
    await set_state(6, 4)
    task = asyncio.create_task(asyncio.to_thread(pause.wait_until_resumed))
    assert not (await asyncio.wait([task], timeout=0.1))[0]
    await set_state(6, 5)
    await asyncio.wait_for(task, 60)
    watch.cancel()
