"""A rejoin survives a peer without a member list, and a local etcd that stops answering."""

import asyncio
import sys

import psutil
from aiohttp import web
from support.cluster import wait_until
from support.metadata_cluster import (
    create_metadata_cluster,
    destroy_cluster,
    read_member_id,
    read_membership,
    read_record,
    read_value,
    retry_until,
    write_value,
)

from layerfair.cluster.ports import listen_on_port
from layerfair.supervisor.peers import Peers
from layerfair.tls.contexts import create_peer_server_context

RUN_WITH_SHORT_PROMOTION_TIMEOUT = """
import runpy, sys
from layerfair.supervisor import service as supervisor
supervisor.FIRST_PROMOTION_TIMEOUT_SECONDS = 10.0
sys.argv.pop(0)
runpy.run_path(sys.argv[0], run_name="__main__")
"""


async def test_peer_with_a_null_member_list_has_not_listed_the_learner(tmp_path):
    async def send_null(_):
        return web.Response(text="null", content_type="application/json")

    cluster = create_metadata_cluster(tmp_path, 3)
    own_config, peer_config = (server.config for server in cluster.servers[:2])
    peers, runner = Peers(own_config), web.ServerRunner(web.Server(send_null))
    try:
        await runner.setup()
        listener = listen_on_port(peer_config.listen_host, peer_config.address.etcd_peer_port)
        context = create_peer_server_context(peer_config)
        await web.SockSite(runner, listener, ssl_context=context).start()
        # An empty set would mean that the peer was ignored, and its stale list could be used.
        peer_url = own_config.address.etcd_peer_url
        assert await retry_until(lambda: peers.fetch_listed_ids(peer_url), timeout=20) == {None}
    finally:
        await runner.cleanup()
        await peers.close()
        destroy_cluster(cluster)


def rejoin_until_paused(server, fault_point):
    """Return the supervisor's process and etcd's, both stopped by SIGSTOP at `fault_point`."""
    server.wipe()
    server.command = [sys.executable, "-c", RUN_WITH_SHORT_PROMOTION_TIMEOUT, *server.command[-2:]]
    fault_path = server.config.directory / "fault"
    server.start(
        {"FAULT_POINT": fault_point, "FAULT_SIGNAL": "SIGSTOP", "FAULT_FILE": str(fault_path)}
    )
    supervisor = psutil.Process(server.pid)
    wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED, timeout=120)
    (etcd,) = supervisor.children()
    wait_until(lambda: etcd.status() == psutil.STATUS_STOPPED)
    return supervisor, etcd


async def test_learner_that_stops_answering_is_replaced(start_metadata_cluster):
    a, b, c = (await start_metadata_cluster(3)).servers
    supervisor, etcd = rejoin_until_paused(c, "before:read_member_status")
    learner = (await read_membership(a)).find_member(c.config.address.etcd_peer_url)
    assert learner.is_learner

    supervisor.resume()
    assert await read_value(c) == b"1"
    assert not etcd.is_running()
    assert await read_member_id(c) != learner.member_id
    membership = await read_membership(a)
    assert (membership.count_voters(), len(membership.members)) == (3, 3)
    b.kill()
    await write_value(c, b"2")


async def test_promoted_member_keeps_its_disk_while_the_others_lack_a_quorum(
    start_metadata_cluster,
):
    """The promotion times out after it took effect, so the member is needed for the quorum."""
    a, b, c = (await start_metadata_cluster(3)).servers
    supervisor, etcd = rejoin_until_paused(c, "after:promote_member")
    member_id = read_record(c).member_id
    await write_value(a, b"2")
    assert (await read_membership(a)).count_voters() == 3
    b.kill()

    supervisor.resume()
    await asyncio.to_thread(wait_until, lambda: not etcd.is_running(), timeout=120)
    assert await read_value(c) == b"2"
    assert await read_member_id(c) == member_id
