"""What proves a disk current around the first start of a server, and around each start of etcd."""

import asyncio
import os
import re
import shutil
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from supervisor.test_malformed_databases import clear_root_page
from support.cluster import wait_until
from support.commands import run_command
from support.known_issues import check_promise, mark_known_issue
from support.metadata_cluster import (
    POSTPONE_RECORDS,
    connect_to_member,
    copy_disk,
    create_metadata_cluster,
    destroy_cluster,
    read_record,
    read_value,
    restore_disk,
    retry_until,
    start_servers,
    transfer_leadership,
    use_metadata_server,
    wait_for_log,
    wait_until_recorded,
    write_unrecorded_value,
    write_value,
)

from layerfair._support import files
from layerfair.errors import UnavailableError
from layerfair.supervisor.activation import create_metadata
from layerfair.supervisor.database_checkpoint import load_checkpoint
from layerfair.supervisor.disk_check import BARRIER_TIMEOUT_SECONDS
from layerfair.supervisor.disk_proof import PositionCopies
from layerfair.supervisor.etcd_process import get_etcd_directory
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.raft_log import list_segments, read_log_end
from layerfair.tls.certificates import create_authority

DELAY_ETCD = """
import runpy, sys, time
from layerfair.supervisor import service
service.save_disk_version = lambda *arguments: time.sleep(15)
sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')
"""
FAIL_ETCD = """
from layerfair.supervisor import etcd_process
build_command = etcd_process._build_command
etcd_process._build_command = lambda *arguments, **options: [
    *build_command(*arguments, **options), "--peer-key-file=absent.pem"
]
"""
ISOLATE_ETCD = """
from layerfair.supervisor import etcd_process
build_command = etcd_process._build_command
etcd_process._build_command = lambda config, *arguments, **options: [
    *build_command(config, *arguments, **options),
    f"--peer-trusted-ca-file={config.directory / 'other-authority/ca.pem'}",
]
"""
STALL_WRITE = """
import time
from layerfair.supervisor import disk_check, service
save = {function}
def save_and_stall(config, *arguments):
    result = save(config, *arguments)
    if {condition}:
        print("the write has stalled", flush=True)
        while not (config.directory / "resume").exists():
            time.sleep(0.05)
    return result
{function} = save_and_stall
"""
STALL_BEFORE_DECISION = STALL_WRITE.format(
    function="disk_check.save_unproven_peers",
    condition="[report.is_disk_proven for report in arguments[1].values()] == [True, True]",
)
STALL_AFTER_DECISION = STALL_WRITE.format(function="service.save_disk_version", condition="True")
SKIP_BARRIER_TIMEOUT = "disk_check.BARRIER_TIMEOUT_SECONDS = 0"
EXTEND_BARRIER_TIMEOUT = """
from layerfair.supervisor import disk_check
disk_check.BARRIER_TIMEOUT_SECONDS = 3600
"""
DELAY_DECISION = """
from layerfair.supervisor import disk_check
disk_check.RETRY_DELAY_SECONDS = 5
"""
STALL_AFTER_PROMOTION = """
import asyncio
from layerfair.supervisor.service import _Supervisor
_Supervisor._record_unverified_positions = lambda *arguments: asyncio.Event().wait()
"""
STALL_REQUEST = """
import asyncio, os
from layerfair.supervisor import etcd_cluster
send_request = etcd_cluster.{function}
async def stall_request(*arguments):
    while not os.path.exists("{resume_path}"):
        await arguments[0].gateway.read_status()
        print("the request has stalled", flush=True)
        await asyncio.sleep(0.2)
    return await send_request(*arguments)
etcd_cluster.{function} = stall_request
"""
REFUSE_RECORDS = """
from layerfair.errors import UnavailableError
from layerfair.supervisor.log_recorder import LogRecorder
async def refuse_record(*arguments):
    raise UnavailableError("the record was refused")
LogRecorder.record_revision = refuse_record
"""
REFUSE_MARKERS = """
def refuse_marker(event, arguments):
    if event in {events} and "unproven-peer" in str(arguments):
        raise OSError(28, "No space left on device")
sys.addaudithook(refuse_marker)
"""
STALL_COMPARISONS = """
import asyncio
from layerfair.supervisor import scrub
async def stall_comparison(*arguments):
    print("the comparison has stalled", flush=True)
    await asyncio.Event().wait()
scrub.compare_with_peers = stall_comparison
"""
STALL_AFTER_BARRIER = """
import asyncio
from layerfair.supervisor import disk_check, start_decision
start_decision._find_latest_entry = lambda *arguments: None  # Equal logs would need no barrier.
fetch_view = disk_check._fetch_quorum_view
async def fetch_and_stall(disk, *arguments):
    view = await fetch_view(disk, *arguments)
    print("the reply has stalled", flush=True)
    while not (disk.server_directory / "resume").exists():
        await asyncio.sleep(0.05)
    return view
disk_check._fetch_quorum_view = fetch_and_stall
"""
BLOCK_CLIENT_PORTS = """
from layerfair.errors import UnavailableError
from layerfair.supervisor.peers import Peers
def refuse_connection(*arguments):
    raise UnavailableError("etcd_client_port is blocked")
Peers.connect_to_server = refuse_connection
"""


