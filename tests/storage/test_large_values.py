"""Metadata values stay small, however large the records are."""

import asyncio
import json
import random

import pytest
from support.cluster import start_cluster, wait_until
from support.commands import run_command
from support.metadata_cluster import read_metadata
from support.raw_api import RawApi, connect_members

from layerfair.metadata import Transaction
from layerfair.rpc import PeerTable, ServerHealth
from layerfair.storage.catalog import declare_intent
from layerfair.storage.large_values import MAX_VALUE_BYTES, LargeValueStore, create_value_id
from layerfair.storage.network import open_shard_network
from layerfair.supervisor.stores import open_metadata_store


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with start_cluster(directory, server_count=3, round_seconds=0.01) as cluster:
        yield cluster


def use_store(cluster, operation):
    """Return the result of `operation(store)`, with the store that a server would open."""

    async def run_operation():
        config, table = cluster.servers[0].config, PeerTable(3)
        for server_index in range(3):
            table.set_health(server_index, ServerHealth())
        network = open_shard_network(config, table)
        store = LargeValueStore(open_metadata_store(config), network)
        try:
            return await operation(store)
        finally:
            await network.peers.close()
            await store.close()

    return asyncio.run(run_operation())


def list_value_objects(cluster):
    return {entry.key for entry in read_metadata(cluster).list("object/value-")}


def test_round_of_many_members_with_long_ids_leaves_small_values(cluster, tmp_path):
    member_ids = [f"{index:04d}" + "\U00020000" * 60 for index in range(1100)]
    for start in range(0, len(member_ids), 100):
        members = [
            {"member_id": member_id, "credential_hash": member_id[:4] * 16}
            for member_id in member_ids[start : start + 100]
        ]
        body = json.dumps({"members": members}, ensure_ascii=False).encode()
        assert RawApi(cluster.admin_kit).request("POST", "/v1/admin/members", body).status == 204
    version = connect_members(cluster)[0].complete_round().version
    for server_index in range(3):
        report = RawApi(cluster.admin_kit, server_index).wait_for_report(version)
        assert set(member_ids) < report["members"].keys()
    assert max(len(entry.value) for entry in read_metadata(cluster).list("")) <= MAX_VALUE_BYTES

    run_command(cluster.admin_kit, "backup", "create", tmp_path / "backup")
    entries = json.loads((tmp_path / "backup" / "backup.json").read_bytes())["entries"]
    (record,) = (value for key, value, _ in entries if key.startswith("round/"))
    assert member_ids[-1] in record


def test_value_larger_than_an_etcd_entry_survives_a_restart_and_is_collected(cluster):
    first, second = (random.Random(seed).randbytes(6 << 20).hex().encode() for seed in range(2))
    other_objects = list_value_objects(cluster)
    for value in (first, second):
        assert use_store(cluster, lambda s, v=value: s.commit(Transaction(puts={"test": v})))
    assert not use_store(cluster, lambda s: s.commit(Transaction({"test": 0}, {"test": first})))
    wait_until(lambda: len(list_value_objects(cluster) - other_objects) == 1)
    for server in cluster.servers:
        server.kill()
    cluster.start()
    assert use_store(cluster, lambda store: store.read("test")).get("test").value == second
    use_store(cluster, lambda store: store.commit(Transaction(deletes=["test"])))
    wait_until(lambda: list_value_objects(cluster) == other_objects)


def test_many_medium_values_fit_one_transaction(cluster):
    puts = {f"medium/{index}": b"%d" % (index % 10) * 250_000 for index in range(40)}
    assert use_store(cluster, lambda store: store.commit(Transaction(puts=puts)))
    snapshot = use_store(cluster, lambda store: store.read(*puts))
    assert {entry.key: entry.value for entry in snapshot.list("medium/")} == puts
    assert use_store(cluster, lambda store: store.commit(Transaction(deletes=list(puts))))
    wait_until(
        lambda: not any(b"medium/" in e.value for e in read_metadata(cluster).list("value-"))
    )


def test_spare_id_saves_a_commit_and_is_written_at_most_once(cluster):
    value = random.Random(0).randbytes(MAX_VALUE_BYTES).hex().encode()
    used_id, unused_id = create_value_id(), create_value_id()

    async def commit_values(store):
        commit, transactions = store.backend.commit, []

        async def record_commit(transaction):
            transactions.append(transaction)
            return await commit(transaction)

        async with declare_intent(store, spare_ids=(unused_id,)) as intent:
            assert await intent.commit(store, Transaction(puts={"spare/small": b"1"}))
        async with declare_intent(store, spare_ids=(used_id,)) as intent:
            store.backend.commit = record_commit
            assert await intent.commit(store, Transaction(puts={"spare/large": value}))
            assert len(transactions) == 1
            assert not await intent.commit(store, Transaction(puts={"spare/large": value[::-1]}))

    async def read_value(store):
        return (await store.read("spare/large")).get("spare/large").value

    use_store(cluster, commit_values)
    assert use_store(cluster, read_value) == value
    assert f"object/{used_id}" in list_value_objects(cluster)
    assert f"object/{unused_id}" not in list_value_objects(cluster)
    intent_keys = {entry.key for entry in read_metadata(cluster).list("intent/")}
    assert intent_keys.isdisjoint({f"intent/{used_id}", f"intent/{unused_id}"})
