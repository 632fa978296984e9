"""How a round's stages treat slow and failing servers."""

import asyncio
from types import SimpleNamespace

import pytest
from xxhash import xxh3_128_hexdigest

from layerfair.compute.assembly import PayloadSource
from layerfair.compute.driver import RoundJob, StageError
from layerfair.compute.gram_driver import GramMemory
from layerfair.compute.job_order import JobEpoch
from layerfair.compute.messages import (
    COMBINE_PATH,
    GRAM_PATH,
    OBJECT_LOST_STATUS,
    SOLVE_PATH,
    SOURCE_FAILED_STATUS,
    SOURCE_TIMEOUT_STATUS,
)
from layerfair.compute.payload_fetching import fetch_payloads
from layerfair.coordinator.attempts import AttemptHistory
from layerfair.errors import UnavailableError
from layerfair.protocol.status import ServerProblem
from layerfair.rpc import HedgeTimeoutError, PeerError, PeerTable, ServerHealth, gather_with_hedge
from layerfair.rpc.hedging import call_with_duplicate
from layerfair.server.api.peer_routes import _report_failures

COORDINATOR = 4


def create_table(server_count):
    table = PeerTable(server_count)
    for index in range(server_count):
        table.set_health(index, ServerHealth())
    return table


async def return_result(result):
    return result


async def raise_unavailable():
    raise UnavailableError("refused")


async def test_stalled_minority_is_cancelled_and_enters_backoff():
    table, stalled = create_table(3), asyncio.Future()
    calls = {0: return_result("a"), 1: stalled, 2: return_result("c")}
    results, errors = await gather_with_hedge(table, calls, 2, min_hedge_seconds=0.01)
    assert results == {0: "a", 2: "c"}
    assert {index: type(error) for index, error in errors.items()} == {1: HedgeTimeoutError}
    assert stalled.cancelled()
    assert table.get_roles(0).storage_indexes == (0, 2)


async def test_slow_server_is_awaited_while_it_is_required():
    calls = {0: return_result("a"), 1: asyncio.sleep(0.1, "b"), 2: raise_unavailable()}
    results, errors = await gather_with_hedge(PeerTable(3), calls, 2, min_hedge_seconds=0)
    assert results == {0: "a", 1: "b"}
    assert list(errors) == [2]


async def test_only_a_server_without_heartbeats_is_dropped_before_the_hedge_time():
    table = PeerTable(3)
    for max_age, expected_indexes in ((60, [0, 1, 2]), (0.01, [0, 2])):
        table.set_health(1, ServerHealth())
        calls = {0: return_result("a"), 1: asyncio.sleep(1), 2: return_result("c")}
        results, _ = await gather_with_hedge(table, calls, 2, 60, max_heartbeat_age=max_age)
        assert sorted(results) == expected_indexes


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


@pytest.fixture
def attempts():
    return AttemptHistory(COORDINATOR)


def assign_coordinator_roles(attempts, now):
    table = create_table(5)
    for index in range(COORDINATOR):
        table.set_health(index, ServerHealth(ranks=table.get_roles(index).ranks))
    return table.get_roles(COORDINATOR, ServerHealth(failed_links=attempts.list_failed_links(now)))


def list_excluded(attempts, now=0):
    return sorted(set(range(5)) - set(assign_coordinator_roles(attempts, now).participant_indexes))


def create_failure(server_index):
    return StageError("/stage", COORDINATOR, {server_index: PeerError(server_index, "failed")})


def create_fetch_failure(server_index, source_index, status=SOURCE_FAILED_STATUS):
    error = PeerError(server_index, "refused", status, f"{source_index} timeout")
    return StageError("/stage", COORDINATOR, {server_index: error})


def test_only_a_repeated_failure_excludes_a_server(attempts):
    attempts.record_failure(create_failure(1), 0)
    assert not list_excluded(attempts)
    attempts.record_failure(create_failure(1), 0)
    assert list_excluded(attempts) == [1]


