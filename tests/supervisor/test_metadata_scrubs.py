"""Damage that etcd itself does not notice gives no answer, and does not spread."""

import asyncio
import os

import psutil
import pytest
from support.cluster import start_cluster, wait_until
from support.etcd_versions import parametrize_etcd
from support.injection import wait_until_healthy
from support.metadata_cluster import (
    connect,
    read_member_id,
    read_record,
    read_value,
    retry_until,
    start_servers,
    wait_for_log,
    wait_until_recorded,
    write_value,
)
from support.raw_api import RawApi, connect_members
from support.released import open_released_cluster

from layerfair.cluster.local import stop_servers
from layerfair.config import Limits
from layerfair.metadata import Transaction
from layerfair.metadata.checksums import add_checksum
from layerfair.rounds import keys
from layerfair.supervisor import etcd_cluster
from layerfair.supervisor.bolt_file import read_applied_index
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.file_scrub import find_damaged_file
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.value_digests import DIGESTS_KEY

SHORTEN_SCRUB_INTERVAL = """
import runpy, sys
from layerfair.supervisor import scrub
scrub.SCRUB_INTERVAL_SECONDS = 1.0
"""
RUN_MODULE = "runpy.run_module('layerfair.cli', run_name='__main__')"
RUN_SCRIPT = "sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')"


def get_database_path(server):
    return get_etcd_directory(server.config) / "member/snap/db"


def overwrite_text(path, old, new):
    """Change the file in place, as a running etcd has it open."""
    with path.open("r+b") as file:
        content, offset = file.read(), -1
        assert old in content
        while (offset := content.find(old, offset + 1)) >= 0:
            os.pwrite(file.fileno(), new, offset)


def is_paused(server):
    children = psutil.Process(server.pid).children()
    return all(child.status() == psutil.STATUS_STOPPED for child in children)


def skip_entries(server, old_database):
    """Give a stopped server an old database that claims to have applied its whole log."""
    path = get_database_path(server)
    index = read_applied_index(path)
    path.write_bytes(old_database)
    old, new = (
        b"consistent_index" + value.to_bytes(8, "big")
        for value in (read_applied_index(path), index)
    )
    assert old != new
    overwrite_text(path, old, new)


def send_request(cluster, server_index, path):
    try:
        return RawApi(cluster.admin_kit, server_index).request("GET", path)
    except OSError:
        return None


@parametrize_etcd
def test_server_that_skipped_entries_never_answers(tmp_path, etcd_executable):
    settings = {"round_seconds": 0.05, "evaluation_timeout": 0, "etcd_executable": etcd_executable}
    with start_cluster(tmp_path, server_count=3, **settings) as cluster:
        damaged, _, absent = cluster.servers
        damaged.stop()
        old_database = get_database_path(damaged).read_bytes()
        damaged.start()
        wait_until_healthy(cluster)
        for _ in range(2):
            connect_members(cluster)[0].complete_round()
        damaged.stop(), absent.stop()
        skip_entries(damaged, old_database)
        damaged.start()

        def is_shown(text):
            if response := send_request(cluster, 0, "/v1/status"):
                assert response.status == 503
            response = send_request(cluster, 0, "/readyz")
            return response and text in response.body

        wait_until(lambda: is_shown(b"differs from that of server-2"), timeout=120)
        assert is_shown(b"differs from that of server-2")
        absent.start()
        wait_until(lambda: "the etcd database is corrupt" in damaged.log_path.read_text(), 120)
        wait_until_healthy(cluster)
        assert send_request(cluster, 0, "/v1/status").json["published_version"] == 2
        assert [s for s in cluster.servers if "rejoining" in s.log_path.read_text()] == [damaged]


