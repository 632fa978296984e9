"""A database that came in a snapshot is no independent vote until a comparison has checked it."""

import asyncio
import os
import re
import signal
from contextlib import suppress
from itertools import groupby
from mmap import PAGESIZE
from pathlib import Path

import pytest
from support.cluster import copy_deployment, wait_until
from support.commands import run_command
from support.etcd_versions import OLDER_ETCD, requires_older_etcd
from support.metadata_cluster import (
    POSTPONE_COMPARISONS,
    connect,
    connect_to_member,
    create_snapshots,
    fetch_report,
    prepare_snapshot,
    read_value,
    retry_until,
    start_servers,
    transfer_leadership,
    use_metadata_server,
    wait_for_log,
    wait_for_reports,
    write_value,
)

from layerfair.cluster.local import LocalServer, stop_servers
from layerfair.cluster.ports import reserve_free_blocks
from layerfair.errors import UnavailableError
from layerfair.metadata import Range, Transaction
from layerfair.supervisor.etcd_cluster import POSITIONS_PREFIX
from layerfair.supervisor.etcd_process import (
    get_database_path,
    get_etcd_directory,
    list_snapshot_paths,
)
from layerfair.supervisor.key_repair import (
    KeyChange,
    apply_changes,
    get_retained_database_path,
    restore_key_order,
)
from layerfair.supervisor.peers import Peers
from layerfair.supervisor.raft_log import list_segments
from layerfair.supervisor.scrub import RECHECK_SECONDS
from layerfair.supervisor.stored_entries import scan_entries

ORIGINAL_VALUE, MODIFIED_VALUE = b"original value", b"modified value"
# A compaction can rewrite a damaged page, or crash on it.
POSTPONE_COMPACTIONS = """
from layerfair.supervisor import etcd_process
etcd_process._FIXED_FLAGS["auto-compaction-retention"] = "1h"
"""
DELAY_REBUILDS = """
import asyncio
from layerfair.supervisor import service
wait_until_rebuildable = service.wait_until_rebuildable
async def wait_for_file(config, *arguments):
    while not (config.directory / "resume").exists():
        await asyncio.sleep(0.05)
    return await wait_until_rebuildable(config, *arguments)
service.wait_until_rebuildable = wait_for_file
"""
SUSPEND_CHECKPOINTS = """
from layerfair.supervisor import log_purge, scrub, service
log_purge.PURGE_INTERVAL_SECONDS = service.PURGE_INTERVAL_SECONDS = 1
save_checkpoint = scrub.save_checkpoint
def save_unless_suspended(config, *arguments):
    if not (config.directory / "suspend").exists():
        save_checkpoint(config, *arguments)
scrub.save_checkpoint = service.save_checkpoint = save_unless_suspended
"""


async def remove_earlier_positions(server):
    """Return whether the receipt's page now holds none, which would depend on the timing."""
    async with connect_to_member(server) as store:
        snapshot = await store.read("padding-1", Range(POSITIONS_PREFIX, is_prefix=True))
        revision = min(entry.revision for entry in snapshot.list(POSITIONS_PREFIX))
        if revision < snapshot.get("padding-1").revision:
            return False
        body = {"revision": snapshot.revision, "physical": True}
        await store.gateway.call("kv/compaction", body, 60)
    return True


async def stop_third_server(cluster, script=POSTPONE_COMPARISONS):
    """The third server will receive the first one's database."""
    leader, follower, _ = servers = cluster.servers
    await write_value(leader, ORIGINAL_VALUE, "receipt")  # Without a checksum.
    for index in range(8):  # The key's page is then no longer rewritten.
        await write_value(leader, bytes(4096), f"padding-{index}")
    await retry_until(lambda: remove_earlier_positions(leader))
    stop_servers(servers)
    for server in servers:
        server.command[1:2] = ["-c", script]
    await start_servers([leader, follower])
    await wait_for_reports([leader, follower], database_state="verified")
    await prepare_snapshot(leader, follower)
    return servers


