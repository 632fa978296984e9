"""Damage to a running etcd member's revisions, which no checksum covers, changes no result."""

import asyncio
import os
import re
import signal
from contextlib import asynccontextmanager, suppress

import pytest
from support.cluster import start_cluster, wait_until
from support.injection import wait_until_healthy
from support.metadata_cluster import (
    connect,
    connect_to_member,
    read_record,
    read_value,
    retry_until,
    wait_for_log,
    write_value,
)
from support.raw_api import RawApi, connect_members

from layerfair.errors import UnavailableError
from layerfair.metadata import Range, Transaction
from layerfair.metadata.etcd import AppliedStateReader
from layerfair.rounds import keys
from layerfair.supervisor.etcd_cluster import POSITIONS_PREFIX
from layerfair.supervisor.etcd_process import get_database_path

KEY = "compared-key"
# The protobuf field create_revision, and the tag of mod_revision.
_REVISION_PREFIX = rb"\x10[\x80-\xff]*[\0-\x7f]\x18"


async def flip_revision(server, key):
    """Flip the lowest bit of `key`'s revision in a running member. Returns the true revision."""
    path = get_database_path(server.config)

    async def read_revision():
        return (await member.read(key)).get(key).revision

    async def has_written_padding():
        return b"padding-7" in path.read_bytes()

    async def is_flipped():
        with path.open("r+b") as file:
            content = file.read()
            for match in re.finditer(re.escape(key.encode()) + _REVISION_PREFIX, content):
                flipped_byte = content[match.end()] & ~1 | ~revision & 1
                os.pwrite(file.fileno(), bytes([flipped_byte]), match.end())
        return await read_revision() == revision ^ 1

    for index in range(8):  # The key's page is then no longer rewritten.
        await write_value(server, bytes(4096), f"padding-{index}")
    await retry_until(has_written_padding)
    async with connect_to_member(server) as member:
        revision = await retry_until(read_revision)
        await retry_until(is_flipped)
    return revision


@asynccontextmanager
async def damage_first_server(cluster):
    """Yield the true revision of KEY."""
    damaged = cluster.servers[0]
    await write_value(damaged, b"1", KEY)
    os.kill(damaged.pid, signal.SIGSTOP)  # Its next comparison of databases would stop its etcd.
    try:
        yield await flip_revision(damaged, KEY)
    finally:
        os.kill(damaged.pid, signal.SIGCONT)


async def assert_contradicted(send_request):
    async def is_contradicted():
        with pytest.raises(UnavailableError) as caught:
            await send_request()
        return "has other entries" in str(caught.value)

    await retry_until(is_contradicted)


async def read_member_value(server, key):
    async with connect_to_member(server) as member:
        entry = (await retry_until(lambda: member.read(key))).get(key)
    return entry and entry.value


@pytest.mark.parametrize("server_count", [2, 3])
async def test_transaction_that_succeeds_on_one_member_is_not_acknowledged(
    start_metadata_cluster, server_count
):
    damaged, intact, *_ = (cluster := await start_metadata_cluster(server_count)).servers
    async with damage_first_server(cluster) as revision, connect(damaged) as store:
        await assert_contradicted(lambda: store.read(KEY))
        await assert_contradicted(lambda: store.read(Range(KEY, True, known_count=0)))
        transaction = Transaction({KEY: revision ^ 1}, {"saved": b"1"})
        await assert_contradicted(lambda: store.commit(transaction))
        assert await read_member_value(damaged, "saved") == b"1"
        assert await read_member_value(intact, "saved") is None
        # A retry would find its receipt with one of these.
        for key_range in (Range("saved"), Range("saved", True), Range("saved", True, False, True)):
            await assert_contradicted(lambda key_range=key_range: store.read(key_range))


@pytest.mark.parametrize("operation", ["put", "delete", "comparison"])
async def test_transaction_that_fails_on_one_member_is_not_reported_as_failed(
    start_metadata_cluster, operation
):
    damaged, intact, _ = (cluster := await start_metadata_cluster(3)).servers
    fields, expected_value = {
        "put": ({"puts": {"version": b"2"}}, b"2"),
        "delete": ({"deletes": ["version"]}, None),
        "comparison": ({}, b"1"),
    }[operation]
    async with damage_first_server(cluster) as revision, connect(damaged) as store:
        await assert_contradicted(lambda: store.commit(Transaction({KEY: revision}, **fields)))
        assert await read_member_value(damaged, "version") == b"1"
        assert await read_value(intact) == expected_value
        if operation != "comparison":
            await assert_contradicted(lambda: store.read("version"))


