"""When Gram passes start, on a simulated clock."""

from types import SimpleNamespace

import pytest

from layerfair.coordinator import precomputation

UPDATE_COUNT, ARRIVAL_SECONDS, POLL_SECONDS = 400, 40, 0.25


def get_pass_seconds(new_count):
    return 1 + new_count / 100


async def simulate_round(monkeypatch, round_seconds, min_updates, arrival_count, duration):
    """Return each pass's end and its number of updates. Updates arrive at a constant rate."""
    clock, passes = SimpleNamespace(now=0.0), []
    monkeypatch.setattr(precomputation, "time", SimpleNamespace(monotonic=lambda: clock.now))

    async def run_pass(term, job, state):
        clock.now += get_pass_seconds(state.update_count - (passes[-1][1] if passes else 0))
        passes.append((clock.now, state.update_count))

    async def load_checkpoint(published):
        return SimpleNamespace(history={})

    monkeypatch.setattr(precomputation, "_precompute_open_round", run_pass)
    schema = SimpleNamespace(coordinate_count=10**11)
    term = SimpleNamespace(load_checkpoint=load_checkpoint, schema=schema)
    precomputer = precomputation.Precomputer(term, lambda: None)
    settings = SimpleNamespace(round_seconds=round_seconds, min_updates=min_updates, paused=False)
    while clock.now < duration:
        state = SimpleNamespace(
            has_closed_round=False,
            open_round=SimpleNamespace(number=1),
            published=None,
            settings=settings,
            update_count=min(arrival_count, int(UPDATE_COUNT * clock.now / ARRIVAL_SECONDS)),
        )
        await precomputer.start_pass_if_due(state, clock.now)
        await precomputer.wait_for_pass()
        clock.now += POLL_SECONDS
    return passes


@pytest.mark.parametrize(
    ("round_seconds", "min_updates"), [(ARRIVAL_SECONDS, 1), (0, UPDATE_COUNT)]
)
async def test_last_pass_ends_shortly_before_the_close(monkeypatch, round_seconds, min_updates):
    passes = await simulate_round(
        monkeypatch, round_seconds, min_updates, UPDATE_COUNT, ARRIVAL_SECONDS
    )
    assert len(passes) <= 5
    assert ARRIVAL_SECONDS - 1 <= passes[-1][0] <= ARRIVAL_SECONDS
    assert UPDATE_COUNT - passes[-1][1] <= 30


async def test_round_that_waits_for_one_update_has_computed_all_others(monkeypatch):
    passes = await simulate_round(monkeypatch, 0, UPDATE_COUNT, UPDATE_COUNT - 1, 120)
    assert passes[-1][1] == UPDATE_COUNT - 1
