"""Requests and probes to a real listener that stops answering."""

import asyncio
import socket
from types import SimpleNamespace

import pytest
from support.metadata_cluster import create_metadata_cluster, destroy_cluster

from layerfair._support.concurrency import get_first_result, repeat_forever
from layerfair.rpc import PeerClient, PeerError, PeerTable, ServerHealth
from layerfair.server.link_probes import LinkProbes, _LinkProbe
from layerfair.tls.contexts import create_peer_server_context


@pytest.fixture
async def link(tmp_path):
    """A client of server 0, and the listening socket of server 1's `peer_port`."""
    cluster, table = create_metadata_cluster(tmp_path, 3), PeerTable(3)
    config, target = (server.config for server in cluster.servers[:2])
    for index in range(3):
        table.set_health(index, ServerHealth())
    client = PeerClient(config, table, "peer_port")
    listener = socket.create_server((target.address.host, target.address.peer_port))
    listener.settimeout(20)
    with create_peer_server_context(target).wrap_socket(listener, server_side=True) as listener:
        yield SimpleNamespace(config=config, table=table, client=client, listener=listener)
    await client.close()
    destroy_cluster(cluster)


async def test_request_fails_and_is_reset_once_its_link_is_reported_slow(link):
    request = asyncio.create_task(link.client.request(1, "/path", bytes(1 << 20), timeout=20))
    connection, _ = await asyncio.to_thread(link.listener.accept)
    with connection:
        await asyncio.to_thread(connection.recv, 1)
        link.table.set_health(1, ServerHealth(stalled_indexes=(0,)))
        with pytest.raises(PeerError, match="became slow"):
            await request
        async with asyncio.timeout(10):
            while not connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                await asyncio.sleep(0.01)


async def test_request_that_needs_a_slow_link_has_its_whole_timeout(link):
    link.table.set_health(1, ServerHealth(stalled_indexes=(0,)))
    with pytest.raises(PeerError, match="TimeoutError"):
        await link.client.request(1, "/path", b"", timeout=1)


async def probe_with_heartbeats(link, probe):
    async def send_heartbeat():
        link.table.set_health(1, link.table.get_health(1))

    link.table.request_probes()
    await get_first_result([probe.probe_bandwidth_if_due(), repeat_forever(send_heartbeat, 0.05)])


@pytest.mark.parametrize(
    ("is_dropped", "saturated_index", "is_slow"),
    [(True, None, True), (True, 0, False), (True, 1, False), (False, None, False)],
    ids=["lost packets", "source busy with other data", "target busy", "busy process"],
)
async def test_only_an_idle_link_that_delays_packets_is_slow(
    link, is_dropped, saturated_index, is_slow
):
    for index in range(3):
        traffic = "saturated" if index == saturated_index else "low"
        link.table.set_health(index, ServerHealth(traffic=traffic))
    probe = _LinkProbe(link.config, 1, link.client, link.client)
    link.listener.listen(0 if is_dropped else 8)  # The kernel drops packets beyond the backlog.
    with socket.create_connection(link.listener.getsockname()):
        await probe_with_heartbeats(link, probe)
    assert (probe.lag.is_slow, probe.lag.is_stalled) == (is_slow, is_slow)


@pytest.mark.parametrize("responsive_indexes", [(0, 1), (0,), (1,)])
async def test_repeated_timeouts_between_responsive_servers_show_a_proxy(link, responsive_indexes):
    for index in responsive_indexes:
        link.table.set_health(index, ServerHealth(is_responsive=True))
    probe = _LinkProbe(link.config, 1, link.client, link.client)
    await probe_with_heartbeats(link, probe)
    assert not probe.lag.is_slow
    await probe_with_heartbeats(link, probe)
    assert probe.lag.is_stalled == (len(responsive_indexes) == 2)


async def test_link_that_was_cut_during_a_probe_is_not_slow_once_it_heals(link):
    probes = LinkProbes(link.config, link.client)
    link.listener.listen(0)
    with socket.create_connection(link.listener.getsockname()):
        probe = probes._probes[0] = _LinkProbe(link.config, 1, link.client, link.client)
        link.table.request_probes()
        await probe.probe_bandwidth_if_due()
    link.table.mark_down(1)
    assert probes.complete_report(ServerHealth()).stalled_indexes == (1,)
    link.table.set_health(1, ServerHealth(stalled_indexes=(0,), down_indexes=(0,)))
    report = probes.complete_report(ServerHealth())
    assert not report.stalled_indexes
    assert not report.slow_indexes
    assert not link.client.get_roles().has_stalled_links


async def test_pooled_connection_is_reused_only_until_its_server_is_marked_down(link):
    async def answer_request(connection=None):
        request = asyncio.create_task(link.client.request(1, "/path", b"", timeout=20))
        connection = connection or (await asyncio.to_thread(link.listener.accept))[0]
        connection.settimeout(20)
        assert (await asyncio.to_thread(connection.recv, 65536)).startswith(b"POST /path")
        connection.sendall(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n")
        with pytest.raises(PeerError, match="404"):
            await request
        return connection

    def record_outage(server_index):
        link.table.mark_down(server_index)
        link.table.set_health(server_index, ServerHealth())

    with await answer_request() as old_connection:
        record_outage(2)
        await answer_request(old_connection)
        record_outage(1)
        with await answer_request() as new_connection:
            await answer_request(new_connection)