async def test_machine_that_is_reverted_to_before_its_first_start_does_not_vote(tmp_path):
    async def has_decided():
        if "--confirm-disk" in a.log_path.read_text():
            return True
        async with connect_to_member(c) as member:
            assert (await member.read("version")).get("version").value == b"2"
        return False

    a, b, c = (cluster := create_metadata_cluster(tmp_path, 3)).servers
    try:
        await start_servers([b, c])
        await write_value(b, b"1")
        await wait_until_recorded(c, [b, c])
        c.kill()
        a.start()
        run_command(None, "server", a.config.directory, "--confirm-disk")
        await write_value(b, b"2")
        a.kill(), b.kill()
        shutil.rmtree(a.data_directory)
        copies = PositionCopies(a.config)
        for path in (copies.memory_path, copies.directory_path, a.log_path):
            path.unlink()
        create_metadata(a.config)
        a.start(), c.start()
        await retry_until(has_decided)
        await start_servers([b])
        assert [await read_value(server) for server in cluster.servers] == [b"2"] * 3
    finally:
        destroy_cluster(cluster)


async def test_log_that_a_starting_etcd_has_truncated_is_proven(start_metadata_cluster):
    server = (await start_metadata_cluster(2)).servers[0]
    server.stop()
    copies, record = PositionCopies(server.config), read_record(server)
    copies.resume_recording(record)
    directory = get_etcd_directory(server.config)
    (path,) = directory.glob("member/wal/*.wal")
    os.truncate(path, (await read_log_end(directory, Path.read_bytes)).offset)
    assert PositionCopies(server.config).is_proven(record)


async def test_position_is_synced_before_etcd_starts(start_metadata_cluster, monkeypatch):
    server = (await start_metadata_cluster(2)).servers[0]
    server.stop()
    synced_inodes = []
    monkeypatch.setattr(
        files,
        "sync_descriptor",
        lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino),
    )
    (copies := PositionCopies(server.config)).resume_recording(read_record(server))
    assert copies.directory_path.stat().st_ino in synced_inodes


@pytest.mark.parametrize("rebooted_count", [1, 3])
async def test_rebooted_disk_without_its_last_write_elects_no_leader(
    start_metadata_cluster, rebooted_count
):
    a, b, _ = servers = (cluster := await start_metadata_cluster(3)).servers
    restore_disk(a, await write_unrecorded_value(cluster, b"2"))
    for server in servers[:rebooted_count]:
        PositionCopies(server.config).memory_path.unlink()
    b.command[1:2] = ["-c", DELAY_ETCD]
    await start_servers(servers)
    assert [await read_value(server) for server in servers] == [b"2"] * 3


