"""A disk that has lost an acknowledged write does not vote, however recent its record is."""

import asyncio
import os
import shutil
import signal
from contextlib import AsyncExitStack
from pathlib import Path

import pytest
from support.commands import run_command
from support.metadata_cluster import (
    POSTPONE_RECORDS,
    connect,
    connect_to_member,
    copy_disk,
    destroy_cluster,
    read_record,
    read_value,
    restore_disk,
    retry_until,
    start_servers,
    transfer_leadership,
    wait_for_log,
    wait_until_recorded,
    write_value,
)
from support.released import extract_release, open_released_cluster
from support.volumes import mount_shared_memory, run_in_mount_namespace

from layerfair.cluster.local import stop_servers
from layerfair.errors import UnavailableError
from layerfair.metadata import Transaction
from layerfair.metadata.gateway import MAX_CONNECTIONS
from layerfair.supervisor.disk_proof import PositionCopies
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.raft_log import read_log_end

DENY_RECORDS = """
import runpy, sys
from layerfair.supervisor import local_disk
def save_record(config, record): raise PermissionError(13, 'Permission denied')
local_disk.save_record = save_record
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""
STALL_ETCD_START = """
import runpy, sys, time
from layerfair.supervisor import service
def stall_start(*arguments):
    print("the start has stalled", flush=True)
    time.sleep(3600)
service.save_disk_version = stall_start
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""


async def restart_without_records(servers, script=POSTPONE_RECORDS):
    """The next record is then as far away as within half a second of the previous one."""
    commands = [server.command.copy() for server in servers]
    for server in servers:
        server.command[1:2] = ["-c", script]
    await start_servers(servers)
    for server, command in zip(servers, commands, strict=True):
        server.command = command


async def assert_waits_for_second_server(servers):
    a, b, c = servers
    a.start(), c.start()

    async def has_decided():
        if "waiting to start etcd: the disk is an old copy" in a.log_path.read_text():
            return True
        async with connect_to_member(c) as member:
            assert (await member.read("version")).get("version").value == b"2"
        return False

    await retry_until(has_decided)
    await start_servers([b])
    assert [await read_value(server) for server in servers] == [b"2"] * 3


@pytest.mark.parametrize(
    ("writer_index", "script"),
    [(0, POSTPONE_RECORDS), (1, POSTPONE_RECORDS), (1, DENY_RECORDS)],
    ids=["own write", "write of a peer", "unwritable record"],
)
async def test_disk_that_is_reverted_by_less_than_a_record_does_not_vote(
    start_metadata_cluster, writer_index, script
):
    a, b, _ = servers = (await start_metadata_cluster(3)).servers
    stop_servers(servers)
    await restart_without_records([a, b], script)
    copy_directory, position = copy_disk(a), read_record(a).position
    await write_value(servers[writer_index], b"2")
    a.kill(), b.kill()
    assert read_record(a).position == position
    restore_disk(a, copy_directory)
    await assert_waits_for_second_server(servers)


async def read_last_index(server):
    return (await read_log_end(get_etcd_directory(server.config), Path.read_bytes)).last_index


async def append_uncommitted_entries(leader, follower):
    """Kill both servers. Each read that the leader accepts in between is an entry in its log."""
    await transfer_leadership(leader, follower)
    async with AsyncExitStack() as stack:
        members = [await stack.enter_async_context(connect_to_member(leader)) for _ in range(4)]

        async def send_reads(timeout):
            requests = (
                member.gateway.call("kv/deleterange", {"key": "/w=="}, timeout)
                for member in members * MAX_CONNECTIONS
            )
            await asyncio.gather(*requests, return_exceptions=True)

        await send_reads(60)  # Opens the connections, since the leader resigns after a second.
        follower.pause()
        await send_reads(3)
    leader.kill(), follower.kill()


async def test_disk_with_an_overwritten_log_suffix_does_not_vote(start_metadata_cluster):
    a, b, c = servers = (await start_metadata_cluster(3)).servers
    stop_servers(servers)
    while await read_last_index(a) < await read_last_index(b) + 2 * MAX_CONNECTIONS:
        await restart_without_records([a, b])
        await append_uncommitted_entries(a, b)
    copy_directory = shutil.copytree(a.data_directory, a.data_directory.with_name("data-copy"))
    await start_servers([b, c])
    c.kill()
    await restart_without_records([a])
    await write_value(b, b"2")
    a.kill(), b.kill()
    restore_disk(a, copy_directory)
    await assert_waits_for_second_server(servers)


