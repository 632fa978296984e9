"""Clusters of real supervisors and etcd members, without the rest of the server."""

import asyncio
import re
import shutil
import sys
import time
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import psutil
from support.cluster import start_cluster, wait_until

from layerfair.errors import UnavailableError
from layerfair.metadata import Range, Transaction
from layerfair.supervisor import etcd_cluster
from layerfair.supervisor.activation import create_metadata
from layerfair.supervisor.disk import DiskRecord
from layerfair.supervisor.etcd_process import get_database_path
from layerfair.supervisor.leadership import EtcdLeadership
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.stores import open_local_etcd, open_metadata_store

TIMEOUT_SECONDS = 120
POSTPONE_RECORDS = """
import asyncio, runpy, sys
from layerfair.supervisor.service import _Supervisor
_Supervisor._maintain_member = lambda *arguments: asyncio.Event().wait()
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""
POSTPONE_COMPARISONS = """
import runpy, sys
from layerfair.supervisor import scrub
scrub.SCRUB_INTERVAL_SECONDS = 3600
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""


@asynccontextmanager
async def connect(server):
    store = open_metadata_store(server.config)
    try:
        yield store
    finally:
        await store.close()


@asynccontextmanager
async def connect_to_member(server):
    """Use the server's etcd member alone, with no confirmation by other servers."""
    store = open_local_etcd(server.config)
    try:
        yield store
    finally:
        await store.close()


def read_metadata(cluster):
    """Return a snapshot of every key, for a test that has no event loop."""

    async def read_all_keys():
        async with connect(cluster.servers[0]) as store:
            return await store.read(Range("", is_prefix=True))

    return asyncio.run(read_all_keys())


async def retry_until(get_result, timeout=TIMEOUT_SECONDS):
    """Return the first truthy result of `await get_result()`, ignoring UnavailableError."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with suppress(UnavailableError):
            if result := await get_result():
                return result
        await asyncio.sleep(0.05)
    raise TimeoutError(f"{get_result} did not succeed in {timeout} s")


async def write_value(server, value, key="version"):
    async with connect(server) as store:
        await retry_until(lambda: store.commit(Transaction(puts={key: value})))


async def read_value(server, key="version"):
    async with connect(server) as store:
        entry = (await retry_until(lambda: store.read(key))).get(key)
    return entry and entry.value


async def read_membership(server):
    async with connect(server) as store:
        return await retry_until(lambda: etcd_cluster.read_membership(store))


async def read_member_id(server, through=None):
    membership = await read_membership(through or server)
    return membership.find_member(server.config.address.etcd_peer_url).member_id


def read_record(server):
    return DiskRecord.model_validate_json(
        (server.config.metadata_directory / "record.json").read_bytes()
    )


async def wait_until_recorded(server, observers):
    """Wait until every observer has stored a position of `server` later than its current one."""
    await read_value(server)
    name, position = server.config.address.name, read_record(server).position
    await write_value(server, b"", "position-trigger")  # An idle server advances only every 10 s.

    async def is_recorded():
        records = [read_record(observer) for observer in observers]
        return all(record.observed_positions.get(name, (0, 0)) > position for record in records)

    await retry_until(is_recorded)


async def create_snapshots(servers, snapshot_count=1):
    """A new member then needs a snapshot. After two, so does one that was stopped before."""
    directories = [get_database_path(server.config).parent for server in servers]
    async with connect(servers[0]) as store:
        while any(len(list(path.glob("*.snap"))) < snapshot_count for path in directories):
            body = {"key": "/w=="}
            requests = (store.gateway.call("kv/deleterange", body, 60) for _ in range(50))
            await asyncio.gather(*requests, return_exceptions=True)


async def wait_for_log(server, pattern):
    await asyncio.to_thread(
        wait_until, lambda: re.search(pattern, server.log_path.read_text()), TIMEOUT_SECONDS
    )


async def fetch_report(server):
    peers = Peers(server.config)
    try:
        return await retry_until(lambda: peers._fetch_report(server.config.address))
    finally:
        await peers.close()


async def wait_for_reports(servers, **expected_fields):
    async def have_expected_fields():
        reports = [await fetch_report(server) for server in servers]
        return all(r.model_dump(include=set(expected_fields)) == expected_fields for r in reports)

    await retry_until(have_expected_fields)


async def transfer_leadership(leader, *followers):
    """Make `leader` lead. No other server than these may run."""
    names = [server.name for server in leader.config.servers]
    leader_index = leader.config.server_index

    async def take_leadership():
        current_index = (await leadership.read_status()).leader_index
        for follower in (item for item in followers if item.config.server_index == current_index):
            async with connect_to_member(follower) as other:
                await EtcdLeadership(other.gateway, names).transfer_leadership(leader_index)
        return (await leadership.read_status()).leader_index == leader_index

    async with connect_to_member(leader) as store:
        leadership = EtcdLeadership(store.gateway, names)
        await retry_until(take_leadership)


async def prepare_snapshot(leader, *followers):
    """Make `leader` lead, and send its database to a server that was stopped before this call."""
    directory = get_database_path(leader.config).parent
    async with connect_to_member(leader) as store:
        while len(list(directory.glob("*.snap"))) < 2:  # etcd keeps the last 5,000 entries.
            body = {"key": "/w=="}
            requests = (store.gateway.call("kv/deleterange", body, 60) for _ in range(50))
            await asyncio.gather(*requests, return_exceptions=True)
    await transfer_leadership(leader, *followers)


def copy_disk(server):
    """Return a crash-consistent copy of a running server's data directory."""
    copy_directory = server.data_directory.with_name("data-copy")
    server.pause()
    time.sleep(0.2)  # Signals are delivered asynchronously.
    shutil.copytree(server.data_directory, copy_directory)
    server.resume()
    return copy_directory


async def write_unrecorded_value(cluster, value):
    """Kill all three servers before any has recorded a write that only the first two have.

    Returns a copy of the first one's data directory from before the write.
    """
    a, b, c = cluster.servers
    c.kill()
    await wait_until_recorded(a, [b])
    for server in (a, b):
        psutil.Process(server.pid).suspend()  # This stands for the time until its next record.
    copy_directory = a.data_directory.with_name("data-copy")
    a.pause()
    time.sleep(0.2)
    shutil.copytree(a.data_directory, copy_directory)
    for child in psutil.Process(a.pid).children():
        child.resume()
    async with connect_to_member(a) as member:  # A server would not acknowledge this write.
        await retry_until(lambda: member.commit(Transaction(puts={"version": value})))
    a.kill(), b.kill()
    return copy_directory


def restore_disk(server, copy_directory):
    server.wipe()
    shutil.copytree(copy_directory, server.data_directory, dirs_exist_ok=True)


def use_metadata_server(server):
    script_path = Path(__file__).with_name("metadata_server.py")
    server.command = [sys.executable, "-P", str(script_path), str(server.config.directory)]


def create_metadata_cluster(directory, server_count, **settings):
    cluster = start_cluster(directory, server_count=server_count, member_count=0, **settings)
    for server in cluster.servers:
        use_metadata_server(server)
        create_metadata(server.config)  # These servers have no API through which to activate them.
    return cluster


async def start_servers(servers):
    for server in servers:
        server.start()
    for server in servers:
        await read_value(server)


def destroy_cluster(cluster):
    for server in cluster.servers:
        server.wipe()  # Each etcd member preallocates 128 MB.
        shutil.rmtree(server.data_directory.with_name("data-copy"), ignore_errors=True)
    cluster.close()