async def test_confirmed_disk_gives_an_unproven_one_no_quorum(start_metadata_cluster):
    async def has_decided():
        if "Confirm that disk too" in c.log_path.read_text():
            return True
        async with connect_to_member(c) as member:
            assert (await member.read("version")).get("version").value == b"2"
        return False

    a, b, c = servers = (cluster := await start_metadata_cluster(3)).servers
    restore_disk(a, await write_unrecorded_value(cluster, b"2"))
    command = b.command.copy()
    b.command[1:2] = ["-c", DELAY_ETCD.replace("15", "3600")]
    for server in servers:
        PositionCopies(server.config).memory_path.unlink()
        server.start()
    await wait_for_log(c, "must form a majority first")
    await asyncio.to_thread(wait_until, lambda: psutil.Process(a.pid).children())  # Its etcd.
    b.kill()
    run_command(None, "server", c.config.directory, "--confirm-disk")
    await retry_until(has_decided)
    b.command = command
    b.start()
    assert [await read_value(server) for server in servers] == [b"2"] * 3


def prevent_etcd_start(server):
    server.command[1:2] = ["-c", DELAY_ETCD.replace("15", "3600")]


def reboot_servers(servers):
    for server in servers:
        server.pause()
    for server in servers:
        server.kill()
        PositionCopies(server.config).memory_path.unlink()
    for server in servers:
        server.start()


async def test_rebooted_disk_with_every_recorded_write_starts(start_metadata_cluster):
    a, b, c = (await start_metadata_cluster(3)).servers
    b.kill()
    await write_value(a, b"2")
    prevent_etcd_start(b)
    b.start()
    await retry_until(lambda: is_disk_proven(b))
    reboot_servers([c])
    assert await read_value(c) == b"2"


async def fetch_report(server):
    peers = Peers(server.config)
    try:
        return await peers._fetch_report(server.config.address)
    finally:
        await peers.close()


async def is_disk_proven(server):
    report = await fetch_report(server)
    return report and report.is_disk_proven


@pytest.mark.parametrize("entry_kind", ["write", "read"])
async def test_rebooted_disk_without_a_write_of_a_running_peer_waits(
    start_metadata_cluster, entry_kind
):
    a, b, c = (await start_metadata_cluster(3)).servers
    c.kill()
    await write_value(a, b"1")
    command = a.command.copy()
    for server in (a, b):
        server.kill()
        server.command[1:2] = ["-c", POSTPONE_RECORDS]
    await start_servers([a, b])
    copy_directory = copy_disk(a)
    await (write_value(b, b"2") if entry_kind == "write" else read_value(b))
    a.kill()
    restore_disk(a, copy_directory)
    prevent_etcd_start(c)
    c.start()
    await retry_until(lambda: is_disk_proven(c))
    PositionCopies(a.config).memory_path.unlink()
    a.command = command
    a.start()
    await wait_for_log(a, "must form a majority first")


async def pause_at_same_entry(servers):
    async def have_equal_logs():
        ends = [await read_log_end(get_etcd_directory(s.config), Path.read_bytes) for s in servers]
        return len({(end.last_term, end.last_index) for end in ends}) == 1

    async def pause_with_equal_logs():
        for child in children:
            child.resume()
        await asyncio.sleep(1)
        for server in servers:
            server.pause()
        return await have_equal_logs()

    children = [child for server in servers for child in psutil.Process(server.pid).children()]
    await retry_until(pause_with_equal_logs)


async def test_rebooted_disks_with_equal_logs_all_start(start_metadata_cluster):
    a, _, c = servers = (await start_metadata_cluster(3)).servers
    await pause_at_same_entry(servers)
    prevent_etcd_start(c)
    reboot_servers(servers)
    assert await read_value(a) == b"1"


async def test_reverted_disk_elects_no_leader_with_a_running_unproven_one(start_metadata_cluster):
    a, b, c = servers = (await start_metadata_cluster(3)).servers
    commands = {server: server.command.copy() for server in (a, b)}
    await pause_at_same_entry(servers)
    prevent_etcd_start(a), prevent_etcd_start(b)
    for server in servers:
        server.kill()
    PositionCopies(c.config).memory_path.unlink()
    for server in servers:
        server.start()
    await asyncio.to_thread(wait_until, lambda: has_etcd_member(c))
    c.pause()
    for server, command in commands.items():
        server.kill()
        server.command = [command[0], "-c", POSTPONE_RECORDS, *command[2:]]
    await start_servers([a, b])
    copy_directory = copy_disk(a)
    await write_value(b, b"2")
    a.pause(), b.pause()
    for server, command in commands.items():
        server.kill()
        server.command = command
    restore_disk(a, copy_directory)
    for server in (a, b):
        PositionCopies(server.config).memory_path.unlink()
    b.command[1:2] = ["-c", DELAY_ETCD]
    c.resume()
    await start_servers([a, b])
    assert [await read_value(server) for server in servers] == [b"2"] * 3