def modify_value(server, original=ORIGINAL_VALUE, modified=MODIFIED_VALUE):
    """The file stays well-formed, as after etcd has rewritten a damaged page."""
    with get_database_path(server.config).open("r+b") as file:
        for match in re.finditer(original, file.read()):
            os.pwrite(file.fileno(), modified, match.start())


async def wait_for_value(servers, expected_value):
    async def read_member_value(server):
        async with connect_to_member(server) as member:
            return (await member.read("receipt")).get("receipt").value

    async def have_expected_value():
        return {await read_member_value(server) for server in servers} == {expected_value}

    await retry_until(have_expected_value)


def list_discarded(servers):
    return [s for s in servers if "rejoining as a new etcd member" in s.log_path.read_text()]


async def create_dispute(cluster):
    damaged, intact, lagging = servers = await stop_third_server(cluster)
    modify_value(damaged)
    lagging.start()
    await wait_for_value([lagging], MODIFIED_VALUE)
    intact.kill(), intact.start()  # This starts its next comparison.
    await wait_for_log(intact, "--discard-database|must not vote")
    assert "must not vote" not in intact.log_path.read_text()
    for server in (damaged, lagging):
        await wait_for_log(server, "--discard-database")
    return servers


async def test_snapshot_of_a_diverged_leader_outvotes_nobody(start_metadata_cluster):
    damaged, intact, lagging = servers = await create_dispute(await start_metadata_cluster(3))
    await wait_for_reports([damaged, lagging], dissenter_names=("server-2",))
    stop_servers(servers)
    for server in (damaged, lagging):  # Neither a restart nor an absence ends the dispute.
        server.log_path.unlink()
        server.start()
    for server in (damaged, lagging):
        await wait_for_log(server, "differs from that of server-2")
        assert (await fetch_report(server)).database_state == "unverified"

    intact.start()
    await wait_for_reports([intact], is_etcd_running=True)
    for server in (damaged, lagging):
        run_command(None, "server", server.config.directory, "--discard-database")
    for server in (damaged, lagging):
        await wait_for_log(server, "promoted to voter")
    await wait_for_value(servers, ORIGINAL_VALUE)
    await wait_for_reports(servers, database_state="verified")
    assert list_discarded(servers) == [damaged, lagging]


async def test_operator_can_decide_for_the_copied_database(start_metadata_cluster):
    _, single, _ = servers = await create_dispute(await start_metadata_cluster(3))
    run_command(None, "server", single.config.directory, "--discard-database")
    await wait_for_log(single, "promoted to voter")
    await wait_for_value(servers, MODIFIED_VALUE)
    await wait_for_reports(servers, database_state="verified")
    assert list_discarded(servers) == [single]


async def test_replacement_of_a_destroyed_dissenter_ends_the_dispute(
    start_metadata_cluster, tmp_path_factory
):
    cluster = await start_metadata_cluster(3)
    first, destroyed, third = await create_dispute(cluster)
    await wait_for_reports([first, third], dissenter_names=("server-2",))
    destroyed.wipe()
    deployment = copy_deployment(cluster, tmp_path_factory.mktemp("operator") / "deployment")
    ((base_port, reservation),) = reserve_free_blocks(1).items()
    with reservation:
        path = deployment.servers_directory / "server-2" / "layerfair.toml"
        text = path.read_text().replace(f"= {destroyed.config.address.base_port}", f"= {base_port}")
        path.write_text(text)  # As on another machine, no peer can connect to it.
        config = deployment.load_server_configs()[1]
        replacement = LocalServer(config, deployment.directory / "replacement.log")
        use_metadata_server(replacement)
        cluster.servers.append(replacement)
        replacement.start()
        await wait_for_reports([first, third], database_state="verified")


