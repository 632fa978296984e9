"""A reboot or power loss while a minority of servers is absent."""

import asyncio
import os
import re
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil
import pytest
from support.cluster import copy_deployment, edit_file, start_cluster
from support.commands import run_command
from support.injection import wait_until_healthy
from support.metadata_cluster import (
    POSTPONE_COMPARISONS,
    POSTPONE_RECORDS,
    connect_to_member,
    copy_disk,
    read_record,
    read_value,
    restore_disk,
    retry_until,
    start_servers,
    use_metadata_server,
    wait_for_log,
    wait_for_reports,
    wait_until_recorded,
    write_value,
)
from support.training_load import check_receipts, train_until, wait_for_rounds
from support.volumes import mount_shared_memory

from layerfair.cluster.local import LocalServer
from layerfair.cluster.maintenance import replace_machine
from layerfair.config import CONFIG_FILE_NAME
from layerfair.supervisor.activation import create_metadata
from layerfair.supervisor.clean_stop import is_confirmed_by_witnesses
from layerfair.supervisor.disk import CleanStop, DiskRecord, Position, save_record
from layerfair.supervisor.disk_proof import PositionCopies
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.peers import PeerReport, Peers
from layerfair.supervisor.raft_log import read_log_end
from layerfair.supervisor.service import PEER_POLL_INTERVAL_SECONDS
from layerfair.supervisor.session_tokens import TokenIssuer, create_session


@contextmanager
def run_under_load(directory, server_count, **settings):
    """Each start of a server is a reboot, since it gets an empty `/dev/shm`."""
    cluster = start_cluster(directory, server_count=server_count, round_seconds=0.3, **settings)
    for server in cluster.servers:
        mount_shared_memory(server)
    is_done = threading.Event()
    with cluster, ThreadPoolExecutor() as executor:
        wait_until_healthy(cluster)
        members = [
            executor.submit(train_until, kit, is_done) for kit in cluster.member_kits.values()
        ]
        try:
            wait_for_rounds(cluster.admin_kit, 1)
            yield cluster
        finally:
            is_done.set()
        check_receipts(cluster.admin_kit, [item for member in members for item in member.result()])
        assert not any("rejoining" in server.log_path.read_text() for server in cluster.servers)