def has_etcd_member(server):
    with suppress(psutil.Error):
        children = psutil.Process(server.pid).children()
        return any(child.net_connections() for child in children)


async def test_rebooted_lagging_disk_replaces_a_peer_without_etcd(start_metadata_cluster):
    async def has_quorum():
        is_waiting = "must form a majority first" in c.log_path.read_text()
        assert not is_waiting, "two intact servers of three wait for an operator"
        async with connect_to_member(c) as member:
            return await member.read("version")

    a, b, c = servers = (await start_metadata_cluster(3)).servers
    c.pause()
    b.kill(), a.kill()  # The paused server receives no entry of the next term.
    await start_servers([a, b])
    await pause_at_same_entry([a, b])
    prevent_etcd_start(b)
    reboot_servers(servers)
    await retry_until(has_quorum)


@pytest.mark.parametrize(
    "case",
    [
        "exiting",
        "isolated",
        "reverted",
        pytest.param("hanging", marks=mark_known_issue("a started etcd may vote at any moment")),
    ],
)
async def test_peer_whose_etcd_fails_yields_to_a_rebooted_lagging_disk(
    start_metadata_cluster, case
):
    """It must not if only its own log has the last write."""
    is_reverted = case == "reverted"
    a, b, c = servers = (cluster := await start_metadata_cluster(3)).servers
    if is_reverted:
        restore_disk(a, await write_unrecorded_value(cluster, b"2"))
        PositionCopies(a.config).memory_path.unlink()
    else:
        b.kill()
        await transfer_leadership(a, c)
        c.kill()
        async with connect_to_member(a) as member:  # The leader's log then has a later entry.
            await asyncio.gather(member.read(), return_exceptions=True)
        a.kill()
    PositionCopies(c.config).memory_path.unlink()
    b.log_path.unlink()
    if case == "hanging":
        await start_without_etcd(b)
    elif case == "isolated":  # Its etcd runs, and refuses every Raft connection.
        create_authority(b.config.directory / "other-authority")
        start_with_patch(b, ISOLATE_ETCD)
    else:
        start_with_patch(b, FAIL_ETCD)
    a.start(), c.start()
    if is_reverted:
        await wait_for_log(b, "(?s)(etcd exited.*){5}")
        assert not (await fetch_report(c)).is_etcd_running
    elif case == "hanging":
        await wait_for_log(c, "must form a majority first")
        with suppress(TimeoutError):
            await asyncio.to_thread(wait_until, lambda: has_etcd_member(c), 10)
        check_promise(has_etcd_member(c), "two intact servers of three wait for an operator")
    else:
        assert await read_value(c) == b"1"
    b.kill()
    b.start()
    assert [await read_value(server) for server in servers] == [b"2" if is_reverted else b"1"] * 3


@pytest.mark.parametrize("is_destroyed", [False, True], ids=["resumed", "destroyed"])
async def test_confirmed_disk_waits_for_an_absent_unproven_voter(
    start_metadata_cluster, is_destroyed
):
    a, b, c = servers = (cluster := await start_metadata_cluster(3)).servers
    restore_disk(a, await write_unrecorded_value(cluster, b"2"))
    command = b.command.copy()
    prevent_etcd_start(b)
    for server in servers:
        PositionCopies(server.config).memory_path.unlink()
        server.start()
    await wait_for_log(c, "must form a majority first")
    await asyncio.to_thread(wait_until, lambda: psutil.Process(a.pid).children())  # Its etcd.
    a.pause()
    b.kill(), c.kill()
    b.command = command
    for server in (b, c):
        run_command(None, "server", server.config.directory, "--confirm-disk")
        server.start()
    for server in (b, c):
        await wait_for_log(server, "server-1 no longer answers")
    if is_destroyed:
        a.wipe()
        for server in (b, c):
            os.unlink(re.search(r"this machine: rm (\S+)", server.log_path.read_text())[1])
    else:
        a.resume()
    assert [await read_value(server) for server in (b, c)] == [b"2"] * 2


