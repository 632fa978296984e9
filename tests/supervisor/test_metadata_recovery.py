"""Lost, old and corrupt disks, with real supervisors and etcd members."""

import asyncio
import shutil

import psutil
import pytest
from support.cluster import wait_until
from support.etcd_versions import parametrize_etcd
from support.metadata_cluster import (
    connect,
    copy_disk,
    read_member_id,
    read_membership,
    read_value,
    restore_disk,
    retry_until,
    start_servers,
    wait_until_recorded,
    write_value,
)

from layerfair.errors import UnavailableError
from layerfair.metadata import Transaction
from layerfair.supervisor.activation import create_metadata
from layerfair.supervisor.etcd_process import get_etcd_directory

OBSERVATION_SECONDS = 8  # Longer than every start-up timeout of the supervisor.


async def assert_unavailable(servers):
    async def poll_server(server):
        deadline = asyncio.get_running_loop().time() + OBSERVATION_SECONDS
        async with connect(server) as store:
            while asyncio.get_running_loop().time() < deadline:
                for request in (store.read, lambda: store.commit(Transaction())):
                    with pytest.raises(UnavailableError):
                        await request()

    await asyncio.gather(*map(poll_server, servers))
    assert all(server.is_running() for server in servers)


async def assert_recovered(cluster, value):
    assert [await read_value(server) for server in cluster.servers] == [value] * len(
        cluster.servers
    )
    membership = await read_membership(cluster.servers[0])
    assert membership.count_voters() == len(membership.members) == len(cluster.servers)


def list_etcd_processes(server):
    return [child for child in psutil.Process(server.pid).children() if child.name() == "etcd"]


@pytest.mark.parametrize("disk", ["empty", "old", "empty and activated again"])
async def test_acknowledged_write_survives_the_lost_write_sequence(start_metadata_cluster, disk):
    cluster = await start_metadata_cluster(5)
    a, b, c, d, e = cluster.servers
    old_member_id = await read_member_id(c)
    copy_directory = copy_disk(c)
    await wait_until_recorded(c, [d, e])
    d.kill(), e.kill()
    await write_value(a, b"2")
    a.kill(), b.kill(), c.wipe()
    if disk == "old":
        restore_disk(c, copy_directory)
    elif disk != "empty":
        create_metadata(c.config)

    c.start()
    await asyncio.sleep(3)  # Alone, it must keep waiting for the peers that know better.
    d.start(), e.start()
    await assert_unavailable([c, d, e])
    assert list_etcd_processes(c) == []

    a.start()
    assert await read_value(c) == b"2"
    assert await read_member_id(c) != old_member_id
    b.start()
    await assert_recovered(cluster, b"2")


async def test_old_disk_rejoins_while_the_others_run(start_metadata_cluster):
    cluster = await start_metadata_cluster(3)
    a, _, c = cluster.servers
    copy_directory = copy_disk(c)
    await write_value(a, b"2")
    restore_disk(c, copy_directory)  # Possibly before any peer has recorded a later position.
    c.start()
    await assert_recovered(cluster, b"2")


@pytest.mark.parametrize(("server_count", "wiped_count"), [(3, 1), (4, 1), (7, 3)])
async def test_wiped_minority_rejoins_and_then_carries_the_data(
    start_metadata_cluster, server_count, wiped_count
):
    cluster = await start_metadata_cluster(server_count)
    wiped, intact = cluster.servers[:wiped_count], cluster.servers[wiped_count:]
    old_ids = {await read_member_id(server) for server in wiped}
    voter_counts = []

    async def count_voters():
        while True:
            voter_counts.append((await read_membership(intact[0])).count_voters())

    for server in wiped:
        server.wipe()
    await read_value(intact[0])  # The monitor must not spend the rejoin waiting for an election.
    monitor = asyncio.create_task(count_voters())
    await start_servers(wiped)
    monitor.cancel()
    assert min(voter_counts) == server_count - 1
    assert not old_ids & {await read_member_id(server) for server in wiped}
    await assert_recovered(cluster, b"1")
    for server in intact[:wiped_count]:
        server.wipe()
    assert await read_value(wiped[0]) == b"1"
    await write_value(wiped[0], b"2")


def start_with_fault(server, fault_point, signal_name):
    fault_path = server.config.directory / "fault"
    fault_path.unlink(missing_ok=True)
    server.start(
        {"FAULT_POINT": fault_point, "FAULT_SIGNAL": signal_name, "FAULT_FILE": str(fault_path)}
    )
    wait_until(fault_path.exists, timeout=120)


FAULT_POINTS = [
    "after:announce_removal",
    "after:remove_member",
    "after:add_member",
    "before:promote_member",
    "after:promote_member",
]