@pytest.mark.parametrize("server_count", [3, 5])
def test_rounds_continue_after_reboots_without_a_minority(tmp_path, server_count):
    with run_under_load(tmp_path, server_count) as cluster:
        for server in cluster.servers[: server_count // 2]:
            server.kill()
        for server in cluster.servers[-2:]:  # The first reboot follows the failure at once.
            server.stop()
            server.start()
            server.wait_until_ready()
            wait_for_rounds(cluster.admin_kit, 2)


def test_rounds_continue_after_a_power_loss_of_disks_that_are_never_reverted(tmp_path):
    with run_under_load(tmp_path, 3, assume_disk_never_reverted=True) as cluster:
        for server in cluster.servers:
            server.kill()
        for server in cluster.servers[1:]:
            server.start()
        cluster.servers[1].wait_until_ready()
        wait_for_rounds(cluster.admin_kit, 2)


def delete_position_copies(server):
    """As after a reboot of a machine whose server directory may have been reverted too."""
    copies = PositionCopies(server.config)
    copies.memory_path.unlink(), copies.directory_path.unlink()


async def stop_with_witness(cluster):
    """Kill the third server, stop the first, and return a copy of the first one's disk."""
    a, _, c = cluster.servers
    c.kill()
    a.stop()
    assert read_record(a).latest_stop.tokens.keys() == {"server-2"}
    return copy_disk(a)


async def assert_waits(server, pattern):
    server.log_path.unlink()
    server.start()
    await wait_for_log(server, f"waiting to start etcd: .*{pattern}")


async def test_witness_confirms_a_stop_only_once(start_metadata_cluster):
    a, b, c = servers = (cluster := await start_metadata_cluster(3)).servers
    copy_directory = await stop_with_witness(cluster)
    delete_position_copies(a)
    a.command[1:2] = ["-c", POSTPONE_RECORDS]  # The witness then stores no later position.
    a.start()
    await write_value(b, b"2")
    a.kill()
    restore_disk(a, copy_directory)
    delete_position_copies(a)
    use_metadata_server(a)
    await assert_waits(a, "server-3 cannot be reached.*--confirm-disk")
    c.start()
    assert [await read_value(server) for server in servers] == [b"2"] * 3


@pytest.mark.parametrize("is_destroyed", [False, True], ids=["resumed", "destroyed"])
async def test_stopped_server_starts_only_after_reaching_a_witness(
    start_metadata_cluster, is_destroyed
):
    a, b, c = (cluster := await start_metadata_cluster(3)).servers
    await stop_with_witness(cluster)
    b.pause()
    c.start()
    run_command(None, "server", a.config.directory, "--confirm-disk")
    await assert_waits(a, "consisted of it and server-2")
    if is_destroyed:
        b.wipe()
        Path(re.search(r"this machine: touch (\S+)", a.log_path.read_text())[1]).touch()
    else:
        b.resume()
    assert [await read_value(server) for server in (a, c)] == [b"1"] * 2


async def test_replacement_does_not_answer_for_a_witness(start_metadata_cluster, tmp_path_factory):
    """The replaced machine may still run, and would confirm a copy that lacks the later writes."""
    a, b, c = (cluster := await start_metadata_cluster(3)).servers
    deployment = copy_deployment(cluster, tmp_path_factory.mktemp("operator") / "deployment")
    await stop_with_witness(cluster)
    b.kill()  # The replacement needs its ports.
    config = replace_machine(deployment, "server-2", None)
    cluster.servers.append(replacement := LocalServer(config, deployment.directory / "new.log"))
    use_metadata_server(replacement)
    replacement.start(), c.start()
    await wait_for_log(replacement, "waiting to rejoin")  # It now answers requests.
    await assert_waits(a, "consisted of it and server-2")
    Path(re.search(r"this machine: touch (\S+)", a.log_path.read_text())[1]).touch()
    assert [await read_value(server) for server in (a, c, replacement)] == [b"1"] * 3

    # A stop records the generation of the replacement, which is then a witness itself.
    await wait_until_recorded(a, [a, replacement])
    await wait_until_recorded(replacement, [replacement])
    c.kill()
    a.stop()
    assert read_record(a).latest_stop.generations == {"server-2": 1}
    await start_servers([a])


async def test_witness_is_not_needed_after_the_next_quorum(start_metadata_cluster):
    a, b, c = (cluster := await start_metadata_cluster(3)).servers
    await stop_with_witness(cluster)
    a.start()
    await wait_until_recorded(a, [a])
    a.kill(), b.kill()
    await start_servers([a, c])


POSTPONE_POLLS = """
import asyncio
from layerfair.supervisor import peers, service
service.PEER_POLL_INTERVAL_SECONDS = 3600
# With no later poll, a request that times out on a busy machine would not be repeated.
peers._NESTED_REQUEST_TIMEOUT = peers.REQUEST_TIMEOUT = peers.aiohttp.ClientTimeout(total=5)
"""
POSTPONE_LEADER_POLLS = """
service._Supervisor._poll_leader = lambda *arguments: asyncio.Event().wait()
"""


async def restart_with_patch(server, patch):
    """Return once the server has compared its database with a peer's."""
    server.kill()
    server.command[1:2] = ["-c", patch + POSTPONE_COMPARISONS]
    await start_servers([server])
    await wait_for_reports([server], database_state="verified")


async def test_witness_is_not_needed_after_the_absent_server_has_returned(start_metadata_cluster):
    a, b, c = (cluster := await start_metadata_cluster(3)).servers
    await restart_with_patch(b, POSTPONE_POLLS)
    await stop_with_witness(cluster)
    await restart_with_patch(c, POSTPONE_POLLS + POSTPONE_LEADER_POLLS)
    b.kill()
    await start_servers([a])


async def test_resumed_server_answers_for_the_witness_without_a_poll(start_metadata_cluster):
    a, b, c = (await start_metadata_cluster(3)).servers
    await restart_with_patch(b, POSTPONE_POLLS)
    await restart_with_patch(c, POSTPONE_POLLS)
    c.pause()
    a.stop()
    token = read_record(a).latest_stop.tokens["server-2"]
    peers = Peers(b.config)  # It has no session, so its requests revoke no token.

    async def has_lost_leader():
        async with connect_to_member(b) as member:
            return "leader" not in await member.gateway.read_status()

    async def has_received_revocation():
        report = (await peers.fetch_named_reports(["server-3"])).get("server-3")
        return report and token in report.revoked_tokens

    try:
        await retry_until(has_lost_leader)
        c.resume()
        await retry_until(has_received_revocation)
    finally:
        await peers.close()
    b.kill()
    await start_servers([a])


KEEP_FROZEN_ETCD = """
import asyncio, runpy, sys
from layerfair.supervisor import etcd_process
etcd_process._kill_when_frozen = lambda process: asyncio.Event().wait()
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""
STALL_START = """
import asyncio, runpy, sys
from layerfair.supervisor import disk_check, service

async def stall(*arguments):
    print("the start has stalled", flush=True)
    await asyncio.Event().wait()

{function} = stall
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""


@pytest.mark.parametrize("first_stop", ["reboot", "restart", "kill"])
@pytest.mark.parametrize(
    "function", ["disk_check._probe_and_decide", "service._Supervisor._monitor_process"]
)
async def test_stop_during_a_start_has_witnesses(start_metadata_cluster, function, first_stop):
    a, b, c = (await start_metadata_cluster(3)).servers
    c.kill()
    a.kill() if first_stop == "kill" else a.stop()
    if first_stop == "reboot":
        delete_position_copies(a)
    a.command[1:2] = ["-c", STALL_START.format(function=function)]
    a.start()
    await wait_for_log(a, "the start has stalled")
    a.stop()
    PositionCopies(a.config).memory_path.unlink(missing_ok=True)
    use_metadata_server(a)
    a.start()
    assert [await read_value(server) for server in (a, b)] == [b"1"] * 2


async def test_voter_without_a_quorum_is_no_spare_and_revokes_no_token(start_metadata_cluster):
    *_, absent, stalled = servers = (await start_metadata_cluster(5)).servers
    absent.kill()
    stalled.stop()
    stalled.command[1:2] = ["-c", KEEP_FROZEN_ETCD]
    await start_servers([stalled])
    await wait_until_recorded(stalled, [stalled])
    psutil.Process(stalled.pid).children()[0].suspend()
    servers[0].stop()
    assert len(read_record(servers[0]).latest_stop.tokens) == 2
    await asyncio.sleep(PEER_POLL_INTERVAL_SECONDS + 1)  # Every peer then contacts the witnesses.
    delete_position_copies(servers[0])
    await start_servers(servers[:1])


async def test_voter_that_the_witness_cannot_reach_revokes_no_token(start_metadata_cluster):
    a, b, _ = (await start_metadata_cluster(3)).servers
    with ExitStack() as stack:
        (closed_socket := stack.enter_context(socket.socket())).bind(("127.0.0.1", 0))

        def use_closed_port(document):
            document["servers"][2]["supervisor_port"] = closed_socket.getsockname()[1]

        for server in (a, b):
            stack.enter_context(
                edit_file(server.config.directory / CONFIG_FILE_NAME, use_closed_port)
            )
            server.kill()
            await start_servers([server])
        await wait_until_recorded(a, [a])
        a.stop()
        await asyncio.sleep(
            PEER_POLL_INTERVAL_SECONDS + 1
        )  # The third server contacts the witness.
        delete_position_copies(a)
        await start_servers([a])


async def test_stop_beside_a_majority_needs_no_witness(start_metadata_cluster):
    a, b, _ = (await start_metadata_cluster(3)).servers
    a.stop()
    b.kill()
    await start_servers([a])


@pytest.mark.parametrize(
    ("last_entry", "previous_tokens", "is_confirmed"),
    [
        ((2, 10), {"b": "1", "c": "2"}, True),
        ((2, 9), {"b": "1", "c": "2"}, False),
        ((1, 11), {"b": "1", "c": "2"}, False),
        ((2, 10), {"b": "1"}, False),
        ((2, 10), {"b": "1", "c": None}, False),
        ((2, 10), {"b": "1", "c": "3", "d": "2"}, False),
    ],
)
def test_confirmation_needs_the_whole_log_and_every_witness(
    last_entry, previous_tokens, is_confirmed
):
    stop = CleanStop(position=Position(0, 5), last_entry=(2, 10), tokens={"b": "1", "c": "2"})
    record = DiskRecord(server_name="a", position=stop.position, clean_stop=stop)
    reports = [
        PeerReport(
            server_name=name, record=None, is_etcd_running=True, session_tokens=("new", token)
        )
        for name, token in previous_tokens.items()
    ]
    assert is_confirmed_by_witnesses(record, last_entry, reports) == is_confirmed


def test_delayed_request_restores_no_token():
    issuer, (first, second, third) = TokenIssuer(), (create_session("a") for _ in range(3))
    token = issuer.issue_tokens(first).current
    issuer.issue_tokens(create_session("b"))
    assert [issuer.issue_tokens(second).previous for _ in range(2)] == [token] * 2
    issuer.issue_tokens(first)
    assert issuer.issue_tokens(third).previous != token


def test_only_a_voter_that_is_no_witness_revokes_the_token_of_a_stop():
    issuer = TokenIssuer()
    issuer.issue_tokens(create_session("e"))
    token = issuer.issue_tokens(create_session("a"), witness_names=("b", "c")).current
    assert [issuer.revoke_tokens(name) for name in "acdd"] == [[], [], [token], []]
    assert issuer.issue_tokens(create_session("a")).previous is None


@pytest.mark.parametrize(
    ("fault", "pattern"),
    [("old copy", "is an old copy"), ("truncation", "--confirm-disk"), ("empty", "--confirm-disk")],
)
async def test_disk_that_is_never_reverted_is_still_checked(start_metadata_cluster, fault, pattern):
    a, b, c = servers = (await start_metadata_cluster(3, assume_disk_never_reverted=True)).servers
    copy_directory = copy_disk(a)
    await wait_until_recorded(a, [a])
    for server in servers:
        server.kill()
        PositionCopies(server.config).memory_path.unlink()
    if fault == "old copy":
        restore_disk(a, copy_directory)
    elif fault == "truncation":
        (path,) = (directory := get_etcd_directory(a.config)).glob("member/wal/*.wal")
        os.truncate(path, (await read_log_end(directory, Path.read_bytes)).offset)
    else:
        a.wipe()
        PositionCopies(a.config).directory_path.unlink()
        create_metadata(a.config)
        save_record(c.config, read_record(c).model_copy(update={"observed_positions": {}}))
    await assert_waits(c, "1 of the 2 needed servers")
    await assert_waits(a, pattern)
    b.start()
    assert [await read_value(server) for server in servers] == [b"1"] * 3
