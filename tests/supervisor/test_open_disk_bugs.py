"""Old and damaged disks that the servers cannot tell from intact ones."""

import asyncio

from support.cluster import wait_until
from support.known_issues import check_promise, mark_known_issue
from support.metadata_cluster import (
    copy_disk,
    read_record,
    read_value,
    restore_disk,
    start_servers,
    wait_until_recorded,
    write_value,
)

from layerfair.cluster.local import stop_servers
from layerfair.supervisor.disk_proof import PositionCopies
from layerfair.supervisor.etcd_process import get_etcd_directory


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


@mark_known_issue("a value of an earlier release has no checksum")
async def test_copies_of_a_value_without_a_checksum_outvote_nobody(start_metadata_cluster):
    """The second damaged server stands for one that received the first's Raft snapshot."""
    cluster = await start_metadata_cluster(3)
    intact, *damaged = cluster.servers
    await write_value(intact, b"original value")
    for server in cluster.servers:
        await read_value(server)
    stop_servers(cluster.servers)
    for server in damaged:
        path = get_etcd_directory(server.config) / "member/snap/db"
        path.write_bytes(path.read_bytes().replace(b"original value", b"modified value"))
    for server in cluster.servers:
        server.start()

    def list_rejoining_servers():
        return [server for server in cluster.servers if "rejoining" in server.log_path.read_text()]

    rejoining = await asyncio.to_thread(wait_until, list_rejoining_servers, 120)
    check_promise(intact not in rejoining, "the only intact database is discarded")
