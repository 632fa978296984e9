"""Servers that are killed just after etcd has created its Raft log still form a cluster."""

import asyncio
import os

import pytest
from support.cluster import wait_until
from support.metadata_cluster import (
    create_metadata_cluster,
    destroy_cluster,
    start_servers,
    use_metadata_server,
)

from layerfair.supervisor.etcd_process import get_etcd_directory, has_raft_log
from layerfair.supervisor.raft_log import delete_unused_log

START_WITHOUT_PEERS = """
import runpy, sys
from layerfair.supervisor import start_decision
start_decision._describe_missing_disks = lambda *arguments: None
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""
HEADER_RECORD_COUNT = 3  # A checksum, the member's ID and an empty snapshot.


@pytest.fixture
def servers(tmp_path):
    cluster = create_metadata_cluster(tmp_path, 3)
    yield cluster.servers
    destroy_cluster(cluster)


def create_first_log(server):
    """Run etcd without a peer. Return its log's path, and the offset at which the header ends."""
    server.command[1:2] = ["-c", START_WITHOUT_PEERS]
    server.start()
    use_metadata_server(server)
    wait_until(lambda: has_raft_log(server.config))
    (path,) = get_etcd_directory(server.config).glob("member/wal/*.wal")
    content, offset = path.read_bytes(), 0
    for _ in range(HEADER_RECORD_COUNT):
        size = int.from_bytes(content[offset : offset + 7], "little")
        offset += 8 + size + -size % 8
    wait_until(lambda: path.read_bytes()[offset])
    server.kill()
    return path, offset


async def test_servers_whose_logs_have_only_a_header_form_a_cluster(servers):
    for server in servers:
        path, offset = await asyncio.to_thread(create_first_log, server)
        size = path.stat().st_size
        os.truncate(path, offset), os.truncate(path, size)
        (path.parent.parent / "snap/db").write_bytes(b"")  # It has applied no entry yet.
    await start_servers(servers)


async def test_log_with_entries_or_with_damage_is_not_deleted(servers):
    path, offset = await asyncio.to_thread(create_first_log, servers[0])
    await delete_unused_log(get_etcd_directory(servers[0].config))
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(8), offset)
    await delete_unused_log(get_etcd_directory(servers[0].config))
    assert path.exists()
