"""Damage that hides keys from etcd fails no checksum. It neither spreads nor outvotes anyone."""

import asyncio
import os
import signal
import struct
from contextlib import suppress

import pytest
from support.etcd_versions import parametrize_etcd
from support.metadata_cluster import (
    POSTPONE_COMPARISONS,
    connect,
    connect_to_member,
    prepare_snapshot,
    read_value,
    retry_until,
    start_servers,
    wait_for_log,
    write_value,
)

from layerfair.cluster.local import stop_servers
from layerfair.errors import UnavailableError
from layerfair.metadata import Range, Transaction
from layerfair.supervisor.bolt_file import _BoltFile, _list_elements, find_structural_damage
from layerfair.supervisor.etcd_process import get_database_path
from layerfair.supervisor.peers import Peers

KEY_COUNT = 200
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


async def write_receipts(servers):
    """Later keys follow them, so etcd no longer rewrites their pages."""
    async with connect(servers[0]) as store:
        for prefix in ("receipt", "later"):
            puts = {f"{prefix}/{index:03}": b"x" * 100 for index in range(KEY_COUNT)}
            transaction = Transaction(puts=puts, checksummed_keys=puts)
            await retry_until(lambda transaction=transaction: store.commit(transaction))
    for server in servers:
        await read_value(server)


async def count_receipts(server):
    async with connect(server) as store:
        snapshot = await retry_until(lambda: store.read(Range("receipt/", is_prefix=True)))
    return len(snapshot.list(""))


async def wait_for_all_receipts(servers):
    """These reads bypass the servers, so they also see a copy that is about to be discarded."""

    async def have_all_receipts():
        return [await count_receipts(server) for server in servers] == [KEY_COUNT] * len(servers)

    await retry_until(have_all_receipts)


def find_leaf_offset(path):
    with path.open("rb") as file:
        database = _BoltFile(file.fileno())
        for _, value, _ in database.walk_bucket(database.list_buckets()[b"key"]):
            if b"receipt/100" in value:
                return database.page_id * PAGE_BYTES
    pytest.fail(f"{path} lacks the receipts")


def flip_bit(path, offset, bit_index):
    with path.open("r+b") as file:
        (byte,) = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes([byte ^ 1 << bit_index]), offset)


def hide_receipts(server):
    """Clear the highest bit of a leaf's element count."""
    path = get_database_path(server.config)
    offset = find_leaf_offset(path) + 10
    flip_bit(path, offset, path.read_bytes()[offset].bit_length() - 1)


def has_discarded(server):
    return "rejoining as a new etcd member" in server.log_path.read_text()


@parametrize_etcd
async def test_every_flipped_bit_of_a_page_structure_is_found(
    start_metadata_cluster, etcd_executable
):
    servers = (await start_metadata_cluster(3, etcd_executable=etcd_executable)).servers
    await write_receipts(servers)
    stop_servers(servers)
    path = get_database_path(servers[0].config)
    assert find_structural_damage(path) is None
    page_offset = find_leaf_offset(path)
    page = path.read_bytes()[page_offset : page_offset + PAGE_BYTES]
    key, message, _ = _list_elements(page)[1]
    key_offset = page.index(key + message)
    value_tag_offset = key_offset + len(key) + message.index(b"\x2a\x70\xfc")
    (element_count,) = struct.unpack_from("<H", page, 10)
    offsets = [
        *range(12),  # The page's ID, flags and element count.
        *range(16, 48),
        *range(16 * element_count, 16 * element_count + 16),
        *range(key_offset, key_offset + 9),
        value_tag_offset,
    ]
    for offset in offsets:
        for bit_index in range(8):
            flip_bit(path, page_offset + offset, bit_index)
            assert find_structural_damage(path), (offset, bit_index)
            flip_bit(path, page_offset + offset, bit_index)


async def test_server_with_a_malformed_database_does_not_start_etcd(start_metadata_cluster):
    damaged, intact, absent = servers = (await start_metadata_cluster(3)).servers
    await write_receipts(servers)
    stop_servers(servers)
    hide_receipts(damaged)
    damaged.start(), intact.start()
    await wait_for_log(damaged, "waiting to start etcd: the etcd database is malformed|differs")
    assert "differs" not in damaged.log_path.read_text()
    await start_servers([absent])
    await wait_for_all_receipts(servers)
    assert list(filter(has_discarded, servers)) == [damaged]


