"""Which servers the health probes keep out of a round."""

import asyncio
import socket
import threading
from dataclasses import replace
from types import SimpleNamespace

import pytest

from layerfair.config import Limits
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.server.health import HealthMonitor
from layerfair.server.link_probes import _LinkProbe


def create_report(disk_seconds):
    return ServerHealth(is_ready=True, probe_ranges={"disk": (disk_seconds, disk_seconds)})


@pytest.fixture
def table():
    table = PeerTable(3)
    for index in range(3):
        table.set_health(index, create_report(0.002))
    return table


def create_monitor(table, server_index):
    config = SimpleNamespace(server_index=server_index, limits=Limits())
    node = SimpleNamespace(table=table, config=config, reserved_bytes=0)
    maintainer = SimpleNamespace(
        is_complete=True, missing_shard_count=0, has_unverified_shards=False
    )
    return HealthMonitor(node, maintainer, {}, update_bytes=0)


def list_job_servers(table):
    return table.get_roles(0).participant_indexes


def update_health(monitor):
    report = monitor.complete_report(ServerHealth(is_ready=True))
    monitor.node.table.set_health(monitor.node.config.server_index, report)


def list_successors(table, server_index):
    """Return the servers that should lead in place of `server_index`, in both roles."""
    for index in range(3):
        ranks = table.get_roles(index).ranks
        table.set_health(index, replace(table.get_health(index), ranks=ranks))
    roles = table.get_roles(server_index)
    assert roles.can_coordinate == (server_index in roles.leader_indexes)
    return [] if roles.can_coordinate else list(roles.leader_indexes)


async def test_server_is_omitted_while_its_peer_port_refuses_connections(table):
    with socket.socket() as peer_socket:
        peer_socket.bind(("127.0.0.1", 0))
        server = SimpleNamespace(name="c", host="localhost", peer_port=peer_socket.getsockname()[1])
        config, peers = SimpleNamespace(servers={2: server}), SimpleNamespace(table=table)
        probe = _LinkProbe(config, 2, peers, None)

        async def probe_link():
            await probe.probe_peer_port()
            blocked_indexes = (2,) if probe.blocked_port_names else ()
            table.set_health(1, ServerHealth(blocked_indexes=blocked_indexes))
            return list_job_servers(table)

        assert await probe_link() == (0, 1)
        peer_socket.listen()  # It accepts nothing, like a busy worker.
        assert await probe_link() == (0, 1, 2)


@pytest.fixture
def monitor(table, monkeypatch):
    monkeypatch.setattr("layerfair.server.health._DISK_PROBE_SPACING_SECONDS", 0)
    return create_monitor(table, 2)


async def probe_disk(monitor, write_seconds):
    monitor._write_disk_probe = lambda: write_seconds
    await monitor.probe_disk()
    update_health(monitor)


async def test_slow_disk_is_omitted_until_it_is_fast_without_load(table, monitor):
    server_counts = []
    for seconds in (0.3, 2, 0.3, 0.15, 0.02, 0.3):
        await probe_disk(monitor, seconds)
        server_counts.append(len(list_job_servers(table)))
    assert server_counts == [3, 2, 2, 2, 3, 3]


async def test_moderately_slow_disk_loses_every_role_until_it_has_recovered(table, monitor):
    for seconds, probe_count, expected_successors in (
        (0.08, 7, []),
        (0.08, 1, [0, 1]),
        (0.002, 7, [0, 1]),
        (0.002, 1, []),
    ):
        for _ in range(probe_count):
            await probe_disk(monitor, seconds)
        assert list_successors(table, 2) == expected_successors
        assert list_job_servers(table) == tuple(expected_successors or range(3))
        assert table.get_roles(0).storage_indexes == list_job_servers(table)
        assert table.get_health(2).has_problem("slow_disk") == bool(expected_successors)
        assert table.get_health(2).is_ready


async def test_disk_whose_first_write_never_returns_is_omitted(table, monitor, monkeypatch):
    monkeypatch.setattr("layerfair.server.health._DISK_PROBE_SPACING_SECONDS", 0.01)
    monkeypatch.setattr("layerfair.server.health._MIN_FAILING_DISK_SECONDS", 0.02)
    monkeypatch.setattr("layerfair.server.health._MAX_DISK_PROBE_SECONDS", 3600)
    is_unfrozen = threading.Event()
    monitor._write_disk_probe = is_unfrozen.wait
    probe = asyncio.create_task(monitor.probe_disk())
    try:
        async with asyncio.timeout(20):
            while list_job_servers(table) != (0, 1):
                await asyncio.sleep(0.05)
                update_health(monitor)
    finally:
        is_unfrozen.set()
        await probe


async def test_equally_slow_disks_change_nothing(table, monitor):
    for index in (0, 1):
        table.set_health(index, create_report(1))
    for _ in range(12):
        await probe_disk(monitor, 2)
    assert list_successors(table, 2) == []
    assert list_job_servers(table) == (0, 1, 2)


async def test_cancelled_disk_probe_cancels_its_measurement(table, monkeypatch):
    monitor, measurements = create_monitor(table, 0), asyncio.Queue()

    async def measure_disk_latency():
        measurements.put_nowait(asyncio.current_task())
        await asyncio.Event().wait()

    monkeypatch.setattr(monitor, "_measure_disk_latency", measure_disk_latency)
    probe = asyncio.create_task(monitor.probe_disk())
    measurement = await measurements.get()
    probe.cancel()
    await asyncio.wait([probe])
    assert measurement.cancelling()
