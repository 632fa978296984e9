"""Repairs while a server reaches peers that do not reach each other."""

import asyncio
import shlex
import socket
from contextlib import ExitStack
from functools import partial

import pytest
from aiohttp import web
from support.cluster import edit_file, start_cluster
from support.metadata_cluster import (
    connect_to_member,
    read_member_id,
    read_membership,
    retry_until,
    start_servers,
    wait_for_log,
    wait_until_recorded,
    write_value,
)
from support.proxies import TcpProxy
from support.volumes import mount_volume, run_in_mount_namespace

from layerfair._support.sockets import listen_on_port
from layerfair.config import CONFIG_FILE_NAME, Limits
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.scrub import RECHECK_SECONDS
from layerfair.tls.contexts import create_peer_server_context


def block_supervisor_port(stack, server, peer):
    target_url = f"https://127.0.0.1:{peer.config.address.supervisor_port}"
    proxy = stack.enter_context(TcpProxy(target_url, cut_after_bytes=1))

    def use_proxy(document):
        document["servers"][peer.config.server_index]["supervisor_port"] = proxy.server_address[1]

    stack.enter_context(edit_file(server.config.directory / CONFIG_FILE_NAME, use_proxy))
    return proxy


async def assert_runs_after_log_damage(server):
    await write_value(server, b"original value")
    await wait_until_recorded(server, [server])
    (path,) = get_etcd_directory(server.config).glob("member/wal/*.wal")
    with path.open("r+b") as file:
        file.seek(file.read().index(b"original value"))
        file.write(b"modified value")
    await wait_for_log(server, "the Raft log is damaged")
    await asyncio.sleep(3 * RECHECK_SECONDS)
    assert "etcd exited" not in server.log_path.read_text()


@pytest.mark.parametrize(
    ("port_name", "links"),
    [("etcd_peer_port", [(1, 2), (2, 1)]), ("etcd_client_port", [(2, 0), (2, 1)])],
    ids=["blocked peers", "unverified peer"],
)
async def test_damaged_voter_runs_while_a_peer_has_no_usable_etcd(tmp_path, port_name, links):
    cluster = start_cluster(tmp_path, server_count=3, limits=Limits(scrub_interval_seconds=1))
    with ExitStack() as stack:
        stack.enter_context(cluster)

        def use_closed_port(peer_index, document):
            (closed_socket := stack.enter_context(socket.socket())).bind(("127.0.0.1", 0))
            document["servers"][peer_index][port_name] = closed_socket.getsockname()[1]

        for index, peer_index in links:
            path = cluster.servers[index].config.directory / CONFIG_FILE_NAME
            stack.enter_context(edit_file(path, partial(use_closed_port, peer_index)))
        for server in (cluster.servers[index] for index in dict(links)):
            server.stop()
            server.log_path.unlink()
            server.start()
            await wait_for_log(server, "listening at")
            async with connect_to_member(server) as member:
                await retry_until(member.read)
        await assert_runs_after_log_damage(cluster.servers[0])


async def test_damaged_voter_runs_until_the_others_reach_each_other(start_metadata_cluster):
    a, b, c = (await start_metadata_cluster(3, limits=Limits(scrub_interval_seconds=1))).servers
    with ExitStack() as stack:
        proxies = [block_supervisor_port(stack, b, c), block_supervisor_port(stack, c, b)]
        for server in (b, c):
            server.stop()
            await start_servers([server])
        member_id = await read_member_id(a)
        await assert_runs_after_log_damage(a)
        assert await read_member_id(a) == member_id
        for proxy in proxies:
            proxy.cut_after_bytes = None
        await wait_for_log(a, "promoted to voter")


async def test_damaged_voter_runs_until_a_peers_disk_resumes(start_metadata_cluster, tmp_path):
    a, _, c = (await start_metadata_cluster(3, limits=Limits(scrub_interval_seconds=1))).servers
    c.stop()
    log_directory = get_etcd_directory(c.config) / "member/wal"
    moved_directory = log_directory.rename(tmp_path / "wal")
    volume = mount_volume(c, tmp_path / "wal.ext4", "256M", log_directory)
    paths = map(str, [*moved_directory.glob("*.wal"), log_directory])
    volume.run_script(shlex.join(["cp", *paths]))
    await start_servers([c])
    run_in_mount_namespace(c, "fsfreeze", "--freeze", log_directory)
    try:
        await assert_runs_after_log_damage(a)
    finally:
        run_in_mount_namespace(c, "fsfreeze", "--unfreeze", log_directory)
    await wait_for_log(a, "promoted to voter")


async def test_server_rejoins_despite_a_peer_with_an_old_member_list(start_metadata_cluster):
    async def send_old_members(request):
        if request.path != "/members":
            return web.Response(status=503)
        return web.json_response([{"id": m.member_id, "peerURLs": [m.peer_url]} for m in members])

    async def has_rejoined():
        log = empty.log_path.read_text()
        assert log.count("AddLearner") < 3, "each new member is removed again"
        return "promoted to voter" in log

    *_, empty, isolated = (await start_metadata_cluster(5)).servers
    members, config = (await read_membership(isolated)).members, isolated.config
    isolated.kill(), empty.wipe()
    await (runner := web.ServerRunner(web.Server(send_old_members))).setup()
    try:
        listener = listen_on_port(config.listen_host, config.address.etcd_peer_port)
        await web.SockSite(runner, listener, ssl_context=create_peer_server_context(config)).start()
        empty.start()
        await retry_until(has_rejoined)
    finally:
        await runner.cleanup()
