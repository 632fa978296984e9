"""DNS lookups that time out or fail, in a server's event loop."""

import asyncio
import errno
import socket
import threading
from collections import Counter
from functools import partial
from types import SimpleNamespace

import aiohttp
import pytest
import uvloop
from aiohttp import web

from layerfair.processes import event_loop
from layerfair.processes.event_loop import ServerEventLoop


@pytest.fixture
def name_server(monkeypatch):
    """Resolves `addresses`, blocks for `silent_names`, and knows no other name."""
    server = SimpleNamespace(addresses={}, silent_names=set(), query_counts=Counter())
    is_finished, resolve = threading.Event(), socket.getaddrinfo

    def query_name(host, port, **options):
        server.query_counts[host] += 1
        if host in server.silent_names:
            is_finished.wait()
        if host not in server.addresses:
            raise socket.gaierror(socket.EAI_NONAME, "unknown name")
        return [i for a in server.addresses[host] for i in resolve(a, port, 0, socket.SOCK_STREAM)]

    monkeypatch.setattr(socket, "getaddrinfo", query_name)
    yield server
    is_finished.set()


def run_in_server_loop(coroutine, address_directory=None):
    create_loop = partial(ServerEventLoop, address_directory)
    return uvloop.run(asyncio.wait_for(coroutine, 30), loop_factory=create_loop)


async def resolve_address(host):
    return (await asyncio.get_running_loop().getaddrinfo(host, 80))[0][4]


def test_lost_names_delay_no_connection_to_another(name_server):
    name_server.silent_names = {f"lost-{index}.test" for index in range(8)}
    name_server.addresses["intact.test"] = ["127.0.0.2", "127.0.0.1"]

    async def send_empty_response(request):
        return web.Response(status=204)

    async def connect_to_intact_server():
        loop, runner = asyncio.get_running_loop(), web.ServerRunner(web.Server(send_empty_response))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        port = runner.addresses[0][1]
        lookups = [asyncio.create_task(resolve_address(n)) for n in [*name_server.silent_names] * 9]
        await asyncio.sleep(0)
        transport, _ = await loop.create_connection(asyncio.Protocol, "intact.test", port)
        transport.close()
        async with aiohttp.ClientSession() as session:
            assert (await session.get(f"http://intact.test:{port}/")).status == 204
        assert not any(lookup.done() for lookup in lookups)
        await runner.cleanup()

    run_in_server_loop(connect_to_intact_server())
    assert {name_server.query_counts[name] for name in name_server.silent_names} == {1}


def test_last_address_outlasts_an_outage_but_not_a_change(name_server):
    async def follow_name():
        with pytest.raises(socket.gaierror):
            await resolve_address("server.test")
        name_server.addresses["server.test"] = ["127.0.0.1"]
        assert await resolve_address("server.test") == ("127.0.0.1", 80)
        del name_server.addresses["server.test"]
        assert await resolve_address("server.test") == ("127.0.0.1", 80)
        name_server.addresses["server.test"] = ["127.0.0.2"]
        while await resolve_address("server.test") != ("127.0.0.2", 80):
            await asyncio.sleep(0.01)
        name_server.silent_names.add("server.test")
        assert await resolve_address("server.test") == ("127.0.0.2", 80)

    run_in_server_loop(follow_name())


def test_first_lookup_during_an_outage_uses_the_address_of_another_process(name_server, tmp_path):
    name_server.addresses["server.test"] = ["127.0.0.2"]
    run_in_server_loop(resolve_address("server.test"), tmp_path)
    name_server.silent_names.add("server.test")
    assert run_in_server_loop(resolve_address("server.test"), tmp_path) == ("127.0.0.2", 80)


def test_unwritable_shared_address_does_not_override_a_newer_lookup(
    name_server, tmp_path, monkeypatch
):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "no space")

    async def follow_name():
        name_server.addresses["server.test"] = ["127.0.0.2"]
        await resolve_address("server.test")
        while not any(tmp_path.glob("address-*")):
            await asyncio.sleep(0.01)
        monkeypatch.setattr(event_loop, "_replace_content", fail_write)
        name_server.addresses["server.test"] = ["127.0.0.3"]
        while await resolve_address("server.test") != ("127.0.0.3", 80):
            await asyncio.sleep(0.01)

    monkeypatch.setattr(event_loop, "_REFRESH_WAIT_SECONDS", 0)  # Every lookup counts as slow.
    run_in_server_loop(follow_name(), tmp_path)