def start_with_patch(server, script):
    """The server's next start is unpatched again."""
    run_server = "sys.argv.pop(0); runpy.run_path(sys.argv[0], run_name='__main__')"
    use_metadata_server(server)
    server.command[1:2] = ["-c", f"import runpy, sys\n{script}\n{run_server}"]
    server.start()
    use_metadata_server(server)


async def write_and_revert(reverted, intact):
    """Both servers acknowledge version 2 and lose power, and only `intact` keeps it."""
    for server in (servers := [reverted, intact]):
        server.kill()
        use_metadata_server(server)
        server.command[1:2] = ["-c", POSTPONE_RECORDS]
    await start_servers(servers)
    copy_directory = copy_disk(reverted)
    await write_value(intact, b"2")
    for server in servers:
        server.kill()
        use_metadata_server(server)
        PositionCopies(server.config).memory_path.unlink()
    restore_disk(reverted, copy_directory)


async def assert_waits_without_etcd(server, expected_reason):
    async def has_logged_reason():
        report = await fetch_report(server)
        assert not (report and report.is_etcd_running)
        return expected_reason in server.log_path.read_text()

    await retry_until(has_logged_reason)
    deadline = time.monotonic() + BARRIER_TIMEOUT_SECONDS + 1
    while time.monotonic() < deadline:
        await has_logged_reason()
        await asyncio.sleep(0.2)


async def start_without_etcd(server):
    async def has_checked_disk():
        report = await fetch_report(server)
        return report and report.is_disk_proven is not None

    prevent_etcd_start(server)
    server.start()
    use_metadata_server(server)
    await retry_until(has_checked_disk)


async def assert_restart_recovers_write(intact, servers):
    intact.kill()
    intact.start()
    assert [await read_value(server) for server in servers] == [b"2"] * len(servers)


@pytest.mark.parametrize(
    ("script", "waiting_index"),
    [(STALL_BEFORE_DECISION, 2), (STALL_AFTER_DECISION, 0)],
    ids=["before", "after"],
)
async def test_disk_that_stalls_around_its_decision_elects_no_reverted_one(
    start_metadata_cluster, script, waiting_index
):
    async def has_decided(server):
        report = await fetch_report(server)
        is_waiting = "may have lost its last writes" in server.log_path.read_text()
        return is_waiting or (report and report.is_etcd_running)

    a, b, c = servers = (await start_metadata_cluster(3)).servers
    await pause_at_same_entry(servers)
    for server in servers:
        server.kill()
    PositionCopies(c.config).memory_path.unlink()
    await asyncio.gather(start_without_etcd(a), start_without_etcd(b))
    start_with_patch(c, script + SKIP_BARRIER_TIMEOUT)
    await wait_for_log(c, "the write has stalled")
    await write_and_revert(a, b)
    await start_without_etcd(b)
    a.start()
    await retry_until(lambda: has_decided(a))
    (c.config.directory / "resume").touch()
    await assert_waits_without_etcd(servers[waiting_index], "must form a majority first")
    await assert_restart_recovers_write(b, servers)


async def test_disk_with_an_outdated_barrier_elects_no_reverted_one(start_metadata_cluster):
    a, b, c = servers = (await start_metadata_cluster(3)).servers
    c.kill()
    await write_value(a, b"1")
    for server in servers:
        server.kill()
        PositionCopies(server.config).memory_path.write_bytes(b"")  # As after a reboot.
    for server in (a, b):  # Their disks stay unproven, so the third server keeps its markers.
        server.command[1:2] = ["-c", POSTPONE_RECORDS]
        server.start()
    start_with_patch(c, STALL_AFTER_BARRIER)
    await wait_for_log(c, "the reply has stalled")
    copy_directory = copy_disk(a)
    await write_value(b, b"2")
    a.kill(), b.kill()
    restore_disk(a, copy_directory)
    use_metadata_server(a), use_metadata_server(b)
    await start_without_etcd(b)
    a.log_path.unlink()
    a.start()
    await asyncio.to_thread(
        wait_until, lambda: has_etcd_member(a) or "majority first" in a.log_path.read_text()
    )
    waiting = c if has_etcd_member(a) else a  # An earlier barrier may have led to an announcement.
    (c.config.directory / "resume").touch()
    await assert_waits_without_etcd(waiting, "must form a majority first")
    await assert_restart_recovers_write(b, servers)


