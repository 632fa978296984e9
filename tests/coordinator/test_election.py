import asyncio
from functools import partial

import pytest
from support.cluster import start_cluster, wait_until
from support.injection import Injector, wait_until_healthy
from support.raw_api import RawApi, connect_members

from layerfair.coordinator.election import Election
from layerfair.rpc import PeerTable, ServerHealth


def create_election(store, server_index, coordinate, up_indexes=(0, 1, 2)):
    table = PeerTable(3)
    for index in up_indexes:
        table.set_health(index, ServerHealth())
    return Election(server_index, store, table, coordinate)


async def run_steps(election, step_count):
    for _ in range(step_count):
        await election.read_term()
        await election.take_over_if_due()
        await asyncio.sleep(0)


async def test_term_whose_task_has_ended_is_followed_by_a_new_one(store):
    term_revisions = []

    async def coordinate(term_revision):
        term_revisions.append(term_revision)
        if len(term_revisions) == 1:
            raise asyncio.CancelledError  # As from a cancelled future, which no retry loop catches.
        await asyncio.Event().wait()

    election = create_election(store, 0, coordinate)
    await run_steps(election, 4)
    election.resign()
    first_revision, second_revision = term_revisions
    assert first_revision < second_revision


async def test_server_that_sees_no_majority_does_not_coordinate(store):
    term_revisions = []

    async def coordinate(term_revision):
        term_revisions.append(term_revision)

    await run_steps(create_election(store, 0, coordinate, up_indexes=[0]), 2)
    assert term_revisions == []


@pytest.fixture
def holders():
    return []


@pytest.fixture
async def elections(store, holders):
    """Two servers of three. The first has become the coordinator."""

    async def coordinate(server_index, term_revision):
        holders.append((server_index, term_revision))
        await asyncio.Event().wait()

    elections = [create_election(store, index, partial(coordinate, index)) for index in (0, 1)]
    await run_steps(elections[0], 1)
    yield elections
    for election in elections:
        election.resign()


@pytest.fixture(autouse=True)
def unlimited_claim_timeout(monkeypatch):
    monkeypatch.setattr("layerfair.rpc.succession.FAILURE_SECONDS", float("inf"))


async def test_holder_that_answers_but_no_longer_claims_its_term_is_replaced(elections, holders):
    for claimed_term, expected_count in ((0, 1), (holders[0][1], 1), (0, 2)):
        elections[1].table.set_health(0, ServerHealth(claimed_term=claimed_term))
        await run_steps(elections[1], 2)
        assert len(holders) == expected_count
    await run_steps(elections[0], 1)
    assert elections[0].add_claim(ServerHealth()).claimed_term == 0


async def test_term_that_is_never_claimed_is_replaced(elections, holders, monkeypatch):
    monkeypatch.setattr("layerfair.rpc.succession.FAILURE_SECONDS", 0)
    await run_steps(elections[1], 1)
    assert [index for index, _ in holders] == [0, 1]


async def test_unreachable_holder_keeps_its_term_while_another_server_observes_it(
    elections, holders
):
    elections[1].table.mark_down(0)
    for observed_term, expected_indexes in ((holders[0][1], [0]), (0, [0, 1])):
        elections[1].table.set_health(2, ServerHealth(observed_term=observed_term))
        for election in elections * 3:
            await run_steps(election, 1)
        assert [index for index, _ in holders] == expected_indexes


async def test_lease_is_kept_without_writes(store, elections, holders):
    elections[1].table.set_health(0, elections[0].add_claim(ServerHealth()))
    for election in elections * 3:
        await run_steps(election, 1)
    assert [(0, (await store.read("any")).revision)] == holders


def test_killed_coordinator_is_replaced_before_any_timeout(tmp_path, monkeypatch):
    modules = ("rpc.succession", "server.heartbeats")
    Injector(tmp_path, monkeypatch, constants={f"{m}.FAILURE_SECONDS": 3600 for m in modules})
    with start_cluster(tmp_path, server_count=3, round_seconds=1) as cluster:
        wait_until_healthy(cluster)
        connect_members(cluster)[0].complete_round()
        name = RawApi(cluster.admin_kit).get_json("/v1/status")["coordinator"]
        index = [server.config.address.name for server in cluster.servers].index(name)
        cluster.servers[index].kill()
        survivor = RawApi(cluster.admin_kit, (index + 1) % 3)
        wait_until(
            lambda: (
                survivor.request("GET", "/v1/status").json.get("coordinator") not in (None, name)
            ),
            timeout=30,
        )
