"""How a round's stages treat slow and failing servers."""

import asyncio

import pytest

from layerfair.compute.driver import StageError
from layerfair.compute.exclusions import Exclusions
from layerfair.errors import UnavailableError
from layerfair.rpc import HedgeTimeoutError, PeerError, PeerTable, gather_with_hedge
from layerfair.rpc.hedging import call_with_duplicate

SERVERS = (0, 1, 2)


async def return_result(result):
    return result


async def raise_unavailable():
    raise UnavailableError("refused")


async def test_stalled_minority_is_cancelled_and_marked_slow():
    table, stalled = PeerTable(3), asyncio.Future()
    calls = {0: return_result("a"), 1: stalled, 2: return_result("c")}
    results, errors = await gather_with_hedge(table, calls, 2, min_hedge_seconds=0.01)
    assert results == {0: "a", 2: "c"}
    assert {index: type(error) for index, error in errors.items()} == {1: HedgeTimeoutError}
    assert stalled.cancelled()
    assert [table.is_slow(index) for index in SERVERS] == [False, True, False]


async def test_slow_server_is_awaited_while_it_is_required():
    calls = {0: return_result("a"), 1: asyncio.sleep(0.1, "b"), 2: raise_unavailable()}
    results, errors = await gather_with_hedge(PeerTable(3), calls, 2, min_hedge_seconds=0)
    assert results == {0: "a", 1: "b"}
    assert list(errors) == [2]


async def test_duplicate_replaces_a_stalled_call():
    stalled = asyncio.Future()
    calls = iter([stalled, return_result("duplicate")])
    assert await call_with_duplicate(calls.__next__, 0.01) == "duplicate"
    assert stalled.cancelled()


async def test_failure_before_the_delay_is_not_duplicated():
    call_count = 0

    def call():
        nonlocal call_count
        call_count += 1
        return raise_unavailable()

    with pytest.raises(UnavailableError):
        await call_with_duplicate(call, 600)
    assert call_count == 1


def test_only_a_repeated_failure_on_the_same_servers_excludes_one():
    exclusions, error = Exclusions(), StageError("/stage", {1: UnavailableError()})
    exclusions.record_failure((0, 1, 2, 3), error)
    exclusions.record_failure(SERVERS, error)
    assert not exclusions.list_excluded()
    exclusions.record_failure(SERVERS, error)
    assert set(exclusions.list_excluded()) == {1}


def test_timeout_excludes_a_server_at_once():
    exclusions = Exclusions()
    exclusions.record_failure(SERVERS, StageError("/stage", {2: HedgeTimeoutError()}))
    assert set(exclusions.list_excluded()) == {2}


def test_servers_that_go_down_in_turn_stay_excluded_until_a_success(monkeypatch):
    exclusions = Exclusions()
    for servers, silent_index in [((0, 1, 2, 3, 4), 3), ((0, 1, 2, 4), 4), ((0, 1, 2, 3), 3)]:
        exclusions.record_failure(servers, StageError("/stage", {silent_index: PeerError("down")}))
    monkeypatch.setattr("layerfair.compute.exclusions.time.monotonic", lambda: float("inf"))
    assert exclusions.list_excluded() == [3, 4]
    exclusions.record_success(SERVERS)
    assert exclusions.list_excluded() == []