async def test_waiting_disk_with_a_later_log_stops_no_confirmed_majority(start_metadata_cluster):
    async def find_leader():
        for server in servers:
            async with connect_to_member(server) as member:
                status = await member.gateway.call("maintenance/status", {})
            if status.get("leader") == status["header"]["member_id"]:
                return server
        return None

    servers = (await start_metadata_cluster(3)).servers
    leader = await retry_until(find_leader)
    followers = [server for server in servers if server is not leader]
    async with connect_to_member(leader) as member:
        for server in followers:
            server.pause()
        with suppress(TimeoutError, UnavailableError):  # Appends an entry that no follower stores.
            await asyncio.wait_for(member.read("version"), 2)
    for server in servers:
        server.kill()
        PositionCopies(server.config).memory_path.unlink()
    start_with_patch(leader, EXTEND_BARRIER_TIMEOUT)
    await wait_for_log(leader, "needed servers have a usable disk")
    for server in followers:
        run_command(None, "server", server.config.directory, "--confirm-disk")
    for server in followers:
        start_with_patch(server, DELAY_DECISION)
    assert [await read_value(server) for server in servers] == [b"1"] * 3


async def test_disk_that_was_just_promoted_elects_no_reverted_one(start_metadata_cluster):
    a, b, c = servers = (await start_metadata_cluster(3)).servers
    c.wipe()
    start_with_patch(c, STALL_AFTER_PROMOTION)
    await wait_for_log(c, "promoted to voter")
    c.kill()
    assert not read_record(c).is_voter
    PositionCopies(c.config).memory_path.unlink()
    await write_and_revert(a, b)
    await start_without_etcd(b)
    a.start(), c.start()
    await assert_waits_without_etcd(c, "must form a majority first")
    await assert_restart_recovers_write(b, servers)


async def rejoin_as_learner(server):
    """Return once the learner has caught up. It requests no promotion."""
    server.wipe()
    server.command[1:2] = ["-c", POSTPONE_RECORDS]
    server.start()
    use_metadata_server(server)
    async with connect_to_member(server) as member:
        await retry_until(member.gateway.read_status)


async def test_disk_that_is_reverted_to_before_its_promotion_waits(start_metadata_cluster):
    a, b, c = servers = (await start_metadata_cluster(3)).servers
    await rejoin_as_learner(a)
    copy_directory = copy_disk(a)
    a.kill()
    start_with_patch(a, STALL_AFTER_PROMOTION)
    await wait_for_log(a, "promoted to voter")
    await read_value(c)
    c.kill()
    await write_value(b, b"2")
    a.kill(), b.kill()
    restore_disk(a, copy_directory)
    copies = PositionCopies(a.config)
    copies.memory_path.unlink(), copies.directory_path.unlink()
    await start_without_etcd(b)
    a.start(), c.start()
    await assert_waits_without_etcd(a, "must form a majority first")
    await assert_restart_recovers_write(b, servers)


async def test_reboot_of_all_servers_during_a_rejoin_needs_no_operator(start_metadata_cluster):
    servers = (await start_metadata_cluster(3)).servers
    await rejoin_as_learner(servers[2])
    reboot_servers(servers)
    assert [await read_value(server) for server in servers] == [b"1"] * 3


