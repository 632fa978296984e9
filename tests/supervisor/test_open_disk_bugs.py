"""Old and damaged disks that the servers cannot tell from intact ones."""

from contextlib import suppress

from support.known_issues import check_promise, mark_known_issue
from support.metadata_cluster import (
    POSTPONE_RECORDS,
    connect,
    connect_to_member,
    copy_disk,
    read_record,
    read_value,
    restore_disk,
    retry_until,
    start_servers,
    use_metadata_server,
    wait_until_recorded,
    write_value,
)

from layerfair.supervisor.disk_proof import PositionCopies


@mark_known_issue("no reachable state shows that a machine was reverted with its memory")
async def test_machine_that_is_reverted_with_its_memory_does_not_vote(start_metadata_cluster):
    a, b, c = (await start_metadata_cluster(3)).servers
    c.kill()
    await wait_until_recorded(a, [b])
    copy_directory = copy_disk(a)
    await write_value(a, b"2")
    a.kill(), b.kill()
    restore_disk(a, copy_directory)
    PositionCopies(a.config).save_position(read_record(a).position)
    await start_servers([a, c])
    check_promise(await read_value(c) == b"2", "an acknowledged write is lost")


@mark_known_issue("etcd cannot follow a leader that lacks entries which it has committed")
async def test_server_follows_a_leader_that_has_lost_unrecorded_entries(start_metadata_cluster):
    a, b, c = (await start_metadata_cluster(3)).servers
    c.kill()
    for server in (a, b):
        server.kill()
        server.command[1:2] = ["-c", POSTPONE_RECORDS]
    await start_servers([a, b])
    copy_directory = copy_disk(a)
    async with connect_to_member(b) as member:
        for _ in range(10):
            await retry_until(member.read)
    for server in (a, b):
        server.kill()
        use_metadata_server(server)
    restore_disk(a, copy_directory)
    await start_servers([a, c])
    await write_value(c, b"2")
    b.start()
    snapshot = None
    async with connect(b) as store:
        with suppress(TimeoutError):
            snapshot = await retry_until(lambda: store.read("version"), timeout=30)
    check_promise(snapshot is not None, "an intact server neither catches up nor rejoins")
    assert snapshot.get("version").value == b"2"
