"""Merged requests share a Raft entry and its confirmation, and keep every protection."""

import asyncio
import os
import signal
from base64 import b64decode, b64encode
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer
from supervisor.test_confirmed_results import KEY, assert_contradicted, damage_first_server
from support.metadata_cluster import connect, connect_to_member, retry_until

from layerfair.errors import UnavailableError
from layerfair.metadata import Entry, Range, Transaction
from layerfair.metadata.forwarded import MergerConnection, serve_requests
from layerfair.metadata.gateway import EtcdGateway
from layerfair.metadata.grouping import MAX_GROUP_SIZE
from layerfair.metadata.merging import RequestMerger, split_requests


@asynccontextmanager
async def connect_through(server, merging_server):
    """Yield a store of `server` that forwards to a merger, and a function that reconnects it."""

    async def handle_connection(request):
        stream = web.WebSocketResponse()
        await stream.prepare(request)
        await serve_requests(merger, stream)
        return stream

    async def reconnect():
        store.forwarder = MergerConnection(await client.ws_connect("/"), "merger")
        tasks.append(asyncio.create_task(store.forwarder.receive_replies()))

    application, tasks = web.Application(), []
    application.add_routes([web.get("/", handle_connection)])
    async with connect(merging_server) as merging_store, connect(server) as store:
        merger = RequestMerger(merging_store, 3)
        async with TestClient(TestServer(application)) as client:
            try:
                yield store, reconnect
            finally:
                for task in tasks:
                    task.cancel()


def test_conflicting_transactions_are_in_different_batches():
    first, second = (Transaction({"a": 0}, {key: b""}) for key in ("a", "b"))
    requests = [[Range("a")], first, second, *[[Range("b")]] * 2 * MAX_GROUP_SIZE]
    batches = split_requests(requests)
    assert [batch[0] for batch in batches] == [1, 2, len(requests) - 1]
    assert sorted(index for batch in batches for index in batch) == list(range(len(requests)))


async def test_burst_needs_one_raft_entry_and_few_requests(start_metadata_cluster, monkeypatch):
    """Directly, each of the transactions would be confirmed by itself."""

    async def call_gateway(gateway, path, body, *arguments):
        bodies.append(str(body))
        return await original_call(gateway, path, body, *arguments)

    async def is_burst_cheap():  # A peer that lags is polled, so a busy machine needs attempts.
        bodies.clear()
        keys = [f"key-{index}" for index in range(MAX_GROUP_SIZE)]
        results = await asyncio.gather(
            *(merger.submit(Transaction(puts={key: key.encode()})) for key in keys),
            *(merger.submit([Range(key), Range("version")]) for key in keys),
        )
        (revision,) = set(results[: len(keys)])
        for key, snapshot in zip(keys, results[len(keys) :], strict=True):
            assert snapshot.get(key) == Entry(key, key.encode(), revision)
            assert [entry.key for entry in snapshot.list("")] == [key, "version"]
        assert sum("request_put" in body for body in bodies) == 1
        return len(bodies) <= 5

    bodies, original_call = [], EtcdGateway.call
    async with connect((await start_metadata_cluster(3)).servers[0]) as store:
        monkeypatch.setattr(EtcdGateway, "call", call_gateway)
        merger = RequestMerger(store, 3)
        await retry_until(is_burst_cheap)


async def test_forwarded_requests_have_the_results_of_direct_ones(start_metadata_cluster):
    a, b, _ = (await start_metadata_cluster(3)).servers
    value, attempts = b"\0\xff", []

    async def compete_for_key():
        await reconnect()
        attempts.append(key := f"t/{len(attempts)}")
        await store.commit(Transaction(puts={"deleted": b""}))
        transaction = Transaction({key: 0}, {key: value}, ["deleted"], checksummed_keys=[key])
        revisions = await asyncio.gather(*(store.forwarder.commit(transaction) for _ in range(5)))
        (revision,) = filter(None, revisions)
        count = Range("version", is_prefix=True, count_only=True)
        snapshot = await store.forwarder.read([Range(key), Range("deleted"), count])
        assert snapshot.revision >= revision
        assert snapshot.list("") == [Entry(key, value, revision)]
        assert snapshot.count("version") == 1
        async with connect_to_member(a) as member:  # Without a checksum, it is 2 bytes long.
            body = {"key": b64encode(key.encode()).decode()}
            (stored,) = (await member.gateway.call("kv/range", body))["kvs"]
        assert len(b64decode(stored["value"])) > len(value)
        return True

    async with connect_through(a, b) as (store, reconnect):
        await retry_until(compete_for_key)


@pytest.mark.parametrize("compared_bit", [0, 1], ids=["fails there", "succeeds there"])
async def test_damaged_merger_returns_no_result(start_metadata_cluster, compared_bit):
    damaged, intact, _ = (cluster := await start_metadata_cluster(3)).servers

    async def read_key():
        await reconnect()
        return await store.read(KEY)

    async with (
        damage_first_server(cluster) as revision,
        connect_through(intact, damaged) as (store, reconnect),
    ):
        assert (await retry_until(read_key)).get(KEY).revision == revision
        assert store.forwarder.failure
        # A forwarded commit can time out before the merger has stopped waiting for its peers.
        async with connect(damaged) as merging_store:
            transaction = Transaction({KEY: revision ^ compared_bit}, {"saved": b"1"})
            await assert_contradicted(lambda: RequestMerger(merging_store, 3).submit(transaction))


async def test_merged_write_is_acknowledged_only_once_recorded(start_metadata_cluster):
    a, b, _ = (await start_metadata_cluster(3)).servers

    async def is_refused():
        with pytest.raises(UnavailableError) as caught:
            await RequestMerger(store, 3).submit(Transaction(puts={"version": b"2"}))
        return "has not recorded revision" in str(caught.value)

    for server in (a, b):
        os.kill(server.pid, signal.SIGSTOP)
    async with connect(a) as store:
        await retry_until(is_refused)
