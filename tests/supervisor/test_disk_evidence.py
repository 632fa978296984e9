"""A disk that may lack committed writes never votes, and none is discarded without a quorum."""

import asyncio
import os
import re
import shutil

import psutil
import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.etcd_versions import parametrize_etcd
from support.injection import wait_until_healthy
from support.metadata_cluster import (
    copy_disk,
    destroy_cluster,
    read_member_id,
    read_record,
    read_value,
    restore_disk,
    start_servers,
    use_metadata_server,
    wait_for_log,
    wait_until_recorded,
    write_unrecorded_value,
    write_value,
)
from support.raw_api import RawApi
from support.released import open_released_cluster

from layerfair.supervisor.bolt_file import read_applied_index
from layerfair.supervisor.disk_proof import PositionCopies
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.raft_log import read_log_end

LONG_VALUE = b"long value " * 2000


def simulate_reboot(server):
    server.kill()
    PositionCopies(server.config).memory_path.unlink()


def is_etcd_running(server):
    return any(child.name() == "etcd" for child in psutil.Process(server.pid).children())


def has_discarded(server):
    return "rejoining as a new etcd member" in server.log_path.read_text()


def get_log_path(server):
    (path,) = get_etcd_directory(server.config).glob("member/wal/*.wal")
    return path


async def commit_without_third_server(cluster, value):
    """Leave all servers stopped. Only the first two have `value`, and have recorded that."""
    a, b, c = cluster.servers
    c.kill()
    await write_value(a, value)
    for _ in range(2):  # A record has the log index of the previous position.
        await wait_until_recorded(a, [a, b])
    a.kill(), b.kill()


async def assert_waits_for_second_server(cluster, expected_text, value):
    a, b, c = cluster.servers
    a.start(), c.start()
    await wait_for_log(a, "waiting to start etcd: .*" + expected_text)
    assert not is_etcd_running(a)
    assert not has_discarded(a)
    await start_servers([b])
    assert [await read_value(server) for server in cluster.servers] == [value] * 3
    assert has_discarded(a)
    assert not has_discarded(b)


@pytest.mark.parametrize("damage", ["truncation", "zeroed sector"])
@parametrize_etcd
async def test_shortened_log_does_not_vote(start_metadata_cluster, damage, etcd_executable):
    cluster = await start_metadata_cluster(3, etcd_executable=etcd_executable)
    value = b"long value " * 400
    await commit_without_third_server(cluster, value)
    path = get_log_path(cluster.servers[0])
    offset = (path.read_bytes().index(value) // 512 + 2) * 512
    if damage == "truncation":
        os.truncate(path, offset)
    else:
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(512), offset)
    await assert_waits_for_second_server(cluster, "the Raft log ends at", value)


async def write_unapplied_value(cluster):
    """Return the offset of a value that only the first server's log and the second server have."""
    a = cluster.servers[0]
    copy_directory = await write_unrecorded_value(cluster, LONG_VALUE)
    name = "metadata/etcd/member/snap/db"  # etcd writes it up to 100 ms after the log.
    shutil.copy(copy_directory / name, a.data_directory / name)
    return get_log_path(a).read_bytes().index(LONG_VALUE)