def test_timeout_excludes_a_server_at_once(attempts):
    attempts.record_failure(StageError("/stage", COORDINATOR, {2: HedgeTimeoutError(2, "")}), 0)
    assert list_excluded(attempts) == [2]


@pytest.mark.parametrize("reporter_indexes", [(0, 0), (0, 1)])
def test_source_of_failed_fetches_is_excluded(attempts, reporter_indexes):
    for index in reporter_indexes:
        attempts.record_failure(create_fetch_failure(index, source_index=2), 0)
    assert list_excluded(attempts) == [2]


async def create_assembly_failure(server_index, unreachable_indexes):
    """Return the error of a server of five that cannot fetch payloads from these servers."""

    async def request_payloads(index, *arguments):
        if index in unreachable_indexes:
            await asyncio.sleep(0.01 * index)
            raise PeerError(index, "connection refused")
        return b""

    peers = SimpleNamespace(transfer=request_payloads)
    network = SimpleNamespace(table=PeerTable(5), server_index=server_index, peers=peers)
    scratch = SimpleNamespace(model_name="default")
    pieces = [
        SimpleNamespace(index=index, start=0, tensor=SimpleNamespace(start=0))
        for index in range(5)
        if index != server_index
    ]
    record, digest = SimpleNamespace(payload_size=0), xxh3_128_hexdigest(b"")
    group = [(piece, PayloadSource(record, digest, piece.index)) for piece in pieces]
    response = await _report_failures(
        None, lambda _: fetch_payloads(network, scratch, "job", group)
    )
    error = PeerError(server_index, "refused", response.status, response.text)
    return StageError("/stage", COORDINATOR, {server_index: error})


@pytest.mark.parametrize(
    ("reporter_indexes", "unreachable_indexes", "expected_indexes"),
    [((0, 0, 2), {1, 3}, {1, 3}), ((0, 0), {1, 2, 3, 4}, {0})],
)
async def test_three_attempts_find_every_cause_of_refused_fetches(
    attempts, reporter_indexes, unreachable_indexes, expected_indexes
):
    for reporter_index in reporter_indexes:
        assert reporter_index not in list_excluded(attempts)
        failure = await create_assembly_failure(reporter_index, unreachable_indexes)
        attempts.record_failure(failure, 0)
    assert set(list_excluded(attempts)) == expected_indexes


def test_source_that_times_out_is_excluded_at_once(attempts):
    attempts.record_failure(create_fetch_failure(0, 2, SOURCE_TIMEOUT_STATUS), 0)
    assert list_excluded(attempts) == [2]


async def create_pass_failure(owner_index, errors):
    """Return the coordinator's error after the owner of a layer got `errors` in a pass."""

    async def request_pass(_):
        raise StageError(COMBINE_PATH, owner_index, errors)

    response = await _report_failures(None, request_pass)
    error = PeerError(owner_index, "refused", response.status, response.text)
    return StageError(SOLVE_PATH, COORDINATOR, {owner_index: error})


@pytest.mark.parametrize("slow_index", [0, 2])
async def test_server_whose_pass_times_out_is_excluded_at_once(attempts, slow_index):
    failure = await create_pass_failure(0, {slow_index: HedgeTimeoutError(slow_index, "")})
    attempts.record_failure(failure, 0)
    assert (list_excluded(attempts), attempts.timeout_factor) == ([slow_index], 2)


async def test_coordinator_whose_pass_times_out_resigns(attempts):
    failure = await create_pass_failure(0, {COORDINATOR: HedgeTimeoutError(COORDINATOR, "")})
    attempts.record_failure(failure, 0)
    assert not assign_coordinator_roles(attempts, 0).can_coordinate


async def test_error_of_a_pass_is_plain_text_for_the_status():
    failure = await create_pass_failure(0, {2: PeerError(2, "server-3 has a full disk")})
    assert str(failure) == (
        "/compute/solve failed: on server-1, /compute/combine failed: server-3 has a full disk"
    )