async def test_intact_servers_ignore_a_damaged_peer(start_metadata_cluster):
    _, *intact = (cluster := await start_metadata_cluster(3)).servers
    async with damage_first_server(cluster) as revision:
        for server in intact:
            async with connect(server) as store:
                transaction = Transaction({KEY: revision}, {"saved": b"1"})
                assert await retry_until(lambda s=store, t=transaction: s.commit(t))
                assert (await retry_until(lambda s=store: s.read(KEY))).get(
                    KEY
                ).revision == revision


@pytest.mark.parametrize("server_count", [3, 5])
async def test_any_majority_confirms_writes(start_metadata_cluster, server_count):
    """The paused servers are the ones that the first server prefers."""
    writer, *others = (await start_metadata_cluster(server_count)).servers
    for server in others[: server_count // 2]:
        server.pause()
    await write_value(writer, b"2")
    assert await read_value(writer) == b"2"


async def test_peer_that_is_cut_off_from_raft_confirms_nothing(start_metadata_cluster, monkeypatch):
    """It lacks the same recent keys as a member that has lost them."""

    async def read_outdated_state(peer, *ranges):
        return await peer.read_at_revision(revision, *ranges)

    server = (await start_metadata_cluster(3)).servers[0]
    async with connect(server) as store:
        revision = await retry_until(lambda: store.commit(Transaction(puts={KEY: b"1"})))
        await retry_until(lambda: store.commit(Transaction(deletes=[KEY])))
        monkeypatch.setattr(AppliedStateReader, "read", read_outdated_state)
        await assert_contradicted(lambda: store.read("version"))


async def test_concurrent_writes_are_no_mismatch(start_metadata_cluster):
    async def send_requests(server):
        async with connect(server) as store:
            for index in range(100):
                try:
                    await store.commit(Transaction(puts={KEY: b"%d" % index}))
                    await store.read(KEY, Range(KEY, is_prefix=True))
                    completed_indexes.append(index)
                except UnavailableError as error:
                    errors.append(str(error))

    errors, completed_indexes = [], []
    await asyncio.gather(*map(send_requests, (await start_metadata_cluster(3)).servers))
    assert completed_indexes
    assert not [error for error in errors if "has other entries" in error]


async def test_server_whose_positions_diverged_rejoins(start_metadata_cluster):
    """Its own position advances only in its own database, which shows no loss on the peers."""
    damaged, intact, _ = (cluster := await start_metadata_cluster(3)).servers
    key = POSITIONS_PREFIX + damaged.config.address.name
    async with damage_first_server(cluster) as revision, connect_to_member(damaged) as member:
        transaction = Transaction({KEY: revision ^ 1}, {key: b"[0,1000000]"})
        await retry_until(lambda: member.commit(transaction))

    async def has_recorded_position():
        return read_record(damaged).position.sequence >= 1000000 or "corrupt" in read_log()

    async def has_decided():
        return "promoted to voter" in read_log() or not damaged.is_running()

    read_log = damaged.log_path.read_text
    await retry_until(has_recorded_position)
    await retry_until(has_decided)
    assert "the other servers have lost writes" not in read_log()
    await wait_for_log(damaged, "promoted to voter")
    assert await read_value(intact) == b"1"


def test_upload_to_a_server_with_a_flipped_revision_is_saved_if_acknowledged(tmp_path):
    with start_cluster(tmp_path, server_count=3, round_seconds=3600) as cluster:
        wait_until_healthy(cluster)
        member, damaged = connect_members(cluster)[0], cluster.servers[0]
        model = member.fetch_model()
        asyncio.run(flip_revision(damaged, keys.OPEN_ROUND))

        def is_acknowledged():
            with suppress(OSError):
                return member.put_update("update", model).status == 200

        wait_until(is_acknowledged, timeout=240)
        assert "rejoining as a new etcd member" in damaged.log_path.read_text()
        for index in (1, 2):
            api = RawApi(member.kit.directory, index)
            path = "/v1/updates/update"
            wait_until(lambda api=api, path=path: api.request("GET", path).status != 503)
            assert api.get_receipt("update")
