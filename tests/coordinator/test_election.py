import asyncio

import pytest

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
