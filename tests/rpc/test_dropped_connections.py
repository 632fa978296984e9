"""Established connections whose packets are dropped, as by a firewall that has lost its state."""

import asyncio
import ctypes
import socket
import struct
from contextlib import suppress
from types import SimpleNamespace

import pytest
from aiohttp import web
from support.metadata_cluster import create_metadata_cluster, destroy_cluster

from layerfair.rpc import PeerClient, PeerError, PeerTable, ServerHealth
from layerfair.rpc.handshake import Handshake
from layerfair.server.heartbeats import PeerMonitor, ReportPublisher
from layerfair.server.listener import start_listener
from layerfair.tls.contexts import create_peer_server_context

SO_ATTACH_FILTER = 26
BPF_RETURN = 0x06


def drop_incoming_packets(client):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    connections = [connection for connection in client.sockets if connection.fileno() >= 0]
    assert connections
    for connection in connections:
        option = struct.pack("HP", 1, ctypes.addressof(program))
        connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, option)


@pytest.fixture
async def link(tmp_path, request):
    """Two clients of server 0, and the listener of one of server 1's ports."""
    port_name = getattr(request, "param", "control_port")
    cluster, table = create_metadata_cluster(tmp_path, 3), PeerTable(3)
    config, target, _ = (server.config for server in cluster.servers)
    for index in range(3):
        table.set_health(index, ServerHealth())
    link = SimpleNamespace(table=table, has_arrived=asyncio.Event(), can_answer=asyncio.Event())
    link.client, link.heartbeat_client = (PeerClient(config, table, port_name) for _ in "ab")
    publisher = ReportPublisher(PeerTable(3), 1)

    async def answer_request(request):
        if await request.read() == b"delay":
            link.has_arrived.set()
            await link.can_answer.wait()
        return web.Response(body=b"answer")

    async def add_identity(request, response):
        response.headers.update(Handshake(target, None).response_headers)

    async def publish_reports():
        while True:
            publisher.publish_report(ServerHealth())
            await asyncio.sleep(0.1)

    application, address = web.Application(), target.address
    application.add_routes([web.post("/stage", answer_request), *publisher.create_routes()])
    application.on_response_prepare.append(add_identity)
    tls = create_peer_server_context(target)
    listener = await start_listener(application, address.host, getattr(address, port_name), tls)
    tasks = [listener, asyncio.create_task(publish_reports())]
    yield link
    link.can_answer.set()
    await asyncio.gather(link.client.close(), link.heartbeat_client.close())
    for task in tasks:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
    destroy_cluster(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("is_request_sent", [False, True])
@pytest.mark.parametrize("link", ["control_port", "peer_port"], indirect=True)
async def test_request_on_a_dropped_connection_fails_before_its_timeout(link, is_request_sent):
    assert await link.client.request(1, "/stage", b"") == b"answer"
    request = asyncio.create_task(link.client.request(1, "/stage", b"delay", timeout=600))
    if is_request_sent:
        await link.has_arrived.wait()
        await asyncio.sleep(0.5)  # Longer than a delayed acknowledgement.
    drop_incoming_packets(link.client)
    with pytest.raises(PeerError):
        await asyncio.wait_for(request, 25)
    assert await link.client.request(1, "/stage", b"") == b"answer"


async def test_dropped_heartbeat_stream_discards_the_idle_connections(link):
    assert await link.client.request(1, "/stage", b"") == b"answer"
    monitor = PeerMonitor(link.heartbeat_client, 1, "server-2", lambda: None)
    task = asyncio.create_task(monitor.follow_reports())
    async with asyncio.timeout(30):
        while not monitor._message_count:
            await asyncio.sleep(0.01)
        drop_incoming_packets(link.client)
        drop_incoming_packets(link.heartbeat_client)
        while not link.table.get_outage_count(1):
            await asyncio.sleep(0.01)
    assert await link.client.request(1, "/stage", b"") == b"answer"
    assert link.table.is_up(1)
    task.cancel()