@pytest.mark.parametrize("function", ["read_member_status", "promote_member"])
async def test_reboot_of_a_voter_before_a_promotion_needs_no_operator(
    start_metadata_cluster, tmp_path, function
):
    async def has_started_etcd():
        is_waiting = "must form a majority first" in b.log_path.read_text()
        # A requested promotion may be committed, so that learner must first give up its rank.
        assert not is_waiting or function == "promote_member", "a voter waits for a learner"
        report = await fetch_report(b)
        return report and report.is_etcd_running

    a, b, c = servers = (await start_metadata_cluster(3)).servers
    c.wipe()
    await transfer_leadership(a, b)
    stall_request = STALL_REQUEST.format(function=function, resume_path=tmp_path / "resume")
    # A hedged request can make the learner record an entry, which proves the voter's log complete.
    start_with_patch(c, stall_request + REFUSE_RECORDS)
    await wait_for_log(c, "the request has stalled")
    b.kill()
    async with connect_to_member(a) as member:  # The other logs then have a later entry.
        await asyncio.gather(member.read(), return_exceptions=True)
    PositionCopies(b.config).memory_path.unlink()
    b.log_path.unlink()
    (tmp_path / "resume").touch()
    await asyncio.sleep(BARRIER_TIMEOUT_SECONDS)  # The learner attempts its promotion.
    b.start()
    await retry_until(has_started_etcd)
    assert [await read_value(server) for server in servers] == [b"1"] * 3


async def test_unproven_peer_is_marked_without_a_free_inode(start_metadata_cluster):
    a, b, c = servers = (await start_metadata_cluster(3)).servers
    c.kill()
    PositionCopies(c.config).memory_path.unlink()
    await write_and_revert(a, b)
    await start_without_etcd(b)
    start_with_patch(c, REFUSE_MARKERS.format(events=["open"]))
    a.start()
    await asyncio.to_thread(wait_until, lambda: has_etcd_member(a))
    a.pause()
    b.kill(), c.kill()
    for server in (b, c):
        run_command(None, "server", server.config.directory, "--confirm-disk")
        server.start()
    await assert_waits_without_etcd(c, "server-1 no longer answers")
    a.resume()
    assert [await read_value(server) for server in servers] == [b"2"] * 3


async def test_reverted_disk_waits_for_a_peer_that_cannot_mark_it(start_metadata_cluster):
    a, b, c = servers = (await start_metadata_cluster(3)).servers
    c.kill()
    PositionCopies(c.config).memory_path.unlink()
    await write_and_revert(a, b)
    start_with_patch(c, REFUSE_MARKERS.format(events=["open", "os.link"]))
    a.start(), b.start()
    await assert_waits_without_etcd(a, "server-3 has not stored that fact")
    await assert_restart_recovers_write(c, servers)


async def test_rebooted_disk_waits_for_an_unverified_voter_with_a_blocked_port(
    start_metadata_cluster,
):
    a, b, c = servers = (await start_metadata_cluster(3)).servers
    for server in reversed(servers):
        server.kill()
    start_with_patch(b, STALL_COMPARISONS)
    a.command[1:2] = ["-c", POSTPONE_RECORDS]
    a.start()
    await wait_for_log(b, "the comparison has stalled")
    copy_directory = copy_disk(a)
    async with connect_to_member(b) as member:
        await retry_until(member.read)
    a.kill()
    restore_disk(a, copy_directory)
    PositionCopies(a.config).memory_path.unlink()
    await start_without_etcd(c)
    start_with_patch(a, BLOCK_CLIENT_PORTS)
    await assert_waits_without_etcd(a, "must form a majority first")


async def test_rebuild_does_not_prove_a_disk_whose_log_end_was_damaged(start_metadata_cluster):
    async def fetch_running_report():
        report = await fetch_report(b)
        return report and report.is_etcd_running and report

    a, b, c = (await start_metadata_cluster(3)).servers
    await retry_until(lambda: asyncio.to_thread(load_checkpoint, b.config))
    a.kill(), b.kill(), c.wipe()
    clear_root_page(b)
    log_end = await read_log_end(directory := get_etcd_directory(b.config), Path.read_bytes)
    with list_segments(directory)[-1].open("r+b") as file:
        os.pwrite(file.fileno(), b"\xff" * 64, log_end.offset)
    c.start()
    await start_without_etcd(a)  # No quorum proves the disk.
    b.start()
    await wait_for_log(b, "votes with an empty one")
    assert (await retry_until(fetch_running_report)).is_disk_proven is False
