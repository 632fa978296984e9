"""When Gram passes start, on a simulated clock, and how they end at the close."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from layerfair.coordinator import precomputation
from layerfair.coordinator.pass_schedule import PassSchedule
from layerfair.errors import UnavailableError

POLL_SECONDS = 0.1


def simulate_round(round_seconds, min_updates, update_rate, arrival_count, duration):
    """Return each pass's end and its number of updates. Updates arrive at a constant rate."""
    schedule, now, passes = PassSchedule(0.0), 0.0, []
    while now < duration:
        count = min(arrival_count, int(update_rate * now))
        new_count = count - schedule.update_count
        if new_count >= schedule.count_required_updates(now, round_seconds, min_updates):
            schedule = schedule.record_pass(count, now, now := now + 1 + new_count / 100)
            passes.append((now, count))
        now += POLL_SECONDS
    return passes


@pytest.mark.parametrize("is_closed_by_timer", [False, True])
@pytest.mark.parametrize(("update_count", "seconds"), [(400, 40), (400, 600), (2000, 96)])
def test_few_updates_remain_at_the_close(is_closed_by_timer, update_count, seconds):
    settings, rate = (
        (seconds, 1) if is_closed_by_timer else (0, update_count),
        update_count / seconds,
    )
    passes = simulate_round(*settings, rate, update_count, seconds)
    assert len(passes) <= update_count // 192 + 5
    assert passes[-1][0] <= seconds + 0.5
    assert update_count - passes[-1][1] <= max(3 * rate, 1 if is_closed_by_timer else 24)


@pytest.mark.parametrize("min_updates", [1, 400])
def test_overdue_round_has_computed_all_updates(min_updates):
    passes = simulate_round(0, min_updates, 10, 399, 120)
    assert passes[-1][1] == 399
    assert len(passes) <= 7


def test_no_pass_starts_for_the_last_few_updates_unless_they_are_late():
    schedule = PassSchedule(0.0).record_pass(1987, 90, 91)
    assert schedule.count_required_updates(94, 0, min_updates=2000) > 13
    assert schedule.count_required_updates(101, 0, min_updates=2000) < 13


def test_only_fast_arrivals_past_min_updates_rule_out_the_final_pass():
    fast, slow = (PassSchedule(0.0).record_pass(400, seconds, seconds + 1) for seconds in (20, 600))
    assert fast.is_update_expected(410, min_updates=1)
    assert not fast.is_update_expected(410, min_updates=410)
    assert not slow.is_update_expected(410, min_updates=1)


@pytest.mark.parametrize("error", [None, UnavailableError("a server failed")])
async def test_closed_round_waits_for_the_running_pass_and_cancels_the_next(monkeypatch, error):
    running, jobs = asyncio.Future(), []

    async def run_pass(term, job, *_):
        jobs.append(job)
        await running

    monkeypatch.setattr(precomputation, "_precompute_rows", run_pass)
    snapshot = SimpleNamespace(list=lambda _: [], revision=1)
    term = SimpleNamespace(
        load_checkpoint=AsyncMock(return_value=SimpleNamespace(history={})),
        schema=SimpleNamespace(coordinate_count=10**11),
    )
    state = SimpleNamespace(
        has_closed_round=False,
        open_round=SimpleNamespace(number=1),
        published=None,
        rollback_version=None,
        settings=SimpleNamespace(round_seconds=600, min_updates=1),
        update_count=400,
    )
    metadata = SimpleNamespace(read=AsyncMock(return_value=snapshot))
    precomputer = precomputation.Precomputer(term, metadata, iter(range(9)).__next__)
    await precomputer.start_pass_if_due(state, 0)
    await asyncio.sleep(0.01)
    precomputer.start_final_pass(state, snapshot)
    waiting = asyncio.create_task(precomputer.wait_for_pass())
    await asyncio.sleep(0.01)
    assert not waiting.done()
    running.set_exception(error) if error else running.set_result(None)
    assert await asyncio.gather(waiting, return_exceptions=True) == [error]
    await asyncio.sleep(0.01)
    assert jobs == [0]
    precomputer.start_final_pass(state, snapshot)
    await asyncio.sleep(0.01)
    assert jobs == [0, 2]