async def test_copy_adopts_the_dispute_of_its_source(start_metadata_cluster):
    damaged, intact, lagging = await stop_third_server(await start_metadata_cluster(3))
    modify_value(damaged)
    for server in (damaged, intact):
        server.stop()
    await start_servers([damaged, intact])
    await wait_for_log(damaged, "differs from that of server-2")
    intact.kill()
    lagging.start()

    async def has_decided():
        report = await fetch_report(lagging)
        assert report.database_state != "verified"
        return report.dissenter_names == ("server-2",)

    await retry_until(has_decided)


async def wait_for_comparisons(servers):
    """Return each server's `database_state`, once it is verified or in a dispute."""

    async def get_final_states():
        reports = [await fetch_report(server) for server in servers]
        is_final = all(r.database_state == "verified" or r.dissenter_names for r in reports)
        return is_final and [report.database_state for report in reports]

    return await retry_until(get_final_states)


async def test_intact_leader_and_its_copy_serve_without_the_third_server(start_metadata_cluster):
    leader, absent, lagging = await stop_third_server(await start_metadata_cluster(3))
    stop_servers([leader, absent])
    leader.start(), lagging.start()
    assert await wait_for_comparisons([leader, lagging]) == ["verified"] * 2
    assert (await fetch_report(lagging)).is_database_copy


async def test_copy_with_a_corrupt_key_waits_for_the_absent_server(start_metadata_cluster):
    cluster, puts = await start_metadata_cluster(3), {"checksummed-0": b"1"}
    async with connect_to_member(cluster.servers[0]) as member:
        await retry_until(lambda: member.commit(Transaction(puts=puts, checksummed_keys=puts)))
    damaged, intact, lagging = servers = await stop_third_server(cluster)
    stop_servers(servers)
    modify_value(damaged, b"checksummed-0", b"checksummed-1")
    damaged.start(), lagging.start()
    assert await wait_for_comparisons([damaged, lagging]) == ["unverified"] * 2

    intact.start()
    for server in (damaged, lagging):
        await wait_for_log(server, "promoted to voter")
    await wait_for_reports(servers, database_state="verified")
    assert [await read_value(server, "checksummed-0") for server in servers] == [b"1"] * 3
    assert list_discarded(servers) == [damaged, lagging]


def remove_receipt(server):
    """A later revision of another key then hides the entry, and the file stays well-formed."""
    modify_value(server, b"receipt", b"version")


@pytest.mark.parametrize("damage_database", [modify_value, remove_receipt])
async def test_diverged_leader_and_its_copy_give_no_wrong_answer(
    start_metadata_cluster, damage_database
):
    damaged, intact, lagging = servers = await stop_third_server(await start_metadata_cluster(3))
    await write_value(damaged, b"2")
    stop_servers([damaged, intact])
    damage_database(damaged)
    damaged.start(), lagging.start()
    for server in (damaged, lagging):
        await wait_for_reports([server], is_etcd_running=True, has_reached_quorum=True)
    assert "verified" not in await wait_for_comparisons([damaged, lagging])

    intact.start()
    await wait_for_reports([intact], is_etcd_running=True)
    for server in (damaged, lagging):
        run_command(None, "server", server.config.directory, "--discard-database")
    for server in (damaged, lagging):
        await wait_for_log(server, "promoted to voter")
    await wait_for_value(servers, ORIGINAL_VALUE)


async def read_raft_index(server):
    async with connect_to_member(server) as member:
        return int((await retry_until(member.gateway.read_status))["raftIndex"])


async def force_snapshot_for_absent_servers(server):
    last_index = await read_raft_index(server) + 10_500
    async with connect_to_member(server) as member:
        while await read_raft_index(server) < last_index:
            body = {"key": "/w=="}
            await asyncio.gather(
                *(member.gateway.call("kv/deleterange", body, 60) for _ in range(100))
            )


