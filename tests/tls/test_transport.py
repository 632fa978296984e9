"""`TlsTransport` against a blocking client, on the servers' event loop and on the standard one."""

import asyncio
import os
import socket
import ssl
import struct
from contextlib import asynccontextmanager

import pytest
import uvloop
from support.metadata_cluster import create_metadata_cluster, destroy_cluster

from layerfair.tls.contexts import create_api_context
from layerfair.tls.transport import connect_socket, open_tls_transport

CONTENT = os.urandom(20_000_000)  # More than the socket buffers hold.


class Recorder(asyncio.Protocol):
    def __init__(self):
        self.content, self.events = bytearray(), []
        self.has_data, self.is_lost = asyncio.Event(), asyncio.Event()

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.content += data
        self.has_data.set()

    def pause_writing(self):
        self.events.append("pause")

    def resume_writing(self):
        self.events.append("resume")

    def connection_lost(self, exc):
        self.events.append("lost")
        self.is_lost.set()


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    cluster = create_metadata_cluster(tmp_path_factory.mktemp("transport"), 1)
    yield cluster.servers[0].config
    destroy_cluster(cluster)


@pytest.fixture(params=[uvloop.run, asyncio.run], ids=["uvloop", "asyncio"])
def run_scenario(request, config):
    async def run_connected(scenario):
        errors = []
        asyncio.get_running_loop().set_exception_handler(lambda _, error: errors.append(error))
        async with asyncio.timeout(60), open_connection(config) as (server, client):
            await scenario(server, client)
            await server.is_lost.wait()
        assert (errors, server.events.count("lost")) == ([], 1)
        assert server.transport.get_extra_info("socket").fileno() == -1

    return lambda scenario: request.param(run_connected(scenario))


@asynccontextmanager
async def open_connection(config):
    context, server = ssl.create_default_context(cafile=config.ca_path), Recorder()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        plain = socket.create_connection(listener.getsockname(), timeout=60)
        client, _ = await asyncio.gather(
            asyncio.to_thread(context.wrap_socket, plain, server_hostname=config.address.host),
            open_tls_transport(listener.accept()[0], create_api_context(config), server),
        )
    with client:
        yield server, client


def read_until_closed(client):
    return b"".join(iter(lambda: client.recv(1 << 20), b""))


def reset_client(client):
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()


def test_close_sends_the_unsent_bytes_although_the_request_is_unread(run_scenario):
    async def scenario(server, client):
        server.transport.pause_reading()
        client.sendall(bytes(10_000))
        mutable = bytearray(b"tail")
        server.transport.writelines([b"", CONTENT, mutable])
        mutable[:] = b"gone"
        server.transport.close()
        server.transport.write(b"ignored")
        assert await asyncio.to_thread(read_until_closed, client) == CONTENT + b"tail"
        assert server.events[:2] == ["pause", "resume"]
        client.close()

    run_scenario(scenario)


def test_paused_transport_delivers_nothing_and_loses_nothing(run_scenario):
    async def scenario(server, client):
        def pause_after_data(data):
            assert server.transport.is_reading()
            Recorder.data_received(server, data)
            server.transport.pause_reading()

        server.data_received = pause_after_data
        sending = asyncio.create_task(asyncio.to_thread(client.sendall, CONTENT))
        while len(server.content) < len(CONTENT):
            await server.has_data.wait()
            server.has_data.clear()
            await asyncio.sleep(0)
            server.transport.resume_reading()
        await sending
        assert server.content == CONTENT
        client.close()

    run_scenario(scenario)


@pytest.mark.parametrize("state", ["idle", "paused", "sending", "closing", "receiving"])
def test_reset_ends_the_connection_in_every_state(run_scenario, monkeypatch, state):
    monkeypatch.setattr("layerfair.tls.transport._read_buffer", memoryview(bytearray(100)))

    async def scenario(server, client):
        if state in ("paused", "sending"):
            server.transport.pause_reading()
        if state in ("sending", "closing"):
            server.transport.write(CONTENT)
        if state == "closing":
            server.transport.close()
        if state in ("paused", "receiving"):
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            client.sendall(CONTENT[:1000])
        reset_client(client)
        if state == "paused":
            server.transport.resume_reading()
        await server.is_lost.wait()
        assert server.content == (CONTENT[:1000] if state in ("paused", "receiving") else b"")

    run_scenario(scenario)


def test_close_ends_after_a_timeout_if_the_other_end_stays_open(run_scenario, monkeypatch):
    monkeypatch.setattr("layerfair.tls.transport._CLOSE_TIMEOUT_SECONDS", 0.01)

    async def scenario(server, client):
        server.transport.close()

    run_scenario(scenario)


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run], ids=["uvloop", "asyncio"])
def test_cancelled_handshake_and_refused_connection_close_their_sockets(config, run):
    async def scenario():
        with socket.create_server(("127.0.0.1", 0)) as listener:
            client = await connect_socket(*listener.getsockname())
            opening = open_tls_transport(listener.accept()[0], create_api_context(config), None)
            with client, pytest.raises(TimeoutError):
                try:
                    await asyncio.wait_for(opening, 0.01)
                finally:
                    client.settimeout(60)
                    assert client.recv(1) == b""
        with socket.socket() as unused:
            unused.bind(("127.0.0.1", 0))
            with pytest.raises(ConnectionRefusedError):
                await connect_socket(*unused.getsockname())

    run(scenario())
