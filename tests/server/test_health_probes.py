"""Which servers the health probes keep out of a round."""

import asyncio
import socket
import threading
from types import SimpleNamespace

import pytest

from layerfair.compute.driver import GramMemory, create_job
from layerfair.coordinator.round_loop import Coordinator
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.server.health import HealthMonitor


@pytest.fixture
def table():
    table = PeerTable(3)
    for index in range(3):
        table.set_health(index, ServerHealth(is_ready=True, disk_latency_seconds=0.002))
    return table


def create_monitor(table, server_index, servers=()):
    config = SimpleNamespace(server_index=server_index, servers=servers)
    node = SimpleNamespace(table=table, config=config, schema=None, reserved_bytes=0)
    return HealthMonitor(node, SimpleNamespace(is_complete=True, missing=()), {})


def list_job_servers(table):
    return create_job(SimpleNamespace(table=table), GramMemory(1), ()).server_indexes


async def test_server_is_omitted_while_two_others_cannot_connect_to_its_peer_port(table):
    with socket.socket() as peer_socket:
        peer_socket.bind(("127.0.0.1", 0))
        servers = {2: SimpleNamespace(host="127.0.0.1", peer_port=peer_socket.getsockname()[1])}

        async def probe_from(server_index):
            monitor = create_monitor(table, server_index, servers)
            await monitor.probe_peer_ports()
            monitor.update_health(True, None)
            return list_job_servers(table)

        table.mark_slow(2)
        assert await probe_from(0) == (0, 1, 2)
        assert await probe_from(1) == (0, 1)
        peer_socket.listen()  # It accepts nothing, like a busy worker.
        assert await probe_from(1) == (0, 1, 2)


@pytest.fixture
def monitor(table, monkeypatch):
    monkeypatch.setattr("layerfair.server.health.get_row_size", lambda *_: 0)
    monkeypatch.setattr("layerfair.server.health._DISK_PROBE_SPACING_SECONDS", 0)
    return create_monitor(table, 2)


async def probe_disk(monitor, write_seconds):
    monitor._write_disk_probe = lambda: write_seconds
    await monitor.probe_disk()
    monitor.update_health(True, None)


async def test_slow_disk_is_omitted_until_it_is_fast_without_load(table, monitor):
    server_counts = []
    for seconds in (0.3, 2, 0.3, 0.15, 0.02, 0.3):
        await probe_disk(monitor, seconds)
        server_counts.append(len(list_job_servers(table)))
    assert server_counts == [3, 2, 2, 2, 3, 3]


async def test_moderately_slow_disk_computes_but_yields_leadership_between_attempts(table, monitor):
    for seconds, expected_indexes in ((0.2, []), (0.02, []), (0.2, []), (0.2, [0, 1])):
        await probe_disk(monitor, seconds)
        assert table.list_successors(2) == expected_indexes
    assert list_job_servers(table) == (0, 1, 2)
    term = SimpleNamespace(
        is_publishing=True, config=SimpleNamespace(servers=[]), schema=SimpleNamespace(layers=[])
    )
    monitor.update_health(True, Coordinator(term, None))
    assert table.list_successors(2) == []


async def test_disk_whose_first_write_never_returns_is_omitted(table, monitor, monkeypatch):
    monkeypatch.setattr("layerfair.server.health._DISK_PROBE_SPACING_SECONDS", 0.01)
    monkeypatch.setattr("layerfair.server.health._MIN_SLOW_DISK_SECONDS", 0.02)
    monkeypatch.setattr("layerfair.server.health._MAX_DISK_PROBE_SECONDS", 3600)
    is_unfrozen = threading.Event()
    monitor._write_disk_probe = is_unfrozen.wait
    probe = asyncio.create_task(monitor.probe_disk())
    try:
        async with asyncio.timeout(20):
            while list_job_servers(table) != (0, 1):
                await asyncio.sleep(0.05)
                monitor.update_health(True, None)
    finally:
        is_unfrozen.set()
        await probe


async def test_equally_slow_disks_change_nothing(table, monitor):
    for index in (0, 1):
        table.set_health(index, ServerHealth(is_ready=True, disk_latency_seconds=1))
    for _ in range(3):
        await probe_disk(monitor, 2)
    assert table.list_successors(2) == []
    assert list_job_servers(table) == (0, 1, 2)