async def test_lagging_intact_database_survives_a_damaged_leader(start_metadata_cluster):
    damaged, intact, lagging = await stop_third_server(await start_metadata_cluster(3))
    intact.kill()
    modify_value(damaged)
    lagging.start()
    await wait_for_value([lagging], MODIFIED_VALUE)
    await force_snapshot_for_absent_servers(damaged)  # Each read of a client adds such an entry.
    damaged.kill(), damaged.start()  # etcd keeps its log for 30 s after it has sent a snapshot.
    await wait_for_reports([damaged], has_reached_quorum=True)
    intact.start()
    async with connect_to_member(intact) as member:
        value = (await retry_until(lambda: member.read("receipt"))).get("receipt").value
    assert value == ORIGINAL_VALUE, "the only intact database was overwritten"
    await assert_servers_resume([damaged, intact, lagging])


async def assert_servers_resume(servers):
    assert [await read_value(server, "receipt") for server in servers] == [ORIGINAL_VALUE] * 3
    await wait_for_reports(servers, database_state="verified")
    await write_value(servers[0], b"2")
    assert list_discarded(servers) == []

    async def has_released_earlier_files():
        configs = [server.config for server in servers]
        return all(get_retained_database_path(c).samefile(get_database_path(c)) for c in configs)

    await retry_until(has_released_earlier_files)


@pytest.mark.parametrize(
    ("damage_database", "etcd_executable"),
    [(remove_receipt, "etcd"), pytest.param(modify_value, OLDER_ETCD, marks=requires_older_etcd)],
)
async def test_keys_are_restored_after_a_snapshot_has_replaced_the_last_intact_database(
    start_metadata_cluster, damage_database, etcd_executable
):
    cluster = await start_metadata_cluster(3, etcd_executable=etcd_executable)
    damaged, intact, lagging = servers = await stop_third_server(cluster)
    intact.pause()  # As in a partition, it receives the snapshot without a restart.
    damaged.stop()
    damage_database(damaged)
    damaged.start(), lagging.start()
    await wait_for_reports([lagging], dissenter_names=("server-2",))
    get_retained_database_path(lagging.config).unlink()  # It has the original value too.
    old_paths = list_snapshot_paths(damaged.config)
    async with connect_to_member(damaged) as member:
        while list_snapshot_paths(damaged.config) == old_paths:
            requests = (
                member.gateway.call("kv/deleterange", {"key": "/w=="}, 60) for _ in range(100)
            )
            await asyncio.gather(*requests)
    damaged.stop(), damaged.start()  # Its log then starts at that snapshot.
    await wait_for_reports([damaged], has_reached_quorum=True)
    await transfer_leadership(damaged, lagging)
    inode = get_database_path(intact.config).stat().st_ino
    intact.resume()
    await assert_servers_resume(servers)
    assert get_database_path(intact.config).stat().st_ino != inode
    assert re.search("restored . of its keys", intact.log_path.read_text())


def change_receipt_revision(server, key=b"receipt"):
    """The entry's own revision then differs from its position in the file."""
    content = get_database_path(server.config).read_bytes()
    match = re.search(rb"(?s)\x0a\x07%b\x10[\x80-\xff]*.\x18(.)" % key, content)
    modify_value(server, re.escape(match[0]), match[0][:-1] + bytes([match[1][0] ^ 1]))


def hide_receipt_page(server):
    """Clear the element count of each page that has the receipt."""
    with get_database_path(server.config).open("r+b") as file:
        for match in re.finditer(ORIGINAL_VALUE, file.read()):
            os.pwrite(file.fileno(), b"\0", match.start() - match.start() % PAGESIZE + 10)


def change_unread_page_header(server):
    """Set an unknown flag of the receipt's element, which changes neither a key nor the hash."""
    with get_database_path(server.config).open("r+b") as file:
        for match in re.finditer(ORIGINAL_VALUE, file.read()):
            os.pwrite(file.fileno(), b"\2", match.start() - match.start() % PAGESIZE + 16)


async def start_until_malformed(server):
    server.start()
    await wait_for_log(server, "malformed")


