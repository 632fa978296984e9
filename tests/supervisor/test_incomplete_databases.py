"""A leader whose database file is incomplete answers every read, and cannot send a snapshot."""

import os

import pytest
from support.etcd_versions import parametrize_etcd
from support.metadata_cluster import (
    connect,
    create_snapshots,
    read_value,
    retry_until,
    start_servers,
    write_value,
)

from layerfair.metadata import Transaction
from layerfair.supervisor.bolt_file import _BoltFile, _check_buckets
from layerfair.supervisor.etcd_process import get_database_path
from layerfair.supervisor.leadership import EtcdLeadership

SHORTEN_SCRUB_INTERVAL = """
import runpy, sys
from layerfair.supervisor import scrub
scrub.SCRUB_INTERVAL_SECONDS = 1.0
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""
FILLER_BYTE = b"~"
FILLER_BYTES = 2**20


async def free_last_pages(server):
    """bbolt allocates its lowest free pages first, so it does not write these again."""
    await write_value(server, FILLER_BYTE * FILLER_BYTES, "filler")
    async with connect(server) as store:

        async def compact_database():
            revision = await store.commit(Transaction(puts={"filler": b""}))
            await store.gateway.call("kv/compaction", {"revision": revision, "physical": True}, 60)
            return True

        for _ in range(5):  # Pages that followed the filler move to the freed ones.
            await retry_until(compact_database)


def truncate_free_pages(path):
    os.truncate(path, path.read_bytes().rindex(FILLER_BYTE * 1000))
    with path.open("rb") as file:
        _check_buckets(_BoltFile(file.fileno()), {})  # Raises if a page in use was lost.


async def transfer_leadership(servers, server_index):
    names = [server.config.address.name for server in servers]

    async def is_leader():
        async with connect(servers[server_index]) as store:
            leader_index = (await EtcdLeadership(store.gateway, names).read_status()).leader_index
        if leader_index not in (None, server_index):
            async with connect(servers[leader_index]) as store:
                await EtcdLeadership(store.gateway, names).transfer_leadership(server_index)
        return leader_index == server_index

    await retry_until(is_leader)


@parametrize_etcd
async def test_database_truncated_while_stopped_does_not_block_a_rejoin(
    start_metadata_cluster, etcd_executable
):
    cluster = await start_metadata_cluster(3, etcd_executable=etcd_executable)
    damaged, _, emptied = servers = cluster.servers
    await create_snapshots(servers)
    await free_last_pages(damaged)
    damaged.stop()
    truncate_free_pages(get_database_path(damaged.config))
    await start_servers([damaged])
    await transfer_leadership(servers, 0)
    emptied.wipe()
    emptied.start()
    assert await read_value(emptied) == b"1"


@pytest.mark.parametrize("damage_file", [truncate_free_pages, os.unlink])
async def test_database_damaged_while_leading_does_not_block_a_rejoin(
    start_metadata_cluster, damage_file
):
    damaged, _, emptied = servers = (await start_metadata_cluster(3)).servers
    damaged.stop()
    damaged.command[1:2] = ["-c", SHORTEN_SCRUB_INTERVAL]
    await start_servers([damaged])
    await create_snapshots(servers)
    await free_last_pages(damaged)
    await transfer_leadership(servers, 0)
    emptied.wipe()
    damage_file(get_database_path(damaged.config))
    emptied.start()
    assert await read_value(emptied) == b"1"
