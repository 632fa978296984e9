from types import SimpleNamespace

import pytest

from layerfair.coordinator import retention
from layerfair.metadata import Range, Transaction


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1000.0, skew=0.0)
    source = SimpleNamespace(time=lambda: clock.now + clock.skew, monotonic=lambda: clock.now)
    monkeypatch.setattr(retention, "time", source)
    return clock


def create_collector(store, is_publishing=False):
    term = SimpleNamespace(metadata=store, commit=store.commit, is_publishing=is_publishing)
    return retention.IntentCollector(term)


async def list_intents(store):
    return [entry.key for entry in (await store.read(Range("intent/", True))).list("")]


async def test_timeout_continues_across_coordinators_and_spares_newer_intents(store, clock):
    await store.commit(Transaction(puts={"intent/old": b""}))
    for _ in range(3):
        await create_collector(store).abort_abandoned_intents()
        assert await list_intents(store) == ["intent/old"]
        clock.now += 101
    await store.commit(Transaction(puts={"intent/new": b""}))
    await create_collector(store, is_publishing=True).abort_abandoned_intents()
    assert await list_intents(store) == ["intent/new", "intent/old"]
    await create_collector(store).abort_abandoned_intents()
    assert await list_intents(store) == ["intent/new"]


async def test_mark_from_a_clock_that_is_ahead_still_expires(store, clock):
    await store.commit(Transaction(puts={"intent/old": b""}))
    clock.skew = 1e9
    await create_collector(store).abort_abandoned_intents()
    clock.skew, collector = 0, create_collector(store)
    await collector.abort_abandoned_intents()
    assert await list_intents(store) == ["intent/old"]
    clock.now += 301
    await collector.abort_abandoned_intents()
    assert await list_intents(store) == []