async def fetch_checked_report(server):
    peers = Peers(server.config)
    try:
        return await retry_until(lambda: peers.fetch_checked_report(server.config.address))
    finally:
        await peers.close()


async def spread_malformed_file(cluster, damage_database):
    """The leader does not know of its damage. The intact server is paused, and lags too far."""
    script = POSTPONE_COMPACTIONS + POSTPONE_COMPARISONS
    damaged, intact, lagging = servers = await stop_third_server(cluster, script)
    await write_value(damaged, b"later value")
    intact.pause()
    damage_database(damaged)
    lagging.command[2] = DELAY_REBUILDS + script  # As if no log had the entries that it lacks.
    await start_until_malformed(lagging)
    await asyncio.sleep(30)  # etcd keeps its log for that long after it has sent a snapshot.
    await force_snapshot_for_absent_servers(damaged)
    return servers


async def assert_database_is_rebuilt(servers, intact=None):
    for server in (server for server in servers if server is not intact):
        await wait_for_log(server, "rebuilt this one|promoted to voter")
    await wait_for_reports(servers, database_state="verified", is_database_malformed=False)
    assert [await read_value(server, "receipt") for server in servers] == [ORIGINAL_VALUE] * 3
    assert [await read_value(server) for server in servers] == [b"later value"] * 3
    await write_value(servers[0], b"2")


async def test_lagging_intact_database_survives_a_malformed_leader(start_metadata_cluster):
    damaged, intact, lagging = servers = await stop_third_server(await start_metadata_cluster(3))
    intact.kill()
    await start_servers([lagging])
    await transfer_leadership(damaged, lagging)
    await write_value(damaged, b"later value")  # The intact database lacks it.
    await force_snapshot_for_absent_servers(damaged)
    for server in (damaged, lagging):  # As if the second had copied the damage.
        server.kill()
        change_receipt_revision(server)
    for server in servers:
        server.start()
    await wait_for_log(intact, "malformed")
    await assert_database_is_rebuilt(servers)
    assert list_discarded(servers) == [damaged, lagging]


@pytest.mark.parametrize("is_malformed", [True, False], ids=["malformed", "well_formed"])
async def test_entry_that_the_intact_database_lacks_survives_a_damaged_leader(
    start_metadata_cluster, is_malformed
):
    cluster, script = await start_metadata_cluster(3), POSTPONE_COMPACTIONS + POSTPONE_COMPARISONS
    damaged, intact, lagging = servers = await stop_third_server(cluster, script)
    intact.kill()
    await start_servers([lagging])
    await write_value(damaged, b"later value", "invoice")
    for index in range(8):
        await write_value(damaged, bytes(4096), f"later-padding-{index}")
    await force_snapshot_for_absent_servers(damaged)
    for server in (damaged, lagging):
        server.kill()
    for server in (damaged, lagging):
        if is_malformed:  # A rebuild needs no peer's digest.
            change_receipt_revision(server, b"invoice")
            (server.config.metadata_directory / "content-digest-v1.json").unlink()
        else:
            modify_value(server, b"later value", b"wrong value")
    for server in servers:
        server.start()
    await wait_for_log(intact, "rebuilt this one")
    for server in () if is_malformed else (damaged, lagging):
        await wait_for_log(server, "--discard-database")
        run_command(None, "server", server.config.directory, "--discard-database")
    for server in (damaged, lagging):
        await wait_for_log(server, "promoted to voter")
    await wait_for_reports(servers, database_state="verified", is_database_malformed=False)
    assert [await read_value(server, "invoice") for server in servers] == [b"later value"] * 3
    assert list_discarded(servers) == [damaged, lagging]


def list_log_segments(server):
    return list_segments(get_etcd_directory(server.config))