async def test_write_that_was_only_read_is_protected_across_a_restart(start_metadata_cluster):
    a, b, _ = servers = (await start_metadata_cluster(3)).servers
    stop_servers(servers)
    await restart_without_records([a, b])
    copy_directory = copy_disk(a)
    async with connect_to_member(b) as member:
        await retry_until(lambda: member.commit(Transaction(puts={"version": b"2"})))
    assert await read_value(b) == b"2"
    a.kill(), b.kill()
    await restart_without_records([a, b])
    a.kill(), b.kill()
    restore_disk(a, copy_directory)
    await assert_waits_for_second_server(servers)


async def test_write_is_acknowledged_only_once_two_supervisors_have_recorded_it(
    start_metadata_cluster,
):
    a, b, _ = (await start_metadata_cluster(3)).servers
    os.kill(a.pid, signal.SIGSTOP)
    await write_value(a, b"2")
    os.kill(b.pid, signal.SIGSTOP)
    await assert_write_is_unrecorded(a)


async def assert_write_is_unrecorded(server):
    async def is_refused():
        with pytest.raises(UnavailableError) as caught:
            await store.commit(Transaction(puts={"version": b"3"}))
        return "has not recorded revision" in str(caught.value)

    async with connect(server) as store:
        await retry_until(is_refused)


async def test_supervisor_of_a_release_without_records_does_not_count(tmp_path):
    cluster, _ = open_released_cluster("0.3.0", tmp_path, 3)
    a, b, _ = cluster.servers
    environment = extract_release("0.3.0", tmp_path / "release")
    try:
        for server in cluster.servers:
            server.start(None if server is a else environment)
        async with connect_to_member(a) as member:
            await retry_until(member.read)
        await assert_write_is_unrecorded(a)
        b.stop()
        b.start()
        await write_value(a, b"2")
    finally:
        destroy_cluster(cluster)


async def test_disk_that_is_reverted_after_its_confirmation_does_not_vote(start_metadata_cluster):
    async def has_decided():
        if "--confirm-disk" in a.log_path.read_text():
            return True
        async with connect_to_member(c) as member:
            assert (await member.read("version")).get("version").value == b"2"
        return False

    a, b, c = servers = (await start_metadata_cluster(3)).servers
    stop_servers(servers)
    await restart_without_records([a, b])
    copy_directory = copy_disk(a)
    await write_value(a, b"2")
    a.kill(), b.kill()
    PositionCopies(a.config).memory_path.unlink()
    run_command(None, "server", a.config.directory, "--confirm-disk")
    commands = [server.command.copy() for server in (a, c)]
    for server in (a, c):
        server.command[1:2] = ["-c", STALL_ETCD_START]
        server.start()
    await wait_for_log(a, "the start has stalled")
    a.kill(), c.kill()
    a.command, c.command = commands
    restore_disk(a, copy_directory)
    a.start(), c.start()
    await retry_until(has_decided)
    await start_servers([b])
    assert [await read_value(server) for server in servers] == [b"2"] * 3


async def test_supervisor_with_an_outdated_read_only_copy_does_not_count(start_metadata_cluster):
    a, b = (await start_metadata_cluster(2)).servers
    for server in (a, b):
        server.stop()
        mount_shared_memory(server)
        await start_servers([server])
        await wait_until_recorded(server, [server])
    run_in_mount_namespace(a, "mount", "-o", "bind,ro", "/dev/shm", "/dev/shm")
    await write_value(a, b"2")
    run_in_mount_namespace(b, "mount", "-o", "bind,ro", "/dev/shm", "/dev/shm")
    await assert_write_is_unrecorded(a)


async def test_rollback_of_all_disks_by_less_than_a_record_can_be_accepted(start_metadata_cluster):
    servers = (await start_metadata_cluster(2)).servers
    stop_servers(servers)
    await restart_without_records(servers)
    for server in servers:
        server.pause()
    copy_directories = [copy_disk(server) for server in servers]
    for server, copy_directory in zip(servers, copy_directories, strict=True):
        log_end = await read_log_end(copy_directory / "metadata/etcd", Path.read_bytes)
        copies = PositionCopies(server.config)
        while not copies.find_log_rollback(read_record(server), log_end):
            await write_value(server, b"2")  # With two servers, either one may record it.
    stop_servers(servers)
    for server, copy_directory in zip(servers, copy_directories, strict=True):
        restore_disk(server, copy_directory)
        server.start()
    for server in servers:
        await wait_for_log(server, "its Raft log ends at entry.*--accept-rollback")
        server.stop()
        run_command(None, "server", server.config.directory, "--accept-rollback")
    await start_servers(servers)
    assert await read_value(servers[0]) == b"1"
