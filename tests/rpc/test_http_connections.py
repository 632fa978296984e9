"""The HTTP client and server of `rpc`, each against aiohttp and against raw bytes."""

import asyncio
import os
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from support.metadata_cluster import create_metadata_cluster, destroy_cluster

from layerfair._support.http_connection import HttpConnection
from layerfair._support.http_pool import ConnectionPool
from layerfair.config import format_url
from layerfair.rpc.server import PeerServer
from layerfair.server.listener import start_listener
from layerfair.tls.contexts import create_peer_client_context, create_peer_server_context

BODY_SIZES = (0, 1, 65_536, 65_537, 5_000_000)
CHUNKED_HEAD = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
CHUNKED_RESPONSE = CHUNKED_HEAD + b"2\r\n\r\n\r\na\r\n0123456789\r\n0\r\nTrailer: x\r\n\r\n"
SIZED_RESPONSE = b"HTTP/1.1 507 \r\nContent-Length: 3\r\n\r\nabc"


@pytest.fixture
async def endpoint(tmp_path):
    cluster, listeners = create_metadata_cluster(tmp_path, 1), []
    config = cluster.servers[0].config
    host, port = config.address.host, config.address.peer_port

    async def serve_application(application):
        tls = create_peer_server_context(config)
        listeners.append(await start_listener(application, host, port, tls))

    url, tls = format_url(host, port), create_peer_client_context(config)
    pool = ConnectionPool(url, tls, 60)
    yield SimpleNamespace(url=url, tls=tls, pool=pool, serve_application=serve_application)
    pool.close()
    listeners[0].cancel()
    await asyncio.wait(listeners)
    destroy_cluster(cluster)


async def parse_responses(content, piece_size, response_count):
    connection = HttpConnection()

    async def feed_pieces():
        for start in range(0, len(content), piece_size):
            connection.data_received(content[start : start + piece_size])
            await asyncio.sleep(0)
        connection.connection_lost(None)

    feeder, responses = asyncio.create_task(feed_pieces()), []
    try:
        for _ in range(response_count):
            status, headers = await connection.read_head()
            responses.append((status, await connection.read_body(headers)))
    finally:
        await feeder
    return responses


@pytest.mark.parametrize("piece_size", [1, 2, 3, 7, 1000])
async def test_consecutive_messages_are_parsed_however_they_are_split(piece_size):
    responses = await parse_responses((CHUNKED_RESPONSE + SIZED_RESPONSE) * 2, piece_size, 4)
    assert responses == [("200", b"\r\n0123456789"), ("507", b"abc")] * 2


@pytest.mark.parametrize("response", [CHUNKED_RESPONSE, SIZED_RESPONSE])
async def test_every_truncated_message_is_an_error(response):
    for size in range(len(response)):
        with pytest.raises(ConnectionResetError):
            await parse_responses(response[:size], 5, 1)


@pytest.mark.parametrize(
    ("response", "message"),
    [
        (SIZED_RESPONSE.replace(b" 3", b" -3"), "expected a number"),
        (CHUNKED_HEAD + b"xyz\r\n", "expected a number"),
        (b"x" * 100_000, "longer than"),
    ],
    ids=["negative length", "chunk size", "endless header"],
)
async def test_malformed_message_is_an_error(response, message):
    with pytest.raises(ConnectionError, match=message):
        await parse_responses(response, 1000, 1)


async def test_client_reuses_a_connection_until_a_request_on_it_is_cancelled(endpoint):
    transports, has_stalled = set(), asyncio.Event()

    async def echo_body(request):
        transports.add(request.transport)
        if (body := await request.read()) == b"stall":
            has_stalled.set()
            await asyncio.sleep(0.1)
        return web.Response(body=body, headers={"Echo": request.headers["Value"]})

    application = web.Application(client_max_size=2 * max(BODY_SIZES))
    application.router.add_post("/echo", echo_body)
    await endpoint.serve_application(application)
    for expected_count in (1, 2):
        for body in map(os.urandom, BODY_SIZES):
            status, headers, content = await endpoint.pool.send_request("/echo", {"value": 7}, body)
            assert (status, headers["echo"], content) == (200, "7", body)
        assert len(transports) == expected_count
        has_stalled.clear()
        request = asyncio.create_task(endpoint.pool.send_request("/echo", {"value": 8}, b"stall"))
        await has_stalled.wait()
        request.cancel()
        await asyncio.wait([request])


async def test_server_answers_aiohttp_with_whole_and_streamed_bodies(endpoint):
    async def iterate_chunks():
        yield b"first"
        yield b"second"

    async def answer_request(request):
        return (200, iterate_chunks()) if request.path == "/stream" else (507, request.body)

    await endpoint.serve_application(PeerServer(answer_request, {"name": "value"}))
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=endpoint.tls)) as session:
        for body in map(os.urandom, BODY_SIZES[:-1]):
            async with session.post(f"{endpoint.url}/echo", data=body) as response:
                assert (response.status, response.headers["Name"]) == (507, "value")
                assert await response.read() == body
            async with session.post(f"{endpoint.url}/stream") as response:
                assert await response.read() == b"firstsecond"
