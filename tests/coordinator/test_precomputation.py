"""When Gram passes start, on a simulated clock, and how they end at the close."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from layerfair.coordinator import precomputation
from layerfair.coordinator.pass_schedule import PassSchedule
from layerfair.errors import UnavailableError

POLL_SECONDS, CLOSE_SECONDS, ROWS_PER_SECOND = 0.1, 0.3, 100


def simulate_round(round_seconds, min_updates, update_rate, arrival_count, duration):
    """Return each pass's end and its number of updates. Updates arrive at a constant rate."""
    schedule, now, passes = PassSchedule(0.0), 0.0, []
    while now < duration:
        count = min(arrival_count, int(update_rate * now))
        new_count = count - schedule.update_count
        if new_count >= schedule.count_required_updates(now, round_seconds, min_updates):
            schedule = schedule.record_pass(
                count, now, now := now + 1 + new_count / ROWS_PER_SECOND
            )
            passes.append((now, count))
        now += POLL_SECONDS
    return passes


@pytest.mark.parametrize("is_closed_by_timer", [False, True])
@pytest.mark.parametrize(
    ("update_count", "seconds", "max_pass_count", "max_last_rows", "max_late_seconds"),
    [(400, 40, 5, 30, 0), (400, 600, 5, 4, 0), (2000, 96, 11, 46, CLOSE_SECONDS)],
)
def test_few_updates_remain_at_the_close(
    is_closed_by_timer, update_count, seconds, max_pass_count, max_last_rows, max_late_seconds
):
    """Only passes that run back to back may end while the close is being committed."""
    settings, rate = (
        (seconds, 1) if is_closed_by_timer else (0, update_count),
        update_count / seconds,
    )
    passes = simulate_round(*settings, rate, update_count, seconds)
    ended_at, computed_count = passes[-1]
    assert len(passes) <= max_pass_count
    assert seconds - 1 <= ended_at <= seconds + max_late_seconds
    assert update_count - computed_count <= max(3 * rate, 1 if is_closed_by_timer else 24)
    assert update_count - computed_count <= max_last_rows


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


def create_precomputer(monkeypatch):
    """Each pass appends its job to `jobs`, and lasts until `running` is resolved."""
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
    return precomputer, state, snapshot, running, jobs


@pytest.mark.parametrize("error", [None, UnavailableError("a server failed")])
async def test_closed_round_waits_for_the_running_pass_and_cancels_the_next(monkeypatch, error):
    precomputer, state, snapshot, running, jobs = create_precomputer(monkeypatch)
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


async def test_no_pass_overlaps_the_final_pass_of_a_close_that_failed(monkeypatch):
    precomputer, state, snapshot, running, jobs = create_precomputer(monkeypatch)
    for rollback_version in (None, None, 0):  # Each commit of the close has a conflict.
        state.rollback_version = rollback_version
        precomputer.start_final_pass(state, snapshot)
        await asyncio.sleep(0.01)
    await precomputer.start_pass_if_due(state, 0)
    await asyncio.sleep(0.01)
    assert jobs == [0]
    running.set_result(None)
    await precomputer.wait_for_pass()
