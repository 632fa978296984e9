"""Old and damaged disks that the servers cannot tell from intact ones."""

from support.known_issues import check_promise, mark_known_issue
from support.metadata_cluster import (
    copy_disk,
    read_record,
    read_value,
    restore_disk,
    retry_until,
    start_servers,
    wait_until_recorded,
    write_unrecorded_value,
    write_value,
)

from layerfair.cluster.local import stop_servers
from layerfair.supervisor.disk_proof import PositionCopies
from layerfair.supervisor.etcd_process import get_database_path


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


@mark_known_issue("the disk equals that of a server that was killed before it received the write")
async def test_disk_that_is_reverted_by_less_than_a_second_does_not_vote(start_metadata_cluster):
    a, _, c = (cluster := await start_metadata_cluster(3)).servers
    restore_disk(a, await write_unrecorded_value(cluster, b"2"))
    await start_servers([a, c])
    check_promise(await read_value(c) == b"2", "an acknowledged write is lost")


@mark_known_issue("a snapshot's copy of a well-formed, diverged database counts as a second vote")
async def test_copy_of_a_diverged_database_outvotes_nobody(start_metadata_cluster):
    """The second damaged server stands for one that received the first's Raft snapshot."""
    intact, *damaged = servers = (await start_metadata_cluster(3)).servers
    await write_value(intact, b"original value")  # No checksum shows a divergence either.

    async def is_value_stored():
        return all(b"original value" in get_database_path(s.config).read_bytes() for s in servers)

    await retry_until(is_value_stored)
    stop_servers(servers)
    for server in damaged:
        path = get_database_path(server.config)
        path.write_bytes(path.read_bytes().replace(b"original value", b"modified value"))
    for server in servers:
        server.start()

    async def list_outvoted_servers():
        return [server for server in servers if "must not vote" in server.log_path.read_text()]

    outvoted_servers = await retry_until(list_outvoted_servers)
    check_promise(intact not in outvoted_servers, "the only intact database is outvoted")
