"""Bulk requests between a real client and a real listener."""

import asyncio
import ctypes
import errno
import os
import socket
import struct
from contextlib import suppress
from types import SimpleNamespace

import pytest
from aiohttp import web
from support.metadata_cluster import create_metadata_cluster, destroy_cluster

from layerfair.rpc import PeerClient, PeerError, PeerTable, ServerHealth, streams
from layerfair.rpc.handshake import MISMATCH_STATUS, Handshake
from layerfair.server.api.peer_routes import create_message_handler
from layerfair.server.listener import MESSAGE_HANDLER, start_listener
from layerfair.tls import contexts
from layerfair.tls.revocation import extend_revocation_list


@pytest.fixture
async def link(tmp_path, monkeypatch):
    """A client of server 0, and the listener of server 1's `peer_port`."""
    cluster, table = create_metadata_cluster(tmp_path, 3), PeerTable(3)
    config, target, other = (server.config for server in cluster.servers)
    for index in range(3):
        table.set_health(index, ServerHealth())
    link = SimpleNamespace(config=config, target=target, other=other, table=table, accepted=[])
    link.arrivals, link.can_answer = asyncio.Queue(), asyncio.Event()

    async def echo_request(request):
        return request.header.parameters.encode() + request.body

    async def delay_response(request):
        link.arrivals.put_nowait(None)
        await link.can_answer.wait()
        return request.body

    async def fail_request(request):
        raise OSError(int(request.header.parameters), "injected failure")

    def create_stream(handle_request):
        link.accepted.append(streams.ServerStream(handle_request))
        return link.accepted[-1]

    async def listen(server, handshake=None):
        application = web.Application()
        if handshake:
            routes = {"/echo": echo_request, "/delay": delay_response, "/fail": fail_request}
            application[MESSAGE_HANDLER] = create_message_handler(handshake, routes)
        tls, address = contexts.create_peer_server_context(server), server.address
        listeners.append(await start_listener(application, address.host, address.peer_port, tls))

    monkeypatch.setattr("layerfair.server.listener.ServerStream", create_stream)
    listeners, link.listen, link.client = [], listen, PeerClient(config, table, "peer_port")
    await listen(target, Handshake(target, None))
    yield link
    link.can_answer.set()
    await link.client.close()
    for listener in listeners:
        listener.cancel()
        with suppress(asyncio.CancelledError):
            await listener
    destroy_cluster(cluster)


async def wait_until_open_count(link, expected_count):
    async with asyncio.timeout(20):
        while sum(stream.is_open for stream in link.accepted) != expected_count:
            await asyncio.sleep(0.01)


async def test_bodies_of_any_size_share_one_connection(link):
    for size in (0, 1, 16384, 262144, 262145, 9_000_000, 0):
        body = os.urandom(size)
        assert bytes(await link.client.transfer(1, "/echo", body, "é")) == "é".encode() + body
    assert len(link.accepted) == 1


@pytest.mark.slow
async def test_transfer_on_a_dropped_connection_fails_before_its_timeout(link):
    await link.client.transfer(1, "/echo", b"")
    (stream,) = link.client._pools[1]._idle_streams
    program = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))  # BPF: return 0.
    option = struct.pack("HP", 1, ctypes.addressof(program))
    stream.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, 26, option)
    with pytest.raises(PeerError, match="packets are dropped"):
        await asyncio.wait_for(link.client.transfer(1, "/echo", b"", timeout=600), 25)
    assert bytes(await link.client.transfer(1, "/echo", b"answer")) == b"answer"


async def test_both_ends_use_keepalive_and_the_same_congestion_control(link):
    await link.client.transfer(1, "/echo", b"")
    ends = [*link.accepted, *link.client._pools[1]._idle_streams]
    sockets = [stream.transport.get_extra_info("socket") for stream in ends]
    assert [s.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE) for s in sockets] == [1, 1]
    assert len({s.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16) for s in sockets}) == 1