async def test_rebuild_follows_a_late_compaction_and_a_long_unconfirmed_log(start_metadata_cluster):
    damaged, intact, copy = servers = (await start_metadata_cluster(3)).servers
    for server in servers:
        server.kill()
        server.command[1:2] = ["-c", SUSPEND_CHECKPOINTS + POSTPONE_COMPARISONS]
    await start_servers(servers)
    await wait_for_reports(servers, database_state="verified")
    (intact.config.directory / "suspend").touch()  # As in the seconds until its next checkpoint.
    await write_value(intact, ORIGINAL_VALUE, "receipt")
    async with connect_to_member(intact) as member:
        entry = (await retry_until(lambda: member.read("version"))).get("version")
        transaction = Transaction({"version": entry.revision}, {"version": b"later value"})
        body = {"revision": await member.commit(transaction), "physical": True}
        await member.gateway.call("kv/compaction", body, 60)
    intact.kill()
    await transfer_leadership(damaged, copy)
    os.kill(copy.pid, signal.SIGSTOP)  # It confirms no request, like an unverified copy.
    async with connect_to_member(damaged) as member:
        while len(list_log_segments(damaged)) < 3:
            with suppress(UnavailableError):
                await member.commit(Transaction({"version": 1}, {"padding": bytes(10**6)}))
    await create_snapshots([damaged, copy])
    for server in (damaged, copy):
        server.kill()
        change_receipt_revision(server)
    for server in servers:
        server.start()
    await wait_for_log(intact, "rebuilt this one")
    await assert_database_is_rebuilt(servers)
    assert list_discarded(servers) == [damaged, copy]


def clear_receipt_page(server):
    """etcd crashes when it loads such a file, or compacts it."""
    with get_database_path(server.config).open("r+b") as file:
        for match in re.finditer(ORIGINAL_VALUE, file.read()):
            os.pwrite(file.fileno(), bytes(PAGESIZE), match.start() - match.start() % PAGESIZE)


async def test_intact_server_keeps_its_majority_if_a_page_stops_etcd_on_the_others(
    start_metadata_cluster,
):
    cluster, script = await start_metadata_cluster(3), POSTPONE_COMPACTIONS + POSTPONE_COMPARISONS
    damaged, intact, lagging = servers = await stop_third_server(cluster, script)
    await write_value(damaged, b"later value")
    os.kill(damaged.pid, signal.SIGSTOP)  # It would give up its leadership, and rejoin.
    clear_receipt_page(damaged)
    lagging.start()
    await wait_for_log(lagging, "etcd exited")
    lagging.pause()
    async with connect_to_member(damaged) as member:
        with suppress(UnavailableError):
            body = {"revision": (await retry_until(member.read)).revision, "physical": True}
            await member.gateway.call("kv/compaction", body, 60)
    damaged.resume(), lagging.resume()
    await assert_database_is_rebuilt(servers, intact)
    assert "votes with an empty one" in damaged.log_path.read_text()
    assert intact not in list_discarded(servers)


async def test_rebuilt_databases_have_equal_counters(start_metadata_cluster):
    """A member that has loaded a file without a superseded entry miscounts that key's versions."""

    async def write_counters(marker=bytes(14)):
        puts = {
            f"counter/{index:03}": marker if index == 100 else bytes(99) for index in range(200)
        }
        async with connect_to_member(damaged) as member:
            await retry_until(lambda: member.commit(Transaction(puts=puts)))

    damaged, *others, first, second = servers = (await start_metadata_cluster(5)).servers
    for server in servers:
        server.kill()
        server.command[1:2] = ["-c", DELAY_REBUILDS + POSTPONE_COMPACTIONS + POSTPONE_COMPARISONS]
    await start_servers([damaged, *others])
    await wait_for_reports([damaged, *others], database_state="verified")
    for marker in (bytes(14), ORIGINAL_VALUE, bytes(14)):
        await write_counters(marker)
    await prepare_snapshot(damaged, *others)
    os.kill(others[0].pid, signal.SIGSTOP)  # Its etcd still votes, so the leader stays.
    hide_receipt_page(damaged)
    await start_until_malformed(first)
    await write_counters()
    others[1].kill()
    await start_until_malformed(second)
    others[0].kill()
    await fetch_checked_report(damaged)
    await wait_for_reports([damaged], database_state="disputed")
    for server in (first, second):
        (server.config.directory / "resume").touch()
    for server in (first, second):
        await wait_for_log(server, "rebuilt this one")
    await wait_for_reports([first, second], is_etcd_running=True, is_database_malformed=False)
    assert await wait_for_comparisons([first, second]) == ["verified"] * 2
    await start_servers(others)
    await wait_for_log(damaged, "promoted to voter")
    await wait_for_reports(servers, database_state="verified", is_database_malformed=False)
    assert list_discarded(servers) == [damaged]