@pytest.mark.parametrize("damage", ["truncation", "zeroed sector"])
async def test_log_that_has_lost_an_unrecorded_write_does_not_vote(start_metadata_cluster, damage):
    a, b, c = (cluster := await start_metadata_cluster(3)).servers
    offset = (await write_unapplied_value(cluster) // 4096 + 2) * 4096
    with get_log_path(a).open("r+b") as file:
        if damage == "truncation":
            file.truncate(offset)
        else:
            os.pwrite(file.fileno(), bytes(512), offset)
    a.start(), c.start()
    await wait_for_log(a, "waiting to start etcd: .*damage to the end of its Raft log")
    assert not is_etcd_running(a)
    await start_servers([b])
    assert [await read_value(server) for server in cluster.servers] == [LONG_VALUE] * 3


async def test_write_that_a_kill_interrupted_needs_no_operator(start_metadata_cluster):
    a, _, c = (cluster := await start_metadata_cluster(3)).servers
    value_offset = await write_unapplied_value(cluster)
    directory = get_etcd_directory(a.config)
    content = get_log_path(a).read_bytes().rstrip(b"\0")
    torn_offset = (value_offset // 4096 + 2) * 4096
    torn_content = content[:torn_offset].ljust(len(content) + 2**20, b"\0")
    log_end = await read_log_end(directory, lambda path: torn_content)
    assert log_end.offset < value_offset
    assert not log_end.is_damaged()
    for bit_index in range(56):  # The same record is complete, and its size is wrong.
        flipped = bytearray(content + bytes(2**20))
        flipped[log_end.offset + bit_index // 8] ^= 1 << bit_index % 8
        assert log_end._replace(content=bytes(flipped)).is_damaged()
    with get_log_path(a).open("r+b") as file:
        os.pwrite(file.fileno(), torn_content, 0)
    await start_servers([a, c])


@parametrize_etcd
async def test_database_ahead_of_its_log_does_not_vote(start_metadata_cluster, etcd_executable):
    cluster = await start_metadata_cluster(3, etcd_executable=etcd_executable)
    await commit_without_third_server(cluster, b"2")
    path = get_etcd_directory(cluster.servers[0].config) / "member/snap/db"
    index = read_applied_index(path)
    old, new = (b"consistent_index" + value.to_bytes(8, "big") for value in (index, index + 4096))
    assert old in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(old, new))
    await assert_waits_for_second_server(cluster, f"the database at {index + 4096}", b"2")


@pytest.mark.parametrize(
    ("is_whole_directory", "is_rebooted", "expected_text"),
    [
        (False, True, "the disk is an old copy"),
        (True, False, "the disk is an old copy"),
        (True, True, "--confirm-disk"),
    ],
)
async def test_reverted_disk_does_not_vote(
    start_metadata_cluster, is_whole_directory, is_rebooted, expected_text
):
    cluster = await start_metadata_cluster(3)
    a, b, c = cluster.servers
    c.kill()
    await wait_until_recorded(a, [a, b])
    position_path = PositionCopies(a.config).directory_path
    old_position = position_path.read_bytes()
    copy_directory = copy_disk(a)  # Later than anything that c has recorded.
    await commit_without_third_server(cluster, b"2")
    restore_disk(a, copy_directory)
    if is_whole_directory:
        position_path.write_bytes(old_position)
    if is_rebooted:
        simulate_reboot(a)
    await assert_waits_for_second_server(cluster, expected_text, b"2")


async def test_evidence_of_a_peer_outlasts_that_peer(start_metadata_cluster):
    cluster = await start_metadata_cluster(3)
    a, b, c = cluster.servers
    c.kill()
    await wait_until_recorded(a, [a, b])
    copy_directory = copy_disk(a)
    await commit_without_third_server(cluster, b"2")
    restore_disk(a, copy_directory)
    simulate_reboot(a)
    PositionCopies(a.config).directory_path.unlink()
    a.start(), b.start()
    await asyncio.to_thread(wait_until, lambda: read_record(a).fault)
    a.kill(), b.kill()
    error = run_command(None, "server", a.config.directory, "--confirm-disk", expected_code=1)
    assert "server-2 has recorded" in error
    a.log_path.unlink()
    await assert_waits_for_second_server(cluster, "server-2 has recorded", b"2")


def test_disk_of_an_earlier_release_is_not_exempt(tmp_path):
    """The fixture's files have just been copied."""
    cluster, _ = open_released_cluster("0.3.0", tmp_path, 3)
    cluster.close()
    config = cluster.servers[0].config
    copies, record = PositionCopies(config), read_record(cluster.servers[0])
    assert not copies.is_proven(record)
    copies.save_position(record.position._replace(sequence=record.position.sequence + 1))
    copies.directory_path.unlink()
    assert "old copy" in copies.find_rollback(record)


@pytest.mark.parametrize("is_whole_directory", [False, True])
async def test_copy_from_before_the_upgrade_does_not_vote(tmp_path, is_whole_directory):
    cluster, _ = open_released_cluster("0.3.0", tmp_path, 3)
    a, b, c = cluster.servers
    for server in cluster.servers:
        use_metadata_server(server)
    try:
        copy_directory = copy_disk(a)
        for server in (a, b):
            run_command(None, "server", server.config.directory, "--confirm-disk")
        await start_servers([a, b])
        await commit_without_third_server(cluster, b"2")
        restore_disk(a, copy_directory)
        if is_whole_directory:
            simulate_reboot(a)
            PositionCopies(a.config).directory_path.unlink()
        else:
            run_command(None, "server", a.config.directory, "--accept-rollback")
        run_command(None, "server", c.config.directory, "--confirm-disk")
        a.log_path.unlink()
        await assert_waits_for_second_server(cluster, "server-2 cannot be reached", b"2")
    finally:
        destroy_cluster(cluster)


async def test_all_servers_resume_after_a_reboot(start_metadata_cluster):
    cluster = await start_metadata_cluster(3)
    for server in cluster.servers:
        simulate_reboot(server)
    await start_servers(cluster.servers)
    assert not any(map(has_discarded, cluster.servers))


def test_rebooted_majority_says_why_it_waits_until_its_disks_are_confirmed(tmp_path):
    with start_cluster(tmp_path, server_count=3) as cluster:
        wait_until_healthy(cluster)
        for server in cluster.servers:
            simulate_reboot(server)
        for server in cluster.servers[:2]:
            server.start()
        for index, server in enumerate(cluster.servers[:2]):
            api = RawApi(cluster.admin_kit, index)
            command = f"layerfair server {server.config.directory} --confirm-disk"

            def is_command_shown(api=api, command=command):
                try:
                    return command.encode() in api.request("GET", "/readyz").body
                except OSError:
                    return False

            wait_until(is_command_shown, timeout=120)
            assert not is_etcd_running(server)
            run_command(None, *command.split()[1:])
        for server in cluster.servers[:2]:
            server.wait_until_ready()


@pytest.mark.parametrize("pattern", [rb'"server-2":\[0,', rb'"format_version":', rb'"check'])
async def test_damaged_record_costs_no_other_disk(start_metadata_cluster, pattern):
    cluster = await start_metadata_cluster(3)
    a, b, c = cluster.servers
    member_id = await read_member_id(b)
    for server in cluster.servers:
        server.kill()
    path = a.config.metadata_directory / "record.json"
    path.write_bytes(re.sub(pattern, rb"\g<0>99", path.read_bytes()))
    a.start(), b.start()
    await wait_for_log(a, "waiting to start etcd: the disk holds no usable etcd member")
    await wait_for_log(b, "waiting to start etcd: 1 of the 2 needed")
    assert get_log_path(a).exists()
    a.kill()
    await start_servers([c])
    assert await read_value(b) == b"1"
    assert await read_member_id(b) == member_id


async def test_only_copy_of_committed_writes_is_kept(start_metadata_cluster):
    """The operator wrongly confirms a reverted disk, so the others continue an older history."""
    cluster = await start_metadata_cluster(3)
    a, b, c = cluster.servers
    c.kill()
    await wait_until_recorded(b, [a])
    copy_directory = copy_disk(b)  # Later than anything that c has recorded.
    await write_value(a, b"2")
    await wait_until_recorded(a, [a])
    a.kill(), restore_disk(b, copy_directory)
    simulate_reboot(b)
    PositionCopies(b.config).directory_path.unlink()
    run_command(None, "server", b.config.directory, "--confirm-disk")
    await start_servers([b, c])
    await write_value(b, b"3")

    log_content = get_log_path(a).read_bytes()
    a.start()
    await asyncio.to_thread(wait_until, lambda: not a.is_running(), timeout=120)
    assert "may hold the only copy" in a.log_path.read_text()
    b.kill()
    a.start()  # Now no quorum contradicts it.
    await wait_for_log(a, "waiting to start etcd: the disk's history has diverged")
    assert not is_etcd_running(a)
    assert get_log_path(a).read_bytes() == log_content

    a.kill()
    shutil.rmtree(a.data_directory)
    await start_servers([b, a])
    assert [await read_value(server) for server in cluster.servers] == [b"3"] * 3