async def test_snapshot_of_a_running_malformed_leader_outvotes_nobody(start_metadata_cluster):
    damaged, intact, lagging = servers = (await start_metadata_cluster(3)).servers
    await write_receipts(servers)
    stop_servers(servers)
    for server in (damaged, intact):
        server.command[1:2] = ["-c", POSTPONE_COMPARISONS]
    await start_servers([damaged, intact])
    await prepare_snapshot(damaged, intact)
    hide_receipts(damaged)
    lagging.start()
    await wait_for_log(lagging, "the etcd database is malformed")
    intact.kill(), intact.start()  # This starts its next comparison.
    await wait_for_log(damaged, "promoted to voter")
    await wait_for_all_receipts(servers)
    assert not has_discarded(intact)


def clear_root_page(server):
    """etcd cannot load such a file."""
    with get_database_path(server.config).open("r+b") as file:
        os.pwrite(file.fileno(), bytes(PAGE_BYTES), _BoltFile(file.fileno()).root_id * PAGE_BYTES)


@pytest.mark.parametrize("damage_database", [hide_receipts, clear_root_page])
async def test_two_malformed_databases_are_repaired_from_the_third(
    start_metadata_cluster, damage_database
):
    intact, *damaged = servers = (await start_metadata_cluster(3)).servers
    await write_receipts(servers)
    stop_servers(servers)
    for server in damaged:
        damage_database(server)
    for server in servers:
        server.start()
    for server in damaged:
        await wait_for_log(server, "promoted to voter")
    await wait_for_all_receipts(servers)
    assert not has_discarded(intact)


async def test_two_equal_databases_of_five_are_outvoted(start_metadata_cluster):
    """They differ from the others in a value without a checksum, as a snapshot's copy would."""
    servers = (await start_metadata_cluster(5)).servers
    await write_value(servers[0], b"original value")
    for server in servers:
        await read_value(server)
    stop_servers(servers)
    for server in (damaged := servers[:2]):
        path = get_database_path(server.config)
        path.write_bytes(path.read_bytes().replace(b"original value", b"modified value"))
    for server in servers:
        server.start()
    for server in damaged:
        await wait_for_log(server, "promoted to voter")

    async def have_original_value():
        return [await read_value(server) for server in servers] == [b"original value"] * 5

    await retry_until(have_original_value)
    assert list(filter(has_discarded, servers)) == damaged


@parametrize_etcd
async def test_database_on_which_a_read_crashes_etcd_is_replaced(
    start_metadata_cluster, etcd_executable
):
    servers = (await start_metadata_cluster(3, etcd_executable=etcd_executable)).servers
    await write_receipts(servers)
    stop_servers([damaged := servers[0]])
    page_offset = find_leaf_offset(path := get_database_path(damaged.config))
    page = path.read_bytes()[page_offset : page_offset + PAGE_BYTES]
    key, message, _ = _list_elements(page)[1]
    flip_bit(path, page_offset + page.index(key + message) + len(key) - 3, 0)
    damaged.start()
    await wait_for_log(damaged, "promoted to voter")
    await wait_for_all_receipts(servers)
    assert list(filter(has_discarded, servers)) == [damaged]


async def test_walks_of_a_busy_database_find_only_real_damage(start_metadata_cluster):
    """Each walk lasts longer than several of etcd's commits, which reuse pages."""

    async def write_keys():
        while True:
            with suppress(UnavailableError):
                await store.commit(Transaction(puts={"busy": bytes(2000)}))

    async def walk_during_writes():
        writer = asyncio.create_task(write_keys())
        try:
            return [await asyncio.to_thread(find_structural_damage, path) for _ in range(10)]
        finally:
            writer.cancel()

    server, _ = servers = (await start_metadata_cluster(2)).servers
    path = get_database_path(server.config)
    async with connect_to_member(server) as store:
        for batch_index in range(40):
            puts = {f"earlier/{batch_index}/{index}": b"" for index in range(2000)}
            await retry_until(lambda puts=puts: store.commit(Transaction(puts=puts)))
        await write_receipts(servers)
        for item in servers:  # A comparison would stop the damaged member.
            os.kill(item.pid, signal.SIGSTOP)
        assert await walk_during_writes() == [None] * 10
        hide_receipts(server)
        assert all(await walk_during_writes())


async def test_file_that_a_defragmentation_replaced_is_checked_at_once(start_metadata_cluster):
    """Until then, a peer that starts cannot compare its database with this one."""
    server, peer = servers = (await start_metadata_cluster(2)).servers
    stop_servers(servers)
    server.command[1:2] = ["-c", POSTPONE_COMPARISONS]
    await start_servers(servers)
    peers = Peers(peer.config)

    async def is_verified_and_checked():
        report = (await peers.fetch_reports()).get(server.config.address.name)
        return report and (report.database_state, report.is_database_malformed) == (
            "verified",
            False,
        )

    try:
        await retry_until(is_verified_and_checked)
        async with connect(server) as store:
            await store.gateway.call("maintenance/defragment", {}, 120)
        await retry_until(is_verified_and_checked)
    finally:
        await peers.close()