@pytest.mark.parametrize(
    ("damage_database", "etcd_executable"),
    [
        (hide_receipt_page, "etcd"),
        (change_unread_page_header, "etcd"),
        pytest.param(change_receipt_revision, OLDER_ETCD, marks=requires_older_etcd),
    ],
)
async def test_database_is_rebuilt_after_snapshots_have_copied_one_malformed_file(
    start_metadata_cluster, damage_database, etcd_executable
):
    cluster = await start_metadata_cluster(3, etcd_executable=etcd_executable)
    _, intact, _ = servers = await spread_malformed_file(cluster, damage_database)
    intact.resume()
    await wait_for_log(intact, "malformed")
    await assert_database_is_rebuilt(servers)


async def test_keys_are_restored_if_etcd_has_rewritten_the_malformed_page(start_metadata_cluster):
    """The intact server then receives a well-formed file without the receipt."""
    cluster = await start_metadata_cluster(3)
    damaged, intact, lagging = servers = await spread_malformed_file(
        cluster, change_receipt_revision
    )
    assert (await fetch_checked_report(damaged)).is_database_malformed
    for server in (damaged, lagging):
        change_receipt_revision(server)  # This undoes the change.
        modify_value(server)
    intact.resume()
    await wait_for_log(intact, "restored . of its keys")
    await wait_for_reports(servers, database_state="verified", is_database_malformed=False)
    assert [await read_value(server, "receipt") for server in servers] == [ORIGINAL_VALUE] * 3


async def test_repair_keeps_the_order_and_equality_of_revisions(start_metadata_cluster):
    """A large value and its owner record have one revision, and evaluations are sorted by it."""
    servers = (await start_metadata_cluster(3)).servers
    groups = [["t/first"], ["t/owner", "t/pointer"], ["t/b"], ["t/lost"], ["t/a", "t/z"]]
    async with connect_to_member(servers[0]) as member:
        for keys in groups:
            await member.commit(Transaction(puts={key: key.encode() for key in keys}))
        entries = {entry.key: entry async for entry in scan_entries(member)}
        changes = [KeyChange(key, entries[key], entries[key]) for key in (b"t/pointer", b"t/lost")]
        revision = (await member.read()).revision
        assert await apply_changes(member, changes, revision)  # Its server then crashes.
    for server in servers:
        server.kill()
    await start_servers(servers)
    await wait_for_reports(servers[:1], database_state="verified")
    async with connect(servers[0]) as store:
        snapshot = await retry_until(lambda: store.read(Range("t/", is_prefix=True)))
    entries = sorted(snapshot.list("t/"), key=lambda entry: entry.revision)
    assert [[e.key for e in group] for _, group in groupby(entries, lambda e: e.revision)] == groups
    assert all(entry.value == entry.key.encode() for entry in entries)
    assert list_discarded(servers) == []