async def test_rejoin_resumes_after_a_crash_at_every_step(start_metadata_cluster):
    cluster = await start_metadata_cluster(3)
    a, _, c = cluster.servers
    for index, fault_point in enumerate(FAULT_POINTS):
        c.wipe()
        start_with_fault(c, fault_point, "SIGKILL")
        c.kill()
        await write_value(a, b"%d" % index)
        c.start()
        await assert_recovered(cluster, b"%d" % index)


@pytest.mark.parametrize("fault_point", ["before:announce_removal", *FAULT_POINTS[:4]])
async def test_paused_rejoin_neither_blocks_nor_harms_another(start_metadata_cluster, fault_point):
    cluster = await start_metadata_cluster(5)
    a, _, _, d, e = cluster.servers
    d.wipe(), e.wipe()
    start_with_fault(d, fault_point, "SIGSTOP")
    start_with_fault(e, "before:promote_member", "SIGSTOP")

    d.resume()  # It acts on what it read before the pause, while the voter of e is missing.
    async with connect(d) as store:

        async def has_rejoined():
            assert (await read_membership(a)).count_voters() >= 4
            return await store.read()

        await retry_until(has_rejoined)
    e.resume()
    await assert_recovered(cluster, b"1")


@pytest.mark.parametrize("damage", ["log", "database", "missing log", "record"])
@parametrize_etcd
async def test_corrupt_disk_rejoins(start_metadata_cluster, damage, etcd_executable):
    cluster = await start_metadata_cluster(3, etcd_executable=etcd_executable)
    a, _, c = cluster.servers
    old_member_id = await read_member_id(c)
    c.kill()
    member_directory = get_etcd_directory(c.config) / "member"
    if damage == "missing log":
        shutil.rmtree(member_directory / "wal")
    else:
        path = {
            "log": next(member_directory.glob("wal/*.wal")),
            "database": member_directory / "snap" / "db",
            "record": c.config.metadata_directory / "record.json",
        }[damage]
        with path.open("r+b") as file:
            file.seek(20)
            file.write(b"\xa5" * 8192)
    await write_value(a, b"2")
    c.start()
    await assert_recovered(cluster, b"2")
    assert await read_member_id(c) != old_member_id


async def test_silently_altered_value_is_replaced(start_metadata_cluster):
    cluster = await start_metadata_cluster(3)
    a, _, c = cluster.servers
    await write_value(c, b"original value")
    await wait_until_recorded(c, [a])
    c.stop()
    path = get_etcd_directory(c.config) / "member" / "snap" / "db"
    path.write_bytes(path.read_bytes().replace(b"original value", b"modified value"))
    c.start()
    wait_until(lambda: "the etcd database is corrupt" in c.log_path.read_text(), timeout=200)
    await assert_recovered(cluster, b"original value")


async def test_intact_disks_resume_under_their_old_ids(start_metadata_cluster):
    cluster = await start_metadata_cluster(5)
    old_members = (await read_membership(cluster.servers[0])).members
    for value, survivors in ((b"2", cluster.servers), (b"3", cluster.servers[2:])):
        await write_value(cluster.servers[0], value)
        for server in cluster.servers:
            server.kill()
        await start_servers(survivors)
        assert await read_value(survivors[0]) == value
    survivors[0].kill()  # The two that remain have no quorum until it returns.
    await start_servers(survivors[:1])
    assert (await read_membership(survivors[0])).members == old_members


async def test_wiped_cluster_never_bootstraps_again(start_metadata_cluster):
    cluster = await start_metadata_cluster(3)
    for server in cluster.servers:
        server.wipe()
    for server in cluster.servers:
        server.start()
    await assert_unavailable(cluster.servers)


async def test_wiped_single_server_creates_no_database(start_metadata_cluster):
    (server,) = (await start_metadata_cluster(1)).servers
    server.kill()
    server.start()
    assert await read_value(server) == b"1"
    server.wipe()
    server.start()
    wait_until(lambda: "If it has run before, mount its data" in server.log_path.read_text())
    await assert_unavailable([server])
    assert not server.config.metadata_directory.exists()


async def test_etcd_is_restarted_and_dies_with_its_supervisor(start_metadata_cluster):
    cluster = await start_metadata_cluster(3)
    server = cluster.servers[0]
    old_member_id = await read_member_id(server)
    for _ in range(4):
        (process,) = list_etcd_processes(server)
        process.kill()
        process.wait(60)
        assert await read_value(server) == b"1"
    assert await read_member_id(server) == old_member_id
    (process,) = list_etcd_processes(server)
    psutil.Process(server.pid).kill()
    wait_until(lambda: not process.is_running() or process.status() == psutil.STATUS_ZOMBIE)
