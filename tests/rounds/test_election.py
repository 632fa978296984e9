import asyncio

from layerfair.coordinator.election import Election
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
