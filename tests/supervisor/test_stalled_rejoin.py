"""A rejoin survives a member without a name, and a local etcd that stops answering."""

import asyncio
import sys

import psutil
from support.cluster import wait_until
from support.etcd_versions import parametrize_etcd
from support.metadata_cluster import (
    connect_to_member,
    read_member_id,
    read_membership,
    read_record,
    read_value,
    retry_until,
    write_value,
)

from layerfair.supervisor.etcd_process import has_raft_log

RUN_WITH_SHORT_PROMOTION_TIMEOUT = """
import asyncio, runpy, sys
from layerfair.supervisor import etcd_process, service as supervisor
etcd_process._kill_when_frozen = lambda process: asyncio.Event().wait()  # Its timeout is shorter.
supervisor.FIRST_PROMOTION_TIMEOUT_SECONDS = 10.0
sys.argv.pop(0)
runpy.run_path(sys.argv[0], run_name="__main__")
"""


@parametrize_etcd
async def test_rejoin_needs_no_name_of_an_absent_member(start_metadata_cluster, etcd_executable):
    """The label is empty, so its lookup fails without a query."""
    a, *_, empty, absent = (
        await start_metadata_cluster(5, etcd_executable=etcd_executable)
    ).servers
    member_id = await read_member_id(absent)
    absent.kill()
    async with connect_to_member(a) as store:
        body = {"ID": str(member_id), "peerURLs": ["https://absent..invalid:1"]}
        await retry_until(lambda: store.gateway.call("cluster/member/update", body))
    empty.wipe()
    empty.start()
    await asyncio.to_thread(wait_until, lambda: has_raft_log(empty.config), timeout=25)
    assert await read_value(empty) == b"1"
    assert "etcd exited" not in empty.log_path.read_text()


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
