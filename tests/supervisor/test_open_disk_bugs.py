"""Old and damaged disks that the servers cannot tell from intact ones."""

from contextlib import suppress

from support.metadata_cluster import (
    POSTPONE_RECORDS,
    connect,
    connect_to_member,
    copy_disk,
    restore_disk,
    retry_until,
    start_servers,
    use_metadata_server,
    write_value,
)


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
    assert snapshot is not None, "an intact server neither catches up nor rejoins"
    assert snapshot.get("version").value == b"2"