@pytest.mark.parametrize(("code", "status"), [(errno.ENOSPC, 507), (errno.EIO, 503)])
async def test_failure_has_its_status_and_keeps_the_connection(link, code, status):
    with pytest.raises(PeerError, match="injected failure") as failure:
        await link.client.transfer(1, "/fail", b"body", str(code))
    assert failure.value.status == status
    assert await link.client.transfer(1, "/echo", b"next") == b"next"
    assert len(link.accepted) == 1


async def test_request_that_reaches_another_server_is_refused(link):
    await link.listen(link.other, Handshake(link.target, None))
    with pytest.raises(PeerError, match="reaches") as failure:
        await link.client.transfer(2, "/delay", b"")
    assert failure.value.status == MISMATCH_STATUS
    assert link.arrivals.empty()


async def test_port_that_offers_only_http_is_named(link):
    await link.listen(link.other)
    with pytest.raises(PeerError, match="does not offer the protocol"):
        await link.client.transfer(2, "/echo", b"")


async def test_abandoned_request_never_answers_a_later_one(link):
    request = asyncio.create_task(link.client.transfer(1, "/delay", b"first"))
    await link.arrivals.get()
    link.table.set_health(1, ServerHealth(stalled_indexes=(0,)))
    with pytest.raises(PeerError, match="became slow"):
        await request
    await wait_until_open_count(link, 0)
    link.can_answer.set()
    assert await link.client.transfer(1, "/delay", b"second") == b"second"


async def test_request_fails_when_its_connection_is_lost(link):
    request = asyncio.create_task(link.client.transfer(1, "/delay", b""))
    await link.arrivals.get()
    link.accepted[0].abort("injected failure")
    with pytest.raises(PeerError, match="failed /delay"):
        await request


async def test_connection_is_reused_only_until_its_server_is_marked_down(link):
    for server_index, expected_count in ((2, 1), (2, 1), (1, 2), (2, 2)):
        link.table.mark_down(server_index)
        link.table.set_health(server_index, ServerHealth())
        await link.client.transfer(1, "/echo", b"")
        assert len(link.accepted) == expected_count
    await wait_until_open_count(link, 1)


async def test_only_the_surplus_connections_of_a_burst_are_closed(link, monkeypatch):
    monkeypatch.setattr(streams, "_SURPLUS_IDLE_SECONDS", 0)
    monkeypatch.setattr(streams, "_PERSISTENT_CONNECTION_COUNT", 2)
    burst = asyncio.gather(*(link.client.transfer(1, "/delay", bytes([i])) for i in range(5)))
    for _ in range(5):
        await link.arrivals.get()
    link.can_answer.set()
    assert await burst == [bytes([i]) for i in range(5)]
    await wait_until_open_count(link, 2)
    await asyncio.gather(*(link.client.transfer(1, "/echo", b"") for _ in range(2)))
    assert len(link.accepted) == 5


async def test_oversized_body_closes_the_connection(link, monkeypatch):
    monkeypatch.setattr(streams, "MAX_BODY_BYTES", 1000)
    with pytest.raises(PeerError):
        await link.client.transfer(1, "/echo", bytes(1001))
    assert await link.client.transfer(1, "/echo", bytes(1000)) == bytes(1000)


async def test_first_transfer_does_not_load_a_refused_certificate_file(link):
    """A process keeps its certificate while `reload_certificates` refuses the file."""
    path = link.config.identity_path
    path.write_bytes(path.read_bytes()[:100])
    assert await link.client.transfer(1, "/echo", b"body") == b"body"


async def test_revocation_ends_an_established_connection_and_refuses_new_ones(link):
    await link.client.transfer(1, "/echo", b"")
    link.target.revocation_list_path.parent.mkdir(parents=True, exist_ok=True)
    serial = contexts.get_loaded_serial(link.config)
    extend_revocation_list(link.target.revocation_list_path, {serial})
    reloading = asyncio.create_task(contexts.reload_certificates(link.target))
    await asyncio.sleep(0)
    reloading.cancel()
    link.can_answer.set()
    for _ in range(2):
        with pytest.raises(PeerError):
            await link.client.transfer(1, "/delay", b"")
    assert link.arrivals.empty()
