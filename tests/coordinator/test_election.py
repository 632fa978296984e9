import asyncio
from functools import partial

import pytest
from support.cluster import start_cluster, wait_until
from support.injection import Injector, wait_until_healthy
from support.raw_api import RawApi, connect_members

from layerfair.coordinator.election import Election
from layerfair.protocol.status import ServerProblem
from layerfair.rpc import PeerTable, ServerHealth


def create_election(store, server_index, coordinate, up_indexes=(0, 1, 2)):
    table = PeerTable(3)
    for index in up_indexes:
        table.set_health(index, ServerHealth())
    return Election(server_index, store, table, coordinate)


async def run_steps(election, step_count):
    for _ in range(step_count):
        await election.renew_or_acquire_lease()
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


@pytest.mark.parametrize(
    "health",
    [
        ServerHealth(is_coordinator=True, problems=(ServerProblem(code="no_majority", detail=""),)),
        ServerHealth(is_coordinator=False),
    ],
    ids=["isolated", "restarted"],
)
async def test_holder_that_answers_but_cannot_renew_has_the_short_lease(store, monkeypatch, health):
    monkeypatch.setattr("layerfair.coordinator.election._LEASE_SECONDS", float("inf"))
    monkeypatch.setattr("layerfair.coordinator.election._LEASE_SECONDS_WHEN_DOWN", 0)
    term_revisions = []

    async def coordinate(term_revision):
        term_revisions.append(term_revision)

    await run_steps(create_election(store, 0, coordinate), 1)
    successor = create_election(store, 1, coordinate)
    successor.table.set_health(0, ServerHealth(is_coordinator=True))
    await run_steps(successor, 2)
    assert len(term_revisions) == 1
    successor.table.set_health(0, health)
    await run_steps(successor, 1)
    assert len(term_revisions) == 2


@pytest.mark.parametrize(("has_exited", "expected_holders"), [(True, [0, 1]), (False, [0])])
async def test_only_a_closed_port_ends_the_lease_early_and_only_once(
    store, monkeypatch, has_exited, expected_holders
):
    monkeypatch.setattr("layerfair.coordinator.election._LEASE_SECONDS_WHEN_DOWN", float("inf"))
    holders = []

    async def coordinate(server_index, term_revision):
        holders.append(server_index)
        await asyncio.Event().wait()

    elections = [create_election(store, index, partial(coordinate, index)) for index in (0, 1)]
    for election in elections:
        await run_steps(election, 1)
    for election in elections:  # As a firewall that rejects connections between the two would.
        election.table.mark_down(1 - election.server_index, has_exited=has_exited)
    for election in elections * 3:
        await run_steps(election, 1)
    for election in elections:
        election.resign()
    assert holders == expected_holders


def test_killed_coordinator_is_replaced_before_its_lease_expires(tmp_path, monkeypatch):
    names = ("_LEASE_SECONDS", "_LEASE_SECONDS_WHEN_DOWN")
    Injector(tmp_path, monkeypatch, constants={f"coordinator.election.{n}": 3600 for n in names})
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