async def test_repair_also_succeeds_on_an_intact_database(start_metadata_cluster):
    """A member that replays it would otherwise miss a revision, and fail later transactions."""
    async with connect_to_member((await start_metadata_cluster(2)).servers[0]) as member:

        async def read_entry(key):
            return {entry.key: entry async for entry in scan_entries(member)}[key]

        original = await read_entry(b"version")
        changes = [  # The damage has changed the name of the key.
            KeyChange(b"version", None, original),
            KeyChange(b"versiom", original._replace(key=b"versiom"), None),
        ]
        assert await apply_changes(member, changes, original.revision)
        assert (await read_entry(b"version")).value == original.value
        revision = await member.commit(Transaction(puts={"version": b"2"}))
        assert not await apply_changes(member, changes, revision)
        assert (await read_entry(b"version")).value == b"2"
        await restore_key_order(member)
        await member.commit(Transaction(deletes=["version"]))
        assert not await apply_changes(member, changes, original.revision)  # After a pause.
        assert (await member.read("version")).get("version") is None


async def test_copy_confirms_no_read_of_its_running_source(start_metadata_cluster):
    async def is_log_constant():
        index = await read_raft_index(damaged)
        await asyncio.sleep(3 * RECHECK_SECONDS)
        return await read_raft_index(damaged) == index

    damaged, intact, lagging = await stop_third_server(await start_metadata_cluster(3))
    intact.kill()
    modify_value(damaged)
    lagging.start()
    await wait_for_value([lagging], MODIFIED_VALUE)
    async with connect(damaged) as store:
        with pytest.raises(UnavailableError, match="has not recorded revision"):
            await store.read("receipt")
    await retry_until(is_log_constant)  # Otherwise a snapshot would overwrite the intact database.


async def test_copy_without_a_digest_waits_for_the_operator(start_metadata_cluster):
    leader, _, lagging = servers = await stop_third_server(await start_metadata_cluster(3))
    stop_servers(servers)
    for server in servers:  # As after an upgrade from 0.4.
        (server.config.metadata_directory / "content-digest-v1.json").unlink()
    leader.start(), lagging.start()
    await wait_for_log(lagging, pattern := r"this machine: touch (\S+)")
    assert (await fetch_report(lagging)).database_state == "unverified"
    (marker_path := Path(re.search(pattern, lagging.log_path.read_text())[1])).touch()
    assert await read_value(leader, "receipt") == ORIGINAL_VALUE
    await asyncio.to_thread(wait_until, lambda: not marker_path.exists())


async def test_copy_of_a_verified_copy_serves_without_its_source(start_metadata_cluster):
    first, third, second = await stop_third_server(await start_metadata_cluster(3))
    third.stop()
    await start_servers([second])
    old_inode = get_database_path(third.config).stat().st_ino
    await force_snapshot_for_absent_servers(second)
    async with connect_to_member(second) as member:
        await member.commit(Transaction(puts={"version": b"2"}, delete_prefixes=["padding-"]))
    first.kill()
    await start_servers([third])
    assert get_database_path(third.config).stat().st_ino != old_inode
    assert await wait_for_comparisons([second, third]) == ["verified"] * 2


async def test_checked_copy_outvotes_a_damaged_database(start_metadata_cluster):
    _, damaged, lagging = servers = await stop_third_server(await start_metadata_cluster(3))
    old_inode = get_database_path(lagging.config).stat().st_ino
    await start_servers([lagging])
    assert get_database_path(lagging.config).stat().st_ino != old_inode
    await wait_for_reports([lagging], database_state="verified", is_database_copy=False)
    stop_servers(servers)
    modify_value(damaged)
    for server in servers:
        server.start()
    await wait_for_log(damaged, "promoted to voter")
    await wait_for_value(servers, ORIGINAL_VALUE)
    assert list_discarded(servers) == [damaged]


@pytest.mark.parametrize(("server_count", "expected_text"), [(1, "only database"), (2, "no etcd")])
async def test_discarding_needs_a_replicated_database(
    start_metadata_cluster, server_count, expected_text
):
    server = (await start_metadata_cluster(server_count)).servers[0]
    server.wipe()
    arguments = ("server", server.config.directory, "--discard-database")
    assert expected_text in run_command(None, *arguments, expected_code=1)