async def test_lost_object_and_failed_source_of_a_pass_reach_the_coordinator():
    errors = {
        1: PeerError(1, "refused", OBJECT_LOST_STATUS, "update-1"),
        2: PeerError(2, "refused", SOURCE_FAILED_STATUS, "3 refused"),
    }
    failure = await create_pass_failure(0, errors)
    assert (failure.lost_object_ids, failure.failed_links) == ({"update-1"}, {(0, 1), (2, 3)})


def test_server_that_cannot_fetch_from_any_source_is_excluded(attempts):
    for source_index in (1, 2):
        attempts.record_failure(create_fetch_failure(0, source_index), 0)
    assert list_excluded(attempts) == [0]


def test_servers_that_go_down_in_turn_stay_excluded_until_a_success(attempts):
    for index in (2, 3, 2):
        attempts.record_failure(create_failure(index), 0)
    assert list_excluded(attempts, now=1e6) == [2, 3]


def test_exclusion_time_grows_with_rounds_and_not_with_attempts(attempts):
    now = 0
    for expected_seconds in (4, 8, 16, 32, 64, 64):
        for _ in range(100):
            attempts.record_failure(create_failure(3), now)
        attempts.end_series(now, (0, 1, 2, COORDINATOR))
        now += expected_seconds
        assert (list_excluded(attempts, now - 1), list_excluded(attempts, now)) == ([3], [])


def test_excluded_server_that_completes_a_round_is_readmitted(attempts):
    for _ in range(2):
        attempts.record_failure(create_failure(1), 0)
    attempts.end_series(0, (0, 1, COORDINATOR))
    assert not list_excluded(attempts)


def test_coordinator_whose_attempts_keep_failing_resigns_until_its_backoff_ends(attempts):
    eligibilities = []
    for now in (0, 1, 5):
        attempts.record_failure(UnavailableError("no link is to blame"), now)
        eligibilities.append(assign_coordinator_roles(attempts, now).can_coordinate)
    attempts.end_series(6)
    eligibilities += [assign_coordinator_roles(attempts, now).can_coordinate for now in (9, 10)]
    assert eligibilities == [True, True, False, False, True]


def test_server_that_reaches_no_majority_gets_no_part_of_a_round():
    table = create_table(3)
    table.set_health(1, ServerHealth(down_indexes=(0, 2)))
    assert table.get_roles(0).participant_indexes == (0, 2)


async def test_one_attempt_finds_every_source_that_timed_out():
    table, blocked_indexes = PeerTable(7), {0, 2, 5}

    async def fetch_from_all_servers(server_index, *arguments):
        calls = {
            index: asyncio.sleep(3600 if index in blocked_indexes - {server_index} else 0)
            for index in range(7)
        }
        _, errors = await gather_with_hedge(table, calls, 4, 0.05 if server_index else 0.01)
        error = next(iter(errors.values()))
        raise PeerError(server_index, "refused", SOURCE_TIMEOUT_STATUS, f"{error.body} {error}")

    control = SimpleNamespace(table=table, server_index=1, request=fetch_from_all_servers)
    with pytest.raises(StageError) as raised:
        await RoundJob(
            control, GramMemory(None), tuple(range(7)), tuple(range(7)), JobEpoch(1, 0)
        ).run_stage(GRAM_PATH, None)
    assert {source for _, source in raised.value.timed_out_links} == blocked_indexes


def test_all_full_disks_are_omitted_after_one_failed_attempt():
    table = PeerTable(5)
    for index in range(5):
        problems = (ServerProblem(code="disk_full", detail=""),) if index in (1, 4) else ()
        table.set_health(index, ServerHealth(problems=problems))
    assert table.get_roles(0).participant_indexes == (0, 1, 2, 3, 4)
    assert table.get_roles(0, ServerHealth(failed_attempt_count=1)).participant_indexes == (0, 2, 3)