@parametrize_etcd
async def test_damaged_log_is_replaced_once_the_others_have_a_quorum(
    start_metadata_cluster, etcd_executable
):
    limits = Limits(scrub_interval_seconds=1)
    cluster = await start_metadata_cluster(3, limits=limits, etcd_executable=etcd_executable)
    a, b, c = cluster.servers
    member_id = await read_member_id(a)
    await write_value(a, b"original value")
    await wait_until_recorded(a, [a])
    c.kill()
    (path,) = get_etcd_directory(a.config).glob("member/wal/*.wal")
    overwrite_text(path, b"original value", b"modified value")
    await wait_for_log(a, "the Raft log is damaged")
    await write_value(b, b"2")
    assert await read_member_id(a, through=b) == member_id

    await start_servers([c])
    await wait_for_log(a, "promoted to voter")
    b.kill(), a.kill(), c.kill()
    await start_servers([a, c])
    assert await read_value(a) == b"2"
    assert not any("rejoining" in server.log_path.read_text() for server in (b, c))


@parametrize_etcd
async def test_scrub_follows_segments_and_snapshots(start_metadata_cluster, etcd_executable):
    a, _ = (await start_metadata_cluster(2, etcd_executable=etcd_executable)).servers
    directory = get_etcd_directory(a.config)
    while len(list(directory.glob("member/wal/*.wal"))) < 2:
        await write_value(a, b"x" * 2**20, "padding")
    async with connect(a) as store:
        body = {"key": "/w=="}  # Each request is an entry in the log.
        while not list(directory.glob("member/snap/*.snap")):
            requests = (store.gateway.call("kv/deleterange", body, 60) for _ in range(50))
            await asyncio.gather(*requests, return_exceptions=True)
    for _ in range(2):
        await wait_until_recorded(a, [a])
    a.stop()
    log_index = read_record(a).log_index
    assert read_applied_index(get_database_path(a)) > 5000
    assert await find_damaged_file(a.config, log_index) is None

    for pattern, text in (("snap/*.snap", ".snap is damaged"), ("wal/*.wal", "log is damaged")):
        with min(directory.glob(f"member/{pattern}")).open("r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 300)[0] ^ 1]), 300)
        assert text in await find_damaged_file(a.config, log_index)


def test_workers_are_restarted_after_a_damaged_database_is_discarded(tmp_path):
    """Their caches may hold its values, which have no checksum if an earlier release wrote them."""
    cluster = start_cluster(tmp_path, server_count=3)
    server = cluster.servers[0]
    server.command[1:3] = ["-c", SHORTEN_SCRUB_INTERVAL + RUN_MODULE]
    with cluster:
        asyncio.run(write_value(server, b"original value", "score"))
        # Later keys fill its page, which etcd then no longer copies.
        for _ in range(8):
            asyncio.run(write_value(server, b"x" * 4096, "padding"))
        asyncio.run(write_value(server, b"last value", "padding"))
        wait_until(lambda: b"last value" in get_database_path(server).read_bytes())
        overwrite_text(get_database_path(server), b"original value", b"modified value")
        wait_until(lambda: "restarting the workers" in server.log_path.read_text(), timeout=120)
        wait_until(server.is_ready, timeout=120)
        assert asyncio.run(read_value(server, "score")) == b"original value"


@pytest.mark.parametrize("subject", ["position", "address"])
async def test_corrupt_cluster_value_harms_no_other_server(start_metadata_cluster, subject):
    cluster = await start_metadata_cluster(3)
    a, b, c = cluster.servers
    b.kill()
    async with connect(c) as store:

        async def publish_address():
            state = await etcd_cluster.read_cluster_state(store)
            await etcd_cluster.publish_address(store, state, c.config.address, ["server-3"], True)
            return True

        await retry_until(publish_address)
        state = await retry_until(lambda: etcd_cluster.read_cluster_state(store))
    await read_value(a)
    a.stop()
    if subject == "position":
        old = b"[0,%d]" % state.positions["server-2"].sequence
        key = etcd_cluster.POSITIONS_PREFIX + "server-2"
        stored = add_checksum(key, old)
        overwrite_text(get_database_path(a), stored, stored.removesuffix(old) + b"[1" + old[2:])
    else:
        overwrite_text(get_database_path(a), b'"generation":0', b'"generation":2')
    a.start()
    await wait_for_log(a, "the etcd database is corrupt")
    await start_servers([b])
    await wait_for_log(a, "promoted to voter")
    assert c.is_running()
    assert not any("must not vote" in server.log_path.read_text() for server in (b, c))


async def test_hash_of_a_paused_peer_is_not_awaited(start_metadata_cluster):
    a, b, _ = (await start_metadata_cluster(3)).servers
    peers = Peers(a.config)
    try:
        await retry_until(lambda: peers.fetch_database_hash(b.config.address, 0))
        b.pause()  # The next request reuses the connection, so it has no handshake to time out.
        await asyncio.to_thread(wait_until, lambda: is_paused(b))
        async with asyncio.timeout(60):
            assert await peers.fetch_database_hash(b.config.address, 0) is None
    finally:
        await peers.close()


@pytest.mark.parametrize("damaged_count", [1, 2])
async def test_corrupt_value_never_replaces_the_intact_one(start_metadata_cluster, damaged_count):
    """With two damaged servers, one has received the other's database as a snapshot."""
    cluster = await start_metadata_cluster(3)
    intact, *others = cluster.servers
    damaged, absent = others[:damaged_count], others[damaged_count:]
    puts = {f"earlier/{index}": b"" for index in range(1500)} | {"score": b"original value"}
    transaction = Transaction(puts=puts, checksummed_keys=puts)
    async with connect(intact) as store:
        await retry_until(lambda: store.commit(transaction))
    for server in cluster.servers:
        await read_value(server)
    stop_servers(cluster.servers)
    for server in damaged:
        overwrite_text(get_database_path(server), b"original value", b"modified value")
        # A server that has the same damage as its peer notices it only in a later comparison.
        server.command[1:2] = ["-c", SHORTEN_SCRUB_INTERVAL + RUN_SCRIPT]
    for server in (intact, *damaged):
        server.start()
    for server in damaged:
        await wait_for_log(server, "the etcd database is corrupt")
    if absent:
        await write_value(intact, b"2")  # This needs the vote of the damaged server.
        await start_servers(absent)
    for server in damaged:
        await wait_for_log(server, "promoted to voter")
    for server in cluster.servers:
        assert await read_value(server, "score") == b"original value"
    assert "rejoining" not in intact.log_path.read_text()


def test_copies_of_a_value_without_a_checksum_outvote_nobody(tmp_path):
    """The second damaged server stands for one that received the first's Raft snapshot."""
    cluster, _ = open_released_cluster("0.3.0", tmp_path, 3)
    intact, *damaged = cluster.servers

    def list_rejoined_servers():
        return [s for s in cluster.servers if "promoted to voter" in s.log_path.read_text()]

    with cluster:
        for server in cluster.servers:
            wait_until(lambda server=server: asyncio.run(read_value(server, DIGESTS_KEY)), 120)
        key = keys.build_key(keys.VERSIONS, 42)
        value = asyncio.run(read_value(intact, key))
        stop_servers(cluster.servers)
        assert add_checksum(key, value) not in get_database_path(intact).read_bytes()
        for server in damaged:
            overwrite_text(get_database_path(server), value, value.replace(b"42", b"43"))
            server.command[1:3] = ["-c", SHORTEN_SCRUB_INTERVAL + RUN_MODULE]
        for server in cluster.servers:
            server.start()
        wait_until(lambda: list_rejoined_servers() in (damaged, [intact]), 240)
        assert list_rejoined_servers() == damaged
        assert [asyncio.run(read_value(server, key)) for server in cluster.servers] == [value] * 3


@pytest.mark.parametrize(
    "pattern", ["*/record.json", "*/etcd-version-v1", "*/etcd/member/wal/*.wal", "revoked.crl"]
)
async def test_server_with_an_unreadable_file_recovers(start_metadata_cluster, pattern):
    a, _, c = (await start_metadata_cluster(3)).servers
    c.kill()
    (path,) = c.data_directory.glob(pattern)
    path.unlink()
    path.symlink_to("/proc/self/mem")  # A read at offset 0 fails with EIO.
    await write_value(a, b"2")
    c.start()
    assert await read_value(c) == b"2"
