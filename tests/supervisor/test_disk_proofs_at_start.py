"""What proves a disk current around the first start of a server, and around each start of etcd."""

import asyncio
import os
import shutil
from pathlib import Path

import psutil
import pytest
from support.cluster import wait_until
from support.commands import run_command
from support.metadata_cluster import (
    connect_to_member,
    create_metadata_cluster,
    destroy_cluster,
    read_record,
    read_value,
    restore_disk,
    retry_until,
    start_servers,
    wait_for_log,
    wait_until_recorded,
    write_unrecorded_value,
    write_value,
)

from layerfair._support import files
from layerfair.supervisor.disk_proof import PositionCopies
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.raft_log import read_log_end

DELAY_ETCD = """
import runpy, sys, time
from layerfair.supervisor import service
service.save_disk_version = lambda *arguments: time.sleep(15)
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""


async def test_machine_that_is_reverted_to_before_its_first_start_does_not_vote(tmp_path):
    async def has_decided():
        if "--confirm-disk" in a.log_path.read_text():
            return True
        async with connect_to_member(c) as member:
            assert (await member.read("version")).get("version").value == b"2"
        return False

    a, b, c = (cluster := create_metadata_cluster(tmp_path, 3)).servers
    try:
        marker_content = a.config.bootstrap_marker_path.read_bytes()
        await start_servers([b, c])
        await write_value(b, b"1")
        await wait_until_recorded(c, [b, c])
        c.kill()
        a.start()
        await asyncio.to_thread(wait_until, lambda: not a.config.bootstrap_marker_path.exists())
        run_command(None, "server", a.config.directory, "--confirm-disk")
        await write_value(b, b"2")
        a.kill(), b.kill()
        shutil.rmtree(a.data_directory)
        copies = PositionCopies(a.config)
        for path in (copies.memory_path, copies.directory_path, a.log_path):
            path.unlink()
        a.config.bootstrap_marker_path.write_bytes(marker_content)
        a.start(), c.start()
        await retry_until(has_decided)
        await start_servers([b])
        assert [await read_value(server) for server in cluster.servers] == [b"2"] * 3
    finally:
        destroy_cluster(cluster)


async def test_log_that_a_starting_etcd_has_truncated_is_proven(start_metadata_cluster):
    server = (await start_metadata_cluster(2)).servers[0]
    server.stop()
    copies, record = PositionCopies(server.config), read_record(server)
    copies.resume_recording(record)
    directory = get_etcd_directory(server.config)
    (path,) = directory.glob("member/wal/*.wal")
    os.truncate(path, (await read_log_end(directory, Path.read_bytes)).offset)
    assert PositionCopies(server.config).is_proven(record)


async def test_position_is_synced_before_etcd_starts(start_metadata_cluster, monkeypatch):
    server = (await start_metadata_cluster(2)).servers[0]
    server.stop()
    synced_inodes = []
    monkeypatch.setattr(
        files,
        "sync_descriptor",
        lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino),
    )
    (copies := PositionCopies(server.config)).resume_recording(read_record(server))
    assert copies.directory_path.stat().st_ino in synced_inodes


@pytest.mark.parametrize("rebooted_count", [1, 3])
async def test_rebooted_disk_without_its_last_write_elects_no_leader(
    start_metadata_cluster, rebooted_count
):
    a, b, _ = servers = (cluster := await start_metadata_cluster(3)).servers
    restore_disk(a, await write_unrecorded_value(cluster, b"2"))
    for server in servers[:rebooted_count]:
        PositionCopies(server.config).memory_path.unlink()
    b.command[1:2] = ["-c", DELAY_ETCD]
    await start_servers(servers)
    assert [await read_value(server) for server in servers] == [b"2"] * 3


async def test_confirmed_disk_gives_an_unproven_one_no_quorum(start_metadata_cluster):
    async def has_decided():
        if "Confirm that disk too" in c.log_path.read_text():
            return True
        async with connect_to_member(c) as member:
            assert (await member.read("version")).get("version").value == b"2"
        return False

    a, b, c = servers = (cluster := await start_metadata_cluster(3)).servers
    restore_disk(a, await write_unrecorded_value(cluster, b"2"))
    command = b.command.copy()
    b.command[1:2] = ["-c", DELAY_ETCD.replace("15", "3600")]
    for server in servers:
        PositionCopies(server.config).memory_path.unlink()
        server.start()
    await wait_for_log(c, "must form a majority first")
    await asyncio.to_thread(wait_until, lambda: psutil.Process(a.pid).children())  # Its etcd.
    b.kill()
    run_command(None, "server", c.config.directory, "--confirm-disk")
    await retry_until(has_decided)
    b.command = command
    b.start()
    assert [await read_value(server) for server in servers] == [b"2"] * 3
